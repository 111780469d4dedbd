//! Every tunable of the protocol, with its reason.

/// Lanes that a viewer leases: a generation's 32, and two against loss.
pub const LANES: u8 = 34;
