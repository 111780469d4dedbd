use std::collections::VecDeque;
use std::ops::Range;

use crate::fixtures::*;
use crate::params::PlayoutParams;
use crate::stream::cache::GenerationCache;
use crate::viewer::playout::{Playout, Timeline};
use crate::{
    Epoch, Event, Generation, GenerationId, Instant, Manifest, SkipReason, State, TimeDelta,
};

/// How long after its birth a generation is verified, unless a test says otherwise.
const LAG: TimeDelta = TimeDelta::millis(500);

/// A viewer's playout, with generations coming in as a test decides.
struct Cinema {
    playout: Playout,
    cache: GenerationCache,
    now: Instant,
    epoch: Epoch,
    began: Instant,
    /// Every generation before this one has had its manifest delivered.
    signed: u32,
    last: Option<u32>,
    corrupt: Option<u32>,
    events: Vec<(Instant, Event)>,
}

impl Cinema {
    /// A viewer that asks to watch this long into the stream.
    fn asked_at(millis: i64) -> Self {
        Self {
            playout: Playout::new(
                &PlayoutParams::DEFAULT,
                crate::Profile::Native,
                MAX_DELAY,
                at(millis),
            ),
            cache: GenerationCache::new(MAX_DELAY),
            now: at(millis),
            epoch: EPOCH,
            began: at(0),
            signed: 0,
            last: None,
            corrupt: None,
            events: Vec::new(),
        }
    }

    fn ingested(&self, seq: u32) -> Instant {
        self.began + PERIOD * i64::from(seq)
    }

    /// Manifests come at birth. Each generation comes at the age that `lag` gives, or never.
    fn run(&mut self, span: TimeDelta, lag: impl Fn(u32) -> Option<TimeDelta>) {
        let (until, epoch, last) = (self.now + span, self.epoch, self.last);
        let make = |seq| generation(epoch, seq, if Some(seq) == last { 0 } else { 10 });
        while self.now < until {
            self.now += TimeDelta::millis(10);
            while self.ingested(self.signed) <= self.now && last.is_none_or(|it| self.signed <= it)
            {
                self.cache.add_manifest(make(self.signed).manifest().clone());
                self.signed += 1;
            }
            for seq in self.cache.seqs() {
                let has_come = lag(seq).is_some_and(|lag| self.ingested(seq) + lag <= self.now);
                if has_come && self.cache.generation(seq).is_none() {
                    self.cache.add_generation(make(seq));
                }
            }
            self.show();
        }
    }

    fn run_well(&mut self, secs: i64) {
        self.run(TimeDelta::secs(secs), |_| Some(LAG));
    }

    fn show(&mut self) {
        let (timeline, mut events) = (
            Timeline {
                cache: &self.cache,
                began: self.began,
                uncertainty: TimeDelta::millis(340),
                standstill: Default::default(),
                trust: Default::default(),
            },
            VecDeque::new(),
        );
        self.playout.choose_start(self.now, timeline, false, |_| true);
        self.playout.advance(
            self.now,
            Some(timeline),
            |seq| Some(seq) == self.corrupt,
            &mut events,
        );
        self.events.extend(events.into_iter().map(|event| (self.now, event)));
    }

    fn plays(&self) -> impl Iterator<Item = (Instant, GenerationId)> {
        self.events.iter().filter_map(|(at, event)| match event {
            Event::Play { generation, .. } => Some((*at, generation.id())),
            _ => None,
        })
    }

    fn first_played(&self) -> u32 {
        self.plays().next().expect("something was played").1.seq
    }

