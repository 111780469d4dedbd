//! Lists a folder's groups of pictures. An export is planned in those, since a player can change
//! from one copy of a stream to another only at a keyframe.

use std::collections::BTreeSet;

use crate::log::Logs;
use crate::log::input::Session;
use anyhow::Result;
use swarmcast_media::ts::Restamper;
use swarmcast_media::{
    Container, DigestReader, GroupSound, Keyframe, KeyframeReader, MediaTime, Part, PictureDigest,
    PictureTime, SoundReader,
};
use swarmcast_proto::{Epoch, GenerationId, Instant, TimeDelta};

use super::folder::Folder;
use super::folder_reader::Choice;
use super::holes::{LEAST_HOLE, LEAST_JUMP_TICKS, Pace, open_holes};
use super::slice::{Slice, Take};
use super::video::{self, Account};

/// The search for the end of a logged keyframe, and for a group's sound, stops here.
const MAX_OPENING_BYTES: usize = 8 << 20;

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

/// Where a group's feed may have lost some pictures, and gone on before the next keyframe.
#[derive(Clone, Copy, Debug)]
pub struct Hole {
    /// How many of the group's come before it.
    pub pictures: usize,
    /// From the keyframe to the last of those, and to the next if its timestamp shows the hole.
    pub begins: TimeDelta,
    pub ends: Option<TimeDelta>,
}

