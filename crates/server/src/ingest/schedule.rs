//! When each input file went on air, kept on disk so that a restart does not play it again. See journal 1022.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use swarmcast_proto::{Instant, TimeDelta};

use crate::clock;

/// On disk it has a line for each file: its length, when it was last changed, and when it began.
#[derive(Default)]
pub struct Schedule {
    /// `None` if nothing is kept.
    path: Option<PathBuf>,
    /// What an earlier run left: when each file began, in Unix milliseconds, by its identity.
    earlier: BTreeMap<String, u64>,
    /// By the number of its input: each file's identity, and when it began if it has.
    files: BTreeMap<usize, (String, Option<u64>)>,
}

impl Schedule {
    pub fn open(path: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text?,
        };
        let entry = |line: &str| {
            let (identity, began) = line.rsplit_once(' ')?;
            Some((identity.to_owned(), began.parse().ok()?))
        };
        let earlier = text.lines().map(entry).collect::<Option<_>>();
        let earlier = earlier.ok_or_else(|| io::Error::other("it is damaged"))?;
        Ok(Self { path: Some(path.into()), earlier, files: BTreeMap::new() })
    }

    /// Renditions must show the same moment, so a new one among these `files` joins those that resume.
    pub fn keep_in_step(&mut self, files: &[Metadata]) {
        if let Some(&began) = files.iter().find_map(|it| self.earlier.get(&identity(it))) {
            for file in files {
                self.earlier.entry(identity(file)).or_insert(began);
            }
        }
    }

    pub fn path(&self) -> Option<&Path> {
        self.path.as_deref()
    }

    /// Notes that `input` is this `file`. Returns how far in its schedule has got.
    pub fn add(&mut self, input: usize, file: &Metadata) -> TimeDelta {
        let identity = identity(file);
        let began = self.earlier.get(&identity).copied();
        self.files.insert(input, (identity, began));
        let since_ms = began.map_or(0, |it| (clock::wall().as_millis() as u64).saturating_sub(it));
        TimeDelta::millis(since_ms as i64)
    }

    /// Call it before any of an `input` is broadcast, with the `date` of that part.
    pub fn on_air(&mut self, input: usize, date: Instant) -> io::Result<()> {
        let (Some(path), Some((_, began @ None))) = (&self.path, self.files.get_mut(&input)) else {
            return Ok(());
        };
        *began = Some(clock::wall_at(date).as_millis() as u64);
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        for (identity, began) in self.files.values() {
            began.iter().try_for_each(|began| writeln!(file, "{identity} {began}"))?;
        }
        file.sync_all()?;
        fs::rename(draft, path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }

    /// Every input has ended, so the next run is a new broadcast.
    pub fn end(&self) -> io::Result<()> {
        match self.path.as_ref().filter(|_| !self.files.is_empty()).map(fs::remove_file) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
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
        start().1.end().unwrap();
        assert_eq!(start().0, 0);

        fs::write(&path, "nonsense").unwrap();
        assert!(Schedule::open(&path).is_err());
    }
}
