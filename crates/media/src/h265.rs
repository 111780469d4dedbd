//! Turns H.265 with lengths, as FLV has it (ISO/IEC 14496-15), into H.265 with start codes.

use std::iter;

use crate::bytes::{take_prefixed, take_uint};
use crate::h264::with_start_codes;

/// MPEG-TS needs one before each picture. It allows any type of slice.
const DELIMITER: [u8; 3] = [35 << 1, 1, 0x50];
/// The profile, the level and the like, which the parameter sets say again.
const SKIPPED_BYTES: usize = 21;
/// It is repeated at every keyframe. Real ones have about 100 bytes, or 2,500 with the encoder's settings.
const MAX_RECORD_BYTES: usize = 8_192;

/// An `HEVCDecoderConfigurationRecord`.
pub struct Config {
    length_bytes: usize,
    parameter_sets: Vec<Vec<u8>>,
}

impl Config {
    pub fn parse(record: &[u8]) -> Option<Self> {
        let mut rest = record.get(SKIPPED_BYTES..).filter(|_| record.len() <= MAX_RECORD_BYTES)?;
        let length_bytes = (take_uint(&mut rest, 1)? & 3) as usize + 1;
        let mut parameter_sets = Vec::new();
        for _ in 0..take_uint(&mut rest, 1)? {
            let _unit_type = take_uint(&mut rest, 1)?;
            for _ in 0..take_uint(&mut rest, 2)? {
                parameter_sets.push(take_prefixed(&mut rest, 2)?.to_vec());
            }
        }
        Some(Self { length_bytes, parameter_sets })
    }

    /// A keyframe is given the parameter sets, so that it stands alone.
    pub fn annex_b(&self, mut sample: &[u8], keyframe: bool) -> Vec<u8> {
        let mut units = vec![&DELIMITER[..]];
        units.extend(self.parameter_sets.iter().filter(|_| keyframe).map(Vec::as_slice));
        let own = iter::from_fn(|| take_prefixed(&mut sample, self.length_bytes));
        units.extend(own.filter(|unit| unit.first().is_some_and(|&header| header != DELIMITER[0])));
        with_start_codes(&units)
    }
}
