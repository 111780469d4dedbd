//! What the catalogue was when a request arrived. See journal 1752.
//!
//! A request that reaches a paused process is read only afterwards, and by then another thread may
//! have taken in all that the other server did meanwhile.

use std::sync::Arc;

use swarmcast_proto::{Instant, TimeDelta};

use super::catalogue::{Catalogue, Record, StreamId};

/// This long between two looks is a pause.
const PAUSE: TimeDelta = TimeDelta::millis(500);
/// The requests that waited through a pause have all been read after this long.
const BACKLOG: TimeDelta = TimeDelta::secs(2);

pub struct Arrivals {
    looked: Instant,
    catalogue: Arc<Catalogue>,
    /// The last look before the last pause.
    pub paused_at: Instant,
    /// Until then, a request may have waited through a pause.
    pub held_until: Instant,
    /// What that was for the last pause after which this server took in the other's changes.
    pub caught_up_for: Instant,
}

impl Arrivals {
    pub fn new(now: Instant, catalogue: Arc<Catalogue>) -> Self {
        Self { looked: now, catalogue, paused_at: now, held_until: now, caught_up_for: now }
    }

    /// What a request that is read `now` can have meant. Call it ten times a second too.
    pub fn look(&mut self, now: Instant, current: Arc<Catalogue>) -> Arc<Catalogue> {
        let looked = std::mem::replace(&mut self.looked, now);
        if now - looked > PAUSE {
            (self.paused_at, self.held_until) = (looked, now + BACKLOG);
        }
        if now >= self.held_until {
            self.catalogue = current;
        }
        self.catalogue.clone()
    }

    /// How long a request that is read `now` may have waited to be read. Look first.
    pub fn longest_wait(&self, now: Instant) -> TimeDelta {
        if now < self.held_until { now - self.paused_at } else { TimeDelta::ZERO }
    }

    /// Whether a pause has just ended, in which the other server may have changed something.
    pub fn is_behind(&self, now: Instant) -> bool {
        now - self.looked > PAUSE || now < self.held_until && self.caught_up_for != self.held_until
    }

    /// This server has added a stream, so its caller may name it at once.
    pub fn note_added(&mut self, id: &StreamId, record: &Record) {
        Arc::make_mut(&mut self.catalogue).streams.insert(id.clone(), record.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_learnt_just_after_a_pause_is_not_what_a_waiting_request_meant() {
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        let id = StreamId { name: "cup".into(), number: 1 };
        let later =
            Arc::new(Catalogue { streams: [(id, Record::default())].into(), ..Default::default() });
        let known = |looks: &[i64]| {
            let mut arrivals = Arrivals::new(at(0), Arc::default());
            Vec::from_iter(
                looks.iter().map(|&ms| arrivals.look(at(ms), later.clone()).streams.len()),
            )
        };
        assert_eq!(known(&[100]), [1]);
        assert_eq!(known(&[9_000, 9_500, 10_000, 10_500, 11_000]), [0, 0, 0, 0, 1]);
    }

    #[test]
    fn a_request_that_is_read_just_after_a_pause_dates_from_its_start() {
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        let mut arrivals = Arrivals::new(at(0), Arc::default());
        let waits = [100, 30_100, 30_600, 31_100, 31_600, 32_100].map(|ms| {
            arrivals.look(at(ms), Arc::default());
            arrivals.longest_wait(at(ms))
        });
        assert_eq!(waits, [0, 30_000, 30_500, 31_000, 31_500, 0].map(TimeDelta::millis));
    }

    #[test]
    fn a_server_is_behind_from_a_pause_until_it_has_caught_up_after_that_pause() {
        let at = |ms| Instant::ZERO + TimeDelta::millis(ms);
        let mut arrivals = Arrivals::new(at(0), Arc::default());
        assert_eq!([100, 9_000].map(|ms| arrivals.is_behind(at(ms))), [false, true]);
        arrivals.look(at(9_000), Arc::default());
        let first_pause = arrivals.held_until;
        arrivals.look(at(10_000), Arc::default());
        arrivals.caught_up_for = first_pause;
        assert!(arrivals.is_behind(at(10_100)));
        arrivals.caught_up_for = arrivals.held_until;
        assert!(!arrivals.is_behind(at(10_100)));
    }
}
