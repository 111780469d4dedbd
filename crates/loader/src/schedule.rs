//! Decides, for each request of the player's, whether the swarm is worth waiting for any longer. See journal 204.

use std::collections::VecDeque;

use swarmcast_proto::{Instant, TimeDelta};

use crate::meter::CdnMeter;
use crate::request::{Request, Wanted};
use crate::store::Store;

/// The buffer that is left when the CDN's answer is due: half of what is asked for, within these.
const LEAST_RESERVE: TimeDelta = TimeDelta::millis(700);
const MOST_RESERVE: TimeDelta = TimeDelta::secs(2);
/// The CDN is allowed this many times as long as it usually takes.
const CDN_SAFETY: i64 = 2;
/// A swarm that has brought nothing for this long is not waited for.
const SILENCE: TimeDelta = TimeDelta::secs(2);
/// If an object has not begun to come this long after the player asked, the swarm does not carry it.
const START_PATIENCE: TimeDelta = TimeDelta::secs(4);
/// For this long after we begin to join it, the swarm is expected to carry everything.
const JOIN_PATIENCE: TimeDelta = TimeDelta::secs(4);
/// The swarm carries a track if it has brought any of this much of what the player last loaded.
const RECENT: TimeDelta = TimeDelta::secs(6);
const REMEMBERED_LOADS: usize = 256;
/// A player below its best quality gets one load from the CDN this often, to learn of a faster line.
const PROBE_INTERVAL: TimeDelta = TimeDelta::secs(60);
/// The size of sound is guessed from this rate, in bit/s, until it begins to come.
const AUDIO_RATE: u32 = 256_000;

#[derive(Default)]
pub(crate) struct Schedule {
    pub meter: CdnMeter,
    /// When we began to join the swarm, while we are in it.
    pub joined_at: Option<Instant>,
    /// The requests that have been answered, newest first.
    loaded: VecDeque<Request>,
}

impl Schedule {
    /// Whether the swarm's copy of what has these `names` is of no use.
    pub fn must_use_cdn(&self, now: Instant, wanted: &Wanted, names: &[String]) -> bool {
        // A second request is a retry or a rewind, or its name has been used again for other video.
        let is_repeat =
            names.first().is_some_and(|name| self.loaded.iter().any(|it| it.names.contains(name)));
        let is_rate_old = self.meter.measured_at.is_none_or(|at| now - at > PROBE_INTERVAL);
        is_repeat || (wanted.track.is_main && wanted.could_rise && is_rate_old)
    }

    pub fn last_video(&self) -> Option<&Request> {
        self.loaded.iter().find(|it| it.wanted.track.is_main)
    }

    pub fn on_loaded(&mut self, request: Request) {
        self.loaded.push_front(request);
        self.loaded.truncate(REMEMBERED_LOADS);
    }

    /// The player needs it in `until_needed`. Unless the CDN `has_ranges`, that must have time to send the whole.
    pub fn should_wait(
        &self,
        now: Instant,
        (request, until_needed): (&Request, TimeDelta),
        store: &Store,
        has_ranges: bool,
    ) -> bool {
        let Wanted { duration, track, bandwidth, .. } = request.wanted;
        let (is_coming, missing_bytes) = match request.find(store) {
            Some(object) => (
                !object.has_ended() && now - object.grew_at < SILENCE,
                if has_ranges { object.missing().len() } else { object.total },
            ),
            None => {
                let rate = if track.is_main { bandwidth } else { AUDIO_RATE };
                let likely_bytes = f64::from(rate) * duration.as_secs_f64() / 8.0;
                (self.is_expected(now, request, store), likely_bytes as usize)
            }
        };
        let fetch = self.meter.timing_of(missing_bytes);
        let reserve = (duration / 2).clamp(LEAST_RESERVE, MOST_RESERVE);
        is_coming && until_needed > reserve + (fetch.latency + fetch.transfer) * CDN_SAFETY
    }

    /// False for advertisements, other languages and the past, since the swarm did not bring what came before.
    fn is_expected(&self, now: Instant, request: &Request, store: &Store) -> bool {
        if request.must_use_cdn || now - request.asked_at > START_PATIENCE {
            return false;
        }
        // A swarm that we are only now joining has had no chance to.
        if self.joined_at.is_some_and(|at| request.asked_at - at < JOIN_PATIENCE) {
            return true;
        }
        let mut newer = TimeDelta::ZERO;
        let same_track = self.loaded.iter().filter(|it| it.wanted.track == request.wanted.track);
        let mut recent = same_track.take_while(|it| {
            let is_recent = newer < RECENT;
            newer += it.wanted.duration;
            is_recent
        });
        store.heard_at.is_some_and(|at| now - at < SILENCE)
            && recent.any(|it| store.find(&it.names).is_some())
    }
}