    /// What was skipped, having checked that every generation from the first played is accounted
    /// for once and in order, that none was late, and that play goes on.
    #[track_caller]
    fn skips(&self) -> Vec<(Range<u32>, SkipReason)> {
        let (mut next, mut skips) = (self.plays().next().unwrap().1, Vec::new());
        for (at, event) in &self.events {
            if let Event::Play { generation, deadline, .. } = event {
                let began = if next.epoch == self.epoch { self.began } else { Instant::ZERO };
                assert_eq!(generation.id(), next);
                assert!(
                    at <= deadline && *deadline <= began + generation.manifest().time + MAX_DELAY
                );
                next.seq += 1;
            } else if let Event::Skip { from, until, reason } = *event {
                assert!(from == next && from < until, "{event:?} where {next} was due");
                skips.push((from.seq..until.seq, reason));
                next = until;
            }
        }
        assert!(self.last.is_some() || self.now - self.plays().last().unwrap().0 < PERIOD * 2);
        skips
    }
}

#[test]
fn whenever_a_viewer_asks_it_starts_at_a_keyframe_no_later_than_the_next() {
    for asked_ms in (20_000..22_000).step_by(250) {
        let mut cinema = Cinema::asked_at(asked_ms);
        cinema.run_well(8);
        let first = cinema.first_played();
        assert!(first.is_multiple_of(KEYFRAME_EVERY), "{first}");
        assert!(cinema.ingested(first) < at(asked_ms) + PERIOD * i64::from(KEYFRAME_EVERY));
        assert_eq!(cinema.skips(), []);
    }
}

#[test]
fn a_write_that_is_begun_by_its_deadline_may_be_held_up_for_half_a_second() {
    let mut cinema = Cinema::asked_at(21_000);
    cinema.run_well(8);
    let slack = cinema.events.iter().filter_map(|(_, event)| match event {
        Event::Play { generation, deadline, .. } => {
            Some(cinema.ingested(generation.id().seq) + MAX_DELAY - *deadline)
        }
        _ => None,
    });
    assert!(slack.min() >= Some(TimeDelta::millis(500)));
}

#[test]
fn a_recent_keyframe_is_used_rather_than_waiting_for_the_next() {
    let mut cinema = Cinema::asked_at(21_000);
    cinema.run_well(8);
    assert!(cinema.ingested(cinema.first_played()) < at(21_000));
}

#[test]
fn a_viewer_that_was_kept_waiting_starts_at_the_first_keyframe_after_it_asked() {
    let mut cinema = Cinema { now: at(25_000), ..Cinema::asked_at(21_000) };
    cinema.run_well(8);
    assert_eq!((cinema.first_played(), cinema.skips()), (220, vec![]));
}

#[test]
fn a_viewer_that_steps_down_from_far_behind_starts_at_the_keyframe_that_its_picture_needs() {
    let first_played = |is_rescue| {
        let mut cinema = Cinema { now: at(27_200), ..Cinema::asked_at(21_000) };
        cinema.playout.is_rescue = is_rescue;
        cinema.run_well(8);
        cinema.first_played()
    };
    assert_eq!([first_played(true), first_played(false)], [220, 240]);
}

#[test]
fn a_start_that_cannot_be_fetched_is_given_up_for_a_later_keyframe() {
    let mut cinema = Cinema::asked_at(21_000);
    cinema.run(TimeDelta::secs(5), |seq| (seq > 210).then_some(LAG));
    assert_eq!((cinema.first_played(), cinema.skips()), (220, vec![]));
}

#[test]
fn generations_that_arrive_in_any_order_are_played_in_order_and_evenly() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run(TimeDelta::secs(20), |seq| Some(TimeDelta::millis(i64::from(seq * 7 % 10) * 100)));
    assert_eq!(cinema.skips(), []);
    let times: Vec<_> = cinema.plays().map(|(at, _)| at).collect();
    assert!(times.windows(2).all(|it| (PERIOD / 2..PERIOD * 2).contains(&(it[1] - it[0]))));
}

#[test]
fn a_slow_generation_is_waited_for_while_it_can_still_be_played() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run(TimeDelta::secs(20), |seq| {
        Some(if seq == 50 { MAX_DELAY - TimeDelta::secs(1) } else { LAG })
    });
    assert_eq!(cinema.skips(), []);
}

