//! Lets one muxer's copy of a stream go on with the frames of another's, between keyframes. See journal 2602.

use swarmcast_proto::{Instant, TimeDelta};

use crate::frame::{Elementary, TICKS_PER_S, millis};
use crate::picture_reader::slices;
use crate::ts::{self, AAC_STREAM, H264_STREAM};
use crate::{MediaTime, aac, flv, h264};

/// Two muxers give one frame timestamps that differ by less than this, which is less than any frame lasts.
const ROUNDING_TICKS: i64 = millis(5);

/// How the end of a stream is to be changed.
pub struct Graft {
    /// How many of its bytes stay.
    pub kept: usize,
    /// What follows them, each with how long after its last whole picture that would have come.
    pub reads: Vec<(TimeDelta, Vec<u8>)>,
}

/// A picture or some sound, as MPEG-TS would carry it.
struct Unit {
    /// 0 for the picture, and then each track of sound.
    track: usize,
    stream_id: u8,
    /// When it is decoded and shown.
    times: (i64, i64),
    is_keyframe: bool,
    body: Vec<u8>,
}

/// A few seconds of a stream.
struct Excerpt {
    /// The stream type of each track.
    codecs: Vec<u8>,
    units: Vec<Unit>,
    /// It ends with a whole unit of each track, once it is cut to this length and these bytes are added.
    mended: (usize, Vec<u8>),
    muxer: Muxer,
}

enum Muxer {
    Ts(ts::Appender),
    Flv(h264::Config),
}

/// Adds to `tail` what `head` has after it, if they share a picture. Each is MPEG-TS, or FLV with its headers.
pub fn graft(tail: &[u8], head: &[u8]) -> Option<Graft> {
    let (mut ours, theirs) = (Excerpt::of(tail)?, Excerpt::of(head)?);
    let lead = ours.lead_over(&theirs)?;
    let last_picture = ours.track(0).last()?.times.0;
    let reached = Vec::from_iter((0..ours.codecs.len()).map(|track| ours.reached(track)));
    let (kept, rest) = ours.mended;
    let (mut reads, mut elapsed) = (vec![(TimeDelta::ZERO, rest)], TimeDelta::ZERO);
    for mut unit in theirs.units {
        unit.times = (unit.times.0 + lead, unit.times.1 + lead);
        if ours.codecs.get(unit.track) != Some(&theirs.codecs[unit.track])
            || reached[unit.track].is_some_and(|it| ticks_between(it, unit.times.0) < 0)
        {
            continue;
        }
        if unit.track == 0 {
            elapsed = elapsed
                .max(TimeDelta::millis(ticks_between(last_picture, unit.times.0) / millis(1)));
        }
        reads.push((elapsed, ours.muxer.write(&unit)));
    }
    Some(Graft { kept, reads })
}

pub(crate) fn ticks_between(earlier: i64, later: i64) -> i64 {
    MediaTime::from_ticks(later).ticks_after(MediaTime::from_ticks(earlier))
}

impl Excerpt {
    fn of(bytes: &[u8]) -> Option<Self> {
        if bytes.starts_with(flv::SIGNATURE) { Self::of_flv(bytes) } else { Self::of_ts(bytes) }
    }

    fn of_ts(bytes: &[u8]) -> Option<Self> {
        let (list, mut units) = (ts::PesList::of(bytes)?, Vec::<Unit>::new());
        for pes in &list.whole {
            let (track, stream_id, body) = (pes.track, pes.stream_id(), pes.body().into());
            if let Some(times) = pes.times {
                units.push(Unit { track, stream_id, times, is_keyframe: pes.is_keyframe, body });
            } else if let Some(last) = units.iter_mut().rfind(|it| it.track == track) {
                last.body.extend(body);
            }
        }
        let codecs = Vec::from_iter(list.streams.iter().map(|&(codec, _)| codec));
        let frames =
            |it: Unit| if codecs[it.track] == AAC_STREAM { it.frames_of_aac() } else { vec![it] };
        let (units, (kept, rest, appender)) =
            (units.into_iter().flat_map(frames).collect(), list.reopen());
        Some(Self { codecs, units, mended: (kept, rest), muxer: Muxer::Ts(appender) })
    }

