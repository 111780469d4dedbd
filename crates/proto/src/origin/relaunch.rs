//! Pushing again what went out while the origin had too few children for a generation to survive.
//!
//! Pulled from the origin and then from viewer to viewer, such a gap would take many seconds to
//! cross the swarm. See `journal/17-losing-the-seeds.md`.

use crate::tuning::LANES;
use crate::window::Window;
use crate::{Instant, Span};

/// Once enough children are back, more are given this long to join them.
const GATHERING: Span = Span::millis(200);
/// A gap is pushed whole only if it is within this share of the greatest delay...
const LONGEST_GAP: f64 = 0.45;
/// ...and otherwise from a keyframe, if there is one this recent.
pub(super) const KEYFRAME_HOLD: Span = Span::millis(1_500);
/// What is left of the usual reach after each upkeep, so that a smaller audience becomes usual.
const FADE: f32 = 0.99;

pub(super) struct Relaunch {
    /// The lanes that children have lately held.
    usual: f32,
    /// Since when generations may not have arrived, and when to push them again.
    gap: Option<(Instant, Instant)>,
}

impl Relaunch {
    /// An origin that has run before starts with a gap.
    pub fn new(restarted: bool, now: Instant) -> Self {
        Self { usual: restarted.into(), gap: restarted.then_some((now, Instant::NEVER)) }
    }

    /// Notes that children now hold `reach` lanes, and that losing one goes `unnoticed` for a while.
    /// Returns when a gap began, if it is time to push it again.
    pub fn upkeep(&mut self, now: Instant, reach: u32, unnoticed: Span) -> Option<Instant> {
        let short = (reach as f32) < (self.usual / 2.0).min(LANES.into());
        if reach > 0 {
            self.usual = (self.usual * FADE).max(reach as f32);
        }
        match &mut self.gap {
            None if short => self.gap = Some((now - unnoticed, Instant::NEVER)),
            Some((_, due)) if !short => *due = (*due).min(now + GATHERING),
            _ => {}
        }
        self.gap.take_if(|(_, due)| now >= *due).map(|(began, _)| began)
    }
}

/// The first generation to push again, of a `gap` that ends with the newest in the `window`.
pub(super) fn first_of(window: &Window, gap: Span, max_delay: Span) -> Option<u32> {
    let newest = window.newest()?.time;
    let within = |span| window.manifests().filter(move |it| newest - it.time <= span);
    let first = match gap <= max_delay.scaled(LONGEST_GAP) {
        true => within(gap).next(),
        false => within(KEYFRAME_HOLD).find(|it| it.keyframe),
    };
    Some(first?.id.seq)
}
