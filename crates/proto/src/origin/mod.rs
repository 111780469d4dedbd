//! The origin: cuts the input into generations, signs them, and seeds the swarm once they are durable.

mod config;
mod failover;
mod publish_queue;
mod seeder;
mod segmenter;
mod signer;
mod time_server;

use std::net::SocketAddr;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::OriginConfig;
use self::failover::Failover;
pub use self::failover::Partner;
use self::seeder::Seeder;
use self::signer::Signer;
use self::time_server::TimeServer;
use crate::auth::{CredentialIssuer, CredentialVerifier};
use crate::congestion::uplink::UplinkEstimator;
use crate::diagnostics::{ChildDrop, Diagnostic};
use crate::edge::{EdgeServer, EdgeStats, ObjectStore, OriginRoom, Server};
use crate::tracker::OriginOffer;
use crate::tuning::TICK;
use crate::webrtc::is_tab;
use crate::wire::{SignedExtensions, TrackerMessage, Upstream, Versions};
use crate::{
    ConnectionId, Epoch, Generation, GenerationId, Instant, IssuerKey, Lanes, MAX_RENDITIONS, Net,
    Rate, Rendition, Role, Sample, SwarmStats, TimeDelta, Tracker, TrackerConfig,
};

/// The share of the cap that the origin paces itself to, just inside the connection layer's hard limit.
const PACED_SHARE: f64 = 0.94;
/// The most of the cap that the tracker and the time may take from the stream.
const TRACKER_SHARE: f64 = 0.35;
/// Tabs are let in only while the stream keeps this many times its own rate...
const KEPT_STREAMS: f64 = 3.0;
/// ...but at least this share of the pace...
const LEAST_KEPT_SHARE: f64 = 0.42;
/// ...and at most this.
const MOST_KEPT_SHARE: f64 = 0.85;
/// An edge's one copy of the stream, with TCP's overhead and room to catch up.
const EDGE_COPIES: f64 = 1.25;
/// The origin receives no stream to measure the paths' random loss by, so it allows for this much.
const USUAL_LOSS: f64 = 0.1;
/// A rendition this far behind another has stopped.
const STOPPED_AFTER: TimeDelta = TimeDelta::secs(2);
/// With no generation this new, viewers have no stream to expect.
const IDLE_AFTER: TimeDelta = TimeDelta::secs(1);
/// The partner's last generations were still being cut and sent when it was last known to be broadcasting.
const TAKEOVER_OVERLAP: TimeDelta = TimeDelta::millis(150);
/// How long after the end the origin goes on serving, at least.
const LINGER: TimeDelta = TimeDelta::secs(1);

/// A snapshot of an origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct OriginStats {
    /// Generations recorded and released.
    pub published: u64,
    /// Viewers that it supplies directly.
    pub children: usize,
}

/// The source of a stream, with a tracker built in.
pub struct Origin {
    config: OriginConfig,
    signer: Signer,
    /// One for each rendition.
    seeders: Vec<Seeder>,
    /// Finds out if the line is slower than the cap.
    uplink: UplinkEstimator,
    verifier: CredentialVerifier,
    rng: ChaCha8Rng,
    tracker: Tracker,
    time_server: TimeServer,
    edge: EdgeServer,
    failover: Option<Failover>,
    /// When input last came.
    ingested: Instant,
    next_tick: Instant,
}

impl Origin {
    /// Starts a new epoch.
    pub fn new(config: OriginConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let budget = config.cap.scaled(TRACKER_SHARE);
        let (wall_clock, fidelity) = (config.wall_clock, config.params.fidelity);
        let (stream, paid) = (config.key.stream(), config.tickets.required);
        let verifier = CredentialVerifier { stream, fidelity, wall_clock: (wall_clock, now) };
        let mut seeder = Seeder::new(&config, 0, verifier, &mut rng, now);
        seeder.sender.set_passive(config.partner.is_some());
        let failover = config.partner.map(|partner| {
            Failover::new(&config.params.failover, partner, &config.key, rng.random(), now)
        });
        let tracker = TrackerConfig {
            stream,
            budget,
            paid,
            wall_clock,
            seed: rng.random(),
            params: config.params,
        };
        let issuer = CredentialIssuer::new(config.key.clone(), config.tickets.clone());
        Self {
            signer: Signer::new(&config, rng, now),
            seeders: vec![seeder],
            uplink: UplinkEstimator::new(&config.params.congestion.server_uplink, config.cap, now),
            verifier,
            rng: ChaCha8Rng::from_seed(blake3::derive_key("swarmcast renditions", &config.seed)),
            tracker: Tracker::new(tracker, now).with_issuer(issuer),
            time_server: TimeServer::new(),
            edge: EdgeServer::new(&config, now),
            failover,
            ingested: Instant::LONG_AGO,
            next_tick: now,
            config,
        }
    }

