//! The downlink's estimate and the circuit breaker, behind a drop-tail queue.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::congestion::circuit_breaker::BreakerState;
use crate::fixtures::{Notepad, at, rng};
use crate::params::DownlinkParams;
use crate::viewer::download::Download;
use crate::{Instant, Rate, TimeDelta};

const STREAM: Rate = Rate::kbps(2_000);
const PACKET: u64 = 1_000;
const QUEUE_PACKETS: u32 = 16;

/// A viewer whose parents send the stream in bursts, within its budget.
struct Line {
    now: Instant,
    capacity: Rate,
    random_loss: f64,
    /// The votes of parents that send next to nothing.
    other_paths: Vec<(f64, f64)>,
    download: Download,
    is_open_until: Instant,
    /// The packets sent to it so far, and those received.
    packets: (u64, u64),
    rng: ChaCha8Rng,
}

impl Line {
    fn of(kbps: u64) -> Self {
        Self {
            now: at(0),
            capacity: Rate::kbps(kbps),
            random_loss: 0.0,
            other_paths: Vec::new(),
            download: Download::new(&DownlinkParams::DEFAULT, at(0)),
            is_open_until: at(0),
            packets: (0, 0),
            rng: rng(),
        }
    }

    /// Returns the rate at which it was sent to.
    fn run(&mut self, secs: i64) -> Rate {
        let (began, mut sampled) = (self.packets.0, self.packets);
        let (mut due, mut queued, mut link_free) = (0.0, 0, self.now);
        for step in 0..secs * 10_000 {
            self.now += TimeDelta::micros(100);
            let wanted = STREAM.scaled(1.1);
            let rate = self.download.budget(STREAM).map_or(wanted, |budget| budget.min(wanted));
            let is_open = self.now < self.is_open_until;
            // Each generation comes in the first half of its 100 ms.
            if step % 1_000 < 500 && !is_open {
                due += 2e-4 * rate.as_bytes_per_sec() as f64 / PACKET as f64;
            }
            if due >= 1.0 {
                (due, self.packets.0) = (due - 1.0, self.packets.0 + 1);
                let is_lost = self.rng.random_bool(self.random_loss);
                queued = (queued + u32::from(!is_lost)).min(QUEUE_PACKETS);
            }
            if queued > 0 && self.now >= link_free {
                (queued, link_free) = (queued - 1, self.now + self.capacity.time_for(PACKET));
                self.packets.1 += 1;
                self.download.on_packet(self.now, self.packets.1 * PACKET);
            }
            if step % 1_000 == 0 && self.download.is_due(self.now) {
                let before = std::mem::replace(&mut sampled, self.packets);
                let ratio = (sampled.1 - before.1) as f64 / (sampled.0 - before.0) as f64;
                let paths = [&[(ratio, 30.0)], &self.other_paths[..]].concat();
                let change =
                    self.download.sample(self.now, STREAM, &paths, &mut Notepad::default());
                if let Some(BreakerState::Open { until }) = change {
                    self.is_open_until = until;
                }
            }
        }
        Rate::of((self.packets.0 - began) * PACKET, TimeDelta::secs(secs))
    }
}

#[test]
fn random_loss_on_a_fast_line_sets_no_limit() {
    let mut line = Line { random_loss: 0.2, ..Line::of(10_000) };
    for _ in 0..30 {
        line.run(1);
        assert_eq!(line.download.capacity(), None);
    }
}

#[test]
fn a_line_that_is_too_slow_is_measured_and_then_left_almost_idle() {
    for kbps in [500, 1_000, 1_700] {
        let mut line = Line::of(kbps);
        assert!(line.run(10) < line.capacity, "at {kbps} kbit/s");
        let measured = line.download.capacity().unwrap().ratio(line.capacity);
        assert!((0.9..1.1).contains(&measured), "{measured} of {kbps} kbit/s");
        assert!(line.run(120) < line.capacity.scaled(0.2), "at {kbps} kbit/s");
    }
}

#[test]
fn one_parent_cannot_alone_condemn_a_line_that_has_carried_the_stream() {
    let is_condemned = |good_secs, other_delivers| {
        let mut line = Line { other_paths: vec![(other_delivers, 4.0)], ..Line::of(10_000) };
        if good_secs > 0 {
            line.run(good_secs);
        }
        line.capacity = Rate::kbps(500);
        line.run(10);
        line.download.is_too_slow()
    };
    assert!(!is_condemned(5, 1.0));
    assert!(is_condemned(5, 0.3) && is_condemned(0, 1.0));
}

#[test]
fn a_viewer_rides_out_a_short_dip_without_leaving() {
    let mut line = Line::of(10_000);
    line.run(5);
    line.capacity = Rate::kbps(1_000);
    line.run(3);
    assert!(line.download.budget(STREAM).unwrap() < STREAM);
    line.capacity = Rate::kbps(10_000);
    for _ in 0..15 {
        line.run(1);
        assert!(!line.download.is_too_slow());
    }
    assert_eq!(line.download.budget(STREAM), None);
}

#[test]
fn a_viewer_comes_back_within_about_a_minute_of_its_line() {
    let mut line = Line::of(10_000);
    line.run(5);
    line.capacity = Rate::kbps(800);
    line.run(600);
    assert!(line.download.is_too_slow());
    line.capacity = Rate::kbps(10_000);
    line.run(70);
    assert!(!line.download.is_too_slow());
}
