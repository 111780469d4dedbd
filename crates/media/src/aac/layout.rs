//! Which channels AAC has. A common layout goes by a number, and any other is spelt out in a program
//! config element (PCE), which encoders may send only once. See journal 4200.

use super::bits::{BitReader, Fields};

/// The types of the elements in a frame.
const SINGLE: u32 = 0;
const PAIR: u32 = 1;
const LOW_FREQUENCY: u32 = 3;
const PROGRAM_CONFIG: u32 = 5;
const END: u32 = 7;
const TYPE_BITS: usize = 3;

/// The type and the tag of each element that holds channels.
#[derive(Clone, Debug, Default)]
pub struct Layout(Vec<(u32, u32)>);

impl Layout {
    /// By its `channelConfiguration`.
    pub fn numbered(number: u8) -> Option<Self> {
        let types: &[_] = match number {
            1 => &[SINGLE],
            2 => &[PAIR],
            3 => &[SINGLE, PAIR],
            4 => &[SINGLE, PAIR, SINGLE],
            5 => &[SINGLE, PAIR, PAIR],
            6 => &[SINGLE, PAIR, PAIR, LOW_FREQUENCY],
            7 | 12 => &[SINGLE, PAIR, PAIR, PAIR, LOW_FREQUENCY],
            11 => &[SINGLE, PAIR, PAIR, SINGLE, LOW_FREQUENCY],
            14 => &[SINGLE, PAIR, PAIR, LOW_FREQUENCY, PAIR],
            _ => return None,
        };
        let tag = |nth: usize| types[..nth].iter().filter(|&&it| it == types[nth]).count() as u32;
        Some(Self((0..types.len()).map(|nth| (types[nth], tag(nth))).collect()))
    }

    pub fn channels(&self) -> u8 {
        self.0.iter().map(|&(kind, _)| if kind == PAIR { 2 } else { 1 }).sum()
    }

    /// A raw frame of silence: each element, with no band in any channel.
    pub fn silent_frame(&self) -> Vec<u8> {
        let element = |&(kind, tag): &(u32, u32)| {
            [(kind, TYPE_BITS), (tag, 4), (0, if kind == PAIR { 45 } else { 22 })]
        };
        Fields(self.0.iter().flat_map(element).chain([(END, TYPE_BITS)]).collect()).to_bytes()
    }
}

/// A PCE, less its comment.
#[derive(Clone, Debug)]
pub struct ProgramConfig {
    fields: Fields,
    pub layout: Layout,
}

impl ProgramConfig {
    /// Leaves the `reader` at its end, which is that of a byte.
    pub fn read(reader: &mut BitReader<'_>) -> Option<Self> {
        let (mut fields, mut elements) = (Fields::default(), Vec::new());
        let mut copy = |bits| fields.copy(reader, bits);
        let _tag_profile_and_rate = copy(10)?;
        let placed = copy(4)? + copy(4)? + copy(4)?;
        let (low, data, coupling) = (copy(2)?, copy(3)?, copy(4)?);
        for mixdown_bits in [4, 4, 3] {
            if copy(1)? == 1 {
                copy(mixdown_bits)?;
            }
        }
        for nth in 0..placed + low {
            elements.push((if nth < placed { copy(1)? } else { LOW_FREQUENCY }, copy(4)?));
        }
        for nth in 0..data + coupling {
            copy(if nth < data { 4 } else { 5 })?;
        }
        reader.position = reader.position.next_multiple_of(8);
        let comment_bytes = reader.read(8)? as usize;
        reader.position += 8 * comment_bytes;
        (!elements.is_empty() && reader.position <= 8 * reader.bytes.len())
            .then_some(Self { fields, layout: Layout(elements) })
    }

    /// The one with which a raw `frame` begins, and the rest of that.
    pub fn split(frame: &[u8]) -> Option<(Self, &[u8])> {
        let mut reader = BitReader { bytes: frame, position: TYPE_BITS };
        let config = Self::begins(frame).then(|| Self::read(&mut reader))??;
        Some((config, &frame[reader.position / 8..]))
    }

    /// Whether a raw `frame` begins with one.
    pub fn begins(frame: &[u8]) -> bool {
        frame.first().is_some_and(|&it| u32::from(it >> 5) == PROGRAM_CONFIG)
    }

    /// As an `AudioSpecificConfig` has it, from the start of a byte.
    pub fn in_record(&self) -> Vec<u8> {
        [self.fields.to_bytes(), vec![0]].concat()
    }

    /// As the start of a raw frame.
    pub fn in_frame(&self) -> Vec<u8> {
        let fields = [&[(PROGRAM_CONFIG, TYPE_BITS)], &self.fields.0[..]].concat();
        [Fields(fields).to_bytes(), vec![0]].concat()
    }
}
