//! The sums that sessions are added to. Nothing here rounds, so the order of adding cannot matter.

use swarmcast_proto::{Instant, TimeDelta};

use super::Traffic;
use super::rendition::MAX_STREAMS;
use super::steps::{Steps, second_of};
use crate::check::Violations;
use crate::histogram::Histogram;
use crate::network::TcpUsage;

/// Sums over viewers; some hundreds of kilobytes. The order of merging makes no difference.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    /// What the links carried.
    pub traffic: Traffic,
    pub(crate) groups: Vec<Audience>,
    pub(crate) violations: Violations,
    pub(crate) ready: Durations,
    pub(crate) delay: Durations,
    pub(crate) steady_delay: Histogram,
    /// Of the links' time, in nanoseconds.
    pub(crate) tcp_up: Fraction,
    pub(crate) tcp_down: Fraction,
    pub(crate) played_bytes: u64,
    pub(crate) verified_in_time_bytes: u64,
    pub(crate) payload: Payload,
    pub(crate) unserved: Unserved,
    pub(crate) connected_us: u64,
    /// Honest viewers' uplinks, in millionths of a byte, while they were connected.
    pub(crate) uplink_microbytes: u128,
    pub(crate) timeline: Timeline,
}

impl Metrics {
    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.traffic.merge(&other.traffic);
        for (group, audience) in other.groups.iter().enumerate() {
            self.group(group).merge(audience);
        }
        self.violations.merge(&other.violations);
        self.ready.merge(&other.ready);
        self.delay.merge(&other.delay);
        self.steady_delay.merge(&other.steady_delay);
        self.tcp_up.merge(other.tcp_up);
        self.tcp_down.merge(other.tcp_down);
        self.played_bytes += other.played_bytes;
        self.verified_in_time_bytes += other.verified_in_time_bytes;
        self.payload.merge(&other.payload);
        self.unserved.merge(&other.unserved);
        self.connected_us += other.connected_us;
        self.uplink_microbytes += other.uplink_microbytes;
        self.timeline.merge(&other.timeline);
    }

    /// Counts what TCP transfers got of a connected viewer's uplink and downlink.
    pub fn add_tcp_usage(&mut self, up: TcpUsage, down: TcpUsage) {
        self.tcp_up.merge(Fraction { part: up.used_ns, whole: up.available_ns });
        self.tcp_down.merge(Fraction { part: down.used_ns, whole: down.available_ns });
    }

    /// A relay or an honest viewer could have sent `bytes` more in the second that ends at `at`.
    pub fn add_unused_upload(&mut self, at: Instant, bytes: u64, is_relay: bool) {
        let Timeline { unused_relay_by_second: relays, unused_upload_by_second: viewers, .. } =
            &mut self.timeline;
        let second = second_of(at);
        if is_relay { relays } else { viewers }.add(second.saturating_sub(1)..second, bytes);
    }

    /// `bytes_in` entered one of the LANs of `group`, while the source made `stream_bytes`.
    pub fn add_site(&mut self, group: usize, bytes_in: u64, stream_bytes: u64) {
        self.group(group).copies_in_each.push(Fraction { part: bytes_in, whole: stream_bytes });
    }

    pub(super) fn group(&mut self, group: usize) -> &mut Audience {
        grown(&mut self.groups, group)
    }
}

fn grown<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

/// So many out of so many.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fraction {
    pub part: u64,
    pub whole: u64,
}

impl Fraction {
    pub fn merge(&mut self, other: Self) {
        self.part += other.part;
        self.whole += other.whole;
    }

    /// `None` when there was nothing to measure.
    pub fn value(self) -> Option<f64> {
        (self.whole > 0).then(|| self.part as f64 / self.whole as f64)
    }
}

/// The sums that are reported for each group as well as for everyone.
#[derive(Clone, Debug, Default)]
pub struct Audience {
    /// Frames.
    pub served: Fraction,
    /// Generations.
    pub on_time: Fraction,
    /// Watchable frames, by their rendition's rate and by the first rendition's.
    pub quality: Fraction,
    pub switches: u64,
    /// One entry for each viewer that wanted enough to be ranked.
    pub served_each: Vec<Fraction>,
    /// One entry for each viewer that was owed enough to be ranked.
    pub on_time_each: Vec<Fraction>,
    pub join: Histogram<10_000>,
    /// Microseconds.
    pub stalled: Fraction,
    /// The same, of every frame that stayed for over 150 ms.
    pub stalled_150ms: Fraction,
    /// One entry for each downlink.
    pub overrun_each: Vec<f64>,
    /// One entry for each LAN: the bytes that entered it, and those of one stream meanwhile.
    pub copies_in_each: Vec<Fraction>,
    pub admitted: u64,
    pub refused: u64,
    pub queued_at_end: u64,
    pub left_unserved: u64,
    pub shed: u64,
    /// By tick.
    pub playing: Steps,
}

