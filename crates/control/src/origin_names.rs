//! Where a tracker looks for its origins: at the names in its link, and at those that they give for each other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use swarmcast_proto::{SeparateTracker, StreamUrl};
use swarmcast_server::monitor::Warning;

use crate::address;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_RETRY: Duration = Duration::from_secs(1);

type Found = (String, Vec<SocketAddr>);

pub struct OriginNames {
    bound: SocketAddr,
    /// The first origin's and the standby's, in the link.
    linked: [Option<String>; 2],
    /// The same, as the other origin last gave them.
    told: [Option<String>; 2],
    /// Every name that is being looked up.
    addresses: BTreeMap<String, Vec<SocketAddr>>,
    sender: Sender<Found>,
    answers: Receiver<Found>,
}

impl OriginNames {
    /// For a tracker that is `bound` here.
    pub fn start(link: &StreamUrl, bound: SocketAddr) -> Self {
        let ((sender, answers), (told, addresses)) = (mpsc::channel(), Default::default());
        let linked = [Some(link.origin.clone()), link.standby.clone()];
        let mut names = Self { bound, linked: linked.clone(), told, addresses, sender, answers };
        linked.into_iter().flatten().for_each(|it| names.look_up(it));
        names
    }

    /// Does so again and again, on a thread, since a resolver can stall.
    fn look_up(&mut self, name: String) {
        if self.addresses.contains_key(&name) {
            return;
        }
        self.addresses.insert(name.clone(), Vec::new());
        let (sender, bound) = (self.sender.clone(), self.bound);
        thread::spawn(move || {
            loop {
                // A lookup that fails changes nothing.
                let found = address::resolve(&name, Some(bound));
                let pause = if found.is_ok() { LOOKUP_INTERVAL } else { LOOKUP_RETRY };
                if found.is_ok_and(|it| sender.send((name.clone(), it)).is_err()) {
                    return;
                }
                thread::sleep(pause);
            }
        });
    }

    pub fn update(&mut self, tracker: &mut SeparateTracker) {
        let mut has_news = false;
        for side in 0..2 {
            let told = tracker.name_of_origin(side == 1);
            if let Some(name) = told.filter(|_| told != self.told[side].as_deref()) {
                (self.told[side], has_news) = (Some(name.into()), true);
                self.look_up(name.into());
            }
        }
        for (name, found) in self.answers.try_iter() {
            self.addresses.insert(name, found);
            has_news = true;
        }
        for side in (0..2).filter(|_| has_news) {
            let mut all = Vec::new();
            for name in [&self.linked[side], &self.told[side]].into_iter().flatten() {
                let new =
                    Vec::from_iter(self.addresses[name].iter().filter(|it| !all.contains(*it)));
                all.extend(new);
            }
            tracker.set_origin(side == 1, all);
        }
    }

    pub fn warning(&self, tracker: &SeparateTracker) -> Option<Warning> {
        tracker.name_of_origin(true).filter(|_| self.told[1] != self.linked[1]).map(old_link)
    }
}

/// For a tracker or a relay that has been told of an `other` origin than those in its link.
pub fn old_link(other: &str) -> Warning {
    let text = format!(
        "Its link lacks the other origin, {other}. It has been told of that one, but might not find it \
         after a restart. Start it again with the link in the origin's data folder."
    );
    Warning { code: "old_link", text }
}
