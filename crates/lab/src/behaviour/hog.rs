//! An attacker that takes all the upload it can get.

use std::collections::BTreeMap;

use swarmcast_proto::wire::{
    Answer, Down, Feedback, Have, Message, Postcard, Pull, Report, ShortSeq, Up, Wants,
};
use swarmcast_proto::{Instant, Lanes, LinkId, Net, Span};

use super::tactic::{Fate, Tactic};

const NAGGING: Span = Span::millis(100);
/// Whole generations and then scraps, so that a supplier with any room at all has one to serve.
const PULL_SIZES: [u8; 10] = [32, 32, 32, 16, 16, 8, 4, 2, 1, 1];

pub struct Hog {
    suppliers: BTreeMap<LinkId, Supplier>,
    next_nag: Instant,
}

#[derive(Default)]
struct Supplier {
    have: Have,
    last_report: Option<Report>,
    ticket: u8,
    /// Where among the supplier's generations the next pull starts looking, to seem ever in need.
    back: u16,
}

impl Supplier {
    /// Asks for every lane and for as many pulls as may work, as a strong old hand on a clear path.
    fn demand(&mut self, honest: Report) -> Message {
        let mut pulls = honest.pulls;
        pulls.extend(PULL_SIZES.into_iter().filter_map(|count| self.pull(count)));
        pulls.truncate(Report::MAX_PULLS);
        let feedback = Feedback { excess: 0, lost: 0, ..honest.feedback };
        let greedy = Report {
            lanes: Lanes::ALL,
            wants: Wants { except: 0, ..honest.wants },
            wary: false,
            newcomer: false,
            strength: u16::MAX,
            feedback,
            pulls,
            ..honest
        };
        let repeat =
            Report { pulls: Vec::new(), feedback: Feedback::default(), pass: None, ..greedy };
        self.last_report = Some(repeat);
        Up::Report(greedy).write()
    }

    fn pull(&mut self, count: u8) -> Option<Pull> {
        let mut places = (1..=32).map(|step| (self.back + step) % 32);
        self.back = places.find(|back| self.have.recent >> back & 1 == 1)?;
        self.ticket = self.ticket % u8::MAX + 1;
        let seq = ShortSeq(self.have.newest.0.wrapping_sub(self.back));
        Some(Pull { seq, count, manifest: true, backlog: false, ticket: self.ticket })
    }
}

impl Hog {
    pub fn new(now: Instant) -> Self {
        Self { suppliers: BTreeMap::new(), next_nag: now }
    }
}

impl Tactic for Hog {
    fn incoming(&mut self, link: LinkId, message: &[u8]) -> Option<Message> {
        let status = Down::parse(message)?.status;
        self.suppliers.entry(link).or_default().have = status.have;
        None
    }

    fn outgoing(&mut self, _: Instant, link: LinkId, message: &[u8]) -> Fate {
        let Some(Up::Report(report)) = Up::parse(message) else { return Fate::Sent };
        Fate::Replaced(self.suppliers.entry(link).or_default().demand(report))
    }

    fn edit_postcard(&self, postcard: &mut Postcard) {
        if let Postcard::Ask(_, count) = postcard {
            *count = Answer::MAX_SUPPLIERS as u8;
        }
    }

    fn forget(&mut self, link: LinkId) {
        self.suppliers.remove(&link);
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        self.next_nag = now + NAGGING;
        for (link, supplier) in &mut self.suppliers {
            if let Some(report) = supplier.last_report.take() {
                net.send(*link, &supplier.demand(report), 0);
            }
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_nag
    }
}
