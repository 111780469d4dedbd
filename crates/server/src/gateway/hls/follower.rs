//! Copies the index from the origin that broadcasts to the one that stands by, and the newest video of
//! whatever is being watched. Players then find every segment that was listed. See journal 1421.

use std::net::Ipv4Addr;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_node::http_client::probe::{self, Call};
use swarmcast_proto::{Epoch, Generation, GenerationId, Instant, MAX_RENDITIONS, TimeDelta};
use tokio::time::timeout;

use super::index::{Cursor, Index, Piece, Record};
use super::state::State;
use crate::{Egress, clock};

/// A request waits this long for a new piece.
const HOLD: Duration = Duration::from_secs(1);
/// Of each rendition, in one answer.
const MOST_PIECES: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(4);
const RETRY: Duration = Duration::from_millis(250);
/// An answer that takes longer is overdue.
const PROMPT: TimeDelta = TimeDelta::millis(1_800);
/// Longer than it takes to notice that the other origin has gone.
const STALE: TimeDelta = TimeDelta::secs(15);
/// Players have fetched a piece by the time that it is this old.
const FETCHED: Duration = Duration::from_secs(10);
/// What a call costs the caller: its request, and an acknowledgement for so many bytes of the answer.
const CALL_BYTES: usize = 1_000;
const BYTES_PER_ACK_BYTE: usize = 32;

#[derive(Serialize, Deserialize)]
struct News {
    records: Vec<Record>,
    is_watched: [bool; MAX_RENDITIONS],
    date: Duration,
    /// It was only read from the disk, and may be older than the copy.
    #[serde(default)]
    is_stale: bool,
}

#[derive(Clone, Copy)]
struct Contact {
    began: Instant,
    answered: Option<Instant>,
    is_failing: bool,
}

/// It stops following when it is dropped.
pub(super) struct Follower(Arc<Mutex<Contact>>);

impl Follower {
    /// Follows the origin whose `/hls/` is at `site`, a `HOST:PORT` and perhaps a path.
    pub fn start(site: String, state: Arc<State>, egress: Egress) -> Self {
        let contact = Arc::new(Mutex::new(Contact {
            began: clock::now(),
            answered: None,
            is_failing: false,
        }));
        let mut caller = Caller { site, schemes: ["http", "https"], state, egress };
        let (mut for_video, (wanted, pieces)) =
            (caller.clone(), mpsc::sync_channel(MAX_RENDITIONS));
        let owner = Arc::downgrade(&contact);
        thread::spawn(move || while caller.follow_index(&owner, &wanted).is_some() {});
        thread::spawn(move || pieces.iter().for_each(|piece| for_video.copy_video(&piece)));
        Self(contact)
    }

    /// Whether the other origin has only just stopped answering, so that a takeover is likely.
    pub fn is_just_lost(&self) -> bool {
        let Contact { answered, is_failing, .. } = *self.0.lock();
        answered
            .map(|it| clock::now() - it)
            .is_some_and(|ago| (is_failing || ago > PROMPT) && ago < STALE)
    }

    /// Whether the other origin, which was last `heard` then, may have listed much that the copy lacks.
    pub fn is_behind(&self, heard: Instant) -> bool {
        let Contact { began, answered, .. } = *self.0.lock();
        heard - answered.unwrap_or(began) > STALE
    }
}

/// Takes the other origin's index where that goes further than one that was only read from the disk,
/// as when this origin has come back during a break. It blocks, at most until this one lists a piece.
pub(super) fn catch_up((site, egress): (String, Egress), state: &Arc<State>) {
    let mut caller = Caller { site, schemes: ["http", "https"], state: state.clone(), egress };
    while let Some(news) = caller.ask_for_news().or_else(|| caller.ask_for_news())
        && state.index.send_if_modified(|index| {
            let goes_further = !index.is_current && news.date > index.end();
            news.records.into_iter().filter(|_| goes_further).for_each(|it| index.apply(it));
            goes_further
        })
    {}
}

/// Adds to our pieces those that the other origin has of an epoch, from `first` on. It blocks.
pub(super) fn merge_pieces(
    (site, egress): (String, Egress),
    state: &Arc<State>,
    GenerationId { epoch, seq }: GenerationId,
) -> Option<()> {
    let mut caller = Caller { site, schemes: ["http", "https"], state: state.clone(), egress };
    let name = format!("pieces-{}-{}-{}-{seq}", epoch.rendition, epoch.count, epoch.nonce);
    let pieces: Vec<Piece> = serde_json::from_slice(&caller.call(&name)?).ok()?;
    state
        .index
        .send_modify(|index| pieces.into_iter().for_each(|it| index.apply(Record::Unlisted(it))));
    Some(())
}

