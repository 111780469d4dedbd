//! SRT's packets, as far as a live receiver needs them (draft-sharabayko-srt-01, section 3).

/// Sequence numbers have 31 bits.
pub const SEQ_MASK: u32 = u32::MAX >> 1;
const CONTROL_FLAG: u32 = 1 << 31;
/// In a data packet's fifth byte.
const RETRANSMITTED_FLAG: u8 = 4;

/// The types of control packet, each with its subtype in the low half.
pub const HANDSHAKE: u32 = 0;
pub const ACK: u32 = 2 << 16;
pub const NAK: u32 = 3 << 16;
pub const SHUTDOWN: u32 = 5 << 16;
pub const DROP_REQUEST: u32 = 7 << 16;
pub const ACKACK: u32 = 6 << 16;
pub const KEY_REQUEST: u32 = 0x7fff << 16 | KMREQ as u32;
pub const KEY_RESPONSE: u32 = 0x7fff << 16 | KMRSP as u32;

/// The types of handshake. A refusal is a type of its own.
pub const INDUCTION: u32 = 1;
pub const CONCLUSION: u32 = u32::MAX;

/// The types of handshake extension.
pub const HSREQ: u16 = 1;
pub const HSRSP: u16 = 2;
pub const KMREQ: u16 = 3;
pub const KMRSP: u16 = 4;
const STREAM_ID: u16 = 5;
pub const CONGESTION: u16 = 6;
pub const FILTER: u16 = 7;
pub const GROUP: u16 = 8;

pub struct Packet<'a> {
    /// The socket id that it is addressed to, which is 0 for a listener.
    pub destination: u32,
    pub kind: Kind,
    /// A data packet's header as it was first sent, which is what AES-GCM authenticates.
    pub first_header: [u8; 16],
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `key` is 1 for the even key, 2 for the odd one, and 0 if it is not encrypted.
    Data {
        seq: u32,
        key: u8,
    },
    Control {
        control_type: u32,
        argument: u32,
    },
}

impl<'a> Packet<'a> {
    pub fn parse(mut datagram: &'a [u8]) -> Option<Self> {
        let mut first_header = *datagram.first_chunk()?;
        first_header[4] &= !RETRANSMITTED_FLAG;
        let [first, second, _timestamp, destination] = take_words(&mut datagram)?;
        let kind = match first & CONTROL_FLAG {
            0 => Kind::Data { seq: first, key: (second >> 27 & 3) as u8 },
            _ => Kind::Control { control_type: first & !CONTROL_FLAG, argument: second },
        };
        Some(Self { destination, kind, first_header, body: datagram })
    }
}

/// A control packet before it is addressed.
#[derive(Debug, PartialEq, Eq)]
pub struct Control {
    pub control_type: u32,
    pub argument: u32,
    pub body: Vec<u8>,
}

impl Control {
    pub fn new(control_type: u32, body: Vec<u8>) -> Self {
        Self { control_type, argument: 0, body }
    }

    pub fn encode(&self, timestamp_us: u32, destination: u32) -> Vec<u8> {
        let header = [CONTROL_FLAG | self.control_type, self.argument, timestamp_us, destination];
        [&words(&header)[..], &self.body].concat()
    }
}

/// The body of a handshake packet.
#[derive(Clone, Copy)]
pub struct Handshake<'a> {
    pub version: u32,
    /// Which extensions follow. In the reply to an induction, a magic number.
    pub extension_field: u16,
    pub first_seq: u32,
    pub mtu: u32,
    pub window: u32,
    pub handshake_type: u32,
    pub socket_id: u32,
    pub cookie: u32,
    pub peer_address: [u32; 4],
    pub extensions: &'a [u8],
}

impl<'a> Handshake<'a> {
    pub fn parse(mut body: &'a [u8]) -> Option<Self> {
        let [version, fields, first_seq, mtu, window, handshake_type, socket_id, cookie] =
            take_words(&mut body)?;
        let peer_address = take_words(&mut body)?;
        Some(Self {
            version,
            extension_field: fields as u16,
            first_seq,
            mtu,
            window,
            handshake_type,
            socket_id,
            cookie,
            peer_address,
            extensions: body,
        })
    }

    /// The contents of the first extension of this type.
    pub fn extension(&self, wanted: u16) -> Option<&'a [u8]> {
        let mut rest = self.extensions;
        loop {
            let [header] = take_words(&mut rest)?;
            let contents = rest.split_off(..4 * usize::from(header as u16))?;
            if header >> 16 == u32::from(wanted) {
                return Some(contents);
            }
        }
    }

    /// What the caller calls its stream. It travels in words whose bytes are reversed.
    pub fn stream_id(&self) -> String {
        let words = self.extension(STREAM_ID).unwrap_or_default().chunks(4);
        let bytes = words.flat_map(|word| word.iter().rev()).take_while(|&&byte| byte != 0);
        bytes.map(|&byte| char::from(byte)).collect()
    }

    pub fn control(&self) -> Control {
        let fields = [
            self.version,
            self.extension_field.into(),
            self.first_seq,
            self.mtu,
            self.window,
            self.handshake_type,
            self.socket_id,
            self.cookie,
        ];
        let body = [&words(&fields)[..], &words(&self.peer_address), self.extensions].concat();
        Control::new(HANDSHAKE, body)
    }
}

/// `contents` must be whole words.
pub fn extension(extension_type: u16, contents: &[u8]) -> Vec<u8> {
    let header = u32::from(extension_type) << 16 | (contents.len() / 4) as u32;
    [&header.to_be_bytes(), contents].concat()
}

pub fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

pub fn take_words<const N: usize>(input: &mut &[u8]) -> Option<[u32; N]> {
    let (words, _) = input.split_off(..4 * N)?.as_chunks();
    Some(std::array::from_fn(|nth| u32::from_be_bytes(words[nth])))
}
