//! The thread that follows one media playlist.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use swarmcast_media::objects::{Object, Reading};
use swarmcast_proto::Instant;
use url::Url;

use super::allowance::Allowance;
use super::cursor::{Cursor, without_secrets};
use super::download::{Downloader, is_doubtful};
use super::plan::Plan;
use super::playlist::{Entry, Playlist, UnreadLine, Variables};
use super::saver::Saver;
use super::timing::{MAX_POLL_INTERVAL, MIN_POLL_INTERVAL, POLLS_PER_ENTRY};
use super::upstream::{FetchError, Upstream};
use super::{PLAYLIST_TIMEOUT, seconds_since};
use crate::clock;

/// RFC 8216 asks for a new segment every one and a half target durations.
const STALE_TARGETS: f64 = 2.5;
/// A segment's length is checked after this share of its duration. The pacer takes at least 0.8 of it. See journal 7410.
const CHECKED_AFTER: f64 = 0.6;
/// Whatever duration a playlist states.
const LATEST_CHECK: Duration = Duration::from_secs(10);

/// What is wrong with a track.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("its playlist cannot be had: {0}")]
    Playlist(FetchError),
    #[error("its media cannot be had: {0}")]
    Media(FetchError),
    #[error(
        "its media takes longer to download than to play; move the origin nearer to its server"
    )]
    Slow,
    #[error("its playlist has stopped growing; check the packager, and how long caches keep it")]
    Stale,
    #[error("it brings nothing new, and {0}")]
    Unread(UnreadLine),
    #[error("its playlist has ended, so it is not live")]
    Ended,
    #[error("its media's addresses are too long to carry")]
    LongName,
    #[error(
        "a segment was too large to carry, so players take it from the CDN; \
         check the variant's BANDWIDTH, and the advertisements"
    )]
    Oversized,
    #[error("a segment came empty, cut short or unreadable, so players take it from the CDN")]
    Spoilt,
}

/// What a track's thread reports.
pub enum Event {
    Object(Object),
    /// The server's copy of the object with this digest has another length by now.
    Changed([u8; 8]),
    /// The playlist did not follow on from the last.
    Jumped,
    /// The playlist has an unreadable line, of a kind that it has not had before.
    Unread(UnreadLine),
    /// After each look at the playlist: what is wrong, if anything.
    Health(Option<Problem>),
}

pub struct Track {
    number: usize,
    url: Url,
    variables: Variables,
    upstream: Upstream,
    cursor: Cursor,
    allowance: Allowance,
    events: SyncSender<(usize, Event)>,
    /// The playlist as it last was, unless that look failed.
    last: Option<Playlist>,
    grew: Instant,
    /// Whether the last entry was slow or failed. It stands until the next has been tried.
    media_problem: Option<Problem>,
    /// The last whole segment seemed to be all there.
    was_sound: bool,
    /// The kinds of unreadable line that have been reported.
    unread: BTreeSet<String>,
    downloader: Downloader,
    saver: Option<Saver>,
}

impl Track {
    /// Follows one of the plan's tracks until nobody takes its `events`. Returns where to send
    /// a later plan that is like this one, if the track should take its address from that.
    pub fn start(
        plan: &Plan,
        number: usize,
        upstream: Upstream,
        saver: Option<Saver>,
        events: SyncSender<(usize, Event)>,
    ) -> Sender<Plan> {
        let (plans, later_plans) = mpsc::channel();
        let mut track = Self {
            number,
            url: plan.tracks[number].clone(),
            variables: plan.variables.clone(),
            downloader: Downloader::new(upstream.clone()),
            upstream,
            cursor: Cursor::new(&plan.source),
            allowance: Allowance::new(plan.bandwidth_of(number)),
            events,
            last: None,
            grew: clock::now(),
            media_problem: None,
            was_sound: false,
            unread: BTreeSet::new(),
            saver,
        };
        thread::spawn(move || {
            loop {
                later_plans.try_iter().for_each(|plan| track.readdress(plan));
                let (problem, rest) = track.look();
                if !track.send(Event::Health(problem)) {
                    return;
                }
                thread::sleep(rest);
            }
        });
        plans
    }

    fn readdress(&mut self, mut plan: Plan) {
        (self.url, self.variables) = (plan.tracks.swap_remove(self.number), plan.variables);
        self.cursor.readdress(&plan.source);
        self.last = None;
    }

