//! Checking a complete generation against its hash, and finding whom to blame if it fails.

use rand::Rng;
use swarmcast_codec::Digest;

use super::{Outcome, Receiver};
use crate::viewer::parents::{ParentId, ParentSet, Parents};
use crate::wire::TruncatedSeq;
use crate::{Generation, Instant};

impl Receiver {
    /// Verifies a generation, if it is complete and its manifest is here.
    #[inline]
    pub(super) fn conclude(
        &mut self,
        now: Instant,
        index: usize,
        parents: &mut Parents,
        rng: &mut impl Rng,
    ) -> Outcome {
        let pending = &mut self.window[index];
        let seq = pending.seq;
        let outcome = Outcome { seq, ..Outcome::default() };
        if pending.decoder.as_ref().is_some_and(|decoder| decoder.missing() > 0) {
            return outcome;
        }
        let Some(manifest) = self.cache.manifest(seq) else { return outcome };
        let generation = match &mut pending.decoder {
            Some(decoder) => decoder.verify(manifest, self.fidelity),
            None => Generation::check(manifest, Vec::new(), self.fidelity),
        };
        let Some(generation) = generation else {
            return Outcome { convicted: self.on_bad_hash(now, index, rng), ..outcome };
        };

        let pending = self.window.remove(index);
        let mut convicted = ParentSet::EMPTY;
        if let Some(decoder) = &pending.decoder {
            convicted = decoder.convict(&generation);
            self.counters.padding += decoder.held() - u64::from(generation.manifest().len);
            if !decoder.has_failed() {
                decoder.senders().iter().for_each(|slot| {
                    parents.get_mut(slot).into_iter().for_each(|it| it.on_verified_data())
                });
            }
            if !self.pollution.verifies_first(now) {
                pending.pushes.judge(parents);
            }
        }
        self.spare = pending.decoder;
        self.cache.add_generation(generation.clone());
        Outcome { verified: Some(generation), convicted, ..outcome }
    }

    /// Returns the parent that this alone convicts, if any.
    fn on_bad_hash(&mut self, now: Instant, index: usize, rng: &mut impl Rng) -> ParentSet {
        let pending = &mut self.window[index];
        let Some(decoder) = &mut pending.decoder else { return ParentSet::EMPTY };
        self.pollution.on_bad_hash();
        let culprit = decoder.sole_culprit();
        pending.push_timed_out = true;
        if culprit.is_some() || decoder.is_hopeless() {
            self.counters.polluted += decoder.held();
            pending.tried |= decoder.senders();
            decoder.wipe();
        } else {
            pending.request_checksum(now, rng.random());
        }
        (pending.next_review, self.next_review) = (now, now);
        culprit.into_iter().collect()
    }

    pub fn on_digest(
        &mut self,
        now: Instant,
        slot: ParentId,
        seq: TruncatedSeq,
        digest: &Digest,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        let seq = self.cache.widen(seq)?;
        let index = self.window.find(seq)?;
        let pending = &mut self.window[index];
        let checksum_request = pending
            .checksum_request
            .take_if(|checksum_request| checksum_request.has_asked(slot))?;
        let decoder = pending.decoder.as_mut()?;
        let before = decoder.held();
        let finding = decoder.cleanse(&checksum_request.seed, digest);
        self.counters.polluted += before - decoder.held();
        pending.accused |= finding.accused;
        if finding.spreading {
            self.pollution.on_spreading(now, 1.0 - decoder.held() as f32 / before as f32);
        }
        if decoder.missing() == 0 {
            // It found nothing wrong with packets that failed their hash, so it is no true digest.
            pending.accused.insert(slot);
            decoder.count_failure();
            return Some(Outcome {
                seq,
                convicted: self.on_bad_hash(now, index, rng),
                ..Outcome::default()
            });
        }
        (pending.next_review, self.next_review) = (now, now);
        None
    }
}
