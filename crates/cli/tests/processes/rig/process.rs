//! A child process that cannot outlive its test, and whose last words explain a failure.

use std::fs;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use super::wait_until;

pub fn swarmcast() -> Command {
    Command::new(env!("CARGO_BIN_EXE_swarmcast"))
}

pub struct Process {
    pub child: Child,
    stderr: NamedTempFile,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        let stderr = NamedTempFile::new().unwrap();
        let child = command.stderr(stderr.reopen().unwrap()).spawn();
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
        if std::thread::panicking() {
            eprintln!("--- process {}\n{}", self.child.id(), self.said());
        }
    }
}
