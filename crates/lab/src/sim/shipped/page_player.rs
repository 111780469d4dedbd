//! The page's video element, at the speeds that the page's own [`Pace`] chooses.
//!
//! A tab's core hands over every generation as soon as it can. What counts is when each reaches the
//! screen: the first at once, and the rest a little slowly or fast until there is just enough in hand.

use std::collections::VecDeque;

use swarmcast_proto::webrtc::PLAYER_BUFFER;
use swarmcast_proto::{BufferReading, Event, GenerationId, Instant, Pace, TimeDelta};

use crate::observation::ViewerObservation;

/// About how long the newest generation in hand will last.
const GENERATION: TimeDelta = TimeDelta::millis(150);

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
    /// The greatest age at which a generation has come since the last was shown.
    latest: TimeDelta,
    reserve: TimeDelta,
    pace: Pace,
}

impl PagePlayer {
    /// Buffers the generation, if `event` is a play. Otherwise says what was seen.
    pub fn take(
        &mut self,
        now: Instant,
        own_now: Instant,
        event: &Event,
        reserve: TimeDelta,
    ) -> Option<ViewerObservation> {
        let seen = ViewerObservation::of(event)?;
        let Event::Play { ref generation, delay, deadline } = *event else { return Some(seen) };
        (self.latest, self.reserve) = (self.latest.max(delay), reserve);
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
        let level = now - born - std::mem::take(&mut self.latest).max(now - newest - GENERATION);
        let reading = BufferReading {
            delay: now - born,
            level,
            strain: TimeDelta::ZERO,
            reserve: self.reserve,
        };
        let rate = self.pace.speed(now, reading, stale - born);
        self.showing = Some((id, born, now, rate));
        Some(played)
    }
}

fn following(id: GenerationId) -> GenerationId {
    GenerationId { seq: id.seq + 1, ..id }
}
