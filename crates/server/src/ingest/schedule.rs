//! When each input file went on air, kept on disk so that a restart does not play it again. See journals 1022 and 1790.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use swarmcast_proto::{Instant, TimeDelta};

use crate::clock;
use crate::durable::{self, Readers};

/// The position on disk is this far ahead when it is written, and is renewed in half that time. A reboot takes longer.
const LEAD: TimeDelta = TimeDelta::secs(10);
/// Stands for the number of an input, for files of subtitles that go with live video.
pub const SUBTITLES: usize = usize::MAX;
/// Those begin again after this long off air, and so does a film that was stopped on purpose. Nothing else
/// tells a restart from another broadcast.
const LONGEST_OUTAGE: TimeDelta = TimeDelta::secs(300);

/// Ends the line of a file that was stopped on purpose.
const STOPPED: &str = "stopped";

/// When a file began, by two clocks, since the wall clock may be set back.
#[derive(Clone)]
struct Start {
    unix_ms: i64,
    uptime_ms: i64,
    boot: String,
    /// Nothing beyond this much of it has been played. That holds whatever becomes of both clocks.
    limit_ms: i64,
    /// The origin was stopped, and did not crash.
    is_stopped: bool,
}

impl Start {
    fn at(date: Instant) -> Self {
        let unix_ms = clock::wall_at(date).as_millis() as i64;
        Self {
            unix_ms,
            uptime_ms: (date - Instant::ZERO).as_millis(),
            boot: clock::boot_id(),
            limit_ms: 0,
            is_stopped: false,
        }
    }

    fn parse(text: &str) -> Option<Self> {
        // Release 0.5 wrote no limit.
        let fields = Vec::from_iter(text.split(',').chain(["0"]));
        let [unix_ms, uptime_ms, boot, limit_ms, ..] = fields[..] else { return None };
        Some(Self {
            unix_ms: unix_ms.parse().ok()?,
            uptime_ms: uptime_ms.parse().ok()?,
            boot: boot.into(),
            limit_ms: limit_ms.parse().ok()?,
            is_stopped: fields.get(4) == Some(&STOPPED),
        })
    }

    fn elapsed(&self) -> TimeDelta {
        let now = Self::at(clock::now());
        let is_same_boot = !self.boot.is_empty() && self.boot == now.boot;
        let by_uptime =
            if is_same_boot { now.uptime_ms.saturating_sub(self.uptime_ms) } else { self.limit_ms };
        TimeDelta::millis(by_uptime.max(now.unix_ms.saturating_sub(self.unix_ms)).max(0))
    }

    /// Whether it has been off air for too long to be the same broadcast.
    fn is_long_past(&self) -> bool {
        self.elapsed() - TimeDelta::millis(self.limit_ms) >= LONGEST_OUTAGE
    }

    /// The same moment by the clocks as they now stand.
    fn restated(&self) -> Self {
        Self::at(clock::now() - self.elapsed())
    }
}

/// On disk it has a line for each file: its length, when it was last changed, and when it began.
#[derive(Default)]
pub struct Schedule {
    /// `None` if nothing is kept.
    path: Option<PathBuf>,
    /// What an earlier run left: when each file began, by its identity.
    earlier: BTreeMap<String, Start>,
    /// By the number of its input: each file's identity, and when it began if it has.
    files: BTreeMap<usize, (String, Option<Start>)>,
    has_ended: bool,
    /// The write that may be under way.
    saving: Option<JoinHandle<io::Result<()>>>,
}

