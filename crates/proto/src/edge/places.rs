//! The places of viewers that live on leases. See `journal/401-a-place-is-kept.md`.
//!
//! The viewer keeps the proof of its own place, so that it outlives the origin that gave it. Both
//! origins of a pair have the same key, and so each can check what the other issued.

use super::ties::{Side, Tie};
use crate::place_keys::PlaceKeys;
use crate::wire::{Message, Place};
use crate::{Epoch, Instant, TimeDelta};

/// A seniority is an epoch's count, followed by a serial number of this many bits.
const SERIAL_BITS: u32 = 26;
/// A seniority modulo this is the number of the tracker that gave it, so no two give the same.
pub(crate) const GRANTORS: u8 = 128;

/// Holders that wait for a stream ask more often than this.
const SHOWING_PAUSE: TimeDelta = TimeDelta::secs(10);

/// What the date of another run's place says of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    Recent,
    /// It is old, but so may all be, after a long outage or by a clock that differs from ours.
    Doubtful,
    /// It had lapsed by the time that some other was issued.
    Lapsed,
}

/// Issues places, and checks those that are shown.
pub(super) struct Places {
    pub keys: PlaceKeys,
    /// Below [`GRANTORS`], and zero at an origin.
    pub grantor: u8,
    /// The run that is being broadcast, and when its first object was made.
    run: Option<(Epoch, Instant)>,
    last_seniority: u64,
    /// A reading of the wall clock in Unix seconds, and the instant at which it was taken.
    pub wall_clock: (u64, Instant),
    /// The latest date on any place of another run that has been shown.
    latest_shown: u64,
    /// When such places began to be shown without a pause, and when the last was.
    shown: (Instant, Instant),
    /// There is reason to think that another run came just before this one.
    pub follows_a_run: bool,
}

impl Places {
    pub fn new(keys: PlaceKeys) -> Self {
        let wall_clock = (0, Instant::ZERO);
        Self {
            keys,
            grantor: 0,
            run: None,
            last_seniority: 0,
            wall_clock,
            latest_shown: 0,
            shown: (Instant::LONG_AGO, Instant::LONG_AGO),
            follows_a_run: false,
        }
    }

    /// In Unix seconds.
    pub fn date(&self, now: Instant) -> u64 {
        let (unix_s, then) = self.wall_clock;
        unix_s.saturating_add_signed((now - then).as_millis() / 1_000)
    }

    /// Takes in a genuine `place` of another run. Any place lapses within `life` of its issue.
    pub fn age_of(&mut self, now: Instant, place: &Place, life: TimeDelta) -> Age {
        let (date, life) = (self.date(now), life.as_millis() as u64 / 1_000);
        // A date from a clock that was far ahead must not make all others lapse.
        if place.date <= date + life {
            self.latest_shown = self.latest_shown.max(place.date);
        }
        match place.date + life {
            end if end >= date => Age::Recent,
            end if end >= self.latest_shown => Age::Doubtful,
            _ => Age::Lapsed,
        }
    }

    /// A place of another run is shown `now`. Returns for how long their holders have been calling.
    pub fn note_shown(&mut self, now: Instant) -> TimeDelta {
        let (since, last) = self.shown;
        self.shown = (if now < last + SHOWING_PAUSE { since } else { now }, now);
        now - self.shown.0
    }

    /// `epoch` is being broadcast `now`.
    pub fn on_air(&mut self, now: Instant, epoch: Epoch) {
        if self.run.is_none_or(|(run, _)| run < epoch.run()) {
            self.run = Some((epoch.run(), now));
            self.last_seniority = self.last_seniority.max(epoch.count << SERIAL_BITS);
        }
    }

    /// When the present run went on air.
    pub fn run_began(&self) -> Instant {
        self.run.map_or(Instant::LONG_AGO, |(_, began)| began)
    }

    /// The seniority of a viewer that is let in after all others.
    pub fn next_seniority(&mut self) -> u64 {
        let step = u64::from(GRANTORS);
        self.last_seniority = (self.last_seniority / step + 1) * step + u64::from(self.grantor);
        self.last_seniority
    }

    /// `place`, as issued by the present run. Only its tag says which side it is `tied_to`.
    pub fn issue(&self, place: Place, tied_to: Option<Side>) -> Place {
        let place = Place { run: self.run.map_or(0, |(run, _)| self.mark(run)), ..place };
        Place { tag: self.tag(place, tied_to).unwrap_or(0), ..place }
    }

    /// What some other tracker would put as the run of its places.
    pub fn anothers_mark(&self) -> u64 {
        self.run.map_or(0, |(run, _)| self.mark(run) ^ 1 << 63)
    }

    /// `place`, as issued by the run that it names.
    pub fn vouch_for(&self, place: Place) -> Place {
        Place { tag: self.tag(place, None).unwrap_or(0), ..place }
    }

    /// `None` if `place` is not genuine.
    pub fn tie_of(&self, place: &Place) -> Option<Tie> {
        let mut sides = [None, Some(Side::Primary), Some(Side::Standby)].into_iter();
        let side = sides.find(|&it| Some(place.tag) == self.tag(*place, it))?;
        Some(Tie { side, date: place.date, latest: place.date })
    }

    pub fn is_of_another_run(&self, place: &Place) -> bool {
        self.run.is_none_or(|(run, _)| (run.nonce ^ place.run) << GRANTORS.ilog2() != 0)
    }

    /// A place names its grantor in the top bits of its run's nonce.
    fn mark(&self, run: Epoch) -> u64 {
        run.nonce ^ u64::from(self.grantor).rotate_right(GRANTORS.ilog2())
    }

    /// Whether another tracker issued `place`, in the present run.
    pub fn is_of_another_grantor(&self, place: &Place) -> bool {
        let is_ours = |(run, _): (Epoch, _)| place.run == self.mark(run);
        !self.is_of_another_run(place) && !self.run.is_some_and(is_ours)
    }

    /// Whoever is let in from now on comes after the holder of `place`.
    pub fn follow(&mut self, place: &Place) {
        self.last_seniority = self.last_seniority.max(place.seniority);
    }

    fn tag(&self, place: Place, tied_to: Option<Side>) -> Option<u64> {
        let mut message = Message::default();
        message.field(&Place { tag: tied_to.map_or(0, |it| it as u64 + 1), ..place });
        let hash = blake3::keyed_hash(&self.keys.of_date(place.date)?, &message);
        hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
    }
}