#[test]
fn one_that_never_comes_or_never_verifies_is_reported_and_costs_no_other() {
    let mut cinema = Cinema { corrupt: Some(70), ..Cinema::asked_at(0) };
    cinema.run(TimeDelta::secs(20), |seq| (seq != 50 && seq != 70).then_some(LAG));
    assert_eq!(cinema.skips(), [(50..51, SkipReason::Late), (70..71, SkipReason::Corrupt)]);
}

#[test]
fn what_grew_too_old_during_a_freeze_is_skipped_although_it_is_here() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(10);
    let played = cinema.plays().count();
    cinema.now += MAX_DELAY;
    cinema.show();
    assert_eq!(cinema.plays().count(), played);
    cinema.run_well(5);
    assert!(!cinema.skips().is_empty());
}

#[test]
fn the_delay_that_an_origins_backlog_called_for_is_not_sat_out_again_after_it() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(4);
    let (stopped, seq) = (cinema.now - cinema.began, cinema.signed);
    (20..seq).for_each(|seq| verify(&mut cinema.cache, generation(EPOCH, seq, 10)));
    for _ in 0..60 {
        cinema.now += PERIOD;
        cinema.show();
    }
    for (seq, time) in [(seq, stopped), (seq + 1, stopped + TimeDelta::secs(3))] {
        let manifest = Manifest { time, ..generation(EPOCH, seq, 10).manifest().clone() };
        verify(&mut cinema.cache, Generation::sign(manifest, vec![0; 10], &key()));
    }
    cinema.show();
    assert_eq!(
        cinema.plays().last(),
        Some((cinema.now, GenerationId { epoch: EPOCH, seq: seq + 1 }))
    );
}

#[test]
fn nor_is_a_long_delay_after_a_standstill_that_left_nothing_in_the_window() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run(TimeDelta::secs(20), |seq| Some(if seq < 40 { LAG } else { TimeDelta::secs(6) }));
    let seq = cinema.signed;
    (cinema.cache.seqs().start..seq)
        .for_each(|seq| verify(&mut cinema.cache, generation(EPOCH, seq, 10)));
    for _ in 0..TimeDelta::secs(10).as_millis() / PERIOD.as_millis() {
        cinema.now += PERIOD;
        cinema.show();
    }
    let time = cinema.now - cinema.began - LAG;
    let manifest = Manifest { time, ..generation(EPOCH, seq, 10).manifest().clone() };
    verify(&mut cinema.cache, Generation::sign(manifest, vec![0; 10], &key()));
    cinema.show();
    assert_eq!(cinema.plays().last(), Some((cinema.now, GenerationId { epoch: EPOCH, seq })));
}

#[test]
fn after_a_short_outage_play_resumes_where_it_stopped() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(30);
    cinema.now += TimeDelta::secs(2);
    cinema.playout.seek(cinema.now);
    cinema.run_well(5);
    assert_eq!(cinema.skips(), []);
}

#[test]
fn after_a_long_outage_it_resumes_at_a_keyframe_and_reports_the_gap_once() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(10);
    cinema.now += TimeDelta::secs(30);
    cinema.playout.seek(cinema.now);
    cinema.run_well(8);
    let [(gap, SkipReason::Outage)] = &cinema.skips()[..] else { panic!("{:?}", cinema.skips()) };
    assert!(gap.end.is_multiple_of(KEYFRAME_EVERY));
}

/// A viewer that is cut off for long, and follows the stream again 0.5 s after keyframe 400.
fn back_from_a_cut() -> Cinema {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(10);
    cinema.playout.on_cut_off(cinema.now);
    cinema.now = at(40_500);
    cinema.playout.start_following(cinema.now, 405);
    cinema
}

#[test]
fn after_a_cut_it_resumes_at_the_last_keyframe_from_before_it_can_have_been_back() {
    let mut cinema = back_from_a_cut();
    // The next keyframe is here first.
    cinema.run(TimeDelta::secs(1), |seq| (seq >= 400).then_some(LAG));
    cinema.run_well(7);
    assert_eq!(cinema.skips()[0].0.end, 400 - KEYFRAME_EVERY);
}

