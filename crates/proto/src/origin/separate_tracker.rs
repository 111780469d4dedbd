//! A frontend on a machine of its own, with no stream key. It follows whichever origin broadcasts.

use std::net::{IpAddr, SocketAddr};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::control::{
    BillSplit, Identity, KnownChildren, Orders, OriginClient, Report, SILENCE, Terms, ToOrigin,
    ToTracker, TrackerKey, TrackerRefusal,
};
use super::exchange::{FrontendFigures, FrontendShare, SeedOffer, StreamStatus, SwarmReport};
use super::frontend::{Frontend, PlayerGrant, PlayerRefusal, PlayerRequest};
use crate::auth::TicketChecker;
use crate::edge::{PlaceKeys, Server};
use crate::tracker::{ChildNews, OriginOffer};
use crate::tuning::TICK;
use crate::wire::{TimeNonce, TrackerList, TrackerMessage, Versions};
use crate::{
    ConnectionId, Epoch, GenerationId, Instant, IssuerKey, MAX_RENDITIONS, Manifest, Net, Preparer,
    Rate, Rendition, Role, SigningKey, StreamKey, TicketPolicy, TimeDelta, TrackerConfig,
    TrackerStats, inbound,
};

/// The connections that a tracker's node needs: one to each origin, and one to replace it.
pub const TRACKER_CONNECTIONS: usize = 4;
/// Two origins disagree while they are restarted in turn. One that asks for tickets is heeded until
/// the other has been heard for this much longer.
const AGREEMENT_TIME: TimeDelta = TimeDelta::secs(4);
/// How often the origin is sent figures for its dashboard.
const FIGURES_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// Any caller can say that it is the origin's child, so no more than this many in a tick are passed on.
const CLAIMS_PER_TICK: u16 = 256;
/// What cannot wait for a tick goes no more often than this, however many callers there are.
const FLUSH_INTERVAL: TimeDelta = TimeDelta::millis(4);
/// The origins judge delivery by at most this many of the requests for leases in each tick.
const LEASE_SAMPLES: u8 = 8;
/// With no orders for this long, which is more than a takeover needs, HLS players are left to other servers.
const PLAYERS_PATIENCE: TimeDelta = TimeDelta::secs(3);

/// What the origin that is followed has said of its present run.
#[derive(Default)]
struct Run {
    epoch: Epoch,
    offers: [Option<(Rendition, OriginOffer)>; MAX_RENDITIONS],
    /// It has made one of those. Until then they are the last run's, whose swarms are still there.
    has_offered: bool,
    children: KnownChildren,
    last_manifests: Vec<Manifest>,
    /// The last [`Orders::lowered_room`] that was obeyed.
    lowered_at: Option<u32>,
}

/// What `swarmcast tracker` runs. It answers nobody until an origin has told it the stream's terms.
pub struct SeparateTracker {
    stream: StreamKey,
    versions: Versions,
    cap: Rate,
    frontend: Frontend,
    /// What it signs passes with, once an origin has vouched for that. It never leaves the process.
    pass_key: SigningKey,
    /// See [`Frontend::set_keepers`].
    random: u32,
    /// The origin in the link, and its standby.
    origins: [OriginClient; 2],
    /// Which of them it follows, once it has had terms.
    followed: Option<usize>,
    run: Run,
    /// The latest generation of each rendition that the frontend has been told of.
    newest: [GenerationId; MAX_RENDITIONS],
    list: Option<TrackerList>,
    /// No origin has answered lately, so newcomers are better off with another tracker.
    is_cut_off: bool,
    had_orders: Instant,
    needs_small_mtu: bool,
    lease_samples: u8,
    claims: u16,
    /// It has passed a viewer's manifest on in this tick.
    has_passed_manifest: bool,
    survey_round: u8,
    bill: BillSplit,
    next_tick: Instant,
    next_flush: Instant,
    next_figures: Instant,
}

