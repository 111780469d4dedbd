//! All that is known of one generation that is wanted and not yet verified.

use super::decoder::GenerationDecoder;
use super::in_flight::{InFlight, Query};
use super::pollution::Recovery;
use super::ranks::ParentRanks;
use crate::Instant;
use crate::viewer::parents::parent::Parent;
use crate::viewer::parents::{ParentId, ParentSet};

pub(super) struct PendingGeneration {
    pub seq: u32,
    /// There is one as soon as the generation's length is known.
    pub decoder: Option<GenerationDecoder>,
    pub in_flight: InFlight,
    pub ranks: ParentRanks,
    /// Parents that say they have verified it.
    pub holders: ParentSet,
    /// When one that has sent us good data first said so.
    pub held_since: Option<Instant>,
    /// We no longer count on pushes, and have asked that they stop.
    pub pushes_cancelled: bool,
    pub manifest_query: Query,
    pub recovery: Recovery,
}

impl PendingGeneration {
    pub fn new(seq: u32, now: Instant) -> Self {
        Self {
            seq,
            decoder: None,
            in_flight: InFlight::new(seq, now),
            ranks: ParentRanks::default(),
            holders: ParentSet::EMPTY,
            held_since: None,
            pushes_cancelled: false,
            manifest_query: Query::default(),
            recovery: Recovery::default(),
        }
    }

    pub fn rank(&self) -> u8 {
        self.decoder.as_ref().map_or(0, GenerationDecoder::rank)
    }

    /// The payload bytes that it holds.
    pub fn held(&self) -> u64 {
        self.decoder.as_ref().map_or(0, GenerationDecoder::held)
    }

    /// Whether it has failed its hash. From then on only verified packets will do.
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.decoder.as_ref().is_some_and(GenerationDecoder::has_failed)
    }

    #[inline]
    pub fn wants_pushes(&self) -> bool {
        !self.pushes_cancelled && !self.has_failed()
    }

    /// A parent says that it has verified the generation, which it does only after its last push.
    pub fn add_holder(&mut self, now: Instant, id: ParentId, parent: &Parent) {
        self.holders.insert(id);
        self.in_flight.on_push_ended(now, id, parent);
        if parent.has_verified_data() {
            self.held_since.get_or_insert(now);
        }
    }

    /// A parent has gone, and another may take its id.
    pub fn forget(&mut self, id: ParentId) {
        self.holders.remove(id);
        self.recovery.suspects.remove(id);
        self.in_flight.forget(id);
        self.ranks.forget(id);
        self.decoder.iter_mut().for_each(|decoder| decoder.forget(id));
    }
}
