//! A generation: the unit in which the stream is signed, coded, verified and played.

use std::fmt;
use std::sync::Arc;

use crate::{Fidelity, Rate, Signature, Span, StreamKey};

/// One unbroken run of an origin.
///
/// The random `nonce` makes it unique whatever the origin's disk and clock say, so no number can
/// ever be issued twice. `count` only puts epochs in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Epoch {
    /// Unix seconds at the start, or one more than the highest count known, if that is higher.
    pub count: u64,
    /// Drawn afresh at every start.
    pub nonce: u64,
}

/// A generation's number. Numbers print at a fixed width, so they sort as text too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GenerationId {
    /// The run of the origin that made it.
    pub epoch: Epoch,
    /// Its place in that run, from 0 and without gaps.
    pub seq: u32,
}

impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012}-{:016x}-{:010}", self.epoch.count, self.epoch.nonce, self.seq)
    }
}

/// What the origin signs about a generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// Its number.
    pub id: GenerationId,
    /// When its first byte reached the origin, since the epoch began.
    pub time: Span,
    /// Its length in stream bytes.
    pub len: u16,
    /// The stream's recent rate, by which suppliers price a lease.
    pub bitrate: Rate,
    /// A player can start at its first byte.
    pub keyframe: bool,
    /// The broadcast ends with it.
    pub last: bool,
    /// BLAKE3 of its bytes.
    pub hash: [u8; 32],
    /// The origin's signature over all of the above.
    pub signature: Signature,
}

/// A generation that matches its signed manifest. Nothing else can be played.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation(Arc<(Manifest, Vec<u8>)>);

impl Generation {
    /// What the origin signed.
    pub fn manifest(&self) -> &Manifest {
        &self.0.0
    }

    /// Its number.
    pub fn id(&self) -> GenerationId {
        self.manifest().id
    }

    /// The stream's bytes, or the start of each block if [`Fidelity::block_limit`] applies.
    pub fn bytes(&self) -> &[u8] {
        &self.0.1
    }

    /// The manifest and the bytes, as the origin's log stores them.
    pub fn to_record(&self) -> Vec<u8> {
        todo!()
    }

    /// Reads a record back, checking its signature and hash.
    pub fn from_record(_record: &[u8], _stream: &StreamKey, _fidelity: Fidelity) -> Option<Self> {
        todo!()
    }
}
