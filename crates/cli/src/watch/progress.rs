//! How a viewer stands, and the status line that says so.

use std::time::Duration;

use swarmcast_node::{Driver, Throttled, Udp, WebRtc, clock};
use swarmcast_proto::wire::{Nat, Reach};
use swarmcast_proto::{Event, Instant, Refusal, State, TimeDelta, Viewer};

use super::players::Players;
use crate::quantity::{megabits, megabytes};
use crate::status::{Meter, Status};

/// Connecting for longer than this deserves a hint.
const USUAL_CONNECT: TimeDelta = TimeDelta::secs(10);

pub struct Progress {
    pub state: State,
    since: Instant,
    delay: Option<TimeDelta>,
    received: Meter,
    sent: Meter,
}

impl Progress {
    pub fn new() -> Self {
        let (delay, received, sent) = Default::default();
        Self { state: State::Connecting, since: clock::now(), delay, received, sent }
    }

    pub fn is_over(&self) -> bool {
        self.state == State::Ended || self.state.remedy().is_some()
    }

    pub fn observe(&mut self, event: &Event, now: Instant, status: &Status) {
        match *event {
            Event::Play { delay, .. } => self.delay = Some(delay),
            Event::State(state) => {
                (self.state, self.since) = (state, now);
            }
            Event::Banned(address) => status.note(format!("Dropped {address}: it sent bad data.")),
            _ => {}
        }
    }

    pub fn describe(
        &mut self,
        driver: &Driver<Viewer, WebRtc<Throttled<Udp>>>,
        players: &Players,
        elapsed: TimeDelta,
    ) -> String {
        let stats = driver.role().stats();
        format!(
            "{}: in {} from {}, out {} to {}, {}, sent {}, {}",
            self.headline(players.buffer_level()),
            megabits(self.received.read(stats.counters.received, elapsed)),
            stats.parents,
            megabits(self.sent.read(driver.sent(), elapsed)),
            stats.children,
            players.tally(),
            megabytes(driver.sent()),
            describe_reach(driver.role().reach()),
        )
    }

    fn headline(&mut self, in_player: Duration) -> String {
        match (self.state, self.delay.take()) {
            (State::Connecting, _) if clock::now() - self.since > USUAL_CONNECT => {
                "still connecting (is the origin up, and UDP let through?)".into()
            }
            (State::Connecting, _) => "connecting".into(),
            (State::Queued { estimate: Some(wait) }, _) => {
                format!("queued for about {:.0} s", wait.as_secs_f64().ceil())
            }
            (State::Queued { estimate: None }, _) => "queued".into(),
            (State::Refused(Refusal::Full), _) => "the swarm is full; asking again".into(),
            (State::Refused(Refusal::Shed), _) => "the swarm ran short; asking again".into(),
            (State::Refused(Refusal::NoPath), _) => {
                "too few viewers can be reached from this network (IPv6, UPnP or a forwarded port \
                 would help); asking again"
                    .into()
            }
            (State::Refused(Refusal::Ticket(why)), _) => why.to_string(),
            (State::Refused(Refusal::Version(why)), _) => why.to_string(),
            (State::Refused(Refusal::DownlinkTooSlow), _) => {
                "your connection is too slow for this stream; trying again shortly".into()
            }
            (State::Live, Some(delay)) => {
                format!("live, {:.1} s behind", delay.as_secs_f64() + in_player.as_secs_f64())
            }
            (State::Live, None) => "waiting for video".into(),
            (State::Ended, _) => "ended".into(),
        }
    }
}

fn describe_reach(reach: Option<Reach>) -> String {
    let Some(Reach { nat, ipv6 }) = reach else { return "port not yet known".into() };
    let ipv4 = match nat {
        Nat::Open => "port open",
        Nat::Cone => "port closed",
        Nat::Symmetric => "strict NAT",
        Nat::Blocked => return "port closed, IPv6 only".into(),
    };
    format!("{ipv4}{}", if ipv6 { ", IPv6 too" } else { "" })
}
