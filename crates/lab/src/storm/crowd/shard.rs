//! One process's share of a crowd: its arrivals and its timers.
//!
//! Browsers arrive at random times that are drawn beforehand, so a slow server does not slow the crowd.

use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Epoch, Instant, TimeDelta};
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::browser::{Browser, TICK};
use super::https::Client;
use super::range;
use super::scout::Scout;
use super::services::{News, Services};
use super::stun::Stun;
use super::wheel::Wheel;
use crate::storm::meter::Usage;
use crate::storm::record::{Count, CrowdRecord};
use crate::storm::schedule::sleep_until;
use crate::storm::stage::Stage;

/// It sleeps out the rest of this rather than wait on its sockets, since on one machine the cost of
/// waking it would be charged to the server.
const TURN: TimeDelta = TimeDelta::millis(5);

/// Which of the plan's browsers are this process's.
#[derive(Clone, Copy)]
pub struct Share {
    pub crowd: usize,
    pub shard: usize,
    pub shards: usize,
}

enum Timer {
    Arrival(Ipv4Addr),
    Browser(u32),
    Scout,
}

pub struct Shard {
    services: Services,
    news: UnboundedReceiver<(u32, News)>,
    scout: Scout,
    /// Each with the time of its earliest timer.
    browsers: Vec<(Browser, Instant)>,
    timers: Wheel<Timer>,
}

impl Shard {
    pub fn new(stage: Stage, share: Share) -> Result<Self> {
        let (plan, start) = (&stage.plan, stage.schedule.first_arrival);
        let (range, mut rng) =
            (plan.addresses.crowd(share.crowd)?, Pcg64::from_seed(fresh_seed()?));
        let mut timers = Wheel::new(start);
        timers.insert(start, Timer::Scout);
        let crowds =
            (share.crowd as u32..plan.load.browsers()).step_by(plan.addresses.crowds.len());
        for nth in (share.shard..crowds.len()).step_by(share.shards) {
            let wait_ms = rng.random_range(0..1_000 * i64::from(plan.load.duration));
            let arrival = Timer::Arrival(range::nth_address(range, nth as u32));
            timers.insert(start + TimeDelta::millis(wait_ms), arrival);
        }
        let servers: Vec<_> = plan.servers().into_iter().map(|(_, address)| address).collect();
        let (sender, news) = mpsc::unbounded_channel();
        let scout = Scout::new(stage.scratch("events"));
        let services = Services {
            client: Client::new(&plan.certificate())?.into(),
            stun: Stun::new(servers.clone(), start)?,
            servers,
            news: sender,
            epoch: Epoch::default(),
            record: CrowdRecord { processes: 1, ..CrowdRecord::default() },
            rng,
            stage,
        };
        Ok(Self {
            services,
            news,
            scout,
            browsers: Vec::with_capacity(crowds.len().div_ceil(share.shards)),
            timers,
        })
    }

    pub async fn run(mut self) -> Result<CrowdRecord> {
        let schedule = self.services.stage.schedule;
        sleep_until(schedule.first_arrival);
        loop {
            let began = clock::now();
            self.turn(began.min(schedule.end))?;
            if began >= schedule.end {
                return self.finish();
            }
            sleep_until(began + TURN);
            tokio::task::yield_now().await;
        }
    }

    /// Takes in what has come, and then does what was due `until` then.
    fn turn(&mut self, until: Instant) -> Result<()> {
        while let Ok((browser, news)) = self.news.try_recv() {
            self.with_browser(browser, |it, now, services| it.on_news(now, news, services));
        }
        for browser in self.services.stun.receive(until, &mut self.services.record)? {
            self.with_browser(browser, Browser::on_stun_answer);
        }
        while let Some((due, timers)) = self.timers.pop(until) {
            self.services.record.lateness.record(clock::now() - due);
            timers.into_iter().try_for_each(|timer| self.on_timer(due, timer))?;
        }
        self.services.stun.send_due(until, &mut self.services.record);
        Ok(())
    }

    fn on_timer(&mut self, due: Instant, timer: Timer) -> Result<()> {
        match timer {
            Timer::Arrival(ip) => {
                let number = self.browsers.len() as u32;
                self.browsers.push((Browser::new(due, number, ip, &mut self.services), due));
                self.services.record.count(Count::Arrived, 1);
                self.on_timer(due, Timer::Browser(number))?;
            }
            Timer::Browser(number) => {
                // An earlier timer may have taken this one's place.
                let (_, alarm) = &mut self.browsers[number as usize];
                if *alarm <= due {
                    *alarm = Instant::NEVER;
                    self.with_browser(number, |_, _, _| {});
                }
            }
            Timer::Scout => {
                self.timers.insert(due + TICK, Timer::Scout);
                let epoch = self.scout.epoch()?;
                if std::mem::replace(&mut self.services.epoch, epoch) != epoch {
                    for number in 0..self.browsers.len() as u32 {
                        let wait = TICK.scaled(self.services.rng.random());
                        self.with_browser(number, |it, now, _| it.tick_by(now + wait));
                    }
                }
            }
        }
        Ok(())
    }

    /// Tells a browser something, lets it act, and sets its timer.
    fn with_browser(
        &mut self,
        number: u32,
        tell: impl FnOnce(&mut Browser, Instant, &mut Services),
    ) {
        let ((browser, alarm), now) = (&mut self.browsers[number as usize], clock::now());
        tell(browser, now, &mut self.services);
        let next = browser.advance(now, &mut self.services);
        if next < *alarm {
            *alarm = next;
            self.timers.insert(next, Timer::Browser(number));
        }
    }

    fn finish(self) -> Result<CrowdRecord> {
        let Services { mut record, client, stun, .. } = self.services;
        let left_out = self.browsers.iter().filter(|(it, _)| !it.has_joined());
        record.join_times.record_infinite(left_out.count() as u64);
        self.browsers.iter().for_each(|(it, _)| record.phases.record(it.ends));
        record.count(Count::PeerConnections, stun.opened() as u64);
        record.count(Count::LocalErrors, client.local_errors.load(Relaxed));
        record.count(Count::SocketsTried, client.connections_tried.load(Relaxed));
        record.count(Count::SocketsOpened, client.connections_opened.load(Relaxed));
        record.cpu_s = Usage::of(std::process::id())?.cpu_s;
        // The process is about to end, and freeing them one by one would take seconds.
        std::mem::forget(self.browsers);
        Ok(record)
    }
}
