//! Signing the time for viewers, so that they never need a wall clock.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::webrtc::RtpPolicy;
use crate::wire::{SignedTime, TrackerMessage};
use crate::{Epoch, Instant, OriginConfig, TimeDelta};

/// How long a request waits for others to share its signature.
const BATCH_TIME: TimeDelta = TimeDelta::millis(3);
/// Those who were answered this shortly before we found that our clock had stood still are answered again...
const CORRECTED_TIME: TimeDelta = TimeDelta::secs(1);
/// ...but no more than this many.
const MOST_CORRECTED: usize = 256;

pub(super) struct TimeServer {
    askers: Vec<(SocketAddr, u64)>,
    /// The latest askers, oldest first, and the time that they were told.
    answered: VecDeque<((SocketAddr, u64), TimeDelta)>,
    due: Instant,
    /// Our clock may have stood still since [`Self::note_time`] was last called.
    pub has_lost_time: bool,
    /// See [`SignedTime::is_outbid`].
    pub is_outbid: bool,
    /// The share by which the stream does or may exceed its price. Separate trackers learn it from us.
    pub reserve: f64,
    /// See [`SignedTime::true_since`].
    true_since: Option<TimeDelta>,
}

impl TimeServer {
    pub fn new() -> Self {
        let (askers, answered) = Default::default();
        Self {
            askers,
            answered,
            due: Instant::NEVER,
            has_lost_time: false,
            is_outbid: false,
            reserve: 0.0,
            true_since: None,
        }
    }

    /// The clock that dates generations reads `time`. Call it before each answer, and often.
    pub fn note_time(&mut self, time: TimeDelta) {
        if std::mem::take(&mut self.has_lost_time) {
            self.true_since = Some(time);
            let misled = self.answered.drain(..).filter(|&(_, told)| time - told < CORRECTED_TIME);
            self.askers.extend(misled.map(|(asker, _)| asker));
            self.due = if self.askers.is_empty() { Instant::NEVER } else { Instant::LONG_AGO };
        }
    }

    pub fn ask(&mut self, now: Instant, from: SocketAddr, nonce: u64) {
        self.askers.push((from, nonce));
        let full = self.askers.len() >= SignedTime::MAX_NONCES;
        self.due = self.due.min(if full { now } else { now + BATCH_TIME });
    }

    /// When [`Self::answer`] must be called.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// The one reply, and everyone who is to get it.
    pub fn answer(
        &mut self,
        epoch: Epoch,
        time: TimeDelta,
        unix_s: u64,
        rtp_policy: RtpPolicy,
        config: &OriginConfig,
    ) -> (TrackerMessage, Vec<SocketAddr>) {
        let OriginConfig { ref key, max_delay, params, .. } = *config;
        let batch =
            Vec::from_iter(self.askers.drain(..self.askers.len().min(SignedTime::MAX_NONCES)));
        if self.askers.is_empty() {
            self.due = Instant::NEVER;
        }
        let (askers, nonces) = batch.iter().copied().unzip();
        let mut signed = SignedTime {
            versions: params.versions,
            max_delay,
            epoch,
            time,
            nonces,
            extensions: rtp_policy.add_to(Default::default()),
            signature: [0; 64],
        };
        signed.set_opens_seals();
        if self.is_outbid {
            signed.set_outbid();
        }
        if let Some(since) = self.true_since.filter(|&it| time - it < max_delay) {
            signed.set_true_since(since);
        }
        self.answered.extend(batch.into_iter().map(|asker| (asker, time)));
        self.answered.drain(..self.answered.len().saturating_sub(MOST_CORRECTED));
        if config.tickets.required {
            signed.set_wall_clock(unix_s);
        }
        signed.set_date(unix_s);
        if self.reserve > params.seeding.most_excess {
            signed.set_reserve(self.reserve);
        }
        signed.signature = key.sign(&signed.signed_bytes(&key.stream()));
        (TrackerMessage::TimeResponse(signed), askers)
    }
}
