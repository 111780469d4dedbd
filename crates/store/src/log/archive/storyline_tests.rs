//! Two origins broadcast parts of one film, whose generations are numbered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use swarmcast_proto::wire::{ClockTie, manifest_fields as field};
use swarmcast_proto::{Epoch, Generation, GenerationId, Manifest, TimeDelta};

use super::index::{Entry, Index, Source};
use crate::samples::{generations, key};

const STEP: TimeDelta = TimeDelta::millis(150);
/// Generations from one keyframe to the next.
const GROUP: i64 = 10;
const START_S: u64 = 1_800_000_000;

#[derive(Clone, Debug, Default)]
struct Run {
    nth: u64,
    is_standby: bool,
    /// It begins at a keyframe.
    film: Range<i64>,
    /// What its feed lacked, and what only its first rendition's did.
    gaps: [Range<i64>; 2],
    /// How much later its feed is than the first origin's.
    lag: TimeDelta,
    clock_error_s: i64,
    has_own_encoder: bool,
    /// Each group comes all at once.
    has_unfit_fragments: bool,
    /// A keyframe that had not all come when it was signed.
    unnamed: Option<i64>,
    /// How long after its last video it ends the broadcast, if it does.
    end: Option<TimeDelta>,
}

impl Run {
    fn epoch(&self, rendition: u8) -> Epoch {
        let nonce = u64::from(self.is_standby) << 63 | self.nth;
        Epoch { count: START_S + self.nth, nonce, rendition }
    }

    /// What its clock reads when the first origin gets the film's beginning.
    fn uptime(&self) -> TimeDelta {
        TimeDelta::secs(100 + 1_000 * self.nth as i64)
    }
}

struct Held {
    index: Index,
    sample: Manifest,
    film: BTreeMap<GenerationId, i64>,
}

impl Held {
    /// Each run is tied to the last one of the other origin.
    fn of(runs: &[Run]) -> Self {
        let sample = generations("K")[0].manifest().clone();
        let mut held = Self { index: Index::default(), sample, film: BTreeMap::new() };
        for (nth, run) in runs.iter().enumerate() {
            let replaced = runs[..nth].iter().rfind(|it| it.is_standby != run.is_standby);
            (0..2).for_each(|rendition| held.record(run, rendition, replaced));
        }
        held.index.settle();
        held
    }

    fn record(&mut self, run: &Run, rendition: u8, replaced: Option<&Run>) {
        let gaps = &run.gaps[..2 - usize::from(rendition)];
        let mut id = GenerationId { epoch: run.epoch(rendition), seq: 0 };
        let time_of = |at: i64| {
            run.uptime() + run.lag + STEP * (at - at % GROUP * i64::from(run.has_unfit_fragments))
        };
        let mut is_playable = true;
        for at in run.film.clone() {
            let keyframe = (at - run.film.start) % GROUP == 0;
            is_playable = (is_playable || keyframe) && !gaps.iter().any(|it| it.contains(&at));
            if !is_playable {
                continue;
            }
            let mut manifest = Manifest { id, time: time_of(at), keyframe, ..self.sample.clone() };
            let fields = &mut manifest.extensions;
            let zero_s = START_S as i64 + run.clock_error_s - run.uptime().as_millis() / 1_000;
            fields.set(field::CLOCK_ZERO_S, &(zero_s as u64));
            if run.unnamed != Some(at) {
                fields.set(
                    field::PICTURE_ID,
                    &(1 + at as u32 + 10_000 * u32::from(run.has_own_encoder)),
                );
            }
            if let Some(other) = replaced {
                let (theirs, ours) = (other.uptime(), run.uptime());
                fields.set(
                    field::CLOCK_TIE,
                    &ClockTie { run: other.epoch(0).nonce, theirs, ours, slack: 0 },
                );
                let phase = if run.has_own_encoder == other.has_own_encoder { 0 } else { 650 };
                fields.set(
                    field::FEED_LAG_MS,
                    &((run.lag - other.lag).as_millis().max(0) as u16 + phase),
                );
            }
            self.add(manifest);
            self.film.insert(id, at);
            id = id.next();
        }
        if let Some(wait) = run.end {
            let time = time_of(run.film.end) + wait;
            self.add(Manifest { id, time, keyframe: false, last: true, ..self.sample.clone() });
        }
    }

    fn add(&mut self, mut manifest: Manifest) {
        if manifest.keyframe || manifest.last {
            manifest = Generation::sign(manifest, Vec::new(), &key()).manifest().clone();
        }
        self.index.add(&manifest, Entry::new(&manifest, (Source::Log, 0, 0), 1), &key().stream());
    }

