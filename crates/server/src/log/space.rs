//! What may be deleted from a data folder, and when. See journal 1011.
//!
//! The only copy of anything goes only for `--retain`. As the disk fills, the log is trimmed where
//! saved input covers it. After that nothing more is kept: no input is saved, and each new segment
//! of the log is deleted once two others follow it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use swarmcast_proto::StreamKey;

use super::disk::{Disk, Folder};
use super::input::{self, Cover, Soundness};
use super::replay::first_run_in;
use super::segments::LARGEST_SEGMENT_BYTES;
use super::{segments_in, trim};

/// The newest record tells the next run which epoch to exceed, and the newest segment may be empty.
const SHORT_LOG_SEGMENTS: usize = 2;
/// Room to finish one segment, and for a short log after it.
const RESERVED_SEGMENTS: u64 = SHORT_LOG_SEGMENTS as u64 + 2;

const TRIMMING: &str = "The disk is nearly full, so the log of what was sent is being trimmed \
    where the saved input has the same video.";
const RETAINING: &str = "The recording has reached --retain, so its oldest video is being deleted.";

/// The size and free space of a disk, in bytes.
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

/// A segment's number and length.
type Segment = (u64, u64);

/// The disk of one running origin.
pub struct Space {
    data: PathBuf,
    stream: StreamKey,
    log: Folder,
    input: Folder,
    soundness: Soundness,
    retention_bytes: Option<u64>,
    /// Viewers may play this much of the log again, so retention spares it.
    pub rewind_window: Option<Duration>,
    segment_bytes: u64,
    /// Where this run of the log begins.
    first_own_segment: u64,
    /// While the disk is full: the first segment of the log that is not kept.
    short_from: Option<u64>,
    /// Input could not be saved for want of room, since the disk was last measured.
    has_run_out: bool,
    /// A file with no name, which is let go if another program fills the disk.
    reserve: Option<File>,
    has_had_reserve: bool,
    /// Something has been deleted since the log last found no room.
    has_deleted: bool,
    /// Written since the folder was last held against `--retain`.
    uncounted_bytes: u64,
    said: Vec<&'static str>,
}

impl Space {
    pub fn new(
        data: &Path,
        stream: StreamKey,
        retention_bytes: Option<u64>,
        first_own_segment: u64,
    ) -> Self {
        let total = Capacity::of(data).ok().flatten().map_or(u64::MAX, |it| it.total);
        let share = (total / 64).min(retention_bytes.unwrap_or(u64::MAX) / 16);
        let names = fs::read_dir(segments_in(data)).into_iter().flatten().flatten();
        let mut names = names.map(|entry| entry.file_name());
        Self {
            data: data.into(),
            stream,
            log: Folder::new(&segments_in(data)),
            input: input::segments_of(data),
            soundness: Soundness::default(),
            retention_bytes,
            rewind_window: None,
            segment_bytes: share.min(LARGEST_SEGMENT_BYTES),
            short_from: names.find_map(|it| it.to_str()?.strip_suffix(".short")?.parse().ok()),
            first_own_segment,
            has_run_out: false,
            reserve: None,
            has_had_reserve: false,
            has_deleted: false,
            uncounted_bytes: 0,
            said: Vec::new(),
        }
    }

    /// Small enough that deleting one takes little of a small disk, or of a small `--retain`.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    /// Whether nothing more may be added to the recording.
    pub fn is_full(&self) -> bool {
        self.short_from.is_some()
    }

    /// Input has found no room at all. What we then free ourselves may put the disk just above its
    /// floor, and saving would resume only to stop again.
    pub fn note_no_room(&mut self) {
        self.has_run_out = true;
    }

    /// Deletes what it should, now that so many more bytes are `written`. Returns any news.
    pub fn tidy(&mut self, written: u64) -> Vec<String> {
        let said = self.said.len();
        self.uncounted_bytes += written;
        // A disk that fails at these fails its writers too, who report it.
        if let Some(limit) = self.retention_bytes
            && self.uncounted_bytes >= self.segment_bytes / 2
        {
            self.uncounted_bytes = 0;
            let _ = self.keep_within(limit);
        }
        let _ = self.keep_room();
        self.said[said..].iter().map(|&it| it.into()).collect()
    }

    /// The log has found no room at all. Returns whether it may now have some, which the input's
    /// writer may have made while the log waited for its turn here.
    pub fn make_room(&mut self) -> bool {
        let had_reserve = self.reserve.take().is_some();
        let _ = self.keep_room();
        std::mem::take(&mut self.has_deleted) || had_reserve
    }

