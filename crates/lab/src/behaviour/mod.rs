//! What the members of an audience do, honest or not.
//!
//! Every attacker is the shipped [`Viewer`] with a tactic between it and the network, which reads
//! and rewrites its messages. So attackers keep up with the protocol, and the protocol holds no
//! code for attacking. The simulator and the real-socket runner both run an [`Actor`].

mod blackhole;
mod hog;
mod polluter;
mod tactic;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use blackhole::Blackhole;
use hog::Hog;
use polluter::{DeniablePolluter, Polluter, SlyPolluter};
use swarmcast_proto::{
    ConnectionId, Event, Instant, Net, Rate, Role, Viewer, ViewerConfig, ViewerStats,
};
use tactic::{Tactic, Tampered};

use crate::scenario::Behaviour;
use crate::world::{Dice, Purpose};

/// A viewer that behaves as a scenario says. Being honest costs it one branch a call.
pub struct Actor {
    tactic: Option<Box<dyn Tactic>>,
    viewer: Viewer,
}

impl Actor {
    /// Asks to watch.
    pub fn new(behaviour: Behaviour, mut config: ViewerConfig, now: Instant) -> Self {
        let seed = u64::from_le_bytes(*config.seed.first_chunk().expect("a seed has 32 bytes"));
        let dice = || Dice::new(seed, Purpose::Machine, 0);
        let tactic: Option<Box<dyn Tactic>> = match behaviour {
            Behaviour::Honest | Behaviour::Freeload | Behaviour::Relay(_) => None,
            Behaviour::Blackhole => Some(Box::new(Blackhole::new(now))),
            Behaviour::Pollute => Some(Box::new(Polluter::new(dice()))),
            Behaviour::PolluteSly => Some(Box::new(SlyPolluter::new(dice(), now))),
            Behaviour::PolluteDeniably => Some(Box::new(DeniablePolluter::new(dice(), now))),
            Behaviour::Hog => Some(Box::new(Hog::new(now))),
        };
        if matches!(behaviour, Behaviour::Freeload | Behaviour::Hog) {
            config.max_upload = Some(Rate::ZERO);
        }
        Self { tactic, viewer: Viewer::new(config, now) }
    }

    /// See [`Viewer::in_tab`].
    pub fn in_tab(self) -> Self {
        Self { viewer: self.viewer.in_tab(), ..self }
    }

    /// See [`Viewer::poll_event`].
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.viewer.poll_event()
    }

    /// See [`Viewer::stats`].
    pub fn stats(&self) -> ViewerStats {
        self.viewer.stats()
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
            Some(tactic) => {
                let net = &mut Tampered { tactic, now: $now, net: $net };
                $actor.viewer.$method($now, $($argument,)* net)
            }
        }
    };
}

impl Role for Actor {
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
        let message = rewritten.as_deref().unwrap_or(message);
        self.viewer.on_message(now, conn, message, &mut Tampered { tactic, now, net });
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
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
        let own = self.viewer.next_timer();
        self.tactic.as_ref().map_or(own, |tactic| own.min(tactic.next_timer()))
    }
}
