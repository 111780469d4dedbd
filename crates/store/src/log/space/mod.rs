//! What may be deleted from a data folder, and when. See journal 1011.
//!
//! The only copy of anything goes only for `--retain`. As the disk fills, the log is trimmed where
//! saved input covers it, and then where the other origin holds it. After that nothing more is kept: no input is saved, and each new segment
//! of the log is deleted once two others follow it.

mod copies;
#[cfg(test)]
mod crash_tests;
mod dates;
mod followed;
mod listing;
mod neighbours;
mod quota;
mod recording;
mod short_log;
mod spare_inodes;
#[cfg(test)]
pub(super) mod tests;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use swarmcast_proto::StreamKey;

use self::followed::Followed;
use self::listing::{SHORT_LOG_SEGMENTS, bytes_in};
use self::neighbours::Neighbours;
use self::quota::{Quota, allocate};
use self::recording::{Recording, Sweep};
use self::short_log::ShortLog;
use self::spare_inodes::SpareInodes;
use super::disk::{Disk, is_want_of_room};
use super::segments::LARGEST_SEGMENT_BYTES;

/// Room to finish one segment, and for a short log after it.
const RESERVED_SEGMENTS: u64 = SHORT_LOG_SEGMENTS as u64 + 2;
/// With this many inodes free, a disk is at its floor.
const FLOOR_INODES: u64 = 64;

const TRIMMING: &str = "The disk is nearly full, so the log of what was sent is being trimmed \
    where the saved input has the same video.";
const TRIMMING_OTHERS: &str = "The disk is full, so the logs of matches that are not on air are being \
    trimmed where their saved input has the same video. That shortens their replays.";
const TRIMMING_FOLLOWED: &str = "The disk is nearly full, so the log of what the other origin sent is being \
    trimmed where that one has it. It is copied again once there is room.";
const NO_RESERVE: &str =
    "No room can be set aside on the disk, so the broadcast may stop if another program fills it.";
const SPARING: &str = "The recording has reached --retain, so what encoders in reserve sent is being \
    deleted wherever it has no hole.";
const RETAINING: &str = "The recording has reached --retain, so its oldest video is being deleted.";

/// The size and free space of a disk, in bytes. One that is short of inodes counts as short of space.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub total: u64,
    pub free: u64,
}

impl Capacity {
    /// Some file systems give no figures at all. They are taken to have room.
    pub fn of(data: &Path) -> io::Result<Option<Self>> {
        let space = rustix::fs::statvfs(data)?;
        let [total, free] =
            [space.f_blocks, space.f_bavail].map(|it| it.saturating_mul(space.f_frsize));
        let lacks_inodes = || {
            space.f_files > 0
                && tempfile::tempfile_in(data)
                    .is_err_and(|it| it.kind() == io::ErrorKind::StorageFull)
        };
        // One that has no limit on inodes may say that none is free.
        let inodes = if space.f_favail > 0 || lacks_inodes() { space.f_favail } else { u64::MAX };
        let inode_bytes = Self { total, free }.floor() / FLOOR_INODES;
        let free = free.min(inodes.saturating_mul(inode_bytes));
        Ok((total > 0).then_some(Self { total, free }))
    }

    /// Recording stops with this much free, which is left for the machine's other programs.
    pub fn floor(self) -> u64 {
        (self.total / 8).min(500_000_000)
    }
}

/// How much more can be recorded.
pub enum Room {
    /// This many bytes, and then recording stops.
    Until(u64),
    /// Any amount, of which this many bytes are kept.
    Retained(u64),
}

/// The disk of one running origin.
pub struct Space {
    data: PathBuf,
    recording: Recording,
    pub followed: Followed,
    retention_bytes: Option<u64>,
    segment_bytes: u64,
    short_log: ShortLog,
    /// Input could not be saved for want of room, since the disk was last measured.
    has_run_out: bool,
    /// A file with no name, which is let go if another program fills the disk.
    reserve: Option<File>,
    spare_inodes: SpareInodes,
    quota: Quota,
    has_had_reserve: bool,
    /// No reserve is taken until something has been written.
    defers_reserve: bool,
    /// If it is one stream of many.
    neighbours: Option<Neighbours>,
    /// Something has been deleted since the log last found no room.
    has_deleted: bool,
    /// Written since the folder was last held against `--retain`.
    uncounted_bytes: u64,
    /// Of the other origin's new input, copied here since the forecast last took that.
    copied_input_bytes: u64,
    said: Vec<String>,
    /// How many of those have been handed on.
    told: usize,
}

