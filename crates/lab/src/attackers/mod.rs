//! What the members of an audience do, honest or not.
//!
//! An attacker that watches is the shipped [`Viewer`] with a tactic between it and the network, which
//! reads and rewrites its messages. So attackers keep up with the protocol, and the protocol holds no
//! code for attacking. The simulator and the real-socket runner both run an [`Actor`].

mod blackhole;
mod false_feedback;
mod garbler;
mod hog;
pub mod live;
mod polluter;
mod slanderer;
mod squatter;
mod sybil;
mod tactic;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;

use blackhole::Blackhole;
use false_feedback::FalseFeedback;
use garbler::Garbler;
use hog::Hog;
use polluter::{DeniablePolluter, Polluter, SlyPolluter};
pub use slanderer::Conspiracy;
use slanderer::Slanderer;
use squatter::Squatter;
use swarmcast_proto::edge::Response;
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{
    ConnectionId, Event, Instant, Net, PeerAddress, Profile, Rate, Role, Viewer, ViewerConfig,
    ViewerStats,
};
use sybil::Sybil;
use tactic::{Tactic, Tampered};

use crate::network::{Rng, RngStream};
use crate::scenario::Behaviour;

/// A viewer that behaves as a scenario says. Being honest costs it one branch a call.
pub struct Actor {
    tactic: Option<Box<dyn Tactic>>,
    viewer: Viewer,
}

impl Actor {
    /// Asks to watch.
    pub fn new(behaviour: Behaviour, config: ViewerConfig, now: Instant) -> Self {
        Self::conspiring(behaviour, config, None, now)
    }

    /// The same, in league with the other slanderers if it is one.
    pub fn conspiring(
        behaviour: Behaviour,
        mut config: ViewerConfig,
        conspiracy: Option<Arc<Conspiracy>>,
        now: Instant,
    ) -> Self {
        let seed = u64::from_le_bytes(*config.seed.first_chunk().expect("a seed has 32 bytes"));
        let rng = || Rng::new(seed, RngStream::Machine, 0);
        let slanderer = || Slanderer::new(seed, conspiracy, now);
        let tactic: Option<Box<dyn Tactic>> = match behaviour {
            Behaviour::Honest | Behaviour::Freeload | Behaviour::Relay(_) => None,
            Behaviour::Blackhole => Some(Box::new(Blackhole::new(now))),
            Behaviour::BlackholeSly => Some(Box::new(Blackhole::sly(now, None))),
            Behaviour::Collude => Some(Box::new(Blackhole::sly(now, Some(slanderer())))),
            Behaviour::Slander => Some(Box::new(slanderer())),
            Behaviour::Pollute => Some(Box::new(Polluter::new(rng()))),
            Behaviour::PolluteSly => Some(Box::new(SlyPolluter::new(rng(), now))),
            Behaviour::PolluteDeniably => Some(Box::new(DeniablePolluter::new(rng(), now))),
            Behaviour::Hog => Some(Box::new(Hog::new(now))),
            Behaviour::LieFeedback => Some(Box::new(FalseFeedback::new(now))),
            Behaviour::LieCapacity => {
                let trackers = config.trackers.iter().copied().chain([config.origin]).collect();
                Some(Box::new(Sybil::new(trackers, seed.is_multiple_of(2), rng(), now)))
            }
            Behaviour::Squat => Some(Box::new(Squatter::new(config.origin, 0, rng(), now))),
            // One who lacks just short of a whole stream seems to have neighbours to pass it on to.
            Behaviour::LieShortfall => Some(Box::new(Squatter::new(config.origin, 31, rng(), now))),
            Behaviour::LieRandom => Some(Box::new(Garbler::new(rng()))),
        };
        if matches!(behaviour, Behaviour::Freeload | Behaviour::Hog | Behaviour::LieFeedback) {
            config.max_upload = Some(Rate::ZERO);
        }
        Self { tactic, viewer: Viewer::new(config, now) }
    }

