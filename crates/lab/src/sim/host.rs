//! One simulated host: its link, its program, and the faults done to either.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::connection::{Outbox, Transmit};
use swarmcast_proto::{Instant, TimeDelta};

use super::batch::PacketMeta;
use super::machine::Intake;
use super::objects::Objects;
use super::page_load::PageLoad;
use super::port::{Port, SenderClass, WebRtc};
use super::program::{Launch, NodeFactory, Outputs, Program};
use super::routing::Outgoing;
use super::served_page::ServedPage;
use super::trace::Reading;
use super::tunnel::{Arrival, Wire};
use crate::network::{
    AccessLink, Action, Change, HostId, HostKind, Protocol, Rng, RngStream, World,
};
use crate::prefetch;
use crate::scenario::{Behaviour, Nat};

/// What the 4 MiB that a node asks for holds, with the kernel's overhead for each datagram.
const SOCKET_BUFFER_DATAGRAMS: usize = 1800;
const MOST_PREFETCHED_BYTES: usize = 2048;

/// What a host needs from the thread that runs it.
pub struct Context<'a, 'w> {
    pub world: &'w World,
    pub factory: &'w dyn NodeFactory,
    pub outgoing: &'a mut Outgoing,
    pub outputs: Outputs<'a>,
    /// Counts the datagrams sent.
    pub packets: &'a mut u64,
}

pub struct SimHost<'w> {
    program: Option<Box<dyn Program + 'w>>,
    /// When the program's timer fires; never while it is paused or not running.
    timer: Instant,
    /// What has reached the socket of a paused program.
    unread: Option<Vec<(SocketAddr, Vec<u8>)>>,
    class: SenderClass,
    link: AccessLink,
    /// The origin has one, and so has every running program in a world that has any tabs.
    webrtc: Option<Box<WebRtc>>,
    /// Made when it is first needed.
    objects: Option<Box<Objects>>,
    /// An origin that serves the page has one, and so has a browser until it has loaded that.
    page: Option<Box<ServedPage>>,
    actions: VecDeque<Action>,
    id: HostId,
    /// What had gone up its link by the last tick, and how much of that in the second before.
    uploaded_at_tick: u64,
    sent_last_second: u64,
    rng: Rng,
}

impl<'w> SimHost<'w> {
    pub fn new(world: &World, id: HostId) -> Self {
        let is_counted = |group: usize| world.scenario.groups[group].behaviour.is_counted();
        let class = match world.host(id).kind {
            HostKind::Origin => SenderClass::None,
            HostKind::Edge => SenderClass::Edge,
            HostKind::Viewer { group } if is_counted(group) => SenderClass::Viewer,
            _ if world.is_broadcasters(id) => SenderClass::Broadcaster,
            _ => SenderClass::Attacker,
        };
        Self {
            program: None,
            timer: Instant::NEVER,
            unread: None,
            class,
            link: AccessLink::new(world, id),
            webrtc: None,
            objects: None,
            page: None,
            actions: VecDeque::new(),
            id,
            uploaded_at_tick: 0,
            sent_last_second: 0,
            rng: world.rng(RngStream::Machine, id),
        }
    }

    pub fn id(&self) -> HostId {
        self.id
    }

