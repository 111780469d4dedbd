//! How a viewer among tabs gets by on a very slim uplink. See `journal/43-neighbours-as-trackers.md`.
//!
//! Acknowledgements, reports and handshakes do not shrink with the stream. Once they fill an uplink,
//! requests are lost, parents seem to fail, and connecting to others fills it further.

use crate::Rate;
use crate::mesh_timers::MeshTimers;

/// Only a stream slower than this can be watched over such an uplink at all.
const LIGHT_STREAM: Rate = Rate::kbps(1_000);
/// Watching takes about half of this, and other traffic may take the rest.
const SLIM_UPLINK: Rate = Rate::kbps(220);
/// Such a viewer opens this many channels at a time: each takes about 14 kbit/s meanwhile.
pub(super) const MAX_CONNECTING: u32 = 2;
/// It looks for no more parents than this.
pub(super) const MOST_PARENTS: usize = 6;

/// Whether a stream is light beside what its channels cost.
pub(super) fn is_light(bitrate: Rate) -> bool {
    bitrate < LIGHT_STREAM
}

/// Whether an uplink that was `probed` at this rate has nothing to spare for forwarding.
pub(super) fn is_slim(probed: Rate) -> bool {
    probed < SLIM_UPLINK
}

/// The same lanes over fewer connections.
pub(super) fn timers(usual: MeshTimers) -> MeshTimers {
    MeshTimers { parents: 4, thin: 12, ..usual }
}
