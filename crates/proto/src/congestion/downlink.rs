//! The downlink's capacity, and the receive budget that follows from it. See journal 89.
//!
//! A viewer normally asks for far less than its line can carry, so there is no budget until the line
//! saturates. A standing queue does not show that, since any TCP download causes one, and nor does
//! loss, which may be random or on the parents' uplinks. Two signs together do: most parents' packets
//! arrive slower than they were sent, and they arrive evenly spaced, as they leave a link that is
//! never idle. The capacity is then a windowed maximum of the delivery rate, as in BBR.

use super::vote::weighted_quantile;
use crate::params::DownlinkParams;
use crate::{CONNECTION_OVERHEAD, Instant, Rate, TimeDelta, UDP_OVERHEAD};

/// The intervals in the maximum's window. They span a keyframe, whose burst tests the line.
const WINDOW: usize = 7;
/// The budget is lifted after this many intervals without saturation.
const MEMORY: u32 = 32;
/// An interval lasts until it has this many packets. Fewer can be evenly spaced by chance.
const MIN_PACKETS: u32 = 24;
/// A longer interval was mostly idle, and counts as this long.
const MAX_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// A lower delivery ratio rests on too few packets to be believed.
const MIN_RATIO: f64 = 0.2;
/// A plateau lasts this many intervals, each with at least this share of the highest's rate.
const PLATEAU: usize = 4;
const PLATEAU_FLATNESS: f64 = 0.8;
/// The peak arrival rate is taken over runs of this many packets.
const RUN: usize = 5;
/// A shaper lets a few packets through at any speed, so only a train of this many shows spare capacity.
const TRAIN: usize = 12;

/// What the downlink did in one interval. Rates count stream payload, as the stream's bitrate does.
#[derive(Clone, Copy)]
pub(crate) struct DownlinkSample {
    pub duration: TimeDelta,
    pub delivered: Rate,
    pub is_saturated: bool,
    /// See [`DownlinkEstimator::capacity`].
    pub capacity: Option<Rate>,
}

/// A moment, and the bytes received until then: stream payload, and control messages.
#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    received: u64,
    control: u64,
}

impl Mark {
    fn rate_since(self, earlier: Self) -> Rate {
        Rate::of(self.received - earlier.received, self.at - earlier.at)
    }

    fn total_rate_since(self, earlier: Self) -> Rate {
        let bytes = |it: Self| it.received + it.control;
        Rate::of(bytes(self) - bytes(earlier), self.at - earlier.at)
    }
}

/// What is known of a line that has lately been saturated.
#[derive(Clone, Copy)]
struct Limit {
    /// The capacity found then, or any higher rate delivered since.
    capacity: Rate,
    /// Intervals since.
    age: u32,
    /// How long the line would take to carry all that was sent beyond its capacity. Packets that it
    /// dropped count too, so this is the virtual queue of a line with an endless buffer.
    excess: TimeDelta,
}

/// The delivery ratio that `paths` have in common. On a line that `is_proven`, one path cannot outvote
/// all the others, however much it carries: its trouble is more likely at its far end.
fn shared_ratio(paths: &[(f64, f64)], is_proven: bool) -> f64 {
    let by_ratio = crate::sorting::sorted_by(paths, |a, b| a.0.total_cmp(&b.0));
    let seconded = by_ratio.get(1).filter(|_| is_proven).map_or(0.0, |&(ratio, _)| ratio);
    weighted_quantile(paths, 0.5).unwrap_or(1.0).max(seconded)
}

pub(crate) struct DownlinkEstimator {
    params: &'static DownlinkParams,
    /// The latest arrivals, newest first.
    arrivals: [Mark; TRAIN],
    interval_began: Mark,
    packets: u32,
    /// The bytes of all control messages so far.
    control: u64,
    /// The highest rate of any run in this interval, and in the last.
    peaks: [Rate; 2],
    /// The same for trains.
    trains: [Rate; 2],
    /// The latest intervals' delivery rates, newest first.
    delivered: [Rate; WINDOW],
    /// The intervals in a row in which most paths delivered far less than they were sent.
    flooded: usize,
    /// In the last interval most paths delivered too little, whatever the cause.
    pub is_strained: bool,
    /// The intervals in a row in which the line was saturated.
    saturated: usize,
    limit: Option<Limit>,
}

impl DownlinkEstimator {
    pub fn new(params: &'static DownlinkParams, now: Instant) -> Self {
        let start = Mark { at: now, received: 0, control: 0 };
        Self {
            params,
            arrivals: [start; TRAIN],
            interval_began: start,
            packets: 0,
            control: 0,
            peaks: [Rate::ZERO; 2],
            trains: [Rate::ZERO; 2],
            delivered: [Rate::ZERO; WINDOW],
            flooded: 0,
            is_strained: false,
            saturated: 0,
            limit: None,
        }
    }

    /// The most payload that the line is known to carry. `None` if it has carried all that was asked.
    pub fn capacity(&self) -> Option<Rate> {
        self.limit.map(|limit| limit.capacity)
    }

    /// The same during a lasting spell of saturation, without what it carried before that began.
    /// A viewer that `is_dry`, with nothing left to play, cannot wait to see whether it lasts.
    pub fn sustained_capacity(&self, is_dry: bool) -> Option<Rate> {
        let spell = &self.delivered[..self.saturated.min(WINDOW)];
        let has_lasted = spell.len() >= self.params.sustained_intervals;
        spell.iter().copied().max().filter(|_| is_dry || has_lasted)
    }

