//! What a listener's socket filter does.

use std::net::IpAddr;

use super::flood::{FloodControl, Sampling};
use crate::admission::AddressBits;

#[derive(Clone, PartialEq)]
pub(super) struct ListenerRules {
    pub sampling: Sampling,
    /// SYNs from these addresses' prefixes are dropped.
    pub blocked: Vec<IpAddr>,
    /// Data is stripped from every segment, and FINs are dropped.
    pub only_handshakes: bool,
    /// Only this share of SYNs passes, but for those from these addresses.
    pub shedding: Option<(f64, AddressBits)>,
}

impl Default for ListenerRules {
    fn default() -> Self {
        Self {
            sampling: FloodControl::new().sampling,
            blocked: Vec::new(),
            only_handshakes: false,
            shedding: None,
        }
    }
}
