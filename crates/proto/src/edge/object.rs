//! What an object holds, and what it is called. See journal 100.
//!
//! Object `n` is generations `4n` to `4n + 3`, each as its manifest and then its source blocks.
//! Nothing else is in it, so the manifests say where every block lies.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use crate::stream::generation::MAX_GENERATION_LEN;
pub(crate) use crate::wire::OBJECTS_PER_KEY;
use crate::wire::SignedExtensions;
use crate::wire::format::{Field, Reader};
use crate::{Epoch, Manifest};

/// Generations in an object. Only the last of a broadcast may have fewer.
pub(crate) const GENERATIONS: u32 = 4;
/// The most that one generation takes of an object.
pub(crate) const MAX_RECORD_LEN: usize = MAX_GENERATION_LEN + 160 + SignedExtensions::MAX_LEN;
pub(crate) const MAX_OBJECT_LEN: usize = GENERATIONS as usize * MAX_RECORD_LEN;

/// The generations in the same object as `seq`.
pub(crate) fn object_of(seq: u32) -> Range<u32> {
    let first = seq - seq % GENERATIONS;
    first..first.saturating_add(GENERATIONS)
}

/// An object's address. The epoch makes it unique, so it never has two contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectName {
    /// The run of the origin that made it, and its rendition.
    pub epoch: Epoch,
    /// Its number in that rendition, from 0.
    pub number: u32,
    /// A secret that comes with a lease. A cache holds the object under no other name, so it keeps
    /// strangers out without knowing anything.
    pub key: u64,
}

impl ObjectName {
    /// Every object's path starts with this.
    pub const PREFIX: &str = "/edge/";
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch: Epoch { count, nonce, rendition }, number, key } = self;
        write!(f, "{}{count}-{nonce:016x}/{rendition}/{number}-{key:016x}.bin", Self::PREFIX)
    }
}

/// The path is not an object's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotAnObject;

impl FromStr for ObjectName {
    type Err = NotAnObject;

    /// Takes only the one spelling that it prints. Each other would be a miss in a cache.
    fn from_str(path: &str) -> Result<Self, NotAnObject> {
        let parse = || {
            let mut parts = path.strip_prefix(Self::PREFIX)?.split(['-', '/', '.']);
            let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
            let epoch =
                Epoch { count: next(10)?, nonce: next(16)?, rendition: next(10)?.try_into().ok()? };
            Some(Self { epoch, number: next(10)?.try_into().ok()?, key: next(16)? })
        };
        parse().filter(|name| name.to_string() == path).ok_or(NotAnObject)
    }
}

/// The bytes that a generation takes in an object.
pub(crate) fn record_len(manifest: &Manifest) -> usize {
    manifest.encoded_len() + manifest.layout().map_or(0, |layout| layout.shape.len())
}

/// The bytes that fetching a generation costs: its [`record_len`], and what a simulator leaves out.
pub(crate) fn record_cost(manifest: &Manifest) -> usize {
    let blocks = manifest.layout().map_or(0, |layout| layout.shape.blocks() * layout.block_len());
    manifest.encoded_len() + blocks
}

/// The manifests and blocks in `bytes`, unverified, as far as they are well formed.
pub(crate) fn records(bytes: &[u8]) -> impl Iterator<Item = (Manifest, &[u8])> {
    let mut from = Reader::new(bytes);
    std::iter::from_fn(move || {
        let manifest = Manifest::read(&mut from)?;
        let blocks = from.bytes(manifest.layout().map_or(0, |it| it.shape.len()))?;
        Some((manifest, blocks))
    })
}
