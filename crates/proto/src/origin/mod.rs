//! The origin: cuts the input into generations, signs them, and seeds the swarm once they are durable.

mod config;
mod publish_queue;
mod segmenter;
mod signer;
mod time_server;

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::OriginConfig;
use self::publish_queue::{PublishQueue, Released};
use self::signer::Signer;
use self::time_server::TimeServer;
use crate::auth::{CredentialIssuer, CredentialVerifier, PeerAuthorizer};
use crate::diagnostics::ChildDrop;
use crate::edge::{EdgeServer, EdgeStats, ObjectStore, OriginRoom, Server};
use crate::mesh_timers::MeshTimers;
use crate::sender::Sender;
use crate::stream::cache::GenerationCache;
use crate::stream::generation::blocks_for;
use crate::tracker::OriginOffer;
use crate::tuning::{HIGH_FANOUT_STREAMS, TICK};
use crate::wire::{SignedExtensions, TrackerMessage, Upstream, Versions};
use crate::{
    ConnectionId, Generation, GenerationId, Instant, Lanes, Net, Rate, Role, SwarmStats, TimeDelta,
    Tracker, TrackerConfig,
};

/// The share of the cap that the origin paces itself to, just inside the connection layer's hard gate.
const PACED_SHARE: f64 = 0.94;
/// The most of the cap that the tracker and the time may take from the stream.
const TRACKER_SHARE: f64 = 0.35;
/// Tabs are let in only while the stream keeps this many times its own rate...
const KEPT_STREAMS: f64 = 3.0;
/// ...but at least this share of the pace...
const LEAST_KEPT_SHARE: f64 = 0.35;
/// ...and at most this.
const MOST_KEPT_SHARE: f64 = 0.85;
/// One IP prefix may have a slot for every this many lanes: about one slot in seven.
const LANES_PER_PREFIX_CHILD: usize = 64;
/// With no generation this new, viewers have no stream to expect.
const IDLE_AFTER: TimeDelta = TimeDelta::secs(1);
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
    queue: PublishQueue,
    /// The oldest generation that did not get out, while there is no child to send it to.
    unseeded: Option<u32>,
    cache: GenerationCache,
    sender: Sender,
    tracker: Tracker,
    time_server: TimeServer,
    edge: EdgeServer,
    published: u64,
    next_tick: Instant,
}

impl Origin {
    /// Starts a new epoch.
    pub fn new(config: OriginConfig, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        let budget = config.cap.scaled(TRACKER_SHARE);
        let (wall_clock, fidelity) = (config.wall_clock, config.params.fidelity);
        let (stream, paid) = (config.key.stream(), config.tickets.required);
        let mut sender =
            Sender::new(&config.params.sender, LANES_PER_PREFIX_CHILD, rng.random(), now)
                .of_origin();
        let verifier = CredentialVerifier { stream, fidelity, calendar: (wall_clock, now) };
        sender.authorizer = Some(Box::new(PeerAuthorizer::new(verifier, paid)));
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
            queue: PublishQueue::new(
                &config.params.seeding,
                config.last_epoch.is_some(),
                config.max_delay,
            ),
            unseeded: None,
            cache: GenerationCache::new(config.max_delay),
            sender,
            tracker: Tracker::new(tracker, now).with_issuer(issuer),
            time_server: TimeServer::new(),
            edge: EdgeServer::new(&config, now),
            published: 0,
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
        self.signer.ingest(now, 0, came, packets, keyframe);
    }

    /// The input has ended: tells viewers so.
    pub fn finish(&mut self, now: Instant) {
        self.signer.finish(now);
    }

    /// Whether the broadcast has ended and viewers have had time to fetch all of it.
    pub fn is_done(&self, now: Instant) -> bool {
        let is_alone = self.sender.children() == 0 && !self.edge.has_viewers();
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
        for generation in self.signer.recorded(id) {
            self.edge.push(&generation);
            self.queue.push(began + generation.manifest().time, generation);
        }
    }

