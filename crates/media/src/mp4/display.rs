//! What MP4 says of how its picture is to be shown, beside what the video's own headers say. See journal 4201.

use h264_reader::nal::sps::{
    AspectRatioInfo, ColourDescription, SeqParameterSet, VideoFormat, VideoSignalType,
};

use super::boxes;
use super::init::VISUAL_ENTRY_BYTES;
use crate::bytes::{take_u32, take_uint};

/// A matrix has nine words. In `tkhd` two more follow it, and in `mvhd` seven.
const MATRIX_BYTES: usize = 36;
/// The code in ITU-T H.273 that says nothing.
const UNSPECIFIED: u8 = 2;

/// Of the first track of video.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Display {
    /// It is to be rotated or flipped.
    pub is_turned: bool,
    /// Its edges are to be cut off.
    pub is_cropped: bool,
    pixel_aspect: Option<[u16; 2]>,
    /// The codes of its primaries, its transfer and its matrix.
    colour: Option<[u8; 3]>,
    is_full_range: bool,
}

impl Display {
    /// What the broadcaster is told is left out, if it [is cropped](Self::is_cropped).
    pub const CROPPING: &str =
        "the cropping that the container asks for, so the picture's edges show";

    /// From any bytes that have the `moov` box.
    pub fn of(header: &[u8]) -> Self {
        boxes::find(header, &[b"moov"]).and_then(Self::read).unwrap_or_default()
    }

    fn read(moov: &[u8]) -> Option<Self> {
        let is_video = |trak: &&[u8]| {
            boxes::find(trak, &[b"mdia", b"hdlr"]).and_then(|it| it.get(8..12)) == Some(b"vide")
        };
        let trak = boxes::all(moov, b"trak").find(is_video)?;
        let entries = boxes::find(trak, &[b"mdia", b"minf", b"stbl", b"stsd"])?.get(8..)?;
        let (fields, entry) =
            boxes::children(entries).next()?.1.split_at_checked(VISUAL_ENTRY_BYTES)?;
        let turns =
            |parent, kind, after| boxes::find(parent, &[kind]).and_then(|it| turns(it, after));
        let (colour, is_full_range) = boxes::all(entry, b"colr").find_map(colour).unzip();
        Some(Self {
            is_turned: [turns(trak, b"tkhd", 8), turns(moov, b"mvhd", 28)].contains(&Some(true)),
            is_cropped: boxes::find(entry, &[b"clap"]).and_then(|it| crops(it, &fields[24..]))
                == Some(true),
            pixel_aspect: boxes::find(entry, &[b"pasp"]).and_then(pixel_aspect),
            colour,
            is_full_range: is_full_range == Some(true),
        })
    }

    /// Has an `sps` say as much of this as it can. Returns whether that has changed it.
    pub(crate) fn write_into(&self, sps: &mut SeqParameterSet) -> bool {
        let old = sps.vui_parameters.clone().unwrap_or_default();
        let mut vui = old.clone();
        let own = vui.aspect_ratio_info.as_ref().and_then(AspectRatioInfo::get).unwrap_or((1, 1));
        if let Some([wide, high]) = self.pixel_aspect
            && u32::from(wide) * u32::from(own.1) != u32::from(high) * u32::from(own.0)
        {
            vui.aspect_ratio_info = Some(AspectRatioInfo::Extended(wide, high));
        }
        // Decoders go by the video's own colours, where it names any.
        if let Some([colour_primaries, transfer_characteristics, matrix_coefficients]) = self.colour
            && (self.is_full_range || self.colour != Some([UNSPECIFIED; 3]))
        {
            let signal = vui.video_signal_type.get_or_insert(VideoSignalType {
                video_format: VideoFormat::Unspecified,
                video_full_range_flag: self.is_full_range,
                colour_description: None,
            });
            let description = ColourDescription {
                colour_primaries,
                transfer_characteristics,
                matrix_coefficients,
            };
            signal.colour_description.get_or_insert(description);
        }
        let is_changed = vui != old;
        sps.vui_parameters = Some(vui);
        is_changed
    }
}

/// Whether the matrix in this `body`, which so many bytes come `after`, does more than scale and move.
fn turns(body: &[u8], after: usize) -> Option<bool> {
    let mut matrix = body.get(body.len().checked_sub(after + MATRIX_BYTES)?..)?;
    let [a, b, _, c, d] = [(); 5].map(|()| take_u32(&mut matrix).unwrap_or(0) as i32);
    Some(a < 0 || d < 0 || b != 0 || c != 0)
}

/// Whether a clean aperture is narrower or lower than the picture, which has this `size`.
fn crops(mut clap: &[u8], mut size: &[u8]) -> Option<bool> {
    let mut is_less = || {
        let (numerator, denominator) = (take_uint(&mut clap, 4)?, take_uint(&mut clap, 4)?);
        Some(numerator < take_uint(&mut size, 2)? * denominator)
    };
    Some(is_less()? || is_less()?)
}

fn pixel_aspect(mut pasp: &[u8]) -> Option<[u16; 2]> {
    let both = [take_u32(&mut pasp)?, take_u32(&mut pasp)?];
    let excess_bits = 16_u32.saturating_sub((both[0] | both[1]).leading_zeros());
    Some(both.map(|it| (it >> excess_bits) as u16)).filter(|it| !it.contains(&0))
}

/// QuickTime's form has no flag for the range.
fn colour(colr: &[u8]) -> Option<([u8; 3], bool)> {
    let [b'n', b'c', b'l', _, 0, primaries, 0, transfer, 0, matrix, rest @ ..] = colr else {
        return None;
    };
    Some(([*primaries, *transfer, *matrix], rest.first().is_some_and(|it| it & 0x80 != 0)))
}