    /// Lets the input be dated as early as `earliest`, which may be before the origin was made.
    pub fn with_input_since(mut self, earliest: Instant) -> Self {
        self.signer.clock_began = self.signer.clock_began.min(earliest);
        self
    }

    /// Takes whole transport packets. `keyframe` says that a player can start at the first of them.
    /// Input before the first keyframe is dropped.
    pub fn ingest(&mut self, now: Instant, packets: &[u8], keyframe: bool) {
        self.ingest_dated(now, now, packets, keyframe);
    }

    /// The same for packets that may have waited since they `came`. Any that are too early to be
    /// given their true date are dropped.
    pub fn ingest_dated(&mut self, now: Instant, came: Instant, packets: &[u8], keyframe: bool) {
        self.ingest_rendition(now, 0, came, packets, keyframe);
    }

    /// The same for one of several renditions, which must be below [`MAX_RENDITIONS`]. Viewers begin
    /// with rendition 0, so that should be the best. One keyframe should be dated alike in all, to 0.1 s.
    pub fn ingest_rendition(
        &mut self,
        now: Instant,
        rendition: u8,
        came: Instant,
        packets: &[u8],
        keyframe: bool,
    ) {
        assert!(usize::from(rendition) < MAX_RENDITIONS, "rendition {rendition}");
        for new in self.seeders.len() as u8..=rendition {
            let mut seeder = Seeder::new(&self.config, new, self.verifier, &mut self.rng, now);
            seeder.sender.set_passive(!self.is_active());
            self.seeders.push(seeder);
        }
        if keyframe && self.failover.as_mut().is_some_and(|it| it.may_have_taken_over(now, came)) {
            self.give_way(now);
        }
        self.ingested = now;
        self.signer.ingest(now, rendition, came, packets, keyframe);
    }

    /// The input has ended: tells viewers so.
    pub fn finish(&mut self, now: Instant) {
        self.signer.finish(now);
    }

    /// Whether the broadcast has ended and viewers have had time to fetch all of it.
    pub fn is_done(&self, now: Instant) -> bool {
        let is_alone = self.stats().children == 0 && !self.edge.has_viewers();
        let linger = if is_alone { LINGER } else { self.config.max_delay };
        self.signer.finished().is_some_and(|ended| now - ended >= linger)
    }

    /// The next generation to record. Call it after [`Self::ingest`], [`Self::finish`] and every timer.
    pub fn poll_record(&mut self) -> Option<Generation> {
        self.signer.poll_record()
    }

    /// Every generation up to `id` is durable, and may now be sent.
    pub fn recorded(&mut self, id: GenerationId) {
        let began = self.signer.clock_began;
        // What it signed before it gave way is never sent.
        let is_active = self.is_active();
        let run = self.signer.epoch;
        let is_current =
            |it: &Generation| self.failover.is_none() || (is_active && it.id().epoch.run() == run);
        for generation in self.signer.recorded(id).filter(is_current) {
            self.edge.push(&generation);
            let mark = (generation.id().epoch.run(), generation.manifest().time);
            // Renditions begin an epoch one by one, and those yet to begin it have not stopped.
            for seeder in &mut self.seeders {
                seeder.recorded = seeder.recorded.filter(|it| it.0 >= mark.0).or(Some(mark));
            }
            let seeder = &mut self.seeders[usize::from(generation.id().epoch.rendition)];
            seeder.recorded = Some(mark);
            seeder.queue.push(began + generation.manifest().time, generation);
        }
    }

