//! An origin's separate trackers: whom it takes for one, and what it tells its operator of them.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use swarmcast_node::clock;
use swarmcast_proto::{TrackerPolicy, TrackerStatus};
use swarmcast_server::Change;
use swarmcast_server::monitor::{Figure, Reading, Warning};

use super::reload::Target;
use crate::tracker_key;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
const READ_INTERVAL: Duration = Duration::from_millis(500);
/// A key that expires within this many seconds is warned of.
const EXPIRY_WARNING_S: u64 = 3_600;

enum News {
    /// The addresses of the tracker with this place in the link.
    Found(usize, Vec<SocketAddr>),
    Withdrawn(Withdrawn),
}

/// The trackers' keys that are known to be no longer good.
#[derive(Default)]
pub struct Withdrawn {
    pub ids: BTreeSet<u32>,
    /// Why those in the data folder cannot be read.
    pub trouble: Option<anyhow::Error>,
    /// The other origin may know of more.
    pub is_catching_up: bool,
    /// Why the last call to it failed.
    pub unheard: Option<String>,
}

impl Withdrawn {
    pub fn in_folder(data: &Path) -> Self {
        match tracker_key::withdrawn(data) {
            Ok(ids) => Self { ids, ..Self::default() },
            Err(error) => Self { trouble: Some(error), ..Self::default() },
        }
    }
}

pub struct TrackerWatch {
    policy: TrackerPolicy,
    news: Receiver<News>,
    /// Why the list of withdrawn keys cannot be read.
    trouble: Option<String>,
    /// Why no key is accepted.
    unheard: Option<String>,
}

impl TrackerWatch {
    /// Follows the `names` in the link and the keys that are `withdrawn`, on threads, since a resolver or a disk can stall.
    pub fn start(
        names: &[String],
        other_origin: Option<String>,
        mut withdrawn: impl FnMut() -> Withdrawn + Send + 'static,
    ) -> Result<Self> {
        let at_once = |name: &String| (name.clone(), Vec::from_iter(name.parse().ok()));
        let named = names.iter().map(at_once).collect();
        let at_start = withdrawn();
        at_start.trouble.map_or(Ok(()), Err)?;
        let policy = TrackerPolicy {
            named,
            other_origin,
            withdrawn: Vec::from_iter(at_start.ids),
            is_catching_up: at_start.is_catching_up,
        };
        let (sender, news) = mpsc::channel();
        for (index, (name, addresses)) in policy.named.iter().cloned().enumerate() {
            if addresses.is_empty() {
                let sender = sender.clone();
                thread::spawn(move || look_up(index, &name, &sender));
            }
        }
        thread::spawn(move || {
            loop {
                let news = withdrawn();
                // Trackers are kept waiting until the first call's outcome is known.
                let is_urgent = news.is_catching_up && news.unheard.is_none();
                let Ok(()) = sender.send(News::Withdrawn(news)) else { return };
                thread::sleep(if is_urgent { READ_INTERVAL / 10 } else { READ_INTERVAL });
            }
        });
        Ok(Self { policy, news, trouble: None, unheard: None })
    }

    pub fn policy(&self) -> TrackerPolicy {
        self.policy.clone()
    }

    pub fn update(&mut self, server: &mut impl Target) {
        let Ok(news) = self.news.try_recv() else { return };
        match news {
            News::Found(index, addresses) => self.policy.named[index].1 = addresses,
            News::Withdrawn(Withdrawn { mut ids, trouble, is_catching_up, unheard }) => {
                self.policy.is_catching_up = is_catching_up;
                self.unheard = unheard.filter(|_| is_catching_up);
                ids.extend(&self.policy.withdrawn);
                self.policy.withdrawn = Vec::from_iter(ids);
                self.trouble = trouble.map(|it| it.to_string());
            }
        }
        server.apply(Change::TrackerPolicy(self.policy())).expect("only a cap can fail");
    }

    pub fn read(&self, reading: &mut Reading) {
        reading.warnings.extend(self.trouble.iter().map(|trouble| Warning {
            code: "withdrawn_trackers_unread",
            text: format!("No further tracker's key can be withdrawn: {trouble}."),
        }));
        reading.warnings.extend(self.unheard.iter().map(|why| Warning {
            code: "withdrawn_trackers_unknown",
            text: format!(
                "No tracker's key is accepted until the other origin says which are withdrawn ({why}). \
                 If it is lost, run: swarmcast tracker-key --data DIR --carry-on."
            ),
        }));
    }
}

/// One stream's trackers.
#[derive(Default)]
pub struct Roster {
    /// The names of those that were alive at the last report.
    alive: Vec<String>,
}

impl Roster {
    /// Says which have come or gone since the last call.
    pub fn note_changes(&mut self, trackers: &[TrackerStatus]) {
        let alive = Vec::from_iter(trackers.iter().filter(|it| it.is_alive));
        for new in alive.iter().filter(|it| !self.alive.contains(&it.name)) {
            let proof = new.key.map_or("no key".into(), |(id, _)| format!("key {id:08x}"));
            tracing::info!("The tracker {} has joined, with {proof}.", new.name);
        }
        let alive = Vec::from_iter(alive.into_iter().map(|it| it.name.clone()));
        for lost in self.alive.iter().filter(|it| !alive.contains(it)) {
            tracing::info!("The tracker {lost} has left, and viewers are sent elsewhere.");
        }
        self.alive = alive;
    }

    pub fn read(&self, trackers: &[TrackerStatus], reading: &mut Reading) {
        let alive = || trackers.iter().filter(|it| it.is_alive);
        let open = alive().filter(|it| it.is_open).count();
        let viewers: usize = alive().map(|it| it.viewers).sum();
        reading.figures.extend([
            Figure::new("trackers", "Separate trackers that are alive", alive().count() as f64),
            Figure::new("open_trackers", "Those that newcomers are sent to", open as f64),
            Figure::new("viewers_at_trackers", "Viewers who call one of them", viewers as f64),
        ]);
        let soon = clock::calendar_s() + EXPIRY_WARNING_S;
        let expiring = alive().find(|it| it.key.is_some_and(|(_, expires_s)| expires_s < soon));
        reading.warnings.extend(expiring.map(|it| Warning {
            code: "tracker_key_expiring",
            text: format!("The key of the tracker {} expires within an hour. Replace it.", it.name),
        }));
    }
}

/// A lookup that fails changes nothing.
fn look_up(index: usize, name: &str, sender: &Sender<News>) {
    let mut found = Vec::new();
    loop {
        found = name.to_socket_addrs().map_or(found, Vec::from_iter);
        let Ok(()) = sender.send(News::Found(index, found.clone())) else { return };
        thread::sleep(LOOKUP_INTERVAL);
    }
}