impl Schedule {
    pub fn open(path: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text?,
        };
        let entry = |line: &str| {
            let (identity, began) = line.rsplit_once(' ')?;
            Some((identity.to_owned(), Start::parse(began)?))
        };
        let earlier = text.lines().map(entry).collect::<Option<BTreeMap<_, _>>>();
        let mut earlier = earlier.ok_or_else(|| io::Error::other("it is damaged"))?;
        earlier.retain(|_, it| !(it.is_stopped && it.is_long_past()));
        Ok(Self {
            path: Some(path.into()),
            earlier,
            files: BTreeMap::new(),
            has_ended: false,
            saving: None,
        })
    }

    /// Renditions must show the same moment, so a new one among these `files` joins those that resume.
    pub fn keep_in_step(&mut self, files: &[Metadata]) {
        if let Some(began) = files.iter().find_map(|it| self.earlier.get(&identity(it))).cloned() {
            for file in files {
                self.earlier.entry(identity(file)).or_insert(began.clone());
            }
        }
    }

    pub fn path(&self) -> Option<&Path> {
        self.path.as_deref()
    }

    /// Notes that `input` is this `file`. Returns how far in its schedule has got.
    pub fn add(&mut self, input: usize, file: &Metadata) -> TimeDelta {
        let identity = identity(file);
        let began = self.earlier.get(&identity).map(Start::restated);
        let position = began.as_ref().map_or(TimeDelta::ZERO, Start::elapsed);
        self.files.insert(input, (identity, began));
        position
    }

    /// Notes a `file` of subtitles for live video. Returns how far in it is, if a broadcast was cut short just now.
    pub fn add_subtitles(&mut self, file: &Metadata) -> TimeDelta {
        self.earlier.retain(|_, it| !it.is_long_past());
        // The limit is ahead of the truth, and a cue that is early is as wrong as one that is late.
        // So it counts only if the wall clock has fallen behind what had surely been played.
        if let Some(began) = self.earlier.get_mut(&identity(file)) {
            let by_wall = Start::at(clock::now()).unix_ms.saturating_sub(began.unix_ms);
            if by_wall.saturating_add(LEAD.as_millis()) >= began.limit_ms {
                began.limit_ms = 0;
            }
        }
        self.add(SUBTITLES, file)
    }

    /// Call it before any of an `input` is broadcast, with the `date` of that part.
    pub fn on_air(&mut self, input: usize, date: Instant) -> io::Result<()> {
        let Some((_, began)) = self.files.get_mut(&input) else { return Ok(()) };
        let is_new = began.is_none();
        let began = began.get_or_insert_with(|| Start::at(date));
        let left =
            TimeDelta::millis(began.uptime_ms + began.limit_ms) - (clock::now() - Instant::ZERO);
        if is_new && input != SUBTITLES {
            return self.save();
        } else if left < LEAD / 2 && self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            // Only a wrong clock would make its failure matter, so that does not stop a broadcast.
            self.start_saving();
        }
        Ok(())
    }

    /// Every file is now played as if it had gone on air at `date`.
    pub fn move_to(&mut self, date: Instant) -> io::Result<()> {
        self.files.values_mut().for_each(|(_, began)| *began = Some(Start::at(date)));
        self.save()
    }

    fn save(&mut self) -> io::Result<()> {
        self.start_saving();
        self.finish_saving()
    }

    fn start_saving(&mut self) {
        let _ = self.finish_saving();
        let mut text = String::new();
        for (identity, began) in self.files.values_mut() {
            if let Some(Start { unix_ms, uptime_ms, boot, limit_ms, is_stopped }) = began {
                *limit_ms = (clock::now() + LEAD - Instant::ZERO).as_millis() - *uptime_ms;
                text += &format!("{identity} {unix_ms},{uptime_ms},{boot},{limit_ms}");
                text += &if *is_stopped { format!(",{STOPPED}\n") } else { "\n".into() };
            }
        }
        let write =
            |path: PathBuf| move || durable::replace(&path, text.as_bytes(), Readers::Anyone);
        self.saving = self.path.clone().map(write).map(thread::spawn);
    }

    fn finish_saving(&mut self) -> io::Result<()> {
        self.saving.take().map_or(Ok(()), |it| it.join().expect("writing a file does not panic"))
    }

    /// The operator has stopped the origin. If that is for long, it was a rehearsal.
    pub fn stop(&mut self) -> io::Result<()> {
        let mut begun = self.files.values_mut().filter_map(|(_, began)| began.as_mut()).peekable();
        if begun.peek().is_none() {
            return Ok(());
        }
        begun.for_each(|it| it.is_stopped = true);
        self.save()
    }

    /// Every input has ended. Once this is dropped, the next run is a new broadcast. An origin that
    /// is killed before then comes back to the end of its files, and does not play them again.
    pub fn end(&mut self) {
        self.has_ended = true;
    }
}

impl Drop for Schedule {
    fn drop(&mut self) {
        let _ = self.finish_saving();
        if let Some(path) = self.path.as_ref().filter(|_| self.has_ended && !self.files.is_empty())
            && let Err(error) = fs::remove_file(path)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!("Delete {} before playing the same file again: {error}", path.display());
        }
    }
}

