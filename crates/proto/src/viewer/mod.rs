//! The viewer: joins, receives, verifies, plays and forwards.

mod event;

use std::net::SocketAddr;

pub use event::{Event, Intake, Refusal, SkipReason, State, ViewerStats};

use crate::{Fidelity, Instant, LinkId, Net, Rate, Role, Span, StreamKey};

/// What a viewer is told.
#[derive(Clone, Debug)]
pub struct ViewerConfig {
    /// Whose signature to trust.
    pub stream: StreamKey,
    /// Where the origin, and so its built-in tracker, listens.
    pub origin: SocketAddr,
    /// Where the separate trackers listen.
    pub trackers: Vec<SocketAddr>,
    /// This host's own address on the route to the origin. If others see the same, there is no NAT.
    pub local: SocketAddr,
    /// How far behind the origin a generation may be played.
    pub max_delay: Span,
    /// The owner's limit on upload. [`Rate::ZERO`] forwards nothing, and says so.
    pub max_upload: Option<Rate>,
    /// Fresh randomness.
    pub seed: [u8; 32],
    /// [`Fidelity::REAL`], outside simulators.
    pub fidelity: Fidelity,
}

/// One member of the audience.
pub struct Viewer;

impl Viewer {
    /// Asks to watch.
    pub fn new(_config: ViewerConfig, _now: Instant) -> Self {
        todo!()
    }

    /// The next thing that happened. Drain it after every [`Role`] call.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }

    /// A snapshot.
    pub fn stats(&self) -> ViewerStats {
        todo!()
    }
}

impl Role for Viewer {
    fn would_answer(&self, _: SocketAddr) -> bool {
        todo!()
    }
    fn on_answered(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}
    fn on_dialled(&mut self, _: Instant, _: LinkId, _: SocketAddr, _: &mut impl Net) {}
    fn on_closed(&mut self, _: Instant, _: LinkId, _: &mut impl Net) {}
    fn on_message(&mut self, _: Instant, _: LinkId, _: &[u8], _: &mut impl Net) {}
    fn on_postcard(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}
    fn on_timer(&mut self, _: Instant, _: &mut impl Net) {}
    fn next_timer(&self) -> Instant {
        todo!()
    }
}
