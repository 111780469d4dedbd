//! How the clock of an origin that has taken over stands to the clock that viewers know.

use crate::TimeDelta;
use crate::format::{Micros, wire_struct};

wire_struct! {
    /// The origin's word that the clock of another run had read `theirs` before its own read `ours`.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ClockTie {
        /// The nonce of that run's epoch.
        pub run: u64,
        /// The time in one of its heartbeats.
        pub theirs: TimeDelta as Micros<48>,
        /// When that heartbeat had arrived.
        pub ours: TimeDelta as Micros<48>,
        /// The longest that it can have been on its way, in units of 4 ms.
        pub slack: u8,
    }
}