    /// Whether it is the one that broadcasts. An origin with no partner always is.
    pub fn is_active(&self) -> bool {
        self.failover.as_ref().is_none_or(|it| it.is_active)
    }

    /// Whether its partner's heartbeats are arriving.
    pub fn hears_partner(&self, now: Instant) -> bool {
        self.failover.as_ref().is_some_and(|it| it.is_partner_alive(now))
    }

    /// Replaces the partner's address, for one that has moved.
    pub fn set_partner(&mut self, address: SocketAddr) {
        self.failover.iter_mut().for_each(|it| it.partner.address = address);
    }

    /// A snapshot.
    pub fn stats(&self) -> OriginStats {
        OriginStats {
            published: self.seeders.iter().map(|it| it.published).sum(),
            children: self.seeders.iter().map(|it| it.sender.children()).sum(),
        }
    }

    /// [`Self::spare_egress`], less what the tracker and the viewers who fetch objects take of it. It is
    /// for a driver that does not count those itself. See journal 95.
    pub fn stranger_budget(&self) -> Rate {
        self.spare_egress().less(self.tracker.udp_egress()).less(self.edge.own_leased())
    }

    /// How much of the cap the stream can spare for letting viewers in.
    pub fn spare_egress(&self) -> Rate {
        let pace = self.config.cap.scaled(PACED_SHARE);
        let kept = self
            .live_rates()
            .into_iter()
            .sum::<Rate>()
            .scaled(KEPT_STREAMS)
            .max(pace.scaled(LEAST_KEPT_SHARE));
        pace.less(kept.min(pace.scaled(MOST_KEPT_SHARE)))
    }

    /// Replaces [`OriginConfig::cap`]. The node that it runs in must be told too.
    pub fn set_cap(&mut self, cap: Rate) {
        self.config.cap = cap;
        self.uplink.reset(cap);
        self.tracker.set_budget(cap.scaled(TRACKER_SHARE));
    }

    /// Replaces the sellers whose tickets are good. Passes that have been given out stand.
    pub fn set_ticket_issuers(&mut self, issuers: Vec<IssuerKey>) {
        self.tracker.set_ticket_issuers(issuers);
    }

    /// What an edge may take ahead of strangers: one copy of each rendition.
    pub fn edge_allowance(&self) -> Rate {
        self.live_rates().into_iter().sum::<Rate>().scaled(EDGE_COPIES)
    }

    /// Names an edge's budget, or says that there is no edge. Leases that are running stand.
    pub fn set_edge_budget(&mut self, budget: Option<Rate>) {
        self.edge.budget = budget;
    }

    /// What to serve over HTTP. It changes only in [`Self::recorded`].
    pub fn objects(&self) -> &ObjectStore {
        &self.edge.store
    }

    /// A snapshot of the leases on a server.
    pub fn edge_stats(&self, server: Server) -> EdgeStats {
        self.edge.stats(server)
    }

    /// How the whole audience is doing, as far as the origin can tell.
    pub fn audience(&self) -> SwarmStats {
        self.renditions()
            .into_iter()
            .map(|(_, it)| it)
            .reduce(SwarmStats::merge)
            .unwrap_or_default()
    }

    /// What a sample of the audience sees. Call it about once a second.
    pub fn poll_screens(&mut self, now: Instant) -> Sample {
        self.tracker.survey.poll(now)
    }

    /// The renditions being broadcast, each with how its swarm is doing.
    pub fn renditions(&self) -> Vec<(Rendition, SwarmStats)> {
        let describe = |(seeder, id): (&Seeder, u8)| {
            let stats = self.tracker.audience(id, Lanes::price(seeder.cache.bitrate()));
            (Rendition { id, bitrate: seeder.mean_rate.get() }, stats)
        };
        self.seeders.iter().zip(0..).map(describe).collect()
    }

    /// The rate of each rendition, or zero for one that has stopped while others go on.
    fn live_rates(&self) -> Vec<Rate> {
        let latest = self.seeders.iter().filter_map(|it| it.recorded).max();
        let stopped = latest.map(|(epoch, time)| (epoch, time - STOPPED_AFTER));
        let rate =
            |it: &Seeder| if it.recorded >= stopped { it.cache.bitrate() } else { Rate::ZERO };
        self.seeders.iter().map(rate).collect()
    }

