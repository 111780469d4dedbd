//! How records lie in a segment file, and how they are found again among damage.
//!
//! ```text
//! "SWL1" | length: u32 LE | !length | first 8 bytes of the record's BLAKE3 | record
//! ```

const MAGIC: &[u8; 4] = b"SWL1";
/// The bytes that framing adds to a record.
pub const HEADER_BYTES: usize = 20;

/// A stretch of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    /// A record, as it was written.
    Record(&'a [u8]),
    /// This many bytes that have changed since they were written.
    Damaged(usize),
    /// The last this many bytes: a write that never finished, or has not yet.
    Torn(usize),
}

impl Piece<'_> {
    /// The bytes of the segment that it covers.
    pub fn span(self) -> usize {
        match self {
            Self::Record(record) => HEADER_BYTES + record.len(),
            Self::Damaged(bytes) | Self::Torn(bytes) => bytes,
        }
    }
}

/// `record`, framed.
pub fn frame(record: &[u8]) -> Vec<u8> {
    let len = u32::try_from(record.len()).expect("a record is one generation");
    [MAGIC, &len.to_le_bytes(), &(!len).to_le_bytes(), &checksum(record)[..], record].concat()
}

/// Splits a segment into pieces. Damage costs only the records that it touches.
pub fn pieces(mut segment: &[u8]) -> impl Iterator<Item = Piece<'_>> {
    std::iter::from_fn(move || {
        let piece = (!segment.is_empty()).then(|| first_piece(segment))?;
        segment = &segment[piece.span()..];
        Some(piece)
    })
}

/// The length of the unfinished write that a segment ends in: part of a record, or the zeros that
/// a power cut leaves where a file's length reached the disk before its bytes.
pub fn unfinished_bytes(segment: &[u8]) -> usize {
    /// A disk writes no less than this at once.
    const SECTOR_BYTES: usize = 512;
    let (mut offset, mut intact_end) = (0, 0);
    for piece in pieces(segment) {
        offset += piece.span();
        if let Piece::Record(_) = piece {
            intact_end = offset;
        }
    }
    let zeros_from = segment.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    // A record that is damaged may itself end in some zeros.
    let written = zeros_from.next_multiple_of(SECTOR_BYTES).min(segment.len());
    let is_unfinished = zeros_from <= intact_end
        || matches!(first_piece(&segment[intact_end..written]), Piece::Torn(_));
    if is_unfinished { segment.len() - intact_end } else { 0 }
}

fn first_piece(bytes: &[u8]) -> Piece<'_> {
    let Some((len, sum)) = header(bytes) else {
        if bytes.len() < HEADER_BYTES && bytes.iter().zip(MAGIC).all(|(a, b)| a == b) {
            return Piece::Torn(bytes.len());
        }
        let next = (1..bytes.len()).find(|&at| header(&bytes[at..]).is_some());
        return Piece::Damaged(next.unwrap_or(bytes.len()));
    };
    match bytes[HEADER_BYTES..].get(..len) {
        Some(record) if checksum(record) == sum => Piece::Record(record),
        Some(_) => Piece::Damaged(HEADER_BYTES + len),
        None => Piece::Torn(bytes.len()),
    }
}

/// The length of the record whose frame `bytes` begin with.
pub fn record_len(bytes: &[u8]) -> Option<usize> {
    header(bytes).map(|(len, _)| len)
}

/// The length is stored twice so that a flipped bit in it cannot pass for a torn write.
fn header(bytes: &[u8]) -> Option<(usize, [u8; 8])> {
    let (len, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (inverse, rest) = rest.split_first_chunk()?;
    let len = u32::from_le_bytes(*len);
    (len == !u32::from_le_bytes(*inverse)).then_some((len as usize, *rest.first_chunk()?))
}

fn checksum(record: &[u8]) -> [u8; 8] {
    *blake3::hash(record).as_bytes().first_chunk().expect("a hash is 32 bytes")
}
