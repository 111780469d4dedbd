//! One scripted browser, from its arrival until the storm ends or it gives up.

use std::net::{Ipv4Addr, SocketAddr};

use rand::Rng;
use rand::seq::IndexedRandom;
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::simulation::{ScriptedAction, ScriptedViewer};
use swarmcast_proto::webrtc::{PLAYER_BUFFER, is_signal};
use swarmcast_proto::{Instant, Params, Profile, TimeDelta, ViewerConfig};
use tokio::task::AbortHandle;

use super::page::{self, PageEvent};
use super::peers::{PeerEvent, Peers};
use super::services::{News, Services};
use super::sockets::Sockets;
use super::stun::Owner;
use super::websocket::SocketEvent;
use crate::storm::phases::Ends;
use crate::storm::plan::JOIN_LIMIT;
use crate::storm::record::Count;

/// Someone who has not joined in this time closes the page.
pub const PATIENCE: TimeDelta = TimeDelta::secs(30);
pub const TICK: TimeDelta = TimeDelta::millis(100);
/// One that has joined and closed its sockets has next to nothing to do, and there are many such.
/// It rests for half as long as it has been here, within these limits.
const SETTLED_TICK: (TimeDelta, TimeDelta) = (TimeDelta::secs(1), TimeDelta::secs(10));

/// What runs once the page has loaded.
struct Core {
    viewer: ScriptedViewer,
    /// `None` if it allows no peers.
    peers: Option<Peers>,
    had_lease: bool,
}

enum State {
    /// With what the page's first socket has had to tell so far.
    Loading(AbortHandle, Vec<News>),
    Running(Box<Core>),
    Gone,
}

pub struct Browser {
    owner: Owner,
    arrived: Instant,
    state: State,
    sockets: Sockets,
    next_tick: Instant,
    /// A bit for each [`Count`] of a step that it has reached.
    reached: u32,
    pub ends: Ends,
}

impl Browser {
    /// For one that was due to arrive at `arrived`, from when its join is timed.
    pub fn new(arrived: Instant, browser: u32, ip: Ipv4Addr, services: &mut Services) -> Self {
        let first = services.stage.plan.addresses.trackers.choose(&mut services.rng);
        let first = first.and_then(|&it| services.index_of(it.into())).unwrap_or(0);
        let owner = Owner { browser, ip, servers: [Some(first), None] };
        let state = if services.stage.plan.load.page {
            let news = services.news.clone();
            let tell = move |event| _ = news.send((browser, News::Page(event)));
            let visit = tokio::spawn(page::visit(services.route(ip, 0), tell));
            State::Loading(visit.abort_handle(), Vec::new())
        } else {
            State::Running(Core::new(arrived, owner, services))
        };
        let sockets = Sockets::new(browser, ip, services);
        Self {
            owner,
            arrived,
            state,
            sockets,
            next_tick: arrived,
            reached: 0,
            ends: Ends::default(),
        }
    }

    pub fn has_joined(&self) -> bool {
        self.has_reached(Count::Joined)
    }

    pub fn on_stun_answer(&mut self, now: Instant, services: &mut Services) {
        self.sockets.has_stun_answer = true;
        if let State::Running(core) = &mut self.state {
            core.peers.iter_mut().for_each(|it| it.on_stun_answer(now, &services.stun));
        }
        self.reach(now, Count::HadStunAnswer, services);
    }

    /// It is to look at the swarm's epoch by then.
    pub fn tick_by(&mut self, due: Instant) {
        self.next_tick = self.next_tick.min(due);
    }

