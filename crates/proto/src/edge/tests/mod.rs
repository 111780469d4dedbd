mod budget;
mod places;

use proptest::prelude::*;
use rand::Rng;

use super::commitments::WINDOW;
use super::leases::{Application, Headroom, Leases};
use super::object::{OBJECTS_PER_KEY, records};
use super::store::Objects;
use super::*;
use crate::fixtures::*;
use crate::params::EdgeParams;
use crate::{Epoch, Instant, Rate};

const GENERATIONS: u32 = Span::Of4.generations();
const BUDGET: Rate = Rate::kbps(300_000);

fn store_of(epoch: Epoch, generations: u32) -> Objects {
    let mut store = Objects::new([1; 32].into(), MAX_DELAY);
    (0..generations).for_each(|seq| _ = store.push(generation(epoch, seq, 100)));
    store
}

#[test]
fn an_object_is_served_only_once_it_is_whole_and_holds_its_four_generations() {
    let mut store = store_of(EPOCH, 7);
    let name = store.name(1);
    assert_eq!((store.get(&name), store.get(&store.name(99))), (Lookup::Soon, Lookup::NotYet));
    store.push(full_generation(7));
    let Lookup::Found(object) = store.get(&name) else { panic!("it is whole") };
    assert!(records(&object).map(|(it, _)| it.id.seq).eq(4..8));
}

#[test]
fn all_who_ask_for_an_object_share_one_copy_of_it() {
    let store = store_of(EPOCH, 8);
    let found = [store.clone(), store.clone()].map(|it| it.get(&store.name(1)));
    let [Lookup::Found(one), Lookup::Found(other)] = found else { panic!("it is whole") };
    assert!(std::sync::Arc::ptr_eq(&one, &other));
}

#[test]
fn a_faster_stream_has_wider_objects_and_a_key_opens_only_those_of_its_span() {
    let mut maker = ObjectMaker::new(&key(), MAX_DELAY);
    let mut push = |seq, kbps| {
        let price = Price { least: Rate::kbps(kbps), ..Price::default() };
        maker.push(&generation(EPOCH, seq, 100), price).objects.keys
    };
    let (narrow, wide) =
        (push(0, 2_000), (1..32).map(|seq| push(seq, 8_000)).collect::<Vec<_>>()[30]);
    let seqs =
        |span, key| match maker.store().get(&ObjectName { term: EPOCH, span, number: 1, key }) {
            Lookup::Found(object) => records(&object).map(|(it, _)| it.id.seq).collect(),
            _ => Vec::new(),
        };
    assert_eq!(seqs(narrow.span, narrow.current), Vec::from_iter(4..8));
    assert_eq!(seqs(wide.span, wide.current), Vec::from_iter(16..32));
    assert!(seqs(wide.span, narrow.current).is_empty());
}

#[test]
fn leases_grow_longer_with_the_audience_and_those_with_no_budget_fill_no_window() {
    let mut leases = leases();
    leases.is_unlimited = true;
    let short = leases.longest();
    assert!(
        (0..30_000)
            .all(|it| leases.grant(at(0), application(it, Purpose::NoPath), UNLIMITED).is_some())
    );
    assert_eq!([short, leases.longest()], [25, 120].map(TimeDelta::secs));
    assert_eq!(leases.granted(), Rate::ZERO);
}

#[test]
fn a_newcomer_to_a_crowd_of_holders_has_a_whole_lease_at_once() {
    let mut leases = leases();
    let lengths = Vec::from_iter((0..=1_000_u16).map(|viewer| {
        let asked =
            Application { seniority: Some(viewer.into()), ..application(viewer, Purpose::NoPath) };
        leases.grant(at(0), asked, BUDGET.scaled(100.0)).unwrap().duration
    }));
    assert_eq!(lengths[999..], [5, 25].map(TimeDelta::secs));
}

#[test]
fn the_end_of_a_broadcast_closes_its_object() {
    let mut store = store_of(EPOCH, 5);
    assert!(store.push(generation(EPOCH, 5, 0)));
    assert!(matches!(store.get(&store.name(1)), Lookup::Found(_)));
}