    fn of_flv(bytes: &[u8]) -> Option<Self> {
        let (mut items, mut kept) = (Vec::new(), flv::HEADER.len());
        flv::Framer::default().push(Instant::ZERO, bytes, |tag| {
            kept += tag.whole.len();
            tag.demux(&mut items);
        });
        let (mut video, mut sound, mut units) = (None, None, Vec::new());
        for item in items {
            let (track, stream_id, body, frame) = match (item, &video, &sound) {
                (Elementary::VideoConfig(0, config), ..) => {
                    video = Some(config);
                    continue;
                }
                (Elementary::AudioConfig(0, config), ..) => {
                    sound = Some(config);
                    continue;
                }
                (Elementary::Video(0, it), Some(config), _) => {
                    // A second copy of the parameter sets would pass for a change of settings.
                    let own = h264::Config::from_units(&Vec::from_iter(config.units(&it.data)));
                    (0, 0xe0, config.annex_b(&it.data, it.keyframe && own.is_none()), it)
                }
                (Elementary::Audio(0, it), _, Some(config)) => {
                    (1, 0xc0, config.adts(&it.data)?, it)
                }
                _ => continue,
            };
            let times = (frame.dts, frame.dts + i64::from(frame.composition_offset));
            units.push(Unit {
                track,
                stream_id,
                times,
                is_keyframe: track == 0 && frame.keyframe,
                body,
            });
        }
        let codecs = [H264_STREAM].into_iter().chain(sound.map(|_| AAC_STREAM)).collect();
        Some(Self { codecs, units, mended: (kept, Vec::new()), muxer: Muxer::Flv(video?) })
    }

    fn track(&self, track: usize) -> impl DoubleEndedIterator<Item = &Unit> {
        self.units.iter().filter(move |it| it.track == track)
    }

    /// How many ticks ahead of the `other`'s its clock is, by the latest picture that each has once.
    fn lead_over(&self, other: &Self) -> Option<i64> {
        let [own, others] = [self, other].map(|excerpt| {
            let codec = Some(excerpt.codecs[0]);
            Vec::from_iter(excerpt.track(0).map(|it| (slices(codec, &it.body), it.times.0)))
        });
        let only = |pictures: &[(Vec<u8>, i64)], wanted: &[u8]| {
            let mut found = pictures.iter().filter(|(picture, _)| picture == wanted);
            found.next().filter(|_| found.next().is_none()).map(|&(_, dts)| dts)
        };
        own.iter()
            .rev()
            .find_map(|(picture, _)| Some(only(&own, picture)? - only(&others, picture)?))
    }

    /// The earliest time at which a unit of this `track` can be new.
    fn reached(&self, track: usize) -> Option<i64> {
        let mut times = self.track(track).rev().map(|it| it.times.0);
        let last = times.next()?;
        // Other sound is left in PES packets of several frames, which must not overlap.
        let before = times.next().filter(|_| track > 0 && self.codecs[track] != AAC_STREAM);
        let length = before.map_or(0, |it| ticks_between(it, last));
        Some(last + (length - ROUNDING_TICKS).max(ROUNDING_TICKS))
    }
}

impl Unit {
    /// Muxers differ in how many they put together.
    fn frames_of_aac(self) -> Vec<Self> {
        let (mut rest, mut frames) = (&self.body[..], Vec::new());
        while let (start, Some((Some(config), _))) = (rest, aac::take_adts(&mut rest)) {
            let samples = frames.len() as i64 * i64::from(aac::SAMPLES_PER_FRAME);
            let time = self.times.1 + samples * TICKS_PER_S / i64::from(config.sample_rate());
            frames.push(Self {
                times: (time, time),
                body: start[..start.len() - rest.len()].into(),
                ..self
            });
        }
        if rest.is_empty() && !frames.is_empty() { frames } else { vec![self] }
    }
}

impl Muxer {
    fn write(&mut self, unit: &Unit) -> Vec<u8> {
        match self {
            Self::Ts(appender) => appender.write(
                (unit.track, unit.stream_id),
                unit.times,
                unit.is_keyframe,
                &unit.body,
            ),
            Self::Flv(config) if unit.track == 0 => {
                let units = h264::split_annex_b(&unit.body);
                flv::picture_tag(
                    unit.times,
                    h264::is_keyframe(&units, unit.is_keyframe),
                    &config.sample(&units),
                )
            }
            Self::Flv(_) => aac::take_adts(&mut &unit.body[..])
                .map_or(Vec::new(), |(_, frame)| flv::aac_tag(unit.times.0, frame)),
        }
    }
}
