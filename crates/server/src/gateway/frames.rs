//! A server's side of WebSocket framing (RFC 6455), with no I/O.
//!
//! The library's own streams keep two buffers and four wakers for each socket, and a crowd's
//! sockets are nearly always idle. This holds nothing between messages. See journal 1170.

use std::io::Cursor;

use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const MAX_MESSAGE_BYTES: usize = 1_500;
const MAX_CONTROL_BYTES: usize = 125;

pub(super) const BINARY: OpCode = OpCode::Data(Data::Binary);
const TEXT: OpCode = OpCode::Data(Data::Text);
pub(super) const CLOSE: OpCode = OpCode::Control(Control::Close);
pub(super) const PING: OpCode = OpCode::Control(Control::Ping);
pub(super) const PONG: OpCode = OpCode::Control(Control::Pong);
const CONTINUATION: OpCode = OpCode::Data(Data::Continue);

/// The peer has broken the protocol, or sent too long a message.
#[derive(Debug, PartialEq)]
pub(super) struct Malformed;

/// Adds one message to `bytes`.
pub(super) fn write(bytes: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(payload.len() as u64, bytes).expect("a vector takes any bytes");
    bytes.extend_from_slice(payload);
}

/// Makes messages of a client's bytes.
#[derive(Default)]
pub(super) struct Deframer {
    bytes: Vec<u8>,
    parsed: usize,
    /// A message whose last fragment has yet to come.
    partial: Option<(OpCode, Vec<u8>)>,
}

impl Deframer {
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// The next message, if all of it has come.
    pub fn next(&mut self) -> Result<Option<(OpCode, Vec<u8>)>, Malformed> {
        while let Some((header, payload)) = self.next_frame()? {
            match (header.opcode, &mut self.partial) {
                (CLOSE | PING | PONG, _)
                    if header.is_final && payload.len() <= MAX_CONTROL_BYTES =>
                {
                    return Ok(Some((header.opcode, payload)));
                }
                (BINARY | TEXT, None) => self.partial = Some((header.opcode, payload)),
                (CONTINUATION, Some((_, start)))
                    if start.len() + payload.len() <= MAX_MESSAGE_BYTES =>
                {
                    start.extend(payload);
                }
                _ => return Err(Malformed),
            }
            if header.is_final {
                return Ok(self.partial.take());
            }
        }
        self.bytes = self.bytes[std::mem::take(&mut self.parsed)..].to_vec();
        Ok(None)
    }

    fn next_frame(&mut self) -> Result<Option<(FrameHeader, Vec<u8>)>, Malformed> {
        let mut cursor = Cursor::new(&self.bytes[self.parsed..]);
        let Some((header, len)) = FrameHeader::parse(&mut cursor).or(Err(Malformed))? else {
            return Ok(None);
        };
        let is_plain = !(header.rsv1 || header.rsv2 || header.rsv3);
        let mask = header.mask.filter(|_| is_plain && len <= MAX_MESSAGE_BYTES as u64);
        let (mask, start) = (mask.ok_or(Malformed)?, self.parsed + cursor.position() as usize);
        let Some(masked) = self.bytes[start..].get(..len as usize) else { return Ok(None) };
        let payload = masked.iter().enumerate().map(|(at, byte)| byte ^ mask[at % 4]).collect();
        self.parsed = start + masked.len();
        Ok(Some((header, payload)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tokio_tungstenite::tungstenite::protocol::Role;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::{Message, WebSocket};

    use super::*;

    /// As the library's client writes them.
    fn from_client(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
        let mut client = WebSocket::from_raw_socket(Cursor::new(Vec::new()), Role::Client, None);
        messages.into_iter().for_each(|message| client.send(message).unwrap());
        client.get_ref().get_ref().clone()
    }

    fn fragment(opcode: OpCode, payload: &[u8], is_final: bool) -> Message {
        Message::Frame(Frame::message(payload.to_vec(), opcode, is_final))
    }

    fn read(bytes: &[u8], piece: usize) -> Result<Vec<(OpCode, Vec<u8>)>, Malformed> {
        let (mut deframer, mut messages) = (Deframer::default(), Vec::new());
        for piece in bytes.chunks(piece) {
            deframer.push(piece);
            while let Some(message) = deframer.next()? {
                messages.push(message);
            }
            assert!(deframer.bytes.len() < MAX_MESSAGE_BYTES + 14);
        }
        Ok(messages)
    }

    proptest! {
        #[test]
        fn a_message_is_read_whole_however_it_is_cut(
            payload in prop::collection::vec(any::<u8>(), 0..=MAX_MESSAGE_BYTES),
            cut in 0..=MAX_MESSAGE_BYTES,
            piece in 1..4_000_usize,
        ) {
            let (start, end) = payload.split_at(cut.min(payload.len()));
            let bytes = from_client([
                fragment(BINARY, start, false),
                Message::Ping(vec![7].into()),
                fragment(CONTINUATION, end, true),
                Message::binary(payload.clone()),
            ]);
            let expected = vec![(PING, vec![7]), (BINARY, payload.clone()), (BINARY, payload)];
            prop_assert_eq!(read(&bytes, piece), Ok(expected));
        }

        #[test]
        fn no_bytes_make_it_panic_or_grow(bytes: Vec<u8>, piece in 1..40_usize) {
            let _ = read(&bytes, piece);
        }
    }

    #[test]
    fn what_is_too_long_unmasked_or_out_of_order_is_refused() {
        let mut unmasked = Vec::new();
        write(&mut unmasked, BINARY, &[1]);
        for bytes in [
            unmasked,
            from_client([Message::binary(vec![0; MAX_MESSAGE_BYTES + 1])])[..8].to_vec(),
            from_client([
                fragment(BINARY, &[0; 800], false),
                fragment(CONTINUATION, &[0; 800], false),
            ]),
            from_client([fragment(CONTINUATION, &[0], true)]),
            from_client([fragment(BINARY, &[0], false), fragment(BINARY, &[0], true)]),
        ] {
            assert_eq!(read(&bytes, 100), Err(Malformed));
        }
    }

    #[test]
    fn the_librarys_client_reads_what_is_written() {
        let mut bytes = Vec::new();
        write(&mut bytes, TEXT, b"word");
        write(&mut bytes, BINARY, &[7; 1_200]);
        let mut client = WebSocket::from_raw_socket(Cursor::new(bytes), Role::Client, None);
        assert_eq!(client.read().unwrap(), Message::text("word"));
        assert_eq!(client.read().unwrap(), Message::binary(vec![7; 1_200]));
    }
}