#[test]
fn if_that_does_not_come_it_fetches_from_the_next_while_there_is_time() {
    let mut cinema = back_from_a_cut();
    cinema.run(TimeDelta::millis(2_500), |seq| (seq >= 405).then_some(LAG));
    assert_eq!(cinema.playout.head(), Some(400));
}

#[test]
fn when_the_origin_restarts_what_is_ready_is_played_and_then_the_new_epoch_from_its_start() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(10);
    let unready =
        cinema.cache.seqs().find(|&seq| cinema.cache.generation(seq).is_none() && seq > 50);
    let timeline = Timeline {
        cache: &cinema.cache,
        began: cinema.began,
        uncertainty: TimeDelta::millis(340),
        standstill: Default::default(),
        trust: Default::default(),
    };
    cinema.playout.end_epoch(cinema.now, Some(timeline));
    (cinema.epoch, cinema.began, cinema.signed) = (NEXT_EPOCH, cinema.now, 0);
    cinema.run_well(8);
    assert_eq!(
        cinema.skips(),
        [(Range { start: unready.unwrap(), end: 0 }, SkipReason::OriginRestart)]
    );
}

/// A viewer that has played for 11 s when another origin's epoch comes, which began this long ago.
fn after_a_takeover(overlap: TimeDelta) -> Cinema {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(11);
    let timeline = Timeline {
        cache: &cinema.cache,
        began: cinema.began,
        uncertainty: TimeDelta::millis(340),
        standstill: Default::default(),
        trust: Default::default(),
    };
    cinema.playout.end_epoch(cinema.now, Some(timeline));
    (cinema.epoch, cinema.began, cinema.signed) = (NEXT_EPOCH, cinema.now - overlap, 0);
    cinema
}

#[test]
fn a_fetched_keyframe_is_not_started_at_if_its_picture_was_played_from_the_other_origin() {
    let mut cinema = after_a_takeover(TimeDelta::secs(3));
    let keyframe = generation(NEXT_EPOCH, 0, 10);
    cinema.playout.on_fetched(keyframe.manifest());
    cinema.run_well(4);
    let (_, first) = cinema.plays().find(|(_, id)| id.epoch == NEXT_EPOCH).unwrap();
    assert_eq!(first.seq, 2 * KEYFRAME_EVERY);
}

#[test]
fn play_goes_on_from_the_pages_keyframe_though_a_later_one_is_fetched_unless_it_is_too_old() {
    for (asked_ms, later, first) in [(3_000, 1, 0), (7_500, 3, 3)] {
        let mut cinema = Cinema::asked_at(asked_ms);
        let [shown, later] = [0, later].map(|nth| generation(EPOCH, nth * KEYFRAME_EVERY, 10));
        cinema.playout.on_passed_on(shown.manifest());
        cinema.playout.on_fetched(shown.manifest());
        cinema.playout.on_fetched(later.manifest());
        cinema.run_well(2);
        assert_eq!(cinema.first_played(), first * KEYFRAME_EVERY);
    }
}

#[test]
fn a_new_epochs_first_generation_that_never_comes_costs_only_the_wait_for_the_next_keyframe() {
    let mut cinema = after_a_takeover(TimeDelta::ZERO);
    cinema.run(TimeDelta::secs(10), |seq| (seq > 0).then_some(LAG));
    let (at, first) = cinema.plays().find(|(_, id)| id.epoch == NEXT_EPOCH).unwrap();
    assert_eq!(first.seq, KEYFRAME_EVERY);
    // Nothing here measures how long generations usually take, so it is taken to be almost 2 s.
    assert!(at - cinema.began < TimeDelta::millis(3_500), "{:?}", at - cinema.began);
}

#[test]
fn the_end_is_announced_once_after_everything_before_it_has_been_played() {
    let mut cinema = Cinema { last: Some(55), ..Cinema::asked_at(0) };
    cinema.run_well(20);
    assert_eq!((cinema.skips(), cinema.plays().count()), (vec![], 55));
    assert_eq!(cinema.events[55..], [(cinema.events[55].0, Event::State(State::Ended))]);
}

