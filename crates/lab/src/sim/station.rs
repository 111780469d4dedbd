//! One simulated host: its line, its program, and the faults done to either.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::{Instant, Span};

use super::bag::Label;
use super::post::Outgoing;
use super::prefetch;
use super::program::{Cast, Launch, Outlet, Program};
use super::trace::Reading;
use crate::world::{Action, Change, Dice, HostId, HostKind, Line, Purpose, World};

/// What the 4 MiB that a node asks for holds, with the kernel's overhead for each datagram.
const SOCKET_BUFFER_DATAGRAMS: usize = 1800;
const MOST_PREFETCHED_BYTES: usize = 2048;

/// What a thread lends a station while it runs it.
pub struct Surroundings<'a, 'w> {
    pub world: &'w World,
    pub cast: &'w dyn Cast,
    pub outgoing: &'a mut Outgoing,
    pub outlet: Outlet<'a>,
    /// Counts the datagrams sent.
    pub packets: &'a mut u64,
}

/// Which of the report's sums a host's packets go into.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Account {
    /// The origin's are in the ledger.
    None,
    Bytes,
    BytesAndWaits,
}

pub struct Station<'w> {
    program: Option<Box<dyn Program + 'w>>,
    /// When the program's timer fires; never while it is paused or not running.
    timer: Instant,
    /// What has reached the socket of a paused program.
    unread: Option<Vec<(SocketAddr, Vec<u8>)>>,
    account: Account,
    line: Line,
    actions: VecDeque<Action>,
    id: HostId,
    uploaded_at_last_reading: u64,
    dice: Dice,
}

impl<'w> Station<'w> {
    pub fn new(world: &World, id: HostId) -> Self {
        let is_counted = |group: usize| world.scenario.groups[group].behaviour.is_counted();
        let account = match world.host(id).kind {
            HostKind::Origin => Account::None,
            HostKind::Viewer { group } if is_counted(group) => Account::BytesAndWaits,
            _ => Account::Bytes,
        };
        Self {
            program: None,
            timer: Instant::NEVER,
            unread: None,
            account,
            line: Line::new(world, id),
            actions: VecDeque::new(),
            id,
            uploaded_at_last_reading: 0,
            dice: world.dice(Purpose::Machine, id),
        }
    }

    pub fn id(&self) -> HostId {
        self.id
    }

    pub fn line(&mut self) -> &mut Line {
        &mut self.line
    }

