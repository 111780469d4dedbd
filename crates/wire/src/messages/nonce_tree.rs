//! One signed time for many askers: a Merkle tree of their nonces, whose root the origin signs.

use crate::format::{AtMost, wire_newtype, wire_struct};

/// A viewer's fresh randomness, or a hash that depends on it. Neither can be known in advance, so
/// whatever was signed together with one was signed after the viewer drew it.
///
/// Every node of a tree that was signed earlier is a target for a forger, so 8 bytes would be too few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeNonce(pub [u8; 16]);

wire_newtype! {
    /// The 16 bytes of a viewer's nonce, or of a node in a Merkle tree of nonces.
    TimeNonce
}

impl TimeNonce {
    /// The nonce whose [`Self::halves`] these are.
    pub fn from_halves(head: u64, tail: u64) -> Self {
        Self((u128::from(head) << 64 | u128::from(tail)).to_be_bytes())
    }

    /// Its first 8 bytes and its last.
    pub fn halves(self) -> [u64; 2] {
        let whole = u128::from_be_bytes(self.0);
        [(whole >> 64) as u64, whole as u64]
    }

    /// The node above this one and its `sibling`. Their order does not matter.
    pub fn join(self, sibling: Self) -> Self {
        let pair = [*b"swarmcast nonces", self.min(sibling).0, self.max(sibling).0];
        Self(*blake3::hash(pair.as_flattened()).as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

wire_struct! {
    /// The way from a nonce up to the root of a Merkle tree.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct NoncePath {
        /// The nonce that was sent.
        pub nonce: TimeNonce,
        /// At most [`NoncePath::MAX_LEN`] nodes to join it with, lowest first.
        pub siblings: Vec<TimeNonce> as AtMost<40>,
    }
}

impl NoncePath {
    /// The most siblings. With so many, the longest signed time still fits in a browser's message.
    pub const MAX_LEN: usize = 40;

    /// Where it leads.
    pub fn root(&self) -> TimeNonce {
        self.siblings.iter().fold(self.nonce, |node, &sibling| node.join(sibling))
    }
}
