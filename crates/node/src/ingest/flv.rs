//! FLV, the file form of RTMP's messages, which is how ffmpeg is given them.

/// Announces sound and picture.
pub const HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";

#[derive(Clone, Copy)]
pub enum Kind {
    Audio = 8,
    Video = 9,
}

/// One message as a tag. RTMP's lengths have 24 bits, as a tag's do.
pub fn tag(kind: Kind, time_ms: u32, body: &[u8]) -> Vec<u8> {
    let len = body.len() as u32;
    let [_, len @ ..] = len.to_be_bytes();
    let [time_high, time_low @ ..] = time_ms.to_be_bytes();
    let mut tag = [&[kind as u8][..], &len, &time_low, &[time_high, 0, 0, 0], body].concat();
    tag.extend((tag.len() as u32).to_be_bytes());
    tag
}