    pub fn link(&mut self) -> &mut AccessLink {
        &mut self.link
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
    pub fn run_until(&mut self, until: Instant, context: &mut Context<'_, 'w>) {
        while self.next_event() < until {
            match self.actions.front().copied().filter(|action| action.at <= self.timer) {
                Some(action) => {
                    self.actions.pop_front();
                    self.apply(action, context);
                }
                None => self.fire_timer(self.timer, context),
            }
        }
    }

    /// Takes a packet that has come down the link.
    #[inline]
    pub fn receive(
        &mut self,
        meta: &PacketMeta,
        datagram: &mut [u8],
        context: &mut Context<'_, 'w>,
    ) {
        let (now, from) = (meta.due(), meta.from(context.world));
        self.run_until(now + TimeDelta::micros(1), context);
        if self.link.lets_in(now, from, meta.to_port, meta.protocol()) {
            match &mut self.unread {
                None => self.take_in(now, from, datagram, context),
                Some(unread) if unread.len() >= SOCKET_BUFFER_DATAGRAMS => {}
                Some(unread) => unread.push((from, datagram.to_vec())),
            }
        }
    }

    /// Does what is due once a second.
    pub fn tick(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        self.sample(now, context);
        self.count_tcp_usage(now, context);
        self.count_server_usage(context);
        self.sent_last_second = self.link.uploaded() - self.uploaded_at_tick;
        self.uploaded_at_tick = self.link.uploaded();
        self.count_unused_upload(now, context);
        let is_paused = self.unread.is_some();
        if !is_paused && self.program.as_ref().is_some_and(|program| program.wants_new_identity()) {
            for change in [Change::Leave, Change::Start] {
                self.apply(Action { at: now, host: self.id, change }, context);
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
        Some(Reading {
            stats: self.program.as_ref()?.stats()?,
            at: now,
            host: self.id,
            uplink: self.link.uplink(now),
            sent_bytes: self.sent_last_second,
            suspension: match (self.unread.is_some(), self.link.is_cut()) {
                (true, _) => "paused",
                (_, true) => "cut",
                _ => "none",
            },
        })
    }

    /// Ends the program, for `cause` or because the run is over.
    pub fn stop(&mut self, now: Instant, cause: Option<Change>, context: &mut Context<'_, 'w>) {
        if let Some(program) = self.program.take() {
            program.end(now, cause, &mut context.outputs);
            self.transmit(now, None, context);
            self.count_server_usage(context);
            (self.webrtc, self.objects, self.page) = (None, None, None);
        }
        (self.timer, self.unread) = (Instant::NEVER, None);
    }

    /// Only the time for which a viewer is connected counts, since otherwise TCP has no rival.
    fn count_tcp_usage(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        let (up, down) = self.link.take_tcp_usage(now);
        if self.is_connected() && self.class == SenderClass::Viewer {
            context.outputs.metrics.add_tcp_usage(up, down);
        }
    }

    fn count_server_usage(&mut self, context: &mut Context<'_, 'w>) {
        if let Some(machine) = self.webrtc.as_mut().and_then(|webrtc| webrtc.machine()) {
            context.outputs.metrics.traffic.servers.merge(&machine.take_usage());
        }
    }

    fn count_unused_upload(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        let Some(group) = context.world.group_of(self.id).filter(|_| self.is_connected()) else {
            return;
        };
        let uplink = self.link.uplink(now);
        let (limit, is_relay) = match group.behaviour {
            Behaviour::Relay(cap) => (uplink.min(cap), true),
            Behaviour::Honest if group.nat != Nat::NoUdp || group.lan => (uplink, false),
            _ => return,
        };
        let unused = limit.as_bytes_per_sec().saturating_sub(self.sent_last_second);
        context.outputs.metrics.add_unused_upload(now, unused, is_relay);
    }

    fn is_connected(&self) -> bool {
        self.program.is_some() && self.unread.is_none() && !self.link.is_cut()
    }

    fn sample(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        if let Some(program) = &mut self.program {
            program.sample(now, self.link.uplink(now), &mut context.outputs);
        }
    }

    fn apply(&mut self, Action { at: now, change, .. }: Action, context: &mut Context<'_, 'w>) {
        if let Some(program) = &mut self.program {
            program.on_change(now, change, &mut context.outputs);
        }
        match change {
            Change::Start => {
                self.link.reopen(context.world);
                let (host, local, ledger) = (self.id, self.link.local(), context.outputs.ledger);
                let launch = Launch { now, host, local, rng: &mut self.rng, ledger };
                self.program = Some(context.factory.launch(launch));
                let world = context.world;
                let has_webrtc = (world.has_tabs() && self.class != SenderClass::Edge)
                    || world.host(host).nat == Nat::NoUdp
                    || (world.scenario.origin.cores.is_some()
                        && world.trackers().any(|it| it == host));
                self.webrtc = (has_webrtc || world.origins().any(|it| it == host))
                    .then(|| WebRtc::new(world, host, &self.link, now).into());
                if let Some(edge) = world.edge().filter(|_| world.is_tab(host)) {
                    self.objects(now, context).preconnect(now, world.server_address(edge));
                }
                self.begin_page(now, world);
                self.timer = now;
                self.sample(now, context);
            }
            Change::Leave | Change::Crash | Change::CrashOrigin(_) => {
                self.stop(now, Some(change), context);
                self.link.set_cut(false);
            }
            Change::Pause | Change::Stall => {
                (self.unread, self.timer) = (Some(Vec::new()), Instant::NEVER)
            }
            Change::Resume | Change::Unstall => {
                for (from, mut datagram) in self.unread.take().unwrap_or_default() {
                    self.take_in(now, from, &mut datagram, context);
                }
                self.timer = now;
            }
            Change::Cut | Change::Restore => self.link.set_cut(change == Change::Cut),
            Change::Throttle(factor) => {
                self.link.throttle(context.world, now, factor);
                self.sample(now, context);
            }
            Change::Isolate | Change::Rejoin => {}
        }
    }

    /// Reads a packet, unless a server's machine has it wait or refuses it.
    #[inline]
    fn take_in(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        context: &mut Context<'_, 'w>,
    ) {
        if let Some(webrtc) = &mut self.webrtc
            && let Some(machine) = webrtc.machine()
        {
            match machine.take_in(now, from, datagram) {
                Intake::Read => {}
                Intake::Queued => {
                    return self.timer = self.timer.min(machine.next_timer().max(now));
                }
                Intake::Reset(reset) => {
                    let (port, _) = context.port(now, &mut self.link, self.class);
                    webrtc.wire(port).send_segment(from, &reset, 0);
                    return;
                }
            }
        }
        self.read(now, from, datagram, context);
    }

    #[inline]
    fn read(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        context: &mut Context<'_, 'w>,
    ) {
        if Objects::owns(datagram) && self.program.is_some() {
            self.objects(now, context).receive(now, from, datagram);
            return self.transmit(now, None, context);
        }
        if context.world.scenario.origin.page_bytes.is_some() && ServedPage::owns(datagram) {
            self.page.iter_mut().for_each(|page| page.receive(now, from, datagram));
            return self.transmit(now, None, context);
        }
        let from = match self.webrtc {
            None => Some(from),
            Some(_) => self.unwrap(now, from, datagram, context),
        };
        if let Some((program, from)) = self.program.as_mut().zip(from) {
            self.timer = program.on_datagram(now, from, datagram, &mut context.outputs);
        }
        while let Some(arrival) = self.webrtc.as_mut().and_then(|it| it.poll_datagram(now))
            && let Some(program) = &mut self.program
        {
            match arrival {
                Arrival::Opened(tracker) => {
                    program.on_tracker_connected(now, tracker);
                    self.timer = now;
                }
                Arrival::Datagram(from, mut datagram) => {
                    self.timer =
                        program.on_datagram(now, from, &mut datagram, &mut context.outputs);
                    self.transmit(now, Some(from), context);
                }
            }
        }
        self.transmit(now, from, context);
    }

    #[inline]
    fn fire_timer(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        let program = self.program.as_mut().expect("only a running program has a timer");
        self.timer = program.on_timer(now, &mut context.outputs);
        self.transmit(now, None, context);
        while let Some((from, mut packet)) =
            self.webrtc.as_mut().and_then(|webrtc| webrtc.machine()?.poll(now))
        {
            self.read(now, from, &mut packet, context);
        }
    }

    /// Sends what the program has left in the outbox, which a datagram from `cause` may have led to.
    #[inline]
    fn transmit(&mut self, now: Instant, cause: Option<SocketAddr>, context: &mut Context<'_, 'w>) {
        while let Some(fetch) = self.program.as_mut().and_then(|program| program.poll_fetch()) {
            self.objects(now, context).fetch(now, fetch, context.world);
        }
        if self.objects.is_some() {
            self.exchange_objects(now, context);
        }
        if self.page.is_some() {
            self.exchange_page(now, context);
        }
        self.link.use_socket(self.program.as_ref().map_or(0, |program| program.socket()));
        if self.webrtc.is_some() {
            return self.wrap(now, cause, context);
        }
        let (mut port, outbox) = context.port(now, &mut self.link, self.class);
        outbox.iter().for_each(|transmit| _ = port.send(&transmit));
        outbox.clear();
    }

    fn objects(&mut self, now: Instant, context: &Context<'_, 'w>) -> &mut Objects {
        let new = || Objects::new(context.world, self.id, now).into();
        self.objects.get_or_insert_with(new)
    }

    fn exchange_objects(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        let Some((program, objects)) = self.program.as_mut().zip(self.objects.as_mut()) else {
            return;
        };
        while let Some((id, response)) = objects.poll_response(now) {
            program.on_fetched(id, response);
            self.timer = now;
        }
        let requests = objects.serve(now, program.objects());
        if self.class == SenderClass::Edge {
            context.outputs.metrics.traffic.edge_requests += requests;
        }
        let (mut port, _) = context.port(now, &mut self.link, self.class);
        let due = match &mut self.webrtc {
            Some(webrtc) => {
                let mut wire = webrtc.wire(port);
                objects.flush(now, |to, packet, extra| wire.send_segment(to, packet, extra))
            }
            None => objects.flush(now, |to, datagram, omitted| {
                port.send_by(Protocol::Tcp, &Transmit { to, datagram, omitted });
                true
            }),
        };
        self.timer = self.timer.min(due);
        self.objects.take_if(|objects| objects.is_idle());
    }

    /// A browser that comes back has the page in its cache.
    fn begin_page(&mut self, now: Instant, world: &World) {
        if world.scenario.origin.page_bytes.is_none() {
            return;
        }
        if self.id == HostId::ORIGIN {
            self.page = Some(ServedPage::at_origin().into());
        } else if world.is_tab(self.id) && now == world.host(self.id).starts {
            self.page =
                Some(ServedPage::in_browser(now, world.server_address(HostId::ORIGIN)).into());
            let nothing = PageLoad { html: Instant::NEVER, core: Instant::NEVER };
            self.program.iter_mut().for_each(|program| program.on_page(nothing));
        }
    }

    fn exchange_page(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        let (Some(page), Some(webrtc), Some(program), Some(bytes)) = (
            &mut self.page,
            &mut self.webrtc,
            &mut self.program,
            context.world.scenario.origin.page_bytes,
        ) else {
            return;
        };
        webrtc.machine().inspect(|machine| page.serve(now, bytes, &machine.policy));
        let loaded = page.visit(now);
        let mut wire = webrtc.wire(context.port(now, &mut self.link, self.class).0);
        let due = page.flush(now, |to, packet, extra| wire.send_segment(to, packet, extra));
        self.timer = self.timer.min(due);
        if let Some(loaded) = loaded {
            program.on_page(loaded);
            self.timer = now;
            self.page.take_if(|_| loaded.core == now);
        }
    }

    fn unwrap(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
        context: &mut Context<'_, 'w>,
    ) -> Option<SocketAddr> {
        let (port, _) = context.port(now, &mut self.link, self.class);
        self.webrtc.as_mut()?.receive(from, datagram, port)
    }

    fn wrap(&mut self, now: Instant, cause: Option<SocketAddr>, context: &mut Context<'_, 'w>) {
        let Some(webrtc) = &mut self.webrtc else { return };
        if let Some(program) = &mut self.program
            && let Some(choice) = program.tracker_choice()
        {
            webrtc.follow(now, choice, context.world);
            if program.poll_head_start(now) {
                webrtc.preconnect(now, choice.trackers[0]);
            }
        }
        let (port, outbox) = context.port(now, &mut self.link, self.class);
        let (sent_bytes, due) = webrtc.send(outbox, cause, port);
        let listeners =
            [self.objects.as_ref().map(|it| &it.https), self.page.as_ref().map(|it| &it.https)];
        self.timer = self.timer.min(due).min(webrtc.charge_messages(now, listeners).max(now));
        if let Some(program) = &mut self.program {
            program.on_sent_bytes(now, sent_bytes);
            program
                .stranger_budget()
                .into_iter()
                .for_each(|it| webrtc.set_stranger_budget(now, it));
            webrtc.path_events().for_each(|event| program.on_path_event(event));
            webrtc.opened_links().for_each(|(peer, carrier)| program.on_link(peer, carrier));
            for tracker in webrtc.connected() {
                program.on_tracker_connected(now, tracker);
                self.timer = now;
            }
        }
    }
}

impl Context<'_, '_> {
    #[inline]
    fn port<'a>(
        &'a mut self,
        now: Instant,
        link: &'a mut AccessLink,
        class: SenderClass,
    ) -> (Port<'a>, &'a mut Outbox) {
        let Self { world, outgoing, outputs: Outputs { outbox, metrics, .. }, packets, .. } = self;
        (Port { now, world, link, class, metrics, outgoing, packets }, outbox)
    }
}
