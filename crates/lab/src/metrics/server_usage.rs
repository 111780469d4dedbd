//! What simulated servers used, in a scenario that gives them so many cores.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Sums are over all servers, and maxima are of any one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerUsage {
    pub(crate) processor_ns: u64,
    pub(crate) busiest_second_ns: u64,
    /// The longest that a caller's segment waited for a core.
    pub(crate) longest_wait_ms: i64,
    pub(crate) most_sockets: usize,
    pub(crate) handshakes: u64,
    /// Connections that were reset before TLS.
    pub(crate) refusals: u64,
    pub(crate) messages: u64,
    pub(crate) stun_requests: u64,
}

impl ServerUsage {
    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.processor_ns += other.processor_ns;
        self.busiest_second_ns = self.busiest_second_ns.max(other.busiest_second_ns);
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
        self.most_sockets = self.most_sockets.max(other.most_sockets);
        self.handshakes += other.handshakes;
        self.refusals += other.refusals;
        self.messages += other.messages;
        self.stun_requests += other.stun_requests;
    }

    /// For the report, if each server has so many `cores`.
    pub fn summary(&self, cores: usize) -> Value {
        json!({
            "cores": cores,
            "core_s": self.processor_ns as f64 / 1e9,
            "busiest_cores": self.busiest_second_ns as f64 / 1e9,
            "longest_wait_s": self.longest_wait_ms as f64 / 1e3,
            "most_sockets": self.most_sockets,
            "handshakes": self.handshakes,
            "refusals": self.refusals,
            "messages": self.messages,
            "stun_requests": self.stun_requests,
        })
    }
}