    /// Shares the cap among the renditions, by their rates and their audiences. A prefix has one
    /// vote, or invented viewers of one rendition could starve the real ones of another.
    fn share_cap(&mut self, rates: &[Rate]) {
        let viewers = (0..rates.len()).map(|rendition| self.tracker.prefixes(rendition) as f64);
        let (viewers, floor): (Vec<_>, _) =
            (viewers.collect(), self.config.params.renditions.origin_floor);
        let all = viewers.iter().sum::<f64>().max(1.0);
        let weights: Vec<_> = rates
            .iter()
            .zip(viewers)
            .map(|(rate, viewers)| rate.scaled(floor + viewers / all))
            .collect();
        let total: Rate = weights.iter().copied().sum();
        for (seeder, weight) in self.seeders.iter_mut().zip(weights).filter(|_| total > Rate::ZERO)
        {
            seeder.cap = self.config.cap.scaled(weight.ratio(total));
        }
    }

    fn tick(&mut self, now: Instant, net: &mut impl Net) {
        // If we are late ourselves, the children's reports may be waiting to be read.
        if now - std::mem::replace(&mut self.next_tick, now + TICK) < TICK {
            self.seeders.iter_mut().for_each(|it| it.sender.detect_correlated_failure(now));
        }
        self.tracker.is_passive = !self.is_active();
        let newest = self.seeders.iter().filter_map(|it| it.cache.newest()).map(|it| it.time).max();
        let is_on_air = newest.is_some_and(|it| now - self.signer.clock_began - it < STOPPED_AFTER);
        self.tracker.survey.set_on_air(now, is_on_air);
        for seeder in self
            .seeders
            .iter_mut()
            .filter(|it| it.cache.newest().is_none() && self.failover.is_some())
        {
            let rate = self.signer.input_rate(now, seeder.sender.rendition());
            rate.into_iter().for_each(|rate| seeder.cache.expect_bitrate(rate));
        }
        let rates = self.live_rates();
        self.share_cap(&rates);
        for (index, (_, swarm)) in self.renditions().into_iter().enumerate() {
            self.seeders[index].audience = swarm.watching;
        }
        self.uplink.update(now, USUAL_LOSS);
        // Whatever its children say, the origin goes on sending the stream.
        let least = rates.iter().copied().sum::<Rate>().scaled(KEPT_STREAMS);
        let bounded = |rate: Rate| rate.max(least).min(self.config.cap.scaled(PACED_SHARE));
        let (pace, afford) = (bounded(self.uplink.pace()), self.spare_egress());
        let capacity = bounded(self.uplink.estimate()).less(self.tracker.egress());
        for (seeder, rate) in self.seeders.iter_mut().zip(rates) {
            seeder.sender.scheduler.set_share(now, seeder.cap.ratio(self.config.cap));
            seeder.tick(
                now,
                capacity.scaled(seeder.cap.ratio(self.config.cap)),
                pace,
                &self.signer,
                net,
            );
            let children = seeder.sender.slot_holders(now, net);
            for child in &children {
                let is_dedicated =
                    self.tracker.is_dedicated(seeder.sender.rendition(), child.address);
                seeder.sender.set_dedicated(child.conn, is_dedicated);
            }
            let is_small = self.tracker.is_audience_small(seeder.sender.rendition());
            seeder.sender.guarantee(now, is_small);
            let relays = seeder.sender.heard_children(now) - children.len();
            let newest = seeder.cache.newest().map(|it| self.signer.clock_began + it.time);
            let offer = OriginOffer {
                afford,
                swings: seeder.mean_rate.peak(1.0).ratio(seeder.mean_rate.get())
                    > 1.0 + self.config.params.admission.least_swing,
                peak_ratio: seeder.peak_ratio(&self.config.params.admission),
                key: net.key(),
                capacity: seeder.sender.capacity() as u32,
                room: seeder.sender.room(),
                slots: seeder.slots().saturating_sub(relays),
                is_sending: newest.is_some_and(|ingested| now - ingested < IDLE_AFTER),
            };
            let bitrate = match seeder.mean_rate.get() {
                _ if rate == Rate::ZERO => Rate::ZERO,
                // A standby that has just taken over has published nothing to take the mean of.
                Rate::ZERO if self.failover.is_some() => rate,
                mean => mean,
            };
            let rendition = Rendition { id: seeder.sender.rendition(), bitrate };
            for conn in self.tracker.offer(now, rendition, offer, children) {
                // A tab that has few others to turn to would soon have to be invited back.
                if !(is_small && is_tab(net.address(conn))) {
                    seeder.sender.dismiss(now, conn, ChildDrop::NoSlot, net);
                }
            }
        }
        self.tracker.set_edge(self.edge.fill_rate(now), self.edge.grants_starts());
        let room = OriginRoom { spare: afford, pace, other: self.tracker.egress() };
        self.edge.tick(now, room, net.sent());
    }

