use crate::TimeDelta;
use crate::fixtures::at;
use crate::params::PlayoutParams;
use crate::viewer::playout::jitter_buffer::JitterBuffer;

const PARAMS: &PlayoutParams = &PlayoutParams::DEFAULT;
const CEILING: TimeDelta = TimeDelta::secs(7);

/// Plays ten generations a second, each verified at `age`. Returns the delay after each.
fn follow(
    delay: &mut JitterBuffer,
    seconds: std::ops::Range<i64>,
    age: TimeDelta,
) -> Vec<TimeDelta> {
    let play = |tick| {
        delay.on_verified(at(tick * 100), age);
        delay.on_play(at(tick * 100), age.max(delay.current()));
        delay.current()
    };
    (seconds.start * 10..seconds.end * 10).map(play).collect()
}

#[test]
fn it_sinks_gradually_until_it_is_just_behind_the_slowest_generation() {
    let delays =
        follow(&mut JitterBuffer::new(PARAMS, CEILING, at(0)), 0..1_000, TimeDelta::secs(1));
    assert!(
        delays
            .windows(2)
            .all(|it| it[0] - it[1] <= TimeDelta::millis(300).scaled(PARAMS.delay_decay))
    );
    assert_eq!(delays.last(), Some(&(TimeDelta::secs(1) + PARAMS.margin)));
}

#[test]
fn after_a_stall_it_stays_behind_so_that_the_next_slow_generation_causes_none() {
    let mut delay = JitterBuffer::new(PARAMS, CEILING, at(0));
    follow(&mut delay, 0..1_000, TimeDelta::secs(1));
    delay.on_verified(at(1_000_000), TimeDelta::secs(4));
    delay.on_play(at(1_000_000), TimeDelta::secs(4));
    let delays = follow(&mut delay, 1_000..1_003, TimeDelta::secs(1));
    assert!(delays.iter().all(|&delay| delay >= TimeDelta::secs(4)), "{delays:?}");
}

#[test]
fn it_never_passes_its_ceiling() {
    let delays =
        follow(&mut JitterBuffer::new(PARAMS, CEILING, at(0)), 0..20, CEILING + TimeDelta::secs(1));
    assert!(delays.iter().all(|&delay| delay == CEILING));
}
