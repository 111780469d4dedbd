//! The lab's own record of the broadcast, against which every viewer is measured.

use std::ops::Range;

use swarmcast_proto::{GenerationId, Instant, TimeDelta};

use super::steps::second_of;
use crate::check::cap::Cap;
use crate::check::durability::Durability;
use crate::check::reissue::Reissue;
use crate::check::{self, Violations};
use crate::observation::{Fingerprint, OriginObservation};
use crate::scenario::{Behaviour, Scenario};
use crate::source::Source;

/// One generation, placed in the source by the lab and not by the origin's word.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub id: GenerationId,
    pub time: Instant,
    pub due: Instant,
    pub len: u32,
    /// What the source says that it holds.
    pub bytes: Fingerprint,
    /// The frames that end in it. The first may have begun in an earlier generation.
    pub frames: Range<u32>,
    pub starts_frame: bool,
    pub starts_keyframe: bool,
    /// No byte of the source lies between the previous generation and this one.
    pub follows_on: bool,
}

/// What the origin issued, and when it was down. Generations are indexed in the order of issue.
#[derive(Clone, Debug)]
pub struct Ledger {
    source: Source,
    block_limit: usize,
    pub(super) max_delay: TimeDelta,
    pub(super) end: Instant,
    pub(super) behaviours: Vec<Behaviour>,
    pub(crate) entries: Vec<Entry>,
    /// The index at which each unbroken run of numbers starts.
    runs: Vec<u32>,
    /// Where in the source the latest generation ended.
    offset: u64,
    crashed_since_issue: bool,
    /// The origin missed some frames, though it may have earlier ones yet to issue.
    expects_gap: bool,
    /// Frames that nobody wants: those of each outage, and on to the next keyframe.
    lost_frames: Vec<Range<u32>>,
    /// Generations that a crash caught unsynced, which were never part of the broadcast.
    lost_generations: Vec<Range<u32>>,
    /// Generations of lost frames, which an origin that is cut off goes on issuing. Nobody is owed
    /// them.
    unowed_generations: Vec<Range<u32>>,
    pub(crate) egress_by_second: Vec<u64>,
    pub(crate) violations: Violations,
    pub(crate) cap: Cap,
    durability: Durability,
    reissue: Reissue,
}

impl Ledger {
    /// An empty ledger. `block_limit` is that of the run's `Fidelity`.
    pub fn new(scenario: &Scenario, block_limit: usize) -> Self {
        Self {
            source: Source::new(scenario),
            block_limit,
            max_delay: scenario.stream.max_delay,
            end: scenario.end(),
            behaviours: scenario.groups.iter().map(|group| group.behaviour).collect(),
            entries: Vec::new(),
            runs: Vec::new(),
            offset: 0,
            crashed_since_issue: false,
            expects_gap: false,
            unowed_generations: Vec::new(),
            lost_frames: Vec::new(),
            lost_generations: Vec::new(),
            egress_by_second: vec![0; second_of(scenario.end()) as usize + 1],
            violations: Violations::default(),
            cap: Cap::new(scenario.origin.cap),
            durability: Durability::default(),
            reissue: Reissue::default(),
        }
    }

    /// What the origin is fed.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Observations come in time order, and a generation before any viewer's mention of it.
    /// The ledger may be ahead of the viewers by any amount.
    pub fn observe(&mut self, at: Instant, seen: OriginObservation) {
        match seen {
            OriginObservation::Issued { id, len, bytes } => {
                self.violations.reissued += u64::from(!self.reissue.admits(id, len, bytes));
                self.durability.issued(id);
                self.enter(at, id, len, bytes);
            }
            OriginObservation::Durable { id } => self.durability.synced(id),
            OriginObservation::Released { tag, seq } => {
                self.violations.sent_before_durable += u64::from(!self.durability.admits(tag, seq));
            }
            OriginObservation::Sent { ip_bytes } => {
                self.violations.over_cap += u64::from(!self.cap.admits(at, ip_bytes));
                self.egress_by_second[second_of(at.min(self.end)) as usize] += u64::from(ip_bytes);
            }
            OriginObservation::Crashed => {
                let issued = self.entries.len() as u32;
                self.lost_generations.push(issued - self.durability.crashed() as u32..issued);
                self.lost_frames.push(Source::frame_from(at)..u32::MAX);
                self.crashed_since_issue = true;
            }
            OriginObservation::Away => self.lost_frames.push(Source::frame_from(at)..u32::MAX),
            OriginObservation::Missed => self.expects_gap = true,
            OriginObservation::Restarted | OriginObservation::Back => {
                let keyframe = self.source.keyframe_from(Source::frame_from(at));
                self.lost_frames.iter_mut().for_each(|lost| lost.end = lost.end.min(keyframe));
            }
        }
    }

