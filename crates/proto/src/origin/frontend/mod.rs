//! What viewers call without a connection: cookies, the tracker, passes, the time and leases.
//!
//! It holds no video, and knows the stream only by the values that it is given.

mod lease_queue;
mod players;
mod time_requests;

use std::net::{IpAddr, SocketAddr};

use self::lease_queue::LeaseQueue;
use self::players::Players;
pub use self::players::{PlayerGrant, PlayerRefusal, PlayerRequest, PlayerStage};
use self::time_requests::TimeRequests;
use super::config::{OriginConfig, WhenFull};
use super::exchange::{
    Audience, FrontendDemand, FrontendFigures, FrontendSettings, FrontendShare, LeaseAsked,
    PlayerMove, SeedOffer, SeedPlan, StreamStatus, SwarmAudience, SwarmDemand, TimeBatch,
};
use crate::auth::{CredentialIssuer, KeeperGroup, TicketChecker};
use crate::edge::{
    Admission, EdgeServer, EdgeStats, LeaseUse, PlaceKeys, Published, Server, withhold_next_key,
};
use crate::tracker::ChildNews;
use crate::wire::{
    EdgeDecision, EdgeRequest, RequestHeader, SignedTime, TimeNonce, TrackerList, TrackerMessage,
};
use crate::{
    Instant, IssuerKey, LinkProfile, Net, Params, Preparer, Rate, Role, Sample, SwarmStats,
    TimeDelta, Tracker, TrackerConfig, TrackerStats,
};

pub(super) struct Frontend {
    params: &'static Params,
    has_partner: bool,
    tracker: Tracker,
    time_requests: TimeRequests,
    edge: EdgeServer,
    lease_queue: LeaseQueue,
    players: Players,
    /// Each takes its own copy of what is leased.
    pub edge_count: u8,
    /// What the edge takes to fill its cache with HLS.
    pub hls_fill: Rate,
    /// It is only carried, to separate trackers' gateways.
    pub hls_terms: Option<super::exchange::HlsTerms>,
    /// The latest [`FrontendShare::joins`].
    joins: Rate,
    /// Who was last granted a lease on the origin's own port.
    own_grant: Option<SocketAddr>,
}

impl Frontend {
    /// Its replies take at most `limit`.
    pub fn new(config: &OriginConfig, seed: [u8; 32], limit: Rate, now: Instant) -> Self {
        let tracker = TrackerConfig {
            stream: config.key.stream(),
            budget: limit,
            paid: config.tickets.required,
            wall_clock: config.wall_clock,
            seed,
            params: config.params,
        };
        let issuer = CredentialIssuer::new(config.key.clone(), config.tickets.clone());
        let mut frontend = Self::keyless(tracker, now);
        frontend.tracker = frontend.tracker.with_issuer(issuer);
        frontend.set_place_keys((&config.key).into(), 0);
        (frontend.has_partner, frontend.edge.max_delay) =
            (config.partner.is_some(), config.max_delay);
        frontend.set_server_key(&config.key);
        frontend.tracker.on_new_run(now);
        if config.last_epoch.is_some() {
            frontend.edge.expect_places();
        }
        frontend
    }

    /// That of a separate tracker, which must be given [settings](Self::follow_settings) before it is called.
    pub fn separate(config: TrackerConfig, now: Instant) -> Self {
        let mut frontend = Self::keyless(config, now);
        frontend.tracker.child_news = Some(Vec::new());
        frontend.tracker.authorizer.is_separate = true;
        frontend
    }

    fn keyless(config: TrackerConfig, now: Instant) -> Self {
        let mut edge = EdgeServer::new(&config.params.edge, PlaceKeys::None, TimeDelta::ZERO, now);
        edge.set_wall_clock(now, config.wall_clock);
        Self {
            params: config.params,
            has_partner: false,
            tracker: Tracker::new(config, now),
            time_requests: TimeRequests::new(),
            edge,
            lease_queue: LeaseQueue::default(),
            players: Players::default(),
            edge_count: 1,
            hls_fill: Rate::ZERO,
            hls_terms: None,
            joins: Rate::ZERO,
            own_grant: None,
        }
    }

    pub fn set_server_key(&mut self, key: &crate::SigningKey) {
        self.edge.permit_key = crate::edge::PermitKey::of(key);
    }

    pub fn settings(&self, unix_s: u64) -> FrontendSettings {
        FrontendSettings {
            max_delay: self.edge.max_delay,
            has_partner: self.has_partner,
            softens: self.edge.softens(),
            edge_budget: self.edge.budget,
            edge_request_limit: self.edge.request_limit,
            permit_key: self.edge.permit_key.dated(unix_s),
            hls: self.hls_terms.clone(),
        }
    }