    /// The highest rate of any train of packets in the last interval.
    pub fn peak(&self) -> Rate {
        self.trains[1]
    }

    /// The most payload to ask of all parents together, by booking and by pull.
    pub fn budget(&self) -> Option<Rate> {
        let (params, Limit { capacity, age, excess }) = (self.params, self.limit?);
        // Probing upwards is slow at first and then exponential, as in BBRv2.
        let probe =
            (1.0 + params.probe_step * (f64::from(age).exp2() - 1.0)).min(params.probe_gain);
        let drain = excess.as_secs_f64() / params.drain_time.as_secs_f64();
        Some(capacity.scaled((probe - drain).max(0.5)))
    }

    /// On a thin line these fill a third of the time, which would otherwise seem idle.
    #[inline]
    pub fn on_control(&mut self, len: usize) {
        self.control += (len + CONNECTION_OVERHEAD + UDP_OVERHEAD) as u64;
    }

    /// A packet has brought the running total of payload bytes to `received`.
    #[inline]
    pub fn on_packet(&mut self, now: Instant, received: u64) {
        let arrival = Mark { at: now, received, control: self.control };
        // The silence before the first packet has emptied any queue, and says nothing of capacity.
        if self.arrivals[0].received == 0 || now - self.arrivals[0].at > MAX_INTERVAL {
            (self.interval_began, self.packets) = (arrival, 0);
            self.limit.iter_mut().for_each(|it| it.excess = TimeDelta::ZERO);
        }
        self.packets += 1;
        self.peaks[0] = self.peaks[0].max(arrival.total_rate_since(self.arrivals[RUN - 1]));
        self.trains[0] = self.trains[0].max(arrival.rate_since(self.arrivals[TRAIN - 1]));
        self.arrivals.copy_within(..TRAIN - 1, 1);
        self.arrivals[0] = arrival;
    }

    /// Takes in what TCP has `delivered` while no packets came, and the `capacity` if that was it.
    pub fn on_transfer(&mut self, delivered: Rate, capacity: Option<Rate>) {
        [self.peaks, self.trains] = [[Rate::ZERO, delivered]; 2];
        let found = capacity.map(|capacity| Limit { capacity, age: 0, excess: TimeDelta::ZERO });
        self.limit = found.or(self.limit.filter(|limit| delivered <= limit.capacity));
    }

    /// Whether the current interval is over.
    pub fn is_due(&self, now: Instant) -> bool {
        self.packets >= MIN_PACKETS && now - self.interval_began.at >= self.params.interval
    }

    /// Whether the delivery rate has stayed level although far more was sent: BBR's full pipe. It
    /// finds a radio link, whose packets come in batches however busy it is.
    fn is_plateau(&self) -> bool {
        let recent = &self.delivered[..PLATEAU];
        let is_near = |a: &Rate| recent.iter().all(|b| a.ratio(*b) > PLATEAU_FLATNESS);
        self.flooded >= PLATEAU && recent.iter().all(is_near)
    }

    /// Ends the interval. `paths` has each parent's delivery rate over its sending rate, and the
    /// weight of its vote. A line `is_proven` if it has carried the whole stream.
    pub fn sample(
        &mut self,
        now: Instant,
        paths: &[(f64, f64)],
        is_proven: bool,
    ) -> DownlinkSample {
        let end = Mark { at: now, ..self.arrivals[0] };
        let began = std::mem::replace(&mut self.interval_began, end);
        let (delivered, duration) = (end.rate_since(began), (now - began.at).min(MAX_INTERVAL));
        self.delivered.rotate_right(1);
        self.delivered[0] = delivered;

        let ratio = shared_ratio(paths, is_proven);
        let utilisation = end.total_rate_since(began).ratio(self.peaks[0].max(self.peaks[1]));
        self.flooded = if ratio < self.params.flooded_below { self.flooded + 1 } else { 0 };
        self.is_strained = ratio < self.params.saturated_below;
        let is_saturated =
            self.is_plateau() || (self.is_strained && utilisation > self.params.min_utilisation);
        self.trains = [Rate::ZERO, self.trains[0]];
        self.saturated = if is_saturated { self.saturated + 1 } else { 0 };
        (self.packets, self.peaks) = (0, [Rate::ZERO, self.peaks[0]]);

        self.limit = if is_saturated {
            let capacity = self.delivered.into_iter().fold(Rate::ZERO, Rate::max);
            Some(Limit {
                capacity,
                age: 0,
                excess: self.limit.map_or(TimeDelta::ZERO, |it| it.excess),
            })
        } else {
            let raise =
                |it: Limit| Limit { capacity: it.capacity.max(delivered), age: it.age + 1, ..it };
            self.limit.filter(|it| it.age < MEMORY).map(raise)
        };
        if let Some(limit) = &mut self.limit {
            let sent = delivered.ratio(limit.capacity) / ratio.max(MIN_RATIO);
            // Until the line saturates again, the queue can only drain.
            let growth =
                if is_saturated { sent - self.params.target_load } else { (sent - 1.0).min(0.0) };
            limit.excess = (limit.excess + duration.scaled(growth))
                .clamp(TimeDelta::ZERO, self.params.drain_time);
        }
        DownlinkSample { duration, delivered, is_saturated, capacity: self.capacity() }
    }
}
