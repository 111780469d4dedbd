//! The size, proportions and scanning of pictures, from the headers of their sequence.

use h264_reader::nal::sps::{FrameMbsFlags, SeqParameterSet};
use h264_reader::rbsp::{BitRead, BitReader};

use crate::{h264, h265};

/// What a scaler must know of its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PictureShape {
    /// In pixels.
    pub width: u16,
    /// In lines.
    pub height: u16,
    /// The width of one pixel, and its height. They differ in most standard-definition television.
    pub pixel_aspect: [u32; 2],
    /// A picture may be two fields, which were filmed at different times.
    pub may_be_interlaced: bool,
}

impl PictureShape {
    /// The width at which it is shown, in square pixels.
    pub fn shown_width(self) -> f64 {
        let [wide, high] = self.pixel_aspect.map(f64::from);
        f64::from(self.width) * wide / high
    }

    pub(crate) fn of_h264_sps(sps: &SeqParameterSet) -> Option<Self> {
        let (width, height) = sps.pixel_dimensions().ok()?;
        let aspect =
            sps.vui_parameters.as_ref().and_then(|it| it.aspect_ratio_info.as_ref()?.get());
        let aspect = aspect.map(<[u16; 2]>::from).filter(|it| !it.contains(&0));
        Some(Self {
            width: width.try_into().ok()?,
            height: height.try_into().ok()?,
            pixel_aspect: aspect.unwrap_or([1, 1]).map(u32::from),
            may_be_interlaced: !matches!(sps.frame_mbs_flags, FrameMbsFlags::Frames),
        })
    }

    /// From the first bytes of a keyframe, with start codes.
    pub(crate) fn of_h264(keyframe: &[u8]) -> Option<Self> {
        let units = h264::split_annex_b(keyframe);
        let sps = units.into_iter().find(|unit| h264::unit_type(unit) == h264::SPS)?;
        Self::of_h264_sps(&h264::parse_sps(sps)?)
    }

    /// The same. Only the size is read, since the rest lies behind most of the parameter set.
    pub(crate) fn of_h265(keyframe: &[u8]) -> Option<Self> {
        const PROFILE_BITS: u32 = 88;
        const LEVEL_BITS: u32 = 8;
        let rbsp = h265::sequence_parameters(keyframe)?;
        let mut fields = BitReader::new(&*rbsp);
        let sub_layers = rbsp.first()? >> 1 & 7;
        fields.skip(8 + PROFILE_BITS + LEVEL_BITS, "profile_tier_level").ok()?;
        if sub_layers > 0 {
            let present = fields.read_var::<u32>(16, "sub_layer_flags").ok()?;
            let [profiles, levels] = [0xaaaa, 0x5555].map(|mask| (present & mask).count_ones());
            fields.skip(profiles * PROFILE_BITS + levels * LEVEL_BITS, "sub_layers").ok()?;
        }
        fields.read_ue("sps_seq_parameter_set_id").ok()?;
        let chroma_format = fields.read_ue("chroma_format_idc").ok()?;
        if chroma_format == 3 {
            fields.skip(1, "separate_colour_plane_flag").ok()?;
        }
        let mut size = [fields.read_ue("width").ok()?, fields.read_ue("height").ok()?];
        if fields.read_bit("conformance_window_flag").ok()? {
            // The window's edges count in samples of colour.
            let is_halved = [matches!(chroma_format, 1 | 2), chroma_format == 1];
            for side in [0, 0, 1, 1] {
                let edge = fields.read_ue("conf_win_offset").ok()?;
                let samples = edge.checked_mul(1 + u32::from(is_halved[side]))?;
                size[side] = size[side].checked_sub(samples).filter(|&it| it > 0)?;
            }
        }
        Some(Self {
            width: size[0].try_into().ok()?,
            height: size[1].try_into().ok()?,
            pixel_aspect: [1, 1],
            may_be_interlaced: false,
        })
    }

    /// The same.
    pub(crate) fn of_mpeg2(keyframe: &[u8]) -> Option<Self> {
        let header = keyframe.windows(8).find(|it| it.starts_with(&[0, 0, 1, 0xb3]))?;
        let fields = u32::from_be_bytes(*header.last_chunk()?);
        let (width, height) = (fields >> 20, fields >> 8 & 0xfff);
        let pixel_aspect = match fields & 0xf0 {
            0x20 => [4 * height, 3 * width],
            0x30 => [16 * height, 9 * width],
            _ => [1, 1],
        };
        let (width, height) = (width as u16, height as u16);
        (width.min(height) > 0).then_some(Self {
            width,
            height,
            pixel_aspect,
            may_be_interlaced: true,
        })
    }
}