#[derive(Clone)]
struct Caller {
    site: String,
    /// The port takes both, but a proxy in front of it may not. All that crosses is sealed.
    schemes: [&'static str; 2],
    state: Arc<State>,
    egress: Egress,
}

impl Caller {
    /// Asks once. Returns `None` once its `owner` has gone.
    fn follow_index(
        &mut self,
        owner: &Weak<Mutex<Contact>>,
        wanted: &SyncSender<Piece>,
    ) -> Option<()> {
        let (news, contact) = (self.ask_for_news(), owner.upgrade()?);
        contact.lock().is_failing = news.is_none();
        let Some(News { records, is_watched, date, is_stale }) = news else {
            drop(contact);
            thread::sleep(RETRY);
            return Some(());
        };
        contact.lock().answered = Some(clock::now());
        if is_stale && date <= self.state.index.borrow().end() {
            drop(contact);
            thread::sleep(RETRY);
            return Some(());
        }
        self.state.index.send_modify(|index| {
            for record in records {
                if let Record::Piece(piece) = &record
                    && is_watched.get(usize::from(piece.rendition)) == Some(&true)
                    && piece.end() + FETCHED > date
                {
                    let _ = wanted.try_send(piece.clone());
                }
                index.apply(record);
            }
            index.is_current = index.end() >= date;
        });
        Some(())
    }

    fn ask_for_news(&mut self) -> Option<News> {
        let word = |it: Option<(u64, u64)>| {
            it.map_or(String::new(), |(number, nonce)| format!("{number}_{nonce}"))
        };
        let cursor = self.state.index.borrow().cursor();
        serde_json::from_slice(&self.call(&format!("index-{}", cursor.map(word).join("-")))?).ok()
    }

    fn copy_video(&mut self, piece: &Piece) {
        let name = format!("video-{}-{}", piece.rendition, piece.number());
        let answer = self.call(&name).or_else(|| self.call(&name)).unwrap_or_default();
        let mut rest = &answer[..];
        let generations = std::iter::from_fn(|| {
            let len = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            Generation::from_record(rest.split_off(..len as usize)?, self.state.stream.as_ref()?)
        });
        generations.for_each(|it| self.state.segments.push(&it));
    }

    fn call(&mut self, name: &str) -> Option<Vec<u8>> {
        let (site, secret) = (&self.site, &self.state.secret);
        let url = &format!("{}://{site}/hls/{}/{name}", self.schemes[0], secret.partners_folder());
        let (authorization, body, max_reply_bytes) = (None, Vec::new(), 64 << 20);
        let reply = probe::send(Call {
            method: "GET",
            url,
            authorization,
            body,
            timeout: TIMEOUT,
            max_reply_bytes,
        });
        let sealed = reply.map(|it| it.body).unwrap_or_default();
        let cost = CALL_BYTES + sealed.len() / BYTES_PER_ACK_BYTE;
        self.egress.charge_datagram(clock::now(), (Ipv4Addr::UNSPECIFIED, 0).into(), cost);
        let answer = secret.seal().open(&sealed, name.as_bytes());
        if answer.is_none() {
            self.schemes.reverse();
        }
        answer
    }
}

/// The answer to the other origin's request for the file of this `name`.
pub(super) async fn answer(name: &str, state: &State) -> Option<Vec<u8>> {
    let (mut words, mut answer) = (name.split('-'), Vec::new());
    match words.next()? {
        "index" => {
            let cursor: Cursor = std::array::from_fn(|_| {
                let (number, nonce) = words.next()?.split_once('_')?;
                number.parse().ok().zip(nonce.parse().ok())
            });
            let has_news = |index: &Index| {
                index.records_after(&cursor, 1).iter().any(|it| matches!(it, Record::Piece(_)))
            };
            let _ = timeout(HOLD, state.index.subscribe().wait_for(has_news)).await;
            let index = state.index.borrow();
            let is_watched = state.demand.lock().map(|it| it.is_watched());
            let news = News {
                records: index.records_after(&cursor, MOST_PIECES),
                is_stale: !index.is_current,
                is_watched,
                date: index.end(),
            };
            drop(index);
            serde_json::to_writer(&mut answer, &news).ok()?;
        }
        "pieces" => {
            let mut next = || words.next()?.parse::<u64>().ok();
            let epoch =
                Epoch { rendition: next()?.try_into().ok()?, count: next()?, nonce: next()? };
            let first = GenerationId { epoch, seq: next()?.try_into().ok()? };
            let pieces =
                Vec::from_iter(state.index.borrow().pieces.since(first).take(MOST_PIECES).cloned());
            serde_json::to_writer(&mut answer, &pieces).ok()?;
        }
        "video" => {
            let (rendition, number): (usize, _) =
                (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            let index = state.index.borrow();
            let timeline = index.timelines.get(rendition)?;
            let piece = &timeline.pieces[timeline.place_of(number)?];
            let generations = state.segments.in_memory(piece.epoch(), piece.seqs.clone())?;
            drop(index);
            for record in generations.iter().map(Generation::to_record) {
                answer.extend((record.len() as u32).to_be_bytes());
                answer.extend(record);
            }
        }
        _ => return None,
    }
    state.secret.seal().close(answer, name.as_bytes()).ok()
}
