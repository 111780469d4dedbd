//! Copies the index from the origin that broadcasts to the one that stands by, and the newest video of
//! whatever is being watched. Players then find every segment that was listed. See journal 1421.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_node::http_client::Poller;
use swarmcast_node::http_client::probe::Call;
use swarmcast_proto::{Epoch, Generation, GenerationId, Instant, MAX_RENDITIONS};
use tokio::time::timeout;

use super::contact::Contact;
use super::edges::Route;
use super::edition::Edition;
use super::handover::avoid_numbers;
use super::index::{Cursor, Index, Piece, Record};
use super::state::State;
use crate::{Egress, clock};

/// A request waits this long for a new piece.
const HOLD: Duration = Duration::from_secs(1);
/// Of each rendition, in one answer.
const MOST_PIECES: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(4);
const RETRY: Duration = Duration::from_millis(250);
/// Players have fetched a piece by the time that it is this old.
const FETCHED: Duration = Duration::from_secs(10);
/// How often and how long to wait for a piece's video, before saying that the piece is here.
const VIDEO_WAITS: (usize, Duration) = (80, Duration::from_millis(10));
/// Ends the name of a request that is not to be held.
const AT_ONCE: &str = "-now";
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
    #[serde(default)]
    edition: Edition,
    /// The edges that have asked there lately.
    edges: Option<Vec<IpAddr>>,
}

/// It stops following when it is dropped.
pub(super) struct Follower(Arc<Mutex<Contact>>);

impl Follower {
    /// Follows the origin whose `/hls/` is at `site`, a `HOST:PORT` and perhaps a path.
    pub fn start(site: String, state: Arc<State>, egress: Egress) -> Self {
        let contact = Arc::new(Mutex::new(Contact::new(clock::now())));
        let [mut caller, mut for_video] =
            [(); 2].map(|()| Caller::new((site.clone(), egress.clone()), &state));
        let (wanted, pieces) = mpsc::sync_channel(MAX_RENDITIONS);
        let [owner, of_video] = [(); 2].map(|()| Arc::downgrade(&contact));
        thread::spawn(move || while caller.follow_index(&owner, &wanted).is_some() {});
        thread::spawn(move || while for_video.follow_video(&of_video, &pieces).is_some() {});
        Self(contact)
    }

    /// Whether the other origin is about to hear which numbers players have had here.
    pub fn is_calling_first(&self) -> bool {
        self.0.lock().is_calling_first(clock::now())
    }

    /// Whether the other origin had players when it last answered.
    pub fn has_players(&self) -> bool {
        self.0.lock().has_players
    }

    /// See [`Contact::is_lost`].
    pub fn is_lost(&self) -> bool {
        self.0.lock().is_lost(clock::now())
    }

    /// See [`Contact::note_heartbeats`].
    pub fn note_heartbeats(&self, has_input: Option<bool>, have_trackers_lost_it: bool) {
        self.0.lock().note_heartbeats(has_input, have_trackers_lost_it);
    }

    /// See [`Contact::is_behind`].
    pub fn is_behind(&self, heard: Instant) -> bool {
        self.0.lock().is_behind(heard)
    }
}

/// Takes the other origin's index where that goes further than one that was only read from the disk,
/// as when this origin has come back during a break. It blocks, at most until this one lists a piece.
pub(super) fn catch_up(partner: (String, Egress), state: &Arc<State>) {
    let mut caller = Caller::new(partner, state);
    while let Some(news) = caller.ask_for_news(AT_ONCE).or_else(|| caller.ask_for_news(AT_ONCE))
        && state.index.send_if_modified(|index| {
            let goes_further = !index.is_current && news.date > index.end();
            news.records.into_iter().filter(|_| goes_further).for_each(|it| index.apply(it));
            let is_confirmed = !index.is_current && !news.is_stale && news.date == index.end();
            if goes_further || is_confirmed {
                (index.edition, index.is_current) = (news.edition, is_confirmed);
            }
            goes_further || is_confirmed
        })
    {}
}

/// Adds to our pieces those that the other origin has of an epoch, from `first` on. It blocks.
pub(super) fn merge_pieces(
    partner: (String, Egress),
    state: &Arc<State>,
    GenerationId { epoch, seq }: GenerationId,
) -> Option<()> {
    let mut caller = Caller::new(partner, state);
    let name = format!("pieces-{}-{}-{}-{seq}", epoch.rendition, epoch.count, epoch.nonce);
    let pieces: Vec<Piece> = serde_json::from_slice(&caller.call(&name)?).ok()?;
    state
        .index
        .send_modify(|index| pieces.into_iter().for_each(|it| index.apply(Record::Unlisted(it))));
    Some(())
}

