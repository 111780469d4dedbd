//! Saves one track: at once what viewers are sent, and from a thread of its own all the rest, so that
//! they never wait for it. Nothing is put in order here, which is left to `export`. See journal 4100.

use std::sync::{Arc, Weak};
use std::thread;

use parking_lot::Mutex;
use swarmcast_media::objects::Object;

use super::allowance::Allowance;
use super::cursor::News;
use super::download::Downloader;
use super::places::Places;
use super::plan::Plan;
use super::playlist::{Entry, Playlist};
use super::timing::MIN_POLL_INTERVAL;
use super::upstream::{FetchError, Upstream};
use super::wants::{MAX_AGE, Saving, Want, Wants};
use crate::clock;
use crate::log::input::HlsTap;

/// A backlog is saved no faster than this many times real time, so that the disk can keep up.
const MAX_SPEED: u32 = 20;

/// Once this is dropped, its thread fetches what is due, and ends.
pub struct Saver {
    wants: Arc<Mutex<Wants>>,
    places: Places,
    tap: Weak<HlsTap>,
}

impl Saver {
    /// The sessions of the `tap` stay open until its thread ends.
    pub fn start(plan: &Plan, track: usize, upstream: Upstream, tap: &Arc<HlsTap>) -> Self {
        let wants = Arc::new(Mutex::new(Wants::new(clock::wall(), clock::now())));
        let places = Places::of(plan, track);
        let saver = Self { wants: wants.clone(), places: places.clone(), tap: Arc::downgrade(tap) };
        let (tap, allowance) = (tap.clone(), Allowance::new(plan.bandwidth_of(track)));
        thread::spawn(move || {
            fetch_the_rest(&wants, &upstream, allowance, |it| places.write(&tap, it))
        });
        saver
    }

    /// The playlist could not be had.
    pub fn note_break(&self) {
        self.wants.lock().note_break();
    }

    /// The track is about to fetch the `news` in this `playlist`.
    pub fn list(&self, playlist: &Playlist, news: &News) {
        self.wants.lock().list(clock::now(), playlist, news);
    }

    /// Takes the answer for an entry of that news.
    pub fn save(&self, entry: &Entry, answer: Result<&Object, &FetchError>) {
        let saving = self.wants.lock().take(clock::now(), entry, answer);
        if let Some((saving, tap)) = saving.zip(self.tap.upgrade()) {
            self.places.write(&tap, saving);
        }
    }

    /// What to call if the segment that came with this `digest` turns out to have changed.
    pub fn on_change(&self, sequence: u64, digest: [u8; 8]) -> impl FnOnce() + Send + use<> {
        let wants = Arc::downgrade(&self.wants);
        move || _ = wants.upgrade().map(|it| it.lock().note_change(clock::now(), sequence, digest))
    }

    /// It has finished with that news.
    pub fn release(&self) {
        self.wants.lock().release(clock::now());
    }
}

fn fetch_the_rest(
    wants: &Arc<Mutex<Wants>>,
    upstream: &Upstream,
    mut allowance: Allowance,
    write: impl Fn(Saving<'_>),
) {
    let (mut downloader, mut expected) = (Downloader::new(upstream.clone()), None);
    let mut ended = None;
    loop {
        if Arc::strong_count(wants) == 1 {
            ended.get_or_insert_with(clock::now);
        }
        let next = wants.lock().next(ended.unwrap_or_else(clock::now));
        let Some(Want { listing, entry, joined_parts }) = next else {
            if ended.is_some() {
                return;
            }
            thread::sleep(MIN_POLL_INTERVAL);
            continue;
        };
        // A break among those that are passed over may change the initialisation section.
        if expected.replace((listing, entry.sequence.wrapping_add(1)))
            != Some((listing, entry.sequence))
        {
            downloader = Downloader::new(upstream.clone());
        }
        let limit = allowance.available(clock::now(), MAX_AGE / 2);
        let bytes = match joined_parts {
            Some(likely) => downloader.bytes_if_not(likely, &entry, limit),
            None => downloader.bytes_of(&entry, limit),
        };
        let answer = bytes.map(|it| downloader.object_of(String::new(), &entry, it));
        allowance.spend(answer.as_ref().map_or(0, |it| it.bytes.len()));
        let mut wants = wants.lock();
        let saving =
            wants.is_current(listing).then(|| wants.take(clock::now(), &entry, answer.as_ref()));
        drop(wants);
        saving.flatten().into_iter().for_each(&write);
        thread::sleep(entry.duration / MAX_SPEED);
    }
}
