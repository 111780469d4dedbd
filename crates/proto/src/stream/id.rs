//! How generations are numbered, so that no number is ever issued twice.

use std::fmt;

use rand::Rng;

use crate::wire::format::{Bits, wire_struct};

wire_struct! {
    /// One unbroken run of an origin.
    ///
    /// The random `nonce` makes it unique whatever the origin's disk and clock say, so no number can
    /// ever be issued twice. `count` only puts epochs in order.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Epoch {
        /// Unix seconds at the start, or one more than the highest count known, if that is higher.
        pub count: u64 as Bits<40>,
        /// Drawn afresh at every start.
        pub nonce: u64,
    }
}

impl Epoch {
    /// A new epoch, whose tag cannot be taken for those of the epochs `around` it.
    pub(crate) fn draw(
        count: u64,
        around: impl IntoIterator<Item = Self> + Copy,
        rng: &mut impl Rng,
    ) -> Self {
        loop {
            let epoch = Self { count, nonce: rng.random() };
            if around.into_iter().all(|other| other.tag() != epoch.tag()) {
                return epoch;
            }
        }
    }

    /// One byte that tells it from the epochs around it, all but always. 0 stands for none yet.
    pub fn tag(&self) -> u8 {
        (self.nonce as u8).max(u8::from(self.count > 0))
    }
}

wire_struct! {
    /// A generation's number. Numbers print at a fixed width, so they sort as text too.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct GenerationId {
        /// The run of the origin that made it.
        pub epoch: Epoch,
        /// Its sequence number in that run, from 0 and without gaps.
        pub seq: u32,
    }
}

impl GenerationId {
    /// The number that follows it, unless the origin restarts.
    pub fn next(self) -> Self {
        Self { seq: self.seq.saturating_add(1), ..self }
    }
}

impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012}-{:016x}-{:010}", self.epoch.count, self.epoch.nonce, self.seq)
    }
}
