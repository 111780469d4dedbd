//! Each origin's log holds only what it signed. So each copies the rest of the window from the other,
//! and the first half can still be watched when the machine that sent it is gone. See journal 1442.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_node::http_client::Poller;
use swarmcast_node::http_client::probe::{self, Call};
use swarmcast_proto::{Epoch, GenerationId, Instant, Manifest, Rate, SigningKey, TimeDelta};

use super::budget::RewindBudget;
use super::name::{parse_id, spell};
use super::{Paced, Refusal};
use crate::log::{Archive, Copies};
use crate::on_demand::OnDemand;
use crate::{Egress, Seal, clock};

/// About one generation. Whatever has not been copied is lost with the machine that has it. See journal 1500.
const POLL_INTERVAL: Duration = Duration::from_millis(150);
/// Once no call has brought anything for [`QUIET_TIME`].
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const QUIET_TIME: TimeDelta = TimeDelta::secs(10);
/// A copy that is no further behind than this goes ahead of viewers, who can be served later.
const URGENT_AGE: TimeDelta = TimeDelta::secs(30);
/// An origin that has more is waited for this long after it last said so, since one call may fail.
const PATIENCE: TimeDelta = TimeDelta::secs(6);
/// And this long before a viewer is taken past what may be missing.
const GAP_PATIENCE: TimeDelta = TimeDelta::secs(60);
const INDEXING_TIME: TimeDelta = TimeDelta::secs(1);
/// Later than any date.
const NEVER: TimeDelta = TimeDelta::secs(1 << 38);
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 8 << 20;
/// A request names only the newest so many epochs, to fit in a proxy's 8 kB, and asks for nothing older.
const MOST_EPOCHS: usize = 80;
/// What a call costs the caller beside its request, and its acknowledgements as a share of the reply.
const CALL_BYTES: usize = 400;
const ACKS_PER_BYTE: f64 = 0.03;

#[derive(Clone)]
pub struct Mirror(Arc<Shared>);

struct Shared {
    /// Plain HTTP, and then whatever viewers would use. All that crosses is sealed.
    urls: Vec<String>,
    seal: Seal,
    archive: Archive,
    budget: RewindBudget,
    egress: Egress,
    progress: Mutex<Progress>,
    /// When the other origin last took new video from here, and the rate of all its renditions.
    copied_from_here: Mutex<Option<(Instant, Rate)>>,
    thread: OnDemand,
}

/// How the copy here stands.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The first call has ended, one way or the other.
    pub has_asked: bool,
    /// When the other origin last answered, it had nothing that is not stored here.
    pub is_whole: bool,
    /// The disk has no room for the copy, or has failed to take it.
    pub is_failing: bool,
    /// When the other origin was last known to have more, unless that has been copied since.
    had_more: Option<Instant>,
}

impl Progress {
    /// Whether the other origin seems to be there, and to have more than has been copied so far.
    pub fn is_behind(self) -> bool {
        self.had_more.is_some_and(|at| clock::now() - at < PATIENCE)
    }

    /// Whether the other origin had more not long ago, though it may be paused or restarting.
    pub fn may_lack_runs(self) -> bool {
        self.had_more.is_some_and(|at| clock::now() - at < GAP_PATIENCE)
    }

    fn note(&mut self, outcome: &Outcome) {
        let has_asked = std::mem::replace(&mut self.has_asked, true);
        let has_more = match *outcome {
            Outcome::Copied { has_more, .. } => has_more,
            Outcome::NotStored => true,
            Outcome::NoRoom => false,
            // It is reading its log. A proxy may say the same for a dead origin, so this counts only once.
            Outcome::Busy if !has_asked => true,
            Outcome::Busy | Outcome::NoAnswer => return,
        };
        self.had_more = has_more.then(clock::now);
        self.is_failing = matches!(outcome, Outcome::NotStored | Outcome::NoRoom);
        self.is_whole = !has_more && !self.is_failing;
    }
}

impl Mirror {
    pub fn new(
        (server, path): (String, String),
        key: &SigningKey,
        archive: Archive,
        (budget, egress): (RewindBudget, Egress),
    ) -> Self {
        budget.expect_partner();
        let servers = [format!("http://{server}"), probe::origin_url(&server)];
        let mut urls = Vec::from(servers.map(|server| format!("{server}{path}/rewind/copy")));
        urls.dedup();
        let seal = Seal(blake3::derive_key("swarmcast copies", &key.sign(b"copies")));
        let (progress, copied_from_here, thread) = Default::default();
        Self(Arc::new(Shared {
            urls,
            seal,
            archive,
            budget,
            egress,
            progress,
            copied_from_here,
            thread,
        }))
    }

    pub fn keep_running(&self) {
        let shared = Arc::downgrade(&self.0);
        self.0.thread.want("mirror", move || run(&shared));
    }

