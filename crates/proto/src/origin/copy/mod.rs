//! The copy between the two origins, by which each folder comes to hold all that either has.
//!
//! Each generation that we sign is sent *live*, once it is durable: only its manifest, if the other's
//! feed has the same bytes. Whatever else the other folder
//! lacks is *backfilled*: generations that it missed, and the saved input. The two origins are alike
//! in this, whichever of them leads, and neither ever waits for the other or deletes anything.
//! Journals 4550, 4551 and 6302 give the reasons.

mod abridger;
mod appended;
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
mod unlisted;

use std::collections::VecDeque;
use std::net::SocketAddr;

use self::abridger::Abridger;
use self::appended::Appended;
use self::arrivals::Arrivals;
pub use self::catch_up::CatchUp;
pub use self::disk::{DiskOutcome, DiskTask, Item, Rest, SavedInput};
use self::fetcher::Fetcher;
pub use self::holdings::{Holdings, Horizon, Inventory, Label, Track};
use self::link::{Lane, Link};
pub use self::memory_disk::MemoryDisk;
use self::message::Message;
use self::supplier::Supplier;
use self::unlisted::Unlisted;
use super::exchange::CopyDemand;
use crate::wire::CopyPacket;
use crate::{Generation, Instant, Manifest, Net, Rate, SigningKey, StreamKey, TimeDelta};

