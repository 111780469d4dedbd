//! A limit on upload that holds on the wire, for every byte.
//!
//! It queues where the origin's cap drops, so to the protocol it is just a slow line: one that its
//! probes can measure, and that delays its requests for video without losing them.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::{COALESCING_INTERVAL, Socket, clock};

/// Below this, asking for the stream would leave next to nothing for forwarding it.
pub const LEAST_UPLOAD_LIMIT: Rate = Rate::kbps(250);
/// A burst must cover a full packet, and the time between a driver's turns.
const BURST: (u64, TimeDelta) = (1_300, COALESCING_INTERVAL);
/// A datagram that would wait longer than this is dropped.
const LONGEST_QUEUE: TimeDelta = TimeDelta::millis(300);

/// A socket that sends no more than its limit in any sliding second, IP headers included.
pub struct Throttled<S> {
    socket: S,
    line: Option<Line>,
}

impl<S: Socket> Throttled<S> {
    /// With no `limit` it changes nothing. A limit is raised to [`LEAST_UPLOAD_LIMIT`].
    pub fn new(socket: S, limit: Option<Rate>) -> Self {
        Self { socket, line: limit.map(|limit| Line::new(limit, clock::now())) }
    }

    /// Changes the limit. What was queued under the old one is lost.
    pub fn set_limit(&mut self, limit: Option<Rate>) {
        self.line = limit.map(|limit| Line::new(limit, clock::now()));
    }

    /// The steady rate that it lets through, if it has a limit.
    pub fn rate(&self) -> Option<Rate> {
        self.line.as_ref().map(|line| line.rate)
    }

    /// Sends what is still queued, which takes a moment at most.
    pub fn drain(&mut self) {
        while let Some(due) = self.line.as_ref().and_then(Line::next_due) {
            thread::sleep(clock::until(due));
            self.send(std::iter::empty());
        }
    }
}

impl<S: Socket> Socket for Throttled<S> {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let due = self.line.as_ref().and_then(Line::next_due);
        self.socket.wait(due.map_or(timeout, |due| clock::until(due).min(timeout)))
    }

    fn receive(&mut self, deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        self.socket.receive(deliver)
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        let Some(line) = &mut self.line else { return self.socket.send(datagrams) };
        datagrams.for_each(|next| line.push(Waiting { to: next.to, bytes: next.datagram.into() }));
        let now = clock::now();
        let due: Vec<_> = std::iter::from_fn(|| line.pop(now)).collect();
        self.socket.send(due.iter().map(Waiting::transmit));
    }
}

struct Waiting {
    to: SocketAddr,
    bytes: Vec<u8>,
}

impl Waiting {
    fn transmit(&self) -> Transmit<'_> {
        Transmit::new(self.to, &self.bytes)
    }

    fn ip_bytes(&self) -> u64 {
        self.transmit().ip_len() as u64
    }
}

struct Line {
    rate: Rate,
    /// How much idle time may be saved up.
    burst: TimeDelta,
    /// When a line of this rate would have finished with what has been sent.
    busy_until: Instant,
    queue: VecDeque<Waiting>,
    queued_bytes: u64,
}

impl Line {
    /// A second can hold its steady share, a burst, and one more that was let out just before it
    /// by a thread that was then descheduled. A third is slack.
    fn new(limit: Rate, now: Instant) -> Self {
        let limit = limit.max(LEAST_UPLOAD_LIMIT).as_bytes_per_sec();
        let burst_bytes = BURST.0.max((limit as f64 * BURST.1.as_secs_f64()) as u64);
        let rate = Rate::bytes_per_sec(limit - 3 * burst_bytes);
        let burst = rate.time_for(burst_bytes);
        Self { rate, burst, busy_until: now, queue: VecDeque::new(), queued_bytes: 0 }
    }

    fn push(&mut self, datagram: Waiting) {
        if self.rate.time_for(self.queued_bytes) <= LONGEST_QUEUE {
            self.queued_bytes += datagram.ip_bytes();
            self.queue.push_back(datagram);
        }
    }

    /// Rounded up, or small packets on a fast line would go free.
    fn cost(&self, datagram: &Waiting) -> TimeDelta {
        self.rate.time_for(datagram.ip_bytes()) + TimeDelta::micros(1)
    }

    fn next_due(&self) -> Option<Instant> {
        self.queue.front().map(|next| self.busy_until + self.cost(next))
    }

    fn pop(&mut self, now: Instant) -> Option<Waiting> {
        self.next_due().filter(|&due| due <= now)?;
        let next = self.queue.pop_front()?;
        let sent_by = self.busy_until.max(now - self.burst) + self.cost(&next);
        (self.busy_until, self.queued_bytes) = (sent_by, self.queued_bytes - next.ip_bytes());
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Offers `count` datagrams of `len` bytes after each pause. Returns when each left, and its size.
    fn departures(limit: Rate, offers: &[(i64, usize, usize)]) -> Vec<(Instant, u64)> {
        let (mut line, mut now, mut left) =
            (Line::new(limit, Instant::ZERO), Instant::ZERO, vec![]);
        for &(pause_us, count, len) in offers {
            now += TimeDelta::micros(pause_us);
            for _ in 0..count {
                line.push(Waiting { to: "[::1]:1".parse().unwrap(), bytes: vec![0; len] });
            }
            left.extend(std::iter::from_fn(|| line.pop(now)).map(|it| (now, it.ip_bytes())));
            assert!(line.rate.time_for(line.queued_bytes) < LONGEST_QUEUE * 2);
        }
        left
    }

    #[test]
    fn a_busy_sender_gets_nearly_all_of_its_limit() {
        let left = departures(Rate::kbps(8_000), &[(2_000, 10, 1_200); 500]);
        assert!(left.iter().map(|it| it.1).sum::<u64>() > 950_000);
    }

    proptest! {
        #[test]
        fn no_sliding_second_holds_more_than_the_limit(
            kbps in 250..4_000_u64,
            offers in prop::collection::vec(
                (prop_oneof![200 => 0..4_000_i64, 1 => 0..2_000_000_i64], 0..9_usize, 1..1_233_usize),
                1_000,
            ),
        ) {
            let left = departures(Rate::kbps(kbps), &offers);
            for (index, &(start, _)) in left.iter().enumerate() {
                let second = left[index..].iter().take_while(|it| it.0 - start <= TimeDelta::secs(1));
                prop_assert!(second.map(|it| it.1).sum::<u64>() <= kbps * 125);
            }
        }
    }
}