    /// The viewer inside.
    pub fn viewer(&self) -> &Viewer {
        &self.viewer
    }

    /// The viewer inside, for its driver to inform.
    pub fn viewer_mut(&mut self) -> &mut Viewer {
        &mut self.viewer
    }

    /// See [`Viewer::poll_event`].
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.viewer.poll_event()
    }

    /// See [`Viewer::on_fetched`].
    pub fn on_fetched(&mut self, id: u32, response: Response) {
        self.viewer.on_fetched(id, response);
    }

    /// See [`Viewer::player_reserve`].
    pub fn player_reserve(&self) -> swarmcast_proto::TimeDelta {
        self.viewer.player_reserve()
    }

    /// See [`Viewer::stats`].
    pub fn stats(&self) -> ViewerStats {
        self.viewer.stats()
    }

    /// Which of its host's sockets it has just sent from. All but one kind of attacker have only one.
    #[inline]
    pub fn socket(&self) -> u8 {
        self.tactic.as_ref().map_or(0, |tactic| tactic.socket())
    }

    /// It has been found out, and asks to be replaced by a new actor with a new key and port.
    #[inline]
    pub fn wants_new_identity(&self) -> bool {
        self.tactic.as_ref().is_some_and(|tactic| tactic.is_exposed())
    }
}

/// Calls the viewer with the network itself, or with the tactic in between. A closure cannot do
/// it, since the two are different types.
macro_rules! call {
    ($actor:ident.$method:ident($now:ident $(, $argument:expr)*; $net:ident)) => {
        match $actor.tactic.as_deref_mut() {
            None => $actor.viewer.$method($now, $($argument,)* $net),
            Some(tactic) if !tactic.runs_a_viewer() => {}
            Some(tactic) => {
                let net = &mut Tampered { tactic, now: $now, net: $net };
                $actor.viewer.$method($now, $($argument,)* net)
            }
        }
    };
}

impl Role for Actor {
    fn profile(&self) -> Profile {
        self.viewer.profile()
    }

    fn on_punch(&mut self, peer: PeerAddress) {
        self.viewer.on_punch(peer);
    }

    fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        self.viewer.on_tracker_connected(now, tracker);
    }

    fn should_accept(&self, from: SocketAddr) -> bool {
        self.viewer.should_accept(from)
            || self.tactic.as_ref().is_some_and(|tactic| tactic.answers_everyone())
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        call!(self.on_accepted(now, conn; net));
    }

    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    ) {
        if let Some(tactic) = &mut self.tactic {
            tactic.on_connected(conn);
        }
        call!(self.on_connected(now, conn, reflexive_address; net));
    }

    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        if let Some(tactic) = &mut self.tactic {
            tactic.forget(conn);
        }
        call!(self.on_closed(now, conn; net));
    }

    #[inline]
    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let Some(tactic) = self.tactic.as_deref_mut() else {
            return self.viewer.on_message(now, conn, message, net);
        };
        let rewritten = tactic.incoming(conn, message);
        call!(self.on_message(now, conn, rewritten.as_deref().unwrap_or(message); net));
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        if let Some(tactic) = &mut self.tactic {
            TrackerMessage::parse(payload).into_iter().for_each(|it| tactic.on_unconnected(it));
        }
        call!(self.on_unconnected(now, from, payload; net));
    }

    #[inline]
    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        call!(self.on_timer(now; net));
        if let Some(tactic) = self.tactic.as_mut().filter(|tactic| tactic.next_timer() <= now) {
            tactic.on_timer(now, net);
        }
    }

    #[inline]
    fn next_timer(&self) -> Instant {
        match &self.tactic {
            None => self.viewer.next_timer(),
            Some(tactic) if !tactic.runs_a_viewer() => tactic.next_timer(),
            Some(tactic) => self.viewer.next_timer().min(tactic.next_timer()),
        }
    }
}