impl SeparateTracker {
    /// A tracker that viewers reach at `name`, a `HOST:PORT`. With no `key` it can serve only a free
    /// stream whose origins have been given its address.
    pub fn new(config: TrackerConfig, name: String, key: Option<TrackerKey>, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("swarmcast control", &config.seed));
        let pass_key = SigningKey::from_bytes(&rng.random());
        let identity = Identity {
            stream: config.stream,
            name,
            key,
            run: rng.random(),
            pass_key: pass_key.stream().0,
        };
        Self {
            stream: config.stream,
            versions: config.params.versions,
            cap: config.budget,
            frontend: Frontend::separate(config, now),
            origins: [(); 2].map(|()| OriginClient::new(identity.clone(), rng.random())),
            pass_key,
            random: rng.random(),
            followed: None,
            run: Run::default(),
            newest: Default::default(),
            list: None,
            is_cut_off: true,
            had_orders: Instant::LONG_AGO,
            needs_small_mtu: false,
            lease_samples: 0,
            claims: 0,
            next_flush: now,
            has_passed_manifest: false,
            survey_round: 0,
            bill: BillSplit::default(),
            next_tick: now,
            next_figures: now,
        }
    }

    /// Gives the addresses of the origin in the link, or of its `standby`.
    pub fn set_origin(&mut self, standby: bool, addresses: Vec<SocketAddr>) {
        self.origins[usize::from(standby)].addresses = addresses;
    }

    /// What the other origin has said that the origin in the link, or its `standby`, is called.
    pub fn name_of_origin(&self, standby: bool) -> Option<&str> {
        self.origins[usize::from(!standby)].terms.as_ref()?.other_origin.as_deref()
    }

    /// Whether it asks for passes.
    pub fn is_paid(&self) -> bool {
        self.frontend.is_paid()
    }

    /// See [`Origin::admit_player`](crate::Origin::admit_player).
    pub fn admit_player(
        &mut self,
        now: Instant,
        request: &PlayerRequest,
    ) -> Result<PlayerGrant, PlayerRefusal> {
        match self.followed.filter(|_| now - self.had_orders < PLAYERS_PATIENCE) {
            Some(_) => self.frontend.admit_player(now, request),
            None => Err(PlayerRefusal::OffAir),
        }
    }

    /// See [`Origin::set_hls_terms`](crate::Origin::set_hls_terms).
    pub fn hls_terms(&self) -> Option<&super::exchange::HlsTerms> {
        self.frontend.hls_terms.as_ref()
    }

    /// Whether it has an origin's terms, and takes newcomers.
    pub fn is_serving(&self) -> bool {
        self.followed.is_some() && !self.is_cut_off
    }

    /// Why the origin, or its `standby`, seems to refuse it.
    pub fn refusal(&self, standby: bool) -> Option<TrackerRefusal> {
        self.origins[usize::from(standby)].refusal
    }

    /// The origin's signed list of trackers.
    pub fn tracker_list(&self) -> Option<&TrackerList> {
        self.list.as_ref()
    }

    /// A snapshot.
    pub fn stats(&self) -> TrackerStats {
        self.frontend.stats()
    }

    /// How much more of the edge's budget it may grant just now.
    pub fn edge_headroom(&self, now: Instant) -> Rate {
        let ceiling = self.orders(now).map_or(Rate::ZERO, |it| it.edge.ceiling);
        ceiling.less(self.frontend.lease_use(now).taken)
    }

    fn orders(&self, now: Instant) -> Option<&Orders> {
        // A tracker that reaches only the origin that stands by would get no seeding for its viewers.
        let orders = self.origins[self.followed?].fresh_orders(now);
        orders.filter(|it| it.stream.is_active || !it.stream.is_partner_broadcasting)
    }

    /// Follows the origin that broadcasts. Where both think that they do, viewers follow the later run.
    fn choose_origin(&mut self, now: Instant) {
        if self.origins.iter().any(|it| it.refusal == Some(TrackerRefusal::NeedsKey)) {
            return self.followed = None;
        }
        let rank = |index: usize| {
            let origin = &self.origins[index];
            let orders = origin.fresh_orders(now).filter(|_| origin.terms.is_some())?;
            let is_active = orders.stream.is_active;
            // A standby that has yet to take over is no better than an origin that has just been lost.
            Some((is_active.then_some(orders.run), self.followed == Some(index), index, orders.run))
        };
        let Some((active, _, index, epoch)) = (0..2).filter_map(rank).max() else { return };
        let is_change = self.followed.replace(index) != Some(index);
        if is_change || epoch != self.run.epoch {
            let offers = if is_change { Default::default() } else { self.run.offers };
            self.run = Run { epoch, offers, ..Run::default() };
            active.inspect(|_| self.frontend.on_takeover(now));
        }
        let has_news = self.origins.each_mut().map(|it| std::mem::take(&mut it.has_new_terms));
        let [ours, other] = [index, 1 - index].map(|it| &self.origins[it]);
        let [(heard, we_charge), (other_heard, other_charges)] = [ours.last_word, other.last_word];
        let is_paid = we_charge || (other_charges && heard - other_heard < AGREEMENT_TIME);
        // A lost origin's key is not replaced, so a withdrawn tracker would still know it.
        let heard_terms = other.terms.as_ref().filter(|_| other.is_heard(now));
        let other_passes = heard_terms.and_then(|it| it.passes.as_ref());
        self.frontend.set_other_keepers_key(other_passes.map(|it| it.keepers.key));
        let other = other.terms.as_ref().filter(|_| is_paid);
        let passes = ours.terms.iter().chain(other).find_map(|it| it.passes.as_ref());
        if !is_change && !has_news.contains(&true) && is_paid == self.frontend.is_paid() {
            return;
        }
        self.frontend.set_paid(is_paid);
        self.frontend.set_ticket_checker(passes.map(|it| TicketChecker {
            key: self.pass_key.clone(),
            delegation: Some(it.delegation),
            policy: TicketPolicy {
                groups: it.groups.iter().copied().map(StreamKey).collect(),
                required: true,
                issuers: it.issuers.iter().copied().map(IssuerKey).collect(),
            },
        }));
        passes.inspect(|it| self.frontend.set_keepers(now, it.keepers.clone(), self.random));
        if let Some(Terms { settings, number, place_keys, list, .. }) = ours.terms.clone() {
            self.list = TrackerList::from_file(&list, &self.stream).or(self.list.take());
            // Whoever has found the only tracker has chosen well, and is spared a round trip.
            self.frontend.set_list(self.list.as_ref().filter(|it| it.trackers.len() > 1));
            self.frontend.follow_settings(settings);
            self.frontend
                .set_place_keys(place_keys.map_or(PlaceKeys::None, PlaceKeys::Current), number);
        }
    }

    fn tick(&mut self, now: Instant, net: &mut impl Net) {
        self.note_any_absence(now);
        (self.next_tick, self.next_flush) = (now + TICK, now);
        (self.lease_samples, self.claims, self.has_passed_manifest) = Default::default();
        self.origins.iter_mut().for_each(|it| it.tick(now, net));
        self.choose_origin(now);
        self.follow_orders(now, net);

        let renditions =
            self.run.offers.iter().flatten().map(|(it, _)| it.id + 1).max().unwrap_or(0);
        // Either origin's ceiling may be the one in force by the next tick.
        let orders = self.origins.iter().filter_map(|it| it.fresh_orders(now));
        let report = Report {
            stamp: now.as_micros(),
            hears_both_origins: self.origins.iter().all(|it| it.is_heard(now)),
            edge_ceiling: orders.map(|it| it.edge.ceiling).max().unwrap_or_default(),
            leases: self.frontend.lease_use(now),
            has_viewers_outside_swarms: self.frontend.has_viewers_outside_swarms(now, renditions),
            needs_small_mtu: self.needs_small_mtu,
            has_told_of_end: self.frontend.has_told_of_end(now),
            ..Report::default()
        };
        for (index, origin) in self.origins.iter_mut().enumerate() {
            origin.report(Report { is_following: self.followed == Some(index), ..report });
        }
        for place in self.frontend.take_claimed_places() {
            self.send_to_followed(&ToOrigin::PlaceClaimed(place));
        }
        for news in self.frontend.take_player_moves() {
            self.send_to_followed(&ToOrigin::PlayerMove(news));
        }
        self.plan_seeding(now, renditions);
        let payer = self.followed.filter(|_| !self.is_cut_off);
        let heard = payer.map_or(now, |it| self.origins[it].last_word.0);
        self.bill.follow(payer.map(|it| (it, self.run.epoch)), heard);
        if now >= self.next_figures {
            self.next_figures = now + FIGURES_INTERVAL;
            self.send_figures(now);
        }
    }

    /// Call it before taking news of any video.
    fn note_any_absence(&mut self, now: Instant) {
        if now - self.had_orders > SILENCE {
            self.frontend.note_absence(self.had_orders);
        }
    }

    fn follow_orders(&mut self, now: Instant, net: &mut impl Net) {
        let orders = self.orders(now).cloned();
        self.is_cut_off = orders.is_none();
        let (edge, own_port) = orders.as_ref().map(|it| (it.edge, it.own_port)).unwrap_or_default();
        if let Some(Orders { stream, unix_s, is_standby, lowered_room, .. }) = orders {
            if let Some((serial, room)) = lowered_room
                && self.run.lowered_at.replace(serial) != Some(serial)
            {
                self.frontend.on_cap_lowered(now, room);
            }
            self.had_orders = now;
            let last_manifests = self.run.last_manifests.clone();
            self.frontend.set_wall_clock(now, unix_s);
            let is_standby_active = is_standby == stream.is_active;
            self.frontend.follow_stream(now, StreamStatus { last_manifests, ..stream }, net);
            self.frontend.set_standby_active(is_standby_active);
        } else {
            self.frontend.on_origin_away(now);
        }
        self.frontend.set_admission(now, edge);
        let share = FrontendShare { joins: self.cap, promised: Rate::ZERO, ..own_port };
        self.frontend.set_share(now, share, net);
    }

    /// Counts the origin's latest offers, and tells it whom to seed and how each swarm stands.
    fn plan_seeding(&mut self, now: Instant, renditions: u8) {
        if self.run.has_offered {
            self.frontend.keep_renditions(renditions);
        }
        let swarms = self.frontend.audience(renditions).swarms;
        for (rendition, offer) in self.run.offers.into_iter().flatten() {
            let children = self.run.children.of_rendition(now, rendition.id);
            let plan = self.frontend.plan(now, SeedOffer { rendition, offer, children });
            for child in &plan.children {
                if let Some(verdict) = self.run.children.verdict(child) {
                    self.send_to_followed(&ToOrigin::Verdict(verdict));
                }
            }
            let (audience, load) =
                (swarms[usize::from(rendition.id)], self.frontend.load(rendition.id));
            let report = SwarmReport { audience, load, cutoff: plan.cutoff };
            self.send_to_both(&ToOrigin::Swarm(rendition.id, report));
        }
    }

    fn send_figures(&mut self, now: Instant) {
        let offers = self.run.offers.iter().map_while(|it| *it);
        let prices = Vec::from_iter(offers.map(|(_, offer)| offer.lane_price));
        let figures = self.frontend.figures(now);
        let parts = self.bill.update(now, figures.leases[Server::Edge as usize].usage);
        for (index, origin) in self.origins.iter_mut().enumerate() {
            let mut figures =
                if self.followed == Some(index) { figures } else { FrontendFigures::default() };
            figures.leases[Server::Edge as usize].usage = parts[index];
            origin.send(&ToOrigin::Figures(figures));
        }
        let stats = (0..).zip(self.frontend.swarm_stats(&prices, |_| false));
        let mut messages = Vec::from_iter(stats.map(|(id, stats)| ToOrigin::Stats(id, stats)));
        messages.extend(self.frontend.own_leases().map(|(at, rate)| ToOrigin::OwnLease(at, rate)));
        self.survey_round = self.survey_round.wrapping_add(1);
        let (sample, round) = (self.frontend.poll_screens(now), self.survey_round);
        let ratio = sample.ratio as f32;
        let tell = |respondent| ToOrigin::Respondent { round, ratio, respondent };
        messages.extend(sample.respondents.into_iter().map(tell));
        messages.iter().for_each(|it| self.send_to_followed(it));
    }

    fn send_to_followed(&mut self, message: &ToOrigin) {
        self.followed.inspect(|&index| self.origins[index].send(message));
    }

    fn send_to_both(&mut self, message: &ToOrigin) {
        self.origins.iter_mut().for_each(|it| it.send(message));
    }

    /// Sends the origins whatever cannot wait for the next tick.
    fn flush(&mut self, now: Instant, net: &mut impl Net) {
        while let Some(news) = self.frontend.poll_child_news() {
            match news {
                ChildNews::Invited(id, viewer) => {
                    self.send_to_followed(&ToOrigin::Invited(id, viewer))
                }
                ChildNews::Claims(_) if self.claims == CLAIMS_PER_TICK => {}
                ChildNews::Claims(viewer) => {
                    self.claims += 1;
                    self.send_to_both(&ToOrigin::Claimed(viewer));
                }
            }
        }
        while let Some(batch) = self.frontend.poll_time_batch(now) {
            self.send_to_followed(&ToOrigin::Time(batch));
        }
        if now >= self.flush_due() {
            self.next_flush = now + FLUSH_INTERVAL;
            self.origins.iter_mut().for_each(|it| it.flush(net));
        }
    }

    fn flush_due(&self) -> Instant {
        if self.origins.iter().any(OriginClient::has_queued) {
            self.next_flush
        } else {
            Instant::NEVER
        }
    }

    fn on_origins_message(&mut self, now: Instant, message: ToTracker, net: &mut impl Net) {
        match message {
            ToTracker::Refused(_) => self.followed = None,
            ToTracker::Offer(rendition, offer) => {
                if !std::mem::replace(&mut self.run.has_offered, true) {
                    self.run.offers = Default::default();
                }
                self.run.offers[usize::from(rendition.id)] = Some((rendition, offer));
            }
            ToTracker::Child(child) => {
                if self.run.children.note(now, child) {
                    self.frontend.on_child_connected(child.rendition, child.address);
                }
            }
            ToTracker::ChildLeft(conn) => self.run.children.remove(conn),
            ToTracker::Published { published, .. } => {
                // After a reconnection the origin repeats all that it still has.
                let id = published.manifest.id;
                let newest = &mut self.newest[usize::from(id.epoch.rendition)];
                if id.epoch != newest.epoch || id.seq > newest.seq {
                    *newest = id;
                    self.frontend.on_published(published);
                }
            }
            ToTracker::Ended(last) => {
                if !self.run.last_manifests.contains(&last) {
                    self.run.last_manifests.push(last);
                }
            }
            ToTracker::Time(time) => self.frontend.tell_time(&time, net),
            ToTracker::PlaceClaimed(place) => self.frontend.on_place_claimed(now, place),
            ToTracker::PlayerMove(news) => self.frontend.on_player_move(now, news),
            ToTracker::Orders(_) | ToTracker::TermsPart { .. } => {}
        }
    }

    fn on_request(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (message, payload): (TrackerMessage, &[u8]),
        net: &mut impl Net,
    ) {
        match message {
            TrackerMessage::TimeRequest { nonce, cookie, nonce_tail } => {
                let nonce = TimeNonce::from_halves(nonce, nonce_tail);
                self.frontend.on_time_request(now, from, nonce, cookie);
            }
            TrackerMessage::StaleEpoch { cookie, manifest } => {
                let mut runs = self.origins.iter().filter_map(|it| Some(it.orders.as_ref()?.run));
                if runs.any(|run| run < manifest.id.epoch.run())
                    && !self.has_passed_manifest
                    && self.frontend.may_check(now, from, cookie)
                    && manifest.is_signed_by(&self.stream)
                {
                    self.has_passed_manifest = true;
                    self.send_to_both(&ToOrigin::StaleEpoch(*manifest));
                }
            }
            request
                if self.is_cut_off
                    && !is_of_member(&request)
                    && !matches!(request, TrackerMessage::TicketUses(..)) => {}
            request => {
                let asked = self.frontend.on_request(now, from, (request, payload), net);
                if let Some(asked) = asked.filter(|_| self.lease_samples < LEASE_SAMPLES) {
                    self.lease_samples += 1;
                    self.send_to_followed(&ToOrigin::LeaseAsked(asked));
                }
                if let Some((holder, rate)) = self.frontend.take_own_grant() {
                    self.send_to_followed(&ToOrigin::OwnLease(holder, rate));
                }
            }
        }
        self.needs_small_mtu = self.needs_small_mtu || self.frontend.needs_small_mtu(from);
    }
}

