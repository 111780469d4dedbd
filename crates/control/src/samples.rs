//! Values for tests.

use swarmcast_proto::{OriginStats, Rate, Rendition, SwarmStats};
use swarmcast_server::Snapshot;

/// Either origin of a pair, whose ten viewers each play a megabyte a second.
pub fn snapshot(is_active: bool) -> Snapshot {
    let rendition = Rendition { id: 0, bitrate: Rate::bytes_per_sec(1_000_000) };
    let audience = SwarmStats { watching: 10, ..SwarmStats::default() };
    Snapshot {
        is_active,
        stands_by: !is_active,
        stats: OriginStats { published: 25, ..OriginStats::default() },
        renditions: vec![(rendition, audience)],
        audience,
        ..Snapshot::default()
    }
}
