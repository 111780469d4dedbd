//! A child process that cannot outlive its test, and whose last words explain a failure.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};

use super::logs::Log;
use super::wait_until;

pub fn swarmcast() -> Command {
    Command::new(env!("CARGO_BIN_EXE_swarmcast"))
}

/// The first words of a command, as a name for a file: `swarmcast-origin`, say.
fn describe(command: &Command) -> String {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let words = words.filter_map(|word| Path::new(word).file_name()?.to_str());
    let is_name =
        |word: &&str| word.starts_with(|first: char| first.is_ascii_lowercase()) && word.len() < 20;
    words.filter(is_name).take(3).collect::<Vec<_>>().join("-")
}

pub struct Process {
    pub child: Child,
    stderr: Log,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        let (stderr, file) = Log::create(&describe(command));
        let child = command.stderr(file).spawn();
        let missing = |error| panic!("cannot run {command:?}: {error}; `make test` installs it");
        Self { child: child.unwrap_or_else(missing), stderr }
    }

    /// Its standard error so far.
    pub fn said(&self) -> String {
        fs::read_to_string(self.stderr.path()).unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_to_say(&self, text: &str) {
        wait_until(&format!("it says {text:?}"), || self.said().contains(text));
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn exit(&mut self) -> ExitStatus {
        wait_until("it exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    #[track_caller]
    pub fn succeeds(&mut self) {
        assert_eq!(self.exit().code(), Some(0));
    }

    /// It must exit by itself, and end with its only error, in one line that holds `remedy`.
    #[track_caller]
    pub fn fails_with(&mut self, remedy: &str) {
        assert!(matches!(self.exit().code(), Some(1 | 2)));
        let said = self.said();
        let error: Vec<_> = said.lines().skip_while(|line| !line.starts_with("error: ")).collect();
        assert!(matches!(error[..], [line] if line.contains(remedy)), "no {remedy:?} in {said:?}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
