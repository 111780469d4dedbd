//! How a datagram says which stream it is for, on a port that carries several. See journal 1230.

use swarmcast_proto::connection::is_message;
use swarmcast_proto::{CONNECTION_OVERHEAD, MAX_TAGGED_MESSAGE, StreamKey, StreamUrl};

/// One of the first bytes that RFC 7983 leaves free.
const TAGGED: u8 = 13;

/// The start of a stream's key. No two streams on one port have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamTag(pub(crate) [u8; 4]);

impl StreamTag {
    /// The tag of this `stream`.
    pub fn of(stream: &StreamKey) -> Self {
        Self(*stream.0.first_chunk().expect("a key has 32 bytes"))
    }

    /// The tag that the servers of `link` need. A stream with no name has its port to itself.
    pub fn needed_by(link: &StreamUrl) -> Option<Self> {
        link.name.as_ref().map(|_| Self::of(&link.stream))
    }

    /// What to send in place of `datagram`, unless it cannot be for a server.
    pub fn wrap(self, datagram: &[u8]) -> Option<Vec<u8>> {
        (datagram.len() <= MAX_TAGGED_MESSAGE + CONNECTION_OVERHEAD || !is_message(datagram))
            .then(|| [&[TAGGED], &self.0[..], datagram].concat())
    }

    pub(crate) fn read(datagram: &[u8]) -> Option<Self> {
        datagram.strip_prefix(&[TAGGED])?.first_chunk().copied().map(Self)
    }

    /// `datagram` without its tag, if it has one.
    pub fn strip(datagram: &mut [u8]) -> &mut [u8] {
        let len = Self::len_in(datagram);
        &mut datagram[len..]
    }

    pub(crate) fn len_in(datagram: &[u8]) -> usize {
        Self::read(datagram).map_or(0, |tag| 1 + tag.0.len())
    }

    /// A browser sends no tags, but its checks repeat our ICE user name, which starts with this.
    pub(crate) fn ufrag_prefix(self) -> String {
        hex::encode(self.0)
    }

    pub(crate) fn of_ufrag(ufrag: &str) -> Option<Self> {
        hex::FromHex::from_hex(ufrag.get(..2 * size_of::<Self>())?).ok().map(Self)
    }
}
