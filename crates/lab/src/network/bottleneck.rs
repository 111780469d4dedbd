//! One direction of an access link: its queue, and the household's TCP transfers through it.

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::Rng;
use super::cubic::CubicFlow;
use super::queue::{Departure, Queue};

const MEAN_TRANSFER_S: f64 = 10.0;

/// A queue that Swarmcast shares with one TCP transfer at a time. The transfers are simulated
/// only when the queue is next used, so calls must come in time order.
#[derive(Clone, Debug)]
pub struct Bottleneck {
    queue: Queue,
    transfers: Option<Box<Transfers>>,
}

/// What TCP transfers got of a link, in nanoseconds of its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TcpUsage {
    /// Spent on their segments.
    pub used_ns: u64,
    /// On offer while one was running.
    pub available_ns: u64,
}

/// Transfers and the pauses between them, both of exponentially distributed length.
#[derive(Clone, Debug)]
struct Transfers {
    flow: Option<CubicFlow>,
    /// When the flow ends, or the next one starts.
    next_change: Instant,
    simulated_until: Instant,
    duty_cycle: f64,
    usage: TcpUsage,
    rng: Rng,
}

impl Bottleneck {
    /// A transfer runs for the share `duty_cycle` of the time. `rng` is needed only if any does.
    pub fn new(queue: Queue, duty_cycle: f64, rng: impl FnOnce() -> Rng) -> Self {
        Self {
            queue,
            transfers: (duty_cycle > 0.0).then(|| Transfers::new(duty_cycle, rng()).into()),
        }
    }

    /// Changes the link's rate from `now` on.
    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.advance(now);
        self.queue.set_rate(rate);
    }

    /// See [`Queue::set_limit`].
    pub fn set_limit(&mut self, now: Instant, limit: Option<(Rate, TimeDelta)>) {
        self.advance(now);
        self.queue.set_limit(limit);
    }

    /// Queues a packet, unless there is no room for it.
    #[inline]
    pub fn offer(&mut self, now: Instant, ip_len: usize) -> Option<Departure> {
        self.advance(now);
        self.queue.offer(now, ip_len)
    }

    /// What the transfers have got since the last call.
    pub fn take_tcp_usage(&mut self, now: Instant) -> TcpUsage {
        self.advance(now);
        self.transfers.as_mut().map(|all| std::mem::take(&mut all.usage)).unwrap_or_default()
    }

    #[inline]
    fn advance(&mut self, now: Instant) {
        if let Some(transfers) = &mut self.transfers {
            transfers.advance(now, &mut self.queue);
        }
    }
}

impl Transfers {
    fn new(duty_cycle: f64, rng: Rng) -> Self {
        let (flow, usage, start) = (None, TcpUsage::default(), Instant::ZERO);
        let mut transfers =
            Self { flow, next_change: start, simulated_until: start, duty_cycle, usage, rng };
        if !transfers.rng.chance(duty_cycle) {
            transfers.next_change = start + transfers.draw_pause();
        }
        transfers
    }

    #[inline]
    fn advance(&mut self, now: Instant, queue: &mut Queue) {
        while self.next_change <= now {
            let at = self.next_change;
            self.run_flow(at, queue);
            if self.flow.take().is_some() {
                self.next_change = at + self.draw_pause();
            } else {
                (self.flow, self.simulated_until) = (Some(CubicFlow::start(at, queue)), at);
                let length = self.rng.wait(MEAN_TRANSFER_S);
                self.next_change = if self.duty_cycle < 1.0 { at + length } else { Instant::NEVER };
            }
        }
        self.run_flow(now, queue);
    }

    #[inline]
    fn run_flow(&mut self, until: Instant, queue: &mut Queue) {
        if let Some(flow) = self.flow.as_mut().filter(|_| until > self.simulated_until) {
            self.usage.used_ns += flow.advance(until, queue) as u64;
            let available_ns =
                queue.link_clock_ns(until) - queue.link_clock_ns(self.simulated_until);
            self.usage.available_ns += available_ns as u64;
            self.simulated_until = until;
        }
    }

