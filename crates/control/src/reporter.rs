//! Takes a server's reading each second, for its HTTP monitor and its log.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};

use anyhow::Result;
use swarmcast_node::{Egress, clock};
use swarmcast_proto::diagnostics::DropCounters;
use swarmcast_proto::{Instant, Rate, TimeDelta};
use swarmcast_server::monitor::{Access, Figure, Monitor, Reading, Warning};

use crate::address;
use crate::status::{Meter, Status};

const INTERVAL: TimeDelta = TimeDelta::secs(1);
/// A warning comes, and goes, only after this many readings in a row, so that it does not flicker.
const STEADY_READINGS: u8 = 3;

/// Old video is fetched in bursts, up to 10 s apart. So its rate is the mean of this many readings.
const BURSTY_READINGS: usize = 20;

/// For a tracker or a relay.
#[derive(clap::Args, Default)]
#[group(id = "reporter_args")]
pub struct Args {
    /// Serve /metrics, /healthz and /readyz here, to anyone who can connect
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    metrics: Option<SocketAddr>,
}

impl Args {
    pub fn start(&self, egress: &Egress, status: &Status) -> Result<Reporter> {
        let Some(at) = self.metrics else { return Ok(Reporter::new(None)) };
        let listener = TcpListener::bind(at)
            .map_err(|error| address::cannot_listen(at, "--metrics", &error))?;
        status.note(format!("Metrics at http://{}/metrics", listener.local_addr()?));
        Ok(Reporter::new(Some(Monitor::start(listener, egress.clone(), Access::Open, false)?)))
    }
}

pub struct Reporter {
    monitor: Option<Monitor>,
    alarms: Alarms,
    sent: Meter,
    /// While it sends only old video.
    bursts: Option<BurstyRate>,
    taken: Instant,
}

impl Reporter {
    pub fn new(monitor: Option<Monitor>) -> Self {
        Self {
            monitor,
            alarms: Alarms::default(),
            sent: Meter::default(),
            bursts: None,
            taken: clock::now(),
        }
    }

    /// Says whether the server now sends only old video.
    pub fn set_bursty(&mut self, is_bursty: bool) {
        self.bursts = is_bursty.then(|| self.bursts.take().unwrap_or_default());
    }

    pub fn is_due(&self) -> bool {
        clock::now() - self.taken >= INTERVAL
    }

    /// Takes a reading if one is due, and adds what every server has: bytes `sent` under a `cap`,
    /// and `drops`.
    /// `read` is told how old the last one is.
    pub fn update(
        &mut self,
        status: &mut Status,
        (sent, cap): (u64, Rate),
        drops: &DropCounters,
        read: impl FnOnce(TimeDelta) -> Reading,
    ) -> Option<Reading> {
        let now = clock::now();
        let elapsed = now - self.taken;
        if elapsed < INTERVAL {
            return None;
        }
        self.taken = now;
        let mut reading = Reading { drops: drops.clone(), ..read(elapsed) };
        let egress = self.sent.read(sent, elapsed);
        let egress = self.bursts.as_mut().map_or(egress, |it| it.add(egress));
        reading.figures.extend([
            rate("egress_bytes_per_second", "Sent to the swarm lately", egress),
            rate("cap_bytes_per_second", "The most that it may send", cap),
            Figure::new("sent_bytes_total", "Sent to the swarm, headers included", sent as f64),
        ]);
        reading.warnings = self.alarms.update(reading.warnings, |warning, raised| {
            status.warn(warning.code, &warning.text, raised);
        });
        status.attach(&reading);
        self.monitor.iter().for_each(|monitor| monitor.record(reading.clone()));
        Some(reading)
    }
}

/// A figure in the unit that Prometheus prefers.
pub fn rate(name: &'static str, help: &'static str, rate: Rate) -> Figure {
    Figure::new(name, help, rate.as_bytes_per_sec() as f64)
}

/// The last few readings of a rate that is nothing in most seconds.
#[derive(Default)]
pub struct BurstyRate(VecDeque<Rate>);

impl BurstyRate {
    /// Returns their mean.
    pub fn add(&mut self, latest: Rate) -> Rate {
        if self.0.len() == BURSTY_READINGS {
            self.0.pop_front();
        }
        self.0.push_back(latest);
        self.0.iter().copied().sum::<Rate>().scaled((self.0.len() as f64).recip())
    }
}

struct Alarm {
    warning: Warning,
    raised: bool,
    /// Readings in a row that have said otherwise.
    doubts: u8,
}

#[derive(Default)]
struct Alarms(Vec<Alarm>);

impl Alarms {
    /// The warnings in force, given those that are `true_now`. `changed` hears each come and go.
    fn update(
        &mut self,
        true_now: Vec<Warning>,
        mut changed: impl FnMut(&Warning, bool),
    ) -> Vec<Warning> {
        for warning in &true_now {
            match self.0.iter_mut().find(|alarm| alarm.warning.code == warning.code) {
                Some(alarm) => alarm.warning = warning.clone(),
                None => self.0.push(Alarm { warning: warning.clone(), raised: false, doubts: 0 }),
            }
        }
        for alarm in &mut self.0 {
            let holds = true_now.contains(&alarm.warning);
            alarm.doubts = if holds == alarm.raised { 0 } else { alarm.doubts + 1 };
            if alarm.doubts == STEADY_READINGS {
                (alarm.raised, alarm.doubts) = (holds, 0);
                changed(&alarm.warning, holds);
            }
        }
        self.0.iter().filter(|alarm| alarm.raised).map(|alarm| alarm.warning.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replays_rate_stays_near_its_mean_between_bursts() {
        let mut rate = BurstyRate::default();
        let seconds = (0..60).map(|it| rate.add(Rate::kbps(if it % 6 == 0 { 6_000 } else { 0 })));
        let shown = Vec::from_iter(seconds.map(|it| it.as_kbps()).skip(BURSTY_READINGS));
        assert!(shown.iter().all(|it| (800..=1_250).contains(it)), "{shown:?}");
    }

    #[test]
    fn a_warning_comes_and_goes_only_once_it_has_been_steady() {
        let (mut alarms, mut changes) = (Alarms::default(), Vec::new());
        let shown: String = ("!!.!!!!.!....".chars())
            .map(|second| {
                let warning = (second == '!').then(|| Warning { code: "a", text: "A".into() });
                let shown =
                    alarms.update(Vec::from_iter(warning), |_, raised| changes.push(raised));
                if shown.is_empty() { '.' } else { '!' }
            })
            .collect();
        assert_eq!(shown, ".....!!!!!!..");
        assert_eq!(changes, [true, false]);
    }
}
