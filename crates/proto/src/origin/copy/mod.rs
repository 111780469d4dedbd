//! The copy between the two origins, by which each folder comes to hold all that either has.
//!
//! Each generation that we sign is sent *live*, once it is durable: only its manifest, if the other's
//! feed has the same bytes. Whatever else the other folder
//! lacks is *backfilled*: generations that it missed, and the saved input. The two origins are alike
//! in this, whichever of them leads, and neither ever waits for the other or deletes anything.
//! Journals 4550, 4551 and 6302 give the reasons.

mod abridger;
mod arrivals;
mod catch_up;
mod disk;
mod fetcher;
mod holdings;
mod lane;
mod link;
mod memory_disk;
mod message;
mod pace;
mod seal;
mod supplier;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::SocketAddr;

use self::abridger::Abridger;
use self::arrivals::Arrivals;
pub use self::catch_up::CatchUp;
pub use self::disk::{DiskOutcome, DiskTask, Item, Rest, SavedInput};
use self::fetcher::Fetcher;
pub use self::holdings::{Holdings, Horizon, Inventory, Label, Track};
use self::link::{Lane, Link};
pub use self::memory_disk::MemoryDisk;
use self::message::Message;
use self::supplier::Supplier;
use super::exchange::CopyDemand;
use crate::wire::CopyPacket;
use crate::{Generation, Instant, Manifest, Net, Rate, SigningKey, StreamKey, TimeDelta};

/// A generation that has not crossed in this long is of no use for a takeover, and is left to backfill.
const LIVE_TIME: TimeDelta = TimeDelta::secs(4);
/// One that is unconfirmed after this long is late.
const LIVE_LAG: TimeDelta = TimeDelta::millis(400);
/// What the live copy costs for each byte of video: headers, and a tenth sent twice.
const LIVE_COST: f64 = 1.2;
/// The same, where only manifests are sent.
const ABRIDGED_COST: f64 = 0.05;
/// The live copy asks for enough to send what is waiting within this long, up to this share more.
const CATCH_UP_TIME: TimeDelta = TimeDelta::secs(1);
const MOST_CATCH_UP: f64 = 0.5;
/// A batch takes about this long to send, within these bounds.
const BATCH_TIME: TimeDelta = TimeDelta::secs(1);
const LEAST_BATCH_BYTES: u64 = 64 << 10;
const MOST_BATCH_BYTES: u64 = 4 << 20;
/// After a start, the other origin has this long to show that it is there.
const FIRST_PATIENCE: TimeDelta = TimeDelta::secs(2);
/// One that is known to have more, and may be paused or restarting, has this long.
const ABSENCE_PATIENCE: TimeDelta = TimeDelta::secs(10);
/// One that is there has this long to go through its folder, or to get over a disk that hangs.
const DISK_PATIENCE: TimeDelta = TimeDelta::secs(60);
/// At the end, a copy that has stood still for this long is not waited for.
const STANDSTILL: TimeDelta = TimeDelta::secs(10);

/// Whether an origin may answer for the past from its own folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    /// It has every generation that the other origin is known to have.
    Whole,
    /// It lacks some or has yet to find out, and should catch up before it answers.
    Behind,
    /// It cannot catch up now, since the other origin is away or the disk has no room.
    Partial,
}

/// One origin's end of the copy.
pub struct Copier {
    stream: StreamKey,
    link: Link,
    fetcher: Fetcher,
    supplier: Supplier,
    /// The generations that have lately crossed live, either way, or are about to. The other's last
    /// word on its folder may be older than these, so backfill leaves them out.
    live: Holdings,
    /// When each of those is forgotten.
    live_until: VecDeque<(Label, Instant)>,
    /// Those that are on their way to our log, each with whether we signed it.
    logging: VecDeque<(Generation, bool)>,
    /// Those of ours that are unconfirmed, each with the end of its message and when it was queued.
    unconfirmed: VecDeque<(Label, u64, Instant)>,
    /// Those that have come live, for the signer.
    arrivals: Arrivals,
    abridger: Abridger,
    /// The generations that this run has given to the log, and to backfill. None may go to both.
    logged: Holdings,
    backfilled: Holdings,
    started: Instant,
    /// The latest time that it has been told.
    now: Instant,
    /// When the other origin last sent anything for backfill.
    progressed: Instant,
}

