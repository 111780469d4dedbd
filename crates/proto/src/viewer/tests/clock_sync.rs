use crate::fixtures::*;
use crate::viewer::host::clock_sync::ClockSync;
use crate::viewer::playout::Playout;
use crate::wire::{ClockTie, SignedTime, TimeNonce, manifest_fields};
use crate::{Epoch, Instant, Manifest, SigningKey};

/// The clock's request, if it makes one.
fn ask(clock: &mut ClockSync, now: Instant, epoch: Epoch) -> Option<TimeNonce> {
    let mut rng = rng();
    rng.set_stream(now.as_micros() as u64);
    clock.poll(now, epoch, &mut rng)
}

/// The word of an origin whose epoch began at zero.
fn sign(key: &SigningKey, read: Instant, nonce: TimeNonce) -> SignedTime {
    let (time, nonces) = (read - at(0), vec![1, nonce.halves()[0]]);
    let mut signed = SignedTime {
        versions: Default::default(),
        max_delay: crate::fixtures::MAX_DELAY,
        epoch: EPOCH,
        time,
        nonces,
        extensions: Default::default(),
        signature: [0; 64],
    };
    signed.signature = key.sign(&signed.signed_bytes(&key.stream()));
    signed
}

fn deliver(clock: &mut ClockSync, now: Instant, signed: &SignedTime) {
    clock.on_time(now, signed, None, &key().stream());
}

/// One exchange that takes these times there and back.
fn exchange(clock: &mut ClockSync, sent_ms: i64, there_ms: i64, back_ms: i64) {
    let nonce = ask(clock, at(sent_ms), EPOCH).unwrap();
    deliver(clock, at(sent_ms + there_ms + back_ms), &sign(&key(), at(sent_ms + there_ms), nonce));
}

#[test]
fn generations_seem_older_than_they_are_by_the_way_there_however_slow_the_way_back() {
    for back_ms in [0, 50, 5_000] {
        let mut clock = ClockSync::default();
        exchange(&mut clock, 10_000, 40, back_ms);
        let began = clock.began(EPOCH, at(10_040 + back_ms)).unwrap();
        assert!((at(-45)..=at(-40)).contains(&began), "{began:?}");
    }
}

#[test]
fn it_allows_for_a_clock_that_runs_slow_by_100_parts_in_a_million() {
    let mut clock = ClockSync::default();
    exchange(&mut clock, 0, 0, 0);
    assert!(clock.began(EPOCH, at(1_000_000)).unwrap() <= at(-100));
}

#[test]
fn an_answer_that_shows_that_our_clock_stood_still_is_reported_once() {
    let mut clock = ClockSync::default();
    let losses =
        [(0, 0), (1_000, 1_000), (2_000, 12_000), (3_000, 13_000)].map(|(ours, theirs)| {
            clock.refresh(at(ours));
            let nonce = ask(&mut clock, at(ours), EPOCH).unwrap();
            deliver(&mut clock, at(ours + 20), &sign(&key(), at(theirs + 10), nonce));
            clock.take_loss()
        });
    assert_eq!(losses, [false, false, true, false]);
}

#[test]
fn only_the_origins_answer_to_our_own_nonce_is_believed() {
    let mut clock = ClockSync::default();
    let nonce = ask(&mut clock, at(0), EPOCH).unwrap();
    deliver(&mut clock, at(1), &sign(&key(), at(0), nonce.join(nonce)));
    deliver(&mut clock, at(1), &sign(&SigningKey::from_bytes(&[8; 32]), at(0), nonce));
    assert_eq!(clock.began(EPOCH, at(1)), None);
    deliver(&mut clock, at(1), &sign(&key(), at(0), nonce));
    assert!(clock.began(EPOCH, at(1)).is_some());
}

#[test]
fn a_late_answer_is_counted_from_its_own_request_and_not_from_the_latest() {
    let mut clock = ClockSync::default();
    let first = ask(&mut clock, at(0), EPOCH).unwrap();
    ask(&mut clock, at(3_000), EPOCH).unwrap();
    deliver(&mut clock, at(3_010), &sign(&key(), at(10), first));
    assert!(clock.began(EPOCH, at(3_010)).unwrap() <= at(0));
}

#[test]
fn a_slow_answer_is_soon_improved_on_and_a_quick_one_is_kept() {
    let mut clock = ClockSync::default();
    exchange(&mut clock, 0, 3_000, 10);
    exchange(&mut clock, 6_000, 10, 10);
    assert_eq!(ask(&mut clock, at(60_000), EPOCH), None);
    exchange(&mut clock, 3_600_000, 3_000, 10);
    assert!(clock.began(EPOCH, at(3_603_010)).unwrap() > at(-1_000));
}

