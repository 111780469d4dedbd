//! `swarmcast-loader.wasm`: the loader, for a page. Times are in milliseconds, and `now` is `performance.now()`.

use swarmcast_loader::{LoadId, Options, Outlook, RangeFailure, Step, Timing, Track};
use swarmcast_proto::{Instant, TimeDelta};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// A plain object with the fields of [`swarmcast_loader::Wanted`].
    #[wasm_bindgen(typescript_type = "object")]
    pub type Wanted;
    #[wasm_bindgen(method, getter)]
    fn url(this: &Wanted) -> String;
    #[wasm_bindgen(method, getter = rangeStart)]
    fn range_start(this: &Wanted) -> f64;
    /// It is 0 for a whole file.
    #[wasm_bindgen(method, getter = rangeEnd)]
    fn range_end(this: &Wanted) -> f64;
    #[wasm_bindgen(method, getter = isMain)]
    fn is_main(this: &Wanted) -> bool;
    #[wasm_bindgen(method, getter)]
    fn track(this: &Wanted) -> u32;
    #[wasm_bindgen(method, getter)]
    fn timeline(this: &Wanted) -> u32;
    #[wasm_bindgen(method, getter = durationMs)]
    fn duration_ms(this: &Wanted) -> f64;
    #[wasm_bindgen(method, getter = behindEdgeMs)]
    fn behind_edge_ms(this: &Wanted) -> f64;
    #[wasm_bindgen(method, getter = targetMs)]
    fn target_ms(this: &Wanted) -> f64;
    #[wasm_bindgen(method, getter)]
    fn bandwidth(this: &Wanted) -> u32;
    #[wasm_bindgen(method, getter = couldRise)]
    fn could_rise(this: &Wanted) -> bool;
}

/// A year. A player may report an infinite buffer, and sums of spans must not overflow.
const LONGEST_MS: f64 = 3.2e10;

fn span(ms: f64) -> TimeDelta {
    TimeDelta::from_secs_f64(ms.clamp(-LONGEST_MS, LONGEST_MS) / 1e3)
}

fn at(ms: f64) -> Instant {
    Instant::ZERO + span(ms)
}

fn timing(latency_ms: f64, transfer_ms: f64) -> Timing {
    Timing { latency: span(latency_ms), transfer: span(transfer_ms) }
}

/// Which [`Step`] a load takes. The loader's getters have the rest of it, until the next.
#[wasm_bindgen]
pub enum StepKind {
    /// Poll again soon.
    Wait,
    /// Fetch the whole.
    FetchWhole,
    /// The same, and keep a copy for `onWhole`.
    FetchEvidence,
    /// Fetch from `rangeStart` up to `rangeEnd`.
    FetchRange,
    /// Deliver `takeBytes()`, as if after `latencyMs` and in `transferMs`.
    Deliver,
}

/// See [`swarmcast_loader::Loader`], whose methods these are.
#[wasm_bindgen]
#[derive(Default)]
pub struct Loader {
    loader: swarmcast_loader::Loader,
    bytes: Vec<u8>,
    /// Of the last step.
    #[wasm_bindgen(readonly, js_name = rangeStart)]
    pub range_start: f64,
    /// Of the last step.
    #[wasm_bindgen(readonly, js_name = rangeEnd)]
    pub range_end: f64,
    /// Of the last step.
    #[wasm_bindgen(readonly, js_name = latencyMs)]
    pub latency_ms: f64,
    /// Of the last step.
    #[wasm_bindgen(readonly, js_name = transferMs)]
    pub transfer_ms: f64,
}

#[wasm_bindgen]
#[expect(missing_docs, reason = "the library documents each")]
impl Loader {
    /// `mirrors` has a space between each two, and the page has checked them.
    #[wasm_bindgen(constructor)]
    pub fn new(mirrors: &str, ignores_query: bool) -> Self {
        let mirrors = mirrors.split(' ').filter_map(|it| it.parse().ok()).collect();
        Self {
            loader: swarmcast_loader::Loader::new(Options { mirrors, ignores_query }),
            ..Self::default()
        }
    }

    #[wasm_bindgen(js_name = setRoot)]
    pub fn set_root(&mut self, url: &str) {
        self.loader.set_root(url);
    }

    #[wasm_bindgen(js_name = guessRoot)]
    pub fn guess_root(&mut self, url: &str) {
        self.loader.guess_root(url);
    }

