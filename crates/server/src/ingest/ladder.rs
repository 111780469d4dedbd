//! The renditions that ffmpeg is to make from one input. See journal 111.

use std::ops::RangeInclusive;

use swarmcast_proto::Rate;

/// Every rendition has the same sound, so that a switch cannot be heard. This is for each track of it.
const AUDIO_KBPS: u64 = 64;
/// What the chunks' headers and the initialisation segments take.
pub(super) const CONTAINER_KBPS: u64 = 24;
/// A viewer can start or switch once a second, and a gap in the input is not made up for with more
/// keyframes. No rendition may add a keyframe at a scene cut.
const ENCODING: &str = "-map 0:a:u? -c:v libx264 -preset veryfast \
    -tune zerolatency -pix_fmt yuv420p -force_key_frames:v expr:not(lte(floor(t),floor(prev_forced_t))) -g 1000 -sc_threshold 0";
/// Every picture keeps its own time, where ffmpeg would hold all to the frame rate of the first second.
/// x264 must then share out its bits by those times, or it overshoots several times over.
const ANY_FRAME_RATE: &str = "-enc_time_base:v 1/90000 -x264-params force-cfr=0";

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

/// ffmpeg's options for one output with a video track for each rung. The pictures at its start
/// that are shown in the `skipped` ticks are decoded, and not encoded.
pub(super) fn options(ladder: &[Rung], skipped: Option<RangeInclusive<i64>>) -> String {
    let skip = skipped.map_or(String::new(), |ticks| {
        // A millisecond allows for rounding. The same times may come round again after a wrap.
        let [from, to] = [ticks.start() - 90, ticks.end() + 90].map(|it| it as f64 / 90_000.0);
        format!("select='not(lt(n,1000)*between(t,{from:.4},{to:.4}))',")
    });
    let tracks = ladder.iter().enumerate().map(|(n, Rung { height, rate })| {
        let kbps = (rate.as_bytes_per_sec() / 125).saturating_sub(AUDIO_KBPS + CONTAINER_KBPS);
        format!(
            "-map 0:V:0 -filter:v:{n} {skip}scale=-2:'trunc(min({height},ih)/2)*2' \
             -b:v:{n} {kbps}k -maxrate:v:{n} {kbps}k -bufsize:v:{n} {}k ",
            kbps / 2
        )
    });
    format!("{}{ENCODING} {ANY_FRAME_RATE} {}", tracks.collect::<String>(), sound_options())
}

/// Those for its sound, of which each frame is put out as soon as it is made.
pub(super) fn sound_options() -> String {
    format!("-c:a aac -ac 2 -ar 48000 -b:a {AUDIO_KBPS}k -pes_payload_size 0")
}
