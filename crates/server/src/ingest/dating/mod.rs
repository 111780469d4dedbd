//! Dates live input by its timestamps, so that video which was held up on its way is never taken
//! for new. See journal 1020.
//!
//! Bytes keep their time of arrival through ffmpeg and the packager, whose queues drop what has waited
//! too long for *them*. Only on its way to the origin is that exchanged for a date, in [`Dates`].

mod hang_up;
mod opening;
mod parting;
mod pause;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::{MediaTime, Piece, Splitter, WORRYING_LAG, ts};
use swarmcast_proto::{Instant, OtherClock, TimeDelta};
use swarmcast_rtmp::Remedy;

pub use self::hang_up::{HangUp, too_old};
use self::opening::{Opening, Reading};
use self::parting::Parting;
pub use self::pause::PauseWatch;
use super::farewell::Farewell;
use super::operator::Operator;
use super::sessions::{CallReserve, Joint, OVERLAP};
use super::source::Source;
use crate::clock;

/// What came this long ago is too old to play, whatever its date.
const KEPT: TimeDelta = TimeDelta::secs(30);
/// Pictures that are further apart than this are slides, of which an encoder may write several at once.
const LONGEST_FRAME: TimeDelta = TimeDelta::millis(300);
/// A timestamp that would cut a lag by more than this counts only once the next agrees.
const DOUBTFUL_LEAP: TimeDelta = TimeDelta::secs(1);
/// A pipe that has been silent for this long may have another writer.
const CHANGE_OF_WRITER: TimeDelta = TimeDelta::millis(500);
/// A date may be this much after its read's arrival, which then stands in its place.
const JITTER: TimeDelta = TimeDelta::millis(300);

/// A source's first fragment of MP4 counts as no older than this for its length.
const LONGEST_FRAGMENT: TimeDelta = TimeDelta::secs(2);

/// The dates of one input's recent reads. Clones share them.
#[derive(Clone)]
pub struct Dates(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// No viewer plays what is this old, so it does not matter how much older it is.
    max_delay: TimeDelta,
    /// The latest source's opening, and the first read that it bears on.
    opening: Option<(Opening, Instant)>,
    by_timestamps: Entries,
    /// Reads that came together are told apart by a microsecond each, and must still get one date.
    by_arrival: Entries,
    last_came: Option<Instant>,
    lag: Option<TimeDelta>,
    /// The date that had been reached when an encoder in reserve took over, and when that was.
    floor: Option<Entry>,
    /// When the latest source began, until that has been asked for.
    new_source: Option<Instant>,
    /// Where the last connection that had a picture broke off.
    parting: Option<Parting>,
    is_given_up: bool,
}

/// In the order of their arrival.
#[derive(Default)]
struct Entries(VecDeque<Entry>);

/// What `came` then or later, up to the next entry, may be dated no later than `date`.
#[derive(Clone, Copy)]
struct Entry {
    came: Instant,
    date: Instant,
}

impl Dates {
    pub fn new(max_delay: TimeDelta) -> Self {
        Self(Arc::new(Mutex::new(Table { max_delay, ..Table::default() })))
    }

    /// Whether the date for what `came` then will stand, or is too old already.
    pub fn is_sure(&self, now: Instant, came: Instant) -> bool {
        let table = self.0.lock();
        let is_unsure = |(it, from): &(Opening, _)| *from <= came && now < it.unsure_until;
        !table.opening.as_ref().is_some_and(is_unsure)
            || table.by_timestamps.date(came) <= now - table.max_delay
    }

    /// When the source of what `came` then began, if it began with a backlog.
    pub fn backlog_from(&self, came: Instant) -> Option<Instant> {
        let table = self.0.lock();
        let (opening, from) = table.opening.as_ref()?;
        (*from <= came && opening.gain() > OVERLAP).then_some(*from)
    }

    /// The date for what `came` then.
    pub fn of(&self, came: Instant) -> Instant {
        let floor = self.0.lock().floor.filter(|it| it.came <= came);
        let date = self.by_own_clock(came);
        floor.map_or(date, |it| it.date.max(date))
    }

