//! Turns observations into sums.
//!
//! A run keeps one [`Ledger`] for the origin, one [`Life`] for each viewer from the moment it asks
//! to watch, and one [`Tally`] for each thread. When every life has been closed, the merged tally
//! and the ledger make a [`Report`](crate::report::Report).

mod holdings;
mod joining;
mod ledger;
mod life;
mod overrun;
mod presence;
mod spell;
mod stalls;
mod steps;
mod sums;
mod traffic;

pub use ledger::Ledger;
pub use life::Life;
pub use overrun::Overrun;
pub(crate) use steps::TICK;
pub use sums::Tally;
pub(crate) use sums::{Audience, Fraction};
pub use traffic::Traffic;
