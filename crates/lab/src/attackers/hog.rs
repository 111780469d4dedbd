//! An attacker that takes all the upload it can get.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::wire::{
    Downstream, Feedback, Have, Message, PeerResponse, Pull, ReceiverReport, TrackerMessage,
    TruncatedSeq, Upstream, Wants,
};
use swarmcast_proto::{ConnectionId, Instant, Lanes, Net, TimeDelta};

use super::tactic::{Fate, Tactic};

const NAGGING: TimeDelta = TimeDelta::millis(100);
/// Whole generations and then scraps, so that a parent with any room at all has one to serve.
const PULL_SIZES: [u8; 10] = [32, 32, 32, 16, 16, 8, 4, 2, 1, 1];

pub struct Hog {
    parents: BTreeMap<ConnectionId, Parent>,
    next_nag: Instant,
}

#[derive(Default)]
struct Parent {
    have: Have,
    last_report: Option<ReceiverReport>,
    request_id: u8,
    /// Where among the parent's generations the next pull starts looking, to seem ever in need.
    back: u16,
}

impl Parent {
    /// Asks for every lane and for as many pulls as may work, as a strong old hand on a clear path.
    fn demand(&mut self, honest: ReceiverReport) -> Message {
        let mut pulls = honest.pulls;
        pulls.extend(PULL_SIZES.into_iter().filter_map(|count| self.pull(count)));
        pulls.truncate(ReceiverReport::MAX_PULLS);
        let feedback = Feedback { queuing_delay: 0, lost: 0, ..honest.feedback };
        let greedy = ReceiverReport {
            lanes: Lanes::ALL,
            wants: Wants { except: 0, ..honest.wants },
            verify_first: false,
            newcomer: false,
            upload_lanes: u16::MAX,
            feedback,
            pulls,
            ..honest
        };
        let repeat = ReceiverReport {
            pulls: Vec::new(),
            feedback: Feedback::default(),
            pass: None,
            ..greedy.clone()
        };
        self.last_report = Some(repeat);
        Upstream::Report(greedy).write()
    }

    fn pull(&mut self, count: u8) -> Option<Pull> {
        let mut places = (1..=32).map(|step| (self.back + step) % 32);
        self.back = places.find(|back| self.have.recent >> back & 1 == 1)?;
        self.request_id = self.request_id % u8::MAX + 1;
        let seq = TruncatedSeq(self.have.newest.0.wrapping_sub(self.back));
        Some(Pull { seq, count, manifest: true, backlog: false, request_id: self.request_id })
    }
}

impl Hog {
    pub fn new(now: Instant) -> Self {
        Self { parents: BTreeMap::new(), next_nag: now }
    }
}

impl Tactic for Hog {
    fn incoming(&mut self, conn: ConnectionId, message: &[u8]) -> Option<Message> {
        let status = Downstream::parse(message)?.status;
        self.parents.entry(conn).or_default().have = status.have;
        None
    }

    fn outgoing(&mut self, _: Instant, conn: ConnectionId, message: &[u8]) -> Fate {
        let Some(Upstream::Report(report)) = Upstream::parse(message) else { return Fate::Sent };
        Fate::Replaced(self.parents.entry(conn).or_default().demand(report))
    }

    fn edit_postcard(&mut self, _: SocketAddr, payload: &mut TrackerMessage) {
        if let TrackerMessage::PeerRequest(_, count) = payload {
            *count = PeerResponse::MAX_PARENTS as u8;
        }
    }

    fn forget(&mut self, conn: ConnectionId) {
        self.parents.remove(&conn);
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        self.next_nag = now + NAGGING;
        for (conn, parent) in &mut self.parents {
            if let Some(report) = parent.last_report.take() {
                net.send(*conn, &parent.demand(report));
            }
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_nag
    }
}
