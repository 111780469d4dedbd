//! How one node is named to another.

use std::net::SocketAddr;

use crate::format::{wire_newtype, wire_struct};

/// The public key by which a node proves itself to those who connect to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerKey(pub [u8; 32]);

wire_newtype! {
    /// Its 32 bytes.
    PeerKey
}

wire_struct! {
    /// What it takes to connect to a node.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct PeerAddress {
        /// Where it was last seen.
        pub address: SocketAddr,
        /// Who must answer.
        pub key: PeerKey,
    }
}
