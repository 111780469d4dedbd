//! One child process, from the conductor's side.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::Sender;
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, Signal, kill_process};

use super::message::{self, Brief, Note, Order};
use super::stage;

/// A note from the process with this serial number; `None` once it has ended.
pub type Mail = (usize, Option<Note>);

/// Dropping it kills the process, and returns once all that it wrote is in the mail.
pub struct Process {
    child: Child,
    orders: ChildStdin,
    reader: Option<JoinHandle<()>>,
}

impl Process {
    pub fn spawn(serial: usize, brief: &Brief, mail: Sender<Mail>) -> io::Result<Self> {
        // In a group of its own it does not hear the terminal's Ctrl-C, which is the conductor's.
        let mut child = Command::new(own_program()?)
            .arg0("swarmcast-lab")
            .arg(stage::COMMAND)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (orders, notes) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let mut process = Self { child, orders, reader: None };
        process.reader = Some(thread::Builder::new().spawn(move || {
            let notes = message::read(notes).map(Some).chain([None]);
            let _ = notes.into_iter().try_for_each(|note| mail.send((serial, note)));
        })?);
        message::write(&mut process.orders, brief)?;
        Ok(process)
    }

    pub fn order(&mut self, order: Order) -> io::Result<()> {
        message::write(&mut self.orders, &order)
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

/// Linux can start this very program even after a new build has replaced its file.
fn own_program() -> io::Result<std::path::PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}