    /// Whether what `came` then is the first to be asked about since the timestamps began afresh.
    pub fn is_of_new_source(&self, came: Instant) -> bool {
        self.0.lock().new_source.take_if(|it| *it <= came).is_some()
    }

    /// The date by its source's clock alone, which may be before the last of the source before.
    pub fn by_own_clock(&self, came: Instant) -> Instant {
        let table = self.0.lock();
        table.by_timestamps.date(came).min(table.by_arrival.date(came))
    }

    /// How late the latest input came, by its timestamps, while a live source is connected.
    pub fn lag(&self) -> Option<TimeDelta> {
        self.0.lock().lag
    }

    /// Whether its encoder has been found too far behind to catch up soon, and still lags.
    pub fn is_given_up(&self) -> bool {
        self.0.lock().is_given_up
    }

    /// An earlier run's last connection ended with this `stream`, which `came` then.
    pub fn recall_parting(&self, stream: &[u8], came: Instant) {
        self.0.lock().parting = Parting::of_saved(stream, came);
    }

    /// The next connection is another encoder's, whatever its timestamps.
    pub fn forget_parting(&self) {
        self.0.lock().parting = None;
    }

    fn note(&self, entry: Entry) {
        self.0.lock().by_timestamps.push(entry);
    }
}

impl Table {
    /// Makes all that came `from` then on `older_by` so much, but no more than too old.
    fn backdate(&mut self, now: Instant, from: Instant, older_by: TimeDelta) {
        let oldest = now - self.max_delay;
        let entries = self.by_timestamps.0.iter_mut().rev();
        for entry in entries.take_while(|it| it.came >= from && it.date > oldest) {
            entry.date = oldest.max(entry.date.min(now + JITTER) - older_by);
        }
    }

    fn next_arrival(&mut self, came: Instant) -> Instant {
        let came = self.last_came.map_or(came, |last| came.max(last + TimeDelta::micros(1)));
        *self.last_came.insert(came)
    }
}

impl Entries {
    fn date(&self, came: Instant) -> Instant {
        let nth = self.0.partition_point(|it| it.came <= came).saturating_sub(1);
        self.0.get(nth).map_or(came, |it| it.date.min(came))
    }

    fn push_if_new(&mut self, entry: Entry) {
        if self.0.back().is_none_or(|last| last.date != entry.date) {
            self.push(entry);
        }
    }

    /// The first date that a read is given stands.
    fn push(&mut self, entry: Entry) {
        let entries = &mut self.0;
        if entries.back().is_none_or(|last| last.came < entry.came) {
            entries.push_back(entry);
        }
        while entries.get(1).is_some_and(|it| entry.came - it.came > KEPT) {
            entries.pop_front();
        }
    }
}

/// What can end a lag that one source does not make up.
#[derive(Default)]
pub struct Remedies {
    pub hang_up: Option<HangUp>,
    pub call_reserve: Option<CallReserve>,
    pub farewell: Farewell,
    /// Only for datagrams.
    pub pause: Option<PauseWatch>,
}

