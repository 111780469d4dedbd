//! An attacker that lies to its parents, so that they give less to everyone else.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::wire::{
    Downstream, Feedback, Message, PeerResponse, ReceiverReport, Timestamp, TrackerMessage,
    Upstream,
};
use swarmcast_proto::{ConnectionId, Instant, Lanes, Net, TimeDelta};

use super::tactic::{Fate, Tactic};

/// Several times as often as an honest child, to outvote the others wherever reports are counted.
const REPORT_INTERVAL: TimeDelta = TimeDelta::millis(50);

/// Reports heavy loss and a long queue, and claims the highest priority for the most lanes.
pub struct FalseFeedback {
    parents: BTreeMap<ConnectionId, Parent>,
    next_report: Instant,
}

#[derive(Default)]
struct Parent {
    /// From its latest message. Feedback that echoes an old one would be ignored.
    stamp: Timestamp,
    last_report: Option<ReceiverReport>,
}

impl Parent {
    fn falsify(&mut self, honest: ReceiverReport) -> Message {
        // Feedback that says that nothing arrived is ignored too.
        let feedback =
            Feedback { stamp: self.stamp, queuing_delay: u8::MAX, received: 63, lost: u8::MAX };
        let report = ReceiverReport {
            lanes: Lanes::ALL,
            newcomer: false,
            restricted: true,
            upload_lanes: u16::MAX,
            feedback,
            ..honest
        };
        self.last_report = Some(ReceiverReport { pulls: Vec::new(), pass: None, ..report.clone() });
        Upstream::Report(report).write()
    }
}

impl FalseFeedback {
    pub fn new(now: Instant) -> Self {
        Self { parents: BTreeMap::new(), next_report: now }
    }
}

impl Tactic for FalseFeedback {
    fn incoming(&mut self, conn: ConnectionId, message: &[u8]) -> Option<Message> {
        let status = Downstream::parse(message)?.status;
        self.parents.entry(conn).or_default().stamp = status.stamp;
        None
    }

    fn outgoing(&mut self, _: Instant, conn: ConnectionId, message: &[u8]) -> Fate {
        let Some(Upstream::Report(report)) = Upstream::parse(message) else { return Fate::Sent };
        Fate::Replaced(self.parents.entry(conn).or_default().falsify(report))
    }

    /// It is never queued, and lies to as many parents as a tracker will name.
    fn edit_postcard(&mut self, _: SocketAddr, payload: &mut TrackerMessage) {
        if let TrackerMessage::PeerRequest(header, count) = payload {
            (header.admitted, *count) = (true, PeerResponse::MAX_PARENTS as u8);
        }
    }

    fn forget(&mut self, conn: ConnectionId) {
        self.parents.remove(&conn);
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        self.next_report = now + REPORT_INTERVAL;
        for (conn, parent) in &mut self.parents {
            if let Some(report) = parent.last_report.take() {
                net.send(*conn, &parent.falsify(report));
            }
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_report
    }
}