struct Caller {
    site: String,
    /// The port takes both, but a proxy in front of it may not. All that crosses is sealed.
    schemes: [&'static str; 2],
    state: Arc<State>,
    egress: Egress,
    poller: Poller,
    /// The last call found nothing listening.
    was_refused: bool,
}

impl Caller {
    fn new((site, egress): (String, Egress), state: &Arc<State>) -> Self {
        Self {
            site,
            schemes: ["http", "https"],
            state: state.clone(),
            egress,
            poller: Poller::default(),
            was_refused: false,
        }
    }

    /// Asks once. Returns `None` once its `owner` has gone.
    fn follow_index(
        &mut self,
        owner: &Weak<Mutex<Contact>>,
        wanted: &SyncSender<Piece>,
    ) -> Option<()> {
        let called = clock::now();
        let (news, contact) = (self.ask_for_news(""), owner.upgrade()?);
        let Some(News { records, is_watched, date, is_stale, edition, edges }) = news else {
            contact.lock().note_failure(called, self.was_refused);
            drop(contact);
            thread::sleep(RETRY);
            return Some(());
        };
        contact.lock().note_answer(clock::now());
        contact.lock().has_players = is_watched.contains(&true);
        edges.inspect(|it| self.note_edges(it));
        if is_stale && date <= self.state.index.borrow().end() {
            drop(contact);
            thread::sleep(RETRY);
            return Some(());
        }
        let mut awaited = Vec::new();
        self.state.index.send_modify(|index| {
            index.edition = edition;
            for record in records {
                if let Record::Piece(piece) = &record
                    && is_watched.get(usize::from(piece.rendition)) == Some(&true)
                    && piece.end() + FETCHED > date
                {
                    let _ = wanted.try_send(piece.clone());
                    awaited.push((piece.epoch(), piece.seqs.clone()));
                }
                index.apply(record);
            }
            index.is_current = index.end() >= date;
        });
        // The next call lets the other origin list them.
        let has_video = || {
            awaited
                .iter()
                .all(|(epoch, seqs)| self.state.segments.in_memory(*epoch, seqs.clone()).is_some())
        };
        (0..VIDEO_WAITS.0).take_while(|_| !has_video()).for_each(|_| thread::sleep(VIDEO_WAITS.1));
        Some(())
    }

    fn ask_for_news(&mut self, ending: &str) -> Option<News> {
        let cursor = write_cursor(self.state.index.borrow().cursor());
        let served = write_cursor(self.state.handover.lock().served);
        serde_json::from_slice(&self.call(&format!("index-{cursor}-{served}{ending}"))?).ok()
    }

    /// Copies the next generations as they are made, or failing that one of the `wanted` pieces.
    /// Returns `None` once its `owner` has gone.
    fn follow_video(
        &mut self,
        owner: &Weak<Mutex<Contact>>,
        wanted: &Receiver<Piece>,
    ) -> Option<()> {
        let newest = self.state.segments.newest().map(|it| it.map(numbers_of));
        let answer = self.call(&format!("newest-{}", write_cursor(newest)));
        let piece = wanted.recv_timeout(if answer.is_some() { Duration::ZERO } else { RETRY });
        let answer = answer.or_else(|| {
            let name = piece.map(|it| format!("video-{}-{}", it.rendition, it.number())).ok()?;
            self.call(&name).or_else(|| self.call(&name))
        });
        // After a takeover it would come between this origin's own generations.
        owner.upgrade().map(|_| self.keep_video(&answer.unwrap_or_default()))
    }

    fn keep_video(&self, mut rest: &[u8]) {
        let generations = std::iter::from_fn(|| {
            let len = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            Generation::from_record(rest.split_off(..len as usize)?, self.state.stream.as_ref()?)
        });
        generations.for_each(|it| self.state.segments.push(&it));
    }

    fn folder(&self) -> String {
        format!("{}://{}/hls/{}", self.schemes[0], self.site, self.state.secret.partners_folder())
    }

    /// The other origin has answered, and has lately `heard` these edges.
    fn note_edges(&self, heard: &[IpAddr]) {
        let (edges, url) = (&mut *self.state.edges.lock(), self.folder());
        edges.note_news(clock::now(), heard);
        if edges.route.as_ref().is_none_or(|it| it.url != url) {
            let (egress, pool) = (self.egress.clone(), Default::default());
            edges.route = Some(Arc::new(Route { url, egress, pool }));
        }
    }

