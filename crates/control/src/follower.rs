//! Runs a tracker or a relay for every stream of a server, each on a thread. See journal 1234.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use swarmcast_node::clock;
use swarmcast_proto::{Instant, StreamKey, StreamUrl, TimeDelta};
use swarmcast_server::monitor::{Figure, Reading, StreamReading, Warning};

use crate::directory::{Directory, Entry, Labels};
use crate::signals::Stop;
use crate::{log, origin_names};

const ASKING_INTERVAL: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_millis(100);
/// A stream is carried on through this long of answers that leave it out, as in an interruption.
const LINGER: TimeDelta = TimeDelta::secs(30);
/// One whose thread has ended is started again after this long, if it is still listed.
const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(5);

/// An error that would meet every stream, since all are carried on one link. It says what to do.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LinkRefused(pub String);

/// What passes between the follower and one stream's thread.
#[derive(Default)]
pub struct Task {
    is_stopped: AtomicBool,
    /// The stream's viewers, and those of all streams.
    pub audience: Mutex<(f64, f64)>,
    pub reading: Mutex<Option<Reading>>,
}

impl Task {
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }
}

struct Followed<'scope> {
    link: StreamUrl,
    label: String,
    task: Arc<Task>,
    thread: Option<ScopedJoinHandle<'scope, Result<()>>>,
    next_start: Instant,
    listed: Instant,
}

/// Calls `carry` for each stream of the `server` that `is_wanted`, until it is asked to `stop`,
/// or one fails with [`LinkRefused`].
/// `report` is called often, with a way to take a reading of them all.
pub fn follow(
    server: &StreamUrl,
    stop: &Stop,
    is_wanted: fn(&Entry) -> bool,
    carry: impl Fn(&StreamUrl, &Task) -> Result<()> + Sync,
    mut report: impl FnMut(&dyn Fn() -> Reading),
) -> Result<()> {
    let (mut lists, carry) = (Lists::start(server), &carry);
    thread::scope(|scope| {
        let mut all = BTreeMap::<[u8; 32], Followed>::new();
        let mut outcome = Ok(());
        while !stop.is_asked() && outcome.is_ok() {
            let (now, listed) = (clock::now(), lists.latest(is_wanted));
            let everyone =
                listed.iter().flat_map(BTreeMap::values).map(|(.., audience)| audience + 1.0).sum();
            // Those who are watching go on without a server, so silence ends nothing.
            all.values_mut().filter(|_| listed.is_none()).for_each(|it| it.listed = now);
            for (key, (link, label, audience)) in listed.unwrap_or_default() {
                // A stream that was removed must give its name up before the next one takes it.
                if let Some(old) = all
                    .values_mut()
                    .find(|it| it.link.name == link.name && it.link.stream != link.stream)
                {
                    old.listed = Instant::LONG_AGO;
                    continue;
                }
                let link = StreamUrl { ticket: server.ticket.clone(), ..link };
                let it = all.entry(key).or_insert(Followed {
                    link,
                    label,
                    task: Arc::default(),
                    thread: None,
                    next_start: now,
                    listed: now,
                });
                (it.listed, *it.task.audience.lock()) = (now, (audience + 1.0, everyone));
                if it.thread.is_none() && now >= it.next_start {
                    let (link, label, task) = (it.link.clone(), it.label.clone(), it.task.clone());
                    it.thread = Some(scope.spawn(move || {
                        log::set_stream(label);
                        carry(&link, &task)
                    }));
                }
            }
            outcome = all.values_mut().try_for_each(|it| it.tend(now));
            all.retain(|_, it| it.thread.is_some() || !it.task.is_stopped());
            report(&|| {
                let mut reading = reading(all.values(), lists.warning());
                reading.warnings.extend(lists.old_link(server));
                reading
            });
            thread::sleep(TURN);
        }
        all.values().for_each(|it| it.task.is_stopped.store(true, Ordering::Relaxed));
        outcome
    })
}

impl Followed<'_> {
    /// Clears up after a thread that has ended, and stops one whose stream is no longer listed.
    fn tend(&mut self, now: Instant) -> Result<()> {
        if let Some(thread) = self.thread.take_if(|it| it.is_finished()) {
            (self.next_start, *self.task.reading.lock()) = (now + RETRY_INTERVAL, None);
            if let Err(error) =
                thread.join().unwrap_or_else(|_| Err(anyhow!("its thread panicked")))
            {
                if error.is::<LinkRefused>() {
                    return Err(error);
                }
                tracing::warn!(
                    "{}: It has failed, and will be started again: {error:#}",
                    self.label
                );
            }
        }
        self.task.is_stopped.store(now - self.listed > LINGER, Ordering::Relaxed);
        Ok(())
    }
}

