use std::collections::VecDeque;
use std::ops::Range;

use super::*;

const ONE_WAY_MS: i64 = 100;
/// The core drops a neighbour that has been silent for a little longer than this.
const DEAD_MS: i64 = 2_000;
const PARENT: usize = 0;
const CHILD: usize = 1;

/// A datagram that was sent, and what became of it.
struct Sent {
    ms: i64,
    from: usize,
    route: Route,
    has_arrived: bool,
}

/// For a minute a parent sends 20 long datagrams a second and its child two reports, and 5% are lost.
/// RTP also loses those for which `breaks(ms, sender, length)` holds.
fn run(breaks: impl Fn(i64, usize, usize) -> bool) -> (Vec<Sent>, [Fallback; 2]) {
    let mut ends = [Fallback::default(), Fallback::default()];
    let (mut log, mut flights) = (Vec::new(), VecDeque::<(i64, usize, Vec<u8>, bool)>::new());
    let mut dice = blake3::Hasher::new().finalize_xof();
    let mut survives = || {
        let mut byte = [0];
        dice.fill(&mut byte);
        byte[0] >= 13
    };
    for ms in (0..60_000).step_by(50) {
        let now = Instant::ZERO + TimeDelta::millis(ms);
        while flights.front().is_some_and(|flight| flight.0 <= ms) {
            let (_, to, mut framed, is_by_rtp) = flights.pop_front().unwrap();
            assert!(ends[to].on_receive(now, &mut framed, is_by_rtp).is_some());
        }
        for (from, len, period) in [(PARENT, 1_150, 50), (CHILD, 60, 500)] {
            if ms % period != 0 {
                continue;
            }
            let (header, route) = ends[from].on_send(now, len, true);
            let by_rtp = route != Route::Channel && !breaks(ms, from, len);
            for (is_used, is_by_rtp) in [(by_rtp, true), (route != Route::Rtp, false)] {
                if is_used && survives() {
                    flights.push_back((
                        ms + ONE_WAY_MS,
                        1 - from,
                        [vec![header], vec![9; len]].concat(),
                        is_by_rtp,
                    ));
                }
            }
            log.push(Sent { ms, from, route, has_arrived: by_rtp || route != Route::Rtp });
        }
    }
    (log, ends)
}

fn during(log: &[Sent], span: Range<i64>) -> impl Iterator<Item = &Sent> {
    log.iter().filter(move |sent| span.contains(&sent.ms))
}

#[test]
fn ordinary_loss_sends_no_video_by_the_channel() {
    let (log, ends) = run(|_, _, _| false);
    assert!(log.iter().all(|sent| sent.from == CHILD || sent.route == Route::Rtp));
    assert!(log.iter().filter(|sent| sent.route == Route::Both).count() < 20);
    assert!(ends.iter().all(Fallback::is_by_rtp));
}

#[test]
fn however_rtp_fails_the_channel_takes_over_before_the_connection_would_die() {
    let failures: [fn(usize, usize) -> bool; 4] =
        [|_, _| true, |from, _| from == PARENT, |from, _| from == CHILD, |_, len| len > 1_000];
    for (began, fails) in [0, 10_000].into_iter().flat_map(|ms| failures.map(|it| (ms, it))) {
        let (log, ends) = run(|ms, from, len| ms >= began && fails(from, len));
        let last_lost = log.iter().rfind(|sent| !sent.has_arrived).map_or(0, |sent| sent.ms);
        assert!(last_lost < began + DEAD_MS, "a failure at {began} ms lasts until {last_lost}");
        assert!(!ends.iter().any(Fallback::is_by_rtp), "both ends know");
        let copies = during(&log, 20_000..60_000).filter(|sent| sent.route == Route::Both);
        assert!(copies.count() < 60);
    }
}

#[test]
fn a_link_goes_back_to_rtp_once_that_works_again() {
    let (log, ends) = run(|ms, _, _| (10_000..20_000).contains(&ms));
    assert!(during(&log, 25_000..60_000).all(|sent| sent.route != Route::Channel));
    assert!(ends.iter().all(Fallback::is_by_rtp));
}

#[test]
fn an_end_that_may_not_use_rtp_says_so() {
    let (mut ours, mut theirs) = (Fallback::default(), Fallback::default());
    let (header, route) = ours.on_send(Instant::ZERO, 60, false);
    theirs.on_receive(Instant::ZERO, &mut [header, 9], false);
    assert!(route == Route::Channel && !theirs.is_by_rtp());
}

#[test]
fn a_frame_of_silence_is_no_datagram() {
    assert!(Fallback::default().on_receive(Instant::ZERO, &mut [0xff; 80], true).is_none());
}