    pub fn on_news(&mut self, now: Instant, news: News, services: &mut Services) {
        match (news, &mut self.state) {
            (News::Page(event), State::Loading(..)) => self.on_page_event(now, event, services),
            (news, State::Loading(_, missed)) => missed.push(news),
            (News::Socket { server, serial, event }, State::Running(core)) => {
                let was_opening = self.sockets.is_opening(server);
                if !self.sockets.on_event(now, (server, serial), &event, services) {
                    return;
                }
                let from = services.servers[server].into();
                match event {
                    SocketEvent::Open => {
                        core.viewer.on_tracker_connected(now, from);
                        core.peers.iter_mut().for_each(|it| it.on_socket_open(now, from));
                        self.next_tick = now;
                    }
                    SocketEvent::Datagram(it) if is_signal(&it) => {
                        core.peers.iter_mut().for_each(|peers| peers.on_signal(now, from, &it))
                    }
                    SocketEvent::Datagram(it) => core.viewer.on_datagram(now, from, &it),
                    SocketEvent::Closed => {
                        if was_opening {
                            core.viewer.on_socket_refused(from, self.sockets.may_be_absent(server));
                        }
                        core.peers.iter_mut().for_each(Peers::on_socket_closed);
                    }
                    SocketEvent::Connecting => {}
                }
            }
            _ => {}
        }
    }

    fn on_page_event(&mut self, now: Instant, event: PageEvent, services: &mut Services) {
        match event {
            PageEvent::Visiting => services.record.count(Count::PageVisits, 1),
            PageEvent::ToldToComeBack => services.record.count(Count::ToldToComeBack, 1),
            PageEvent::HeadStart => {
                self.sockets.head_start(now, self.owner.first_server(), services)
            }
            PageEvent::Loaded => {
                let running = State::Running(Core::new(now, self.owner, services));
                let State::Loading(_, missed) = std::mem::replace(&mut self.state, running) else {
                    unreachable!("only a page that is loading has events")
                };
                self.next_tick = now;
                self.advance(now, services);
                missed.into_iter().for_each(|news| self.on_news(now, news, services));
            }
        }
    }

    /// Does whatever is due, or has come of the last call. Returns when to call it next.
    pub fn advance(&mut self, now: Instant, services: &mut Services) -> Instant {
        let has_joined = self.has_joined();
        if !has_joined && now >= self.arrived + PATIENCE {
            self.leave(services);
        }
        let Core { viewer, peers, had_lease } = match &mut self.state {
            State::Running(core) => &mut **core,
            State::Loading(..) => return self.arrived + PATIENCE,
            State::Gone => return Instant::NEVER,
        };
        if now >= self.next_tick {
            services
                .record
                .count(Count::FollowedTakeover, viewer.on_stream(now, services.epoch).into());
            viewer.tick(now);
            if let Some(peers) = peers {
                let second = peers.is_in_doubt(now).then(|| viewer.next_tracker());
                let stun_servers =
                    [Some(viewer.tracker()), second].map(|it| services.index_of(it?));
                peers.tick(now, stun_servers, &mut services.stun);
            } else if std::mem::replace(had_lease, viewer.has_lease(now)) && !*had_lease {
                services.record.count(Count::LeaseLapses, 1);
            }
            self.sockets.tick(now);
            self.next_tick = now + TICK;
            if has_joined && self.sockets.are_all_closed() {
                let rest = ((now - self.arrived) / 2).clamp(SETTLED_TICK.0, SETTLED_TICK.1);
                self.next_tick = viewer.content_until().clamp(now + TICK, now + rest);
            }
        }
        while let Some(action) = viewer.poll_action() {
            self.next_tick = self.next_tick.min(now + TICK);
            match action {
                ScriptedAction::Send(to, datagram) => {
                    self.sockets.send(now, to, datagram, services)
                }
                ScriptedAction::Call { parent, via } => {
                    peers.iter_mut().for_each(|it| it.call(now, parent, via))
                }
            }
        }
        while let Some(event) = peers.as_mut().and_then(|it| it.poll(now, &mut services.stun)) {
            match event {
                PeerEvent::Send(to, signal) => self.sockets.send(now, to, signal, services),
                PeerEvent::ParentReady(parent) => viewer.on_parent_ready(parent),
                PeerEvent::ChildReady => viewer.on_child_ready(),
            }
        }
        let next =
            peers.iter().map(|it| it.next_timer(&services.stun)).fold(self.next_tick, Instant::min);
        if !has_joined {
            self.note_progress(now, services);
        }
        next
    }