/// Whether `request` is one that a viewer makes to stay in its swarm.
fn is_of_member(request: &TrackerMessage) -> bool {
    match request {
        TrackerMessage::PeerRequest(header, _) | TrackerMessage::Announce(header, _) => {
            header.admitted
        }
        TrackerMessage::WithCredential(_, inner) => is_of_member(inner),
        _ => false,
    }
}

impl Role for SeparateTracker {
    fn versions(&self) -> Versions {
        self.versions
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {
        unreachable!("a tracker accepts no connection");
    }

    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        _: SocketAddr,
        net: &mut impl Net,
    ) {
        self.origins.iter_mut().filter(|it| it.owns(conn)).for_each(|it| it.introduce(net));
        self.next_tick = now;
    }

    fn on_closed(&mut self, _: Instant, conn: ConnectionId, _: &mut impl Net) {
        self.origins.iter_mut().filter(|it| it.owns(conn)).for_each(OriginClient::on_closed);
    }

    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let Some(index) = self.origins.iter().position(|it| it.owns(conn)) else { return };
        self.note_any_absence(now);
        let messages = self.origins[index].on_datagram(now, message);
        self.choose_origin(now);
        if self.followed == Some(index) {
            messages.into_iter().for_each(|it| self.on_origins_message(now, it, net));
            if self.is_cut_off && self.orders(now).is_some() {
                self.next_tick = now;
            }
        }
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        // After a pause, requests may be read before the timer has shown that our shares have run out.
        if now - self.next_tick > TICK {
            self.tick(now, net);
        }
        if self.frontend.take_unparsed(now, from, payload, net) {
            return;
        }
        match inbound::tracker_message(payload, from, net) {
            Some(TrackerMessage::TrackerWelcome(nonce, body)) => {
                self.origins.iter_mut().for_each(|it| it.on_welcome(now, nonce, &body.0, net));
            }
            Some(request) if self.followed.is_some() => {
                self.on_request(now, from, (request, payload), net)
            }
            _ => {}
        }
        self.flush(now, net);
    }

    fn preparer(&self) -> Option<Preparer> {
        Some(self.frontend.preparer())
    }

    fn on_tab_located(&mut self, now: Instant, tab: SocketAddr, ip: IpAddr) {
        self.frontend.on_tab_located(now, tab, ip);
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.frontend.on_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        if now >= self.next_tick {
            self.tick(now, net);
        }
        self.frontend.on_timer(now, net);
        self.flush(now, net);
    }

    fn next_timer(&self) -> Instant {
        self.next_tick.min(self.flush_due()).min(self.frontend.next_timer())
    }
}
