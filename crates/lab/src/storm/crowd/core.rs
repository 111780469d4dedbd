//! What runs in a scripted browser once its page has loaded. It follows `crates/web/src/tab.rs`.

use std::net::{Ipv4Addr, SocketAddr};

use rand::Rng;
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::simulation::{ScriptedAction, ScriptedViewer};
use swarmcast_proto::webrtc::{
    PLAYER_BUFFER, PostStep, Posts, Purpose, Situation, is_signal, may_go_by_http, parts,
};
use swarmcast_proto::{Instant, Params, Profile, ViewerConfig};

use super::head_start::{self, HeadStart};
use super::peers::{PeerEvent, Peers};
use super::requests::Requests;
use super::services::Services;
use super::stun::Owner;
use crate::storm::record::Count;

pub struct Core {
    pub viewer: ScriptedViewer,
    posts: Posts,
    first_server: SocketAddr,
    had_lease: bool,
}

impl Core {
    pub fn new(now: Instant, owner: Owner, uses_peers: bool, services: &mut Services) -> Self {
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
        let first_server = services.servers[owner.first_server()].into();
        let mut viewer = ScriptedViewer::new(&config, now);
        viewer.set_uses_peers(uses_peers);
        viewer.prefer_tracker(now, first_server);
        Self { viewer, posts: Posts::default(), first_server, had_lease: false }
    }

    /// Goes on from what the page has done by itself, with so many `cards` begun.
    pub fn take_over(&mut self, now: Instant, page: &mut HeadStart, cards: u16) {
        self.posts.take_over_post(now, self.first_server);
        self.posts.take_over_cards(now, cards);
        for (id, ours, mapping) in std::mem::take(&mut page.cards) {
            self.posts.on_card(now, id, Some((ours, mapping)));
        }
        page.hand_over(&mut self.viewer);
    }

    /// The POST with this `id` has brought a `body`, or has failed.
    pub fn on_reply(&mut self, now: Instant, id: u32, body: Option<&[u8]>, peers: &mut Peers) {
        let Some(datagrams) = body.and_then(parts) else { return self.posts.on_failure(now, id) };
        let pages = (id == head_start::POST).then_some(self.first_server);
        let Some(from) = self.posts.on_reply(now, id, &datagrams).or(pages) else { return };
        for datagram in datagrams.into_iter().filter(|it| may_go_by_http(it)) {
            if is_signal(datagram) {
                peers.signalling.on_signal(now, from, datagram, |_| true);
            } else if !self.posts.on_datagram(now, from, datagram, &mut peers.signalling) {
                self.viewer.on_datagram(now, from, datagram);
            }
        }
    }

    pub fn tick(&mut self, now: Instant, peers: &mut Peers, services: &mut Services) {
        let viewer = &mut self.viewer;
        let has_followed = viewer.on_stream(now, services.epoch);
        services.record.count(Count::FollowedTakeover, has_followed.into());
        viewer.tick(now);
        if viewer.uses_peers() {
            let second = peers.is_in_doubt(now).then(|| viewer.next_tracker());
            let stun_servers = [Some(viewer.tracker()), second].map(|it| services.index_of(it?));
            peers.tick(now, stun_servers, &mut services.stun);
        } else if std::mem::replace(&mut self.had_lease, viewer.has_lease(now)) && !self.had_lease {
            services.record.count(Count::LeaseLapses, 1);
        }
    }

    /// Does all that has come of the last call. Returns whether there was anything.
    pub fn settle(
        &mut self,
        now: Instant,
        (peers, requests): (&mut Peers, &mut Requests),
        services: &mut Services,
    ) -> bool {
        let mut has_acted = false;
        loop {
            if let Some(action) = self.viewer.poll_action() {
                match action {
                    ScriptedAction::Send(to, datagram) => self.send(now, to, &datagram, services),
                    ScriptedAction::Call { parent, via } => peers.call(now, parent, via),
                }
            } else if let Some(event) = peers.poll(now, &mut services.stun) {
                match event {
                    PeerEvent::Send(to, signal) => self.send(now, to, &signal, services),
                    PeerEvent::Card(id, ours, mapping) => {
                        self.posts.on_card(now, id, Some((ours, mapping)))
                    }
                    PeerEvent::ParentReady(parent) => self.viewer.on_parent_ready(parent),
                    PeerEvent::ChildReady => self.viewer.on_child_ready(),
                }
            } else if let Some(step) = self.posts.poll(now, situation(&self.viewer, peers)) {
                self.take_step(now, step, (peers, requests), services);
            } else {
                return has_acted;
            }
            has_acted = true;
        }
    }

    fn send(&mut self, now: Instant, to: SocketAddr, datagram: &[u8], services: &mut Services) {
        if services.index_of(to).is_some() {
            services.record.count(Count::SignalsSent, is_signal(datagram).into());
            self.posts.send(now, to, datagram);
        }
    }

    fn take_step(
        &mut self,
        now: Instant,
        step: PostStep,
        (peers, requests): (&mut Peers, &mut Requests),
        services: &mut Services,
    ) {
        match step {
            PostStep::MakeCard(id, _) => peers.make_card(now, id, &mut services.stun),
            PostStep::DropCard(id) => peers.drop_card(id, &mut services.stun),
            PostStep::Pair(pairing) => {
                let is_parent = pairing.purpose == Purpose::Parent;
                let count = if is_parent { Count::ParentsDealt } else { Count::ChildrenDealt };
                services.record.count(count, 1);
                match peers.pair(now, &pairing) {
                    true if is_parent => self.viewer.on_parent_ready(pairing.peer),
                    true => self.viewer.on_child_ready(),
                    false => {}
                }
            }
            PostStep::Post { id, tracker, hold, parts } => {
                let server = services.index_of(tracker).expect("only servers are sent to");
                requests.post(id, server.into(), (hold, &parts), services);
            }
            PostStep::Send(..) => unreachable!("it has no channel to an origin"),
            PostStep::Abort(id) => requests.end(id),
            PostStep::Connected(tracker) => {
                self.viewer.on_tracker_connected(now, tracker);
                self.viewer.tick(now);
            }
            PostStep::Refused(tracker) => {
                self.viewer.on_socket_refused(tracker, !peers.has_stun_answer())
            }
        }
    }
}

fn situation<'a>(viewer: &ScriptedViewer, peers: &'a Peers) -> Situation<'a> {
    Situation {
        signalling: &peers.signalling,
        tracker: viewer.tracker(),
        is_rush: viewer.is_in_rush(),
        knows_rtp_policy: viewer.has_time(),
        may_be_absent: !peers.has_stun_answer(),
    }
}