    /// Sends heartbeats, and takes over if it is time to.
    fn watch_partner(&mut self, now: Instant, net: &mut impl Net) {
        let Some(failover) = &mut self.failover else { return };
        let params = &self.config.params.failover;
        let has_input =
            now - self.ingested < params.input_timeout || self.signer.finished().is_some();
        let Some(heartbeat) = failover.poll_heartbeat(now, self.signer.epoch, has_input) else {
            return;
        };
        net.send_unconnected(
            failover.partner.address,
            &TrackerMessage::Heartbeat(heartbeat).write(),
        );

        let progress =
            self.seeders.iter().map(|it| it.sender.progress(now, now - params.progress_timeout));
        let (heard, advanced) = progress.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        if let Some(since) = failover.takeover_from(now, 2 * advanced > heard)
            && self.signer.take_over(now, since - TAKEOVER_OVERLAP, failover.highest)
        {
            failover.is_active = true;
            self.seeders.iter_mut().for_each(|it| it.take_over(now, net));
        }
        if let Some(is_active) = failover.poll_change() {
            net.log(Diagnostic::OriginActive { is_active });
        }
    }

    /// A run after ours is being broadcast.
    fn on_superseded(&mut self, now: Instant, later: Epoch) {
        let Some(failover) = &mut self.failover else { return self.signer.catch_up(later) };
        failover.highest = failover.highest.max(later);
        self.give_way(now);
    }

    fn give_way(&mut self, now: Instant) {
        if let Some(failover) = self.failover.as_mut().filter(|it| it.is_active) {
            failover.give_way(now);
            self.signer.give_way();
            self.seeders.iter_mut().for_each(|it| it.give_way(self.config.max_delay));
        }
    }

    /// Gives a new child to the rendition whose slots expect it, if one of these does.
    fn place(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        mut renditions: Range<u8>,
        net: &mut impl Net,
    ) -> bool {
        let address = net.address(conn);
        let Some(rendition) = renditions.find(|&it| self.expects(it, address)) else {
            return false;
        };
        self.tracker.on_origin_connected(rendition, address);
        self.seeders[usize::from(rendition)].sender.add(now, conn, net);
        true
    }

    fn expects(&self, rendition: u8, from: SocketAddr) -> bool {
        self.seeders.get(usize::from(rendition)).is_some_and(|it| {
            self.tracker.expects_at_origin(rendition, from)
                && it.sender.children() < 3 * it.slots() + 16
        })
    }

    fn seeder_of(&mut self, conn: ConnectionId) -> &mut Seeder {
        let index = self.seeders.iter().rposition(|it| it.sender.has_child(conn));
        &mut self.seeders[index.unwrap_or(0)]
    }

    /// The delay bound that it signs.
    pub fn max_delay(&self) -> TimeDelta {
        self.config.max_delay
    }

    /// Signs these fields into every manifest from now on.
    pub fn set_manifest_extensions(&mut self, extensions: SignedExtensions) {
        self.signer.extensions = extensions;
    }

    fn tell_time(&mut self, now: Instant, net: &mut impl Net) {
        if now >= self.time_server.due() {
            let (time, askers) = self.time_server.answer(
                self.signer.epoch,
                now - self.signer.clock_began,
                &self.config,
            );
            for to in askers {
                self.tracker.send_unconnected(to, &time, net);
            }
        }
    }
}

impl Role for Origin {
    fn versions(&self) -> Versions {
        self.config.params.versions
    }