#[test]
fn the_time_of_one_epoch_says_nothing_of_the_next() {
    let mut clock = ClockSync::default();
    exchange(&mut clock, 0, 10, 10);
    assert_eq!(clock.began(NEXT_EPOCH, at(2_000)), None);
    assert!(ask(&mut clock, at(2_000), NEXT_EPOCH).is_some());
}

#[test]
fn a_silent_origin_is_asked_again_but_not_hammered() {
    let mut clock = ClockSync::default();
    let requests = (0..600).filter_map(|tick| ask(&mut clock, at(tick * 100), EPOCH)).count();
    assert!((20..=90).contains(&requests), "{requests} in a minute");
}

#[test]
fn a_first_reading_is_confirmed_only_by_later_input_and_keeps_its_round_trip() {
    let mut clock = ClockSync::default();
    let confirmed = [(9_000, 8_990), (9_400, 8_990), (10_400, 10_390)].map(|(read, input)| {
        clock.confirm();
        let nonce = ask(&mut clock, at(read), EPOCH).unwrap();
        let mut signed = sign(&key(), at(read), nonce);
        signed.set_last_input(at(input) - at(0));
        signed.signature = key().sign(&signed.signed_bytes(&key().stream()));
        deliver(&mut clock, at(read + if read == 9_000 { 20 } else { 400 }), &signed);
        clock.reading(EPOCH).unwrap().first.is_confirmed
    });
    assert_eq!((confirmed, clock.rtt().as_millis()), ([false, false, true], 20));
    clock.confirm();
    assert_eq!(ask(&mut clock, at(20_000), EPOCH), None);
}

/// A manifest of an origin that heard the first one's clock read `theirs_ms`, when its own read 3 s.
fn tied(run: Epoch, theirs_ms: i64) -> Manifest {
    let mut manifest = generation(NEXT_EPOCH, 0, 1_000).manifest().clone();
    let (theirs, ours) = (at(theirs_ms) - at(0), at(3_000) - at(0));
    let tie = ClockTie { run: run.nonce, theirs, ours, slack: 5 };
    manifest.extensions.set(manifest_fields::CLOCK_TIE, &tie);
    manifest
}

#[test]
fn a_tie_gives_the_next_runs_time_but_vouches_for_no_date_before_its_heartbeat() {
    let mut clock = ClockSync::default();
    exchange(&mut clock, 10_000, 40, 40);
    assert!(clock.follow_tie(&tied(EPOCH, 20_000)));
    assert!((at(16_950)..=at(16_960)).contains(&clock.began(NEXT_EPOCH, at(21_000)).unwrap()));
    assert_eq!(clock.reading(NEXT_EPOCH).unwrap().first.true_since.as_millis(), 3_000);
    assert_eq!([NEXT_EPOCH, EPOCH].map(|it| ask(&mut clock, at(21_000), it)), [None; 2]);
}

#[test]
fn a_tie_to_another_run_or_from_before_our_reading_is_of_no_use() {
    let mut clock = ClockSync::default();
    exchange(&mut clock, 10_000, 40, 40);
    assert!(!clock.follow_tie(&tied(Epoch { nonce: 999, ..EPOCH }, 20_000)));
    assert!(!clock.follow_tie(&tied(EPOCH, 10_039)));
}

#[test]
fn a_viewer_that_can_spare_its_server_calls_it_only_once_its_parents_have_failed() {
    for (can_spare, expected) in [(false, 0..=0), (true, 3_000..=16_600)] {
        let mut clock = ClockSync::default();
        exchange(&mut clock, 0, 10, 10);
        assert_eq!(ask(&mut clock, at(1_000), EPOCH), None);
        let calls_server = |&waited: &i64| {
            let now = at(5_000 + waited);
            ask(&mut clock, now, NEXT_EPOCH).is_some_and(|_| clock.needs_server(now, can_spare))
        };
        let waited = (0..20_000).step_by(100).find(calls_server).unwrap();
        assert!(expected.contains(&waited), "{waited}");
    }
}

#[test]
fn a_guess_at_where_the_live_stream_is_gives_way_to_a_manifest_of_a_later_date() {
    let (params, mut clock) = (&crate::Params::DEFAULT.playout, ClockSync::default());
    let mut playout = Playout::new(params, crate::Profile::Browser, MAX_DELAY, at(0));
    exchange(&mut clock, 1_000, 10, 10);
    playout.set_time(&clock, EPOCH);
    playout.start_following(at(2_050), 8);
    playout.guess_live_from(at(2_050), 400);
    let live_from = [20, 21, 22].map(|seq| {
        playout.check_time(at(2_500), generation(EPOCH, seq, 10).manifest(), &mut clock);
        playout.live_from()
    });
    assert_eq!(live_from, [400, 21, 21]);
}
