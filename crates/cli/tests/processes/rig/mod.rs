//! A broadcast made of real processes, all of which end with the test.

#[cfg(target_os = "linux")]
mod display;
mod encoder;
mod footage;
#[cfg(target_os = "linux")]
pub mod internet;
mod logs;
#[cfg(target_os = "linux")]
pub mod pebble;
mod process;
#[cfg(target_os = "linux")]
mod sound_card;
mod viewer;

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

#[cfg(target_os = "linux")]
pub use display::{Display, FRAMES_PER_S, NumberedClip};
pub use encoder::{Encoder, assert_decodes, clip, ffmpeg, other_clip, recent_ffmpeg};
pub use footage::{Footage, Screen, sound_in};
pub use process::{Process, swarmcast};
use tempfile::TempDir;
pub use viewer::Viewer;

const PATIENCE: Duration = Duration::from_secs(90);

/// Polls until `condition` holds, and fails the test if it never does.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Live video cannot be slowed to suit a small machine, so there the swarms take turns.
pub fn take_turn() -> Option<MutexGuard<'static, ()>> {
    static TURN: Mutex<()> = Mutex::new(());
    let small = thread::available_parallelism().map_or(true, |cores| cores.get() < 8);
    small.then(|| TURN.lock().unwrap_or_else(PoisonError::into_inner))
}

/// An address that nothing else takes, even while the test has it closed.
///
/// Its port is below those that the system hands out, and its host is this process's own.
pub fn own_address() -> SocketAddr {
    static PORT: AtomicU16 = AtomicU16::new(20_000);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = if cfg!(target_os = "linux") { [127, high, low, 200] } else { [127, 0, 0, 1] };
    (host, PORT.fetch_add(1, Ordering::Relaxed)).into()
}

/// A scratch folder, in which every process runs. The origin's data folder is `data`.
pub struct Rig(TempDir);

impl Rig {
    pub fn new() -> Self {
        // On a fresh machine this takes most of a minute, for which no process must be left waiting.
        encoder::programme();
        #[cfg(target_os = "linux")]
        NumberedClip::encode_ahead();
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// `swarmcast` with these space-separated arguments.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = swarmcast();
        command.args(arguments.split_whitespace()).current_dir(self.0.path());
        command
    }

    pub fn spawn(&self, arguments: &str) -> Process {
        Process::spawn(self.command(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()))
    }

    /// An origin that has written its link and waits for input.
    pub fn origin(&self, flags: &str) -> Process {
        let origin = self.spawn(&format!("origin --data data --input - {flags}"));
        origin.wait_to_say("Watch with");
        origin
    }

    pub fn link(&self) -> String {
        fs::read_to_string(self.path("data/link")).unwrap().trim_end().to_owned()
    }

    /// The origin's `IP:PORT`.
    pub fn address(&self) -> String {
        self.link().split(['@', ',']).nth(1).unwrap().to_owned()
    }

    /// Viewers whose output is kept in files.
    pub fn viewers(&self, count: usize) -> Vec<Viewer> {
        (0..count).map(|_| Viewer::recording(&self.link(), "")).collect()
    }

    /// The hash of each generation in the log, by number. The log must be sound.
    pub fn logged(&self) -> BTreeMap<String, String> {
        let listing = String::from_utf8(self.output_of("verify data --list")).unwrap();
        let rows = listing.lines().map(|line| line.split(' ').collect::<Vec<_>>());
        rows.filter(|row| row.len() == 3).map(|row| (row[0].into(), row[1].into())).collect()
    }

    /// The standard output of a command that must succeed.
    pub fn output_of(&self, arguments: &str) -> Vec<u8> {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    /// The files of the log, oldest first.
    pub fn segments(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path("data/log")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("--- The test's files are kept in {}", self.0.path().display());
        }
    }
}

/// Waits until each viewer has played `count` more generations.
#[track_caller]
pub fn watch_on(viewers: &[Viewer], count: usize) {
    let goals: Vec<_> = viewers.iter().map(|viewer| viewer.played().len() + count).collect();
    for (viewer, goal) in viewers.iter().zip(goals) {
        wait_until("every viewer has played on", || viewer.played().len() >= goal);
    }
}
