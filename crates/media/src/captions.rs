//! Finds CEA-608 captions in H.264 pictures (ATSC A/53, part 4). A player decodes them.

use h264_reader::rbsp::decode_nal;

use crate::bytes::take_uint;
use crate::h264;

const SEI: u8 = 6;
const REGISTERED_USER_DATA: usize = 4;
/// The United States, ATSC, its identifier, and the type that means captions.
pub const SIGNATURE: &[u8] = b"\xb5\0\x31GA94\x03";
/// Pairs that may wait for earlier pictures. A stream with sane timestamps has a dozen.
const MAX_WAITING: usize = 1_024;

/// About a line of text. A stream that has both kinds of caption has shown both by then.
const LINE_OF_PAIRS: usize = 32;

/// Two bytes of one of the two fields of captions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaptionPair {
    /// When the picture that has them is shown, in ticks at 90 kHz.
    pub pts: i64,
    /// 0 for the channels CC1 and CC2, and 1 for CC3 and CC4.
    pub field: u8,
    /// With their parity bits.
    pub bytes: [u8; 2],
}

/// Pictures come in the order of decoding, and captions must be read in the order of showing.
#[derive(Default)]
pub struct CaptionQueue(Vec<CaptionPair>);

impl CaptionQueue {
    pub fn push(&mut self, pts: i64, config: &h264::Config, sample: &[u8]) {
        for_each_pair(config, sample, |kind, bytes| {
            if let Kind::Cea608 { field } = kind
                && self.0.len() < MAX_WAITING
            {
                let place = self.0.partition_point(|it| it.pts <= pts);
                self.0.insert(place, CaptionPair { pts, field, bytes });
            }
        });
    }

    /// Those that are shown before `dts`, which no picture decoded from then on can be.
    pub fn take_before(&mut self, dts: i64) -> Vec<CaptionPair> {
        self.0.drain(..self.0.partition_point(|pair| pair.pts < dts)).collect()
    }
}

/// Notices a stream whose only captions are CEA-708, which no browser is given.
#[derive(Default)]
pub struct CaptionCensus {
    has_cea608: bool,
    cea708_pairs: usize,
}

impl CaptionCensus {
    pub fn push(&mut self, config: &h264::Config, sample: &[u8]) {
        for_each_pair(config, sample, |kind, _| match kind {
            Kind::Cea608 { .. } => self.has_cea608 = true,
            Kind::Cea708 => self.cea708_pairs += 1,
        });
    }

    pub fn has_only_cea708(&self) -> bool {
        self.cea708_pairs >= LINE_OF_PAIRS && !self.has_cea608
    }
}

enum Kind {
    Cea608 { field: u8 },
    Cea708,
}

/// Visits each pair of caption bytes in a picture, but for padding.
fn for_each_pair(config: &h264::Config, sample: &[u8], mut visit: impl FnMut(Kind, [u8; 2])) {
    for unit in config.units(sample).filter(|unit| h264::unit_type(unit) == SEI) {
        let Ok(messages) = decode_nal(unit) else { continue };
        let mut rest = &*messages;
        while let Some((kind, message)) = take_message(&mut rest) {
            let pairs = message.strip_prefix(SIGNATURE).filter(|_| kind == REGISTERED_USER_DATA);
            let Some([flags, _, entries @ ..]) = pairs else { continue };
            for &[marker, a, b] in entries.as_chunks().0.iter().take(usize::from(flags & 31)) {
                match marker & 7 {
                    // Padding is zeros, with their parity bits.
                    _ if (a | b) & 0x7f == 0 => {}
                    4 | 5 => visit(Kind::Cea608 { field: marker & 1 }, [a, b]),
                    6 | 7 => visit(Kind::Cea708, [a, b]),
                    _ => {}
                }
            }
        }
    }
}

/// One SEI message's type and body.
fn take_message<'a>(input: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let mut take_number = || {
        let full = input.iter().take_while(|&&byte| byte == 0xff).count();
        input.split_off(..full)?;
        Some(0xff * full + take_uint(input, 1)? as usize)
    };
    let (kind, len) = (take_number()?, take_number()?);
    Some((kind, input.split_off(..len)?))
}