fn identity(file: &Metadata) -> String {
    format!("{} {}.{:09}", file.len(), file.mtime(), file.mtime_nsec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_wall_clock_that_was_set_back_repeats_nothing() {
        let mut start = Start::at(clock::now() - TimeDelta::secs(601));
        start.unix_ms += 3_600_000;
        assert_eq!(start.elapsed().as_millis() / 60_000, 10);
    }

    #[test]
    fn subtitles_go_on_in_time_after_a_quick_reboot_unless_the_clock_has_gone_back() {
        let file = tempfile::tempfile().unwrap().metadata().unwrap();
        let position_s = |set_back_ms: i64| {
            let mut start = Start::at(clock::now() - TimeDelta::secs(60));
            (start.boot, start.limit_ms) = ("another".into(), 67_000);
            start.unix_ms += set_back_ms;
            let mut schedule = Schedule::default();
            schedule.earlier.insert(identity(&file), start);
            (schedule.add_subtitles(&file).as_millis() + 500) / 1_000
        };
        assert_eq!([0, 3_600_000].map(position_s), [60, 67]);
    }

    #[test]
    fn a_rendition_that_is_added_at_a_restart_begins_where_the_others_are() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["added", "old"].map(|name| {
            fs::write(folder.path().join(name), name).unwrap();
            folder.path().join(name).metadata().unwrap()
        });
        let open = || Schedule::open(&folder.path().join("schedule")).unwrap();
        let mut first = open();
        first.add(0, &files[1]);
        first.on_air(0, clock::now() - TimeDelta::secs(7_201)).unwrap();
        for (count, hours) in [(2, 2), (1, 0)] {
            let mut next = open();
            next.keep_in_step(&files[..count]);
            assert_eq!(next.add(0, &files[0]).as_millis() / 3_600_000, hours);
        }
    }

    #[test]
    fn a_file_is_resumed_only_if_it_has_been_on_air_is_unchanged_and_has_not_ended() {
        let folder = tempfile::tempdir().unwrap();
        let [path, film] = ["schedule", "film"].map(|it| folder.path().join(it));
        let start = || {
            let mut schedule = Schedule::open(&path).unwrap();
            (schedule.add(0, &film.metadata().unwrap()).as_millis() / 3_600_000, schedule)
        };
        let two_hours_ago = clock::now() - TimeDelta::secs(7_201);
        fs::write(&film, "one").unwrap();
        assert_eq!([start().0, start().0], [0, 0]);
        start().1.on_air(0, two_hours_ago).unwrap();
        start().1.on_air(0, clock::now()).unwrap();
        assert_eq!(start().0, 2);

        fs::write(&film, "another").unwrap();
        assert_eq!(start().0, 0);
        start().1.on_air(0, two_hours_ago).unwrap();
        let mut killed = std::mem::ManuallyDrop::new(start().1);
        killed.end();
        assert_eq!(start().0, 2);
        start().1.end();
        assert_eq!(start().0, 0);

        fs::write(&path, "nonsense").unwrap();
        assert!(Schedule::open(&path).is_err());
    }

    /// One that has been on air for 10 minutes, with its line as `change` leaves that, and the file.
    fn reopened(input: usize, change: impl Fn(&mut Start)) -> (Schedule, Metadata) {
        let folder = tempfile::tempdir().unwrap();
        let (path, file) = (folder.path().join("schedule"), folder.path().metadata().unwrap());
        let mut first = Schedule::open(&path).unwrap();
        first.add(input, &file);
        first.on_air(input, clock::now()).unwrap();
        first.finish_saving().unwrap();
        let began = first.files.get_mut(&input).unwrap().1.as_mut().unwrap();
        (began.unix_ms, began.uptime_ms) = (began.unix_ms - 601_000, began.uptime_ms - 601_000);
        first.on_air(input, clock::now()).unwrap();
        drop(first);
        let mut next = Schedule::open(&path).unwrap();
        next.earlier.values_mut().for_each(change);
        (next, file)
    }

    #[test]
    fn a_reboot_with_the_clock_set_back_repeats_nothing() {
        let reboot =
            |it: &mut Start| (it.unix_ms, it.boot) = (it.unix_ms + 3_600_000, "other".into());
        let (mut schedule, film) = reopened(0, reboot);
        assert_eq!(schedule.add(0, &film).as_millis() / 60_000, 10);
    }

    #[test]
    fn subtitles_for_live_video_go_on_after_a_restart_and_begin_again_an_hour_later() {
        for (outage_ms, minutes) in [(60_000, 11), (3_600_000, 0)] {
            let (mut schedule, cues) = reopened(SUBTITLES, |it| it.unix_ms -= outage_ms);
            assert_eq!(schedule.add_subtitles(&cues).as_millis() / 60_000, minutes);
        }
    }

    #[test]
    fn a_line_of_release_0_5_is_read() {
        assert_eq!(Start::parse("7,5,boot").map(|it| (it.unix_ms, it.limit_ms)), Some((7, 0)));
    }

    #[test]
    fn a_film_that_was_stopped_long_ago_begins_again_and_one_that_crashed_goes_on() {
        let minutes = |is_stopped: bool, outage_min: i64| {
            let folder = tempfile::tempdir().unwrap();
            let (path, film) = (folder.path().join("schedule"), folder.path().metadata().unwrap());
            let mut first = Schedule::open(&path).unwrap();
            first.add(0, &film);
            first.on_air(0, clock::now() - TimeDelta::secs(61)).unwrap();
            first.files.get_mut(&0).unwrap().1.as_mut().unwrap().unix_ms -= 60_000 * outage_min;
            if is_stopped { first.stop() } else { first.save() }.unwrap();
            Schedule::open(&path).unwrap().add(0, &film).as_millis() / 60_000
        };
        assert_eq!([minutes(true, 4), minutes(true, 20), minutes(false, 20)], [5, 0, 21]);
    }
}