    fn call(&mut self, name: &str) -> Option<Vec<u8>> {
        let url = format!("{}/{name}", self.folder());
        let reply = self.poller.send(call_to(&url, TIMEOUT));
        self.was_refused = matches!(&reply, Err(it) if it.kind() == ErrorKind::ConnectionRefused);
        let sealed = reply.map(|it| it.body).unwrap_or_default();
        charge(&self.egress, name, &sealed);
        let answer = self.state.secret.seal().open(&sealed, name.as_bytes());
        if answer.is_none() {
            self.schemes.reverse();
        }
        answer
    }
}

pub(super) fn call_to(url: &str, timeout: Duration) -> Call<'_> {
    let (authorization, body, max_reply_bytes) = (None, Vec::new(), 64 << 20);
    Call { method: "GET", url, authorization, body, timeout, max_reply_bytes }
}

/// Pays for asking for the file of this `name`, and for taking its `answer`.
pub(super) fn charge(egress: &Egress, name: &str, answer: &[u8]) {
    let cost = CALL_BYTES + name.len() + answer.len() / BYTES_PER_ACK_BYTE;
    egress.charge_datagram(clock::now(), (Ipv4Addr::UNSPECIFIED, 0).into(), cost);
}

/// The answer to the other origin's request for the file of this `name`.
pub(super) async fn answer(name: &str, state: &State) -> Option<Vec<u8>> {
    let (mut words, mut answer) = (name.split('-'), Vec::new());
    match words.next()? {
        "index" => {
            let [cursor, served] = [(); 2].map(|()| read_cursor(&mut words));
            state.index.send_if_modified(|index| {
                index.is_current && avoid_numbers(index, &served, clock::wall())
            });
            let has_news = |index: &Index| {
                index.records_after(&cursor, 1).iter().any(|it| matches!(it, Record::Piece(_)))
            };
            if !name.ends_with(AT_ONCE) {
                state.handover.lock().note_follower(clock::now(), cursor);
                let _ = timeout(HOLD, state.index.subscribe().wait_for(has_news)).await;
            }
            let index = state.index.borrow();
            let is_watched = state.demand.lock().map(|it| it.is_watched());
            let news = News {
                records: index.records_after(&cursor, MOST_PIECES),
                is_stale: !index.is_current,
                is_watched,
                date: index.end(),
                edition: index.edition,
                edges: Some(state.edges.lock().heard(clock::now())),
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
            answer = write_generations(&generations);
        }
        "newest" => {
            let (cursor, mut pushes) = (read_cursor(&mut words), state.segments.pushes.subscribe());
            let lacked = || {
                let demand = *state.demand.lock();
                let watched = (0..MAX_RENDITIONS).filter(|&it| demand[it].is_watched());
                Vec::from_iter(watched.flat_map(|it| {
                    state.segments.lacked(it, |id| Some(numbers_of(id)) == cursor[it])
                }))
            };
            let news = async { while lacked().is_empty() && pushes.changed().await.is_ok() {} };
            let _ = timeout(HOLD, news).await;
            answer = write_generations(&lacked());
        }
        _ => return None,
    }
    state.secret.seal().close(answer, name.as_bytes()).ok()
}

/// A generation as it is in a [`Cursor`].
fn numbers_of(id: GenerationId) -> (u64, u64) {
    (id.seq.into(), id.epoch.nonce)
}

fn write_cursor(cursor: Cursor) -> String {
    cursor.map(|it| it.map_or(String::new(), write_place)).join("-")
}

fn read_cursor<'a>(words: &mut impl Iterator<Item = &'a str>) -> Cursor {
    std::array::from_fn(|_| read_place(words.next()?))
}

/// One rendition's part of a [`Cursor`].
pub(super) fn read_place(word: &str) -> Option<(u64, u64)> {
    let (number, mark) = word.split_once('_')?;
    number.parse().ok().zip(mark.parse().ok())
}

pub(super) fn write_place((number, mark): (u64, u64)) -> String {
    format!("{number}_{mark}")
}

fn write_generations(generations: &[Generation]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for record in generations.iter().map(Generation::to_record) {
        bytes.extend((record.len() as u32).to_be_bytes());
        bytes.extend(record);
    }
    bytes
}