    /// Actions must be planned in time order.
    pub fn plan(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// When it next has something to do, if no packet comes.
    #[inline]
    pub fn next_event(&self) -> Instant {
        self.actions.front().map_or(self.timer, |action| action.at.min(self.timer))
    }

    /// Runs the timers and actions that are due before `until`.
    #[inline]
    pub fn run_until(&mut self, until: Instant, around: &mut Surroundings<'_, 'w>) {
        while self.next_event() < until {
            match self.actions.front().copied().filter(|action| action.at <= self.timer) {
                Some(action) => {
                    self.actions.pop_front();
                    self.apply(action, around);
                }
                None => self.fire_timer(self.timer, around),
            }
        }
    }

    /// Takes a packet that has come down the line.
    #[inline]
    pub fn receive(
        &mut self,
        label: &Label,
        datagram: &mut [u8],
        around: &mut Surroundings<'_, 'w>,
    ) {
        let (now, from) = (label.due(), label.from());
        self.run_until(now + Span::micros(1), around);
        if self.line.lets_in(now, from, label.to_port) {
            match &mut self.unread {
                None => self.read(now, from.into(), datagram, around),
                Some(unread) if unread.len() >= SOCKET_BUFFER_DATAGRAMS => {}
                Some(unread) => unread.push((from.into(), datagram.to_vec())),
            }
        }
    }

    /// Does what is due once a second.
    pub fn tick(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        self.sample(now, around);
        let is_paused = self.unread.is_some();
        if !is_paused && self.program.as_ref().is_some_and(|program| program.wants_new_identity()) {
            for change in [Change::Leave, Change::Start] {
                self.apply(Action { at: now, host: self.id, change }, around);
            }
        }
    }

    /// Starts fetching its program from memory, ahead of its turn.
    #[inline]
    pub fn prefetch(&self) {
        if let Some(program) = self.program.as_deref() {
            prefetch::for_reading(program, size_of_val(program).min(MOST_PREFETCHED_BYTES));
        }
    }

    /// A line for the trace, if a viewer is running.
    pub fn reading(&mut self, now: Instant) -> Option<Reading> {
        let before = std::mem::replace(&mut self.uploaded_at_last_reading, self.line.uploaded());
        Some(Reading {
            stats: self.program.as_ref()?.stats()?,
            at: now,
            host: self.id,
            uplink: self.line.uplink(now),
            sent_bytes: self.line.uploaded() - before,
            hindrance: match (self.unread.is_some(), self.line.is_cut()) {
                (true, _) => "paused",
                (_, true) => "cut",
                _ => "none",
            },
        })
    }

    /// Ends the program, for `cause` or because the run is over.
    pub fn stop(&mut self, now: Instant, cause: Option<Change>, around: &mut Surroundings<'_, 'w>) {
        if let Some(program) = self.program.take() {
            program.end(now, cause, &mut around.outlet);
            self.transmit(now, around);
        }
        (self.timer, self.unread) = (Instant::NEVER, None);
    }

    fn sample(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        if let Some(program) = &mut self.program {
            program.sample(now, self.line.uplink(now), &mut around.outlet);
        }
    }

    fn apply(&mut self, Action { at: now, change, .. }: Action, around: &mut Surroundings<'_, 'w>) {
        if let Some(program) = &mut self.program {
            program.on_change(now, change, &mut around.outlet);
        }
        match change {
            Change::Start => {
                self.line.reopen(around.world);
                let (host, local, ledger) = (self.id, self.line.local(), around.outlet.ledger);
                let launch = Launch { now, host, local, dice: &mut self.dice, ledger };
                self.program = Some(around.cast.launch(launch));
                self.timer = now;
                self.sample(now, around);
            }
            Change::Leave | Change::Crash | Change::CrashOrigin(_) => {
                self.stop(now, Some(change), around);
                self.line.set_cut(false);
            }
            Change::Pause => (self.unread, self.timer) = (Some(Vec::new()), Instant::NEVER),
            Change::Resume => {
                for (from, mut datagram) in self.unread.take().unwrap_or_default() {
                    self.read(now, from, &mut datagram, around);
                }
                self.timer = now;
            }
            Change::Cut | Change::Mend => self.line.set_cut(change == Change::Cut),
            Change::Throttle(factor) => {
                self.line.throttle(around.world, factor);
                self.sample(now, around);
            }
            Change::Isolate | Change::Reunite => {}
        }
    }

    #[inline]
    fn read(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        around: &mut Surroundings<'_, 'w>,
    ) {
        if let Some(program) = &mut self.program {
            self.timer = program.on_datagram(now, from, datagram, &mut around.outlet);
            self.transmit(now, around);
        }
    }

    #[inline]
    fn fire_timer(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        let program = self.program.as_mut().expect("only a running program has a timer");
        self.timer = program.on_timer(now, &mut around.outlet);
        self.transmit(now, around);
    }

    #[inline]
    fn transmit(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        let Outlet { outbox, tally, .. } = &mut around.outlet;
        for transmit in outbox.iter() {
            let sent = self.line.send(around.world, now, transmit.to, transmit.ip_len());
            *around.packets += 1;
            if self.account != Account::None {
                tally.traffic.sent(transmit.ip_len() as u64);
            }
            if let (Account::BytesAndWaits, Some(waited)) = (self.account, sent.waited) {
                tally.traffic.waited(waited);
            }
            if let Some(flight) = sent.flight {
                around.outgoing.post(&flight, &transmit);
            }
        }
        outbox.clear();
    }
}
