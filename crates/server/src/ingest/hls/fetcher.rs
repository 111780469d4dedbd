//! The thread that fetches what viewers were not sent of a track, and saves it in the playlist's order.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Duration;

use swarmcast_media::objects::{Label, LabelKind, Object};
use swarmcast_proto::Instant;

use super::allowance::Allowance;
use super::backlog::MAX_AGE;
use super::download::Downloader;
use super::places::Places;
use super::playlist::Entry;
use super::timing::seconds_since;
use super::upstream::{FetchError, Upstream};
use crate::clock;
use crate::log::input::HlsTap;

/// Between one try of what was refused and the next.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An entry is tried for this long, while those after it wait in memory.
const PATIENCE_S: f64 = 30.0;
/// An entry is also given up once this much waits for it.
const MAX_HELD_BYTES: usize = 128 << 20;
/// A backlog is saved no faster than this many times real time, so that the disk can keep up.
const MAX_SPEED: u32 = 20;

/// An entry that is to be saved after all those that were sent before it.
pub struct Turn {
    pub label: Label,
    pub entry: Entry,
    /// If it has been saved early.
    pub object: Option<Object>,
    pub came: Instant,
    pub tap: Arc<HlsTap>,
    pub _waiting: Arc<()>,
}

pub struct Fetcher {
    places: Places,
    upstream: Upstream,
    allowance: Allowance,
    /// When an entry last came.
    served: Instant,
}

impl Fetcher {
    /// Once the sender is dropped, each entry gets one more try.
    pub fn start(places: Places, upstream: Upstream, bandwidth: u32) -> Sender<Turn> {
        let (turns, queue) = mpsc::channel();
        let mut fetcher = Self {
            places,
            upstream,
            allowance: Allowance::new(bandwidth),
            served: Instant::LONG_AGO,
        };
        thread::spawn(move || fetcher.run(&queue));
        turns
    }

    fn run(&mut self, queue: &Receiver<Turn>) {
        while let Ok(first) = queue.recv() {
            let mut turns = vec![first];
            while !turns.is_empty() {
                let end = loop {
                    match queue.try_recv() {
                        Ok(turn) => turns.push(turn),
                        Err(end) => break end,
                    }
                };
                turns = self.try_each(turns, end == TryRecvError::Empty);
                if !turns.is_empty() {
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        }
    }

    /// Returns the first that is to be tried again, and those after it.
    fn try_each(&mut self, turns: Vec<Turn>, may_retry: bool) -> Vec<Turn> {
        let (mut held, mut held_bytes, mut downloader) = (Vec::new(), 0, None);
        for mut turn in turns {
            // A break among those that are passed over may change the initialisation section.
            let last_downloader = downloader.take();
            if turn.object.is_none() {
                if self.is_given_up(&turn) {
                    continue;
                }
                let mut own =
                    last_downloader.unwrap_or_else(|| Downloader::new(self.upstream.clone()));
                match self.fetch(&mut own, &turn.entry) {
                    Ok(object) => (turn.object, downloader) = (Some(object), Some(own)),
                    Err(error) if error == FetchError::TooLarge || !may_retry => continue,
                    Err(_) => {}
                }
            }
            if turn.object.is_some() && held.is_empty() {
                self.save(&turn, turn.label.kind);
            } else if downloader.is_some() {
                self.save(&turn, LabelKind::Early);
            }
            if turn.object.is_none() || !held.is_empty() {
                held_bytes += turn.object.as_ref().map_or(0, |it| it.bytes.len());
                held.push(turn);
            }
            if held_bytes > MAX_HELD_BYTES {
                held.drain(..).for_each(|it| self.save(&it, it.label.kind));
                held_bytes = 0;
            }
        }
        held
    }

    /// A long backlog from a slow server gets more time while it comes, as long as an export can wait for it.
    fn is_given_up(&self, turn: &Turn) -> bool {
        let is_fresh = clock::wall().saturating_sub(turn.label.date) < MAX_AGE;
        let since = if is_fresh { turn.came.max(self.served) } else { turn.came };
        seconds_since(since) >= PATIENCE_S
    }

    fn fetch(&mut self, downloader: &mut Downloader, entry: &Entry) -> Result<Object, FetchError> {
        let limit = self.allowance.available(clock::now(), MAX_AGE / 2);
        let bytes = downloader.bytes_of(entry, limit)?;
        self.allowance.spend(bytes.len());
        self.served = clock::now();
        Ok(downloader.object_of(String::new(), entry, bytes))
    }

    fn save(&self, Turn { label, entry, object, tap, .. }: &Turn, kind: LabelKind) {
        if let Some(object) = object {
            self.places.write(tap, Label { kind, ..*label }, Some(object));
            thread::sleep(entry.duration / MAX_SPEED);
        }
    }
}
