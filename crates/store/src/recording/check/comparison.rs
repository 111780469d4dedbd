//! Compares the frames of one kind that an export has with those that its folders hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use super::census::{Census, Frame, Maker, Stretch};

/// One moment reaches two origins within this, and nothing is shown twice so soon.
const SAME_MOMENT: TimeDelta = TimeDelta::millis(1_500);
/// A frame that comes more often than this is of a still scene, and shows nothing of its place.
const MOST_PLACES: usize = 64;
/// Nor do the sources have one more often than this if they had it once or twice each.
const MOST_COPIES: usize = 16;
/// `swarmcast send` sends nothing again that is older than 30 s.
const LONGEST_RESEND: TimeDelta = TimeDelta::secs(35);

/// One frame in so many is enough to compare two clocks by.
const SKEW_STRIDE: usize = 8;

/// A frame of a source: its name, and the places of its stretch and of itself in that.
type Held = (u64, u32, u32);

/// A frame of an export.
#[derive(Clone, Copy)]
pub struct Written {
    pub frame: Frame,
    /// Counting from 0.
    pub file: u32,
}

/// Pictures that a source has, and no file.
pub struct Lack {
    pub count: usize,
    pub date: Instant,
    pub maker: Maker,
    /// The written ones that the source has on each side of them.
    pub between: [Option<Written>; 2],
    /// Each of those was shown only once, so the written one is not of some other showing.
    pub is_placed: bool,
}

pub struct Comparison<'a> {
    kind: usize,
    sources: &'a [Stretch],
    /// By name.
    held: Vec<Held>,
    pub written: Vec<Written>,
    /// The places in `written`, by name.
    places: Vec<u32>,
    /// How far the second's dates are ahead of the first's, by the frames that both have and that were written once.
    skews: BTreeMap<[Maker; 2], TimeDelta>,
}

impl<'a> Comparison<'a> {
    /// The two must have been thinned alike.
    pub fn new(sources: &'a Census, export: &Census, kind: usize) -> Self {
        assert_eq!(sources.strides[kind], export.strides[kind]);
        let sources = &sources.stretches[..];
        let mut held = Vec::from_iter((0..).zip(sources).flat_map(|(stretch, it)| {
            (0..).zip(&it.frames[kind]).map(move |(nth, it)| (it.name, stretch, nth))
        }));
        held.sort_unstable();
        let written = Vec::from_iter(export.stretches.iter().flat_map(|it| {
            it.frames[kind].iter().map(|&frame| Written { frame, file: it.source.line as u32 })
        }));
        let mut places = Vec::from_iter(0..written.len() as u32);
        places.sort_unstable_by_key(|&it| (written[it as usize].frame.name, it));
        let mut comparison = Self { kind, sources, held, written, places, skews: BTreeMap::new() };
        comparison.skews = comparison.measure_skews();
        comparison
    }

    fn measure_skews(&self) -> BTreeMap<[Maker; 2], TimeDelta> {
        let mut lags = BTreeMap::<_, Vec<_>>::new();
        for Written { frame, .. } in self.written.iter().step_by(SKEW_STRIDE) {
            let copies = Some(self.copies_of(frame.name)).filter(|it| it.len() <= MOST_COPIES);
            let copies =
                copies.filter(|_| self.places_of(frame.name).len() == 1).unwrap_or_default();
            for (nth, later) in copies.iter().enumerate() {
                for earlier in &copies[..nth] {
                    let makers = [earlier, later].map(|it| self.stretch(it).source.maker);
                    lags.entry(makers).or_default().push(self.lag(earlier, later));
                }
            }
        }
        let median = |(makers, mut lags): (_, Vec<TimeDelta>)| {
            lags.sort_unstable();
            (makers, lags[lags.len() / 2])
        };
        lags.into_iter().map(median).collect()
    }

    /// The runs of places whose frames their file has had already, though they were shown only once.
    pub fn repeats(&self) -> Vec<Range<usize>> {
        // How long before each place its file had the same frame.
        let distance = |place: usize| {
            let Written { frame, file } = self.written[place];
            let places = self.places_of(frame.name);
            let earlier = places[..places.partition_point(|&it| (it as usize) < place)].last()?;
            let earlier = self.written[*earlier as usize];
            (earlier.file == file).then(|| frame.at() - earlier.frame.at())
        };
        let again = (0..self.written.len()).filter(|&it| distance(it).is_some());
        let runs = runs(again).into_iter().flat_map(|run| {
            // One showing ends before the next begins, and their dates are as far apart as their places.
            let length = self.written[run.end - 1].frame.at() - self.written[run.start].frame.at();
            run.filter(move |&place| {
                let span = distance(place).map_or(length, |it| length.min(it.scaled(0.5)));
                self.was_shown_once(self.written[place].frame.name, span)
            })
        });
        self::runs(runs)
    }

