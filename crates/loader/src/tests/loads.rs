//! One segment, of which the swarm has brought more or less.

use super::*;

const LEN: usize = 100_000;
const WHOLE: Range<usize> = 0..LEN;
const PLENTY: TimeDelta = TimeDelta::secs(8);

fn segment(query: &str) -> Wanted {
    wanted(&format!("{CDN}/1.ts{query}"))
}

/// A swarm that has brought this `range` of `object`, which its origin fetched with a query that the site says to ignore.
fn doubtful(object: &[u8], range: Range<usize>) -> Rig {
    let mut rig = Rig::proven(true);
    rig.bring(&name_of("/1.ts?"), object, range);
    rig
}

fn with_padding(range: Range<usize>) -> Vec<u8> {
    let mut bytes = noise(LEN);
    bytes[range].fill(0xff);
    bytes
}

#[test]
fn with_time_in_hand_it_waits_for_the_swarm_and_reports_the_cdns_speed() {
    let (mut rig, bytes) = (Rig::proven(false), noise(LEN));
    rig.bring(&name_of("/1.ts"), &bytes, 0..10_000);
    let id = rig.loader.begin(rig.now, segment("")).unwrap();
    assert_eq!(rig.loader.poll(rig.now, id, PLENTY), Step::Wait);
    rig.bring(&name_of("/1.ts"), &bytes, 10_000..LEN);
    assert_eq!(rig.loader.poll(rig.now, id, PLENTY), Step::Deliver(bytes, TIMING));
}

#[test]
fn a_swarm_that_has_brought_nothing_is_waited_for_only_while_it_is_being_joined_and_there_is_time()
{
    let waits = |joined_s_ago, ahead_s| {
        let mut rig = Rig::proven(false);
        assert!(rig.review());
        rig.now += TimeDelta::secs(joined_s_ago);
        let id = rig.loader.begin(rig.now, segment("")).unwrap();
        rig.loader.poll(rig.now, id, TimeDelta::secs(ahead_s)) == Step::Wait
    };
    assert_eq!([waits(0, 8), waits(5, 8), waits(0, 1)], [true, false, false]);
}

#[test]
fn with_no_time_left_only_the_missing_end_or_beginning_is_fetched() {
    for (held, range) in [(0..60_000, 59_744..100_001), (40_000..LEN, 0..40_256)] {
        let (mut rig, bytes) = (Rig::proven(false), noise(LEN));
        rig.bring(&name_of("/1.ts"), &bytes, held);
        assert!(rig.load(segment(""), &bytes) == bytes);
        assert_eq!(rig.asked, [Some(range)]);
        assert_eq!(rig.loader.totals(), Totals { from_swarm: 59_744, from_cdn: 100_000 + 40_256 });
    }
}

#[test]
fn a_cdn_that_ignores_ranges_or_has_other_bytes_is_never_spliced_with_the_swarm() {
    let (bytes, other) = (noise(LEN), noise(LEN));
    for (ranges, cdn, mismatches) in
        [(Ranges::Ignored, &bytes, false), (Ranges::Served, &other, true)]
    {
        let mut rig = Rig { ranges, ..Rig::proven(false) };
        rig.bring(&name_of("/1.ts"), &bytes, 0..60_000);
        assert!(rig.load(segment(""), cdn) == *cdn);
        assert_eq!((&rig.asked[1..], rig.loader.has_mismatched()), (&[None][..], mismatches));
    }
}

#[test]
fn nothing_of_the_swarms_is_played_unchecked_until_a_segment_has_agreed_with_the_cdns() {
    let (bytes, next) = (noise(LEN), noise(LEN));
    for ranges in [Ranges::Served, Ranges::Ignored] {
        for (swarm, agrees) in [(bytes.clone(), true), (noise(LEN), false)] {
            let mut rig = Rig { ranges, ..Rig::new(Options::default()) };
            rig.bring(&name_of("/1.ts"), &swarm, WHOLE);
            assert!(rig.load(segment(""), &bytes) == bytes);
            rig.bring(&name_of("/2.ts"), &next, WHOLE);
            rig.load(wanted(&format!("{CDN}/2.ts")), &next);
            assert_eq!((rig.asked.len() == 1, rig.loader.has_mismatched()), (agrees, !agrees));
        }
    }
}