impl Space {
    pub fn new(
        data: &Path,
        stream: StreamKey,
        retention_bytes: Option<u64>,
        rewind_window: Option<Duration>,
    ) -> Self {
        let total = Capacity::of(data).ok().flatten().map_or(u64::MAX, |it| it.total);
        let share = (total / 64).min(retention_bytes.unwrap_or(u64::MAX) / 16);
        let mut recording = Recording::new(data, stream);
        recording.rewind_window = rewind_window;
        Self {
            data: data.into(),
            short_log: ShortLog::recover(&recording.log),
            recording,
            followed: Followed::default(),
            retention_bytes,
            segment_bytes: share.min(LARGEST_SEGMENT_BYTES),
            has_run_out: false,
            reserve: None,
            spare_inodes: SpareInodes::new(data),
            quota: Quota::default(),
            has_had_reserve: false,
            defers_reserve: false,
            neighbours: None,
            has_deleted: false,
            uncounted_bytes: 0,
            copied_input_bytes: 0,
            said: Vec::new(),
            told: 0,
        }
    }

    /// The folders beside this one are other streams of the same server.
    pub fn share_disk(&mut self) {
        (self.defers_reserve, self.neighbours) = (true, Some(Neighbours::default()));
    }

    /// Small enough that deleting one takes little of a small disk, or of a small `--retain`.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    /// Whether nothing more may be added to the recording.
    pub fn is_full(&self) -> bool {
        self.short_log.has_begun()
    }

    /// Input has found no room at all. What we then free ourselves may put the disk just above its
    /// floor, and saving would resume only to stop again.
    pub fn note_no_room(&mut self, error: &io::Error) {
        self.quota.note(error);
        self.has_run_out = true;
    }

    /// So many more bytes have been `written`, which the next [`Self::tidy`] makes room for.
    pub fn count(&mut self, written: u64) {
        self.uncounted_bytes += written;
    }

    /// Copies stop well before the log is trimmed, and leave the rest to what only this origin has.
    pub fn has_room_for_copies(&self) -> bool {
        let capacity = Capacity::of(&self.data).ok().flatten();
        !self.is_full()
            && !self.quota.is_reached()
            && capacity.is_none_or(|it| it.free > 3 * it.floor())
    }

    /// So many bytes have been `copied` from the other origin, some of which are its `new_input`.
    /// They may come much faster than video, so room is made at once.
    pub fn count_copies(&mut self, copied: u64, new_input: u64) {
        self.uncounted_bytes += copied;
        self.copied_input_bytes += new_input;
        self.retain();
    }

    pub fn take_copied_input(&mut self) -> u64 {
        std::mem::take(&mut self.copied_input_bytes)
    }

    /// Deletes what it should, now that so many more bytes are `written`. Returns any news.
    pub fn tidy(&mut self, written: u64) -> Vec<String> {
        self.tidy_on(|data| Capacity::of(data).ok().flatten(), written)
    }

    /// The same, on a disk that is as `measure` says.
    fn tidy_on(
        &mut self,
        measure: impl Fn(&Path) -> Option<Capacity>,
        written: u64,
    ) -> Vec<String> {
        self.uncounted_bytes += written;
        self.defers_reserve &= written == 0;
        self.retain();
        if let Some(Err(error)) = measure(&self.data).map(|capacity| self.keep_room(capacity)) {
            self.say_failure(&error);
        }
        let told = std::mem::replace(&mut self.told, self.said.len());
        self.said[told..].to_vec()
    }

    fn retain(&mut self) {
        let mut sweep = Sweep::new();
        if let Some(limit) = self.retention_bytes
            && self.uncounted_bytes >= self.segment_bytes / 2
        {
            let kept = self.recording.keep_within(limit, 2 * self.segment_bytes, &mut sweep);
            kept.unwrap_or_else(|error| self.say_failure(&error));
            self.has_deleted |= sweep.has_retired || sweep.trimmed_bytes + sweep.spare_bytes > 0;
            if sweep.spare_bytes > 0 {
                self.say(SPARING);
            }
            if !sweep.is_pending {
                self.uncounted_bytes = 0;
            }
            if sweep.has_retired {
                self.say(RETAINING);
            }
        }
    }

    /// The log has found no room at all. Returns whether it may now have some, which the input's
    /// writer may have made while the log waited for its turn here.
    pub fn make_room(&mut self, error: &io::Error) -> bool {
        self.quota.note(error);
        let had_reserve = self.reserve.take().is_some() | self.spare_inodes.release();
        let _ = Capacity::of(&self.data).ok().flatten().map(|it| self.keep_room(it));
        std::mem::take(&mut self.has_deleted) || had_reserve
    }