/// One connection's or pipe's `input`, whose `dates` are noted as it is read. It ends early if
/// `hang_up` says so. It has a `joint` if it is taken up in its middle.
pub fn follow(
    input: impl Source,
    joint: Option<Joint>,
    dates: Dates,
    Remedies { mut hang_up, call_reserve, farewell, pause }: Remedies,
    operator: Operator,
) -> impl Source {
    let (mut input, mut dater) = (Some(input), Dater::new(dates, hang_up.is_some()));
    (dater.first, dater.pause) = (joint.map(|it| it.first), pause);
    dater.is_level = joint.is_some_and(|it| it.is_level);
    let joined = joint.map(|_| clock::now());
    std::iter::from_fn(move || {
        Some(input.as_mut()?.next()?.map(|(came, bytes)| {
            let now = clock::now();
            let came = dater.read(now, came, &bytes);
            if std::mem::take(&mut dater.has_leapt) {
                operator.note_leap();
            }
            // What had waited for us, in reserve or at `swarmcast send`, is not late by the encoder's fault.
            if joined.is_none_or(|it| now - it >= WORRYING_LAG) {
                operator.warn_of_lag(dater.dates.lag().unwrap_or_default());
            }
            dater.dates.0.lock().is_given_up &= dater.lag > WORRYING_LAG;
            let call_reserve = || {
                dater.dates.0.lock().is_given_up = true;
                call_reserve.as_ref().is_some_and(|ask| ask(dater.lag))
            };
            if hang_up.as_mut().is_some_and(|it| it.is_due(now, came, dater.lag, call_reserve)) {
                operator.notify(format!(
                    "Hung up on the encoder, which was {:.0} s behind and not catching up, so that it \
                     can return at the present. What it held is not recorded, as --drop-late-encoder allows.",
                    dater.lag.as_secs_f64()
                ));
                farewell.refuse(Remedy::Skip, "the video is too late to be played");
                input = None;
            }
            (came, bytes)
        }))
    })
}

/// How long after the `earlier` of two timestamps the `later` is.
pub fn time_between(earlier: MediaTime, later: MediaTime) -> TimeDelta {
    TimeDelta::micros(later.ticks_after(earlier) * 100 / 9)
}

/// Follows the timestamps of one connection or pipe.
struct Dater {
    dates: Dates,
    /// `None` once the input has proved unreadable. Whoever reads on reports that.
    splitter: Option<Splitter>,
    /// A lag outlasts timestamps that begin again. Where we cannot hang up, that is its only cure.
    keeps_lag: bool,
    /// A timestamp and its date, which the first picture goes by.
    first: Option<(MediaTime, Instant)>,
    /// It kept level with our clock before its next [`Opening`], as in reserve.
    is_level: bool,
    /// How far its timestamps had run on earlier connections.
    earlier: TimeDelta,
    pause: Option<PauseWatch>,
    picture: Option<Track>,
    /// Sound dates the input while the picture is still. Each track may jump at its own moment.
    sounds: BTreeMap<u32, Track>,
    /// The same as `began`, until its first picture.
    opened: Option<Instant>,
    /// When its first read came.
    began: Option<Instant>,
    /// The latest date that any timestamp has given.
    latest: Instant,
    /// When that was set. Its allowance for jitter may reach beyond then, and must not hide a lag that follows.
    latest_came: Instant,
    lag: TimeDelta,
    /// The timestamps have shown that our clock may have stood still.
    has_leapt: bool,
    /// From the first picture to the last in its first fragment.
    first_fragment: Option<TimeDelta>,
}

impl Dater {
    fn new(dates: Dates, keeps_lag: bool) -> Self {
        let (splitter, latest) = (Some(Splitter::default()), Instant::LONG_AGO);
        let (picture, sounds, began, lag, has_leapt) = Default::default();
        Self {
            dates,
            splitter,
            keeps_lag,
            first: None,
            is_level: false,
            opened: None,
            earlier: TimeDelta::ZERO,
            pause: None,
            picture,
            sounds,
            began,
            latest,
            latest_came: latest,
            lag,
            has_leapt,
            first_fragment: None,
        }
    }