    /// The runs of places whose frames a source has before others that their file has had already.
    pub fn steps_back(&self) -> Vec<Range<usize>> {
        let (mut early, mut firsts) = (BTreeSet::new(), BTreeMap::new());
        for (place, stretch) in self.sources.iter().enumerate().rev() {
            for (nth, frame) in stretch.frames[self.kind].iter().enumerate().rev() {
                let (own, line) = ((frame.name, place as u32, nth as u32), stretch.source.line);
                let is_again = |it: &Held| *it < own && self.stretch(it).source.line == line;
                if !self.was_shown_once(frame.name, TimeDelta::ZERO)
                    || self.copies_of(frame.name).iter().any(is_again)
                {
                    continue;
                }
                let file_of = |&it: &u32| self.written[it as usize].file;
                for places in
                    self.places_of(frame.name).chunk_by(|one, next| file_of(one) == file_of(next))
                {
                    // The first place in that file which has any later frame of the line.
                    let first = firsts.entry((line, file_of(&places[0]))).or_insert(places[0]);
                    early.extend((places[0] > *first).then_some(places[0] as usize));
                    *first = places[0].min(*first);
                }
            }
        }
        runs(early.into_iter())
    }

    /// What the sources have and the export has not, unless it has another copy of those moments.
    pub fn lacks(&self) -> Vec<Lack> {
        let is_input = |it: &Held| matches!(self.stretch(it).source.maker, Maker::Input { .. });
        let strangers =
            self.written.iter().filter(|it| self.copies_of(it.frame.name).is_empty()).count();
        // The log of saved input has other pictures than that if a ladder made it.
        let mirrors = BTreeSet::from_iter(self.sources.iter().filter_map(|stretch| {
            let mut frames = stretch.frames[self.kind].iter();
            frames
                .any(|it| self.copies_of(it.name).iter().any(is_input))
                .then_some(stretch.source.line)
        }));
        let mut lacks = Vec::new();
        for (place, stretch) in (0..).zip(self.sources) {
            let (frames, source) = (&stretch.frames[self.kind], stretch.source);
            if matches!(source.maker, Maker::Log { is_here: true, .. })
                && !mirrors.contains(&source.line)
            {
                continue;
            }
            let absent = (0..frames.len()).filter(|&nth| self.is_absent(place, nth as u32));
            for run in runs(absent) {
                let count = frames[run.clone()].iter().filter(|it| !it.is_excused).count();
                let [before, after] = [run.start.wrapping_sub(1), run.end]
                    .map(|it| frames.get(it).map_or(&[][..], |it| self.places_of(it.name)));
                // A reader that changes the pictures' bytes leaves nothing to go by.
                let is_changed = before.is_empty() && after.is_empty() && 2 * strangers >= count;
                if count > 0 && !is_changed && !self.is_replaced(count, before, after) {
                    let between =
                        [before, after].map(|it| Some(self.written[*it.first()? as usize]));
                    let date = stretch.date(frames[run.start].at());
                    let is_placed = between.iter().all(|it| {
                        it.is_some_and(|it| self.was_shown_once(it.frame.name, TimeDelta::ZERO))
                    });
                    lacks.push(Lack { count, date, maker: source.maker, between, is_placed });
                }
            }
        }
        lacks
    }

    /// The place of a written frame with the `second` name that follows one with the `first`, within `most`.
    pub fn place_after(&self, first: u64, second: u64, most: usize) -> Option<usize> {
        self.places_of(second).iter().map(|&it| it as usize).find(|&place| {
            let before = &self.written[place.saturating_sub(most)..place];
            before.iter().any(|it| it.frame.name == first && it.file == self.written[place].file)
        })
    }

    /// Whether a source has the frame at this `place` of the export straight after the one before.
    pub fn follows_on(&self, place: usize) -> bool {
        let [last, next] = [place - 1, place].map(|it| self.written[it].frame.name);
        let copies = self.copies_of(next);
        copies.len() > MOST_PLACES
            || copies.iter().any(|copy| {
                let (stretch, frames) = (self.stretch(copy), &self.stretch(copy).frames[self.kind]);
                let joint = stretch.joint.filter(|it| it.jump == Some(TimeDelta::ZERO));
                let earlier = joint.and_then(|it| self.sources[it.after].frames[self.kind].last());
                frames[..copy.2 as usize].last().or(earlier).is_some_and(|it| it.name == last)
            })
    }

    /// From the first place to the last whose frame a source has, and no other place.
    pub fn known_span(&self) -> Range<usize> {
        let is_known = |it: &Written| {
            self.places_of(it.frame.name).len() == 1 && !self.copies_of(it.frame.name).is_empty()
        };
        let mut written = self.written.iter();
        written.clone().position(is_known).unwrap_or(0)..written.rposition(is_known).unwrap_or(0)
    }

    pub fn places_of(&self, name: u64) -> &[u32] {
        let name_of = |&it: &u32| self.written[it as usize].frame.name;
        let places = &self.places[self.places.partition_point(|it| name_of(it) < name)..];
        &places[..count_equal(places, |it| name_of(it) == name)]
    }

    fn copies_of(&self, name: u64) -> &[Held] {
        let copies = &self.held[self.held.partition_point(|it| it.0 < name)..];
        &copies[..count_equal(copies, |it| it.0 == name)]
    }

