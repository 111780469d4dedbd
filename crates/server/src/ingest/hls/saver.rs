//! The threads that save one track, in order. See journals 3640 and 3780.
//!
//! Viewers are sent only what can still reach them in time. This fetches the rest, so that they
//! never wait for it.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Weak};
use std::thread;

use swarmcast_media::objects::{Label, LabelKind, Object};
use swarmcast_proto::Instant;

use super::allowance::Allowance;
use super::backlog::{Backlog, Listing, MAX_AGE};
use super::download::Downloader;
use super::plan::Plan;
use super::playlist::Entry;
use super::timing::seconds_since;
use super::upstream::Upstream;
use crate::clock;
use crate::log::input::HlsTap;

/// An entry waits in memory for this long while those before it are fetched.
const PATIENCE_S: f64 = 30.0;
/// A backlog is saved no faster than this many times real time, so that the disk can keep up.
const MAX_SPEED: u32 = 20;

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
    pub fn start(plan: &Plan, track: usize, upstream: Upstream, tap: &Arc<HlsTap>) -> Self {
        let places = plan.variants.iter().zip(0..).filter_map(|(variant, input)| {
            let nth = variant.tracks.iter().position(|&it| it == track)?;
            Some(Place { input, track: nth as u8, tracks: variant.tracks.len() as u8 })
        });
        let allowance = Allowance::new(plan.bandwidth_of(track));
        let places = Places(places.collect());
        let mut fetcher = Fetcher { places: places.clone(), upstream, allowance };
        let (turns, queue) = mpsc::channel();
        thread::spawn(move || queue.into_iter().for_each(|turn| fetcher.run(&turn)));
        let (waiting, recent, last) = Default::default();
        let mut worker = Worker { places, turns, waiting, recent, last };
        let (jobs, queue) = mpsc::channel();
        thread::spawn(move || queue.into_iter().for_each(|job| worker.run(job)));
        Self { jobs, tap: Arc::downgrade(tap) }
    }

    /// Saves the newest entry of `listing`, which is `object` if it could be had.
    pub fn save(&self, listing: Listing, object: Option<Object>) {
        if let Some(tap) = self.tap.upgrade() {
            let _ = self.jobs.send(Job { listing, object, came: clock::now(), tap });
        }
    }
}

/// Where a track is in one of the renditions that have it.
#[derive(Clone)]
struct Place {
    input: u8,
    track: u8,
    tracks: u8,
}

#[derive(Clone)]
struct Places(Vec<Place>);

/// Saves what viewers are sent. It never waits for the network.
struct Worker {
    places: Places,
    turns: Sender<Turn>,
    /// Each unfinished [`Turn`] has a share in it.
    waiting: Arc<()>,
    /// The last that viewers were sent, oldest first.
    recent: VecDeque<Label>,
    /// The last entry that it has saved.
    last: Option<Label>,
}

impl Worker {
    fn run(&mut self, job: Job) {
        let mut newest = job.listing.newest();
        let last = self.last.or_else(|| self.last_saved_by_another(&job.tap, &newest));
        let Backlog { gone, entries } =
            last.map(|it| job.listing.backlog_after(&it)).unwrap_or_default();
        let Some(object) = job.object else {
            // It is tried again once a later one shows that the server is back, even if it is our first.
            self.last = last.or_else(|| job.listing.before_newest());
            return self.places.write(&job.tap, newest, None);
        };
        newest.digest = u64::from_be_bytes(object.digest);
        // A stale copy of the playlist must not take us back.
        if self.recent.iter().any(|it| it.is_same_media(&newest)) {
            return;
        }
        self.recent.drain(..self.recent.len().saturating_sub(Label::REMEMBERED - 1));
        self.recent.push_back(newest);
        self.last = Some(newest);
        // They are noted first, in case the origin stops before it has them.
        let missing = gone.into_iter().chain(entries.iter().map(|it| it.0));
        missing.for_each(|label| self.places.write(&job.tap, label, None));
        if entries.is_empty() && Arc::get_mut(&mut self.waiting).is_some() {
            return self.places.write(&job.tap, newest, Some(&object));
        }
        self.places.write(&job.tap, Label { kind: LabelKind::Early, ..newest }, Some(&object));
        let (came, tap, _waiting) = (job.came, job.tap, self.waiting.clone());
        let _ = self.turns.send(Turn { entries, newest, object, came, tap, _waiting });
    }

    /// Where an earlier run or plan stopped, unless that was so long ago as to be another broadcast.
    fn last_saved_by_another(&self, tap: &HlsTap, newest: &Label) -> Option<Label> {
        let place = self.places.0.first()?;
        tap.last_saved(place.input, place.track).filter(|it| it.date + MAX_AGE > newest.date)
    }
}

/// An entry that was saved early, and is saved again after the `entries` before it.
struct Turn {
    entries: Vec<(Label, Entry)>,
    newest: Label,
    object: Object,
    came: Instant,
    tap: Arc<HlsTap>,
    _waiting: Arc<()>,
}

/// Fetches and saves what viewers were not sent.
struct Fetcher {
    places: Places,
    upstream: Upstream,
    allowance: Allowance,
}

impl Fetcher {
    fn run(&mut self, Turn { entries, newest, object, came, tap, .. }: &Turn) {
        let mut downloader = Downloader::new(self.upstream.clone());
        for (label, entry) in entries.iter().take_while(|_| seconds_since(*came) < PATIENCE_S) {
            let limit = self.allowance.available(clock::now(), MAX_AGE / 2);
            let Ok(bytes) = downloader.bytes_of(entry, limit) else { continue };
            self.allowance.spend(bytes.len());
            self.places.write(
                tap,
                *label,
                Some(&downloader.object_of(String::new(), entry, bytes)),
            );
            thread::sleep(entry.duration / MAX_SPEED);
        }
        self.places.write(tap, *newest, Some(object));
    }
}

impl Places {
    fn write(&self, tap: &HlsTap, mut label: Label, object: Option<&Object>) {
        match object {
            Some(object) => label.digest = u64::from_be_bytes(object.digest),
            None => label.kind = LabelKind::Missing,
        }
        let init = object.and_then(|it| it.init.as_ref()).map_or(&[][..], |(_, bytes)| bytes);
        let bytes = object.map_or(&[][..], |it| &it.bytes);
        for &Place { input, track, tracks } in &self.0 {
            tap.save(input, &Label { track, tracks, ..label }, init, bytes);
        }
    }
}