/// A generation that has not crossed in this long is of no use for a takeover, and is left to backfill.
const LIVE_TIME: TimeDelta = TimeDelta::secs(4);
/// What the live copy costs for each byte of video: headers, and a tenth sent twice.
const LIVE_COST: f64 = 1.2;
/// The same, where only manifests are sent.
const ABRIDGED_COST: f64 = 0.05;
/// A scene is busy from this many times the usual rate.
const BUSY_SCENE: f64 = 1.1;
/// The live copy asks for enough to send what is waiting within this long, up to this share more.
const CATCH_UP_TIME: TimeDelta = TimeDelta::secs(1);
const MOST_CATCH_UP: f64 = 0.5;
/// A batch takes about this long to send, within these bounds. Nothing is sent for a round trip after each.
const BATCH_TIME: TimeDelta = TimeDelta::secs(1);
const BATCH_ROUND_TRIPS: i64 = 5;
const LEAST_BATCH_BYTES: u64 = 64 << 10;
const MOST_BATCH_BYTES: u64 = 12 << 20;
/// The rate at which input is saved is measured over at least this long.
const INPUT_RATE_TIME: TimeDelta = TimeDelta::secs(1);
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
    /// It cannot find out, since the other origin is away.
    Partial,
    /// It is known to lack some, and has nobody to leave that to.
    Short,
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
    /// When each of those was signed, or came.
    live_since: VecDeque<(Label, Instant)>,
    /// Those that are on their way to our log, each with when it came, unless we signed it.
    logging: VecDeque<(Generation, Option<Instant>)>,
    unlisted: Unlisted,
    /// Those of ours that are unconfirmed, each with the end of its message and when it was queued.
    unconfirmed: VecDeque<(Label, u64, Instant)>,
    /// Those that have come live, for the signer.
    arrivals: Arrivals,
    abridger: Abridger,
    /// The generations that this run has given to the log, and to backfill. None that comes live goes to both.
    logged: Holdings,
    backfilled: Holdings,
    started: Instant,
    /// The latest time that it has been told.
    now: Instant,
    /// We broadcast, so the other origin leaves the past to us.
    is_signing: bool,
    /// How fast our own input is being saved, and the disk's count of it when that was measured.
    input_rate: Rate,
    saved_bytes: Option<(Instant, u64)>,
    /// We have recorded nothing since, and never will.
    recorded_all: Instant,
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
            live_since: VecDeque::new(),
            logging: VecDeque::new(),
            unlisted: Unlisted::default(),
            unconfirmed: VecDeque::new(),
            arrivals: Arrivals::default(),
            abridger: Abridger::default(),
            logged: Holdings::default(),
            backfilled: Holdings::default(),
            started: now,
            now,
            is_signing: false,
            input_rate: Rate::ZERO,
            saved_bytes: None,
            recorded_all: Instant::NEVER,
        }
    }

    /// The next thing for the disk to do. Drain it after every datagram, timer and outcome.
    pub fn poll_task(&mut self) -> Option<DiskTask> {
        let time = BATCH_TIME.max(self.link.pace.least_round_trip() * BATCH_ROUND_TRIPS);
        let most_bytes = self.link.rate().bytes_in(time).clamp(LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
        self.fetcher
            .poll_task(self.now)
            .inspect(|_| self.unlisted.on_inventory_asked())
            .or_else(|| self.supplier.poll_task(&self.live, most_bytes as usize))
    }

    /// The disk has done a task.
    pub fn on_outcome(&mut self, now: Instant, outcome: DiskOutcome) {
        self.now = now;
        match outcome {
            DiskOutcome::Stored(mut folder) => {
                self.unlisted.on_inventory(&mut folder.held);
                if self.link.is_other_old() {
                    folder.held.close_holes_in_sessions();
                }
                self.measure_input(now, folder.saved_bytes);
                let unsynced_since = self.logging.iter().find_map(|&(_, came)| came);
                // Release 0.7 would send a full disk one batch after another.
                let is_link = self.link.sender(Lane::Requests).is_some()
                    && !(folder.is_full && self.link.is_other_old());
                let request = self.fetcher.on_stored(now, (folder, unsynced_since), is_link);
                self.request(request);
            }
            DiskOutcome::Read(items, rest) => {
                if let Some(owed) = self.supplier.on_read(rest)
                    && let Some(lane) = self.link.sender(Lane::Backfill)
                {
                    // The disk may have found what was signed after it was given its task.
                    let items = items.into_iter().filter(|it| !self.live.contains(&it.label()));
                    let done = Message::Done { rest, owed_us: Appended(Some(owed.as_micros())) };
                    let batch = items.map(Message::of_item).chain([done.encode()]);
                    batch.for_each(|message| _ = lane.push(&message));
                }
            }
        }
    }

    fn measure_input(&mut self, now: Instant, saved_bytes: u64) {
        let (then, before) = *self.saved_bytes.get_or_insert((now, saved_bytes));
        if now - then >= INPUT_RATE_TIME {
            self.input_rate = Rate::of(saved_bytes.saturating_sub(before), now - then);
            self.saved_bytes = Some((now, saved_bytes));
        }
    }

    fn request(&mut self, messages: impl IntoIterator<Item = Message>) {
        if let Some(lane) = self.link.sender(Lane::Requests) {
            messages.into_iter().for_each(|it| _ = lane.push(&it.encode()));
        }
    }

    /// Whether this origin may answer for the past.
    pub fn past(&self, now: Instant) -> Past {
        let Some(is_whole) = self.fetcher.has_whole_log else {
            let patience = if self.link.is_up(now) { DISK_PATIENCE } else { FIRST_PATIENCE };
            let since = self.fetcher.progressed.max(self.started);
            return if now - since < patience { Past::Behind } else { Past::Partial };
        };
        let is_awaited = match self.link.is_up(now) {
            _ if is_whole => return Past::Whole,
            _ if !self.fetcher.has_room && (self.is_signing || !self.has_lesser_log()) => false,
            true => !self.fetcher.has_room || now - self.fetcher.progressed < DISK_PATIENCE,
            false => now - self.fetcher.progressed.max(self.link.heard()) < ABSENCE_PATIENCE,
        };
        if is_awaited { Past::Behind } else { Past::Short }
    }

    /// Whether the other folder had generations that ours lacks, when that was last known.
    pub fn lacks_log(&self) -> Option<bool> {
        self.fetcher.has_whole_log.map(|is_whole| !is_whole)
    }

    /// Whether it lacks some, and the other has the better replay. Two that both lack some must not both refuse.
    pub fn has_lesser_log(&self) -> bool {
        let Supplier { theirs, rest, .. } = &self.supplier;
        let is_other_short = theirs.is_full && *rest == Some(Rest::Log);
        self.lacks_log() == Some(true)
            && !(is_other_short && self.fetcher.told.generations() >= theirs.held.generations())
    }

    /// Whether the other origin's end of the copy is heard.
    pub fn is_linked(&self, now: Instant) -> bool {
        self.link.is_up(now)
    }

    /// Whether the disk takes what is backfilled.
    pub fn has_room(&self) -> bool {
        self.fetcher.has_room
    }

    /// Whether the other origin's does, as far as is known.
    pub fn other_has_room(&self) -> bool {
        !self.supplier.theirs.is_full
    }

    /// Whether each folder is known to have all that the other held at `moment`, but for what retention has deleted.
    pub fn is_level_since(&self, moment: Instant) -> bool {
        self.fetcher.whole_as_of.min(self.supplier.whole_as_of) >= moment
    }

    /// This origin has recorded nothing `since` then, and is about to leave.
    pub fn on_recorded_all(&mut self, since: Instant) {
        self.recorded_all = since;
    }

    /// Whether the other origin has left, and this folder has all that it recorded.
    pub fn has_all_of_one_that_left(&self) -> bool {
        self.link.has_given_all()
    }

    /// Whether they are not [level](Self::is_level_since), and either is on its way to having all.
    pub fn is_levelling_since(&self, now: Instant, moment: Instant) -> bool {
        let Fetcher { whole_as_of, progressed, .. } = self.fetcher;
        (whole_as_of < moment && self.is_moving(now, progressed))
            || self.is_supplying_since(now, moment)
    }

    /// Whether the other folder lacks some of what ours held at `moment`, and is on its way to having it.
    pub fn is_supplying_since(&self, now: Instant, moment: Instant) -> bool {
        self.supplier.whole_as_of < moment && self.is_moving(now, self.supplier.progressed)
    }

    fn is_moving(&self, now: Instant, progressed: Instant) -> bool {
        self.link.is_up(now) && now - progressed < STANDSTILL
    }

    /// `generation` is on its way to our log.
    pub(super) fn on_logging(&mut self, generation: &Generation) {
        let label = Label::of(generation.manifest());
        let have_signed = !self.logged.contains(&label);
        self.logged.insert(&label);
        self.unlisted.held.insert(&label);
        self.logging.push_back((generation.clone(), (!have_signed).then_some(self.now)));
        if have_signed && self.link.is_up(self.now) {
            self.note_live(label);
        }
    }

    /// All that was on its way is durable, up to the one that `is_last`.
    pub(super) fn on_durable(&mut self, is_last: impl Fn(&Generation) -> bool) {
        let count = self.logging.iter().position(|(it, _)| is_last(it)).map_or(0, |last| last + 1);
        for (generation, came) in self.logging.drain(..count) {
            let label = Label::of(generation.manifest());
            self.unlisted.on_durable(&label);
            if came.is_none()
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
        self.live_since.push_back((label, self.now));
    }

    pub(super) fn on_packet(&mut self, now: Instant, packet: CopyPacket) {
        self.now = now;
        if self.link.on_packet(now, packet).is_some() {
            self.fetcher.on_renewed();
            self.supplier.on_renewed();
            self.arrivals.on_renewed();
            (self.live, self.live_since, self.unconfirmed, self.abridger) = Default::default();
        }
        for lane in [Lane::Requests, Lane::Live, Lane::Backfill] {
            while let Some(bytes) = self.link.poll_message(lane) {
                Message::decode(&bytes).into_iter().for_each(|it| self.on_message(lane, it));
            }
        }
    }

    fn on_message(&mut self, lane: Lane, message: Message) {
        let (now, micros) =
            (self.now, |Appended(it): Appended<i64>| TimeDelta::micros(it.unwrap_or(0)));
        if lane == Lane::Backfill && self.fetcher.has_room {
            self.fetcher.progressed = now;
        }
        match message {
            Message::Ask { changes, horizon, is_full: Appended(is_full) } => {
                let is_full = is_full.unwrap_or(horizon == Horizon::NO_ROOM);
                let owed_since = |theirs: &Inventory| {
                    self.live_since.iter().find(|(it, _)| theirs.wants(it)).map(|it| it.1)
                };
                self.supplier.on_ask(now, (changes, horizon, is_full), owed_since)
            }
            Message::Stored { unsynced_us } => self.supplier.on_stored_there(micros(unsynced_us)),
            Message::SameFeed { rendition } => self.abridger.on_same_feed(rendition),
            Message::Lack { label, rendition } => self.send_whole(&label, rendition),
            Message::Generation(record) => match Generation::from_record(&record, &self.stream) {
                Some(it) if lane == Lane::Live => self.on_live(it.manifest().clone(), Some(it)),
                Some(it) => self.backfill(it),
                None => {}
            },
            Message::Manifest(it) if it.is_signed_by(&self.stream) => self.on_live(it, None),
            Message::Manifest(_) => {}
            Message::Input(input) => self.fetcher.take(now, Item::Input(input)),
            Message::Done { rest, owed_us } => self.fetcher.on_done(rest, micros(owed_us)),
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
                true => [&mut self.logged, &mut self.unlisted.held]
                    .into_iter()
                    .for_each(|it| it.insert(&label)),
                false => self.backfill(generation),
            }
        }
    }

    fn backfill(&mut self, generation: Generation) {
        let label = Label::of(generation.manifest());
        if !self.unlisted.held.contains(&label) {
            self.backfilled.insert(&label);
            self.fetcher.take(self.now, Item::Generation(generation));
        }
    }

    /// What it asks of the cap, while we are `signing` renditions at these rates: the present one, and
    /// the usual outside busy scenes.
    pub(super) fn demand(&mut self, now: Instant, signing: &[(Rate, Rate)]) -> CopyDemand {
        self.is_signing = !signing.is_empty();
        if !self.link.is_up(now) {
            return CopyDemand::default();
        }
        let cost_of = |rate: fn(&(Rate, Rate)) -> Rate| -> Rate {
            let cost = |it| if self.abridger.abridges(it) { ABRIDGED_COST } else { LIVE_COST };
            signing.iter().zip(0..).map(|(it, rendition)| rate(it).scaled(cost(rendition))).sum()
        };
        let (live, usual) = (cost_of(|it| it.0), cost_of(|it| it.0.min(it.1)));
        let is_scene_busy =
            signing.iter().any(|&(present, usual)| present > usual.scaled(BUSY_SCENE));
        let signing: Rate = signing.iter().map(|it| it.0).sum();
        let waiting = Rate::of(self.link.waiting_bytes(Lane::Live), CATCH_UP_TIME);
        CopyDemand {
            live: live + waiting.min(signing.scaled(MOST_CATCH_UP)),
            usual,
            is_scene_busy,
            has_backlog: self.link.waiting_bytes(Lane::Backfill) > 0 || waiting > signing,
            in_use: self.link.pace.sent_rate,
        }
    }

    /// Keeps to this `share` of the cap, which answers this `demand`. Call it in each tick.
    pub(super) fn set_share(&mut self, now: Instant, demand: CopyDemand, share: Rate) {
        self.link.set_share(now, share, demand.live, self.input_rate);
    }

    pub(super) fn on_timer(&mut self, now: Instant, partner: SocketAddr, net: &mut impl Net) {
        self.now = now;
        self.fetcher.on_timer(now);
        self.abridger.forget_before(now - LIVE_TIME * 2);
        let forgotten = self.live_since.partition_point(|&(_, since)| now - since >= LIVE_TIME * 2);
        self.live_since.drain(..forgotten).for_each(|(label, _)| self.live.remove(&label));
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
        self.link.say_goodbye(now, self.supplier.whole_as_of >= self.recorded_all, partner, net);
    }

    pub(super) fn next_timer(&self) -> Instant {
        self.link.next_timer().min(self.fetcher.next_timer())
    }
}