    fn leave(&mut self, services: &mut Services) {
        match std::mem::replace(&mut self.state, State::Gone) {
            State::Loading(visit, _) => visit.abort(),
            State::Running(core) => {
                core.peers.into_iter().for_each(|it| it.close(&mut services.stun))
            }
            State::Gone => return,
        }
        self.sockets = Sockets::new(self.owner.browser, self.owner.ip, services);
    }

    fn has_reached(&self, step: Count) -> bool {
        self.reached & 1 << step as u32 != 0
    }

    /// Counts it, the first time, if that is within the limit.
    fn reach(&mut self, now: Instant, step: Count, services: &mut Services) {
        if !self.has_reached(step) {
            self.reached |= 1 << step as u32;
            services.record.count(step, (now - self.arrived <= JOIN_LIMIT).into());
        }
    }

    fn note_progress(&mut self, now: Instant, services: &mut Services) {
        let State::Running(core) = &self.state else { return };
        let (has_parents, has_lease) =
            (core.viewer.has_enough_parents(), core.viewer.has_lease(now));
        let is_admitted = if core.peers.is_some() { core.viewer.is_admitted() } else { has_lease };
        let has_time = core.viewer.has_time();
        let has_joined = is_admitted && has_time && (has_parents || has_lease);
        let handshakes = &self.sockets.handshakes;
        let ends = [
            handshakes.tcp.get().copied(),
            handshakes.tls.get().copied(),
            is_admitted.then_some(now),
            core.viewer.has_parent().then_some(now),
            has_joined.then_some(now),
        ];
        for (known, end) in self.ends.iter_mut().zip(ends) {
            *known = known.or(end.map(|it| it - self.arrived));
        }
        let schedule = services.stage.schedule;
        let steps = [
            (Count::Loaded, true),
            (Count::Admitted, is_admitted),
            (Count::HadTime, has_time),
            (Count::Joined, has_joined),
            (Count::JoinedByLease, has_joined && !has_parents),
            (Count::JoinedInSecondHalf, has_joined && self.arrived >= schedule.half_time),
        ];
        for (step, _) in steps.into_iter().filter(|&(_, is_reached)| is_reached) {
            self.reach(now, step, services);
        }
        if has_joined {
            let (record, wait) = (&mut services.record, now - self.arrived);
            record.join_times.record(wait);
            let second = (self.arrived - schedule.first_arrival).as_millis() / 1_000;
            *record.joined_by_second.entry(second).or_default() += u64::from(wait <= JOIN_LIMIT);
        }
    }
}

impl Core {
    fn new(now: Instant, owner: Owner, services: &mut Services) -> Box<Self> {
        let plan = &services.stage.plan;
        let config = ViewerConfig {
            profile: Profile::Browser,
            stream: plan.stream(),
            origin: plan.addresses.origin.into(),
            standby: plan.addresses.standby.map(SocketAddr::V4),
            trackers: plan.addresses.trackers.iter().copied().map(SocketAddr::V4).collect(),
            local: (Ipv4Addr::UNSPECIFIED, 0).into(),
            player_buffer: PLAYER_BUFFER,
            wall_clock: None,
            max_upload: None,
            ticket: plan.ticket_for(&owner.ip.to_string()),
            http: plan.addresses.edge.map_or(HttpSources::Origin, |_| HttpSources::Edge),
            seed: services.rng.random(),
            params: &Params::DEFAULT,
        };
        let uses_peers = !services.rng.random_bool(plan.load.http_share);
        let (changes_ports, seed) =
            (services.rng.random_bool(plan.load.changed_ports), services.rng.random());
        let peers =
            uses_peers.then(|| Peers::new(now, owner, changes_ports, seed, &mut services.stun));
        services.record.count(Count::OnHttpAlone, (!uses_peers).into());
        let mut viewer = ScriptedViewer::new(&config, now);
        viewer.set_uses_peers(uses_peers);
        viewer.prefer_tracker(now, services.servers[owner.first_server()].into());
        Box::new(Self { viewer, peers, had_lease: false })
    }
}