#[test]
fn no_object_is_longer_than_a_driver_will_read() {
    let mut store = store_of(EPOCH, 0);
    (0..GENERATIONS).for_each(|seq| _ = store.push(full_generation(seq)));
    let Lookup::Found(object) = store.get(&store.name(0)) else { panic!("it is whole") };
    assert!(object.len() + 4 * crate::wire::SignedExtensions::MAX_LEN <= max_object_len(Span::Of4));
}

#[test]
fn a_restart_never_gives_one_name_two_contents() {
    let (before, after) = (store_of(EPOCH, 8), store_of(NEXT_EPOCH, 8));
    assert_eq!(after.get(&before.name(1)), Lookup::Gone);
}

#[test]
fn nor_does_a_takeover_though_the_objects_keys_stay() {
    let before = store_of(EPOCH, 12);
    let answers = [0, 1, 2].map(|it| before.get(&before.name(it)));
    let mut after = before.clone();
    term_after(&generation(EPOCH, 5, 100), term(1), 6)
        .into_iter()
        .for_each(|it| _ = after.push(it));
    assert_eq!(after.get(&before.name(0)), answers[0]);
    for number in [1, 2] {
        let Lookup::Moved(body) = after.get(&before.name(number)) else { panic!("{number}") };
        let moved: crate::wire::Moved = crate::wire::format::Reader::new(&body).field().unwrap();
        assert_eq!((moved.term, moved.keys.current), (term(1), 0));
    }
    let Lookup::Found(object) = after.get(&ObjectName { term: term(1), ..before.name(1) }) else {
        panic!("it is whole")
    };
    assert!(records(&object).map(|(it, _)| it.term()).eq([EPOCH, EPOCH, term(1), term(1)]));
}

#[test]
fn a_key_opens_only_the_objects_of_its_period() {
    let store = store_of(EPOCH, (OBJECTS_PER_KEY + 1) * GENERATIONS);
    let [old, new] = [OBJECTS_PER_KEY - 1, OBJECTS_PER_KEY].map(|number| store.name(number));
    assert_eq!([old, new].map(|it| store.keys().of(it.number)), [Some(old.key), Some(new.key)]);
    assert_eq!([old, new].map(|it| store.get(&it).status()), [200, 200]);
    assert_eq!(store.get(&ObjectName { key: old.key, ..new }), Lookup::Gone);
}

proptest! {
    #[test]
    fn a_name_has_exactly_one_spelling(
        (count, nonce, rendition, key) in any::<(u64, u64, u8, u64)>(),
        (span, number) in (prop::sample::select(&Span::ALL), 0..1_000_000_000_u32),
        (at, extra) in (any::<prop::sample::Index>(), "[0+./?A-]"),
    ) {
        let name = ObjectName { term: Epoch { count, nonce, rendition }, span, number, key };
        let mut path = name.to_string();
        prop_assert_eq!(path.parse(), Ok(name));
        path.insert_str(at.index(path.len() + 1), &extra);
        prop_assert_ne!(path.parse(), Ok(name));
    }
}

fn bytes(bytes: u64) -> Usage {
    Usage { bytes, requests: 0 }
}

fn application(viewer: u16, purpose: Purpose) -> Application {
    let (holder, burst) = ((address(viewer), viewer.into()), BITRATE.bytes_in(TimeDelta::secs(2)));
    Application {
        holder,
        purpose,
        drawn: Usage::default(),
        lost: 0,
        unbilled: Usage::default(),
        expected: Default::default(),
        rate: BITRATE,
        usual: BITRATE,
        burst,
        rendition: 0,
        kept: if purpose == Purpose::NoPath { BITRATE } else { Rate::ZERO },
        is_recalled: false,
        has_lower: None,
        renewal_slack: 1.0,
        whole: Rate::ZERO,
        brings_room: false,
        least: if purpose == Purpose::NoPath { BITRATE.scaled(0.75) } else { Rate::ZERO },
        token: 0,
        seniority: None,
        is_returning: false,
        is_foreign: false,
        tie: Default::default(),
        max_duration: EdgeParams::DEFAULT.max_lease,
    }
}