    fn should_accept(&self, from: SocketAddr) -> bool {
        (0..self.seeders.len() as u8).any(|rendition| self.expects(rendition, from))
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        if !self.place(now, conn, 0..self.seeders.len() as u8, net) {
            self.seeders[0].sender.add(now, conn, net);
        }
    }

    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {
        unreachable!("the origin never initiates a connection");
    }

    fn on_closed(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.seeder_of(conn).sender.remove(conn, ChildDrop::Closed, net);
    }

    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let Some(up) = Upstream::receive(message, conn, net) else { return };
        self.uplink.record_sent(now, net.sent());
        if let Upstream::Report(report) = &up
            && let Some((voter, feedback)) =
                self.seeder_of(conn).sender.check_feedback(conn, report.feedback)
        {
            self.uplink.on_feedback(now, conn, voter, feedback);
        }
        let Seeder { sender, cache, .. } = self.seeder_of(conn);
        sender.on_message(now, conn, &up, cache, net);
        if let Some(rendition) = sender.take_misdirected() {
            if self.place(now, conn, rendition..rendition.saturating_add(1), net) {
                return self.on_message(now, conn, message, net);
            }
            return net.close(conn);
        }
        let stale = match up {
            Upstream::StaleEpoch(manifest) if sender.charge_request(conn) => Some(manifest),
            _ => None,
        };
        sender.pump(now, cache, net);
        if let Some(later) = stale.filter(|it| self.signer.is_superseded_by(it)) {
            self.on_superseded(now, later.id.epoch.run());
        }
    }

    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    ) {
        if self.tracker.refuse_version(now, from, payload, net) {
            return;
        }
        match TrackerMessage::receive(payload, from, net) {
            Some(TrackerMessage::TimeRequest { nonce, cookie })
                if self.tracker.can_reply(now, from, cookie) =>
            {
                self.time_server.ask(now, from, nonce);
                self.tell_time(now, net);
            }
            Some(TrackerMessage::Heartbeat(heartbeat)) => {
                let active = self.failover.as_mut().and_then(|it| it.on_heartbeat(now, &heartbeat));
                if let Some(later) = active.filter(|&it| it > self.signer.epoch) {
                    self.on_superseded(now, later);
                }
            }
            Some(payload) => match payload.as_edge_request() {
                Some((header, request, shown)) => {
                    if self.tracker.admit_to_edge(now, from, header, shown, net) {
                        let reply = self.edge.on_request(
                            now,
                            (from, header.token),
                            header.rendition,
                            request,
                        );
                        let (reply, survey) =
                            (TrackerMessage::EdgeResponse(reply), &mut self.tracker.survey);
                        if let Some(key) = header.screen.and_then(|it| survey.note(now, from, it)) {
                            survey.on_reply(now, key, &reply);
                        }
                        self.tracker.send_unconnected(from, &reply, net);
                    }
                }
                None => self.tracker.handle(now, from, payload, net),
            },
            None => return,
        }
        // Shorter blocks cost 1% more bytes, so they are used only once a browser has come to watch.
        self.signer.small_mtu |= is_tab(from) && self.tracker.is_authorized(from);
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.tracker.on_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.uplink.record_sent(now, net.sent());
        self.signer.on_timer(now);
        self.watch_partner(now, net);
        if now >= self.next_tick {
            self.tick(now, net);
        }
        let has_children = self.seeders.iter().any(|it| it.sender.leased() > 0);
        self.seeders.iter_mut().for_each(|it| it.on_timer(now, has_children, net));
        self.tracker.on_timer(now, net);
        self.tell_time(now, net);
        // Each paces itself by all that has been sent, so the first has priority. The last is the lightest.
        for Seeder { sender, cache, .. } in self.seeders.iter_mut().rev() {
            sender.pump(now, cache, net);
        }
    }

    fn next_timer(&self) -> Instant {
        [
            self.failover.as_ref().map_or(Instant::NEVER, Failover::next_timer),
            self.signer.next_timer(),
            self.tracker.next_timer(),
            self.time_server.due(),
        ]
        .into_iter()
        .chain(self.seeders.iter().map(Seeder::next_timer))
        .fold(self.next_tick, Instant::min)
    }
}

#[cfg(test)]
mod tests;