impl Hole {
    /// At the first jump in these `times` of a group's pictures, or else after the pictures that came
    /// `before_wait`.
    fn among(times: &[MediaTime], before_wait: usize) -> Option<Self> {
        let jump = times.windows(2).position(|it| it[1].ticks_after(it[0]) > LEAST_JUMP_TICKS);
        let pictures = jump.map_or(before_wait, |it| it + 1);
        let offset = |it: &MediaTime| TimeDelta::micros(it.ticks_after(times[0]) * 100 / 9);
        let [begins, ends] = [times.get(..pictures)?.last()?, times.get(pictures)?].map(offset);
        Some(Self { pictures, begins, ends: jump.map(|_| ends) })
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
    /// In saved input, a hash of each frame of each track of sound.
    pub tracks: Vec<Vec<[u8; 16]>>,
    /// The keyframe's timestamp.
    pub due: Option<MediaTime>,
    /// In MPEG-TS that is restamped: where on that clock another encoder would begin after it.
    pub splice_due: Option<MediaTime>,
    /// When it began and ended coming.
    pub start: Instant,
    pub end: Instant,
    /// How far a join has moved those back, to another folder's clock.
    pub moved_back: TimeDelta,
    /// How long it plays for, less any long pause.
    pub length: TimeDelta,
    pub frames: u32,
    pub bytes: usize,
    pub pictures: Vec<PictureDigest>,
    /// In the log, the one that it begins with.
    pub generation: Option<GenerationId>,
    /// The run in which its origin was on air by its end.
    pub sent_as: Option<Epoch>,
    /// Where it comes among the groups that two folders have only in their logs.
    pub place: usize,
    /// When the longest wait for its next bytes began, and how long that was.
    pub longest_wait: (Instant, TimeDelta),
    /// How many frames had come by then.
    pub frames_before_wait: u32,
    pub hole: Option<Hole>,
    /// What follows its hole is left out.
    pub is_cut: bool,
    /// Its pictures' timestamps jump, in it or at its end.
    pub has_jump: bool,
    /// Its take goes on with the next group, and no stretch of it is missing before that.
    pub is_closed: bool,
    pub is_damaged: bool,
    /// Its take begins with it, or the group before it is left out.
    pub is_first: bool,
    pub is_lone_sound: bool,
    /// All of its stream came at once, so its dates may be any amount too late.
    pub is_undated: bool,
    /// The take of each of its copies in other folders, and how many ticks ahead the clock of that is.
    pub twins: Vec<(Take, i64)>,
}

/// What it reads of the log is added to `logs`.
pub fn index(
    data: &Folder,
    folder: usize,
    choice: Choice,
    logs: &mut Logs,
) -> Result<(Vec<Group>, Account)> {
    let (mut groups, mut keyframes) = (Vec::<Group>::new(), KeyframeReader::default());
    let (mut began, mut sounds) = (TimeDelta::ZERO, SoundReader::default());
    let (mut pace, mut digests) = (Pace::default(), DigestReader::default());
    let (mut restamper, mut last_manifest) = (Restamper::default(), None);
    let mut opening = None::<Part>;
    let account = video::read(data, choice, |mut slice| {
        let (take, part) = (slice.take, &slice.part);
        let [start, duration] =
            [part.start, part.duration].map(|it| TimeDelta::micros(it.as_micros() as i64));
        let last = groups.last_mut().filter(|it| it.id.take == take);
        let has_jumped = pace.has_jumped(part);
        if let Some(last) = last {
            last.has_jump |= has_jumped;
            last.note_wait(part.came);
        }
        slice.manifest.iter().for_each(|it| logs.add(it));
        let generation = slice.manifest.as_ref().map(|it| it.id);
        let before = std::mem::replace(&mut last_manifest, slice.manifest.clone());
        let is_next =
            slice.manifest.as_ref().zip(before).is_none_or(|(it, last)| it.follows(&last));
        if part.keyframe {
            end_group(groups.last_mut(), opening.take(), std::mem::take(&mut digests));
            if let Some(last) = groups.last_mut().filter(|it| it.id.take == take) {
                // In MPEG-TS, only the next picture shows that a lone keyframe has ended.
                last.identify(&mut keyframes, &Part { keyframe: false, ..part.clone() });
                (last.end, last.length, last.is_closed) = (part.came, start - began, is_next);
                last.is_damaged |= slice.is_damaged;
            }
            let id = GroupId::after(groups.last().map(|it| it.id), &slice);
            groups.push(Group {
                due: PictureTime::first_in(part).map(|it| it.due),
                generation,
                is_first: groups.last().is_none_or(|it| it.id.take != take),
                is_lone_sound: slice.is_lone_sound,
                ..Group::new(folder, id)
            });
            (keyframes, restamper, began) =
                (KeyframeReader::default(), Restamper::default(), start);
        }
        let group = groups.last_mut().expect("a take begins with a keyframe");
        group.identify(&mut keyframes, part);
        if opening.as_ref().is_none_or(|it| it.bytes.len() < MAX_OPENING_BYTES) {
            opening
                .get_or_insert_with(|| Part { bytes: Vec::new(), ..*part })
                .bytes
                .extend(&part.bytes);
        }
        group.sound = group.sound.or_else(|| short_hash(&sounds.first_in(part)?));
        (group.end, group.length) = (part.came + duration, start + duration - began);
        group.sent_as = slice.sent_as.or(group.sent_as);
        group.frames += part.frames;
        group.bytes += part.bytes.len();
        digests.push(part);
        group.is_damaged |= slice.is_damaged;
        if part.container() == Container::Ts
            && matches!(take, Take::Saved { is_carried: false, .. })
        {
            restamper.apply(&mut slice.part.bytes);
            group.splice_due = restamper.next_start().map(|it| MediaTime::from_ticks(it as i64));
        }
        Ok(())
    })?;
    end_group(groups.last_mut(), opening, digests);
    // Segments come in bursts, so a wait for one shows nothing by itself.
    for group in &mut groups {
        let (since, wait) = group.longest_wait;
        let holes = account.hls_holes.get(&group.id.take);
        if holes.is_some_and(|holes| !holes.iter().any(|&it| since < it && it <= since + wait)) {
            group.longest_wait.1 = TimeDelta::ZERO;
        }
    }
    open_holes(&mut groups);
    Ok((groups, account))
}

impl Group {
    pub fn new(folder: usize, id: GroupId) -> Self {
        Self {
            folder,
            id,
            picture: None,
            sound: None,
            tracks: Vec::new(),
            due: None,
            splice_due: None,
            start: id.came,
            end: id.came,
            moved_back: TimeDelta::ZERO,
            length: TimeDelta::ZERO,
            frames: 0,
            bytes: 0,
            pictures: Vec::new(),
            generation: None,
            sent_as: None,
            place: 0,
            longest_wait: (id.came, TimeDelta::ZERO),
            frames_before_wait: 0,
            hole: None,
            is_cut: false,
            has_jump: false,
            is_closed: false,
            is_damaged: false,
            is_first: false,
            is_lone_sound: false,
            is_undated: false,
            twins: Vec::new(),
        }
    }

    /// Or else only the log has it.
    pub fn is_saved(&self) -> bool {
        matches!(self.id.take, Take::Saved { .. })
    }

    /// Its hole, if it was left open for another copy to fill that.
    pub fn open_hole(&self) -> Option<Hole> {
        self.hole.filter(|_| !self.is_closed && self.longest_wait.1 > LEAST_HOLE)
    }

    /// How long it plays for if that is done.
    pub fn length_before_hole(&self) -> TimeDelta {
        self.open_hole().map_or(self.length, |it| it.begins)
    }

