//! The processes of a run, and how an operation reaches it.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use rustix::process::Signal;

use super::RunError;
use super::load::{Cost, Usage};
use super::message::{Notification, Operation, WorkerCommand, WorkerSetup};
use super::packs::Packs;
use super::process::{InboxItem, Process};
use crate::network::HostId;

/// Dropping it kills every process.
pub struct ProcessGroup {
    setup: WorkerSetup,
    packs: Packs,
    /// By the first of their hosts.
    members: BTreeMap<HostId, Member>,
    /// For every process that was ever started, by serial number.
    accounts: Vec<Account>,
    peak_resident_bytes: u64,
    resident_bytes: u64,
    post: Sender<InboxItem>,
    inbox: Receiver<InboxItem>,
}

struct Member {
    process: Process,
    serial: usize,
    is_stopped: bool,
}

struct Account {
    first_host: HostId,
    usage: Usage,
    may_end: bool,
    has_ended: bool,
}

impl ProcessGroup {
    pub fn new(setup: WorkerSetup) -> Self {
        let (post, inbox) = mpsc::channel();
        Self {
            packs: setup.directory.packs,
            setup,
            members: BTreeMap::new(),
            accounts: Vec::new(),
            peak_resident_bytes: 0,
            resident_bytes: 0,
            post,
            inbox,
        }
    }

    /// Does it with a signal if the host has a process to itself and a signal can do it.
    /// A crashed server is gone, and all its notifications are in the inbox, when this returns.
    pub fn carry_out(&mut self, host: HostId, operation: Operation) -> io::Result<()> {
        let (first, is_server) = (self.packs.first_with(host), !self.packs.is_viewer(host));
        let is_alone = is_server || self.packs.size == 1;
        if matches!(operation, Operation::Start(_))
            && (is_alone || !self.members.contains_key(&first))
        {
            self.spawn(first)?;
        }
        // A throttle can end while its host has no program.
        let Some(member) = self.members.get_mut(&first) else { return Ok(()) };
        let may_end = &mut self.accounts[member.serial].may_end;
        let command = WorkerCommand { host: host.0, operation };
        match operation {
            _ if *may_end => Ok(()),
            Operation::Crash if is_server => {
                *may_end = true;
                member.process.command(command)?;
                member.process.wait()?;
                self.members.remove(&first);
                Ok(())
            }
            _ if is_server => member.process.command(command),
            // Waiting for each to die would spread a mass crash over a noticeable time.
            Operation::Leave | Operation::Crash if is_alone => {
                *may_end = true;
                member.process.signal(if matches!(operation, Operation::Leave) {
                    Signal::TERM
                } else {
                    Signal::KILL
                })
            }
            Operation::Pause | Operation::Resume if is_alone => {
                member.is_stopped = matches!(operation, Operation::Pause);
                member.process.signal(if member.is_stopped { Signal::STOP } else { Signal::CONT })
            }
            _ => member.process.command(command),
        }
    }

    fn spawn(&mut self, first_host: HostId) -> io::Result<()> {
        // A predecessor that has not quite gone would hold on to the host's socket.
        self.members.remove(&first_host);
        let (serial, usage) = (self.accounts.len(), Usage::default());
        self.accounts.push(Account { first_host, usage, may_end: false, has_ended: false });
        let process = Process::spawn(serial, &self.setup, self.post.clone())?;
        self.members.insert(first_host, Member { process, serial, is_stopped: false });
        Ok(())
    }

    /// The next notification that has come, if any.
    pub fn next_notification(&mut self) -> Result<Option<Notification>, RunError> {
        while let Ok((serial, notification)) = self.inbox.try_recv() {
            let account = &mut self.accounts[serial];
            match notification {
                Some(Notification::Usage(usage)) => self.account_for(serial, usage),
                Some(Notification::Done) => account.may_end = true,
                Some(notification) => return Ok(Some(notification)),
                None if account.may_end => {
                    account.has_ended = true;
                    let usage = Usage { resident_bytes: 0, ..account.usage };
                    self.account_for(serial, usage);
                    self.members.retain(|_, member| member.serial != serial);
                }
                None => return Err(RunError::NodeFailed(account.first_host.0)),
            }
        }
        Ok(None)
    }

    fn account_for(&mut self, serial: usize, usage: Usage) {
        let before = std::mem::replace(&mut self.accounts[serial].usage, usage);
        self.resident_bytes = self.resident_bytes + usage.resident_bytes - before.resident_bytes;
        self.peak_resident_bytes = self.peak_resident_bytes.max(self.resident_bytes);
    }

    /// Every process stops by itself at the end of the run, but a frozen one has to be woken first.
    pub fn dismiss(&self) -> io::Result<()> {
        let mut frozen = self.members.values().filter(|member| member.is_stopped);
        frozen.try_for_each(|member| member.process.signal(Signal::CONT))
    }

    pub fn has_ended(&self) -> bool {
        self.accounts.iter().all(|account| account.has_ended)
    }

    pub fn cost(&self) -> Cost {
        let own = Usage::of_this_process();
        Cost {
            processes: self.accounts.len(),
            viewers_per_process: self.packs.size,
            cpu_s: own.cpu_s + self.accounts.iter().map(|account| account.usage.cpu_s).sum::<f64>(),
            peak_resident_bytes: own.resident_bytes + self.peak_resident_bytes,
        }
    }
}

/// A killed gateway would leave its server writing for a moment, in a folder that is being deleted.
impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let is_server = |host: &HostId| !self.packs.is_viewer(*host);
        for server in self.members.keys().copied().filter(is_server).collect::<Vec<_>>() {
            let _ = self.carry_out(server, Operation::Crash);
        }
    }
}
