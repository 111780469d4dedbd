//! Makes one stream of video of a rendition's segments, for an export. See journal 1861.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use swarmcast_proto::Instant;

use super::label::Label;
use super::reader::{ObjectReader, WholeObject, is_object_stream};
use super::saved::SavedObjects;
use super::segment::Segment;
use super::timeline::Timeline;
use crate::frame::{Elementary, millis};
use crate::ledger::Ledger;
use crate::mp4::Kind;
use crate::packager::Packager;
use crate::{Container, Omission, Part, SavedReader, TsHandling, aac, ts};

/// Sound that has a playlist of its own has begun by the time that the video has this many segments or parts.
const PROBE_SEGMENTS: usize = 8;
/// A track waits for the other until it holds this many frames and headers, which is over four minutes.
const MAX_WAITING: usize = 16_384;
const JUMP_TICKS: u64 = millis(2_000) as u64;
const NOT_JOINED: &str =
    "separate sound can be joined to video only as AAC and H.264, in the clear";
const UNREADABLE: &str = "no picture could be found in them";

/// Turns the generations of one run, or the segments that it saved, into [`Part`]s.
#[derive(Default)]
pub struct RecordingReader {
    objects: ObjectReader,
    /// It takes the place of `objects` for saved input.
    saved: Option<SavedObjects>,
    /// The segments that have come while it is not known how to read them.
    held: Vec<Segment>,
    reader: Option<Reader>,
    /// MPEG-TS's last tables, which a partial segment need not repeat.
    tables: Vec<u8>,
    /// Of the last segment that had it among its pictures.
    muxed_sound: Option<aac::Config>,
    /// Of the last segment that had pictures.
    container: Option<Container>,
    /// What would show that the last picture so far is whole.
    end_mark: Option<(Instant, Vec<u8>)>,
    has_keyframe: bool,
    /// How many segments, for each reason.
    left_out: BTreeMap<&'static str, u64>,
    omissions: Vec<Omission>,
}

enum Reader {
    /// Any sound is in the video's segments. It has the initialisation section that it was last given.
    Muxed(Box<SavedReader>, Vec<u8>),
    Separate(Box<Interleaver>),
}

impl RecordingReader {
    /// For the stream that begins with these `bytes`, if it is one of segments. Saved ones are read as
    /// the `timeline` of their folder and rendition has them.
    pub fn of(bytes: &[u8], timeline: Rc<Timeline>) -> Option<Self> {
        let saved = Label::first_in(bytes).map(|it| SavedObjects::new(timeline, &it));
        (saved.is_some() || is_object_stream(bytes)).then(|| Self { saved, ..Self::default() })
    }

    /// Whether the run that has this first `keyframe` goes on where ours stopped, and so should be
    /// pushed here. An origin that starts again fetches the playlist's newest segment again.
    pub fn resume(&mut self, keyframe: &[u8]) -> bool {
        match &mut self.saved {
            Some(saved) => Label::first_in(keyframe).is_some_and(|it| saved.resume(&it)),
            None => self.objects.resume(keyframe),
        }
    }

    /// Takes the next generation. After a gap, that must be a keyframe.
    pub fn push(&mut self, came: Instant, bytes: &[u8], keyframe: bool) -> Vec<Part> {
        let objects = match &mut self.saved {
            Some(saved) => saved.push(bytes),
            None => self.objects.push(came, bytes, keyframe),
        };
        self.hold(objects);
        let videos = self.held.iter().filter(|it| it.kind == Kind::Video).count();
        let is_known = videos >= PROBE_SEGMENTS || self.held.len() >= 4 * PROBE_SEGMENTS;
        if is_known { self.read_held() } else { Vec::new() }
    }

    /// The dates of the saved segments before which some may be missing.
    pub fn holes(&self) -> Vec<Instant> {
        self.saved.as_ref().map(SavedObjects::holes).unwrap_or_default()
    }