#[test]
fn a_past_that_comes_more_slowly_than_it_plays_is_not_started_on() {
    // It asked long ago and is let in only now. Of the past, only the keyframes' first few come.
    let mut cinema = Cinema::asked_at(0);
    cinema.now = at(20_000);
    let live = (20_000 / PERIOD.as_millis()) as u32;
    cinema.run(TimeDelta::secs(12), |seq| (seq >= live || seq % KEYFRAME_EVERY < 3).then_some(LAG));
    assert!(cinema.first_played() + KEYFRAME_EVERY >= live, "{}", cinema.first_played());
}

#[test]
fn a_tab_is_given_all_that_is_ready_as_soon_as_a_gap_is_filled() {
    let mut cinema = Cinema::asked_at(20_000);
    cinema.playout.is_buffered = true;
    cinema.run(TimeDelta::secs(8), |seq| Some(if seq == 230 { TimeDelta::secs(3) } else { LAG }));
    let played_at = |seq| cinema.plays().find(|(_, id)| id.seq == seq).unwrap().0;
    assert_eq!(played_at(250), played_at(230));
    assert_eq!(played_at(270), cinema.ingested(270) + LAG);
}

#[test]
fn after_a_skip_a_tab_waits_for_nothing_before_a_keyframe_that_it_has() {
    let mut cinema = Cinema::asked_at(20_000);
    cinema.playout.is_buffered = true;
    let lag = |seq| match seq {
        222 | 238 => None,
        250 => Some(TimeDelta::secs(6)),
        _ => Some(LAG),
    };
    cinema.run(TimeDelta::secs(16), lag);
    let keyframe = cinema.plays().find(|(_, id)| id.seq == 240).unwrap().0;
    assert!(keyframe < cinema.ingested(222) + MAX_DELAY);
    assert_eq!(cinema.skips(), [(222..223, SkipReason::Late), (238..239, SkipReason::Late)]);
}

#[test]
fn after_a_long_run_of_skips_a_fresh_keyframe_is_played_without_waiting_for_what_was_lost() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(5);
    let (first_lost, recovery) = (cinema.signed, cinema.now + TimeDelta::secs(20));
    let is_lost = |seq| seq >= first_lost && at(0) + PERIOD * i64::from(seq) < recovery;
    cinema.run(TimeDelta::secs(30), |seq| (!is_lost(seq)).then_some(LAG));
    let (resumed, _) = cinema.plays().find(|&(_, id)| id.seq >= first_lost).unwrap();
    assert!(resumed - recovery < TimeDelta::secs(3), "{:?}", resumed - recovery);
    cinema.skips();
}

#[test]
fn so_it_is_when_a_stray_keyframe_has_come_in_the_last_seconds_of_that_run() {
    let mut cinema = Cinema::asked_at(0);
    let (stray, fresh) = (5 * KEYFRAME_EVERY, 7 * KEYFRAME_EVERY);
    cinema.run(TimeDelta::secs(30), |seq| (seq <= stray || seq >= fresh).then_some(LAG));
    let (resumed, first) = cinema.plays().find(|&(_, id)| id.seq > stray).unwrap();
    let wait = resumed - cinema.ingested(fresh);
    assert!(first.seq == fresh && wait < TimeDelta::secs(5), "{wait:?}");
    cinema.skips();
}

#[test]
fn our_own_stalls_do_not_add_to_the_delay() {
    let mut cinema = Cinema::asked_at(0);
    cinema.run_well(60);
    let delay = |cinema: &Cinema| {
        let (at, id) = cinema.plays().last().unwrap();
        at - cinema.ingested(id.seq)
    };
    let (before, stall) = (delay(&cinema), TimeDelta::millis(300));
    for _ in 0..100 {
        cinema.now += stall;
        cinema.run(TimeDelta::millis(730), |_| Some(LAG));
    }
    assert_eq!(cinema.skips(), []);
    assert!(delay(&cinema) <= before + stall, "{before:?} became {:?}", delay(&cinema));
}
