//! What a request for old video comes to.

use swarmcast_proto::TimeDelta;
use swarmcast_proto::wire::Denial;

/// Why a request gets no old video.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The request makes no sense.
    Malformed,
    /// The ticket is missing or not accepted.
    Ticket(Denial),
    /// The other origin may have it.
    NotHere,
    /// There is no room, or the log has yet to be read.
    Busy,
    /// Its ticket has yet to be counted, so it should be made again in a moment.
    Uncounted,
}

/// Bytes that may be sent once they have waited for their turn.
pub struct Paced {
    /// What to send.
    pub body: Vec<u8>,
    /// How long to wait before sending it.
    pub wait: TimeDelta,
}
