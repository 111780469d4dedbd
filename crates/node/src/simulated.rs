//! A server's admission of callers and the division of its cap, for a simulator.
//!
//! This is the code that real servers run, with no socket, no clock and no secret, so that a seed
//! replays. See `journal/1213-servers-that-cost-something.md`.

use std::net::{IpAddr, SocketAddr};

use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::egress::{Account, CounterHasher};
use crate::{Admission, Class, Egress, tcp};

/// Decides whom a simulated server serves, and which of its packets fit the cap.
pub struct ServerPolicy {
    /// Tell it of delays, and of who has been served.
    pub admission: Admission,
    egress: Egress,
}

impl ServerPolicy {
    /// For a server with this `cap` and so many `cores`.
    pub fn new(cap: Rate, cores: usize, now: Instant) -> Self {
        CounterHasher::without_secrets(|| {
            let egress = Egress::starting_at(now, Some(cap));
            Self { admission: Admission::new(tcp::threads_on(cores, &egress)), egress }
        })
    }

    /// Follows the delays that have been noted since the last call. A real server does so every 10 ms.
    pub fn tick(&self, now: Instant) {
        self.admission.tick(now);
    }

    /// See [`Admission::admit_visit`].
    pub fn admit_visit(&self, now: Instant, ip: IpAddr, bytes: usize) -> Result<(), TimeDelta> {
        self.admission.admit_visit(now, ip, bytes, &self.egress)
    }

    /// See [`Egress::set_stranger_budget`].
    pub fn set_stranger_budget(&self, now: Instant, spare: Rate) {
        self.egress.set_stranger_budget_at(now, spare);
    }

    /// Whether so many IP `bytes` may go `to` a stranger, for this `class` of traffic. If so, they are counted.
    pub fn allows_reply(&self, now: Instant, class: Class, to: SocketAddr, bytes: usize) -> bool {
        self.egress.admit(now, Account::new(class, to), bytes) && self.egress.take(now, bytes)
    }

    /// The same for the stream, which only the cap limits.
    pub fn allows_stream(&self, now: Instant, bytes: usize) -> bool {
        self.egress.take(now, bytes)
    }
}