    /// A snapshot.
    pub fn stats(&self) -> OriginStats {
        OriginStats { published: self.published, children: self.sender.children() }
    }

    /// How much of the cap the stream can spare for letting viewers in.
    pub fn spare_egress(&self) -> Rate {
        let pace = self.config.cap.scaled(PACED_SHARE);
        let kept = self.cache.bitrate().scaled(KEPT_STREAMS).max(pace.scaled(LEAST_KEPT_SHARE));
        pace.less(kept.min(pace.scaled(MOST_KEPT_SHARE)))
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

    /// How the whole swarm is doing, as far as the origin can tell.
    pub fn audience(&self) -> SwarmStats {
        self.tracker.audience(Lanes::price(self.cache.bitrate()))
    }

    /// Viewers ask for no pushes in an epoch that they have not heard of, so the news goes ahead.
    fn announce_epoch(&mut self, now: Instant, net: &mut impl Net) {
        if let Some(first) = self
            .queue
            .upcoming()
            .filter(|it| it.id.epoch != self.cache.epoch() && self.sender.leased() > 0)
        {
            self.sender.begin_epoch(now, first, net);
            self.cache.add_manifest(first.clone());
        }
    }

    /// Goes back to the oldest generation that did not get out, and sends again from there.
    fn retransmit(&mut self, now: Instant) {
        let (cache, began) = (&self.cache, self.signer.clock_began);
        let next = self.queue.upcoming().map_or(self.signer.next(0), |it| it.id);
        let sent = || cache.manifests().filter(|it| it.id.epoch == next.epoch && it.id < next);
        let in_time = sent().filter(|it| !self.queue.is_stale(now, began + it.time));
        self.unseeded = in_time.map(|it| it.id.seq).find(|&seq| !self.sender.is_seeded(now, seq));
        let Some(lost) = self.unseeded.take_if(|_| self.sender.leased() > 0) else { return };
        for manifest in sent().rev().take_while(|it| it.id.seq >= lost) {
            if let Some(generation) = cache.generation(manifest.id.seq) {
                self.queue.put_back(began + manifest.time, generation.clone());
            }
        }
    }

    /// Keeps children from pulling what is about to be pushed again, which would send it twice.
    fn withhold(&mut self) {
        let next = self.queue.upcoming().filter(|it| it.id.epoch == self.cache.epoch());
        self.sender.scheduler.withhold(self.unseeded.or(next.map(|it| it.id.seq)), &self.cache);
    }

    fn publish(&mut self, now: Instant, released: Released, net: &mut impl Net) {
        let Released { generation, is_stale } = released;
        let manifest = generation.manifest().clone();
        if manifest.id.epoch == self.cache.epoch() {
            self.sender.pass_on(now, &manifest, Lanes::ALL, net);
        } else {
            self.sender.begin_epoch(now, &manifest, net);
        }
        let seq = manifest.id.seq;
        if !is_stale {
            self.sender.note_seeded(now, seq);
            self.sender.start_push(
                now,
                seq,
                blocks_for(manifest.len, manifest.small_mtu),
                &self.cache,
            );
        }
        self.cache.add_manifest(manifest);
        self.signer.high_fanout = self.is_high_fanout();
        self.published += u64::from(self.cache.generation(seq).is_none());
        self.cache.add_generation(generation);
        self.sender.on_verified(now, seq, &self.cache, net);
    }

    fn is_high_fanout(&self) -> bool {
        self.config.cap.ratio(self.cache.bitrate()) >= HIGH_FANOUT_STREAMS
    }

    /// Thin leases to many viewers spread a generation fastest.
    fn slots(&self) -> usize {
        let timers = MeshTimers::of(self.cache.bitrate());
        (self.sender.lanes() as usize
            / usize::from(if self.is_high_fanout() { timers.thin } else { timers.seed }))
        .max(1)
    }

    fn tick(&mut self, now: Instant, net: &mut impl Net) {
        // If we are late ourselves, the children's reports may be waiting to be read.
        if now - std::mem::replace(&mut self.next_tick, now + TICK) < TICK {
            self.sender.detect_correlated_failure(now);
        }
        let pace = self.config.cap.scaled(PACED_SHARE);
        let capacity = pace.scaled(1.0 - self.tracker.egress().ratio(pace));
        self.sender.set_uplink(capacity, pace, self.cache.bitrate());
        self.sender.tick(now, net);
        self.retransmit(now);
        let children = self.sender.slot_holders(now, net);
        let relays = self.sender.heard_children(now) - children.len();
        let newest = self.cache.newest().map(|it| self.signer.clock_began + it.time);
        let offer = OriginOffer {
            afford: self.spare_egress(),
            key: net.key(),
            capacity: self.sender.capacity() as u32,
            room: self.sender.room(),
            slots: self.slots().saturating_sub(relays),
            is_sending: newest.is_some_and(|ingested| now - ingested < IDLE_AFTER),
        };
        for conn in self.tracker.offer(now, offer, children) {
            self.sender.dismiss(now, conn, ChildDrop::NoSlot, net);
        }
        let room = OriginRoom { spare: self.spare_egress(), pace, other: self.tracker.egress() };
        self.edge.tick(now, room, net.sent());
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
            askers.into_iter().for_each(|to| self.tracker.send_unconnected(to, &time, net));
        }
    }
}

