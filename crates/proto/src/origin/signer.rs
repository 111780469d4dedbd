//! Turning input into numbered and signed generations, and holding them until they are durable.

use std::collections::VecDeque;

use rand_chacha::ChaCha8Rng;

use super::OriginConfig;
use super::segmenter::{Segment, Segmenter};
use crate::tuning::{ASSUMED_BITRATE, HIGH_FANOUT_STREAMS};
use crate::wire::SignedExtensions;
use crate::{Epoch, Fidelity, Generation, GenerationId, Instant, Manifest, SigningKey};

/// A run steps past a later epoch only this often, so that two origins with one key cannot
/// leapfrog for ever. See `journal/20-epochs-and-time.md`.
const MAX_CATCH_UPS: u8 = 8;
/// Input is dropped while this many generations await the disk. Drivers stop reading long before.
const MAX_BACKLOG: usize = 1_024;
pub(super) struct Signer {
    pub extensions: SignedExtensions,
    key: SigningKey,
    fidelity: Fidelity,
    /// What manifests are to say of the origin's size.
    pub high_fanout: bool,
    catch_ups: u8,
    /// The number of the next generation.
    pub next: GenerationId,
    /// What signed times count from. It stays when the epoch changes, for input that is on its way.
    pub clock_began: Instant,
    pub segmenter: Segmenter,
    /// Signed, but not yet handed to the log.
    unrecorded: VecDeque<Generation>,
    /// Handed to the log. Only [`Self::recorded`] moves them on.
    recording: VecDeque<Generation>,
    ended: Option<Instant>,
    rng: ChaCha8Rng,
}

impl Signer {
    /// Starts a new epoch.
    pub fn new(config: &OriginConfig, mut rng: ChaCha8Rng, now: Instant) -> Self {
        let count = config.wall_clock.max(config.last_epoch.map_or(1, |last| last.count + 1));
        Self {
            extensions: SignedExtensions::default(),
            key: config.key.clone(),
            fidelity: config.params.fidelity,
            high_fanout: config.cap.ratio(ASSUMED_BITRATE) >= HIGH_FANOUT_STREAMS,
            catch_ups: 0,
            next: GenerationId { epoch: Epoch::draw(count, config.last_epoch, &mut rng), seq: 0 },
            clock_began: now,
            segmenter: Segmenter::default(),
            unrecorded: VecDeque::new(),
            recording: VecDeque::new(),
            ended: None,
            rng,
        }
    }

    pub fn ingest(&mut self, now: Instant, came: Instant, packets: &[u8], keyframe: bool) {
        if came < self.clock_began || self.unrecorded.len() + self.recording.len() >= MAX_BACKLOG {
            self.segmenter.await_keyframe();
        } else if self.ended.is_none() {
            self.segmenter.push(now, came, packets, keyframe);
            self.sign_cuts(now);
        }
    }

    pub fn on_timer(&mut self, now: Instant) {
        if now >= self.segmenter.deadline() {
            self.segmenter.close();
            self.sign_cuts(now);
        }
    }

    pub fn finish(&mut self, now: Instant) {
        if self.ended.is_none() {
            self.ended = Some(now);
            self.segmenter.close();
            self.sign_cuts(now);
            self.sign(
                now,
                Segment { began: now, keyframe: false, small_mtu: false, bytes: Vec::new() },
            );
        }
    }

    /// When the input ended, if it has and all of it is durable.
    pub fn finished(&self) -> Option<Instant> {
        self.ended.filter(|_| self.unrecorded.is_empty() && self.recording.is_empty())
    }

    pub fn poll_record(&mut self) -> Option<Generation> {
        self.unrecorded
            .pop_front()
            .inspect(|generation| self.recording.push_back(generation.clone()))
    }

    /// Gives up the generations up to `id`, which are durable. There is no other way to get at them.
    pub fn recorded(&mut self, id: GenerationId) -> impl Iterator<Item = Generation> {
        let count = self.recording.iter().take_while(|generation| generation.id() <= id).count();
        self.recording.drain(..count)
    }

    fn sign_cuts(&mut self, now: Instant) {
        while let Some(cut) = self.segmenter.pop() {
            self.sign(now, cut);
        }
    }

    fn sign(&mut self, now: Instant, cut: Segment) {
        let manifest = Manifest {
            id: self.next,
            time: cut.began - self.clock_began,
            bitrate: self.segmenter.bitrate(now).min(Manifest::MAX_BITRATE),
            keyframe: cut.keyframe,
            small_mtu: cut.small_mtu,
            high_fanout: self.high_fanout,
            last: cut.bytes.is_empty(),
            len: 0,
            hash: [0; 32],
            extensions: self.extensions.clone(),
            signature: [0; 64],
        };
        self.next.seq += 1;
        self.unrecorded.push_back(Generation::sign(manifest, cut.bytes, &self.key, self.fidelity));
    }

    /// A viewer holds a later epoch than ours, so our disk and clock were both behind. Viewers
    /// would ignore us for ever unless we step past it.
    pub fn catch_up(&mut self, later: &Manifest) {
        if later.id.epoch > self.next.epoch
            && self.catch_ups < MAX_CATCH_UPS
            && self.ended.is_none()
            && later.verify(&self.key.stream(), self.fidelity)
        {
            let later = later.id.epoch;
            let epoch = Epoch::draw(later.count + 1, [later, self.next.epoch], &mut self.rng);
            self.catch_ups += 1;
            self.next = GenerationId { epoch, seq: 0 };
            self.segmenter.restart();
        }
    }
}