    fn stretch(&self, copy: &Held) -> &Stretch {
        &self.sources[copy.1 as usize]
    }

    fn frame(&self, copy: &Held) -> Frame {
        self.stretch(copy).frames[self.kind][copy.2 as usize]
    }

    /// How much later the `other` copy is dated.
    fn lag(&self, one: &Held, other: &Held) -> TimeDelta {
        let [one, other] = [one, other].map(|it| self.stretch(it).date(self.frame(it).at()));
        other - one
    }

    /// Within one feed, the same bytes with the encoder's same timestamp are the same frame.
    fn is_resend(&self, one: &Held, other: &Held) -> bool {
        self.stretch(one).source.is_kin(self.stretch(other).source)
            && self.frame(one).due == self.frame(other).due
            && size(self.lag(one, other)) <= LONGEST_RESEND
    }

    /// Whether no server had the frame with this `name` twice, and all had it at one time, or within this `span`.
    fn was_shown_once(&self, name: u64, span: TimeDelta) -> bool {
        let are_one = |earlier: &Held, later: &Held| {
            let both = [earlier, later].map(|it| self.stretch(it));
            match both.map(|it| it.source.maker) {
                _ if self.is_resend(earlier, later) => true,
                [Maker::Log { is_standbys: one, .. }, Maker::Log { is_standbys, .. }]
                    if one == is_standbys =>
                {
                    false
                }
                // A takeover dates the log too late by any amount, so only its term tells.
                [Maker::Input { .. }, Maker::Log { is_here, .. }] => is_here,
                [one, other] => {
                    let skew = self.skews.get(&[one, other]).copied().unwrap_or(TimeDelta::ZERO);
                    let lag = self.lag(earlier, later);
                    one != other
                        && both.iter().all(|it| it.is_dated())
                        && size(lag).min(size(lag - skew)) <= span.max(SAME_MOMENT)
                }
            }
        };
        let copies = self.copies_of(name);
        (1..=MOST_COPIES).contains(&copies.len())
            && (0..copies.len()).all(|nth| copies[..nth].iter().all(|it| are_one(it, &copies[nth])))
    }

    /// Whether the export has the `nth` frame of this `stretch` less often than its source has had it by then.
    fn is_absent(&self, stretch: u32, nth: u32) -> bool {
        let own = &self.sources[stretch as usize];
        let name = own.frames[self.kind][nth as usize].name;
        let (copies, written) = (self.copies_of(name), self.places_of(name).len());
        let is_of_source = |copy: &&Held| match (own.source.maker, self.stretch(copy).source) {
            (maker @ Maker::Input { .. }, other) => other.maker == maker,
            (_, other) => other.line == own.source.line,
        };
        let by_then =
            copies.iter().take_while(|it| (it.1, it.2) <= (stretch, nth)).filter(is_of_source);
        let is_new =
            |copy: &&Held| !by_then.clone().any(|it| it < *copy && self.is_resend(it, copy));
        written == 0
            || ((written + 1..=MOST_COPIES).contains(&copies.len())
                && by_then.clone().filter(is_new).count() > written)
    }

    /// Whether `count` other frames go on from one of the places `before`, or lead to one of those `after`.
    fn is_replaced(&self, count: usize, before: &[u32], after: &[u32]) -> bool {
        let stands_in = |others: Range<usize>, steps: Range<usize>, ends: &[u32]| {
            let is_stranger = |it: &&Written| self.copies_of(it.frame.name).is_empty();
            self.written.get(others.clone()).is_some_and(|written| {
                !ends.iter().any(|&it| others.contains(&(it as usize)))
                    && (steps.clone().all(|it| self.follows_on(it))
                        || 2 * written.iter().filter(is_stranger).count() >= count)
            })
        };
        let goes_on = |&it: &u32| {
            let others = it as usize + 1..it as usize + 1 + count;
            stands_in(others.clone(), others, after)
        };
        let leads_up = |&it: &u32| {
            let (end, start) = (it as usize, (it as usize).checked_sub(count));
            start.is_some_and(|start| stands_in(start..end, start + 1..end + 1, before))
        };
        before.len().max(after.len()) > MOST_PLACES
            || before.iter().any(goes_on)
            || after.iter().any(leads_up)
    }
}

/// How many of the first `items` are equal to something, which is seldom more than a few.
fn count_equal<T>(items: &[T], is_equal: impl Fn(&T) -> bool) -> usize {
    let near = items.iter().take(8).position(|it| !is_equal(it));
    near.unwrap_or_else(|| items.partition_point(is_equal))
}

/// The runs of consecutive numbers among these rising `places`.
fn runs(places: impl Iterator<Item = usize>) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for place in places {
        match runs.last_mut().filter(|it| it.end == place) {
            Some(last) => last.end += 1,
            None => runs.push(place..place + 1),
        }
    }
    runs
}

fn size(span: TimeDelta) -> TimeDelta {
    span.max(TimeDelta::ZERO - span)
}