impl Copier {
    /// The `seed` is secret, and must differ at every start.
    pub fn new(key: &SigningKey, seed: [u8; 32], now: Instant) -> Self {
        Self {
            stream: key.stream(),
            link: Link::new(key, seed, now),
            fetcher: Fetcher::new(),
            supplier: Supplier::new(),
            live: Holdings::default(),
            live_until: VecDeque::new(),
            logging: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            arrivals: Arrivals::default(),
            abridger: Abridger::default(),
            logged: Holdings::default(),
            backfilled: Holdings::default(),
            started: now,
            now,
            progressed: Instant::LONG_AGO,
        }
    }

    /// The next thing for the disk to do. Drain it after every datagram, timer and outcome.
    pub fn poll_task(&mut self) -> Option<DiskTask> {
        let most_bytes =
            self.link.rate().bytes_in(BATCH_TIME).clamp(LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
        self.fetcher
            .poll_task(self.now)
            .or_else(|| self.supplier.poll_task(&self.live, most_bytes as usize))
    }

    /// The disk has done a task.
    pub fn on_outcome(&mut self, now: Instant, outcome: DiskOutcome) {
        self.now = now;
        match outcome {
            DiskOutcome::Stored(mut folder) => {
                folder.held.merge(&self.logged);
                let is_link = self.link.sender(Lane::Requests).is_some();
                let request = self.fetcher.on_stored(now, folder, is_link);
                self.request(request);
            }
            DiskOutcome::Read(items, mut rest) => {
                // The other folder is not level while the live lane still owes it anything old.
                let is_owed = self.unconfirmed.front().is_some_and(|it| now - it.2 > LIVE_LAG);
                rest = if is_owed && rest == Rest::Nothing { Rest::Input } else { rest };
                if self.supplier.on_read(rest)
                    && let Some(lane) = self.link.sender(Lane::Backfill)
                {
                    // The disk may have found what was signed after it was given its task.
                    let items = items.into_iter().filter(|it| !self.live.contains(&it.label()));
                    let batch = items.map(Message::of_item).chain([Message::Done(rest).encode()]);
                    batch.for_each(|message| _ = lane.push(&message));
                }
            }
        }
    }

    fn request(&mut self, messages: impl IntoIterator<Item = Message>) {
        if let Some(lane) = self.link.sender(Lane::Requests) {
            messages.into_iter().for_each(|it| _ = lane.push(&it.encode()));
        }
    }

    /// Whether this origin may answer for the past.
    pub fn past(&self, now: Instant) -> Past {
        let is_up = self.link.is_up(now);
        let is_awaited = match self.fetcher.has_whole_log {
            Some(true) => return Past::Whole,
            _ if !self.fetcher.has_room => false,
            _ if is_up => now - self.progressed.max(self.started) < DISK_PATIENCE,
            Some(false) => now - self.progressed < ABSENCE_PATIENCE,
            None => now - self.started < FIRST_PATIENCE,
        };
        if is_awaited { Past::Behind } else { Past::Partial }
    }

    /// Whether the disk takes what is backfilled.
    pub fn has_room(&self) -> bool {
        self.fetcher.has_room
    }

    /// Whether each folder has all that the other held at `moment`, as far as it has room.
    pub fn is_level_since(&self, moment: Instant) -> bool {
        self.fetcher.whole_as_of.min(self.supplier.whole_as_of) >= moment
    }

    /// Whether they are not [level](Self::is_level_since), and are on their way to it.
    pub fn is_levelling_since(&self, now: Instant, moment: Instant) -> bool {
        !self.is_level_since(moment) && self.is_moving(now)
    }

    /// Whether the other folder lacks some of what ours held at `moment`, and is on its way to having it.
    pub fn is_supplying_since(&self, now: Instant, moment: Instant) -> bool {
        self.supplier.whole_as_of < moment && self.is_moving(now)
    }

    fn is_moving(&self, now: Instant) -> bool {
        self.link.is_up(now) && now - self.progressed < STANDSTILL
    }

    /// `generation` is on its way to our log.
    pub(super) fn on_logging(&mut self, generation: &Generation) {
        let label = Label::of(generation.manifest());
        let have_signed = !self.logged.contains(&label);
        self.logged.insert(&label);
        self.logging.push_back((generation.clone(), have_signed));
        if have_signed && self.link.is_up(self.now) {
            self.note_live(label);
        }
    }

    /// All that was on its way is durable, up to the one that `is_last`.
    pub(super) fn on_durable(&mut self, is_last: impl Fn(&Generation) -> bool) {
        let count = self.logging.iter().position(|(it, _)| is_last(it)).map_or(0, |last| last + 1);
        for (generation, have_signed) in self.logging.drain(..count) {
            let label = Label::of(generation.manifest());
            if have_signed
                && self.live.contains(&label)
                && let Some(lane) = self.link.sender(Lane::Live)
            {
                let end = lane.push(&self.abridger.message_for(self.now, generation));
                self.unconfirmed.push_back((label, end, self.now));
            }
        }
    }

    fn note_live(&mut self, label: Label) {
        self.live.insert(&label);
        self.live_until.push_back((label, self.now + LIVE_TIME * 2));
    }

    pub(super) fn on_packet(&mut self, now: Instant, packet: CopyPacket) {
        self.now = now;
        if self.link.on_packet(now, packet).is_some() {
            self.fetcher.on_renewed();
            self.supplier.on_renewed();
            self.arrivals.on_renewed();
            (self.live, self.live_until, self.unconfirmed, self.abridger) = Default::default();
        }
        while let Some(bytes) = self.link.poll_message(Lane::Requests) {
            match Message::decode(&bytes) {
                Some(Message::Ask { changes, horizon }) => {
                    self.progressed = now;
                    self.supplier.on_ask(now, changes, horizon)
                }
                Some(Message::Stored) => self.supplier.on_stored_there(),
                Some(Message::SameFeed { rendition }) => self.abridger.on_same_feed(rendition),
                Some(Message::Lack { label, rendition }) => self.send_whole(&label, rendition),
                _ => {}
            }
        }
        while let Some(bytes) = self.link.poll_message(Lane::Live) {
            match Message::decode(&bytes) {
                Some(Message::Generation(record)) => {
                    if let Some(generation) = Generation::from_record(&record, &self.stream) {
                        self.on_live(generation.manifest().clone(), Some(generation));
                    }
                }
                Some(Message::Manifest(manifest)) if manifest.is_signed_by(&self.stream) => {
                    self.on_live(manifest, None)
                }
                _ => {}
            }
        }
        while let Some(bytes) = self.link.poll_message(Lane::Backfill) {
            self.progressed = now;
            match Message::decode(&bytes) {
                Some(Message::Generation(record)) => Generation::from_record(&record, &self.stream)
                    .into_iter()
                    .for_each(|generation| self.backfill(generation)),
                Some(Message::Input(input)) => self.fetcher.take(now, Item::Input(input)),
                Some(Message::Done(rest)) => self.fetcher.on_done(rest),
                _ => {}
            }
        }
    }

    fn on_live(&mut self, manifest: Manifest, generation: Option<Generation>) {
        self.note_live(Label::of(&manifest));
        self.arrivals.push(self.now, manifest, generation);
    }

    /// Sends the bytes that were left out of a `rendition`, from the generation with this `label` on.
    fn send_whole(&mut self, label: &Label, rendition: u8) {
        let Some(lane) = self.link.sender(Lane::Live) else { return };
        for (generation, queued) in self.abridger.on_lack(label, rendition) {
            let end = lane.push(&Message::of_generation(&generation));
            self.unconfirmed.push_back((Label::of(generation.manifest()), end, queued));
        }
    }

    /// Looks in our `own` feed for the generations that have come live. Call it before [`Self::offer_live`].
    pub(super) fn seek_live(
        &mut self,
        now: Instant,
        own: impl Fn(&Manifest) -> Option<Generation>,
    ) {
        self.now = now;
        let news = self.arrivals.seek(now, own);
        self.request(news);
    }

    /// Offers `follow` each generation that has come live: whole, verified, and in the order in which
    /// the other origin logged them, though some may be missing. Those that it refuses are backfilled.
    pub(super) fn offer_live(&mut self, mut follow: impl FnMut(Generation) -> bool) {
        while let Some(generation) = self.arrivals.pop(self.now) {
            let label = Label::of(generation.manifest());
            if self.logged.contains(&label) || self.backfilled.contains(&label) {
                continue;
            }
            match follow(generation.clone()) {
                true => self.logged.insert(&label),
                false => self.backfill(generation),
            }
        }
    }

    fn backfill(&mut self, generation: Generation) {
        let label = Label::of(generation.manifest());
        if !self.logged.contains(&label) {
            self.backfilled.insert(&label);
            self.fetcher.take(self.now, Item::Generation(generation));
        }
    }

    /// What it asks of the cap, while we are `signing` renditions at these rates: the present one, and
    /// the usual outside busy scenes.
    pub(super) fn demand(&self, now: Instant, signing: &[(Rate, Rate)]) -> CopyDemand {
        if !self.link.is_up(now) {
            return CopyDemand::default();
        }
        let cost_of = |rate: fn(&(Rate, Rate)) -> Rate| -> Rate {
            let cost = |it| if self.abridger.abridges(it) { ABRIDGED_COST } else { LIVE_COST };
            signing.iter().zip(0..).map(|(it, rendition)| rate(it).scaled(cost(rendition))).sum()
        };
        let (live, usual) = (cost_of(|it| it.0), cost_of(|it| it.0.min(it.1)));
        let signing: Rate = signing.iter().map(|it| it.0).sum();
        let waiting = Rate::of(self.link.waiting_bytes(Lane::Live), CATCH_UP_TIME);
        CopyDemand {
            live: live + waiting.min(signing.scaled(MOST_CATCH_UP)),
            usual,
            has_backlog: self.link.waiting_bytes(Lane::Backfill) > 0 || waiting > signing,
            in_use: self.link.pace.sent_rate,
        }
    }

    /// Keeps to this `share` of the cap, which answers this `demand`. Call it in each tick.
    pub(super) fn set_share(&mut self, now: Instant, demand: CopyDemand, share: Rate) {
        self.link.set_share(now, share, demand.live);
    }

    pub(super) fn on_timer(&mut self, now: Instant, partner: SocketAddr, net: &mut impl Net) {
        self.now = now;
        self.fetcher.on_timer(now);
        self.abridger.forget_before(now - LIVE_TIME * 2);
        let forgotten = self.live_until.partition_point(|&(_, until)| until <= now);
        self.live_until.drain(..forgotten).for_each(|(label, _)| self.live.remove(&label));
        if let Some(lane) = self.link.sender(Lane::Live) {
            let confirmed = self.unconfirmed.partition_point(|&(_, end, _)| lane.is_done_with(end));
            self.unconfirmed.drain(..confirmed);
            // To give up on only the oldest would, on a thin line, send the start of each and the end of none.
            if self.unconfirmed.front().is_some_and(|&(.., queued)| now - queued > LIVE_TIME) {
                lane.abandon_all();
                self.unconfirmed.drain(..).for_each(|(label, ..)| self.live.remove(&label));
            }
        }
        self.link.pump(now, partner, net);
    }

    pub(super) fn on_shut_down(&mut self, now: Instant, partner: SocketAddr, net: &mut impl Net) {
        self.link.pump(now, partner, net);
        self.link.say_goodbye(now, partner, net);
    }

    pub(super) fn next_timer(&self) -> Instant {
        self.link.next_timer().min(self.fetcher.next_timer())
    }
}
