//! The origin: cuts the input into generations, signs them, and seeds the swarm once they are durable.

use std::net::SocketAddr;

use crate::{
    Epoch, Fidelity, Generation, GenerationId, Instant, LinkId, Net, Rate, Role, SigningKey, Span,
};

/// What an origin is told.
#[derive(Clone, Debug)]
pub struct OriginConfig {
    /// Signs the stream.
    pub key: SigningKey,
    /// The most IP bytes that it may send in any second.
    pub cap: Rate,
    /// How far behind the origin a generation may be played.
    pub max_delay: Span,
    /// The highest epoch in its log, if any.
    pub last_epoch: Option<Epoch>,
    /// Its wall clock, in Unix seconds. A wrong one costs time, never safety.
    pub wall_clock: u64,
    /// Fresh randomness. It must differ at every start.
    pub seed: [u8; 32],
    /// [`Fidelity::REAL`], outside simulators.
    pub fidelity: Fidelity,
}

/// A snapshot of an origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct OriginStats {
    /// Generations recorded and released.
    pub published: u64,
    /// Viewers that it supplies directly.
    pub children: usize,
}

/// The source of a stream, with a tracker built in.
pub struct Origin;

impl Origin {
    /// Starts a new epoch.
    pub fn new(_config: OriginConfig, _now: Instant) -> Self {
        todo!()
    }

    /// Takes whole transport packets. `keyframe` says that a player can start at the first of them.
    /// Input before the first keyframe is dropped.
    pub fn ingest(&mut self, _now: Instant, _packets: &[u8], _keyframe: bool) {
        todo!()
    }

    /// The input has ended: tells viewers so.
    pub fn finish(&mut self, _now: Instant) {
        todo!()
    }

    /// Whether the broadcast has ended and viewers have had time to fetch all of it.
    pub fn is_done(&self, _now: Instant) -> bool {
        todo!()
    }

    /// The next generation to record. Call it after [`Self::ingest`], [`Self::finish`] and every timer.
    pub fn poll_record(&mut self) -> Option<Generation> {
        todo!()
    }

    /// Every generation up to `id` is durable, and may now be sent.
    pub fn recorded(&mut self, _now: Instant, _id: GenerationId) {
        todo!()
    }

    /// A snapshot.
    pub fn stats(&self) -> OriginStats {
        todo!()
    }
}

impl Role for Origin {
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
