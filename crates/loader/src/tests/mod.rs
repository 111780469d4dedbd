//! The loader between a stand-in for a player and one for a CDN, on virtual time.

mod loads;
mod names;
mod proof;
mod stay;
mod stream;

use std::cell::Cell;
use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use crate::names::without_secrets;
use crate::*;

const CDN: &str = "https://cdn.example";
const TIMING: Timing = Timing { latency: TimeDelta::ZERO, transfer: TimeDelta::millis(100) };

/// Each call gives other bytes.
fn noise(len: usize) -> Vec<u8> {
    thread_local!(static STATE: Cell<u64> = const { Cell::new(1) });
    let next = |_| {
        STATE.set(STATE.get().wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
        (STATE.get() >> 56) as u8
    };
    (0..len).map(next).collect()
}

fn boxed(kind: &[u8; 4], body: &[&[u8]]) -> Vec<u8> {
    let body = body.concat();
    [&(8 + body.len() as u32).to_be_bytes()[..], kind, &body].concat()
}

fn piece(name: &str, digest: u8, object: &[u8], range: Range<usize>) -> Vec<u8> {
    let [total, offset] = [object.len(), range.start].map(|it| (it as u32).to_be_bytes());
    boxed(
        b"hlsp",
        &[&[digest; 8], &total, &offset, &[name.len() as u8], name.as_bytes(), &object[range]],
    )
}

/// What an origin calls the object at this `target`, which is outside its root.
fn name_of(target: &str) -> String {
    let (path, query) = target.split_at(target.find('?').unwrap_or(target.len()));
    format!("{CDN} {}", without_secrets(path, query))
}

/// The newest segment, of 4 s.
fn wanted(url: &str) -> Wanted {
    Wanted {
        url: url.into(),
        range: None,
        track: Track { is_main: true, number: 0 },
        timeline: 0,
        duration: TimeDelta::secs(4),
        behind_edge: TimeDelta::ZERO,
        target: TimeDelta::secs(4),
        bandwidth: 0,
        could_rise: false,
    }
}

#[derive(Clone, Copy)]
enum Ranges {
    Served,
    Ignored,
    Fail(u16),
}

/// What the CDN was asked for: a range, or with `None` the whole.
type Asked = Option<Range<u64>>;

struct Rig {
    loader: Loader,
    now: Instant,
    ranges: Ranges,
    asked: Vec<Asked>,
}

impl Rig {
    fn new(options: Options) -> Self {
        let now = Instant::ZERO + TimeDelta::secs(1_000);
        Self { loader: Loader::new(options), now, ranges: Ranges::Served, asked: Vec::new() }
    }

    /// One whose swarm has agreed with the CDN, which sends 8 Mbit/s.
    fn proven(ignores_query: bool) -> Self {
        let (mut rig, first) =
            (Self::new(Options { ignores_query, ..Options::default() }), noise(100_000));
        rig.bring(&name_of("/0.ts"), &first, 0..first.len());
        rig.load(wanted(&format!("{CDN}/0.ts")), &first);
        rig.now += TimeDelta::secs(3);
        rig.asked.clear();
        rig
    }

    fn bring(&mut self, name: &str, object: &[u8], range: Range<usize>) {
        self.loader.on_generation(self.now, &piece(name, 0, object, range), true);
    }

    /// What a player with nothing in hand is given, if the CDN has `cdn`.
    fn load(&mut self, wanted: Wanted, cdn: &[u8]) -> Vec<u8> {
        let id = self.loader.begin(self.now, wanted).unwrap();
        let step = self.loader.poll(self.now, id, TimeDelta::ZERO);
        self.follow(id, step, cdn)
    }

    fn follow(&mut self, id: LoadId, step: Step, cdn: &[u8]) -> Vec<u8> {
        match step {
            Step::Wait => panic!("it waits"),
            Step::Deliver(bytes, _) => bytes,
            Step::FetchWhole { is_evidence } => {
                self.asked.push(None);
                self.loader.on_whole(
                    self.now,
                    id,
                    (cdn.len(), TIMING),
                    is_evidence.then(|| cdn.into()),
                );
                cdn.into()
            }
            Step::FetchRange(range) => {
                let part = cdn.get(range.start as usize..cdn.len().min(range.end as usize));
                let answer = match self.ranges {
                    Ranges::Served => part.ok_or(RangeFailure::Status(416)),
                    Ranges::Ignored => Ok(cdn),
                    Ranges::Fail(status) => Err(RangeFailure::Status(status)),
                };
                self.asked.push(Some(range));
                let step = self.loader.on_range(self.now, id, answer.map(|it| (it, TIMING)));
                self.follow(id, step, cdn)
            }
        }
    }

    fn review(&mut self) -> bool {
        self.loader.review(self.now, Outlook { is_allowed: true, is_playing: true, received: 0 })
    }
}