#[test]
fn an_earlier_segment_of_the_same_name_is_not_played_and_is_no_reason_to_leave() {
    let (mut rig, bytes) = (Rig::proven(false), noise(LEN));
    rig.bring(&name_of("/1.ts"), &noise(LEN), WHOLE);
    rig.now += TimeDelta::secs(20);
    assert!(rig.load(segment(""), &bytes) == bytes && !rig.loader.has_mismatched());
}

#[test]
fn a_segment_that_the_origin_fetched_with_a_query_is_checked_against_a_little_of_the_cdns() {
    let bytes = noise(LEN);
    let mut rig = doubtful(&bytes, WHOLE);
    assert!(rig.load(segment(""), &bytes) == bytes);
    assert_eq!(rig.asked, [Some(98_976..100_001)]);
    assert_eq!(rig.loader.totals(), Totals { from_swarm: 98_976, from_cdn: 100_000 + 1_024 });
}

#[test]
fn an_advertisement_that_has_taken_the_name_of_such_a_segment_is_not_played() {
    for (swarm, cdn, ranges) in [
        (noise(LEN), noise(LEN), Ranges::Served),
        (noise(LEN), noise(LEN), Ranges::Ignored),
        (noise(LEN), noise(99_500), Ranges::Served),
        (with_padding(90_000..LEN), with_padding(90_000..LEN), Ranges::Served),
    ] {
        let mut rig = Rig { ranges, ..doubtful(&swarm, WHOLE) };
        assert!(rig.load(segment(""), &cdn) == cdn);
        assert_eq!(rig.asked[1..], [None]);
    }
}

#[test]
fn nor_is_one_that_the_origin_fetched_with_no_query_by_a_viewer_whose_address_has_one() {
    let bytes = noise(LEN);
    for (swarm, requests) in [(noise(LEN), 2), (bytes.clone(), 1)] {
        let mut rig = Rig::proven(true);
        rig.bring(&name_of("/1.ts"), &swarm, WHOLE);
        assert!(rig.load(segment("?from=match"), &bytes) == bytes);
        assert_eq!((&rig.asked[0], rig.asked.len()), (&Some(98_976..100_001), requests));
    }
}

#[test]
fn nor_is_a_part_of_one_where_it_has_the_same_padding_as_the_segment() {
    for held in [0..60_000, 40_000..LEN] {
        let [swarm, cdn] = [(); 2].map(|()| with_padding(30_000..70_000));
        assert!(doubtful(&swarm, held).load(segment(""), &cdn) == cdn);
    }
}

#[test]
fn a_segment_is_not_cut_to_the_length_of_an_advertisement_that_begins_as_it_does() {
    let cdn = noise(LEN + 20_000);
    for end in [60_000, LEN] {
        assert!(doubtful(&cdn[..LEN], 0..end).load(segment(""), &cdn) == cdn);
    }
}

#[test]
fn an_advertisement_that_copies_the_compared_bytes_is_not_played_either() {
    let bytes = noise(LEN);
    let swarm = [&noise(98_000), &bytes[98_000..]].concat();
    for (target, query) in [
        ("/1.ts?", ""),
        ("/1.ts?", "?from=match"),
        ("/1.ts", "?from=match"),
        ("/1.ts?advertisement", "?from=match"),
        ("/https://cdn.example 1.ts?", ""),
    ] {
        for end in [99_500, LEN] {
            let mut rig = Rig::proven(false);
            rig.bring(&name_of(target), &swarm, 0..end);
            assert!(rig.load(segment(query), &bytes) == bytes, "{target} was played for {query}");
            assert_eq!(rig.asked, [None]);
        }
    }
}

#[test]
#[should_panic = "known issue"]
fn with_ignore_query_an_advertisement_that_copies_the_compared_bytes_is_not_played() {
    let bytes = noise(LEN);
    let swarm = [&noise(98_000), &bytes[98_000..]].concat();
    assert!(doubtful(&swarm, WHOLE).load(segment(""), &bytes) == bytes, "known issue");
}