    /// Takes in bytes that are read `now`, and `came` no earlier than that. Returns a time of arrival
    /// that no other read has, by which [`Dates`] knows them.
    fn read(&mut self, now: Instant, came: Instant, bytes: &[u8]) -> Instant {
        let date = came;
        let came = self.dates.0.lock().next_arrival(came);
        if *self.began.get_or_insert(came) == came {
            self.begin(now, came);
        }
        self.dates.0.lock().by_arrival.push_if_new(Entry { came, date });
        let split = self.split(came, bytes);
        if split.is_none() {
            self.dates.note(Entry { came, date: Instant::NEVER });
        }
        let (pieces, sounds) = split.unwrap_or_default();
        pieces.iter().for_each(|piece| self.on_pictures(now, piece));
        let heard = sounds.into_iter().filter_map(|(id, time)| self.on_sound(now, id, time)).max();
        self.follow_opening(now);
        if let Some((first, (date, lag))) = pieces.first().zip(heard)
            && pieces.iter().all(|it| it.frames.is_empty())
        {
            self.note(now, first.came, date, lag);
        }
        // Only a read with a new timestamp shows the lag.
        if self.latest_came == now
            && self.pause.as_mut().is_some_and(|it| it.was_pause(now, self.lag))
        {
            self.forget_lag(came);
        }
        came
    }

    fn begin(&mut self, now: Instant, came: Instant) {
        self.opened = Some(came);
        let is_first = self.dates.0.lock().by_timestamps.0.is_empty();
        let reached =
            if is_first { Instant::LONG_AGO } else { self.dates.of(came - TimeDelta::micros(1)) };
        let date = self.first.map(|(_, date)| date);
        self.lag = date.map_or(TimeDelta::ZERO, |it| now - it);
        self.dates.note(Entry { came, date: date.unwrap_or(Instant::NEVER) });
        let table = &mut *self.dates.0.lock();
        (table.floor, table.new_source) = (date.map(|_| Entry { came, date: reached }), Some(came));
        table.opening = None;
    }

    /// Takes what the timestamps have just gained off the dates of what came before.
    fn follow_opening(&mut self, now: Instant) {
        let tracks = || self.picture.iter().chain(self.sounds.values());
        let Some(lag) = tracks().filter(|it| it.latest_came == now).map(|it| it.clock.lag()).min()
        else {
            return;
        };
        let gain = tracks().map(|it| it.gain).max().unwrap_or_default();
        let sound_gain = self.sounds.values().map(|it| it.gain).max();
        let is_draining = |it: &Track| it.clock.is_racing(now) && it.clock.backlog_date().is_none();
        let is_draining =
            self.picture.iter().any(is_draining) && self.sounds.values().any(is_draining);
        let table = &mut *self.dates.0.lock();
        let Some((opening, from)) = &mut table.opening else { return };
        let (older_by, from) =
            (opening.read(now, Reading { gain, sound_gain, lag, is_draining }), *from);
        if older_by > TimeDelta::ZERO {
            // What is too old to date would pass for a stream of a huge rate.
            self.has_leapt |=
                older_by >= table.max_delay && self.picture.iter().any(Track::is_moving);
            table.backdate(now, from, older_by);
        }
    }

    /// All that it has read so far turns out to be this late.
    fn take_on_lag(&mut self, now: Instant, lag: TimeDelta) {
        (self.lag, self.latest) = (lag, Instant::LONG_AGO);
        self.sounds.clear();
        self.pause = Some(PauseWatch::after_reconnection(now, lag));
        let entries = &mut self.dates.0.lock().by_timestamps.0;
        entries
            .iter_mut()
            .filter(|it| Some(it.came) >= self.began)
            .for_each(|it| it.date = now - lag);
    }

    /// What comes after this is dated as a new source's would be.
    fn forget_lag(&mut self, came: Instant) {
        (self.picture, self.sounds, self.lag) = Default::default();
        (self.has_leapt, self.is_level) = (true, true);
        self.dates.0.lock().new_source = Some(came);
    }

    /// The pieces that `bytes` complete, and how far each track of sound has got.
    fn split(&mut self, came: Instant, bytes: &[u8]) -> Option<(Vec<Piece>, SoundTimes)> {
        let mut splitter = self.splitter.take()?;
        let pieces = splitter.push(came, bytes).ok()?;
        // It would keep them for as long as the encoder stays.
        splitter.take_events();
        Some((pieces, self.splitter.insert(splitter).sound_times()))
    }