fn leases() -> Leases {
    Leases::new(&EdgeParams::DEFAULT, at(0))
}

/// How many of `viewers` are granted a lease at `now`.
fn granted(leases: &mut Leases, now: Instant, viewers: Range<u16>, purpose: Purpose) -> usize {
    viewers.filter_map(|viewer| leases.grant(now, application(viewer, purpose), BUDGET)).count()
}

#[test]
fn a_carrier_may_have_the_last_of_the_budget_for_the_lowest_rendition_but_for_no_other() {
    let behind_a_carrier = |has_lower| {
        let mut leases = leases();
        let mut others = 0..;
        while leases.free(BUDGET) > BUDGET.scaled(0.25) {
            let asked = application(others.next().unwrap(), Purpose::NoPath);
            leases.grant(at(0), asked, BUDGET).unwrap();
        }
        let phone = |port: u16| Application {
            holder: ((address(9_000).ip(), port).into(), port.into()),
            has_lower: Some(has_lower),
            ..application(9_000, Purpose::NoPath)
        };
        let before = leases.free(BUDGET);
        (1..1_000).for_each(|port| _ = leases.grant(at(0), phone(port), BUDGET));
        before.less(leases.free(BUDGET)).ratio(BUDGET)
    };
    let shares = [false, true].map(behind_a_carrier);
    assert!(shares[0] > 0.12 && shares[1] < 0.05, "{shares:?}");
}

/// Each viewer hoards its tokens and spends them all at a random moment, renews or not, and may give
/// its lease back. No sliding window may hold more than the budget.
#[test]
fn viewers_that_keep_to_their_leases_keep_the_budget_however_they_time_their_fetches() {
    const STEP: TimeDelta = TimeDelta::millis(100);
    let (mut leases, mut rng) = (leases(), rng());
    // When each one's lease ends, its tokens, and what it has drawn.
    let mut viewers = [(Instant::LONG_AGO, 0, 0); 600];
    let mut drawn_by_step = Vec::new();
    for step in 0..1_200 {
        let (now, mut drawn_now) = (at(0) + STEP * step, 0);
        leases.expire(now);
        for (viewer, (ends, tokens, drawn)) in (0..).zip(&mut viewers) {
            let asked = application(viewer, Purpose::ALL[usize::from(viewer % 3)]);
            let asked = Application { drawn: bytes(*drawn), ..asked };
            if now < *ends {
                *tokens = asked.burst.min(*tokens + asked.rate.bytes_in(STEP));
                if step % 97 == 0 || rng.random_ratio(1, 4) && viewer % 9 != 0 {
                    (drawn_now, *drawn) = (drawn_now + *tokens, *drawn + *tokens);
                    *tokens = 0;
                }
                if viewer % 7 == 0 && rng.random_ratio(1, 50) {
                    leases.release(now, asked.holder, bytes(*drawn));
                    *ends = now;
                }
            }
            let is_new = leases.standing(&asked.holder).is_none();
            if rng.random_ratio(1, 30)
                && let Some(terms) =
                    leases.grant(now, Application { drawn: bytes(*drawn), ..asked }, BUDGET)
            {
                (*ends, *tokens) =
                    (now + terms.duration, if is_new { asked.burst } else { *tokens });
            }
        }
        drawn_by_step.push(drawn_now);
    }
    let peak = drawn_by_step.windows(100).map(|it| it.iter().sum::<u64>()).max().unwrap();
    let share = Rate::of(peak, WINDOW).scaled(EdgeParams::DEFAULT.overhead).ratio(BUDGET);
    assert!((0.7..=1.0).contains(&share), "{share}");
}

