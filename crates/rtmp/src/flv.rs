//! FLV, the file form of RTMP's messages, in which a publisher's stream is passed on.

use super::chunk::{Message, take_uint};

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

/// The messages in an aggregate (RTMP 1.0, section 7.1.6), whose body is tags. The first is due at
/// the aggregate's own time. `None` if one is cut short.
pub fn split_aggregate(aggregate: &Message) -> Option<Vec<Message>> {
    let (mut rest, mut messages, mut shift_ms) = (&aggregate.body[..], Vec::new(), None);
    while let Some(&type_id) = rest.split_off_first() {
        let (len, stamp) = (take_uint(&mut rest, 3)?, take_uint(&mut rest, 4)?.rotate_right(8));
        let _stream = rest.split_off(..3)?;
        let body = rest.split_off(..len as usize)?.to_vec();
        // Some senders leave out the length that follows the last.
        rest = rest.get(4..).unwrap_or_default();
        let shift_ms = *shift_ms.get_or_insert(aggregate.timestamp_ms.wrapping_sub(stamp));
        messages.push(Message { type_id, timestamp_ms: stamp.wrapping_add(shift_ms), body });
    }
    Some(messages)
}