    /// A long fragment's wait is the muxer's own delay, as far as it has had that from its start.
    fn times_that_count<'a>(&mut self, piece: &'a Piece) -> &'a [MediaTime] {
        let (times, is_fragment) =
            (&piece.decode_times[..], piece.bytes.first() != Some(&ts::SYNC));
        let Some((&first, &last)) = times.first().zip(times.last()).filter(|_| is_fragment) else {
            return times;
        };
        // A pipe's next writer is another source.
        if !self.keeps_lag
            && self.picture.as_ref().is_some_and(|it| first.ticks_after(it.latest) < 0)
        {
            self.first_fragment = None;
        }
        let length = time_between(first, last);
        let longer_by = length - *self.first_fragment.get_or_insert(length);
        let counted = LONGEST_FRAGMENT + longer_by.max(TimeDelta::ZERO);
        &times[times.partition_point(|&it| time_between(it, last) > counted)..]
    }

    fn on_pictures(&mut self, now: Instant, piece: &Piece) {
        let times = self.times_that_count(piece);
        for (nth, &time) in times.iter().enumerate() {
            let from = if nth == 0 { piece.decode_times[0] } else { time };
            let has_restarted = |it: &mut Track| from.ticks_after(it.latest) < 0;
            let mut opens =
                self.picture.is_none().then(|| self.opened.take().unwrap_or(piece.came));
            if let Some(last) = self.picture.take_if(has_restarted) {
                self.dates.0.lock().new_source = Some(piece.came);
                if !self.keeps_lag {
                    (self.lag, self.sounds) = Default::default();
                    opens = (now - last.latest_came >= CHANGE_OF_WRITER).then_some(piece.came);
                }
            }
            let parting = self.dates.0.lock().parting.take();
            if let Some((known, date)) = self.first.take() {
                self.lag = (now - date - time_between(known, time)).max(TimeDelta::ZERO);
            }
            if let Some(parting) = parting
                && let step = time_between(parting.time, time)
                && let Some(lag) =
                    parting.lag_of_sequel(now, step).filter(|&it| it > self.lag + DOUBTFUL_LEAP)
            {
                self.earlier = parting.length + step;
                self.take_on_lag(now, lag);
            }
            if let Some(from) = opens {
                let table = &mut *self.dates.0.lock();
                let is_level = std::mem::take(&mut self.is_level);
                table.opening =
                    Some((Opening::new(now, self.lag, table.max_delay, is_level), from));
            }
            let track = self.picture.get_or_insert_with(|| Track::new(now, time, self.lag));
            let is_moving = track.is_moving();
            self.has_leapt |= track.advance(now, time, self.keeps_lag) == Some(true) && is_moving;
            let (date, lag) = (track.clock.date(), track.clock.lag());
            self.follow_opening(now);
            if nth == 0 {
                self.note(now, piece.came, date, lag);
            }
        }
    }

    /// The date and the lag of a track of sound, if it has advanced.
    fn on_sound(&mut self, now: Instant, id: u32, time: MediaTime) -> Option<(Instant, TimeDelta)> {
        let Some(track) = self.sounds.get_mut(&id).filter(|it| time.ticks_after(it.latest) >= 0)
        else {
            self.sounds.insert(id, Track::new(now, time, self.lag));
            return Some((self.sounds[&id].clock.date(), self.lag));
        };
        track.advance(now, time, self.keeps_lag).map(|_| (track.clock.date(), track.clock.lag()))
    }

    fn note(&mut self, now: Instant, came: Instant, date: Instant, lag: TimeDelta) {
        if date >= self.latest.min(self.latest_came) {
            (self.latest, self.latest_came, self.lag) = (date, now, lag);
        }
        let backlog = self.picture.as_ref().and_then(|it| it.clock.backlog_date());
        // A picture that has gone still cannot show that its backlog is over.
        let mut tracks = self.picture.iter().chain(self.sounds.values());
        let backlog = backlog.filter(|_| tracks.any(|it| it.clock.is_racing(now)));
        self.dates.note(Entry { came, date: self.latest.min(backlog.unwrap_or(Instant::NEVER)) });
        // Viewers skip a long backlog too, and the operator must hear of that.
        let table = &mut *self.dates.0.lock();
        let unsure = table.opening.as_ref().filter(|(it, _)| now < it.unsure_until);
        let outrun = unsure.map(|(it, _)| it.gain()).filter(|&it| it >= table.max_delay);
        table.lag = Some(self.lag).max(backlog.map(|it| came - it)).max(outrun);
    }
}

