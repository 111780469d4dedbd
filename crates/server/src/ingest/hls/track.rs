//! The thread that follows one media playlist.

use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use swarmcast_media::objects::Object;
use swarmcast_proto::Instant;
use url::Url;

use super::allowance::Allowance;
use super::cursor::{Cursor, without_secrets};
use super::plan::Plan;
use super::playlist::{Entry, Map, Playlist, Variables};
use super::upstream::{FetchError, Upstream};
use super::{PLAYLIST_TIMEOUT, seconds_since};
use crate::clock;

/// How often a playlist is asked for, unless its server holds requests. Every viewer of the swarm
/// is later by the wait, and a CDN does not notice one client.
const POLLS_PER_ENTRY: u32 = 5;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// RFC 8216 asks for a new segment every one and a half target durations.
const STALE_TARGETS: f64 = 2.5;
/// An entry is given up after twice its duration, or this long if that is longer.
const MIN_MEDIA_TIMEOUT: Duration = Duration::from_secs(2);

/// Real initialisation sections have about 1 kB, or a few with DRM.
const MAX_INIT_BYTES: usize = 16 << 10;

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
    #[error("its playlist has ended, so it is not live")]
    Ended,
    #[error("its media's addresses are too long to carry")]
    LongName,
    #[error(
        "a segment was too large to carry, so players take it from the CDN; \
         check the variant's BANDWIDTH, and the advertisements"
    )]
    Oversized,
}

/// What a track's thread reports.
pub enum Event {
    Object(Object),
    /// The playlist did not follow on from the last.
    Jumped,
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
    /// The last initialisation section, its id, and its bytes, which are empty until they can be had.
    init: Option<(Map, [u8; 8], Vec<u8>)>,
}

impl Track {
    /// Follows one of the plan's tracks until nobody takes its `events`. Returns where to send
    /// a later plan that is like this one, if the track should take its address from that.
    pub fn start(
        plan: &Plan,
        number: usize,
        upstream: Upstream,
        events: SyncSender<(usize, Event)>,
    ) -> Sender<Plan> {
        let (plans, later_plans) = mpsc::channel();
        let mut track = Self {
            number,
            url: plan.tracks[number].clone(),
            variables: plan.variables.clone(),
            upstream,
            cursor: Cursor::new(&plan.source),
            allowance: Allowance::new(plan.bandwidth_of(number)),
            events,
            last: None,
            grew: clock::now(),
            media_problem: None,
            init: None,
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
            Err(error) => return (Some(Problem::Playlist(error)), MAX_POLL_INTERVAL),
        };
        let news = self.cursor.advance(clock::now(), &playlist);
        if news.has_jumped {
            self.init = None;
            self.send(Event::Jumped);
        }
        let has_grown = !news.entries.is_empty();
        for (name, entry) in news.entries {
            self.media_problem = self.fetch(without_secrets(name), &entry, playlist.target).err();
            self.grew = clock::now();
        }
        let is_stale = seconds_since(self.grew) > STALE_TARGETS * playlist.target.as_secs_f64();
        let problem = match playlist.has_ended {
            true => Some(Problem::Ended),
            false if is_stale => Some(Problem::Stale),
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

    fn fetch(&mut self, name: String, entry: &Entry, target: Duration) -> Result<(), Problem> {
        if name.len() > Object::MAX_NAME_BYTES {
            return Err(Problem::LongName);
        }
        let (began, duration) = (clock::now(), entry.duration);
        let timeout = (2 * duration).max(MIN_MEDIA_TIMEOUT);
        let limit = self.allowance.available(began, target);
        let get = || self.upstream.media(&entry.url, entry.range.as_ref(), limit, timeout);
        let bytes = with_retry(get, duration).map_err(|error| match error {
            FetchError::TooLarge => Problem::Oversized,
            other => Problem::Media(other),
        })?;
        self.allowance.spend(bytes.len());
        let is_slow = seconds_since(began) > duration.as_secs_f64();
        let digest = digest_of(&bytes);
        let init = self.init_of(entry, digest);
        self.send(Event::Object(Object { name, digest, duration, bytes, init }));
        if is_slow { Err(Problem::Slow) } else { Ok(()) }
    }

    /// Players fetch their own, so the entry is sent even if this cannot be had.
    /// A section's id is the `digest` of the first entry that has it, which is known in any case.
    fn init_of(&mut self, entry: &Entry, digest: [u8; 8]) -> Option<([u8; 8], Vec<u8>)> {
        let map @ (url, range) = entry.map.as_ref()?;
        self.init.take_if(|(last, ..)| entry.follows_break || last != map);
        let (_, id, bytes) = self.init.get_or_insert_with(|| (map.clone(), digest, Vec::new()));
        if bytes.is_empty() {
            let get =
                || self.upstream.media(url, range.as_ref(), MAX_INIT_BYTES, MIN_MEDIA_TIMEOUT);
            *bytes = with_retry(get, entry.duration).unwrap_or_default();
        }
        Some((*id, bytes.clone()))
    }

    fn send(&self, event: Event) -> bool {
        self.events.send((self.number, event)).is_ok()
    }
}

/// A cache may have the playlist a moment before the media, or have closed our connection.
fn with_retry(
    get: impl Fn() -> Result<Vec<u8>, FetchError>,
    duration: Duration,
) -> Result<Vec<u8>, FetchError> {
    get().or_else(|error| match error {
        FetchError::Status(_) | FetchError::Connection(_) => {
            thread::sleep(MAX_POLL_INTERVAL.min(duration / POLLS_PER_ENTRY));
            get()
        }
        other => Err(other),
    })
}

fn digest_of(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
