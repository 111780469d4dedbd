//! Lists a folder's groups of pictures. An export is planned in those, since a player can change
//! from one copy of a stream to another only at a keyframe.

use std::path::Path;

use anyhow::Result;
use swarmcast_media::{KeyframeReader, MediaTime, Part, PictureTime, SoundReader};
use swarmcast_proto::{Instant, TimeDelta};

use super::folder_reader::{self, Choice, Notes};
use super::slice::{Slice, Take};

/// Names a group in a way that holds from one reading of a folder to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupId {
    pub take: Take,
    pub came: Instant,
    /// Among those that came together.
    pub nth: u32,
}

impl GroupId {
    /// For the group that begins with `slice`.
    pub fn after(last: Option<Self>, slice: &Slice) -> Self {
        let (take, came) = (slice.take, slice.part.came);
        let nth = last.filter(|it| (it.take, it.came) == (take, came)).map_or(0, |it| it.nth + 1);
        Self { take, came, nth }
    }
}

/// A keyframe, and all that follows it up to the next.
#[derive(Clone, Debug)]
pub struct Group {
    /// Which of the folders that were named it is in.
    pub folder: usize,
    pub id: GroupId,
    /// A hash of the keyframe's coded picture.
    pub picture: Option<[u8; 16]>,
    /// A hash of the first sound after it. Two muxers may not agree on which that is.
    pub sound: Option<[u8; 16]>,
    /// The keyframe's timestamp.
    pub due: Option<MediaTime>,
    /// When it began and ended coming.
    pub start: Instant,
    pub end: Instant,
    /// How long it plays for, less any long pause.
    pub length: TimeDelta,
    pub frames: u32,
    pub bytes: usize,
    /// Its take goes on with the next group.
    pub is_closed: bool,
    pub is_damaged: bool,
    /// The take of its copy in the other folder, and how many ticks ahead the clock of that is.
    pub twin: Option<(Take, i64)>,
}

pub fn index(data: &Path, folder: usize, choice: Choice) -> Result<(Vec<Group>, Notes)> {
    let (mut groups, mut keyframes) = (Vec::<Group>::new(), KeyframeReader::default());
    let (mut began, mut sounds) = (TimeDelta::ZERO, SoundReader::default());
    let notes = folder_reader::read(data, choice, |slice| {
        let (take, part) = (slice.take, &slice.part);
        let [start, duration] =
            [part.start, part.duration].map(|it| TimeDelta::micros(it.as_micros() as i64));
        if part.keyframe {
            if let Some(last) = groups.last_mut().filter(|it| it.id.take == take) {
                // In MPEG-TS, only the next picture shows that a lone keyframe has ended.
                last.identify(&mut keyframes, &Part { keyframe: false, ..part.clone() });
                (last.end, last.length, last.is_closed) = (part.came, start - began, true);
                last.is_damaged |= slice.is_damaged;
            }
            let id = GroupId::after(groups.last().map(|it| it.id), &slice);
            groups.push(Group {
                due: PictureTime::first_in(part).map(|it| it.due),
                ..Group::new(folder, id)
            });
            (keyframes, began) = (KeyframeReader::default(), start);
        }
        let group = groups.last_mut().expect("a take begins with a keyframe");
        group.identify(&mut keyframes, part);
        group.sound = group.sound.or_else(|| short_hash(&sounds.first_in(part)?));
        (group.end, group.length) = (part.came + duration, start + duration - began);
        group.frames += part.frames;
        group.bytes += part.bytes.len();
        group.is_damaged |= slice.is_damaged;
        Ok(())
    })?;
    Ok((groups, notes))
}

impl Group {
    pub fn new(folder: usize, id: GroupId) -> Self {
        Self {
            folder,
            id,
            picture: None,
            sound: None,
            due: None,
            start: id.came,
            end: id.came,
            length: TimeDelta::ZERO,
            frames: 0,
            bytes: 0,
            is_closed: false,
            is_damaged: false,
            twin: None,
        }
    }

    /// If the `next` group is known to be of the same stream: how many ticks ahead its clock is.
    pub fn lead_of(&self, next: &Self) -> Option<i64> {
        let towards =
            |from: &Self, to: &Self| from.twin.filter(|it| it.0 == to.id.take).map(|it| it.1);
        let by_twins = || towards(next, self).map(|lead| -lead).or(towards(self, next));
        (self.id.take == next.id.take).then_some(0).or_else(by_twins)
    }

    fn identify(&mut self, keyframes: &mut KeyframeReader, part: &Part) {
        if self.picture.is_none()
            && matches!(self.id.take, Take::Saved { .. })
            && let Some((_, picture)) = keyframes.push(part)
        {
            self.picture = short_hash(&picture);
        }
    }
}

fn short_hash(bytes: &[u8]) -> Option<[u8; 16]> {
    blake3::hash(bytes).as_bytes().first_chunk().copied()
}
