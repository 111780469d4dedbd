//! The threads that save one track, in order. See journals 3640, 3780 and 3784.
//!
//! Viewers are sent only what can still reach them in time. This fetches the rest, so that they
//! never wait for it.

use std::collections::VecDeque;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use swarmcast_media::objects::{Label, LabelKind, Object};
use swarmcast_proto::Instant;

use super::backlog::{Backlog, Listing, MAX_AGE};
use super::download::{Downloader, digest_of};
use super::fetcher::{Fetcher, RETRY_INTERVAL, Turn};
use super::places::Places;
use super::plan::{Packager, Plan};
use super::playlist::Entry;
use super::timing::seconds_since;
use super::upstream::{FetchError, Upstream};
use crate::clock;
use crate::log::input::{HlsTap, Progress};

/// A track that brings no entry for this many times the length of its last has stopped.
const IDLE_ENTRIES: u32 = 2;
/// Two listings of a steady playlist date an entry no further apart than its length and this.
const MAX_DATING_ERROR: Duration = Duration::from_secs(2);

/// An entry that a track has tried to fetch.
struct Job {
    listing: Listing,
    object: Option<Object>,
    came: Instant,
    /// The sessions stay open while any job has this.
    tap: Arc<HlsTap>,
}

/// A track's side of the threads, which end once this is dropped.
pub struct Saver {
    jobs: Sender<Job>,
    tap: Weak<HlsTap>,
}

