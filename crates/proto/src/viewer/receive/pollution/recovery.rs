//! Mending a generation that has failed its hash, and finding whom to blame.

use rand::Rng;
use swarmcast_codec::Digest;

use super::PollutionAlert;
use crate::Instant;
use crate::viewer::parents::{ParentId, ParentSet};
use crate::viewer::receive::decoder::GenerationDecoder;
use crate::viewer::receive::in_flight::Query;

#[derive(Default)]
pub(crate) struct Recovery {
    /// Parents that seem to have polluted it.
    pub suspects: ParentSet,
    /// The search for a digest, and its seed. That is drawn after the packets came, so that no
    /// polluter could have made them fit it.
    pub checksum: Option<(Query, [u8; 16])>,
}

impl Recovery {
    /// Returns the parent that the failure alone convicts, if any.
    pub fn on_bad_hash(
        &mut self,
        decoder: &mut GenerationDecoder,
        rng: &mut impl Rng,
    ) -> Option<ParentId> {
        let culprit = decoder.sole_culprit();
        if culprit.is_some() || decoder.is_hopeless() {
            self.suspects |= decoder.senders();
            decoder.wipe();
        } else {
            self.checksum = Some((Query::default(), rng.random()));
        }
        culprit
    }

    /// Drops the packets that a parent's digest shows to be bad. Returns whom that convicts.
    pub fn on_digest(
        &mut self,
        now: Instant,
        (sender, digest): (ParentId, &Digest),
        decoder: &mut GenerationDecoder,
        alert: &mut PollutionAlert,
        rng: &mut impl Rng,
    ) -> Option<ParentId> {
        let (_, seed) = self.checksum.take_if(|(query, _)| query.asked.contains(sender))?;
        let before = decoder.rank();
        let finding = decoder.cleanse(&seed, digest);
        self.suspects |= finding.accused;
        if finding.spreading {
            alert.on_spreading(now, 1.0 - f32::from(decoder.rank()) / f32::from(before));
        }
        if decoder.missing() > 0 {
            return None;
        }
        // It found nothing wrong with packets that failed their hash, so it is no true digest.
        self.suspects.insert(sender);
        decoder.count_failure();
        self.on_bad_hash(decoder, rng)
    }
}