impl Role for Origin {
    fn versions(&self) -> Versions {
        self.config.params.versions
    }

    fn should_accept(&self, from: SocketAddr) -> bool {
        self.tracker.expects_at_origin(from) && self.sender.children() < 3 * self.slots() + 16
    }

    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.tracker.on_origin_connected(net.address(conn));
        self.sender.add(now, conn, net);
    }

    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {
        unreachable!("the origin never dials");
    }

    fn on_closed(&mut self, _: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.sender.remove(conn, ChildDrop::Closed, net);
    }

    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net) {
        let Some(up) = Upstream::receive(message, conn, net) else { return };
        self.sender.on_message(now, conn, &up, &self.cache, net);
        if let Upstream::StaleEpoch(manifest) = up
            && self.sender.charge_request(conn)
        {
            self.signer.catch_up(&manifest);
        }
        self.sender.pump(now, &self.cache, net);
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
            Some(payload) => match payload.as_edge_request() {
                Some((header, request, shown)) => {
                    if self.tracker.admit_to_edge(now, from, header, shown, net)
                        && let Some(reply) =
                            self.edge.on_request(now, (from, header.token), request)
                    {
                        self.tracker.send_unconnected(
                            from,
                            &TrackerMessage::EdgeResponse(reply),
                            net,
                        );
                    }
                }
                None => self.tracker.handle(now, from, payload, net),
            },
            None => return,
        }
        // Shorter blocks cost 1% more bytes, so they are used only once a browser has come to watch.
        self.signer.small_mtu |= crate::webrtc::is_tab(from) && self.tracker.is_authorized(from);
    }

    fn on_overhead(&mut self, bytes: u64) {
        self.tracker.on_overhead(bytes);
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        self.signer.on_timer(now);
        if now >= self.next_tick {
            self.tick(now, net);
        }
        self.queue.note_children(now, self.sender.leased() > 0);
        while let Some(released) = self.queue.pop(now) {
            self.publish(now, released, net);
        }
        self.announce_epoch(now, net);
        self.withhold();
        self.tracker.on_timer(now, net);
        self.tell_time(now, net);
        self.sender.pump(now, &self.cache, net);
    }

    fn next_timer(&self) -> Instant {
        [
            self.queue.due(),
            self.signer.next_timer(),
            self.sender.next_timer(),
            self.tracker.next_timer(),
            self.time_server.due(),
        ]
        .into_iter()
        .fold(self.next_tick, Instant::min)
    }
}

#[cfg(test)]
mod browser_tests;
#[cfg(test)]
mod publish_queue_tests;
#[cfg(test)]
mod segmenter_tests;
