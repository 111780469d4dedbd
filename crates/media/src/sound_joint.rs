//! Ends one copy's group of pictures with just the sound that another copy's next group lacks. Two muxers
//! need not put a frame of sound on the same side of a keyframe. See journal 3107.

use swarmcast_proto::Instant;

use crate::frame::{Frame, MAX_AUDIO_TRACKS, TICKS_PER_S, millis};
use crate::graft::ticks_between;
use crate::mp4::{self, Codec, Init, Kind, OWN_BRANDS, TrackRun, Unit, boxes};
use crate::sound_repeats::with_only;
use crate::ts::{AAC_STREAM, PesList};
use crate::{Container, Part, aac};

/// Two copies of a frame are due within this of each other, though a packager evens their times out.
const SAME_FRAME_TICKS: i64 = millis(250);
/// No muxer puts more in one PES packet.
const MOST_FRAMES: usize = 64;

/// Each track's sound in a group of pictures or two.
#[derive(Default)]
pub struct GroupSound(Vec<Vec<SoundFrame>>);

struct SoundFrame {
    time: i64,
    /// As MPEG-TS would carry it.
    bytes: Vec<u8>,
    /// How many of those are a header that depends on the muxer.
    header: usize,
    /// The number of its PES packet or its chunk.
    unit: usize,
}

/// A change from one copy of a stream to another, at a keyframe.
#[derive(Default)]
pub struct SoundJoint {
    /// What each copy has on both sides of it.
    pub around: [GroupSound; 2],
    /// What the second has after it.
    pub next: GroupSound,
    /// How many ticks ahead the second's clock is.
    pub lead: i64,
}

/// How one track is to end.
struct Ending<'a> {
    track: usize,
    last_unit: usize,
    /// With their times.
    added: Vec<(i64, &'a SoundFrame)>,
}

impl GroupSound {
    /// `bytes` are those of whole [`Part`]s, from a keyframe on.
    pub fn of(bytes: &[u8]) -> Self {
        match Container::of(bytes) {
            Container::Ts => PesList::of(bytes).map(|it| Self::of_ts(&it)).unwrap_or_default(),
            Container::Mp4 => Self::of_mp4(bytes),
        }
    }

    /// Each track's frames, less what depends on the muxer.
    pub fn tracks(&self) -> impl Iterator<Item = impl Iterator<Item = &[u8]>> {
        self.0.iter().map(|frames| frames.iter().map(SoundFrame::coded))
    }

    fn of_ts(list: &PesList) -> Self {
        let track = |(track, &(codec, _)): (usize, &(u8, u16))| {
            let own = list.whole.iter().enumerate().filter(|(_, it)| it.track == track);
            let own = Vec::from_iter(own.map(|(unit, it)| Some((unit, it.times?.1, it.body()))));
            // With no timestamp, a packet need not begin with a frame.
            let own = own.into_iter().collect::<Option<Vec<_>>>().unwrap_or_default();
            let (mut frames, mut length) = (Vec::new(), 0);
            for (nth, &(unit, start, body)) in own.iter().enumerate() {
                let pieces =
                    if codec == AAC_STREAM { split_adts(body) } else { split_evenly(body) };
                if let Some(&(_, next, _)) = own.get(nth + 1) {
                    length = ticks_between(start, next) / pieces.len() as i64;
                }
                frames.extend((0..).zip(pieces).map(|(nth, (header, bytes))| SoundFrame {
                    time: start + nth * length,
                    bytes: bytes.into(),
                    header,
                    unit,
                }));
            }
            frames
        };
        Self(list.streams.iter().enumerate().skip(1).map(track).collect())
    }

    fn of_mp4(bytes: &[u8]) -> Self {
        let (mut framer, mut tracks, mut unit) = (mp4::Framer::default(), Vec::new(), 0);
        framer.push(bytes);
        while let Some(next) = framer.next_unit() {
            // Other chunks are the same in every copy.
            let is_own = |it: &&Init| boxes::find(&it.bytes, &[b"ftyp"]) == Some(OWN_BRANDS);
            let (Unit::Chunk(chunk), Some(init)) = (next, framer.init.as_ref().filter(is_own))
            else {
                continue;
            };
            tracks.resize_with(tracks.len().max(init.audio.len()), Vec::new);
            let samples = chunk.samples_of(&init.audio);
            for (track, frames) in init.audio.iter().zip(&mut tracks) {
                let Codec::Aac(config) = &track.codec else { continue };
                frames.extend(samples.iter().filter(|it| it.track_id == track.id).filter_map(
                    |it| {
                        let bytes = config.adts(&chunk.bytes[it.data.clone()])?;
                        Some(SoundFrame {
                            time: it.dts,
                            header: bytes.len() - it.data.len(),
                            bytes,
                            unit,
                        })
                    },
                ));
            }
            unit += 1;
        }
        Self(tracks)
    }
}

impl SoundFrame {
    fn coded(&self) -> &[u8] {
        &self.bytes[self.header..]
    }

    /// Where its copy is among `frames`, whose clock has this `lead`.
    fn place_in(&self, frames: &[Self], lead: i64) -> Option<usize> {
        let apart = |&nth: &usize| ticks_between(self.time + lead, frames[nth].time).abs();
        let copies = (0..frames.len()).filter(|&nth| frames[nth].coded() == self.coded());
        copies.min_by_key(apart).filter(|it| apart(it) <= SAME_FRAME_TICKS)
    }
}

