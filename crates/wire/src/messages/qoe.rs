//! What a viewer tells the origin's dashboard, on tracker messages that it sends anyway.

use crate::format::wire_struct;

wire_struct! {
    /// What has happened to a viewer since its last report. The counts are differences, so their
    /// sum is right however often each viewer reports.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct QoeReport {
        /// Generations played.
        pub played: u16,
        /// Generations skipped as late or corrupt.
        pub missed: u16,
        /// The mean delay of those played, in units of [`QoeReport::DELAY_UNIT_MS`].
        pub delay: u8,
        /// Hundredths of a second spent waiting to be admitted.
        pub waited_cs: u16,
    }
}

impl QoeReport {
    /// The unit of [`Self::delay`].
    pub const DELAY_UNIT_MS: i64 = 50;
}
