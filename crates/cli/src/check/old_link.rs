//! Finding out, beside a viewer that gets nothing, whether its link is of an earlier broadcast.

use std::net::ToSocketAddrs;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use swarmcast_proto::StreamUrl;

use super::udp;

/// The origins are asked after this long with no video, and then this often.
const INTERVAL: Duration = Duration::from_secs(5);

/// Anyone on the path could give the same sign, so it is a thing to say, and no reason to give up.
pub struct OldLink {
    link: StreamUrl,
    asked: Instant,
    asking: Option<JoinHandle<bool>>,
    is_old: bool,
}

impl OldLink {
    pub fn new(link: &StreamUrl) -> Self {
        Self { link: link.clone(), asked: Instant::now(), asking: None, is_old: false }
    }

    /// What to tell the user, if the origins have another key. It never blocks.
    pub fn poll(&mut self, is_waiting: bool) -> Option<&'static str> {
        if let Some(answered) = self.asking.take_if(|it| it.is_finished()) {
            self.is_old = answered.join().unwrap_or(false);
        }
        if !is_waiting {
            (self.asked, self.is_old) = (Instant::now(), false);
        } else if self.asking.is_none() && self.asked.elapsed() >= INTERVAL {
            let link = self.link.clone();
            self.asking = thread::Builder::new().spawn(move || have_another_key(&link)).ok();
            self.asked = Instant::now();
        }
        self.is_old.then_some("its server now has another broadcast (ask for a new link)")
    }
}

/// Whether some origin answers, and none that does holds the link's key.
fn have_another_key(link: &StreamUrl) -> bool {
    let names = std::iter::once(&link.origin).chain(&link.standby);
    let answers = names.filter_map(|name| {
        name.to_socket_addrs().ok()?.find_map(|it| udp::ask(it, link, Some(&link.stream)).ok())
    });
    answers.map(|it| it.is_genuine).max() == Some(false)
}