impl Drop for Dater {
    fn drop(&mut self) {
        let table = &mut *self.dates.0.lock();
        (table.lag, table.is_given_up) = (None, false);
        // A connection that breaks off within its backlog has not shown how long that was.
        if let Some((opening, from)) = &mut table.opening {
            let until = std::mem::replace(&mut opening.unsure_until, Instant::LONG_AGO);
            let (now, from) = (self.latest_came, *from);
            if self.keeps_lag && now < until && opening.gain() > DOUBTFUL_LEAP {
                table.backdate(now, from, table.max_delay + JITTER);
            }
        }
        if let Some(track) = self.picture.as_ref().filter(|_| self.keeps_lag) {
            let length = self.earlier + TimeDelta::millis(track.ticks / 90);
            let made = track.latest_came - track.clock.lag();
            table.parting = Some(Parting { time: track.latest, made, length });
        }
    }
}

type SoundTimes = Vec<(u32, MediaTime)>;

/// One track's timestamps, which wrap, on a clock that does not.
struct Track {
    clock: OtherClock,
    latest: MediaTime,
    latest_came: Instant,
    /// From the first to the latest, at 90 kHz.
    ticks: i64,
    last_step: Option<TimeDelta>,
    /// By how much in all its timestamps have come sooner than seemed possible.
    gain: TimeDelta,
    /// The last timestamp leapt out of a backlog, and was not believed.
    has_doubted: bool,
}

impl Track {
    fn new(now: Instant, first: MediaTime, lag: TimeDelta) -> Self {
        Self {
            clock: OtherClock::lagging(now, 0, lag),
            latest: first,
            latest_came: now,
            ticks: 0,
            last_step: None,
            gain: TimeDelta::ZERO,
            has_doubted: false,
        }
    }

    fn is_moving(&self) -> bool {
        self.last_step.is_some_and(|it| it < LONGEST_FRAME)
    }

    /// If `time` is the latest so far, returns what [`OtherClock::read`] makes of it.
    fn advance(&mut self, now: Instant, time: MediaTime, keeps_lag: bool) -> Option<bool> {
        let micros = |ticks: i64| ticks.wrapping_mul(100) / 9;
        let step = Some(time.ticks_after(self.latest)).filter(|&it| it > 0)?;
        // One stray timestamp must not make all the rest of a backlog pass for new.
        let leaps_out = self.is_moving()
            && self.clock.lag().min(TimeDelta::micros(micros(step))) > DOUBTFUL_LEAP;
        self.has_doubted = leaps_out && !self.has_doubted;
        if self.has_doubted {
            return None;
        }
        (self.latest, self.ticks) = (time, self.ticks.wrapping_add(step));
        let (step, lag) = (TimeDelta::micros(micros(step)), self.clock.lag());
        let waited = now - std::mem::replace(&mut self.latest_came, now);
        let is_same_writer =
            |usual| usual < DOUBTFUL_LEAP && (keeps_lag || waited < usual + CHANGE_OF_WRITER);
        self.gain += (step - waited - lag).max(TimeDelta::ZERO);
        // An encoder that drops its backlog skips to the present. A jump beyond that shows nothing of the lag.
        let has_jumped = lag.min(step - waited - lag) > DOUBTFUL_LEAP;
        if self.last_step.replace(step).is_some_and(is_same_writer) && has_jumped {
            self.clock = OtherClock::lagging(now, micros(self.ticks), lag);
            return Some(true);
        }
        Some(self.clock.read(now, micros(self.ticks)))
    }
}
