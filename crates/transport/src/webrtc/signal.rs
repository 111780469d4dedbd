//! Offers and answers, cut down from SDP to the few fields that differ between connections.

use std::net::SocketAddr;

use swarmcast_wire::format::{Message, Reader};

use crate::connection::INIT_LEN;

/// The last first byte that RFC 7983 leaves free.
pub(super) const SIGNAL: u8 = 15;
/// The bit of the second byte that says that an Init follows the session.
const HAS_HANDSHAKE: u8 = 0x40;
/// RTP streams travel as a candidate with this prefix and port 0. Nodes from before RTP pass it on
/// unchanged, and their browsers ignore it.
const RTP_PREFIX: &str = "rtp:";

/// Somewhere that a tab may be reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// An IP address, or the `.local` name behind which a browser hides its private one.
    pub host: String,
    /// The UDP port.
    pub port: u16,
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

/// How a signal travels on this hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Leg {
    /// It is for whoever receives it.
    Direct,
    /// Pass it on.
    To(SocketAddr),
    /// It has been passed on.
    From(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Signal {
    pub leg: Leg,
    pub is_answer: bool,
    /// The [`Description::id`] of the offer.
    pub session: u64,
    pub description: Description,
    /// The Init of the connection that the channel is for, or nothing.
    pub handshake: Vec<u8>,
}

/// Whether a datagram is for the [`Signalling`](super::Signalling) rather than the node.
pub fn is_signal(datagram: &[u8]) -> bool {
    datagram.first() == Some(&SIGNAL)
}

/// Which half of a call a signal is, with the call's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignalKind {
    /// The caller's.
    Offer(u64),
    /// The reply to that.
    Answer(u64),
}

impl SignalKind {
    /// `None` for any other datagram.
    pub fn of(datagram: &[u8]) -> Option<Self> {
        Some(Signal::parse(datagram)?.kind())
    }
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
        let is_word = |text: &String| {
            (1..=Self::MAX_TEXT).contains(&text.len())
                && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"+/.:-".contains(&it))
        };
        let hosts = self.candidates.iter().map(|candidate| &candidate.host);
        self.candidates.len() <= Self::MAX_CANDIDATES
            && hosts.chain([&self.ufrag, &self.password]).all(is_word)
    }

    pub(super) fn id(&self) -> u64 {
        let hash = blake3::hash(self.password.as_bytes());
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Signal {
    pub fn kind(&self) -> SignalKind {
        if self.is_answer {
            SignalKind::Answer(self.session)
        } else {
            SignalKind::Offer(self.session)
        }
    }

    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(datagram.strip_prefix(&[SIGNAL])?);
        let flags = from.u8()?;
        let leg = match (flags & !HAS_HANDSHAKE) >> 1 {
            0 => Leg::Direct,
            1 => Leg::To(from.field()?),
            2 => Leg::From(from.field()?),
            _ => return None,
        };
        let session = from.field()?;
        let handshake = from.bytes(if flags & HAS_HANDSHAKE == 0 { 0 } else { INIT_LEN })?.to_vec();
        let description = Description {
            fingerprint: from.array()?,
            ufrag: read_text(from)?,
            password: read_text(from)?,
            candidates: from
                .list(|from| Some(Candidate { host: read_text(from)?, port: from.u16()? }))?,
        };
        description.is_valid().then_some(Self {
            leg,
            is_answer: flags & 1 == 1,
            session,
            description,
            handshake,
        })
    }

    pub fn write(&self) -> Vec<u8> {
        let mut message = Message::default();
        let (to, answer) = (message.u8(SIGNAL), u8::from(self.is_answer));
        let has_handshake = if self.handshake.is_empty() { 0 } else { HAS_HANDSHAKE };
        let flags = answer | has_handshake;
        match self.leg {
            Leg::Direct => to.u8(flags),
            Leg::To(peer) => to.u8(2 | flags).field(&peer),
            Leg::From(peer) => to.u8(4 | flags).field(&peer),
        };
        let Description { ufrag, password, fingerprint, candidates } = &self.description;
        write_text(
            write_text(to.field(&self.session).bytes(&self.handshake).bytes(fingerprint), ufrag),
            password,
        );
        candidates.iter().for_each(|it| _ = write_text(to, &it.host).field(&it.port));
        message.to_vec()
    }
}

fn read_text(from: &mut Reader) -> Option<String> {
    let len = from.u8()?;
    String::from_utf8(from.bytes(len.into())?.to_vec()).ok()
}

fn write_text<'m>(to: &'m mut Message, text: &str) -> &'m mut Message {
    to.u8(text.len() as u8).bytes(text.as_bytes())
}
