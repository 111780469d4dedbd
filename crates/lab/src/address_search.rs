//! When a page asks for STUN, for the storm's browsers and the simulator's. It follows `web/src/addresses.js`.
//!
//! One connection to nobody, the *finder*, asks. If the NAT has kept its port, every other connection's
//! address follows from the answer. If not, each of them must ask, unless peers see yet other ports.

use swarmcast_proto::webrtc::Mapping;
use swarmcast_proto::{Instant, TimeDelta};

/// Chromium describes connections one after another, and each takes about this long.
pub const DESCRIBING_TIME: TimeDelta = TimeDelta::millis(10);
/// If no server has answered by then, a page makes do with its local address.
pub const GATHERING_TIME: TimeDelta = TimeDelta::secs(1);
const FINDER_LIFE: TimeDelta = TimeDelta::secs(2);
/// After such a silence it asks a second server too, for this long.
const DOUBT_TIME: TimeDelta = TimeDelta::secs(30);
/// An older answer is still used, but the next connection has it checked.
const FRESH_TIME: TimeDelta = TimeDelta::secs(60);

pub struct AddressSearch {
    /// What the NAT does, which the page learns only from an answer.
    changes_ports: bool,
    /// Whether any peer has seen a connection at the port that a server gave, once one has seen it at all.
    asking_helps: Option<bool>,
    answered: Option<Instant>,
    /// When the finder was opened, if it is still open.
    finder: Option<Instant>,
    doubt_ends: Instant,
}

impl AddressSearch {
    pub fn new(changes_ports: bool) -> Self {
        let (asking_helps, answered, finder) = (None, None, None);
        Self { changes_ports, asking_helps, answered, finder, doubt_ends: Instant::LONG_AGO }
    }

    /// What the page knows of its NAT.
    pub fn mapping(&self) -> Mapping {
        match (self.answered, self.changes_ports) {
            (None, _) => Mapping::Unknown,
            (Some(_), false) => Mapping::Kept,
            (Some(_), true) => Mapping::Changed,
        }
    }

    /// Whether a connection that is made `now` asks for its own address.
    pub fn asks_each(&self, now: Instant) -> bool {
        let is_in_vain = |at| self.asking_helps == Some(false) && now - at < FRESH_TIME;
        self.changes_ports && self.answered.is_some_and(|at| !is_in_vain(at))
    }

    /// A peer has seen a connection at a port that `is_same` as the one that a server gave.
    pub fn on_seen_by_peer(&mut self, is_same: bool) {
        self.asking_helps = self.asking_helps.max(Some(is_same));
    }

    /// A connection is to be made. Returns whether a finder is to be opened.
    pub fn find(&mut self, now: Instant) -> bool {
        let is_known = self.answered.is_some_and(|at| self.changes_ports || now - at < FRESH_TIME);
        let opens = !is_known && self.finder.is_none();
        self.finder = self.finder.or(opens.then_some(now));
        opens
    }

    /// The page has another server. Returns whether a new finder is to take the place of any other.
    pub fn on_new_server(&mut self, now: Instant) -> bool {
        self.finder = self.finder.filter(|_| self.answered.is_some());
        self.answered.is_none() && self.find(now)
    }

    /// A server has answered.
    pub fn on_answer(&mut self, now: Instant) {
        self.answered = Some(now);
    }

    /// A connection has waited in vain for its address.
    pub fn on_silence(&mut self, now: Instant) {
        self.doubt_ends = now + DOUBT_TIME;
    }

    /// Until when a second server is asked too.
    pub fn doubt_ends(&self) -> Instant {
        self.doubt_ends
    }

    pub fn is_finding(&self) -> bool {
        self.finder.is_some()
    }

    /// Until when new connections wait for the finder.
    pub fn waits_until(&self) -> Instant {
        let opened = self.finder.filter(|_| self.answered.is_none());
        opened.map_or(Instant::LONG_AGO, |at| at + GATHERING_TIME)
    }

    /// Whether the finder is to be closed now. Ask every tenth of a second or so.
    pub fn poll_close(&mut self, now: Instant) -> bool {
        let Some(opened) = self.finder else { return false };
        if now - opened >= GATHERING_TIME && self.answered.is_none_or(|at| at < opened) {
            self.on_silence(now);
        }
        self.finder.take_if(|_| now - opened >= FINDER_LIFE).is_some()
    }
}
