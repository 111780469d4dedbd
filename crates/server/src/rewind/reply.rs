//! What a request for old video comes to.

use swarmcast_proto::TimeDelta;
use swarmcast_proto::wire::Denial;

/// Why a request gets no old video.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Malformed,
    Ticket(Denial),
    /// The other origin may have it.
    NotHere,
    /// There is no room, or the log has yet to be read.
    Busy,
    /// Its ticket has yet to be counted, so it should be made again in a moment.
    Uncounted,
}

/// Bytes that may be sent once they have waited for their turn.
pub(crate) struct Paced {
    pub body: Vec<u8>,
    pub wait: TimeDelta,
}
