//! A cap that several threads keep together.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::connection::EgressLimiter;
use swarmcast_proto::{Instant, Rate};

use crate::clock;

/// Counts IP bytes, and refuses those that would break a cap. Clones share the count.
#[derive(Clone)]
pub(crate) struct Egress(Arc<Mutex<Account>>);

struct Account {
    gate: Option<EgressLimiter>,
    sent: u64,
}

impl Egress {
    pub fn new(cap: Option<Rate>) -> Self {
        let gate = cap.map(|cap| EgressLimiter::new(cap, clock::now()));
        Self(Arc::new(Mutex::new(Account { gate, sent: 0 })))
    }

    /// Whether `bytes` may be sent now. If so, they are counted.
    pub fn take(&self, now: Instant, bytes: usize) -> bool {
        let mut account = self.0.lock();
        let allowed = account.gate.as_mut().is_none_or(|gate| gate.take(now, bytes));
        account.sent += if allowed { bytes as u64 } else { 0 };
        allowed
    }

    pub fn sent(&self) -> u64 {
        self.0.lock().sent
    }
}