#[test]
fn an_edge_that_refuses_quick_starts_and_newcomers_is_still_a_source_for_the_swarm() {
    let mut leases = leases();
    let mut streams_left = |first, purpose| {
        granted(&mut leases, at(0), first..first + 500, purpose);
        leases.free(BUDGET).ratio(BITRATE)
    };
    assert!(streams_left(0, Purpose::Start) > streams_left(500, Purpose::NoPath));
    assert!(streams_left(1_000, Purpose::NoPath) > 3.0);
    assert!(streams_left(1_500, Purpose::Repair) < 1.5);
}

#[test]
fn quick_starts_leave_room_for_viewers_with_no_path_who_leave_room_for_repairs() {
    let mut leases = leases();
    for (first, purpose) in [(0, Purpose::Start), (500, Purpose::NoPath), (1_000, Purpose::Repair)]
    {
        assert!((5..200).contains(&granted(&mut leases, at(0), first..first + 500, purpose)));
    }
}

#[test]
fn whoever_was_let_in_can_renew_for_ever_however_many_newcomers_wait() {
    let mut leases = leases();
    let inside = granted(&mut leases, at(0), 0..500, Purpose::Start) as u16;
    for now in (1..30).map(|round| at(round * 4_000)) {
        leases.expire(now);
        granted(&mut leases, now, 500..1_000, Purpose::NoPath);
        assert_eq!(granted(&mut leases, now, 0..inside, Purpose::NoPath), usize::from(inside));
    }
}

#[test]
fn one_prefix_gets_a_third_of_the_budget_whatever_it_claims() {
    let all = granted(&mut leases(), at(0), 0..500, Purpose::Repair);
    for purpose in Purpose::ALL {
        let mut leases = leases();
        let sybil = |token| Application { holder: (address(0), token), ..application(0, purpose) };
        let held = (0..500).filter_map(|token| leases.grant(at(0), sybil(token), BUDGET)).count();
        assert!((all / 4..=all / 3 + 1).contains(&held), "{purpose:?}: {held} of {all}");
    }
}

/// Twenty viewers hold leases. A `cheat` acts a hundred times in each 100 ms, from so many `prefixes`.
/// Returns how many newcomers are let in afterwards. Every renewal must be granted.
fn newcomers_beside(prefixes: u16, cheat: impl Fn(&mut Leases, Instant, Application)) -> usize {
    let mut leases = leases();
    for step in 0..300 {
        let now = at(step * 100);
        leases.expire(now);
        if step % 35 == 0 {
            assert_eq!(granted(&mut leases, now, 0..20, Purpose::NoPath), 20, "at step {step}");
        }
        for turn in 0..100 {
            let holder = (address(1_000 + turn % prefixes), turn.into());
            cheat(&mut leases, now, Application { holder, ..application(0, Purpose::Repair) });
        }
    }
    granted(&mut leases, at(30_000), 20..500, Purpose::NoPath)
}

#[test]
fn leases_that_are_drawn_and_given_back_count_against_the_prefix_and_displace_nobody() {
    let cheat = |leases: &mut Leases, now, asked: Application| {
        leases.grant(now, asked, BUDGET);
        leases.release(now, asked.holder, bytes(u64::MAX));
    };
    assert!(newcomers_beside(1, cheat) > 30);
    newcomers_beside(100, cheat);
}

#[test]
fn so_do_bursts_that_are_lowered_and_raised_again() {
    let cheat = |leases: &mut Leases, now, asked: Application| {
        leases.grant(now, asked, BUDGET);
        leases.grant(now, Application { burst: asked.burst / 2, ..asked }, BUDGET);
    };
    assert!(newcomers_beside(1, cheat) > 30);
    newcomers_beside(100, cheat);
}

#[test]
fn a_prefix_that_is_refused_more_than_its_share_does_not_close_the_edge_to_others() {
    let cheat = |leases: &mut Leases, now, asked: Application| {
        leases.grant(now, Application { rate: BITRATE.scaled(0.5), ..asked }, BUDGET);
        leases.grant(now, Application { purpose: Purpose::NoPath, ..asked }, BUDGET);
    };
    assert!(newcomers_beside(1, cheat) > 30);
}

