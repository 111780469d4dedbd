//! What a viewer is told.

use std::net::SocketAddr;

use crate::edge::HttpSources;
use crate::{Instant, Params, Profile, Rate, StreamKey, Ticket, TimeDelta};

/// A wall clock, set beside the clock that the core is driven by.
#[derive(Clone, Copy, Debug)]
pub struct WallClock {
    /// What it read, in seconds since 1970.
    pub unix_s: u64,
    /// When it did.
    pub at: Instant,
}

/// All that a viewer knows at the start. Its upload rate, its NAT and the time are not among it.
/// Its seed is a secret, so it cannot be printed.
#[derive(Clone)]
pub struct ViewerConfig {
    /// What kind of machine it runs on.
    pub profile: Profile,
    /// Whose signature to trust.
    pub stream: StreamKey,
    /// Where the origin, and so its built-in tracker, listens.
    pub origin: SocketAddr,
    /// The same for its standby, if it has one.
    pub standby: Option<SocketAddr>,
    /// Where the separate trackers listen.
    pub trackers: Vec<SocketAddr>,
    /// This host's own address on the route to the origin. If others see the same, there is no NAT.
    pub local: SocketAddr,
    /// How long the player holds video before it shows it. This is taken off the delay bound that
    /// the origin signs.
    pub player_buffer: TimeDelta,
    /// This machine's own, if it has one. It may be wrong by any amount.
    pub wall_clock: Option<WallClock>,
    /// The owner's limit on upload. [`Rate::ZERO`] forwards nothing, and says so.
    pub max_upload: Option<Rate>,
    /// For a paid stream, or a relay.
    pub ticket: Option<Ticket>,
    /// Where its driver can make an [`Event::Fetch`](crate::Event::Fetch).
    pub http: HttpSources,
    /// Fresh randomness.
    pub seed: [u8; 32],
    /// [`Params::DEFAULT`], outside the lab.
    pub params: &'static Params,
}
