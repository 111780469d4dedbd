//! The clock of the run that is on air, kept for the next run on this machine. See journal 1362.
//!
//! It is of use only until the machine restarts, so it is never synced. Without it viewers ask for the time.

use std::path::{Path, PathBuf};
use std::{fs, thread};

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Generation, Instant, Origin, RunClock};

use crate::clock;

const FILE: &str = "clock";
/// Two readings of one clock's lead differ by less than this.
const LEAD_TOLERANCE_MS: u64 = 5;

/// What tells one monotonic clock from another.
#[derive(Serialize, Deserialize)]
struct MachineClock {
    boot: String,
    /// How far the wall clock is ahead of it. Containers share a boot, but may each have an offset.
    wall_lead_ms: i64,
}

impl MachineClock {
    fn read() -> Self {
        Self {
            boot: clock::boot_id(),
            wall_lead_ms: clock::wall_at(Instant::ZERO).as_millis() as i64,
        }
    }

    fn is_same_as(&self, other: &Self) -> bool {
        !self.boot.is_empty()
            && self.boot == other.boot
            && self.wall_lead_ms.abs_diff(other.wall_lead_ms) <= LEAD_TOLERANCE_MS
    }
}

/// On disk it is a hash, and then JSON.
pub struct ClockFile {
    path: PathBuf,
    saved: Option<RunClock>,
    writer: Option<thread::JoinHandle<()>>,
}

impl ClockFile {
    /// Ties a new `origin` to the last run in its data `folder`, if that had the same clock, and gives it
    /// the `recent` end of its log.
    pub fn open(folder: &Path, origin: &mut Origin, recent: &[Generation]) -> Self {
        let path = folder.join(FILE);
        let earlier = fs::read_to_string(&path).ok().and_then(|it| parse(&it));
        if !earlier.is_some_and(|it| origin.resume(clock::now(), it, recent)) {
            earlier.into_iter().for_each(|it| origin.follow_run(it));
            origin.recall(recent);
        }
        Self { path, saved: None, writer: None }
    }

    /// Saves any change, on a thread, since a disk can stall.
    pub(super) fn update(&mut self, origin: &Origin, is_resent: bool) {
        let mut run = origin.run_clock();
        run.is_resent = is_resent;
        if origin.objects().oldest(0).is_some()
            && self.writer.as_ref().is_none_or(thread::JoinHandle::is_finished)
            && self.saved.replace(run) != Some(run)
        {
            let path = self.path.clone();
            self.writer = Some(thread::spawn(move || {
                let new = path.with_extension("new");
                let text = text_of(&MachineClock::read(), run);
                // One that is out of date would lead on leases that it does not count.
                if fs::write(&new, text).and_then(|()| fs::rename(&new, &path)).is_err() {
                    _ = fs::remove_file(path);
                }
            }));
        }
    }
}

fn text_of(machine: &MachineClock, run: RunClock) -> String {
    let json = serde_json::to_string(&(machine, run)).expect("it has only numbers and text");
    format!("{} {json}", blake3::hash(json.as_bytes()))
}

/// `None` if it is damaged, or of another clock than this machine's.
fn parse(text: &str) -> Option<RunClock> {
    let (hash, json) = text.split_once(' ')?;
    let (machine, run) = serde_json::from_str(json).ok()?;
    (*blake3::hash(json.as_bytes()).to_hex() == *hash && MachineClock::read().is_same_as(&machine))
        .then_some(run)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples;

    #[test]
    fn only_a_whole_file_of_this_machines_present_clock_is_believed() {
        let (run, ours) = (samples::origin_with("K").run_clock(), MachineClock::read);
        let text = text_of(&ours(), run);
        assert_eq!(parse(&text), Some(run));
        assert_eq!(parse(&text.replace("\"began_us\":0", "\"began_us\":9")), None);
        let rebooted = MachineClock { boot: "another".into(), ..ours() };
        let shifted = MachineClock { wall_lead_ms: ours().wall_lead_ms + 1_000, ..ours() };
        assert_eq!([rebooted, shifted].map(|it| parse(&text_of(&it, run))), [None; 2]);
    }
}
