//! How a client stands.

use std::time::Duration;

use crate::{OffAir, Reach, Standing, State};

/// A snapshot of a [`Client`](crate::Client). The counts run from its start.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Stats {
    /// Whether it is connecting, queued or live. While it is suspended, it is connecting.
    pub state: State,
    /// Why a match of `swarmcast serve` has no video, once its server has said.
    pub off_air: Option<OffAir>,
    /// How far behind the origin the latest video was when it was handed over. A player's buffer adds to it.
    pub delay: Option<Duration>,
    /// The broadcast's bound on that delay.
    pub max_delay: Duration,
    /// The [id](crate::Rendition::id) of the rendition that it last played.
    pub rendition: Option<u8>,
    /// Generations handed over. Each is a fraction of a second.
    pub played: u64,
    /// How often generations had to be skipped, because they did not come or the function for video was too slow.
    pub gaps: u64,
    /// Stream bytes received.
    pub received_bytes: u64,
    /// Stream bytes forwarded to other viewers.
    pub forwarded_bytes: u64,
    /// All IP bytes sent, requests and headers included.
    pub sent_bytes: u64,
    /// Peers that it receives from.
    pub parents: usize,
    /// Peers that it sends to.
    pub children: usize,
    /// How others can reach it, once that is known.
    pub reach: Option<Reach>,
    /// With a [playlist](crate::Builder::playlist), where the player's video has come from.
    pub proxy: Option<Standing>,
}

impl Default for Stats {
    fn default() -> Self {
        Self {
            state: State::Connecting,
            off_air: None,
            delay: None,
            max_delay: Duration::ZERO,
            rendition: None,
            played: 0,
            gaps: 0,
            received_bytes: 0,
            forwarded_bytes: 0,
            sent_bytes: 0,
            parents: 0,
            children: 0,
            reach: None,
            proxy: None,
        }
    }
}