#[test]
fn small_leases_that_are_raised_do_not_take_the_room_that_is_kept_for_renewals() {
    // One prefix may have a third of an edge, and most of the origin's own port. Several may have most of an edge.
    let own_port = Headroom { for_anyone: BUDGET.scaled(10.0), for_promises: BUDGET.scaled(10.0) };
    for (headroom, prefixes, shares) in
        [(None, 1, 0.2..1.0 / 3.0), (None, 4, 0.5..1.0), (Some(own_port), 1, 0.5..1.0)]
    {
        let mut leases = leases();
        leases.headroom = headroom;
        let whole = |token: u32| Application {
            holder: (address(1_000 + token as u16 % prefixes), token),
            renewal_slack: 2.0,
            ..application(0, Purpose::NoPath)
        };
        for token in 0..500 {
            let (purpose, rate, burst, kept) =
                (Purpose::Repair, BITRATE.scaled(0.1), 0, Rate::ZERO);
            leases.grant(at(0), Application { purpose, rate, burst, kept, ..whole(token) }, BUDGET);
        }
        for token in (0..500).cycle().take(1_500) {
            leases.grant(at(0), whole(token), BUDGET);
        }
        let share = leases.sustained().ratio(BUDGET);
        assert!(shares.contains(&share), "{share}");
        assert!(granted(&mut leases, at(0), 1..100, Purpose::NoPath) >= 2);
    }
}

#[test]
fn leases_rise_only_within_the_headroom_and_more_of_it_is_open_to_promised_streams() {
    let rise = |purpose| {
        let mut leases = leases();
        granted(&mut leases, at(0), 0..20, purpose);
        let before = leases.sustained();
        let [for_anyone, for_promises] = [3.0, 7.0].map(|it| BITRATE.scaled(it));
        leases.headroom = Some(Headroom { for_anyone, for_promises });
        for viewer in 0..20 {
            let asked = Application { rate: BITRATE.scaled(2.0), ..application(viewer, purpose) };
            assert!(leases.grant(at(1_000), asked, BUDGET).is_some(), "it keeps what it had");
        }
        leases.sustained().less(before).ratio(BITRATE.scaled(EdgeParams::DEFAULT.overhead)).round()
    };
    assert_eq!([Purpose::Repair, Purpose::NoPath].map(rise), [3.0, 7.0]);
}

#[test]
fn a_lease_that_is_given_back_frees_what_was_not_drawn_and_a_boast_is_not_counted() {
    let mut leases = leases();
    let inside = granted(&mut leases, at(0), 0..500, Purpose::Start) as u16;
    (1..inside)
        .for_each(|viewer| leases.release(at(1_000), (address(viewer), viewer.into()), bytes(9)));
    leases.release(at(1_000), (address(0), 0), bytes(u64::MAX));
    assert!(granted(&mut leases, at(1_000), 500..1_000, Purpose::Start) + 2 >= inside.into());
    assert!(leases.stats(BUDGET).drawn[Purpose::Start as usize] < 2_000_000);
}

#[test]
#[should_panic = "known issue"]
fn a_crowds_leases_end_within_25_s_of_a_lower_budget() {
    let (mut leases, budget) = (leases(), BUDGET.scaled(200.0));
    for viewer in 0..10_000_u16 {
        let asked =
            Application { seniority: Some(viewer.into()), ..application(viewer, Purpose::NoPath) };
        let max_duration = leases.longest();
        leases.grant(at(0), Application { max_duration, ..asked }, budget).unwrap();
    }
    // In a crowd, holders keep no socket open, and so hear nothing of this.
    leases.revoke_newest(BUDGET, |_| BITRATE);
    let [soon, later] = [40_000, 135_000].map(|ms| {
        leases.expire(at(ms));
        leases.granted()
    });
    assert!(later <= BUDGET);
    assert!(soon <= BUDGET, "known issue: {soon:?} may still be drawn");
}
