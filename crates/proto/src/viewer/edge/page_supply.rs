//! What a page has fetched for its opening, as the viewer that has taken over its lease is told of it.

use std::ops::Range;

use crate::{Epoch, Generation, Instant};

/// The news since the viewer last asked.
#[derive(Default)]
pub(in crate::viewer) struct PageSupply {
    /// Verified, and in order.
    pub generations: Vec<Generation>,
    /// A guess at the number of the origin's newest, when the viewer came. It may be far too high.
    pub live: u32,
    /// The newest that the origin had said it had made.
    pub made: u32,
    /// All that is still to come.
    pub coming: Vec<PagePart>,
    /// Bytes to be paid for.
    pub owed: usize,
    /// Bytes that were drawn, and that the lease had earned back before the viewer came.
    pub repaid: u64,
    /// Fetches that were begun.
    pub requests: u32,
}

/// What is still to come of one object.
pub(in crate::viewer) struct PagePart {
    pub epoch: Epoch,
    pub seqs: Range<u32>,
    /// The most bytes that may yet be owed for it.
    pub cost: usize,
    pub began: Instant,
}