#[test]
fn padding_just_before_the_missing_end_does_not_cost_a_whole_download_at_the_last_moment() {
    let bytes = with_padding(57_952..60_000);
    let mut rig = doubtful(&bytes, 0..60_000);
    assert!(rig.load(segment(""), &bytes) == bytes);
    assert_eq!(rig.asked, [Some(56_928..100_001)]);
}

/// What a later segment's first step is, `after` a range of another has met `ranges`. All but its last 1 kB has come.
fn step_after(ranges: Ranges, after: TimeDelta) -> Step {
    let bytes = noise(LEN);
    let mut rig = Rig { ranges, ..doubtful(&bytes, WHOLE) };
    assert!(rig.load(segment(""), &bytes) == bytes);
    rig.now += after;
    rig.bring(&name_of("/2.ts?"), &bytes, 0..99_000);
    let id = rig.loader.begin(rig.now, wanted(&format!("{CDN}/2.ts"))).unwrap();
    // The reserve is 2 s, and the whole is allowed 0.2 s.
    rig.loader.poll(rig.now, id, TimeDelta::millis(2_100))
}

#[test]
fn a_cdn_with_no_ranges_is_left_time_to_send_the_whole_and_only_one_that_failed_is_tried_again() {
    let (whole, minute) = (Step::FetchWhole { is_evidence: false }, TimeDelta::secs(60));
    assert_eq!(step_after(Ranges::Served, TimeDelta::ZERO), Step::Wait);
    assert_eq!(step_after(Ranges::Fail(0), TimeDelta::ZERO), whole);
    assert_eq!(step_after(Ranges::Fail(0), minute), Step::Wait);
    assert_eq!(step_after(Ranges::Ignored, minute * 1_000), whole);
}

#[test]
fn only_the_origins_very_query_or_none_on_either_side_spares_the_check() {
    for (query, ignores_query) in [("", false), ("", true), ("?n=1", false), ("?n=1", true)] {
        let (mut rig, bytes) = (Rig::proven(ignores_query), noise(LEN));
        rig.bring(&name_of(&format!("/1.ts{query}")), &bytes, WHOLE);
        assert!(rig.load(segment(query), &bytes) == bytes && rig.asked.is_empty());
    }
}

#[test]
fn whatever_the_swarm_holds_of_an_object_of_any_size_the_player_gets_the_cdns_bytes() {
    let sizes = [1, 255, 1_024, 1_025, 2_048, 8_192, 9_216, 20_000];
    for (len, start, end) in
        sizes.iter().flat_map(|&a| sizes.iter().flat_map(move |&b| sizes.map(|c| (a, b - 1, c))))
    {
        if start < end && end <= len {
            for (bytes, target) in
                [(noise(len), "/1.ts"), (noise(len), "/1.ts?"), (vec![0; len], "/1.ts?")]
            {
                let mut rig = Rig::proven(true);
                rig.bring(&name_of(target), &bytes, start..end);
                assert!(rig.load(segment(""), &bytes) == bytes && !rig.loader.has_mismatched());
            }
        }
    }
}

#[test]
fn a_download_beside_the_swarm_moves_the_cdns_rate_only_as_far_as_it_must() {
    let rate_after = |bytes, swarm_bytes| {
        let mut meter = crate::meter::CdnMeter::default();
        meter.assume(4e6, TimeDelta::ZERO);
        let timing = Timing { transfer: TimeDelta::secs(1), ..TIMING };
        meter.sample(Instant::ZERO, timing, (bytes, TimeDelta::secs(4)), swarm_bytes)
    };
    let downloads = [(250_000, 0), (250_000, 250_000), (125_000, 250_000), (1_000_000, 250_000)];
    assert_eq!(downloads.map(|(bytes, swarm)| rate_after(bytes, swarm)), [2e6, 4e6, 3e6, 8e6]);
}

#[test]
fn a_segment_that_the_origin_had_only_part_of_is_played_whole_and_is_no_reason_to_leave() {
    let bytes = noise(LEN);
    for mut rig in [Rig::proven(false), Rig::new(Options::default())] {
        rig.bring(&name_of("/1.ts"), &bytes[..40_000], 0..24_000);
        assert!(rig.load(segment(""), &bytes) == bytes && !rig.loader.has_mismatched());
    }
}
