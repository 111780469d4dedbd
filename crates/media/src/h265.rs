//! Turns H.265 with lengths, as FLV has it (ISO/IEC 14496-15), into H.265 with start codes.

use std::iter;

use h264_reader::rbsp::decode_nal;

use crate::bytes::{take_prefixed, take_uint};
use crate::h264::{split_annex_b, with_start_codes};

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

/// The fields of the sequence parameter set in the first bytes of a `keyframe`, which has start codes.
pub(crate) fn sequence_parameters(keyframe: &[u8]) -> Option<Vec<u8>> {
    const SPS: u8 = 33;
    let sps = split_annex_b(keyframe).into_iter().find(|it| it.len() > 2 && it[0] >> 1 == SPS)?;
    Some(decode_nal(&sps[1..]).ok()?.into())
}

/// The codec of such a `keyframe`, as playlists name it (ISO/IEC 14496-15, annex E).
pub(crate) fn codec_name(keyframe: &[u8]) -> Option<String> {
    let fields = sequence_parameters(keyframe)?;
    let [_, profile, flags @ .., level] = *fields.first_chunk::<13>()?;
    let (compatible, constraints) = flags.split_first_chunk()?;
    let space = ["", "A", "B", "C"][usize::from(profile >> 6)];
    let tier = if profile & 0x20 == 0 { 'L' } else { 'H' };
    let compatible = u32::from_be_bytes(*compatible).reverse_bits();
    let used = constraints.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
    let constraints = String::from_iter(constraints[..used].iter().map(|it| format!(".{it:X}")));
    Some(format!("hvc1.{space}{}.{compatible:X}.{tier}{level}{constraints}", profile & 0x1f))
}