    pub fn set_paid(&mut self, is_paid: bool) {
        self.tracker.set_paid(is_paid);
    }

    pub fn follow_settings(&mut self, settings: FrontendSettings) {
        (self.edge.max_delay, self.has_partner) = (settings.max_delay, settings.has_partner);
        self.edge.set_softens(settings.softens);
        self.hls_terms = settings.hls;
        self.edge.permit_key = crate::edge::PermitKey::Dated(settings.permit_key);
        // An origin that has just begun to broadcast has yet to hear the edge's limit.
        let known = self.edge.request_limit.filter(|_| self.edge.budget == settings.edge_budget);
        self.set_edge_budget(settings.edge_budget);
        self.set_edge_request_limit(settings.edge_request_limit.or(known));
    }

    pub fn set_ticket_checker(&mut self, checker: Option<TicketChecker>) {
        self.tracker.authorizer.set_checker(checker);
    }

    /// `random` must differ between frontends, and at every start.
    pub fn set_keepers(&mut self, now: Instant, group: KeeperGroup, random: u32) {
        self.tracker.authorizer.set_keepers(now, group, random);
    }

    pub fn set_other_keepers_key(&mut self, key: Option<[u8; 32]>) {
        self.tracker.authorizer.set_other_keepers_key(key);
    }

    pub fn set_place_keys(&mut self, keys: PlaceKeys, grantor: u8) {
        self.edge.set_place_keys(keys, grantor);
        self.tracker.set_place_keys(keys);
    }

    pub fn set_admission(&mut self, now: Instant, admission: Admission) {
        self.edge.set_admission(now, admission);
    }

    /// See [`EdgeServer::claimed_places`].
    pub fn take_claimed_places(&mut self) -> impl Iterator<Item = u64> + use<> {
        std::mem::take(&mut self.edge.claimed_places).into_iter()
    }

    /// The holder of `place` has gone to another tracker.
    pub fn on_place_claimed(&mut self, now: Instant, place: u64) {
        self.players.on_place_claimed(now, place, &mut self.edge);
        self.edge.on_place_claimed(now, place);
    }

    /// What all other frontends are to be told, by [`Self::on_player_move`].
    pub fn take_player_moves(&mut self) -> Vec<PlayerMove> {
        std::mem::take(&mut self.players.moves)
    }

    pub fn on_player_move(&mut self, now: Instant, news: PlayerMove) {
        self.players.on_move(now, news, &mut self.edge);
    }

    /// At a separate tracker, says which origin its invitations are to.
    pub fn set_standby_active(&mut self, is_active: bool) {
        (self.tracker.is_passive, self.tracker.follows_standby) = (false, is_active);
    }

    pub fn is_paid(&self) -> bool {
        self.tracker.is_paid()
    }

    pub fn stats(&self) -> TrackerStats {
        self.tracker.stats()
    }

    /// See [`Tracker::load`].
    pub fn load(&self, rendition: u8) -> (u32, u32) {
        self.tracker.load(rendition)
    }

    pub fn poll_child_news(&mut self) -> Option<ChildNews> {
        self.tracker.child_news.as_mut()?.pop()
    }

    pub fn lease_use(&self, now: Instant) -> LeaseUse {
        self.edge.lease_use(now)
    }

    /// That of all streams together.
    pub fn whole_edge_budget(&self) -> Rate {
        self.edge.usable_budget().unwrap_or_default()
    }

    /// This stream's part of that.
    pub fn edge_part(&self) -> Rate {
        self.edge.own_part().unwrap_or_default()
    }

    /// The holder of a lease on the origin's own port that has just been granted, and the most that it may draw.
    pub fn take_own_grant(&mut self) -> Option<(SocketAddr, Rate)> {
        let holder = self.own_grant.take()?;
        self.own_leases().find(|&(address, _)| address == holder)
    }

    pub fn figures(&mut self, now: Instant) -> FrontendFigures {
        FrontendFigures {
            leases: [Server::Edge, Server::Origin].map(|it| self.edge_stats(it)),
            awaiting_leases: self.awaiting_leases(now) as u32,
            hls_players: self.hls_players() as u32,
        }
    }

    /// Takes the list that newcomers are to choose their tracker by.
    pub fn set_list(&mut self, list: Option<&TrackerList>) {
        self.tracker.set_list(list);
    }

    pub fn set_limit(&mut self, limit: Rate) {
        self.tracker.set_budget(limit);
    }

    pub fn set_ticket_groups(&mut self, groups: Vec<crate::StreamKey>) {
        self.tracker.set_ticket_groups(groups);
    }