    /// Fetches the playlist and what is new in it. Returns how long to wait before the next look.
    fn look(&mut self) -> (Option<Problem>, Duration) {
        let (url, timeout) = self.next_request();
        self.last = None;
        let playlist = match self.upstream.playlist(&url, &self.variables, timeout) {
            Ok((playlist, _)) => playlist,
            Err(error) => {
                self.saver.iter().for_each(Saver::note_break);
                return (Some(Problem::Playlist(error)), MAX_POLL_INTERVAL);
            }
        };
        if let Some(line) = playlist.unread.clone().filter(|it| self.unread.insert(it.what.clone()))
        {
            self.send(Event::Unread(line));
        }
        let news = self.cursor.advance(clock::now(), &playlist);
        self.saver.iter().for_each(|it| it.list(&playlist, &news));
        // A break among those that were passed over may have changed the initialisation section.
        if news.has_jumped || news.has_skipped {
            self.downloader = Downloader::new(self.upstream.clone());
        }
        if news.has_jumped {
            self.send(Event::Jumped);
        }
        let has_grown = !news.entries.is_empty();
        for (name, entry) in news.entries {
            self.media_problem = self.carry(without_secrets(name), &entry, playlist.target).err();
            self.grew = clock::now();
        }
        self.saver.iter().for_each(Saver::release);
        let is_stale = seconds_since(self.grew) > STALE_TARGETS * playlist.target.as_secs_f64();
        let problem = match playlist.has_ended {
            true => Some(Problem::Ended),
            false if is_stale => {
                Some(playlist.unread.clone().map_or(Problem::Stale, Problem::Unread))
            }
            false => self.media_problem.clone(),
        };
        let interval = playlist.part_target.unwrap_or(playlist.target) / POLLS_PER_ENTRY;
        let rest = match playlist.can_block && has_grown {
            true => Duration::ZERO,
            false => interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
        };
        self.last = Some(playlist).filter(|_| !is_stale);
        (problem, rest)
    }

    /// Asks a server that can to hold the request until the next entry is there.
    fn next_request(&self) -> (Url, Duration) {
        let mut url = self.url.clone();
        let Some(last) = self.last.as_ref().filter(|last| last.can_block && !last.has_ended) else {
            return (url, PLAYLIST_TIMEOUT);
        };
        let (sequence, part) = last.next;
        url.query_pairs_mut().append_pair("_HLS_msn", &sequence.to_string());
        if last.part_target.is_some() {
            url.query_pairs_mut().append_pair("_HLS_part", &part.to_string());
        }
        (url, PLAYLIST_TIMEOUT + last.part_target.unwrap_or(last.target))
    }

    /// Fetches an entry, saves it and sends it. Returns what was amiss, even if it was sent.
    fn carry(&mut self, name: String, entry: &Entry, target: Duration) -> Result<(), Problem> {
        if name.len() > Object::MAX_NAME_BYTES {
            return Err(Problem::LongName);
        }
        let began = clock::now();
        let bytes = self.downloader.bytes_of(entry, self.allowance.available(began, target));
        let is_slow = seconds_since(began) > entry.duration.as_secs_f64();
        let answer = bytes.map(|it| self.downloader.object_of(name, entry, it));
        self.saver.iter().for_each(|it| it.save(entry, answer.as_ref()));
        let object = answer.map_err(|error| match error {
            FetchError::TooLarge => Problem::Oversized,
            other => Problem::Media(other),
        })?;
        self.allowance.spend(object.bytes.len());
        // If they all seem so, it is their playlist that is loose, or we that cannot read them.
        let reading = || Reading::of(object.init_bytes(), &object.bytes);
        let is_sound = entry.part > 0 || !is_doubtful(entry, &object.bytes, reading());
        if std::mem::replace(&mut self.was_sound, is_sound && entry.part == 0) && !is_sound {
            return Err(Problem::Spoilt);
        }
        let (digest, len) = (object.digest, object.bytes.len() as u64);
        self.send(Event::Object(object));
        // A playlist that gives a range has given the length.
        if entry.part == 0 && entry.range.is_none() && len > 0 {
            self.check_length_later(entry, digest, len);
        }
        if is_slow { Err(Problem::Slow) } else { Ok(()) }
    }

    /// A server may list a segment that is still being uploaded, and nothing in an encrypted one shows that.
    fn check_length_later(&self, entry: &Entry, digest: [u8; 8], len: u64) {
        let (upstream, events, number) = (self.upstream.clone(), self.events.clone(), self.number);
        let (url, pause) = (entry.url.clone(), entry.duration.mul_f64(CHECKED_AFTER));
        let save_again = self.saver.as_ref().map(|it| it.on_change(entry.sequence, digest));
        thread::spawn(move || {
            thread::sleep(pause.min(LATEST_CHECK));
            if upstream.has_other_length(&url, len, PLAYLIST_TIMEOUT) {
                save_again.into_iter().for_each(|it| it());
                _ = events.send((number, Event::Changed(digest)));
            }
        });
    }

    fn send(&self, event: Event) -> bool {
        self.events.send((self.number, event)).is_ok()
    }
}
