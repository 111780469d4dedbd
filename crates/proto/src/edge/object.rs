//! What an object holds, and what it is called. See journal 100.
//!
//! Object `n` of a [`Span`] of `k` is generations `kn` to `kn + k - 1`, each as its manifest and then its source blocks.
//! Nothing else is in it, so the manifests say where every block lies.

use std::fmt;

use std::str::FromStr;

use crate::stream::generation::MAX_GENERATION_LEN;
pub(crate) use crate::wire::OBJECTS_PER_KEY;
use crate::wire::format::{Field, Reader};
use crate::wire::{Grant, SignedExtensions, Span};
use crate::{Epoch, Manifest, Rate};

/// No viewer is to need more objects than this in a second.
const MOST_REQUESTS: u64 = 2;
/// In a path, the digit of this value in an object's number gives its span. So a cache that checks the
/// form of a path need not know of spans.
const SPAN_DIGIT: u64 = 1_000_000_000;
/// The most that one generation takes of an object.
pub(crate) const MAX_RECORD_LEN: usize = MAX_GENERATION_LEN + 160 + SignedExtensions::MAX_LEN;

/// The most bytes in an object.
pub const fn max_object_len(span: Span) -> usize {
    span.generations() as usize * MAX_RECORD_LEN
}

/// The narrowest span in which a stream of this `rate` takes no more than two requests a second.
pub fn span_for(rate: Rate) -> Span {
    let carried =
        |span: &Span| MOST_REQUESTS * u64::from(span.generations()) * MAX_GENERATION_LEN as u64;
    Span::ALL
        .into_iter()
        .find(|span| carried(span) >= rate.as_bytes_per_sec())
        .unwrap_or(Span::WIDEST)
}

/// An object's address. It means the generations along the chain that ends in its term, so it never has two contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectName {
    /// That term, and its rendition.
    pub term: Epoch,
    /// How many generations it holds.
    pub span: Span,
    /// Its number in that rendition and span, from 0 to 999,999,999.
    pub number: u32,
    /// A secret that comes with a lease. A cache holds the object under no other name, so it keeps
    /// strangers out without knowing anything.
    pub key: u64,
}

impl ObjectName {
    /// Every object's path starts with this.
    pub const PREFIX: &str = "/edge/";

    /// The same object in the lowest term that the other origin could take. No origin has such a term, so
    /// that one holds the request until it has taken over, and then answers with its own.
    pub(crate) fn at_other_origin(self) -> Self {
        let nonce = u64::from(!self.term.is_standby()) << 63;
        Self { term: Epoch { count: self.term.count + 1, nonce, ..self.term }, ..self }
    }

    /// The object that holds generation `seq`, if `grant` has its key.
    pub(crate) fn holding(seq: u32, grant: &Grant) -> Option<Self> {
        let (span, term) = (grant.keys.span, grant.term);
        let number = seq / span.generations();
        Some(Self { term, span, number, key: grant.keys.of(number)? })
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { term: Epoch { count, nonce, rendition }, span, number, key } = self;
        let number = *span as u64 * SPAN_DIGIT + u64::from(*number);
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
            let term =
                Epoch { count: next(10)?, nonce: next(16)?, rendition: next(10)?.try_into().ok()? };
            let number = next(10)?;
            let span = *Span::ALL.get(usize::try_from(number / SPAN_DIGIT).ok()?)?;
            Some(Self { term, span, number: (number % SPAN_DIGIT) as u32, key: next(16)? })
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
