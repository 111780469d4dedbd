//! One simulated host: its line, its program, and the faults done to either.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::connection::Outbox;
use swarmcast_proto::{Instant, TimeDelta};

use super::bag::Label;
use super::port::{Account, Port, WebRtc};
use super::post::Outgoing;
use super::program::{Cast, Launch, Outlet, Program};
use super::trace::Reading;
use crate::prefetch;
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

pub struct Station<'w> {
    program: Option<Box<dyn Program + 'w>>,
    /// When the program's timer fires; never while it is paused or not running.
    timer: Instant,
    /// What has reached the socket of a paused program.
    unread: Option<Vec<(SocketAddr, Vec<u8>)>>,
    account: Account,
    line: Line,
    /// Every running program has one, in a world that has any tabs.
    webrtc: Option<Box<WebRtc>>,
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
            HostKind::Viewer { group } if is_counted(group) => Account::Viewer,
            _ if world.is_broadcasters(id) => Account::Broadcaster,
            _ => Account::Attacker,
        };
        Self {
            program: None,
            timer: Instant::NEVER,
            unread: None,
            account,
            line: Line::new(world, id),
            webrtc: None,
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
        let (now, from) = (label.due(), label.from(around.world));
        self.run_until(now + TimeDelta::micros(1), around);
        if self.line.lets_in(now, from, label.to_port, label.protocol()) {
            match &mut self.unread {
                None => self.read(now, from, datagram, around),
                Some(unread) if unread.len() >= SOCKET_BUFFER_DATAGRAMS => {}
                Some(unread) => unread.push((from, datagram.to_vec())),
            }
        }
    }

    /// Does what is due once a second.
    pub fn tick(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        self.sample(now, around);
        self.count_tcp_usage(now, around);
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
            self.transmit(now, None, around);
            self.webrtc = None;
        }
        (self.timer, self.unread) = (Instant::NEVER, None);
    }

    /// Only the time for which a viewer is connected counts, since otherwise TCP has no rival.
    fn count_tcp_usage(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        let (up, down) = self.line.take_tcp_usage(now);
        let is_connected = self.program.is_some() && self.unread.is_none() && !self.line.is_cut();
        if is_connected && self.account == Account::Viewer {
            around.outlet.tally.add_tcp_usage(up, down);
        }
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
                self.webrtc = around
                    .world
                    .has_tabs()
                    .then(|| WebRtc::new(around.world, host, &self.line, now).into());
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
                self.line.throttle(around.world, now, factor);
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
        let from = match self.webrtc {
            None => Some(from),
            Some(_) => self.unwrap(now, from, datagram, around),
        };
        if let Some((program, from)) = self.program.as_mut().zip(from) {
            self.timer = program.on_datagram(now, from, datagram, &mut around.outlet);
        }
        self.transmit(now, from, around);
    }

    #[inline]
    fn fire_timer(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        let program = self.program.as_mut().expect("only a running program has a timer");
        self.timer = program.on_timer(now, &mut around.outlet);
        self.transmit(now, None, around);
    }

    /// Sends what the program has left in the outbox, which a datagram from `cause` may have led to.
    #[inline]
    fn transmit(
        &mut self,
        now: Instant,
        cause: Option<SocketAddr>,
        around: &mut Surroundings<'_, 'w>,
    ) {
        self.line.use_socket(self.program.as_ref().map_or(0, |program| program.socket()));
        if self.webrtc.is_some() {
            return self.wrap(now, cause, around);
        }
        let (mut port, outbox) = around.port(now, &mut self.line, self.account);
        outbox.iter().for_each(|transmit| _ = port.send(&transmit));
        outbox.clear();
    }

    fn unwrap(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        around: &mut Surroundings<'_, 'w>,
    ) -> Option<SocketAddr> {
        let (port, _) = around.port(now, &mut self.line, self.account);
        self.webrtc.as_mut()?.receive(from, datagram, port)
    }

    fn wrap(&mut self, now: Instant, cause: Option<SocketAddr>, around: &mut Surroundings<'_, 'w>) {
        let Some(webrtc) = &mut self.webrtc else { return };
        let (port, outbox) = around.port(now, &mut self.line, self.account);
        let (carried, due) = webrtc.send(outbox, cause, port);
        self.timer = self.timer.min(due);
        self.program.iter_mut().for_each(|program| program.on_carried(now, carried));
    }
}

impl Surroundings<'_, '_> {
    #[inline]
    fn port<'a>(
        &'a mut self,
        now: Instant,
        line: &'a mut Line,
        account: Account,
    ) -> (Port<'a>, &'a mut Outbox) {
        let Self { world, outgoing, outlet: Outlet { outbox, tally, .. }, packets, .. } = self;
        (Port { now, world, line, account, tally, outgoing, packets }, outbox)
    }
}