    /// `None` if the disk does not say.
    pub fn room(&self) -> Option<Room> {
        let (capacity, log) = (Capacity::of(&self.data).ok()??, self.log.list().ok()?);
        let spare = capacity.free.saturating_sub(capacity.floor());
        let held = || bytes_in(&log) + bytes_in(&self.input.list().unwrap_or_default());
        Some(match self.retention_bytes.filter(|&limit| limit <= spare + held()) {
            Some(limit) if self.input.list().is_ok_and(|it| !it.is_empty()) => {
                Room::Retained(limit - self.log_share(limit, &log) - 2 * self.segment_bytes)
            }
            Some(limit) => Room::Retained(limit - 2 * self.segment_bytes),
            None => {
                let covers = self.whole_covers();
                let is_covered = |it: &&Segment| covers.iter().any(|by| by.log.contains(&it.0));
                Room::Until(spare + bytes_in(all_but_newest(&log).iter().filter(is_covered)))
            }
        })
    }

    /// The log keeps this much of `--retain` though input covers it, so that recent renditions export.
    fn log_share(&self, limit: u64, log: &[Segment]) -> u64 {
        let newest = log.last().and_then(|it| self.log.written_at(it.0));
        let since = newest.zip(self.rewind_window).and_then(|(it, window)| it.checked_sub(window));
        let in_window =
            log.iter().rev().take_while(|it| since.is_some() && self.log.written_at(it.0) >= since);
        (limit / 16 * 7).min(in_window.map(|it| it.1).sum::<u64>().max(128_000_000))
    }

    /// Covered log goes first, down to its share, and then whatever is oldest.
    fn keep_within(&mut self, limit: u64) -> io::Result<()> {
        let (log, input) = (self.log.list()?, self.input.list().unwrap_or_default());
        let needed = bytes_in(&log) + bytes_in(&input) + 2 * self.segment_bytes;
        let mut excess = needed.saturating_sub(limit);
        let log_share = self.log_share(limit, &log);
        let over_share = bytes_in(&log).saturating_sub(log_share);
        excess = excess.saturating_sub(self.trim_covered(excess.min(over_share))?);
        let log = self.log.list()?;
        let mut log_bytes = bytes_in(&log);
        let (mut log, mut input) = (all_but_newest(&log), all_but_newest(&input));
        while excess > 0 {
            let is_logs_turn = log.first().is_some_and(|&(oldest, _)| {
                let is_spared = log_bytes <= log_share && oldest >= self.first_own_segment;
                let is_older =
                    |it: &Segment| self.log.written_at(oldest) <= self.input.written_at(it.0);
                input.first().is_none_or(|it| !is_spared && is_older(it))
            });
            let (folder, segments) = if is_logs_turn {
                (&mut self.log, &mut log)
            } else {
                (&mut self.input, &mut input)
            };
            let Some(&(number, len)) = segments.split_off_first() else { break };
            folder.remove(number)?;
            self.has_deleted = true;
            excess = excess.saturating_sub(len);
            log_bytes -= if is_logs_turn { len } else { 0 };
            self.say(RETAINING);
        }
        let [first_log, first_input] = [log, input].map(|it| it.first().map_or(0, |it| it.0));
        let is_spent = |it: &Cover| it.input.end <= first_input && it.log.end < first_log;
        let mut spent = Cover::all_in(&self.data).into_iter().filter(is_spent);
        spent.try_for_each(|cover| fs::remove_file(cover.path(&self.data)))
    }

