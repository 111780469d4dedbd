//! One record of the saved input.

use std::time::Duration;

use swarmcast_media::TsHandling;
use swarmcast_media::objects::Label;
use swarmcast_proto::Epoch;

/// Small reads are gathered into records of about this size. Damage costs a whole record.
pub(super) const USUAL_BYTES: usize = 32 << 10;
/// The start of the year 9000. No clock gives a later time, and no message could print one much later.
const LAST_TIME: Duration = Duration::from_secs(221_845_392_000);
/// In the order of their numbers on disk.
const HANDLINGS: [TsHandling; 3] = [TsHandling::Carry, TsHandling::Package, TsHandling::Repackage];

/// One pipe, or one encoder's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    /// Drawn at random.
    pub id: u64,
    /// Which `--input` it came by, from 0, plus any [`Self::OFF_AIR`].
    pub input: u8,
    /// What the origin was to do with it, if it is MPEG-TS.
    pub handling: TsHandling,
    /// The log's segments below this number are older than it.
    pub log_segment: u64,
}

impl Session {
    /// Marks the input of an encoder that was not on air. Up to release 0.6, those were saved among the others.
    pub const OFF_AIR: u8 = 128;

    /// What the `id`s of all sessions have in common by which one feed was sent, and sent again.
    pub fn feed_of(id: u64) -> u32 {
        (id >> 32) as u32
    }
}

/// Something that happened in a session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// It is in every record, so that each stands alone.
    pub session: Session,
    /// How many bytes the session had delivered before.
    pub offset: u64,
    /// When, since 1970.
    pub time: Duration,
    /// What.
    pub content: Content,
}

/// What a [`Record`] says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// More of the stream.
    Bytes {
        /// If a reader can begin here: what it must be given first.
        headers: Option<Vec<u8>>,
        /// As they came.
        bytes: Vec<u8>,
    },
    /// The session has ended.
    End,
    /// What came next could not be saved.
    Unsaved,
}

impl Record {
    /// The stream's own bytes in it.
    pub fn bytes(&self) -> &[u8] {
        if let Content::Bytes { bytes, .. } = &self.content { bytes } else { &[] }
    }

    /// The entry of an HLS input that begins with it, if one does.
    pub fn label(&self) -> Option<Label> {
        let Content::Bytes { headers: Some(headers), bytes } = &self.content else { return None };
        Label::of_box(bytes).filter(|_| headers == Label::HEADERS)
    }

    /// The offset of the record that follows it.
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.bytes().len() as u64)
    }

    /// Takes on the bytes of the `next` record, if that loses nothing. Returns whether it did.
    pub(super) fn absorb(&mut self, next: &Self) -> bool {
        let follows = self.session == next.session && self.end() == next.offset;
        match (&mut self.content, &next.content) {
            (Content::Bytes { bytes, .. }, Content::Bytes { headers, bytes: more })
                if follows
                    && headers.as_ref().is_none_or(Vec::is_empty)
                    && bytes.len() + more.len() <= USUAL_BYTES =>
            {
                bytes.extend_from_slice(more);
                true
            }
            _ => false,
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let (kind, headers) = match &self.content {
            Content::Bytes { headers: None, .. } => (0, &[][..]),
            Content::Bytes { headers: Some(headers), .. } => (1, &headers[..]),
            Content::End => (2, &[][..]),
            Content::Unsaved => (3, &[][..]),
        };
        let Session { id, input, handling, log_segment } = self.session;
        let handling = HANDLINGS.iter().position(|&it| it == handling).expect("all are listed");
        let micros = self.time.as_micros() as u64;
        let numbers = [id, log_segment, self.offset, micros, headers.len() as u64];
        let numbers = numbers.map(u64::to_le_bytes);
        [&[kind, input, handling as u8], numbers.as_flattened(), headers, self.bytes()].concat()
    }

    pub(in crate::log) fn decode(record: &[u8]) -> Option<Self> {
        let (&[kind, input, handling], mut rest) = record.split_first_chunk()?;
        let [id, log_segment, offset, micros, headers_len] = take_numbers(&mut rest)?;
        let (headers, bytes) = rest.split_at_checked(headers_len.try_into().ok()?)?;
        let content = match kind {
            0 => Content::Bytes { headers: None, bytes: bytes.into() },
            1 => Content::Bytes { headers: Some(headers.into()), bytes: bytes.into() },
            2 => Content::End,
            3 => Content::Unsaved,
            _ => return None,
        };
        let handling = *HANDLINGS.get(usize::from(handling))?;
        let session = Session { id, input, handling, log_segment };
        let time = Duration::from_micros(micros).min(LAST_TIME);
        Some(Self { session, offset, time, content })
    }
}

/// A record that names the run in which the input around it was sent. A cover says so too, but
/// is a file apart, which a copy of the folder may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentAs {
    /// The epoch of the run's first rendition.
    pub run: Epoch,
    /// As in its cover.
    pub is_partial: bool,
}

impl SentAs {
    const KIND: u8 = 4;

    pub(super) fn encode(self) -> Vec<u8> {
        let numbers =
            [self.run.count, self.run.nonce, self.is_partial.into()].map(u64::to_le_bytes);
        [&[Self::KIND], numbers.as_flattened()].concat()
    }

    pub(super) fn decode(record: &[u8]) -> Option<Self> {
        let [count, nonce, flag] = take_numbers(&mut record.strip_prefix(&[Self::KIND])?)?;
        Some(Self { run: Epoch { count, rendition: 0, nonce }, is_partial: flag != 0 })
    }
}

/// Each is u64 LE.
pub(super) fn take_numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    let (fields, _) = bytes.split_off(..8 * N)?.as_chunks();
    Some(std::array::from_fn(|nth| u64::from_le_bytes(fields[nth])))
}