    fn enter(&mut self, at: Instant, id: GenerationId, len: u32, issued: Fingerprint) {
        let expected =
            |offset| check::bytes::expected(&self.source, offset, len, self.block_limit, issued);
        let next = self.entries.last().map(|last| (last.id.epoch, last.id.seq.wrapping_add(1)));
        let is_next = next == Some((id.epoch, id.seq)) && !self.crashed_since_issue;
        let offset = if is_next && (!self.expects_gap || expected(self.offset) == issued) {
            self.offset
        } else {
            self.expects_gap = false;
            // A new run starts at some keyframe that has been produced and not yet issued.
            self.runs.push(self.entries.len() as u32);
            let mut keyframes = (self.source.frame_at(self.offset)..=Source::frame_from(at))
                .filter(|&frame| self.source.is_keyframe(frame))
                .map(|frame| self.source.offset_of(frame))
                .filter(|&offset| offset >= self.offset);
            let latest = keyframes.clone().next_back().unwrap_or(self.offset);
            keyframes.find(|&offset| expected(offset) == issued).unwrap_or(latest)
        };
        let bytes = expected(offset);
        self.violations.wrong_bytes += u64::from(bytes != issued);
        let end = offset + u64::from(len);
        let frames = self.source.frame_at(offset)..self.source.frame_at(end);
        let time = Source::time_of(frames.start);
        let starts_frame = self.source.offset_of(frames.start) == offset;
        if self.lost_frames.iter().any(|lost| lost.contains(&frames.start)) {
            let index = self.entries.len() as u32;
            let earlier = self.unowed_generations.pop_if(|run| run.end == index);
            self.unowed_generations.push(earlier.map_or(index, |run| run.start)..index + 1);
        }
        self.entries.push(Entry {
            id,
            time,
            due: time + self.max_delay,
            len,
            bytes,
            starts_frame,
            starts_keyframe: starts_frame && self.source.is_keyframe(frames.start),
            follows_on: offset == self.offset,
            frames,
        });
        (self.offset, self.crashed_since_issue) = (end, false);
    }

    /// The index and entry of the latest generation issued as `id`.
    pub(super) fn find(&self, id: GenerationId) -> Option<(u32, &Entry)> {
        self.runs.iter().rev().find_map(|&start| {
            let first = self.entry(start).id;
            let index = start.checked_add(id.seq.checked_sub(first.seq)?)?;
            let entry = self.entries.get(index as usize)?;
            (entry.id == id).then_some((index, entry))
        })
    }

    pub(super) fn entry(&self, index: u32) -> &Entry {
        &self.entries[index as usize]
    }

    /// The first generation whose time is `at` or later.
    pub(super) fn generation_from(&self, at: Instant) -> u32 {
        self.entries.partition_point(|entry| entry.time < at) as u32
    }

    /// From here on, what the source produces cannot fall due within the run, and is not counted.
    pub(crate) fn horizon(&self) -> Instant {
        self.end - self.max_delay
    }

    /// The stretches of `frames` that a viewer can want.
    pub(super) fn wantable(&self, frames: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        without(frames.start..frames.end.min(Source::frame_from(self.horizon())), &self.lost_frames)
    }

    /// The stretches of `generations` that were part of the broadcast.
    pub(super) fn published(&self, generations: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        without(generations, &self.lost_generations)
    }

    /// The stretches of `generations` that a viewer can be owed.
    pub(super) fn owable(&self, generations: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        self.published(generations).flat_map(|part| without(part, &self.unowed_generations))
    }
}

/// What is left of `range` between `holes`, whose starts and ends both rise.
fn without(range: Range<u32>, holes: &[Range<u32>]) -> impl Iterator<Item = Range<u32>> {
    let starts = std::iter::once(0).chain(holes.iter().map(|hole| hole.end));
    let ends = holes.iter().map(|hole| hole.start).chain([u32::MAX]);
    starts
        .zip(ends)
        .map(move |(start, end)| start.max(range.start)..end.min(range.end))
        .filter(|stretch| !stretch.is_empty())
}
