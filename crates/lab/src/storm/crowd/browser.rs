//! One scripted browser, from its arrival until the storm ends or it gives up.

use std::net::Ipv4Addr;

use rand::Rng;
use rand::seq::IndexedRandom;
use swarmcast_proto::{Instant, TimeDelta};
use tokio::task::AbortHandle;

use super::core::Core;
use super::head_start::{self, HeadStart};
use super::https::Connections;
use super::page::{self, PageEvent};
use super::peers::{PeerEvent, Peers};
use super::requests::Requests;
use super::services::{News, Services};
use super::stun::Owner;
use crate::storm::phases::Ends;
use crate::storm::plan::JOIN_LIMIT;
use crate::storm::record::Count;

/// Someone who has not joined in this time closes the page.
pub const PATIENCE: TimeDelta = TimeDelta::secs(30);
pub const TICK: TimeDelta = TimeDelta::millis(100);
/// One that has joined and closed its connections has next to nothing to do, and there are many such.
/// It rests for half as long as it has been here, within these limits.
const SETTLED_TICK: (TimeDelta, TimeDelta) = (TimeDelta::secs(1), TimeDelta::secs(10));
/// A core that does not come from the origin has come by then.
const LONGEST_START: TimeDelta = TimeDelta::secs(1);
/// It then waits this long for the reply to a request for parents that its page has made.
const LONGEST_REPLY: TimeDelta = TimeDelta::secs(1);

enum State {
    /// The page is coming from the origin.
    Loading(AbortHandle),
    /// Its core starts by then, or as soon as its first script has done.
    Starting(Instant),
    Running(Box<Core>),
    Gone,
}

pub struct Browser {
    owner: Owner,
    arrived: Instant,
    uses_peers: bool,
    state: State,
    head_start: Option<Box<HeadStart>>,
    /// How many cards its first script has begun.
    early_cards: u16,
    peers: Peers,
    requests: Requests,
    next_tick: Instant,
    /// A bit for each [`Count`] of a step that it has reached.
    reached: u32,
    pub ends: Ends,
}

impl Browser {
    /// For one that was due to arrive at `arrived`, from when its join is timed.
    pub fn new(arrived: Instant, browser: u32, ip: Ipv4Addr, services: &mut Services) -> Self {
        let Services { stage, rng, .. } = services;
        let (load, first) = (&stage.plan.load, stage.plan.addresses.trackers.choose(rng).copied());
        let uses_peers = !rng.random_bool(load.http_share);
        let (changes_ports, has_page) = (rng.random_bool(load.changed_ports), load.page);
        let first = first.and_then(|it| services.index_of(it.into())).unwrap_or(0);
        let owner = Owner { browser, ip, servers: [Some(first), None] };
        let connections = Connections::new(&services.client, ip);
        services.record.count(Count::OnHttpAlone, (!uses_peers).into());
        let mut new = Self {
            owner,
            arrived,
            uses_peers,
            state: State::Starting(arrived + LONGEST_START),
            head_start: None,
            early_cards: 0,
            peers: Peers::new(owner, changes_ports, services.rng.random()),
            requests: Requests::new(browser, services.rng.random(), connections),
            next_tick: arrived,
            reached: 0,
            ends: Ends::default(),
        };
        if has_page {
            let news = services.news.clone();
            let tell = move |event| _ = news.send((browser, News::Page(event)));
            let visit = page::visit(new.requests.connections.to(services.servers[0]), tell);
            new.state = State::Loading(tokio::spawn(visit).abort_handle());
        } else {
            new.run_first_script(arrived, services);
        }
        new
    }

    pub fn has_joined(&self) -> bool {
        self.has_reached(Count::Joined)
    }

    pub fn on_stun_answer(&mut self, now: Instant, services: &mut Services) {
        self.peers.on_stun_answer(now, &services.stun);
        self.reach(now, Count::HadStunAnswer, services);
    }

    /// It is to look at the swarm's epoch by then.
    pub fn tick_by(&mut self, due: Instant) {
        self.next_tick = self.next_tick.min(due);
    }

    pub fn on_news(&mut self, now: Instant, news: News, services: &mut Services) {
        let (id, body) = match news {
            _ if matches!(self.state, State::Gone) => return,
            News::Page(event) => return self.on_page_event(now, event, services),
            News::Reply { id, body } => (id, body),
        };
        self.requests.end(id);
        services.record.count(Count::PostsFailed, body.is_none().into());
        match (self.head_start.as_mut().filter(|_| id == head_start::POST), &mut self.state) {
            (Some(page), _) => {
                if page.on_reply(now, body.as_deref()) && services.stage.plan.load.page {
                    let route = self.requests.connections.to(services.servers[0]);
                    tokio::spawn(page::fetch_opening(route));
                }
                if page.may_join && !matches!(self.state, State::Running(_)) {
                    self.early_cards = head_start::CARDS;
                    for id in 0..self.early_cards {
                        self.peers.make_card(now, id.into(), &mut services.stun);
                    }
                }
            }
            (None, State::Running(core)) => {
                core.on_reply(now, id, body.as_deref(), &mut self.peers)
            }
            (None, _) => {}
        }
    }