    /// `None` if the disk does not say.
    pub fn room(&mut self) -> Option<Room> {
        let (capacity, log) = (Capacity::of(&self.data).ok()??, self.recording.log.list().ok()?);
        let input = self.recording.input.list().unwrap_or_default();
        let spare = capacity.free.saturating_sub(capacity.floor());
        let reserves = self.recording.reserves.list().unwrap_or_default();
        let held =
            bytes_in(log.iter().chain(&input).chain(&reserves)) + self.recording.copies.list();
        Some(match self.retention_bytes.filter(|&limit| limit <= spare + held) {
            Some(limit) if !input.is_empty() => Room::Retained(
                limit - self.recording.log_share(limit, &log) - 2 * self.segment_bytes,
            ),
            Some(limit) => Room::Retained(limit - 2 * self.segment_bytes),
            None => Room::Until(spare + self.recording.covered_bytes()),
        })
    }

    /// Trims the log until twice the floor is free. Returns how much is.
    fn trim(&mut self, capacity: Capacity) -> u64 {
        let (mut sweep, goal) = (Sweep::new(), 2 * capacity.floor());
        // If nothing can be deleted, recording must still stop at the floor.
        let trimmed = self.recording.trim(goal.saturating_sub(capacity.free), &mut sweep);
        trimmed.unwrap_or_else(|error| self.say_failure(&error));
        if sweep.trimmed_bytes > 0 {
            self.say(TRIMMING);
        }
        // Input is read back many times faster than it comes, so this is early enough.
        let lead = || bytes_in(&self.recording.input.list().unwrap_or_default()) / 32;
        if (goal..capacity.total / 32 + goal).contains(&capacity.free)
            && capacity.free < goal + lead()
        {
            let _ = self.recording.prepare_to_trim(&mut sweep);
        }
        // Enough for recording to go on, or to resume.
        let needed = capacity.floor() * 3 / 2 + RESERVED_SEGMENTS * self.segment_bytes;
        let own_bytes = sweep.trimmed_bytes;
        if let Some(neighbours) = self.neighbours.as_mut().filter(|_| !self.defers_reserve) {
            let wanted = needed.saturating_sub(capacity.free + own_bytes);
            neighbours.trim(&self.data, wanted, &mut sweep);
        }
        if sweep.trimmed_bytes > own_bytes {
            self.say(TRIMMING_OTHERS);
        }
        let covered_bytes = sweep.trimmed_bytes;
        let wanted = needed.saturating_sub(capacity.free + covered_bytes);
        let trimmed = self.followed.trim(&mut self.recording.log, wanted, &mut sweep.trimmed_bytes);
        trimmed.unwrap_or_else(|error| self.say_failure(&error));
        if sweep.trimmed_bytes > covered_bytes {
            self.say(TRIMMING_FOLLOWED);
        }
        self.has_deleted |= sweep.trimmed_bytes > 0;
        capacity.free + sweep.trimmed_bytes
    }

    fn keep_room(&mut self, capacity: Capacity) -> io::Result<()> {
        let reserve_bytes = RESERVED_SEGMENTS * self.segment_bytes;
        // The log may find no room while that is being tried, and should then try again.
        self.has_deleted |= self.quota.try_again(self.recording.log.path(), 2 * reserve_bytes);
        let capacity =
            if self.quota.is_reached() { Capacity { free: 0, ..capacity } } else { capacity };
        let (floor, free) = (capacity.floor(), self.trim(capacity));
        // Our own reserve and short log must not pass for room that somebody has made.
        let has_room = free >= floor + floor / 4 + reserve_bytes;
        let has_run_out = std::mem::take(&mut self.has_run_out);
        let log = &mut self.recording.log;
        match self.short_log.has_begun() {
            false if free < floor || (has_run_out && !has_room) => self.short_log.begin(log)?,
            false => {}
            true if has_room => self.short_log.end(log)?,
            true => self.short_log.shorten(log, || self.has_deleted = true)?,
        }
        // To ask for more than `ulimit -f` allows is fatal.
        let is_allowed = getrlimit(Resource::Fsize).current.is_none_or(|it| it >= reserve_bytes);
        // A run that starts on a nearly full disk needs its reserve most.
        let is_due = has_room || (!self.has_had_reserve && free >= reserve_bytes);
        if is_due && is_allowed && !self.defers_reserve && self.reserve.is_none() {
            self.has_had_reserve = true;
            let file = self.reserve.insert(tempfile::tempfile_in(self.recording.log.path())?);
            if allocate(file, reserve_bytes).is_err() {
                self.say(NO_RESERVE);
            }
        }
        if has_room && !self.defers_reserve {
            self.spare_inodes.hold()?;
        }
        Ok(())
    }

    fn say(&mut self, news: &str) {
        if !self.said.iter().any(|it| it == news) {
            self.said.push(news.into());
        }
    }

    /// A disk that is merely full says so in other ways.
    fn say_failure(&mut self, error: &io::Error) {
        if !is_want_of_room(error) {
            self.say(&format!("Room cannot be made on the disk: {}.", error.kind()));
        }
    }
}