    fn hold(&mut self, objects: Vec<WholeObject>) {
        for mut object in objects {
            let mut packets = object.bytes.chunks(ts::PACKET_BYTES);
            if object.init.is_empty() && packets.all(|it| it[0] == ts::SYNC) {
                match ts::program_tables(&object.bytes) {
                    Some(tables) => self.tables = tables,
                    None => object.init.clone_from(&self.tables),
                }
            }
            match Segment::of(object) {
                Ok(segment) => self.held.push(segment),
                Err(why) => *self.left_out.entry(why).or_default() += 1,
            }
        }
    }

    /// The run has ended: returns what was still held, and all that was left out.
    pub fn finish(mut self) -> (Vec<Part>, Vec<Omission>) {
        let (objects, unfinished) = self.objects.finish();
        let saved = self.saved.as_mut().map(SavedObjects::finish).unwrap_or_default();
        self.hold(objects);
        self.hold(saved);
        let mut parts = self.read_held();
        if self.saved.as_ref().is_some_and(SavedObjects::is_between_segments)
            && let (Some(Reader::Muxed(reader, _)), Some((came, mark))) =
                (&mut self.reader, &self.end_mark)
        {
            let last = reader.push(Some((*came, mark))).unwrap_or_default();
            parts.extend(self.playable(last));
        }
        parts.extend(self.end_reader());
        self.left_out.insert("only a part of each was recorded", unfinished);
        let counts = self.left_out.into_iter().filter(|&(_, count)| count > 0);
        self.omissions.extend(counts.map(|(why, count)| Omission {
            what: format!("{count} of the HLS input's segments"),
            why: Some(why.into()),
        }));
        (parts, self.omissions)
    }

    fn read_held(&mut self) -> Vec<Part> {
        let (held, mut parts) = (std::mem::take(&mut self.held), Vec::new());
        let has = |kind| held.iter().any(|it| it.kind == kind && it.can_be_packaged);
        if has(Kind::Video) && has(Kind::Audio) && !matches!(self.reader, Some(Reader::Separate(_)))
        {
            parts = self.end_reader();
            self.reader = Some(Reader::Separate(Box::default()));
        }
        let leading = held.iter().map(|it| it.kind).min();
        for segment in held {
            if !matches!(self.reader, Some(Reader::Separate(_)))
                && segment.kind == Kind::Video
                && self.needs_new_reader(&segment)
            {
                parts.extend(self.end_reader());
            }
            let muxed = || Reader::Muxed(Box::new(SavedReader::new(TsHandling::Package)), vec![]);
            let read = match self.reader.get_or_insert_with(muxed) {
                Reader::Separate(both) if segment.can_be_packaged => Ok(both.push(&segment)),
                Reader::Muxed(reader, init) if Some(segment.kind) == leading => {
                    self.end_mark = end_mark(&segment).map(|it| (segment.came, it));
                    let bytes = without_repeated(init, &segment.bytes);
                    reader.push(Some((segment.came, bytes))).or(Err(UNREADABLE))
                }
                _ => Err(NOT_JOINED),
            };
            match read {
                Ok(read) => parts.extend(self.playable(read)),
                Err(why) => *self.left_out.entry(why).or_default() += 1,
            }
        }
        parts
    }

    /// A reader knows one container, and other sound needs another initialisation section from this
    /// `segment`'s first picture on.
    fn needs_new_reader(&mut self, segment: &Segment) -> bool {
        let (container, sound) = (Container::of(&segment.bytes), segment.sound_in_ts());
        let has_other_sound = sound
            .is_some_and(|new| self.muxed_sound.replace(new.clone()).is_some_and(|it| it != new));
        self.container.replace(container).is_some_and(|it| it != container) || has_other_sound
    }

    fn end_reader(&mut self) -> Vec<Part> {
        let (parts, omission) = match self.reader.take() {
            Some(Reader::Muxed(mut it, _)) => (it.push(None).unwrap_or_default(), it.omission()),
            Some(Reader::Separate(both)) => both.finish(),
            None => Default::default(),
        };
        self.omissions.extend(omission);
        self.playable(parts)
    }

