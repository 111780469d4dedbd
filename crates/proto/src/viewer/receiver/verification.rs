//! Checking a complete generation against its hash, and finding whom to blame if it fails.

use rand::Rng;
use swarmcast_codec::Digest;

use super::{Outcome, Receiver};
use crate::viewer::suppliers::{Mask, Suppliers, slots};
use crate::wire::ShortSeq;
use crate::{Generation, Instant};

impl Receiver {
    /// Verifies a generation, if it is complete and its manifest is here.
    #[inline]
    pub(super) fn conclude(
        &mut self,
        now: Instant,
        index: usize,
        suppliers: &mut Suppliers,
        rng: &mut impl Rng,
    ) -> Outcome {
        let chase = &mut self.chases[index];
        let seq = chase.seq;
        let outcome = Outcome { seq, ..Outcome::default() };
        if chase.assembly.as_ref().is_some_and(|assembly| assembly.missing() > 0) {
            return outcome;
        }
        let Some(manifest) = self.window.manifest(seq) else { return outcome };
        let generation = match &mut chase.assembly {
            Some(assembly) => assembly.verify(manifest, self.fidelity),
            None => Generation::check(manifest, Vec::new(), self.fidelity),
        };
        let Some(generation) = generation else {
            return Outcome { convicted: self.on_bad_hash(now, index, rng), ..outcome };
        };

        let chase = self.chases.remove(index);
        let mut convicted = 0;
        if let Some(assembly) = &chase.assembly {
            convicted = assembly.convict(&generation);
            self.intake.padding += assembly.held() - u64::from(generation.manifest().len);
            if !assembly.has_failed() {
                slots(assembly.senders()).for_each(|slot| {
                    suppliers.get_mut(slot).into_iter().for_each(|it| it.trusted = true)
                });
            }
            if !self.wariness.is_wary(now) {
                chase.pushes.judge(suppliers);
            }
        }
        self.spare = chase.assembly;
        self.window.add_generation(generation.clone());
        Outcome { verified: Some(generation), convicted, ..outcome }
    }

    /// Returns the supplier that this alone convicts, if any.
    fn on_bad_hash(&mut self, now: Instant, index: usize, rng: &mut impl Rng) -> Mask {
        let chase = &mut self.chases[index];
        let Some(assembly) = &mut chase.assembly else { return 0 };
        self.wariness.on_bad_hash();
        let culprit = assembly.sole_culprit();
        chase.written_off = true;
        if culprit.is_some() || assembly.is_hopeless() {
            self.intake.polluted += assembly.held();
            chase.tried |= assembly.senders();
            assembly.wipe();
        } else {
            chase.start_audit(now, rng.random());
        }
        (chase.next_review, self.next_review) = (now, now);
        culprit.map_or(0, |slot| 1 << slot)
    }

    pub fn on_digest(
        &mut self,
        now: Instant,
        slot: usize,
        seq: ShortSeq,
        digest: &Digest,
        rng: &mut impl Rng,
    ) -> Option<Outcome> {
        let seq = self.window.widen(seq)?;
        let index = self.chases.find(seq)?;
        let chase = &mut self.chases[index];
        let audit = chase.audit.take_if(|audit| audit.has_asked(slot))?;
        let assembly = chase.assembly.as_mut()?;
        let before = assembly.held();
        let finding = assembly.cleanse(&audit.seed, digest);
        self.intake.polluted += before - assembly.held();
        chase.accused |= finding.accused;
        if finding.spreading {
            self.wariness.on_spreading(now, 1.0 - assembly.held() as f32 / before as f32);
        }
        if assembly.missing() == 0 {
            // It found nothing wrong with packets that failed their hash, so it is no true digest.
            chase.accused |= 1 << slot;
            assembly.count_failure();
            return Some(Outcome {
                seq,
                convicted: self.on_bad_hash(now, index, rng),
                ..Outcome::default()
            });
        }
        (chase.next_review, self.next_review) = (now, now);
        None
    }
}
