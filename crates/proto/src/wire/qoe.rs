//! What a viewer tells the origin's dashboard, on tracker messages that it sends anyway.

use super::bytes::{Message, Reader};

/// What has happened to a viewer since its last sample. Being differences, samples add up to the
/// truth however often each viewer calls.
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

impl QoeReport {
    /// The unit of [`Self::delay`].
    pub const DELAY_UNIT_MS: i64 = 50;

    pub(super) fn read(from: &mut Reader) -> Option<Self> {
        let (played, missed) = (from.u16()?, from.u16()?);
        Some(Self { played, missed, delay: from.u8()?, waited_cs: from.u16()? })
    }

    pub(super) fn write<'m>(&self, to: &'m mut Message) -> &'m mut Message {
        to.u16(self.played).u16(self.missed).u8(self.delay).u16(self.waited_cs)
    }
}