    fn draw_pause(&mut self) -> TimeDelta {
        self.rng.wait(MEAN_TRANSFER_S * (1.0 - self.duty_cycle) / self.duty_cycle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::RngStream;

    fn link(kbps: u64, buffer_ms: i64, duty_cycle: f64) -> Bottleneck {
        let queue = Queue::new(Rate::kbps(kbps), TimeDelta::millis(buffer_ms));
        Bottleneck::new(queue, duty_cycle, || Rng::new(1, RngStream::TcpUp, 0))
    }

    fn at_s(seconds: i64) -> Instant {
        Instant::ZERO + TimeDelta::secs(seconds)
    }

    #[test]
    fn transfers_run_for_their_share_of_the_time_however_often_they_are_looked_at() {
        let once = link(300, 100, 0.15).take_tcp_usage(at_s(100_000));
        assert!((once.available_ns as f64 / 1e14 - 0.15).abs() < 0.01, "{once:?}");
        let mut often = link(300, 100, 0.15);
        let used_ns = (1..=100_000).map(|second| often.take_tcp_usage(at_s(second)).used_ns);
        assert_eq!(used_ns.sum::<u64>(), once.used_ns);
    }

    #[test]
    fn a_transfer_fills_an_idle_link() {
        for (kbps, buffer_ms) in [(200, 50), (5_000, 20), (5_000, 400), (100_000, 50)] {
            let usage = link(kbps, buffer_ms, 1.0).take_tcp_usage(at_s(30));
            let share = usage.used_ns as f64 / usage.available_ns as f64;
            assert!((0.95..=1.0).contains(&share), "{share} of {kbps} kbit/s, {buffer_ms} ms");
        }
    }

    /// Sends 1,250-byte packets, each at a random moment of its interval, for 30 s. Returns TCP's
    /// share of the link, and the packets' mean wait in milliseconds.
    fn beside_a_steady_flow(link_kbps: u64, buffer_ms: i64, flow_kbps: i64) -> (f64, f64) {
        let mut link = link(link_kbps, buffer_ms, 1.0);
        let (gap, mut rng) = (TimeDelta::secs(10) / flow_kbps, Rng::new(1, RngStream::Path, 0));
        let times = (0..3 * flow_kbps).map(|nth| at_s(0) + gap * nth + gap.scaled(rng.unit()));
        let departures = times.filter_map(|now| link.offer(now, 1250));
        let waits: Vec<_> = departures.map(|it| it.waited.as_secs_f64() * 1e3).collect();
        let usage = link.take_tcp_usage(at_s(30));
        let mean_wait_ms = waits.iter().sum::<f64>() / waits.len() as f64;
        (usage.used_ns as f64 / usage.available_ns as f64, mean_wait_ms)
    }

    /// The kernel's figures are medians of three runs of `scripts/measure-cubic.py`.
    #[test]
    fn a_transfer_takes_the_share_and_builds_the_queue_that_linux_does() {
        let kernel = [
            ((1_000, 20, 400), (0.614, 13.6)),
            ((1_000, 400, 400), (0.606, 329.6)),
            ((5_000, 20, 2_000), (0.603, 9.8)),
            ((5_000, 50, 2_000), (0.602, 37.1)),
            ((5_000, 400, 2_000), (0.598, 335.1)),
            ((5_000, 50, 4_000), (0.206, 41.2)),
            ((20_000, 20, 2_000), (0.873, 10.5)),
            ((20_000, 400, 2_000), (0.885, 304.0)),
        ];
        for (case @ (link_kbps, buffer_ms, flow_kbps), (share, wait_ms)) in kernel {
            let model = beside_a_steady_flow(link_kbps, buffer_ms, flow_kbps);
            assert!((model.0 - share).abs() < 0.03, "{case:?}: {model:?}");
            assert!((model.1 - wait_ms).abs() < 3.0 + 0.05 * wait_ms, "{case:?}: {model:?}");
        }
    }
}
