//! How an encoder's time on air ended, for whichever thread must say so.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_media::InputError;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_rtmp::{Refusal, Remedy};

use super::IngestError;
use crate::clock;

/// A refusal waits this long for its sender to call again.
const KEPT: TimeDelta = TimeDelta::secs(60);

/// One connection's, or one feed's. Clones share it.
#[derive(Clone, Default)]
pub struct Farewell(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    refusal: Option<(Refusal, Instant)>,
    has_given_way: bool,
}

impl Farewell {
    /// Call it before hanging up.
    pub fn refuse(&self, remedy: Remedy, reason: &str) {
        self.0.lock().refusal = Some((Refusal::new(remedy, reason), clock::now()));
    }

    /// The encoder has been dropped for this `error`.
    pub fn refuse_for(&self, error: &IngestError) {
        use IngestError::{EnhancedRtmp, Format, NoFfmpeg, Uncarriable};
        let remedy = match error {
            Format(InputError::Empty | InputError::NoStart) => Remedy::Retry,
            Format(_) | NoFfmpeg(_) | Uncarriable(_) | EnhancedRtmp { .. } => Remedy::Stop,
            _ => Remedy::Retry,
        };
        self.refuse(remedy, &error.to_string());
    }

    pub fn refusal(&self) -> Option<Refusal> {
        let refusal = self.0.lock().refusal.clone();
        refusal.filter(|(_, at)| clock::now() - *at < KEPT).map(|(refusal, _)| refusal)
    }

    /// The same, which then stands no longer.
    pub fn take_refusal(&self) -> Option<Refusal> {
        self.refusal().inspect(|_| self.0.lock().refusal = None)
    }

    /// Whether it has a refusal, or another holder may yet give it one.
    pub fn may_refuse(&self) -> bool {
        Arc::strong_count(&self.0) > 1 || self.refusal().is_some()
    }

    /// Another encoder has taken over, and this one is still connected.
    pub fn give_way(&self) {
        self.0.lock().has_given_way = true;
    }

    /// Whether it has since the last call.
    pub fn take_given_way(&self) -> bool {
        std::mem::take(&mut self.0.lock().has_given_way)
    }
}