impl Saver {
    pub fn start(
        plan: &Plan,
        packager: Packager,
        track: usize,
        upstream: Upstream,
        tap: &Arc<HlsTap>,
    ) -> Self {
        let places = Places::of(plan, track);
        let turns = Fetcher::start(places.clone(), upstream.clone(), plan.bandwidth_of(track));
        let (waiting, recent, last, refused, probe) = Default::default();
        let mut worker =
            Worker { places, packager, upstream, turns, waiting, recent, last, refused, probe };
        let (jobs, queue) = mpsc::channel();
        thread::spawn(move || {
            loop {
                match queue.recv_timeout(RETRY_INTERVAL) {
                    Ok(job) => worker.run(job),
                    Err(RecvTimeoutError::Timeout) => worker.retry_refused(),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        Self { jobs, tap: Arc::downgrade(tap) }
    }

    /// Saves the newest entry of `listing`, which is `object` if it could be had.
    pub fn save(&self, listing: Listing, object: Option<Object>) {
        if let Some(tap) = self.tap.upgrade() {
            let _ = self.jobs.send(Job { listing, object, came: clock::now(), tap });
        }
    }
}

/// Saves what viewers are sent. It waits for the network only in [`Worker::has_restarted`].
struct Worker {
    places: Places,
    packager: Packager,
    upstream: Upstream,
    turns: Sender<Turn>,
    /// Each unfinished [`Turn`] has a share in it.
    waiting: Arc<()>,
    /// The last that viewers were sent, oldest first.
    recent: VecDeque<Label>,
    /// The last entry that it has saved or given a turn, or else its first, which is missing.
    last: Option<Label>,
    /// The newest job, if that had no object.
    refused: Option<Job>,
    /// Asks whether the server has that job's entries now.
    probe: Option<JoinHandle<bool>>,
}

impl Worker {
    fn run(&mut self, mut job: Job) {
        let mut newest = job.listing.newest();
        let is_first = self.last.is_none();
        self.last = self.last.or_else(|| self.last_saved_by_another(&job.tap, &newest));
        if self.recent.is_empty()
            && self.packager == Packager::Same
            && self.last.is_some_and(|it| job.listing.is_other_rendition_of(&it))
        {
            return;
        }
        let Some(object) = job.object.take() else { return self.refuse(job, is_first) };
        newest.digest = u64::from_be_bytes(object.digest);
        // A stale copy of the playlist must not take us back.
        if self.recent.iter().any(|it| it.is_same_media(&newest)) {
            return;
        }
        if self.has_restarted(&job.listing) {
            self.forget_numbers(&job);
        }
        (self.refused, self.probe) = (None, None);
        let backlog = self.note_backlog(&job);
        self.recent.drain(..self.recent.len().saturating_sub(Label::REMEMBERED - 1));
        self.recent.push_back(newest);
        self.last = Some(newest);
        if backlog.is_empty() && Arc::get_mut(&mut self.waiting).is_some() {
            return self.places.write(&job.tap, newest, Some(&object));
        }
        self.places.write(&job.tap, Label { kind: LabelKind::Early, ..newest }, Some(&object));
        self.queue(&job, backlog, Some(object));
    }

    /// Whether the packager has started again since the last entry. It may use the same names, and
    /// then only the bytes tell that from a pause in a young playlist.
    fn has_restarted(&self, listing: &Listing) -> bool {
        let Some(last) = self.last.filter(|it| it.digest != 0 && it.kind != LabelKind::Missing)
        else {
            return false;
        };
        let Some((label, entry)) = listing.namesake_of(&last) else {
            return listing.is_all_newer_than(&last);
        };
        let fetch = || Downloader::new(self.upstream.clone()).bytes_of(entry, Object::MAX_BYTES);
        listing.oldest().sequence <= 1
            && label.date > last.date + entry.duration + MAX_DATING_ERROR
            && fetch().is_ok_and(|it| u64::from_be_bytes(digest_of(&it)) != last.digest)
    }

    /// From now on only the dates say what is new. `export` must not wait for an earlier run's backlog.
    fn forget_numbers(&mut self, job: &Job) {
        self.last = self.last.map(|it| Label { sequence: u64::MAX, digest: 0, ..it });
        if self.recent.is_empty() {
            let first =
                self.backlog_of(job).entries.first().map_or(job.listing.newest(), |it| it.0);
            self.places.write(&job.tap, Label { digest: Label::RENUMBERED, ..first }, None);
        }
    }

    /// The entry is tried again once the server is back.
    fn refuse(&mut self, job: Job, is_first: bool) {
        let newest = job.listing.newest();
        let is_newest = |it: &Label| (it.sequence, it.name) == (newest.sequence, newest.name);
        if self.last.is_some_and(|it| it.kind != LabelKind::Missing && is_newest(&it)) {
            return;
        }
        // A session's first label shows `export` whether it goes on from the last.
        if is_first {
            if self.has_restarted(&job.listing) {
                self.forget_numbers(&job);
            }
            self.note_backlog(&job);
        }
        self.places.write(&job.tap, newest, None);
        self.last.get_or_insert(Label { kind: LabelKind::Missing, ..newest });
        (self.refused, self.probe) = (Some(job), None);
    }

    /// If the playlist has stopped, no later entry will show that the server is back.
    fn retry_refused(&mut self) {
        self.refused.take_if(|it| seconds_since(it.came) > MAX_AGE.as_secs_f64());
        let Some(job) = &self.refused else { return };
        let is_back =
            self.probe.take_if(|it| it.is_finished()).is_some_and(|it| it.join().unwrap_or(false));
        let idle: Duration = IDLE_ENTRIES * job.listing.newest_entry().duration;
        if is_back {
            let mut job = self.refused.take().expect("it was just seen");
            let backlog = self.note_backlog(&job);
            (self.last, job.came) = (Some(job.listing.newest()), clock::now());
            self.queue(&job, backlog, None);
        } else if self.probe.is_none() && seconds_since(job.came) > idle.as_secs_f64() {
            let before = self.backlog_of(job).entries.pop().map(|it| it.1);
            let mut entries = [job.listing.newest_entry().clone()].into_iter().chain(before);
            let downloader = Downloader::new(self.upstream.clone());
            let is_served =
                move |it| matches!(downloader.bytes_of(&it, 0), Ok(_) | Err(FetchError::TooLarge));
            self.probe = Some(thread::spawn(move || entries.any(is_served)));
        }
    }

    fn backlog_of(&self, job: &Job) -> Backlog {
        let is_foreign = self.packager == Packager::Other && self.recent.is_empty();
        self.last.map(|it| job.listing.backlog_after(&it, is_foreign)).unwrap_or_default()
    }

    /// Notes what is lacking before a job's entry, in case the origin stops before it has that.
    fn note_backlog(&self, job: &Job) -> Vec<(Label, Entry)> {
        let Backlog { gone, entries } = self.backlog_of(job);
        let missing = gone.into_iter().chain(entries.iter().map(|it| it.0));
        missing.for_each(|label| self.places.write(&job.tap, label, None));
        entries
    }

    /// Gives the `backlog` its turns, and then the job's own entry.
    fn queue(&self, job: &Job, backlog: Vec<(Label, Entry)>, object: Option<Object>) {
        let newest = (job.listing.newest(), job.listing.newest_entry().clone());
        let all = backlog.into_iter().map(|it| (it, None)).chain([(newest, object)]);
        for ((label, entry), object) in all {
            let (came, tap, _waiting) = (job.came, job.tap.clone(), self.waiting.clone());
            let _ = self.turns.send(Turn { label, entry, object, came, tap, _waiting });
        }
    }

    /// Where an earlier run or plan stopped, unless that was so long ago as to be another broadcast.
    fn last_saved_by_another(&self, tap: &HlsTap, newest: &Label) -> Option<Label> {
        let (input, track) = self.places.first()?;
        let Progress { last, date } = tap.progress(input, track)?;
        (date + MAX_AGE > newest.date).then_some(last)
    }
}