    fn playable(&mut self, mut parts: Vec<Part>) -> Vec<Part> {
        parts.retain(|it| it.is_playable(&mut self.has_keyframe));
        parts
    }
}

/// An empty picture to follow MPEG-TS whose last one fills its packet, and so does not show its end.
fn end_mark(Segment { kind, bytes, .. }: &Segment) -> Option<Vec<u8>> {
    let bytes = Some(bytes).filter(|it| *kind == Kind::Video && it.starts_with(&[ts::SYNC]))?;
    let (_, pid) = ts::leading_stream(bytes)?;
    let mut packets = bytes.as_chunks().0.iter().map(ts::Packet);
    let last = packets.rfind(|it| it.pid() == pid && !it.payload().is_empty())?;
    (!last.is_stuffed()).then(|| ts::untimed_picture(pid, last.0[3].wrapping_add(1), &[]))
}

/// A reader awaits a keyframe after each initialisation section, and a partial segment may have none.
fn without_repeated<'a>(last_init: &mut Vec<u8>, bytes: &'a [u8]) -> &'a [u8] {
    let moov = crate::mp4::boxes::find(bytes, &[b"moov"]);
    let moov = moov.filter(|_| Container::of(bytes) == Container::Mp4);
    let len = moov.map_or(0, |it| it.as_ptr_range().end.addr() - bytes.as_ptr().addr());
    let (init, rest) = bytes.split_at(len);
    if std::mem::replace(last_init, init.into()) == init { rest } else { bytes }
}

/// Packages the frames of a track of video and one of sound, in the order of their timestamps.
#[derive(Default)]
struct Interleaver {
    /// By kind.
    tracks: [(ts::Demuxer, VecDeque<Elementary>); 2],
    last_dts: i64,
    packager: Packager,
    ledger: Ledger,
}

impl Interleaver {
    fn push(&mut self, segment: &Segment) -> Vec<Part> {
        let (demuxer, waiting) = &mut self.tracks[segment.kind as usize];
        // Only the next packets would show that the last frame of MPEG-TS has ended.
        if segment.bytes[0] != ts::SYNC {
            let mut rest = Vec::new();
            std::mem::take(demuxer).finish(&mut rest);
            waiting.extend(rest);
        }
        waiting.extend(segment.frames(demuxer));
        self.package(MAX_WAITING)
    }

    fn finish(mut self) -> (Vec<Part>, Option<Omission>) {
        for (demuxer, waiting) in &mut self.tracks {
            let mut rest = Vec::new();
            demuxer.finish(&mut rest);
            waiting.extend(rest);
        }
        let mut parts = self.package(0);
        // Whatever it refuses is missed by the ledger.
        _ = self.packager.finish();
        parts.extend(self.package(0));
        (parts, self.ledger.omission(&self.packager.dropped))
    }

    fn package(&mut self, most_waiting: usize) -> Vec<Part> {
        loop {
            let next = self.tracks.each_ref().map(|(_, waiting)| {
                waiting.iter().find_map(|it| match it {
                    Elementary::Video(_, frame) | Elementary::Audio(_, frame) => Some(frame.dts),
                    _ => None,
                })
            });
            // A track that has jumped waits for the other to do so.
            let rank = |dts: i64| (dts.abs_diff(self.last_dts) > JUMP_TICKS, dts);
            let nth = match next {
                [Some(video), Some(sound)] => Some(usize::from(rank(sound) < rank(video))),
                _ => self.tracks.iter().position(|(_, waiting)| waiting.len() > most_waiting),
            };
            let Some(nth) = nth else { break };
            self.last_dts = next[nth].unwrap_or(self.last_dts);
            let item = self.tracks[nth].1.pop_front().expect("it has some");
            self.ledger.read(&item);
            _ = self.packager.push(item);
        }
        self.packager.ready.iter().for_each(|it| self.ledger.write(it));
        std::mem::take(&mut self.packager.ready)
    }
}