    fn keep_room(&mut self) -> io::Result<()> {
        let Some(capacity) = Capacity::of(&self.data)? else { return Ok(()) };
        let floor = capacity.floor();
        let free = capacity.free + self.trim_covered((2 * floor).saturating_sub(capacity.free))?;
        let reserve_bytes = RESERVED_SEGMENTS * self.segment_bytes;
        // Our own reserve and short log must not pass for room that somebody has made.
        let has_room = free >= floor + floor / 4 + reserve_bytes;
        let has_run_out = std::mem::take(&mut self.has_run_out);
        match self.short_from {
            None if free < floor || (has_run_out && !has_room) => {
                let next = self.log.list()?.last().map_or(0, |&(number, _)| number + 1);
                self.short_from = Some(next);
                File::create(self.short_note(next))?;
            }
            Some(from) if has_room => {
                // If it stayed, a later run would delete what is recorded from here on.
                if self.short_note(from).exists() {
                    fs::remove_file(self.short_note(from))?;
                }
                self.log.sync_names()?;
                self.short_from = None;
            }
            Some(from) => {
                let log = self.log.list()?;
                for &(number, _) in all_but_newest(&log).iter().filter(|it| it.0 >= from) {
                    trim::remove(&mut self.log, number)?;
                    self.has_deleted = true;
                }
            }
            None => {}
        }
        // To ask for more than `ulimit -f` allows is fatal.
        let is_allowed = getrlimit(Resource::Fsize).current.is_none_or(|it| it >= reserve_bytes);
        // A run that starts on a nearly full disk needs its reserve most.
        let is_due = has_room || (!self.has_had_reserve && free >= reserve_bytes);
        if is_due && is_allowed && self.reserve.is_none() {
            self.has_had_reserve = true;
            let file = self.reserve.insert(tempfile::tempfile_in(self.log.path())?);
            rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, reserve_bytes)?;
        }
        Ok(())
    }

    /// Deletes about `wanted` bytes of the log that saved input covers, oldest first. Returns how many.
    fn trim_covered(&mut self, wanted: u64) -> io::Result<u64> {
        if wanted == 0 {
            return Ok(0);
        }
        let (log, covers, mut freed) = (self.log.list()?, self.whole_covers(), 0);
        for (nth, &(number, len)) in all_but_newest(&log).iter().enumerate() {
            // Numbers are used again if the log is deleted by hand, so the run must match too.
            let cover = (covers.iter().filter(|it| it.log.contains(&number)))
                .find(|it| first_run_in(&self.log, number, &self.stream) == Some(it.run));
            if cover.is_some_and(|it| self.can_stand_in(it, number, log[nth + 1].0)) {
                match freed == bytes_in(&log[..nth]) {
                    true => self.log.remove(number)?,
                    false => trim::remove(&mut self.log, number)?,
                }
                freed += len;
                self.has_deleted = true;
            }
            if freed >= wanted {
                break;
            }
        }
        if freed > 0 && self.retention_bytes.is_none() {
            self.say(TRIMMING);
        }
        Ok(freed)
    }

    /// Whether the input from which the log's segment `number` was made is undamaged. That
    /// segment is taken to have lasted as long as the `next`, since the one before may be gone.
    fn can_stand_in(&mut self, cover: &Cover, number: u64, next: u64) -> bool {
        let [Some(end), Some(next_end)] = [number, next].map(|it| self.log.written_at(it)) else {
            return false;
        };
        let start = end - next_end.duration_since(end).unwrap_or_default();
        self.soundness.holds(&self.input, cover.input.clone(), start..=end)
    }

    /// Those whose input is all still here, but for what `--retain` has taken from its beginning.
    fn whole_covers(&self) -> Vec<Cover> {
        let input = self.input.list().unwrap_or_default();
        let retained_from = self.retention_bytes.and(input.first()).map_or(0, |it| it.0);
        let is_here = |number| {
            input.binary_search_by_key(&number, |it| it.0).is_ok_and(|nth| input[nth].1 > 0)
        };
        let mut covers = Cover::all_in(&self.data);
        covers.retain(|it| (it.input.start.max(retained_from)..it.input.end).all(is_here));
        covers.retain(|it| it.input.end > retained_from);
        covers
    }

    /// Tells the next run that the log is short from this segment on.
    fn short_note(&self, segment: u64) -> PathBuf {
        self.log.path_of(segment).with_extension("short")
    }

    fn say(&mut self, news: &'static str) {
        if !self.said.contains(&news) {
            self.said.push(news);
        }
    }
}

fn all_but_newest(segments: &[Segment]) -> &[Segment] {
    &segments[..segments.len().saturating_sub(SHORT_LOG_SEGMENTS)]
}

fn bytes_in<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> u64 {
    segments.into_iter().map(|&(_, len)| len).sum()
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn retention_leaves_the_log_room_for_the_window_that_can_be_rewound() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(segments_in(data.path())).unwrap();
        let mut space = Space::new(data.path(), StreamKey([0; 32]), None, 0);
        // A gigabyte for each of ten hours.
        let log = Vec::from_iter((0..10).map(|hour| {
            let written = SystemTime::UNIX_EPOCH + Duration::from_secs(3_600 * (100 + hour));
            File::create(space.log.path_of(hour)).unwrap().set_modified(written).unwrap();
            (hour, 1_000_000_000)
        }));
        assert_eq!(space.log_share(16_000_000_000, &log), 128_000_000);
        space.rewind_window = Some(Duration::from_secs(9_000));
        assert_eq!(space.log_share(16_000_000_000, &log), 3_000_000_000);
        assert_eq!(space.log_share(1_600_000_000, &log), 700_000_000);
    }
}
