//! What a run does to its hosts.

use swarmcast_proto::Instant;

use super::HostId;
use crate::scenario::Disk;

/// Something to do to a host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Action {
    /// When.
    pub at: Instant,
    /// To which.
    pub host: HostId,
    /// What.
    pub change: Change,
}

/// What can be done to a host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// Its program starts afresh: for the first time, or after leaving or crashing.
    Start,
    /// The viewer quits, and may say goodbye.
    Leave,
    /// The viewer or tracker vanishes.
    Crash,
    /// The origin vanishes, and will find this disk at its next start.
    CrashOrigin(Disk),
    /// The viewer is frozen.
    Pause,
    /// It runs again.
    Resume,
    /// Its machine gives it no processor. Unlike a pause, that excuses nothing in the figures.
    Stall,
    /// The stall is over. It always is before the host is paused or ends.
    Unstall,
    /// Its link is cut.
    Cut,
    /// Its link is restored.
    Restore,
    /// Its uplink is this multiple of what was drawn, from now on.
    Throttle(f64),
    /// A partition separates the viewer from the origin. Only its figures need to know:
    /// [`AccessLink`](super::AccessLink) drops the packets without being told.
    Isolate,
    /// That partition healed.
    Rejoin,
}
