//! One child process, from the orchestrator's side.

use std::io::{self, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::Sender;
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, Signal, kill_process};

use super::message::{self, Notification, WorkerCommand, WorkerSetup};
use super::worker;

/// A notification from the process with this serial number; `None` once it has ended.
pub type InboxItem = (usize, Option<Notification>);

/// Dropping it kills the process, and returns once all that it wrote is in the inbox.
pub struct Process {
    child: Child,
    commands: ChildStdin,
    reader: Option<JoinHandle<()>>,
}

impl Process {
    pub fn spawn(serial: usize, setup: &WorkerSetup, inbox: Sender<InboxItem>) -> io::Result<Self> {
        // In a group of its own it does not hear the terminal's Ctrl-C, which is the orchestrator's.
        // That path starts this very program even after a new build has replaced its file.
        let mut child = Command::new("/proc/self/exe")
            .arg0("swarmcast-lab")
            .arg(worker::COMMAND)
            .env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin")
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (commands, notifications) =
            child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let mut process = Self { child, commands, reader: None };
        process.reader = Some(thread::Builder::new().spawn(move || {
            let notifications =
                message::read(BufReader::new(notifications)).map(Some).chain([None]);
            let _ = notifications
                .into_iter()
                .try_for_each(|notification| inbox.send((serial, notification)).map_err(drop));
        })?);
        message::write(&mut process.commands, setup)?;
        Ok(process)
    }

    /// A process that has ended takes none. Its notifications say whether it was meant to end.
    pub fn command(&mut self, command: WorkerCommand) -> io::Result<()> {
        match message::write(&mut self.commands, &command) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            outcome => outcome,
        }
    }

    /// Waits for it to end by itself. It must not be signalled afterwards.
    pub fn wait(&mut self) -> io::Result<()> {
        self.child.wait().map(drop)
    }

    /// The id cannot have passed to a stranger, because the child is only reaped when dropped.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        let _ = self.reader.take().map(JoinHandle::join);
    }
}
