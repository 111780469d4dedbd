//! How long playlists are waited for.

use std::time::Duration;

use swarmcast_proto::Instant;

use crate::clock;

pub(super) const PLAYLIST_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn seconds_since(then: Instant) -> f64 {
    (clock::now() - then).as_secs_f64()
}