    /// Whether it has all the pictures of a `copy`, but for one that is cut short or known to be damaged.
    pub fn holds(&self, copy: &Self) -> bool {
        let own = BTreeSet::from_iter(&self.pictures);
        let is_cut = !copy.is_closed && copy.pictures.len() <= self.pictures.len();
        let whole = &copy.pictures[..copy.pictures.len().saturating_sub(is_cut.into())];
        (copy.is_damaged && self.is_closed && !self.is_damaged)
            || whole.iter().all(|it| own.contains(it))
    }

    /// From its keyframe to that of the `next` by their timestamps, if those are of one clock.
    pub fn step_to(&self, next: &Self) -> Option<TimeDelta> {
        let due = MediaTime::from_ticks(next.due?.ticks() - self.lead_of(next).unwrap_or(0));
        Some(TimeDelta::micros(due.ticks_after(self.due?) * 100 / 9))
    }

    /// Whether the `next` goes on from it with nothing missing.
    pub fn runs_into(&self, next: &Self) -> bool {
        self.is_closed && self.lead_of(next).is_some()
    }

    /// Whether both are of one connection, pipe or run, and so dated by one clock.
    pub fn is_of_session(&self, other: &Self) -> bool {
        self.id.take.is_of_same_source(other.id.take)
    }

    /// Whether both are known to be from one encoder.
    pub fn is_of_feed(&self, other: &Self) -> bool {
        let feeds = [self, other].map(|it| match it.id.take {
            Take::Saved { session, .. } => Some(Session::feed_of(session)),
            Take::Sent(_) => None,
        });
        self.lead_of(other).is_some() || (feeds[0].is_some() && feeds[0] == feeds[1])
    }

    /// Whether the `next` in its folder is of the same stream, with no other run's group between them.
    pub fn is_next_in_story(&self, next: &Self) -> bool {
        self.lead_of(next).is_some() && next.place <= self.place + 1
    }

    /// If the `next` group is known to be of the same stream: how many ticks ahead its clock is.
    pub fn lead_of(&self, next: &Self) -> Option<i64> {
        let towards =
            |from: &Self, to: &Self| from.twins.iter().find(|it| it.0 == to.id.take).map(|it| it.1);
        let by_twins = || towards(next, self).map(|lead| -lead).or(towards(self, next));
        let by_a_third = || {
            let mut pairs =
                self.twins.iter().flat_map(|own| next.twins.iter().map(move |it| (own, it)));
            pairs.find(|(own, it)| own.0 == it.0).map(|(own, it)| own.1 - it.1)
        };
        (self.id.take == next.id.take).then_some(0).or_else(by_twins).or_else(by_a_third)
    }

    fn note_wait(&mut self, until: Instant) {
        if until - self.end > self.longest_wait.1 {
            (self.longest_wait, self.frames_before_wait) =
                ((self.end, until - self.end), self.frames);
        }
    }

    fn identify(&mut self, keyframes: &mut KeyframeReader, part: &Part) {
        if self.picture.is_none()
            && self.generation.is_none()
            && let Some((_, picture)) = keyframes.push(part)
        {
            self.picture = short_hash(&KeyframeReader::unframed(part.container(), &picture));
        }
    }
}

/// Those of a folder's `groups` that are `kept`, with a break wherever any is not.
pub fn subset(groups: &[Group], kept: impl Fn(&Group) -> bool) -> Vec<Group> {
    let mut subset = Vec::new();
    for run in groups.split(|it| !kept(it)).filter(|it| !it.is_empty()) {
        let mut run = run.to_vec();
        run[0].is_first = true;
        run.last_mut().expect("it is not empty").is_closed = false;
        subset.extend(run);
    }
    subset
}

/// A generation may end anywhere, so a logged keyframe is read only now, from the group's `opening`.
fn end_group(
    group: Option<&mut Group>,
    opening: Option<Part>,
    digests: DigestReader,
) -> Option<()> {
    let group = group?;
    group.hole = Hole::among(digests.times(), group.frames_before_wait as usize)
        .filter(|_| group.is_saved());
    group.pictures = digests.finish();
    let opening = opening?;
    if group.is_saved() {
        let sound = GroupSound::of(&opening.bytes);
        group.tracks = sound.tracks().map(|it| it.filter_map(short_hash).collect()).collect();
    }
    group.generation?;
    group.due = Keyframe::at(&opening).map(|it| it.due);
    let (_, picture) = KeyframeReader::default().push(&opening)?;
    group.picture = short_hash(&KeyframeReader::unframed(opening.container(), &picture));
    Some(())
}

fn short_hash(bytes: &[u8]) -> Option<[u8; 16]> {
    blake3::hash(bytes).as_bytes().first_chunk().copied()
}
