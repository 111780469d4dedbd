//! Silence that holds a place for sound which is listed and has not begun. A browser takes no new
//! track between keyframes, but it takes other sound in a track that it has. See journal 4203.

use std::ops::Range;

use swarmcast_proto::Instant;

use crate::aac::{self, SAMPLES_PER_FRAME};
use crate::frame::{Frame, Language, TICKS_PER_S};
use crate::h264;
use crate::mp4::{self, AudioTrack, TrackRun};

/// For one group of pictures.
pub struct StandIn {
    config: aac::Config,
    silence: Frame,
    /// When the true sound began, in ticks, if it has.
    until: Option<i64>,
}

impl StandIn {
    pub fn new() -> Self {
        let config = aac::Config::usual();
        let data = config.silent_frame().expect("it is of low complexity");
        let silence =
            Frame { came: Instant::ZERO, dts: 0, composition_offset: 0, keyframe: true, data };
        Self { config, silence, until: None }
    }

    /// The initialisation segment in which it is the first track of sound.
    pub fn init(&self, video: &h264::Config, language: Language) -> Option<Vec<u8>> {
        let config = self.config.clone();
        mp4::write_init_with_stand_in(video, AudioTrack { number: 0, config, language })
    }

    /// Takes the time of each frame of the true sound.
    pub fn on_sound(&mut self, dts: i64) {
        self.until.get_or_insert(dts);
    }

    /// The frames that begin in this `span` of ticks. All are on one grid, so each run follows the last.
    pub fn run(&self, span: Range<i64>) -> Option<TrackRun<'_>> {
        let ticks = u64::from(SAMPLES_PER_FRAME) * TICKS_PER_S as u64
            / u64::from(self.config.sample_rate());
        let end = self.until.map_or(span.end, |it| it.min(span.end));
        let [first, end] = [span.start, end].map(|it| (it.max(0) as u64).div_ceil(ticks));
        (first < end).then(|| TrackRun {
            audio_track: Some(0),
            start: first * u64::from(SAMPLES_PER_FRAME),
            frames: vec![(&self.silence, SAMPLES_PER_FRAME); (end - first) as usize],
        })
    }
}