    pub fn assume(&mut self, rate: f64, latency_ms: f64) {
        self.loader.assume(rate, span(latency_ms));
    }

    #[wasm_bindgen(js_name = onGeneration)]
    pub fn on_generation(&mut self, now: f64, bytes: &[u8], is_keyframe: bool) {
        self.loader.on_generation(at(now), bytes, is_keyframe);
    }

    #[wasm_bindgen(js_name = onSkip)]
    pub fn on_skip(&mut self) {
        self.loader.on_skip();
    }

    pub fn review(&mut self, now: f64, is_allowed: bool, is_playing: bool, received: f64) -> bool {
        self.loader.review(at(now), Outlook { is_allowed, is_playing, received: received as u64 })
    }

    pub fn rendition(&self, guess: &[u32]) -> u8 {
        self.loader.rendition(guess)
    }

    #[wasm_bindgen(getter = hasMismatched)]
    pub fn has_mismatched(&self) -> bool {
        self.loader.has_mismatched()
    }

    #[wasm_bindgen(getter = fromSwarm)]
    pub fn swarm_bytes(&self) -> f64 {
        self.loader.totals().from_swarm as f64
    }

    #[wasm_bindgen(getter = fromCdn)]
    pub fn cdn_bytes(&self) -> f64 {
        self.loader.totals().from_cdn as f64
    }

    pub fn begin(&mut self, now: f64, wanted: &Wanted) -> Option<u32> {
        let wanted = swarmcast_loader::Wanted {
            url: wanted.url(),
            range: Some(wanted.range_start() as u64..wanted.range_end() as u64)
                .filter(|it| it.end > 0),
            track: Track { is_main: wanted.is_main(), number: wanted.track() },
            timeline: wanted.timeline(),
            duration: span(wanted.duration_ms()),
            behind_edge: span(wanted.behind_edge_ms()),
            target: span(wanted.target_ms()),
            bandwidth: wanted.bandwidth(),
            could_rise: wanted.could_rise(),
        };
        self.loader.begin(at(now), wanted).map(|id| id.0)
    }

    pub fn poll(&mut self, now: f64, id: u32, until_needed_ms: f64) -> StepKind {
        let step = self.loader.poll(at(now), LoadId(id), span(until_needed_ms));
        self.hold(step)
    }

    #[wasm_bindgen(js_name = onRange)]
    pub fn on_range(
        &mut self,
        now: f64,
        id: u32,
        bytes: &[u8],
        latency_ms: f64,
        transfer_ms: f64,
    ) -> StepKind {
        let step =
            self.loader.on_range(at(now), LoadId(id), Ok((bytes, timing(latency_ms, transfer_ms))));
        self.hold(step)
    }

    /// With no `status`, it was too slow.
    #[wasm_bindgen(js_name = onRangeFailed)]
    pub fn on_range_failed(&mut self, now: f64, id: u32, status: Option<u16>) -> StepKind {
        let failure = status.map_or(RangeFailure::Timeout, RangeFailure::Status);
        let step = self.loader.on_range(at(now), LoadId(id), Err(failure));
        self.hold(step)
    }

    #[wasm_bindgen(js_name = onWhole)]
    pub fn on_whole(
        &mut self,
        now: f64,
        id: u32,
        len: usize,
        latency_ms: f64,
        transfer_ms: f64,
        evidence: Option<Vec<u8>>,
    ) -> f64 {
        let download = (len, timing(latency_ms, transfer_ms));
        1e3 * self.loader.on_whole(at(now), LoadId(id), download, evidence).as_secs_f64()
    }

    pub fn cancel(&mut self, id: u32) {
        self.loader.cancel(LoadId(id));
    }

    #[wasm_bindgen(js_name = takeBytes)]
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }
}

impl Loader {
    fn hold(&mut self, step: Step) -> StepKind {
        match step {
            Step::Wait => StepKind::Wait,
            Step::FetchWhole { is_evidence: false } => StepKind::FetchWhole,
            Step::FetchWhole { is_evidence: true } => StepKind::FetchEvidence,
            Step::FetchRange(range) => {
                (self.range_start, self.range_end) = (range.start as f64, range.end as f64);
                StepKind::FetchRange
            }
            Step::Deliver(bytes, timing) => {
                self.bytes = bytes;
                self.latency_ms = 1e3 * timing.latency.as_secs_f64();
                self.transfer_ms = 1e3 * timing.transfer.as_secs_f64();
                StepKind::Deliver
            }
        }
    }
}