    pub fn progress(&self) -> Progress {
        *self.0.progress.lock()
    }

    /// The rate at which the other origin is copying new video from here.
    pub fn outgoing_rate(&self) -> Rate {
        let copied =
            self.0.copied_from_here.lock().filter(|&(at, _)| clock::now() - at < QUIET_TIME);
        copied.map_or(Rate::ZERO, |(_, rate)| rate)
    }

    /// The reply is a byte that says whether there is more, what old video has of the edge here in bytes a
    /// second, and then records, each after its length. With it comes whether the cap has room kept for it.
    pub fn answer(&self, query: &str) -> Result<(Paced, bool), Refusal> {
        let Shared { seal, archive, budget, .. } = &*self.0;
        let sealed = hex::decode(query).map_err(|_| Refusal::Malformed)?;
        let request = seal.open(&sealed, b"request").and_then(|it| Held::parse(&it));
        let held = request.ok_or(Refusal::Malformed)?;
        if !archive.is_loaded() {
            return Err(Refusal::Busy);
        }
        let (wanted, bytes, has_more) = held.lacks(archive, budget.copy_bytes());
        let is_urgent = bytes > 0 && are_recent(archive, &wanted);
        let is_promised = is_urgent && budget.keeps_room_for_copies();
        if is_urgent {
            let rate = archive.index().renditions().map(|(_, rate, _)| rate).sum();
            *self.0.copied_from_here.lock() = Some((clock::now(), rate));
        }
        let wait = match bytes {
            0 => Some(TimeDelta::ZERO),
            _ if is_urgent => budget.pace_ahead(clock::now(), bytes),
            _ => budget.pace(clock::now(), bytes),
        };
        let wait = wait.ok_or(Refusal::Busy)?;
        if !is_promised {
            budget.note_copy(bytes);
        }
        let mut reply = vec![has_more.into()];
        reply.extend(budget.taken(clock::now()).as_bytes_per_sec().to_be_bytes());
        for record in wanted.into_iter().flat_map(|id| archive.read_records(id, 1)).flatten() {
            reply.extend((record.len() as u32).to_be_bytes());
            reply.extend(record);
        }
        let body = seal.close(reply, Seal::id_of(&sealed)).map_err(|_| Refusal::Busy)?;
        Ok((Paced { body, wait }, is_promised))
    }
}

fn are_recent(archive: &Archive, ids: &[GenerationId]) -> bool {
    let index = archive.index();
    let since = index.span().unwrap_or_default().end - URGENT_AGE;
    ids.iter().all(|&id| index.lengths_from(id, since).next().is_some_and(|(seq, _)| seq == id.seq))
}

/// What an origin has no need of.
#[derive(Default)]
struct Held {
    /// Whatever is dated before this: nothing, or all. Two runs share no clock, so what is too old is
    /// left to the window of the origin that holds it.
    since: TimeDelta,
    /// In each epoch, the generations before this one.
    next: BTreeMap<Epoch, u32>,
}

impl Held {
    fn note(&mut self, GenerationId { epoch, seq }: GenerationId) {
        let next = self.next.entry(epoch).or_default();
        *next = seq.saturating_add(1).max(*next);
    }

    fn follow(&mut self, archive: &Archive) {
        let index = archive.index();
        index.epochs().filter_map(|epoch| index.last_of(epoch)).for_each(|id| self.note(id));
        while self.next.len() > MOST_EPOCHS {
            self.next.pop_first();
        }
    }

    fn write(&self) -> Vec<u8> {
        let ids = self.next.iter().map(|(&epoch, &seq)| spell(GenerationId { epoch, seq }));
        Vec::from_iter([self.since.as_millis().to_string()].into_iter().chain(ids)).join(" ").into()
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(bytes).ok()?.split(' ');
        let since = TimeDelta::millis(words.next()?.parse().ok()?);
        let next = words.map(|word| parse_id(word).map(|id| (id.epoch, id.seq)));
        Some(Self { since, next: next.collect::<Option<_>>()? })
    }

    /// About `most_bytes` of what else `archive` has, newest run first; their bytes; and whether there is more.
    fn lacks(&self, archive: &Archive, most_bytes: u64) -> (Vec<GenerationId>, u64, bool) {
        let (index, mut ids, mut bytes) = (archive.index(), Vec::new(), 0);
        let oldest = self.next.keys().next().filter(|_| self.next.len() == MOST_EPOCHS);
        for epoch in index.epochs().rev().filter(|it| Some(it) >= oldest) {
            let seq = self.next.get(&epoch).copied().unwrap_or(0);
            for (seq, len) in index.lengths_from(GenerationId { epoch, seq }, self.since) {
                if bytes >= most_bytes {
                    return (ids, bytes, true);
                }
                ids.push(GenerationId { epoch, seq });
                bytes += u64::from(len);
            }
        }
        (ids, bytes, false)
    }
}

