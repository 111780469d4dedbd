//! A broadcast in round numbers, and viewers that do as they are told.
//!
//! The run lasts 60 s, so frames count up to 52 s: 1,300 of them. Every frame has 1,880 bytes, and
//! every 2 s one is a keyframe. Generation `n` is the five frames from `n` × 200 ms: 260 count.

use std::ops::Range;

use swarmcast_lab::metrics::{Ledger, Metrics, ViewerSession};
use swarmcast_lab::observation::{Fingerprint, OriginObservation, ViewerObservation};
use swarmcast_lab::report::{Report, Run};
use swarmcast_lab::scenario::Scenario;
use swarmcast_proto::{Epoch, GenerationId, Instant};

pub const SCENARIO: &str = r#"duration_s = 60
[stream]
bitrate_kbps = 376
keyframe_share = 0.02
[origin]
cap_kbps = 752
region = "here"
[network]
loss = 0
regions = ["here"]
rtt_ms = [[10]]
[[viewers]]
name = "fans"
count = 1
join_s = [0, 0]
upload_kbps = [1000, 1000]
[[viewers]]
name = "metered"
count = 1
join_s = [0, 0]
upload_kbps = [1000, 1000]
behaviour = "freeload"
[[viewers]]
name = "vandals"
count = 1
join_s = [0, 0]
upload_kbps = [1000, 1000]
behaviour = "pollute"
"#;
pub const FRAME_LEN: u64 = 1_880;
pub const GENERATION_LEN: u64 = 5 * FRAME_LEN;
pub const END_MS: i64 = 60_000;

pub fn ms(millis: i64) -> Instant {
    Instant::from_micros(millis * 1_000)
}

pub fn id(epoch: u64, seq: u32) -> GenerationId {
    GenerationId { epoch: Epoch { count: epoch, nonce: epoch, rendition: 0 }, seq }
}

pub struct Broadcast {
    pub scenario: Scenario,
    pub ledger: Ledger,
    pub metrics: Metrics,
    /// What was issued, in order, and where in the source it lies.
    pub issued: Vec<(GenerationId, Range<u64>)>,
}

impl Broadcast {
    /// The origin has issued nothing yet.
    pub fn silent() -> Self {
        let scenario = SCENARIO.parse().unwrap();
        let ledger = Ledger::new(&scenario, usize::MAX);
        Self { scenario, ledger, metrics: Metrics::default(), issued: Vec::new() }
    }

    /// The origin has issued the whole run in one epoch.
    pub fn whole() -> Self {
        let mut broadcast = Self::silent();
        broadcast.publish(1, 0..300);
        broadcast
    }

    pub fn origin(&mut self, at_ms: i64, seen: OriginObservation) {
        self.ledger.observe(ms(at_ms), seen);
    }

    /// Issues these bytes of the source as soon as they have been produced.
    pub fn issue(&mut self, id: GenerationId, part: Range<u64>) {
        let bytes = Fingerprint::of(&self.ledger.source().bytes(part.clone()));
        let len = (part.end - part.start) as u32;
        self.origin(
            (part.end / FRAME_LEN * 40) as i64,
            OriginObservation::Issued { id, term: id.epoch, len, bytes },
        );
        self.issued.push((id, part));
    }

    /// Issues and syncs these 200 ms `slots` of the source as one epoch.
    pub fn publish(&mut self, epoch: u64, slots: Range<u64>) {
        for (slot, seq) in slots.zip(0..) {
            self.issue(id(epoch, seq), slot * GENERATION_LEN..(slot + 1) * GENERATION_LEN);
            self.origin((slot as i64 + 1) * 200, OriginObservation::Durable { id: id(epoch, seq) });
        }
    }

    /// What a right play of the `index`th generation looks like.
    pub fn played(&self, index: usize) -> ViewerObservation {
        let (id, part) = self.issued[index].clone();
        let bytes = Fingerprint::of(&self.ledger.source().bytes(part));
        ViewerObservation::Played { id, term: id.epoch, bytes, interrupted: false }
    }

    pub fn time_ms(&self, index: usize) -> i64 {
        (self.issued[index].1.start / FRAME_LEN * 40) as i64
    }

    /// An honest viewer asks to watch.
    pub fn viewer(&mut self, at_ms: i64) -> Viewer<'_> {
        self.viewer_in(0, at_ms)
    }

    pub fn viewer_in(&mut self, group: usize, at_ms: i64) -> Viewer<'_> {
        Viewer { session: ViewerSession::new(ms(at_ms), group, &self.ledger), broadcast: self }
    }

    pub fn report(&self) -> Report {
        Report::new(&self.scenario, &self.ledger, &self.metrics, Run::default())
    }
}

#[must_use]
pub struct Viewer<'a> {
    broadcast: &'a mut Broadcast,
    session: ViewerSession,
}

impl Viewer<'_> {
    pub fn sees(mut self, at_ms: i64, seen: ViewerObservation) -> Self {
        self.session.observe(ms(at_ms), seen, &self.broadcast.ledger, &mut self.broadcast.metrics);
        self
    }

    pub fn plays_at(self, at_ms: i64, index: usize) -> Self {
        let played = self.broadcast.played(index);
        self.sees(at_ms, played)
    }

    /// Verifies and plays each of `generations` a second after its time.
    pub fn plays(mut self, generations: Range<usize>) -> Self {
        for index in generations {
            let (at_ms, id) =
                (self.broadcast.time_ms(index) + 1_000, self.broadcast.issued[index].0);
            self = self.sees(at_ms, ViewerObservation::Verified { id }).plays_at(at_ms, index);
        }
        self
    }

    /// Reports `generations` skipped, just before the next would play.
    pub fn skips(self, generations: Range<usize>) -> Self {
        let issued = &self.broadcast.issued;
        let (from, until) = (issued[generations.start].0, issued[generations.end].0);
        let at_ms = self.broadcast.time_ms(generations.end) + 1_000;
        self.sees(at_ms, ViewerObservation::Skipped { from, until })
    }

    pub fn leaves(self, at_ms: i64) {
        self.session.close(ms(at_ms), &self.broadcast.ledger, &mut self.broadcast.metrics);
    }

    pub fn stays(self) {
        self.leaves(END_MS);
    }
}

/// `part` out of `whole`, as a report gives it.
pub fn ratio(part: u64, whole: u64) -> Option<f64> {
    Some(part as f64 / whole as f64)
}
