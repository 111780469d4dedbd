//! What a viewer and its driver tell each other of trackers.

use std::net::SocketAddr;

use super::host::tracker_choice::Standing;
use super::{State, Viewer};
use crate::wire::{ServerName, TimeNonce, TrackerList};
use crate::{Instant, Net};

impl Viewer {
    /// The tracker that it calls, which may be an origin's.
    pub fn tracker(&self) -> SocketAddr {
        self.host.trackers.tracker()
    }

    /// The server that it would call if that one failed. It may be the same.
    pub fn next_tracker(&self) -> SocketAddr {
        self.host.trackers.next_tracker()
    }

    /// Whether so many are joining that its tracker may take only one announcement from each.
    pub fn is_in_rush(&self) -> bool {
        self.host.trackers.is_rush
    }

    /// Whether any server has given it the origin's time.
    pub fn has_reached_server(&self) -> bool {
        self.host.calendar.is_some()
    }

    /// The name in the origin's list that `address` stands for.
    pub fn tracker_name(&self, address: SocketAddr) -> Option<&ServerName> {
        self.host.trackers.choice.directory.name_of(address)
    }

    /// Takes in the file at [`TrackerList::PATH`], from anywhere. One that is forged or old is ignored.
    pub fn on_tracker_list(&mut self, now: Instant, file: &[u8]) {
        if let Some(list) = TrackerList::from_file(file, &self.config.stream) {
            self.host.trackers.choice.directory.on_list(now, &list);
            self.choose_tracker(now);
        }
    }

    /// The names of trackers that a native driver is to look up, for [`Self::on_tracker_found`].
    pub fn take_tracker_lookups(&mut self) -> Vec<ServerName> {
        self.host.trackers.choice.directory.take_lookups()
    }

    /// The tracker of this `name` is at `address`.
    pub fn on_tracker_found(&mut self, name: &ServerName, address: SocketAddr) {
        self.host.trackers.choice.directory.on_found(name, address);
    }

    /// Its page has already begun to call one of the link's trackers, drawn at random.
    pub fn prefer_tracker(&mut self, now: Instant, tracker: SocketAddr) {
        self.host.trackers.choice.directory.prefer(tracker);
        self.choose_tracker(now);
    }

    /// Its page has asked that tracker for parents with this `token`, so the answer is the viewer's own.
    pub fn take_over_join(&mut self, token: u64) {
        self.current.take_over_join(token, &self.host);
    }

    /// Its page `sent` a request for the time with this `nonce`. The answer came when it was `answered`,
    /// and is about to be passed on.
    pub fn take_over_time(&mut self, nonce: TimeNonce, sent: Instant, answered: Instant) {
        self.host.clock.expect_kept(nonce, sent, answered);
    }

    /// `server` answers only by TCP. If the viewer has left it for its silence, it goes back.
    pub fn on_udp_blocked(&mut self, now: Instant, server: SocketAddr) {
        if self.host.trackers.return_to(server) {
            self.choose_tracker(now);
            self.host.clock.retry_now();
            self.for_each(|it, host| it.on_tracker_connected(now, server, host));
        }
    }

    /// A socket to `server` has failed to open. That `may_be_absent` unless some server has answered STUN.
    pub fn on_socket_refused(&mut self, server: SocketAddr, may_be_absent: bool) {
        self.host.trackers.on_socket_refused(server, may_be_absent);
    }

    /// A tracker has sent the origin's `list` in place of an answer.
    pub(super) fn on_referral(&mut self, now: Instant, list: &TrackerList, net: &mut impl Net) {
        if self.host.trackers.take_list(now, list, &self.config.stream) {
            self.choose_tracker(now);
            self.for_each(|it, host| it.ask_again(now, host, net));
        }
    }

    pub(super) fn choose_tracker(&mut self, now: Instant) {
        let join = &self.current.mesh().join;
        let standing = match self.state.0 {
            _ if join.is_admitted() => Standing::Member,
            _ if join.is_fed_by_edge() && self.splicer.last_play().is_some() => {
                Standing::Leaseholder
            }
            State::Queued { .. } | State::Refused(_) => Standing::TurnedAway,
            _ => Standing::Newcomer,
        };
        self.host.trackers.tick(now, standing);
        let (all, host) = self.split();
        all.for_each(|it| it.follow_trackers(now, host));
    }
}