    fn on_page_event(&mut self, now: Instant, event: PageEvent, services: &mut Services) {
        match event {
            PageEvent::Visiting => services.record.count(Count::PageVisits, 1),
            PageEvent::ToldToComeBack => services.record.count(Count::ToldToComeBack, 1),
            PageEvent::HeadStart => self.run_first_script(now, services),
            PageEvent::Loaded => self.state = State::Starting(now),
        }
    }

    fn run_first_script(&mut self, now: Instant, services: &mut Services) {
        let plan = &services.stage.plan;
        // A page that is loaded again goes on from its first visit.
        if plan.load.paid || self.head_start.is_some() {
            return;
        }
        self.head_start = Some(HeadStart::new(services.rng.random(), self.uses_peers).into());
        if self.uses_peers && plan.addresses.edge.is_none() {
            self.peers.find_address(now, &mut services.stun);
        }
    }

    fn start_core(&mut self, now: Instant, services: &mut Services) {
        let mut core = Core::new(now, self.owner, self.uses_peers, services);
        self.head_start.iter_mut().for_each(|page| core.take_over(now, page, self.early_cards));
        if self.uses_peers {
            self.peers.find_address(now, &mut services.stun);
        }
        (self.state, self.next_tick) = (State::Running(core.into()), now);
    }

    /// Does what the page does by itself. Returns when to call it next.
    fn advance_page(&mut self, now: Instant, services: &mut Services) -> Instant {
        let Some(page) = &mut self.head_start else { return Instant::NEVER };
        while !matches!(self.state, State::Running(_))
            && let Some(PeerEvent::Card(id, ours, mapping)) =
                self.peers.poll(now, &mut services.stun)
        {
            page.on_card(now, id, ours, mapping);
        }
        if let Some(parts) = page.poll(now) {
            let server = self.owner.first_server();
            self.requests.post(head_start::POST, server, (TimeDelta::ZERO, &parts), services);
        }
        page.next_timer()
    }

    /// Does whatever is due, or has come of the last call. Returns when to call it next.
    pub fn advance(&mut self, now: Instant, services: &mut Services) -> Instant {
        let (has_joined, patience_ends) = (self.has_joined(), self.arrived + PATIENCE);
        if !has_joined && now >= patience_ends {
            self.leave(services);
            return Instant::NEVER;
        }
        let page_due = self.advance_page(now, services);
        if let State::Starting(comes) = self.state {
            let is_joining = |it: &HeadStart| it.awaits_parents() || (it.may_join && now < comes);
            if now >= comes + LONGEST_REPLY || !self.head_start.as_deref().is_some_and(is_joining) {
                self.start_core(now, services);
            }
        }
        let core_due = match self.state {
            State::Loading(_) => patience_ends,
            State::Starting(comes) if now < comes => comes,
            State::Starting(comes) => comes + LONGEST_REPLY,
            _ => self.advance_core(now, services),
        };
        if !has_joined {
            self.note_progress(now, services);
        }
        page_due.min(core_due).min(self.peers.next_timer(&services.stun))
    }

    fn advance_core(&mut self, now: Instant, services: &mut Services) -> Instant {
        let has_joined = self.has_joined();
        let (State::Running(core), peers) = (&mut self.state, &mut self.peers) else {
            return Instant::NEVER;
        };
        let is_tick = now >= self.next_tick;
        if is_tick {
            core.tick(now, peers, services);
        }
        let mut has_acted = core.settle(now, (peers, &mut self.requests), services);
        if let Some(page) = self.head_start.as_mut().filter(|it| !it.awaits_parents()) {
            match page.missed.take() {
                Some(body) => core.on_reply(now, head_start::POST, Some(&body), peers),
                None if page.has_failed() => core.on_reply(now, head_start::POST, None, peers),
                None => {}
            }
            has_acted |= core.settle(now, (peers, &mut self.requests), services);
            self.head_start.take_if(|it| !it.is_busy() && it.next_timer() == Instant::NEVER);
        }
        if has_acted {
            self.next_tick = if is_tick { now + TICK } else { self.next_tick.min(now + TICK) };
        } else if is_tick && has_joined && !self.requests.has_connection() {
            let rest = ((now - self.arrived) / 2).clamp(SETTLED_TICK.0, SETTLED_TICK.1);
            self.next_tick = core.viewer.content_until().clamp(now + TICK, now + rest);
        } else if is_tick {
            self.next_tick = now + TICK;
        }
        self.next_tick
    }

    fn leave(&mut self, services: &mut Services) {
        if let State::Loading(visit) = std::mem::replace(&mut self.state, State::Gone) {
            visit.abort();
        }
        self.peers.close(&mut services.stun);
        self.requests.close();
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
        let is_admitted = if self.uses_peers { core.viewer.is_admitted() } else { has_lease };
        let has_time = core.viewer.has_time();
        let has_joined = is_admitted && has_time && (has_parents || has_lease);
        let handshakes = self.requests.connections.handshakes();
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