impl SoundJoint {
    /// Changes the end of the first copy's last group, of which these are the `parts`.
    pub fn mend(&self, parts: &mut Vec<Part>) {
        let bytes = Vec::from_iter(parts.iter().flat_map(|it| &it.bytes).copied());
        let own = GroupSound::of(&bytes);
        let endings = own.0.iter().enumerate().filter_map(|(track, frames)| {
            [1, 0].into_iter().find_map(|copy| self.ending(track, frames, copy))
        });
        match (Vec::from_iter(endings), Container::of(&bytes)) {
            (endings, _) if endings.is_empty() => None,
            (endings, Container::Ts) => end_ts(parts, &bytes, &endings),
            (endings, Container::Mp4) => end_mp4(parts, &endings),
        };
    }

    /// If that `copy` has both the last of our `own` frames and the first of the next group's.
    fn ending(&self, track: usize, own: &[SoundFrame], copy: usize) -> Option<Ending<'_>> {
        let (frames, lead) = (self.around[copy].0.get(track)?, [0, self.lead][copy]);
        let next = self.next.0.get(track)?.first()?.place_in(frames, lead - self.lead)?;
        let units = own.chunk_by(|one, next| one.unit == next.unit).rev();
        let mut ends = units.map_while(|it| Some((it.last()?, it.last()?.place_in(frames, lead)?)));
        let (last, place) = ends.find(|&(_, place)| place < next)?;
        let timed = |it: &SoundFrame| last.time + ticks_between(frames[place].time, it.time);
        let added = frames[place + 1..next].iter().map(|it| (timed(it), it)).collect();
        Some(Ending { track, last_unit: last.unit, added })
    }
}

fn end_ts(parts: &mut Vec<Part>, bytes: &[u8], endings: &[Ending]) -> Option<()> {
    let mut list = PesList::of(bytes)?;
    list.end_only_with(endings.iter().map(|it| it.last_unit));
    let (mut kept, mut rest, mut appender) = list.reopen();
    for Ending { track, last_unit, added } in endings {
        let stream = (track + 1, list.whole[*last_unit].stream_id());
        for &(time, frame) in added {
            rest.extend(appender.write(stream, (time, time), false, &frame.bytes));
        }
    }
    let is_passed = |it: &&Part| kept.checked_sub(it.bytes.len()).map(|it| kept = it).is_some();
    parts.truncate(parts.iter().take_while(is_passed).count() + 1);
    parts.last_mut()?.bytes.splice(kept.., rest);
    Some(())
}

/// Each of the `parts` ends with its one chunk.
fn end_mp4(parts: &mut [Part], endings: &[Ending]) -> Option<()> {
    let mut framer = mp4::Framer::default();
    for (unit, part) in parts.iter_mut().enumerate() {
        framer.push(&part.bytes);
        let Unit::Chunk(chunk) = std::iter::from_fn(|| framer.next_unit()).last()? else {
            return None;
        };
        let init = framer.init.as_ref()?;
        let has_ended =
            |id| endings.iter().any(|it| init.audio[it.track].id == id && it.last_unit < unit);
        let sound = chunk.samples_of(&init.audio);
        if sound.iter().any(|it| has_ended(it.track_id)) {
            let pictures = chunk.samples.iter().filter(|it| it.kind == Kind::Video);
            let kept = pictures.chain(sound.iter().filter(|it| !has_ended(it.track_id)));
            let shorter = with_only(&chunk, init, &Vec::from_iter(kept))?;
            part.bytes.splice(part.bytes.len() - chunk.bytes.len().., shorter.bytes);
        }
    }
    let (init, last) = (framer.init?, &mut parts.last_mut()?.bytes);
    let number = u32::from_be_bytes(*boxes::find(last, &[b"moof", b"mfhd"])?.last_chunk()?);
    for Ending { track, added, .. } in endings.iter().filter(|it| !it.added.is_empty()) {
        let frames = Vec::from_iter(added.iter().map(|&(dts, it)| Frame {
            came: Instant::ZERO,
            dts,
            composition_offset: 0,
            keyframe: true,
            data: it.coded().into(),
        }));
        let track = &init.audio[*track];
        let start = frames[0].dts.max(0) as u128 * u128::from(track.timescale);
        let run = TrackRun {
            audio_track: (0..MAX_AUDIO_TRACKS as u8).find(|&it| mp4::audio_id(it) == track.id),
            start: start.div_ceil(TICKS_PER_S as u128) as u64,
            frames: frames.iter().map(|it| (it, aac::SAMPLES_PER_FRAME)).collect(),
        };
        mp4::write_chunk(number, &[run], last);
    }
    Some(())
}

/// Each frame, after the length of its header. What cannot be split counts as one.
fn split_adts(body: &[u8]) -> Vec<(usize, &[u8])> {
    let (mut rest, mut frames) = (body, Vec::new());
    while let (start, Some((_, coded))) = (rest, aac::take_adts(&mut rest)) {
        let frame = &start[..start.len() - rest.len()];
        frames.push((frame.len() - coded.len(), frame));
    }
    if rest.is_empty() && !frames.is_empty() { frames } else { vec![(0, body)] }
}

/// The same for MPEG's other sound and Dolby's, whose frames begin alike and differ in length only by padding.
fn split_evenly(body: &[u8]) -> Vec<(usize, &[u8])> {
    let starts = (2..=MOST_FRAMES.min(body.len() / 24)).rev().find_map(|count| {
        let start = |nth: usize| {
            let about = body.len() * nth / count;
            (about - 2..=about + 2).find(|&it| body[it..].starts_with(&body[..2]))
        };
        (1..count).map(start).collect::<Option<Vec<_>>>()
    });
    let places = [&[0], &starts.unwrap_or_default()[..], &[body.len()]].concat();
    places.windows(2).map(|it| (0, &body[it[0]..it[1]])).collect()
}
