//! A viewer's process, and the record of what it puts out.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::connection::Cipher;
use swarmcast_proto::edge::{Fetch, Response};
use swarmcast_proto::{Carrier, Event, Instant, PathEvent, Rate, Role, ViewerStats};

use super::ban_stats::BanStats;
use super::clocked::Clocked;
use super::join_stats::JoinStats;
use super::page_player::PagePlayer;
use super::why::Why;
use crate::attackers::Actor;
use crate::metrics::ViewerSession;
use crate::network::{Change, HostId};
use crate::observation::ViewerObservation;
use crate::sim::page_load::PageLoad;
use crate::sim::program::{Outputs, Program, SentBytes};
use crate::sim::tunnel::TrackerChoice;

pub struct ViewerProgram<'w, C: Cipher> {
    pub host: HostId,
    pub viewer: Clocked<Actor, C>,
    /// Until then its browser is downloading the page.
    pub starts: Instant,
    /// When its page is to connect to a tracker ahead of the core.
    pub head_start: Option<Instant>,
    pub session: ViewerSession,
    pub bans: &'w BanStats<'w>,
    pub joins: &'w JoinStats,
    pub why: Option<&'w Why<'w>>,
    /// Only a tab has one.
    pub page: Option<Box<PagePlayer>>,
    pub fetches: VecDeque<Fetch>,
}

impl<C: Cipher> ViewerProgram<'_, C> {
    fn observe(&mut self, now: Instant, seen: ViewerObservation, outputs: &mut Outputs<'_>) {
        self.session.observe(now, seen, outputs.ledger, outputs.metrics);
    }

    fn read_intake(&mut self, now: Instant, outputs: &mut Outputs<'_>) {
        let counters = self.viewer.node.role().stats().counters;
        self.observe(now, ViewerObservation::ReceiveCounters(counters), outputs);
    }
}

impl<C: Cipher> Program for ViewerProgram<'_, C>
where
    Self: Send,
{
    fn on_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        outputs: &mut Outputs<'_>,
    ) -> Instant {
        if now >= self.starts {
            self.viewer.receive(now, from, datagram, outputs.outbox);
        }
        self.on_timer(now, outputs)
    }

    #[inline]
    fn on_timer(&mut self, now: Instant, outputs: &mut Outputs<'_>) -> Instant {
        if now < self.starts {
            return self.head_start.filter(|&at| at > now).unwrap_or(self.starts);
        }
        let own_now = self.viewer.clock.read(now);
        let mut skips = Vec::new();
        let due = self.viewer.settle(now, outputs.outbox, |viewer| {
            while let Some(event) = viewer.poll_event() {
                skips.extend(matches!(event, Event::Skip { .. }).then(|| event.clone()));
                let seen = match &mut self.page {
                    Some(page) => page.take(now, own_now, &event, viewer.player_reserve()),
                    None => ViewerObservation::of(&event),
                };
                if let Some(seen) = seen {
                    self.session.observe(now, seen, outputs.ledger, outputs.metrics);
                } else if let Event::Banned(address) = event {
                    self.bans.on_banned(self.host, address);
                } else if let Event::Fetch(fetch) = event {
                    self.fetches.push_back(fetch);
                }
            }
        });
        for skip in skips {
            self.viewer.log.print(now, &skip);
            if let (Some(history), Event::Skip { reason, .. }) =
                (&mut self.viewer.log.history, skip)
            {
                history.on_skip(now, reason, &self.viewer.node.role().stats());
            }
        }
        let Some(page) = &mut self.page else { return due };
        while let Some(seen) = page.poll(now) {
            self.session.observe(now, seen, outputs.ledger, outputs.metrics);
        }
        due.min(page.next_timer())
    }

    fn on_change(&mut self, now: Instant, change: Change, outputs: &mut Outputs<'_>) {
        self.viewer.log.print(now, &change);
        if let Some(history) = &mut self.viewer.log.history {
            history.on_fault(now, change);
        }
        let seen = match change {
            Change::Pause => ViewerObservation::Paused,
            Change::Cut | Change::Isolate => ViewerObservation::Cut,
            Change::Resume | Change::Restore | Change::Rejoin => ViewerObservation::Back,
            _ => return,
        };
        self.observe(now, seen, outputs);
    }

    #[inline]
    fn poll_fetch(&mut self) -> Option<Fetch> {
        self.fetches.pop_front()
    }

    fn on_fetched(&mut self, id: u32, response: Response) {
        self.viewer.node.role_mut().on_fetched(id, response);
    }

    fn on_page(&mut self, page: PageLoad) {
        self.starts = page.core;
        self.head_start = Some(page.html).filter(|&at| at != Instant::NEVER);
    }

    fn poll_head_start(&mut self, now: Instant) -> bool {
        self.head_start.take_if(|at| *at <= now).is_some()
    }

    fn tracker_choice(&self) -> Option<TrackerChoice> {
        let viewer = self.viewer.node.role().viewer();
        let trackers = [viewer.tracker(), viewer.next_tracker()];
        Some(TrackerChoice { trackers, is_rush: viewer.is_in_rush() })
    }

    fn on_tracker_connected(&mut self, now: Instant, tracker: SocketAddr) {
        if now >= self.starts {
            self.viewer.node.role_mut().on_tracker_connected(self.viewer.clock.read(now), tracker);
        }
    }

    fn on_sent_bytes(&mut self, _: Instant, sent_bytes: SentBytes) {
        self.viewer.node.charge(sent_bytes.overhead);
    }

    fn on_path_event(&mut self, event: PathEvent) {
        self.viewer.node.role_mut().viewer_mut().on_path_event(event);
    }

    fn on_link(&mut self, peer: SocketAddr, carrier: Carrier) {
        self.viewer.node.role_mut().viewer_mut().on_link(peer, carrier);
    }

    fn sample(&mut self, now: Instant, uplink: Rate, outputs: &mut Outputs<'_>) {
        let bytes_per_sec = uplink.as_bytes_per_sec();
        self.observe(now, ViewerObservation::Uplink { bytes_per_sec }, outputs);
        self.read_intake(now, outputs);
    }

    fn stats(&self) -> Option<ViewerStats> {
        Some(self.viewer.node.role().stats())
    }

    fn socket(&self) -> u8 {
        self.viewer.node.role().socket()
    }

    fn wants_new_identity(&self) -> bool {
        self.viewer.node.role().wants_new_identity()
    }

    fn end(mut self: Box<Self>, now: Instant, cause: Option<Change>, outputs: &mut Outputs<'_>) {
        if cause == Some(Change::Leave) {
            self.viewer.node.shut_down(self.viewer.clock.read(now), outputs.outbox);
        }
        self.read_intake(now, outputs);
        self.joins.record(&self.viewer.node.role().stats());
        let outcome = self.session.close(now, outputs.ledger, outputs.metrics);
        outcome.iter().for_each(|outcome| self.joins.record_outcome(outcome));
        if let (Some(why), Some(history), Some(outcome)) =
            (self.why, self.viewer.log.history.take(), outcome)
        {
            why.record(self.host, *history, outcome);
        }
    }
}
