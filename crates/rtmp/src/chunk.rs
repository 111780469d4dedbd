//! RTMP's chunk stream (RTMP 1.0, section 5.3): messages, cut into pieces that may be interleaved.

use super::Error;

pub const VERSION: u8 = 3;
pub const HANDSHAKE_BYTES: usize = 1_536;
pub const CONTROL_CHUNK_STREAM: u8 = 2;
pub const COMMAND_CHUNK_STREAM: u8 = 3;

const DEFAULT_CHUNK_BYTES: usize = 128;
/// Encoders use about five.
const MAX_CHUNK_STREAMS: usize = 16;
/// In a header's timestamp field, this says that the real value follows in 32 bits.
const EXTENDED_TIMESTAMP: u32 = 0xff_ffff;

pub const SET_CHUNK_SIZE: u8 = 1;
const ABORT: u8 = 2;
pub const AMF0_COMMAND: u8 = 20;

pub struct Message {
    pub type_id: u8,
    pub timestamp_ms: u32,
    pub body: Vec<u8>,
}

/// Reassembles messages. It allocates only for bytes that have arrived, never for a declared length.
pub struct ChunkReader {
    chunk_bytes: usize,
    streams: Vec<ChunkStream>,
}

struct ChunkStream {
    id: u32,
    header: Header,
    partial_body: Vec<u8>,
}

/// A chunk leaves out the fields that are the same as in the last chunk of its stream.
#[derive(Clone, Copy, Default)]
struct Header {
    timestamp_ms: u32,
    delta_ms: u32,
    is_extended: bool,
    len: usize,
    type_id: u8,
}

impl ChunkReader {
    pub fn new() -> Self {
        Self { chunk_bytes: DEFAULT_CHUNK_BYTES, streams: Vec::new() }
    }

    /// Consumes whole chunks from `input` until a message is complete, or too few bytes are left.
    pub fn next_message(&mut self, input: &mut &[u8]) -> Result<Option<Message>, Error> {
        while let Some(index) = self.read_chunk(input)? {
            let ChunkStream { header, partial_body, .. } = &mut self.streams[index];
            if partial_body.len() < header.len {
                continue;
            }
            let (Header { type_id, timestamp_ms, .. }, body) =
                (*header, std::mem::take(partial_body));
            match (type_id, take_uint(&mut &body[..], 4)) {
                (SET_CHUNK_SIZE, Some(size @ 1..)) => self.chunk_bytes = size as usize,
                (ABORT, Some(id)) => (self.streams.iter_mut().filter(|stream| stream.id == id))
                    .for_each(|stream| stream.partial_body.clear()),
                (SET_CHUNK_SIZE | ABORT, _) => return Err(Error::Malformed),
                _ => return Ok(Some(Message { type_id, timestamp_ms, body })),
            }
        }
        Ok(None)
    }

    /// Returns the index of the chunk's stream. If the chunk is incomplete, nothing is consumed.
    fn read_chunk(&mut self, input: &mut &[u8]) -> Result<Option<usize>, Error> {
        let mut rest = *input;
        let Some((format, id)) = take_basic_header(&mut rest) else { return Ok(None) };
        let index = self.stream_index(id)?;
        let stream = &mut self.streams[index];
        let received = stream.partial_body.len();
        let Some(header) = stream.header.next(format, received > 0, &mut rest) else {
            return Ok(None);
        };
        if received > 0 && header.len != stream.header.len {
            return Err(Error::Malformed);
        }
        let len = (header.len - received).min(self.chunk_bytes);
        let Some(payload) = rest.split_off(..len) else { return Ok(None) };
        stream.partial_body.extend_from_slice(payload);
        (stream.header, *input) = (header, rest);
        Ok(Some(index))
    }

    fn stream_index(&mut self, id: u32) -> Result<usize, Error> {
        match self.streams.iter().position(|stream| stream.id == id) {
            Some(index) => Ok(index),
            None if self.streams.len() == MAX_CHUNK_STREAMS => Err(Error::Malformed),
            None => {
                let (header, partial_body) = Default::default();
                self.streams.push(ChunkStream { id, header, partial_body });
                Ok(self.streams.len() - 1)
            }
        }
    }
}

impl Header {
    /// Reads the header that follows this one. Format 0 has every field, and format 3 none.
    fn next(mut self, format: u8, continues_message: bool, input: &mut &[u8]) -> Option<Self> {
        if format <= 2 {
            self.delta_ms = take_uint(input, 3)?;
            self.is_extended = self.delta_ms == EXTENDED_TIMESTAMP;
        }
        if format <= 1 {
            (self.len, self.type_id) = (take_uint(input, 3)? as usize, *input.split_off_first()?);
        }
        if format == 0 {
            let _message_stream_id = input.split_off(..4)?;
        }
        if self.is_extended {
            let extended = take_uint(input, 4)?;
            self.delta_ms = if format <= 2 { extended } else { self.delta_ms };
        }
        if !continues_message {
            let base = if format == 0 { 0 } else { self.timestamp_ms };
            self.timestamp_ms = base.wrapping_add(self.delta_ms);
        }
        Some(self)
    }
}

/// The header's format, and the chunk stream's id.
fn take_basic_header(input: &mut &[u8]) -> Option<(u8, u32)> {
    let first = *input.split_off_first()?;
    let id = match first & 0x3f {
        0 => 64 + take_uint(input, 1)?,
        1 => 64 + take_uint(input, 1)? + 256 * take_uint(input, 1)?,
        id => id.into(),
    };
    Some((first >> 6, id))
}

/// A big-endian integer of up to four bytes.
pub fn take_uint(input: &mut &[u8], len: usize) -> Option<u32> {
    Some(input.split_off(..len)?.iter().fold(0, |value, &byte| value << 8 | u32::from(byte)))
}

/// Appends a message with no timestamp, in chunks of the default size.
pub fn write(out: &mut Vec<u8>, chunk_stream: u8, type_id: u8, message_stream: u32, body: &[u8]) {
    write_header(out, chunk_stream, type_id, message_stream, body.len());
    out.extend(body.chunks(DEFAULT_CHUNK_BYTES).collect::<Vec<_>>().join(&(0xc0 | chunk_stream)));
}

/// Appends what comes before the first chunk of a message that has `len` bytes.
pub fn write_header(
    out: &mut Vec<u8>,
    chunk_stream: u8,
    type_id: u8,
    message_stream: u32,
    len: usize,
) {
    let [_, len @ ..] = (len as u32).to_be_bytes();
    out.extend(
        [&[chunk_stream, 0, 0, 0][..], &len, &[type_id], &message_stream.to_le_bytes()].concat(),
    );
}
