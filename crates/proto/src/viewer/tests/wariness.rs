use crate::fixtures::at;
use crate::tuning::WARY_FOR;
use crate::viewer::wariness::Wariness;
use crate::{Instant, Span};

/// Pollution spreads to the viewer again and again. Returns how long that makes it wary.
fn attack(wariness: &mut Wariness, now: Instant) -> Span {
    (0..4).for_each(|_| wariness.on_spreading(now));
    Span::secs((0..).find(|&secs| !wariness.is_wary(now + Span::secs(secs))).unwrap())
}

#[test]
fn pollution_that_comes_only_now_and_then_is_mended_without_slowing_down() {
    let mut wariness = Wariness::new();
    for now in (0..5).map(|minute| at(minute * 60_000)) {
        wariness.on_spreading(now);
        assert!(!wariness.is_wary(now));
    }
}

#[test]
fn an_attack_makes_a_viewer_wary_for_a_while_and_for_longer_if_it_resumes() {
    let mut wariness = Wariness::new();
    assert_eq!(attack(&mut wariness, at(0)), WARY_FOR);
    assert_eq!(attack(&mut wariness, at(1_000) + WARY_FOR), WARY_FOR * 2);
    assert_eq!(attack(&mut wariness, at(3_600_000)), WARY_FOR);
}

#[test]
fn however_long_an_attack_lasts_the_viewer_tries_recoded_data_again_within_minutes() {
    let (mut wariness, mut now) = (Wariness::new(), at(0));
    for _ in 0..12 {
        let period = attack(&mut wariness, now);
        assert!(period <= Span::secs(900));
        now += period;
    }
}
