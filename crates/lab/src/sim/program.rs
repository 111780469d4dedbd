//! What runs on a simulated host, as the engine sees it. All times are on the lab's clock.

use std::net::SocketAddr;

use swarmcast_proto::connection::Outbox;
use swarmcast_proto::edge::{Fetch, ObjectStore, Response};
use swarmcast_proto::{Carrier, Instant, PathEvent, Rate, Sample, SwarmStats, ViewerStats};

use super::page_load::PageLoad;
use super::tunnel::TrackerChoice;
use crate::metrics::{Ledger, Metrics};
use crate::network::{Change, HostId, Rng};

/// Where a program puts what it sends and what it is seen to do.
pub struct Outputs<'a> {
    pub outbox: &'a mut Outbox,
    pub ledger: &'a Ledger,
    pub metrics: &'a mut Metrics,
}

/// What a WebRTC driver has sent for its node.
#[derive(Clone, Copy)]
pub struct SentBytes {
    pub ip_bytes: u32,
    /// The part of that which the node has not counted.
    pub overhead: u64,
}

/// One process, from its start until it leaves or crashes.
pub trait Program: Send {
    /// Handles a datagram, and says when [`Self::on_timer`] is next due.
    fn on_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        outputs: &mut Outputs<'_>,
    ) -> Instant;

    /// Does what is due, and says when to call it next. It is first called as the program starts.
    fn on_timer(&mut self, now: Instant, outputs: &mut Outputs<'_>) -> Instant;

    /// Something was done to its host. This is for the record: the node must not find out.
    fn on_change(&mut self, _now: Instant, _change: Change, _outputs: &mut Outputs<'_>) {}

    /// Whether a page that is still loading now connects to a tracker.
    fn poll_head_start(&mut self, _now: Instant) -> bool {
        false
    }

    /// Only a viewer has one.
    fn tracker_choice(&self) -> Option<TrackerChoice> {
        None
    }

    /// The origin is serving its page, and these are the times of the parts that have come just now.
    fn on_page(&mut self, _page: PageLoad) {}

    /// A viewer's connection to `tracker` has opened.
    fn on_tracker_connected(&mut self, _now: Instant, _tracker: SocketAddr) {}

    /// In a world with tabs, this is what leaves the host, rather than what was in the outbox.
    fn on_sent_bytes(&mut self, _now: Instant, _sent_bytes: SentBytes) {}

    /// What its driver may now spend on HTTPS and STUN, if that varies.
    fn stranger_budget(&self) -> Option<Rate> {
        None
    }

    /// Its browser has found out something about its NAT.
    fn on_path_event(&mut self, _event: PathEvent) {}

    /// A tab's link to `peer` has opened.
    fn on_link(&mut self, _peer: SocketAddr, _carrier: Carrier) {}

    /// The next HTTP request that a viewer wants made.
    fn poll_fetch(&mut self) -> Option<Fetch> {
        None
    }

    /// Ends one. [`Self::on_timer`] is then due.
    fn on_fetched(&mut self, _id: u32, _response: Response) {}

    /// What an origin serves over HTTP.
    fn objects(&self) -> Option<&ObjectStore> {
        None
    }

    /// Takes the readings that are due once a second.
    fn sample(&mut self, _now: Instant, _uplink: Rate, _outputs: &mut Outputs<'_>) {}

    /// A viewer's opinion of itself, for the trace.
    fn stats(&self) -> Option<ViewerStats> {
        None
    }

    /// Which of its sockets it has just sent from.
    fn socket(&self) -> u8 {
        0
    }

    /// Whether it asks to be stopped and started again, as a banned attacker does.
    fn wants_new_identity(&self) -> bool {
        false
    }

    /// It is stopped by `cause`, or by the end of the run.
    fn end(self: Box<Self>, _now: Instant, _cause: Option<Change>, _outputs: &mut Outputs<'_>) {}
}

/// The edge runs none of our code.
pub struct NoProgram;

impl Program for NoProgram {
    fn on_datagram(
        &mut self,
        _: Instant,
        _: SocketAddr,
        _: &mut [u8],
        _: &mut Outputs<'_>,
    ) -> Instant {
        Instant::NEVER
    }

    fn on_timer(&mut self, _: Instant, _: &mut Outputs<'_>) -> Instant {
        Instant::NEVER
    }
}

/// What a program starts with.
pub struct Launch<'a> {
    pub now: Instant,
    pub host: HostId,
    /// Its socket's address, as its own host sees it.
    pub local: SocketAddr,
    /// The host's source of randomness.
    pub rng: &'a mut Rng,
    pub ledger: &'a Ledger,
}

/// Decides what runs on each host.
pub trait NodeFactory: Sync {
    /// Starts a host's program.
    fn launch(&self, launch: Launch<'_>) -> Box<dyn Program + '_>;

    /// What the last origin knew of its leases on HTTP.
    fn leases(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    /// Called between windows, to enter what the origin did in the last.
    fn update(&self, ledger: &mut Ledger);

    /// Called between windows, once in each simulated second.
    fn each_second(&self, _now: Instant) {}

    /// What the origin made of its swarm, second by second.
    fn dashboard(&self) -> Vec<(Instant, SwarmStats, Sample)> {
        Vec::new()
    }

    /// How often polluters were banned, and how often anyone else was.
    fn bans(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    /// How many viewers had a steady picture within 8 s, by the second in which they asked.
    fn joined_by_second(&self) -> Vec<u64> {
        Vec::new()
    }

    /// How long viewers took to reach each step of a join, by their own account.
    fn join_steps(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    /// How often nodes dropped a packet, a peer or a viewer, by reason.
    fn drops(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    /// Why viewers waited or skipped, if that was asked for.
    fn why(&self) -> Option<String> {
        None
    }

    /// When the origin last sent this host stream data.
    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant>;
}
