//! The renditions that ffmpeg is to make from one input. See journal 111.

use std::ops::RangeInclusive;

use swarmcast_media::PictureShape;
use swarmcast_media::ts::RungFormat;
use swarmcast_proto::Rate;

/// Every rendition has the same sound, so that a switch cannot be heard. This is for each track of it.
const AUDIO_KBPS: u64 = 64;
/// What the chunks' headers and the initialisation segments take.
pub(super) const CONTAINER_KBPS: u64 = 24;
/// A viewer can start or switch once a second, and a gap in the input is not made up for with more
/// keyframes. No rendition may add one at a scene cut.
const ENCODING: &str = "-c:v libx264 -preset veryfast \
    -tune zerolatency -pix_fmt yuv420p -g 1000 -sc_threshold 0 \
    -force_key_frames:v expr:not(lte(floor(t),floor(prev_forced_t)))";
/// Every picture keeps its own time, where ffmpeg would hold all to the frame rate of the first second.
/// x264 must then share out its bits by those times, or it overshoots several times over.
const ANY_FRAME_RATE: &str = "-enc_time_base:v 1/90000 -x264-params force-cfr=0";

/// One picture from each pair of fields, and other pictures as they are. It holds a picture back, so
/// input that cannot be interlaced goes without it. See journal 1030.
const DEINTERLACE: &str = "bwdif=mode=send_frame:deint=interlaced,";
/// Proportions that differ by less than this are the same but for rounding.
const ASPECT_TOLERANCE: f64 = 0.02;

/// What one ffmpeg is told of the pictures with which it begins.
#[derive(Default)]
pub(super) struct Opening {
    /// `None` if it is not known.
    pub shape: Option<PictureShape>,
    /// Those that are shown in these ticks are decoded, and not encoded.
    pub skipped: Option<RangeInclusive<i64>>,
}

/// The pictures that one ffmpeg is to encode in place of the ladder's own.
pub(super) struct Selection<'a> {
    /// When they are shown, on a clock that wraps as that of MPEG-TS does.
    pub ticks: RangeInclusive<i64>,
    /// What the ladder's own makes of each rung, if that is known.
    pub formats: Option<&'a [RungFormat]>,
}

/// One rendition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rung {
    /// The picture's height, unless the input's is less.
    pub height: u16,
    /// All that the swarm carries of it, with one track of sound.
    pub rate: Rate,
}

impl Rung {
    /// Any less leaves the picture too little beside the sound.
    pub const MIN_RATE: Rate = Rate::kbps(150);

    /// Its rate with so many tracks of sound.
    pub(super) fn rate_with(self, sound_tracks: usize) -> Rate {
        self.rate + Rate::kbps(AUDIO_KBPS * sound_tracks.saturating_sub(1) as u64)
    }

    /// With a height that suits the rate.
    pub fn at(rate: Rate) -> Self {
        let heights = [(4_000, 1080), (1_800, 720), (900, 480), (400, 360)];
        let height = heights.into_iter().find(|&(kbps, _)| rate >= Rate::kbps(kbps));
        Self { height: height.map_or(240, |(_, height)| height), rate }
    }
}

/// Whether an ffmpeg that began with pictures of the `first` shape would spoil those of the `next`.
/// It keeps its output's size and proportions for as long as it runs.
pub(super) fn is_outgrown(
    ladder: &[Rung],
    first: Option<PictureShape>,
    next: PictureShape,
) -> bool {
    let aspect = |it: PictureShape| it.shown_width() / f64::from(it.height);
    ladder.iter().any(|rung| {
        first.is_none_or(|first| {
            rung.height.min(next.height) > first.height
                || (aspect(next) / aspect(first) - 1.0).abs() > ASPECT_TOLERANCE
                || (next.may_be_interlaced && !first.may_be_interlaced)
        })
    })
}

/// ffmpeg's options for one output with a video track for each rung, in square pixels.
pub(super) fn options(ladder: &[Rung], Opening { shape, skipped }: Opening) -> String {
    let deinterlace = if shape.is_none_or(|it| it.may_be_interlaced) { DEINTERLACE } else { "" };
    let skip = skipped.map_or(String::new(), |ticks| {
        // A millisecond allows for rounding. The same times may come round again after a wrap.
        let [from, to] = [ticks.start() - 90, ticks.end() + 90].map(|it| it as f64 / 90_000.0);
        format!("select='not(lt(n,1000)*between(t,{from:.4},{to:.4}))',")
    });
    let pictures = picture_options(ladder, &format!("{deinterlace}{skip}"), None);
    format!("{pictures} {}", sound_options())
}

/// The same for an ffmpeg that encodes some pictures in place of the ladder's own, and no sound.
pub(super) fn options_for_some(ladder: &[Rung], Selection { ticks, formats }: Selection) -> String {
    let [from, length, wrap] =
        [*ticks.start(), ticks.end() - ticks.start(), 1 << 33].map(|it| it as f64 / 90_000.0);
    let select = format!("{DEINTERLACE}select='lt(mod(t-({from:.6}),{wrap:.6}),{length:.6})',");
    picture_options(ladder, &select, formats)
}

/// Each rung's pictures pass the `first` filters, and get their `formats` if those are settled.
fn picture_options(ladder: &[Rung], first: &str, formats: Option<&[RungFormat]>) -> String {
    let tracks = ladder.iter().enumerate().map(|(n, Rung { height, rate })| {
        let kbps = (rate.as_bytes_per_sec() / 125).saturating_sub(AUDIO_KBPS + CONTAINER_KBPS);
        let (size, level) = match formats.map(|it| it[n]) {
            Some(RungFormat { width, height, level }) => {
                (format!("{width}:{height}"), format!("-level:v:{n} {level} "))
            }
            None => {
                let size = format!("'max(round(oh*dar/2),1)*2':'trunc(min({height},ih)/2)*2'");
                (size, String::new())
            }
        };
        format!(
            "-map 0:V:0 -filter:v:{n} {first}scale={size},setsar=1 {level}\
             -b:v:{n} {kbps}k -maxrate:v:{n} {kbps}k -bufsize:v:{n} {}k ",
            kbps / 2
        )
    });
    format!("{}{ENCODING} {ANY_FRAME_RATE}", String::from_iter(tracks))
}

/// Those for its sound, of which each frame is put out as soon as it is made.
pub(super) fn sound_options() -> String {
    format!("-c:a aac -ac 2 -ar 48000 -b:a {AUDIO_KBPS}k -pes_payload_size 0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ffmpeg_is_replaced_only_for_a_change_that_it_would_spoil() {
        let shape = |width, height| PictureShape {
            width,
            height,
            pixel_aspect: [1, 1],
            may_be_interlaced: false,
        };
        let is_replaced =
            |first, next| is_outgrown(&[Rung::at(Rate::kbps(2_000))], Some(first), next);
        let hd = shape(1_280, 720);
        assert!(is_replaced(shape(320, 180), hd) && is_replaced(hd, shape(960, 720)));
        assert!(is_replaced(hd, PictureShape { may_be_interlaced: true, ..hd }));
        assert!(
            [hd, shape(854, 480), shape(1_920, 1_080)].iter().all(|&next| !is_replaced(hd, next))
        );
    }
}