fn reading<'a>(
    all: impl Iterator<Item = &'a Followed<'a>> + Clone,
    warning: Option<Warning>,
) -> Reading {
    let labels = Labels::among(all.clone().map(|it| &it.label[..]));
    let row = |it: &Followed| {
        let reading = it.task.reading.lock().clone()?;
        Some(StreamReading {
            name: labels.choose(&it.label, it.link.name.as_deref()?),
            title: it.label.clone(),
            state: reading.state,
            summary: Default::default(),
            viewers: reading.figure("viewers").unwrap_or(0.0),
            egress_bytes_per_second: reading.figure("egress_bytes_per_second").unwrap_or(0.0),
            reading: Some(reading),
        })
    };
    let streams = Vec::from_iter(all.filter_map(row));
    Reading {
        state: if warning.is_none() { "following the server" } else { "waiting for the server" },
        ready: warning.is_none(),
        warnings: warning.into_iter().collect(),
        figures: vec![Figure::new("stream_count", "Streams that it carries", streams.len() as f64)],
        streams: Some(streams),
        ..Reading::default()
    }
}

pub fn status_line(reading: &Reading) -> String {
    let [streams, out] =
        ["stream_count", "egress_bytes_per_second"].map(|name| reading.figure(name).unwrap_or(0.0));
    format!("{}: {streams} streams, out {:.1} Mbit/s", reading.state, out / 125e3)
}

/// The latest answers of a server and its standby, each of which is asked on a thread.
struct Lists {
    stream: StreamKey,
    /// Those in our link, and any other that a stream's link has named.
    servers: BTreeSet<String>,
    sender: Sender<(String, Result<Vec<Entry>>)>,
    answers: Receiver<(String, Result<Vec<Entry>>)>,
    by_server: BTreeMap<String, Result<Vec<Entry>>>,
}

impl Lists {
    fn start(link: &StreamUrl) -> Self {
        let (sender, answers) = mpsc::channel();
        let (servers, by_server) = Default::default();
        let mut lists = Self { stream: link.stream, servers, sender, answers, by_server };
        [&link.origin].into_iter().chain(&link.standby).for_each(|it| lists.ask(it.clone()));
        lists
    }

    fn ask(&mut self, server: String) {
        if self.servers.insert(server.clone()) {
            let (sender, directory) = (self.sender.clone(), Directory::of(&self.stream));
            thread::spawn(move || {
                while sender.send((server.clone(), directory.fetch(&server))).is_ok() {
                    thread::sleep(ASKING_INTERVAL);
                }
            });
        }
    }

    /// Each wanted stream's link, label and audience, by its key. `None` if neither server answers.
    fn latest(
        &mut self,
        is_wanted: fn(&Entry) -> bool,
    ) -> Option<BTreeMap<[u8; 32], (StreamUrl, String, f64)>> {
        self.by_server.extend(self.answers.try_iter());
        let mut streams = BTreeMap::new();
        for entry in self.by_server.values().flatten().flatten().filter(|it| is_wanted(it)) {
            let Ok(link) = entry.link.parse::<StreamUrl>() else { continue };
            let label = entry.label.clone().or(link.name.clone()).unwrap_or_default();
            let (.., audience) = streams.entry(link.stream.0).or_insert((link, label, 0.0));
            *audience = entry.audience.max(*audience);
        }
        // Our link may be older than the pair.
        streams.values().filter_map(|(link, ..)| link.standby.clone()).for_each(|it| self.ask(it));
        self.by_server.values().any(Result::is_ok).then_some(streams)
    }

    fn old_link(&self, link: &StreamUrl) -> Option<Warning> {
        let is_linked = |it: &String| *it == link.origin || link.standby.as_ref() == Some(it);
        self.servers.iter().find(|it| !is_linked(it)).map(|it| origin_names::old_link(it))
    }

    fn warning(&self) -> Option<Warning> {
        let faults = self
            .by_server
            .iter()
            .map(|(server, answer)| Some(format!(" {server}: {:#}.", answer.as_ref().err()?)));
        let text =
            format!("No server gives its list of streams.{}", faults.collect::<Option<String>>()?);
        Some(Warning { code: "no_directory", text })
    }
}