    fn played(&self, rendition: u8) -> Vec<i64> {
        let groups = self.index.storyline(rendition).groups();
        let ids = groups.flat_map(|it| {
            (0..it.count).map(|nth| GenerationId { seq: it.first.seq + nth, ..it.first })
        });
        ids.filter_map(|id| self.film.get(&id).copied()).collect()
    }

    /// The film's groups that some rendition of some run has whole.
    fn whole_groups(&self) -> BTreeSet<i64> {
        let all = Vec::from_iter(self.film.iter().map(|(id, at)| (id.epoch, at / GROUP)));
        all.chunk_by(PartialEq::eq)
            .filter(|it| it.len() == GROUP as usize)
            .map(|it| it[0].1)
            .collect()
    }
}

#[test]
fn whatever_the_partings_lags_and_clocks_the_film_is_played_once_and_in_order() {
    for seed in 0..400_u64 {
        let mut bytes = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut draw = |range: Range<i64>| {
            let mut word = [0; 4];
            bytes.fill(&mut word);
            range.start + i64::from(u32::from_le_bytes(word)) % (range.end - range.start)
        };
        let (has_two, lag) = (seed % 2 == 1, TimeDelta::millis(draw(-3_000..3_000)));
        let (clock_error_s, mut runs) = (3_600 * draw(-1..2), Vec::<Run>::new());
        for nth in 0..draw(2..5) as u64 {
            let is_standby = nth % 2 == 1;
            // It takes over while the other goes on, or a little after, but not before its own last run has ended.
            let own_end = runs.iter().rev().nth(1).map_or(0, |it| it.film.end);
            let wanted = runs.last().map_or(0, |it| draw(it.film.start + 40..it.film.end + 30));
            let phase = if has_two && is_standby { 4 } else { 0 };
            let start = (wanted.max(own_end) + GROUP - 1) / GROUP * GROUP + phase;
            let film = start..start + draw(50..250);
            let gaps = [(); 2].map(|()| {
                let from = draw(start + GROUP..start + 400);
                from..from + draw(12..80)
            });
            let run = Run { nth, is_standby, film, gaps, ..Run::default() };
            runs.push(match is_standby {
                true => Run { lag, clock_error_s, has_own_encoder: has_two, ..run },
                false => run,
            });
        }
        let mut held = Held::of(&runs);
        held.index.keep_within(TimeDelta::secs(600));
        held.index.end();
        for played in [0, 1].map(|it| held.played(it)) {
            assert!(
                played.is_sorted_by(|one, next| one < next),
                "seed {seed}: {played:?} of {runs:?}"
            );
            for group in held.whole_groups().into_iter().filter(|_| !has_two) {
                let count = played.iter().filter(|&it| it / GROUP == group).count();
                assert_eq!(count, GROUP as usize, "seed {seed}, group {group} of {runs:?}");
            }
        }
    }
}

#[test]
fn a_standby_that_took_over_and_gave_way_does_not_end_the_window() {
    let first = Run { film: 0..400, ..Run::default() };
    let standby = Run { nth: 1, is_standby: true, film: 100..165, ..Run::default() };
    let live = Held::of(&[first.clone(), standby.clone()]);
    assert_eq!(live.index.span().map(|it| it.end - it.start), Some(STEP * 399));
    assert_eq!(live.played(0), Vec::from_iter(0..390), "the last group may yet grow");
    assert!(Held::of(&[Run { end: Some(TimeDelta::ZERO), ..first }, standby]).index.is_over());
}

#[test]
fn however_a_quiet_match_is_ended_it_is_over_and_has_its_last_group() {
    let (played, later) = (Run { film: 0..105, ..Run::default() }, Some(TimeDelta::secs(500)));
    let by_its_run = Held::of(&[Run { end: later, ..played.clone() }]);
    let by_another = Held::of(&[played.clone(), Run { nth: 1, end: later, ..Run::default() }]);
    let mut by_no_run = Held::of(&[played]);
    by_no_run.index.end();
    for mut held in [by_its_run, by_another, by_no_run] {
        held.index.keep_within(TimeDelta::secs(25));
        assert!(held.index.is_over());
        assert_eq!(held.played(0), Vec::from_iter(0..105));
        assert_eq!(held.index.span().map(|it| it.end - it.start), Some(STEP * 104));
    }
}

#[test]
fn a_run_that_stopped_within_a_long_fragment_gives_way_to_the_whole_of_it() {
    let first = Run { film: 0..2 * GROUP + 7, has_unfit_fragments: true, ..Run::default() };
    let (film, end) = (2 * GROUP..5 * GROUP, Some(STEP));
    let second = Run { nth: 1, is_standby: true, film, end, ..first.clone() };
    assert_eq!(Held::of(&[first, second]).played(0), Vec::from_iter(0..5 * GROUP));
}
