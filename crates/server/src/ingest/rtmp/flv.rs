//! FLV, the file form of RTMP's messages, in which a publisher's stream is passed on.

use super::chunk::Message;

/// Announces audio and video.
pub const HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";
/// The types of tag, which are also the types of RTMP message.
pub const AUDIO: u8 = 8;
pub const VIDEO: u8 = 9;
pub const SCRIPT: u8 = 18;
const TAG_HEADER_BYTES: u32 = 11;

/// Appends one message as a tag. RTMP's lengths have 24 bits, as a tag's do.
pub fn write_tag(out: &mut Vec<u8>, Message { type_id, timestamp_ms, body }: &Message) {
    let [_, len @ ..] = (body.len() as u32).to_be_bytes();
    let [time_high, time_low @ ..] = timestamp_ms.to_be_bytes();
    out.extend([&[*type_id][..], &len, &time_low, &[time_high, 0, 0, 0]].concat());
    out.extend(body);
    out.extend((TAG_HEADER_BYTES + body.len() as u32).to_be_bytes());
}