fn run(shared: &Weak<Shared>) {
    let (mut held, mut copies) = (Held::default(), None);
    let (mut caller, mut copied) = (Caller::default(), Instant::LONG_AGO);
    while let Some(shared) = shared.upgrade() {
        if !shared.thread.is_wanted() {
            shared.progress.lock().has_asked = false;
            return shared.thread.note_end();
        }
        let mut pause = POLL_INTERVAL / 3;
        if shared.archive.is_loaded() {
            let copies = copies.get_or_insert_with(|| Copies::of(&shared.archive));
            let (Ok(outcome) | Err(outcome)) = shared.copy(&mut caller, &mut held, copies);
            shared.progress.lock().note(&outcome);
            if matches!(outcome, Outcome::Copied { has_any: true, .. }) {
                copied = clock::now();
            }
            pause = match outcome {
                Outcome::Copied { has_any: true, has_more: true } => Duration::ZERO,
                _ if clock::now() - copied < QUIET_TIME => POLL_INTERVAL,
                _ => IDLE_INTERVAL,
            };
        }
        drop(shared);
        thread::sleep(pause);
    }
}

/// Of one call.
enum Outcome {
    Copied { has_any: bool, has_more: bool },
    NotStored,
    NoRoom,
    Busy,
    NoAnswer,
}

#[derive(Default)]
struct Caller {
    poller: Poller,
    /// Which of the addresses last answered.
    preferred: usize,
}

impl Shared {
    fn copy(
        &self,
        caller: &mut Caller,
        held: &mut Held,
        copies: &mut Copies,
    ) -> Result<Outcome, Outcome> {
        let has_room = copies.make_room();
        held.follow(&self.archive);
        // With no room it asks for nothing, but must still hear what the other has granted.
        held.since = if has_room { TimeDelta::ZERO } else { NEVER };
        let reply = self.call(caller, held.write())?;
        let (&[has_more, ref taken @ ..], mut rest) =
            reply.split_first_chunk::<9>().ok_or(Outcome::NoAnswer)?;
        self.budget.note_partner(clock::now(), Rate::bytes_per_sec(u64::from_be_bytes(*taken)));
        if !has_room {
            return Err(Outcome::NoRoom);
        }
        let records = Vec::from_iter(std::iter::from_fn(|| {
            let len = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            rest.split_off(..len as usize)
        }));
        if let Err(error) = copies.append(&records) {
            if !self.progress.lock().is_failing {
                tracing::warn!(
                    "The other origin's video cannot be stored in the folder rewind: {error}."
                );
            }
            return Err(Outcome::NotStored);
        }
        let ids = Vec::from_iter(records.iter().filter_map(|it| Some(Manifest::of_record(it)?.id)));
        ids.iter().for_each(|&id| held.note(id));
        if let Some(&last) = ids.last().filter(|_| has_more == 0 && !self.progress.lock().is_whole)
        {
            self.await_index(last);
        }
        Ok(Outcome::Copied { has_any: !records.is_empty(), has_more: has_more != 0 })
    }

    /// A copy has not caught up until readers can find its `last` record.
    fn await_index(&self, last: GenerationId) {
        let deadline = clock::now() + INDEXING_TIME;
        while self.archive.index().entries(last, 1).is_none() && clock::now() < deadline {
            thread::sleep(POLL_INTERVAL / 10);
        }
    }

    fn call(&self, caller: &mut Caller, request: Vec<u8>) -> Result<Vec<u8>, Outcome> {
        let sealed = self.seal.close(request, b"request").map_err(|_| Outcome::NoAnswer)?;
        let mut failure = Outcome::NoAnswer;
        let charge = |bytes| {
            self.egress.charge_datagram(clock::now(), (Ipv4Addr::UNSPECIFIED, 0).into(), bytes);
        };
        let urls = self.urls.iter().enumerate().cycle().skip(caller.preferred);
        let reply = urls.take(self.urls.len()).find_map(|(nth, url)| {
            let url = &format!("{url}?{}", hex::encode(&sealed));
            charge(url.len() + CALL_BYTES);
            let (timeout, max_reply_bytes) = (TIMEOUT, MAX_REPLY_BYTES);
            let call = Call {
                method: "GET",
                url,
                authorization: None,
                body: Vec::new(),
                timeout,
                max_reply_bytes,
            };
            let reply = caller.poller.send(call).ok()?;
            if reply.status == 503 {
                failure = Outcome::Busy;
            }
            charge((reply.body.len() as f64 * ACKS_PER_BYTE) as usize);
            self.seal.open(&reply.body, Seal::id_of(&sealed)).inspect(|_| caller.preferred = nth)
        });
        reply.ok_or(failure)
    }
}
