//! How one node is named to another.

use std::net::SocketAddr;

use crate::format::{Field, Message, Reader, wire_struct};

/// The public key by which a node proves itself to those who connect to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerKey(pub [u8; 32]);

/// Its 32 bytes.
impl Field<'_> for PeerKey {
    fn read(from: &mut Reader) -> Option<Self> {
        from.array().map(Self)
    }

    fn write(&self, to: &mut Message) {
        to.bytes(&self.0);
    }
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
