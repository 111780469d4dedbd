//! How generations are numbered, so that no number is ever issued twice.

use std::fmt;

use rand::Rng;

use crate::format::{Bits, wire_struct};

/// The most renditions of one broadcast.
pub const MAX_RENDITIONS: usize = 8;

wire_struct! {
    /// One unbroken run of an origin, in one rendition.
    ///
    /// The random `nonce` makes it unique whatever the origin's disk and clock say, so no number can
    /// ever be issued twice. `count` only puts epochs in order.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Epoch {
        /// Unix seconds at the start, or one more than the highest count known, if that is higher.
        pub count: u64 as Bits<37>,
        /// Which rendition of the run, below [`MAX_RENDITIONS`]. Each numbers its own generations.
        pub rendition: u8 as Bits<3>,
        /// Drawn at random at every start, except that the highest bit is 1 for a standby and 0
        /// otherwise.
        pub nonce: u64,
    }
}

impl Epoch {
    /// A new epoch with a random nonce, whose [`Self::tag`] differs from those of the epochs
    /// `around` it.
    pub fn draw(
        count: u64,
        is_standby: bool,
        around: impl IntoIterator<Item = Self> + Copy,
        rng: &mut impl Rng,
    ) -> Self {
        loop {
            let nonce = rng.random::<u64>() & u64::MAX >> 1 | u64::from(is_standby) << 63;
            let epoch = Self { count, nonce, rendition: 0 };
            if around.into_iter().all(|other| other.run().tag() != epoch.tag()) {
                return epoch;
            }
        }
    }

    /// Whether the standby made this epoch, rather than the first origin in the link.
    pub fn is_standby(self) -> bool {
        self.nonce >> 63 == 1
    }

    /// This epoch with its rendition set to 0. All renditions of one run of an origin share this
    /// value, and one clock.
    pub fn run(self) -> Self {
        Self { rendition: 0, ..self }
    }

    /// A one-byte short form, for packets. It almost always differs between renditions and between
    /// consecutive epochs. Only the default epoch, which means none yet, has 0.
    pub fn tag(&self) -> u8 {
        (self.nonce as u8 ^ self.rendition << 5).max(u8::from(self.count > 0))
    }

    /// More of the nonce, to tell apart two runs whose tags are the same by chance.
    pub fn check(&self) -> u32 {
        (self.nonce >> 8) as u32
    }
}

wire_struct! {
    /// A generation's place in the stream. Two terms may each sign one for it, so see `GenerationNumber`.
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

/// As the number that it has in its epoch's first term.
impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        GenerationNumber { term: self.epoch, seq: self.seq }.fmt(f)
    }
}

/// A generation's whole number, which is never issued twice. A term is drawn at random and belongs
/// to one epoch, so it stands for that too.
///
/// Numbers print at a fixed width, so along one rendition's chain of terms they sort as text too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GenerationNumber {
    /// The term that signed it, with its rendition. An epoch's first term has the epoch's own name.
    pub term: Epoch,
    /// Its sequence number in the epoch.
    pub seq: u32,
}

impl fmt::Display for GenerationNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Epoch { count, nonce, rendition } = self.term;
        write!(f, "{count:012}-{nonce:016x}-{:010}", self.seq)?;
        if rendition > 0 { write!(f, "-r{rendition}") } else { Ok(()) }
    }
}