    pub fn set_ticket_issuers(&mut self, issuers: Vec<IssuerKey>) {
        self.tracker.set_ticket_issuers(issuers);
    }

    pub fn set_wall_clock(&mut self, now: Instant, unix_s: u64) {
        self.tracker.set_wall_clock(now, unix_s);
        self.edge.set_wall_clock(now, unix_s);
    }

    pub fn set_edge_budget(&mut self, budget: Option<Rate>) {
        self.edge.budget = budget;
    }

    pub fn set_edge_request_limit(&mut self, requests: Option<u32>) {
        self.edge.request_limit = requests;
    }

    pub fn set_when_full(&mut self, when_full: WhenFull) {
        self.edge.set_softens(when_full == WhenFull::Soften);
    }

    /// See [`Tracker::take_unparsed`].
    pub fn take_unparsed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) -> bool {
        self.tracker.take_unparsed(now, from, payload, net)
    }

    /// Returns whether it will be answered, by way of [`Self::poll_time_batch`].
    pub fn on_time_request(
        &mut self,
        now: Instant,
        from: SocketAddr,
        nonce: TimeNonce,
        cookie: u64,
    ) -> bool {
        let can_reply = self.tracker.can_reply(now, from, cookie);
        if can_reply {
            self.time_requests.ask(now, from, nonce);
        }
        can_reply
    }

    /// What the stream must sign for [`Self::tell_time`].
    pub fn poll_time_batch(&mut self, now: Instant) -> Option<TimeBatch> {
        let nonces = self.time_requests.poll(now)?;
        Some(TimeBatch { nonces })
    }

    /// Answers those whose batch `time` was signed for, unless they have been answered already.
    pub fn tell_time(&mut self, time: &SignedTime, net: &mut impl Net) {
        for (to, reply) in self.time_requests.answer(time) {
            self.tracker.send_prepaid(to, &reply.write(), net);
        }
    }

    /// Answers any other request: a `message`, and the `payload` that it was parsed from.
    pub fn on_request(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (message, payload): (TrackerMessage, &[u8]),
        net: &mut impl Net,
    ) -> Option<LeaseAsked> {
        let Some((header, request, shown)) = message.as_edge_request() else {
            self.tracker.handle(now, from, (message, payload), net);
            return None;
        };
        if !self.tracker.admit_to_edge(now, from, header, (shown, payload), net) {
            return None;
        }
        let asked = (request.purpose.is_some() && self.has_partner).then(|| LeaseAsked {
            intake: self.edge.intake(now, from, header.rendition, &request),
        });
        self.answer_lease_request(now, from, header, request, net);
        asked
    }

    fn answer_lease_request(
        &mut self,
        now: Instant,
        from: SocketAddr,
        header: &RequestHeader,
        request: EdgeRequest,
        net: &mut impl Net,
    ) {
        let mut reply = self.edge.on_request(now, (from, header.token), header.rendition, request);
        if let EdgeDecision::Granted(grant) = &mut reply.decision
            && let Some(left) = self.tracker.pass_time_left(now, from)
        {
            withhold_next_key(grant, left);
        }
        if matches!(reply.decision, EdgeDecision::Granted(it) if it.server == Server::Origin) {
            self.own_grant = Some(from);
        }
        reply.is_active = self.has_partner
            && self.tracker.has_every_rendition
            && matches!(reply.decision, EdgeDecision::Full | EdgeDecision::NoStream);
        self.lease_queue.note(now, from, request.purpose, &reply.decision);
        let (reply, survey) = (TrackerMessage::EdgeResponse(reply), &mut self.tracker.survey);
        if let Some(key) = header.screen.and_then(|it| survey.note(now, from, it)) {
            survey.on_reply(now, key, &reply);
        }
        self.tracker.ending.on_reply(now, (from, header), &reply);
        self.tracker.send_unconnected(from, &reply, net);
    }

    /// See [`Origin::admit_player`](crate::Origin::admit_player).
    pub fn admit_player(
        &mut self,
        now: Instant,
        request: &PlayerRequest,
    ) -> Result<PlayerGrant, PlayerRefusal> {
        let answer = self.players.admit(now, request, &mut self.tracker.authorizer, &mut self.edge);
        self.lease_queue.note_player(now, request, matches!(answer, Err(PlayerRefusal::Full(_))));
        answer
    }

    pub fn authorizer(&mut self) -> &mut crate::auth::TrackerAuthorizer {
        &mut self.tracker.authorizer
    }

    /// See [`EdgeServer::note_absence`].
    pub fn note_absence(&mut self, since: Instant) {
        self.edge.note_absence(since);
    }

    pub fn hls_players(&self) -> usize {
        self.players.count()
    }

    /// See [`Tracker::may_check`].
    pub fn may_check(&mut self, now: Instant, from: SocketAddr, cookie: u64) -> bool {
        self.tracker.may_check(now, from, cookie)
    }

    /// Whether `caller` may watch, and can do so only with shorter blocks. IPv6's header makes a full packet longer
    /// than the 1,280 bytes that it guarantees, and its routers never fragment.
    pub fn needs_small_mtu(&self, caller: SocketAddr) -> bool {
        (LinkProfile::between(&[caller]).needs_small_mtu || crate::prefix::is_ipv6(caller))
            && self.tracker.is_authorized(caller)
    }

    /// Whether the viewer at `address` has been told to connect to the origin for `rendition`.
    pub fn expects_child(&self, rendition: u8, address: SocketAddr) -> bool {
        self.tracker.expects_at_origin(rendition, address)
    }

    pub fn on_child_connected(&mut self, rendition: u8, address: SocketAddr) {
        self.tracker.on_origin_connected(rendition, address);
    }

    pub fn preparer(&self) -> Preparer {
        self.tracker.authorizer.preparer()
    }

    pub fn on_tab_located(&mut self, now: Instant, tab: SocketAddr, ip: IpAddr) {
        self.tracker.on_tab_located(now, tab, ip);
    }

    pub fn on_overhead(&mut self, bytes: u64) {
        self.tracker.on_overhead(bytes);
    }

    pub fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.tracker.on_timer(now, net);
    }

    pub fn next_timer(&self) -> Instant {
        self.tracker.next_timer().min(self.time_requests.due())
    }

    pub fn on_published(&mut self, published: Published) {
        self.edge.push(published);
    }

    /// The stream has taken over from the other origin.
    pub fn on_takeover(&mut self, now: Instant) {
        self.edge.excuse_outage(now);
        self.tracker.on_new_run(now);
    }

    /// A separate tracker hears no origin just `now`.
    pub fn on_origin_away(&mut self, now: Instant) {
        self.edge.on_cut_off();
        self.tracker.on_origin_away(now);
    }

    /// Takes in how the stream stands, and tells those who wait if it has ended.
    pub fn follow_stream(&mut self, now: Instant, status: StreamStatus, net: &mut impl Net) {
        self.tracker.is_passive = !status.is_active;
        self.tracker.has_every_rendition = status.has_every_rendition;
        if !status.is_active {
            self.edge.on_passive();
        }
        if status.is_partner_broadcasting && !status.is_active {
            self.edge.forget_request_limit();
        }
        if status.is_partner_broadcasting {
            self.edge.expect_places();
        }
        self.tracker.survey.set_on_air(now, status.is_on_air);
        self.tracker.ending.manifests = status.last_manifests;
        for (to, notice) in self.tracker.ending.poll_notices(now) {
            self.tracker.send_unconnected(to, &notice, net);
        }
    }

    /// Whether anyone is queued for one of the first `renditions`, or holds a lease, or waits for one.
    pub fn has_viewers_outside_swarms(&mut self, now: Instant, renditions: u8) -> bool {
        (0..renditions).any(|id| self.tracker.audience(id, Rate::ZERO).queued >= 0.5)
            || self.has_leases()
            || self.lease_queue.viewers(now).next().is_some()
    }

    /// What a stream of so many `renditions` must know of its viewers, to seed them.
    pub fn audience(&self, renditions: u8) -> Audience {
        let swarm = |id: u8| SwarmAudience {
            reliance: self.tracker.reliance(id.into(), &self.params.ledger),
            bearable_excess: self.tracker.bearable_excess(id),
        };
        Audience {
            swarms: (0..renditions).map(swarm).collect(),
            loads: self.tracker.swarm_loads(),
            copies_at_edge: 0.0,
        }
    }

    /// See [`Audience::copies_at_edge`]. Separate trackers have granted `others`.
    pub fn copies_at_edge(&self, now: Instant, others: LeaseUse) -> f64 {
        self.edge.copies_at_edge(now, others.fill)
    }

    /// About what the edges take to fill their caches. Separate trackers have granted `others`.
    pub fn edge_fill(&self, now: Instant, others: LeaseUse) -> Rate {
        self.edge.fill_rate(now).max(others.fill).scaled(self.edge_count.into())
    }

    /// Revokes what does not fit in this much `room` on the origin's own port.
    pub fn on_cap_lowered(&mut self, now: Instant, room: Rate) {
        self.edge.on_cap_lowered(now, room);
    }

    /// What it asks of the cap. The edge's cache fills rise with the surges of the `swarms`.
    /// Separate trackers have granted `others`.
    pub fn demand(&self, now: Instant, swarms: &[SwarmDemand], others: LeaseUse) -> FrontendDemand {
        let surge: Rate = swarms.iter().map(|it| it.surge).sum();
        let others_fill = others.fill + surge.min(others.fill);
        let fill = self.edge.fill_rate_with(now, |id| swarms[id].surge).max(others_fill);
        let fill = fill.scaled(self.edge_count.into());
        let promised = self.edge.own_leased() + others.on_own_port + fill + self.hls_fill;
        FrontendDemand { promised, joins: self.tracker.egress().less(promised) }
    }

    pub fn on_uplink_overflowing(&mut self, now: Instant) {
        self.edge.on_uplink_overflowing(now);
    }

    /// Keeps to `share` until the next, and tells those whose places are revoked.
    pub fn set_share(&mut self, now: Instant, share: FrontendShare, net: &mut impl Net) {
        self.joins = share.joins;
        self.tracker.set_share(share.joins, share.promised, self.edge.grants_starts());
        self.edge.lend(now, share.urgent_leases);
        self.edge.tick(now, share.leases, share.raises);
        self.players.tick(now, self.tracker.is_passive, &mut self.edge);
        self.tracker.edge_room = self.edge.room(now);
        while let Some((to, notice)) = self.edge.poll_notice() {
            if notice.token != players::TOKEN {
                self.tracker.send_unconnected(to, &TrackerMessage::EdgeResponse(notice), net);
            }
        }
    }

    /// At a separate tracker: the origin's present run has only the first `count` renditions.
    pub fn keep_renditions(&mut self, count: u8) {
        self.tracker.keep_renditions(count);
    }

    /// Counts the stream's offer to one swarm, and says whom it is to seed.
    pub fn plan(&mut self, now: Instant, offer: SeedOffer) -> SeedPlan {
        let SeedOffer { rendition, offer, mut children } = offer;
        self.tracker.offer(now, rendition, offer, &mut children);
        SeedPlan { children, cutoff: self.tracker.cutoff(now, rendition.id) }
    }

    pub fn has_leases(&self) -> bool {
        self.edge.has_viewers()
    }

    /// Whether all who were turned away before the end have had their chance to hear of it.
    pub fn has_told_of_end(&self, now: Instant) -> bool {
        self.tracker.ending.has_told_all(now)
    }

    pub fn edge_stats(&self, server: Server) -> EdgeStats {
        self.edge.stats(server)
    }

    pub fn own_leases(&self) -> impl Iterator<Item = (SocketAddr, Rate)> {
        self.edge.own_leases()
    }

    pub fn set_edge_part(&mut self, part: Rate) {
        self.edge.allotted = Some(part);
    }

    /// See [`EdgeServer::parts_for`].
    pub fn edge_parts_for(
        &self,
        now: Instant,
        partners_places: Rate,
        further: [usize; 2],
    ) -> (Rate, [Rate; 2]) {
        self.edge.parts_for(now, partners_places, further)
    }

    pub fn spare_egress(&self) -> Rate {
        self.joins + self.edge.own_leased()
    }

    pub fn stranger_budget(&self) -> Rate {
        self.joins.less(self.tracker.udp_egress())
    }

    pub fn awaiting_leases(&mut self, now: Instant) -> usize {
        let leased = self.edge.dependants();
        let plays = |it: &_| leased.contains_key(it) || self.tracker.counts_as_watching(*it);
        self.lease_queue.viewers(now).filter(|it| !plays(it)).count()
    }

    pub fn poll_screens(&mut self, now: Instant) -> Sample {
        self.tracker.survey.poll(now)
    }

    /// How each rendition's viewers are doing, given what a lane costs in each.
    /// A leaseholder that has moved keeps its old lease until that lapses, so it may be `counted_elsewhere`.
    pub fn swarm_stats(
        &self,
        lane_prices: &[Rate],
        counted_elsewhere: impl Fn(SocketAddr) -> bool,
    ) -> Vec<SwarmStats> {
        let mut leased = self.edge.dependants();
        leased.retain(|&address, _| {
            !self.tracker.counts_as_watching(address) && !counted_elsewhere(address)
        });
        self.players.absent().for_each(|address| _ = leased.remove(&address));
        let describe = |(&lane, id): (&Rate, u8)| {
            let mut stats = self.tracker.audience(id, lane);
            stats.watching += leased.values().filter(|&&rendition| rendition == id).count();
            stats
        };
        lane_prices.iter().zip(0..).map(describe).collect()
    }
}
