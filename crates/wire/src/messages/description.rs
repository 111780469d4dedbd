//! One end of a WebRTC connection, cut down from SDP to the few fields that differ between connections.

use std::net::SocketAddr;

use crate::format::{Field, Message, Reader, wire_struct};

/// RTP streams travel as a candidate with this prefix and port 0. Nodes from before RTP pass it on
/// unchanged, and their browsers ignore it.
const RTP_PREFIX: &str = "rtp:";

wire_struct! {
    /// Somewhere that a tab may be reached.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Candidate {
        /// An IP address, or the `.local` name behind which a browser hides its private one.
        pub host: String,
        /// The UDP port.
        pub port: u16,
    }
}

impl Candidate {
    /// False for the one that carries [RTP streams](Description::with_rtp_streams).
    pub fn is_address(&self) -> bool {
        !self.host.starts_with(RTP_PREFIX)
    }
}

impl From<SocketAddr> for Candidate {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_canonical().to_string(), port: address.port() }
    }
}

/// One end of a WebRTC connection. Its text is safe to put in SDP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// ICE's user name fragment.
    pub ufrag: String,
    /// ICE's password.
    pub password: String,
    /// The SHA-256 of its DTLS certificate.
    pub fingerprint: [u8; 32],
    /// At most [`Description::MAX_CANDIDATES`]. A native node may leave out the address that it is known by.
    pub candidates: Vec<Candidate>,
}

impl Description {
    /// A public and a private address in each version of IP.
    pub const MAX_CANDIDATES: usize = 4;
    /// The longest password, user name or host.
    pub const MAX_TEXT: usize = 64;
    /// The most RTP streams that one end sends.
    pub const MAX_RTP_STREAMS: usize = 5;

    /// The same, from a browser that sends RTP with these SSRCs. They displace the last candidate.
    pub fn with_rtp_streams(mut self, ssrcs: &[u32]) -> Self {
        if !ssrcs.is_empty() {
            let digits = ssrcs.iter().take(Self::MAX_RTP_STREAMS).map(|it| format!("{it:08x}"));
            let host = digits.fold(RTP_PREFIX.to_owned(), |host, it| host + &it);
            self.candidates.truncate(Self::MAX_CANDIDATES - 1);
            self.candidates.push(Candidate { host, port: 0 });
        }
        self
    }

    /// The SSRCs of the RTP streams that it sends. With none, it has only a data channel.
    pub fn rtp_streams(&self) -> Vec<u32> {
        let digits = self.candidates.iter().find_map(|it| it.host.strip_prefix(RTP_PREFIX));
        let nth =
            |index: usize| u32::from_str_radix(digits?.get(8 * index..8 * index + 8)?, 16).ok();
        (0..Self::MAX_RTP_STREAMS).map_while(nth).collect()
    }

    /// Whether it fits the wire, and holds nothing that could end a line of SDP.
    pub fn is_valid(&self) -> bool {
        // With no branch for each byte, since a password's are random.
        let is_allowed = |byte: u8| {
            let is_letter = (byte | 0x20).wrapping_sub(b'a') < 26;
            is_letter | (b'-'..=b':').contains(&byte) | (byte == b'+')
        };
        let is_word = |text: &String| {
            (1..=Self::MAX_TEXT).contains(&text.len())
                && text.bytes().fold(true, |all, it| all & is_allowed(it))
        };
        let hosts = self.candidates.iter().map(|candidate| &candidate.host);
        self.candidates.len() <= Self::MAX_CANDIDATES
            && hosts.chain([&self.ufrag, &self.password]).all(is_word)
    }

    /// It names the call in which this is the offer.
    pub fn id(&self) -> u64 {
        let hash = blake3::hash(self.password.as_bytes());
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The fingerprint (32), the user name and the password as text, and a list of up to four candidates.
/// Text is 1 to 64 letters, digits or any of `+/.:-`.
impl Field<'_> for Description {
    fn read(from: &mut Reader) -> Option<Self> {
        let description = Self {
            fingerprint: from.array()?,
            ufrag: from.field()?,
            password: from.field()?,
            candidates: from.field()?,
        };
        description.is_valid().then_some(description)
    }

    fn write(&self, to: &mut Message) {
        to.bytes(&self.fingerprint).field(&self.ufrag).field(&self.password);
        to.field(&self.candidates);
    }
}
