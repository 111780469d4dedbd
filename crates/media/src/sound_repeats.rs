//! Drops sound that an export already has. Two copies of a stream need not agree on which side of a
//! keyframe a frame of sound lies. See journal 1888.

use std::collections::VecDeque;

use crate::frame::{Frame, MAX_AUDIO_TRACKS, TICKS_PER_S, millis};
use crate::mp4::{self, Chunk, Init, Kind, OWN_BRANDS, Sample, TrackRun, boxes};

/// More than a second of every track.
const KEPT_FRAMES: usize = 512;
/// RTMP's timestamps are rounded.
const ROUNDING_TICKS: u64 = millis(3) as u64;

/// The track, the time and the bytes of the latest frames.
#[derive(Default)]
pub(crate) struct SoundRepeats(VecDeque<(u32, i64, Vec<u8>)>);

impl SoundRepeats {
    /// The next `chunk`, whose times have this `offset`, less any frames at its start that have come before.
    pub fn drop_from(&mut self, chunk: Chunk, init: &Init, offset: i64) -> Chunk {
        // Other chunks are the same in every copy.
        if boxes::find(&init.bytes, &[b"ftyp"]) != Some(OWN_BRANDS) {
            return chunk;
        }
        let sound = chunk.samples_of(&init.audio);
        let is_repeat = |it: &&Sample| {
            self.0.iter().any(|(track, time, bytes)| {
                time.abs_diff(it.dts + offset) <= ROUNDING_TICKS
                    && *track == it.track_id
                    && bytes[..] == chunk.bytes[it.data.clone()]
            })
        };
        let tracks = sound.chunk_by(|one, next| one.track_id == next.track_id);
        let new = Vec::from_iter(tracks.flat_map(|it| it.iter().skip_while(is_repeat)));
        let noted =
            |it: &&Sample| (it.track_id, it.dts + offset, chunk.bytes[it.data.clone()].into());
        self.0.extend(new.iter().map(noted));
        self.0.drain(..self.0.len().saturating_sub(KEPT_FRAMES));
        if new.len() == sound.len() {
            return chunk;
        }
        let pictures = chunk.samples.iter().filter(|it| it.kind == Kind::Video);
        with_only(&chunk, init, &Vec::from_iter(pictures.chain(new))).unwrap_or(chunk)
    }
}

/// One of our own chunks, written again with these of its `samples`.
pub(crate) fn with_only(chunk: &Chunk, init: &Init, samples: &[&Sample]) -> Option<Chunk> {
    let frames = Vec::from_iter(samples.iter().map(|&it| {
        let (came, data) = (swarmcast_proto::Instant::ZERO, chunk.bytes[it.data.clone()].into());
        let composition_offset = (it.pts - it.dts) as i32;
        (it, Frame { came, dts: it.dts, composition_offset, keyframe: it.keyframe, data })
    }));
    let mut runs = Vec::new();
    for track in frames.chunk_by(|(one, _), (next, _)| one.track_id == next.track_id) {
        let Sample { track_id, dts, .. } = *track[0].0;
        let timescale = u128::from(init.timescale_of(track_id)?);
        let units = |ticks: i64| (ticks as u128 * timescale).div_ceil(TICKS_PER_S as u128) as u64;
        let frames =
            track.iter().map(|(it, frame)| (frame, (units(it.end) - units(it.dts)) as u32));
        runs.push(TrackRun {
            audio_track: (0..MAX_AUDIO_TRACKS as u8).find(|&it| mp4::audio_id(it) == track_id),
            start: units(dts),
            frames: frames.collect(),
        });
    }
    let (number, mut bytes) = (boxes::find(&chunk.bytes, &[b"moof", b"mfhd"])?, Vec::new());
    mp4::write_chunk(u32::from_be_bytes(*number.last_chunk()?), &runs, &mut bytes);
    Some(Chunk { event_boxes: chunk.event_boxes.clone(), ..Chunk::parse(bytes, init)? })
}
