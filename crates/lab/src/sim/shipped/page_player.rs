//! The page's video element, steered as `web/src/pace.js` steers it.
//!
//! A tab's core hands over every generation as soon as it can. What counts is when each reaches the
//! screen: the first at once, and the rest a little slowly until there is enough in hand.

use std::collections::VecDeque;

use swarmcast_proto::webrtc::PLAYER_BUFFER;
use swarmcast_proto::{Event, GenerationId, Instant, TimeDelta};

use crate::observation::ViewerObservation;

/// With less than each of these many seconds in hand, play slows to that rate...
const SLOWING: [(f64, f64); 3] = [(0.5, 0.8), (1.0, 0.9), (1.5, 0.95)];
/// ...unless it is this far behind already. With more than this in hand, it hurries.
const SLOWING_LIMIT: TimeDelta = TimeDelta::secs(6);
const HURRYING: (f64, f64) = (2.5, 1.05);
/// The least in hand is taken over this many generations: about three seconds.
const MEMORY: usize = 20;

struct Buffered {
    id: GenerationId,
    played: ViewerObservation,
    /// When it left the origin, and when the page would take it off the screen.
    born: Instant,
    stale: Instant,
}

#[derive(Default)]
pub struct PagePlayer {
    buffer: VecDeque<Buffered>,
    /// The generation on the screen, when it left the origin, when it was shown, and at what rate.
    showing: Option<(GenerationId, Instant, Instant, f64)>,
    cushions: VecDeque<f64>,
}

impl PagePlayer {
    /// Buffers the generation, if `event` is a play. Otherwise says what was seen.
    pub fn take(
        &mut self,
        now: Instant,
        own_now: Instant,
        event: &Event,
    ) -> Option<ViewerObservation> {
        let seen = ViewerObservation::of(event)?;
        let Event::Play { ref generation, delay, deadline } = *event else { return Some(seen) };
        let stale = now + (deadline - own_now) + PLAYER_BUFFER;
        self.buffer.push_back(Buffered {
            id: generation.id(),
            played: seen,
            born: now - delay,
            stale,
        });
        None
    }

    /// After a skip, the picture starts afresh.
    pub fn next_timer(&self) -> Instant {
        match (self.buffer.front(), self.showing) {
            (None, _) => Instant::NEVER,
            (Some(next), Some((id, born, shown, rate))) if next.id == following(id) => {
                shown + (next.born - born).scaled(rate.recip())
            }
            _ => Instant::LONG_AGO,
        }
    }

    /// The next generation to reach the screen, or to be dropped after a freeze.
    pub fn poll(&mut self, now: Instant) -> Option<ViewerObservation> {
        let newest = self.buffer.back().filter(|_| now >= self.next_timer())?.born;
        let Buffered { id, played, born, stale } = self.buffer.pop_front()?;
        if now > stale {
            return Some(ViewerObservation::Skipped { from: id, until: following(id) });
        }
        let cushion = (newest - born).as_secs_f64();
        self.cushions.push_front(cushion);
        self.cushions.truncate(MEMORY);
        let least = self.cushions.iter().copied().fold(cushion, f64::min);
        let mut steps = SLOWING.iter().zip([cushion, least, least]);
        let rate = match steps.find(|((below, _), in_hand)| in_hand < below) {
            _ if least > HURRYING.0 => HURRYING.1,
            Some((&(_, slowed), _)) if now - born < SLOWING_LIMIT => slowed,
            _ => 1.0,
        };
        self.showing = Some((id, born, now, rate));
        Some(played)
    }
}

fn following(id: GenerationId) -> GenerationId {
    GenerationId { seq: id.seq + 1, ..id }
}