impl Audience {
    pub fn merge(&mut self, other: &Self) {
        self.served.merge(other.served);
        self.on_time.merge(other.on_time);
        self.quality.merge(other.quality);
        self.switches += other.switches;
        self.served_each.extend(&other.served_each);
        self.on_time_each.extend(&other.on_time_each);
        self.join.merge(&other.join);
        self.stalled.merge(other.stalled);
        self.stalled_150ms.merge(other.stalled_150ms);
        self.overrun_each.extend(&other.overrun_each);
        self.copies_in_each.extend(&other.copies_in_each);
        self.admitted += other.admitted;
        self.refused += other.refused;
        self.queued_at_end += other.queued_at_end;
        self.left_unserved += other.left_unserved;
        self.shed += other.shed;
        self.playing.merge(&other.playing);
    }
}

/// Times from a generation's first byte to some event, over the run and for each second of it.
#[derive(Clone, Debug, Default)]
pub struct Durations {
    pub all: Histogram,
    pub by_second: Vec<Histogram<50_000>>,
}

impl Durations {
    pub fn record(&mut self, generation_time: Instant, duration: TimeDelta) {
        self.all.record(duration);
        grown(&mut self.by_second, second_of(generation_time) as usize).record(duration);
    }

    fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        for (second, durations) in other.by_second.iter().enumerate() {
            grown(&mut self.by_second, second).merge(durations);
        }
    }
}

/// Stream payload bytes received, and those that were of no use.
#[derive(Clone, Copy, Debug, Default)]
pub struct Payload {
    pub received: u64,
    pub dependent: u64,
    pub overshoot: u64,
    pub late: u64,
    pub polluted: u64,
    pub padding: u64,
    pub unplayed: u64,
}

impl Payload {
    pub fn wasted(&self) -> u64 {
        self.dependent + self.overshoot + self.late + self.polluted + self.padding + self.unplayed
    }

    pub fn merge(&mut self, other: &Self) {
        self.received += other.received;
        self.dependent += other.dependent;
        self.overshoot += other.overshoot;
        self.late += other.late;
        self.polluted += other.polluted;
        self.padding += other.padding;
        self.unplayed += other.unplayed;
    }
}

/// Wanted frames that were not watchable, by cause.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unserved {
    pub before_first_play: u64,
    pub after_return: u64,
    pub mid_stream: u64,
}

impl Unserved {
    fn merge(&mut self, other: &Self) {
        self.before_first_play += other.before_first_play;
        self.after_return += other.after_return;
        self.mid_stream += other.mid_stream;
    }
}

/// Counts of viewers by frame, generation or tick, and of bytes by second.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    pub wanted_by_frame: Steps,
    pub watchable_by_frame: Steps,
    pub owed_by_generation: [Steps; MAX_STREAMS],
    pub played_by_generation: [Steps; MAX_STREAMS],
    pub connected_by_tick: Steps,
    pub queued_by_tick: Steps,
    pub received_by_second: Steps,
    pub wasted_by_second: Steps,
    /// Bytes, by the second in which the source produced them.
    pub played_by_second: Steps,
    pub unused_relay_by_second: Steps,
    pub unused_upload_by_second: Steps,
}

impl Timeline {
    fn merge(&mut self, other: &Self) {
        self.wanted_by_frame.merge(&other.wanted_by_frame);
        self.watchable_by_frame.merge(&other.watchable_by_frame);
        for rendition in 0..MAX_STREAMS {
            self.owed_by_generation[rendition].merge(&other.owed_by_generation[rendition]);
            self.played_by_generation[rendition].merge(&other.played_by_generation[rendition]);
        }
        self.connected_by_tick.merge(&other.connected_by_tick);
        self.queued_by_tick.merge(&other.queued_by_tick);
        self.received_by_second.merge(&other.received_by_second);
        self.wasted_by_second.merge(&other.wasted_by_second);
        self.played_by_second.merge(&other.played_by_second);
        self.unused_relay_by_second.merge(&other.unused_relay_by_second);
        self.unused_upload_by_second.merge(&other.unused_upload_by_second);
    }
}
