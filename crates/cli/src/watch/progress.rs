//! How a viewer stands, and the status line that says so.

use std::time::Duration;

use swarmcast_client::{Nat, OffAir, Reach, Refusal, Rendition, State, Stats};
use swarmcast_proto::{StreamUrl, TimeDelta};

use super::players::Players;
use crate::check::OldLink;
use crate::quantity::{megabits, megabytes};
use crate::status::Meter;

/// Connecting for longer than this deserves a hint.
const USUAL_CONNECT: TimeDelta = TimeDelta::secs(10);

pub struct Progress {
    old_link: OldLink,
    uses_peers: bool,
    /// For how long it has been connecting.
    connecting: TimeDelta,
    played: u64,
    received: Meter,
    sent: Meter,
}

impl Progress {
    pub fn new(link: &StreamUrl, uses_peers: bool) -> Self {
        let (connecting, played, received, sent) = Default::default();
        Self { old_link: OldLink::new(link), uses_peers, connecting, played, received, sent }
    }

    pub fn describe(
        &mut self,
        stats: &Stats,
        renditions: &[Rendition],
        players: &Players,
        elapsed: TimeDelta,
    ) -> String {
        self.connecting = if stats.state == State::Connecting {
            self.connecting + elapsed
        } else {
            TimeDelta::ZERO
        };
        format!(
            "{}{}: in {} from {}, out {} to {}, {}, sent {}, {}",
            self.headline(stats, players.buffer_level()),
            describe_quality(stats, renditions).unwrap_or_default(),
            megabits(self.received.read(stats.received_bytes, elapsed)),
            stats.parents,
            megabits(self.sent.read(stats.sent_bytes, elapsed)),
            stats.children,
            players.tally(),
            megabytes(stats.sent_bytes),
            describe_reach(stats.reach),
        )
    }

    fn headline(&mut self, stats: &Stats, in_player: Duration) -> String {
        let has_played = std::mem::replace(&mut self.played, stats.played) < stats.played;
        // An origin that queues us or turns us away has said why, and is spared the question.
        let is_waiting = !has_played && matches!(stats.state, State::Connecting | State::Live);
        let off_air = stats.off_air.map(|cause| match cause {
            OffAir::NotBegun => "the broadcast has not begun",
            OffAir::Interrupted => "the broadcast is interrupted",
        });
        if let Some(why) = self.old_link.poll(is_waiting).or(off_air) {
            return why.into();
        }
        match (stats.state, stats.delay.filter(|_| has_played)) {
            (State::Connecting, _) if self.connecting > USUAL_CONNECT => {
                let flag = if self.uses_peers { "" } else { " --no-peers" };
                format!("still connecting (`swarmcast check LINK{flag}` says why)")
            }
            (State::Connecting, _) => "connecting".into(),
            (State::Queued { estimate: Some(wait) }, _) => {
                format!("queued for about {:.0} s", wait.as_secs_f64().ceil())
            }
            (State::Queued { estimate: None }, _) => "queued".into(),
            (State::Refused(Refusal::Full), _) => "the swarm is full; asking again".into(),
            (State::Refused(Refusal::Shed), _) => "the swarm ran short; asking again".into(),
            (State::Refused(Refusal::Underfed), _) => {
                "other viewers could not supply the whole stream; asking again".into()
            }
            (State::Refused(Refusal::NoRoomForPeers), _) => {
                "your connection has no room for other viewers; trying HTTP alone".into()
            }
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

/// The best is the first.
fn describe_quality(stats: &Stats, renditions: &[Rendition]) -> Option<String> {
    let rank = renditions.iter().position(|it| Some(it.id) == stats.rendition)?;
    (stats.state == State::Live).then(|| format!(", quality {} of {}", rank + 1, renditions.len()))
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
