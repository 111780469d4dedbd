//! Turns observations into sums.
//!
//! A run keeps one [`Ledger`] for the origin, one [`ViewerSession`] for each viewer from the moment
//! it asks to watch, and one [`Metrics`] for each thread. When every session has been closed, the
//! merged metrics and the ledger make a [`Report`](crate::report::Report).

mod interval;
mod join_timer;
mod ledger;
mod overrun;
mod presence;
mod received_data;
mod rendition;
mod server_usage;
mod session;
mod stalls;
mod steps;
mod sums;
mod traffic;

pub use ledger::Ledger;
pub use overrun::Overrun;
pub use rendition::Placement;
pub(crate) use rendition::is_same_stream;
pub use server_usage::ServerUsage;
pub use session::{SessionOutcome, ViewerSession};
pub(crate) use steps::TICK;
pub use sums::Metrics;
pub(crate) use sums::{Audience, Fraction};
pub use traffic::Traffic;
