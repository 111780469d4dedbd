//! The origin's part: it makes the objects, and answers requests for leases.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::leases::{Application, EdgeStats, Holder, Leases};
use super::object::{GENERATIONS, MAX_OBJECT_LEN, object_of};
use super::store::{ObjectStore, Objects, secret_of};
use crate::params::EdgeParams;
use crate::stream::mean_rate::MeanRate;
use crate::wire::{EdgeDecision, EdgeRequest, EdgeResponse, Grant, Purpose, Server};
use crate::{Generation, Instant, Manifest, Rate, SigningKey, TimeDelta};

/// With no new object for this long, the stream has stopped, and a lease would be of no use.
const STALE: TimeDelta = TimeDelta::secs(3);
/// Refused viewers are spaced so that about this many ask in a second...
const REFUSALS_PER_SEC: u32 = 50;
/// ...but each waits between these times.
const RETRY_AFTER: (TimeDelta, TimeDelta) = (TimeDelta::secs(1), TimeDelta::secs(60));

/// Of what the stream can spare, objects may take this share, and the rest is for joins.
const SPARE_SHARE: f64 = 0.8;
/// A new lease on the origin's own port must leave it below this share of its pace.
const BUSY_SHARE: f64 = 0.75;

/// How the origin's cap is being used.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OriginRoom {
    pub pace: Rate,
    /// What the stream can spare if it must.
    pub spare: Rate,
    /// What goes to the tracker and to HTTP.
    pub other: Rate,
}

/// What is known of one rendition's latest generations.
struct Feed {
    /// Those that are young enough to start from.
    manifests: VecDeque<Manifest>,
    /// When the origin's clock last saw a new object, and whether one has come since.
    published: (Instant, bool),
    mean_rate: MeanRate,
    /// When the last of its leases on the edge ends.
    leased_until: Instant,
}

pub(crate) struct EdgeServer {
    params: &'static EdgeParams,
    pub store: ObjectStore,
    /// One for each of the store's renditions.
    feeds: Vec<Feed>,
    secret: [u8; 32],
    max_delay: TimeDelta,
    /// `None` while no edge is named.
    pub budget: Option<Rate>,
    room: OriginRoom,
    /// The bytes sent by the last sweep, and the smoothed rate.
    sent: (u64, Rate),
    /// On the edge, and on the origin's own port.
    leases: [Leases; 2],
    refusals: u32,
    /// The share of recent requests for a quick start that were granted.
    granted_starts: f32,
    retry_after: TimeDelta,
    next_sweep: Instant,
}

impl EdgeServer {
    pub fn new(
        params: &'static EdgeParams,
        key: &SigningKey,
        max_delay: TimeDelta,
        now: Instant,
    ) -> Self {
        Self {
            params,
            store: ObjectStore::default(),
            feeds: Vec::new(),
            secret: secret_of(key),
            max_delay,
            budget: None,
            room: OriginRoom::default(),
            sent: (0, Rate::ZERO),
            leases: [Leases::new(params, now), Leases::new(params, now)],
            refusals: 0,
            granted_starts: 0.0,
            retry_after: RETRY_AFTER.0,
            next_sweep: now,
        }
    }

    /// Takes the next generation, which is durable.
    pub fn push(&mut self, generation: &Generation) {
        let newest = generation.manifest();
        let rendition = usize::from(newest.id.epoch.rendition);
        while self.feeds.len() <= rendition {
            let (manifests, mean_rate) = Default::default();
            let (published, leased_until) = ((Instant::LONG_AGO, false), Instant::LONG_AGO);
            self.feeds.push(Feed { manifests, published, mean_rate, leased_until });
            self.store.renditions.push(Objects::new(self.secret, self.max_delay));
        }
        let (feed, start_age) =
            (&mut self.feeds[rendition], self.max_delay.scaled(self.params.resume_age));
        feed.manifests
            .retain(|it| it.id.epoch == newest.id.epoch && newest.time - it.time <= start_age);
        feed.manifests.push_back(newest.clone());
        feed.mean_rate.add(newest.bitrate);
        feed.published.1 |= self.store.renditions[rendition].push(generation.clone());
    }

    pub fn has_viewers(&self) -> bool {
        self.leases.iter().any(|leases| !leases.is_empty())
    }

    pub fn stats(&self, server: Server) -> EdgeStats {
        let budget = [self.budget.unwrap_or_default(), self.own_budget()][server as usize];
        self.leases[server as usize].stats(budget)
    }

    /// What new leases on the origin's own port may come to. Those who hold one keep it, whatever
    /// the swarm comes to want.
    fn own_budget(&self) -> Rate {
        self.room.spare.scaled(SPARE_SHARE)
    }

    /// What leases on the origin's own port come to.
    pub fn own_leased(&self) -> Rate {
        self.leases[Server::Origin as usize].granted()
    }

    pub fn own_leases(&self) -> impl Iterator<Item = (SocketAddr, Rate)> {
        self.leases[Server::Origin as usize].rates()
    }

    /// About what the edge takes to fill its cache: one copy of each rendition that is leased there.
    pub fn fill_rate(&self, now: Instant) -> Rate {
        let leased = self.feeds.iter().filter(|it| now < it.leased_until);
        let rates = leased.filter_map(|it| it.manifests.back()).map(|it| it.bitrate);
        rates.sum::<Rate>().scaled(self.params.overhead)
    }

    /// Whether nearly all who ask for a quick start are given one.
    pub fn grants_starts(&self) -> bool {
        self.granted_starts > 0.75
    }

    /// What the swarm and its joins leave of the origin's cap.
    fn unused(&self) -> Rate {
        let objects = self.room.other.min(self.own_leased());
        self.room.pace.scaled(BUSY_SHARE).less(self.sent.1.less(objects))
    }

    pub fn tick(&mut self, now: Instant, room: OriginRoom, sent: u64) {
        self.room = room;
        for feed in self.feeds.iter_mut().filter(|it| it.published.1) {
            feed.published = (now, false);
        }
        if now >= self.next_sweep {
            let latest = Rate::of(sent - self.sent.0, now - self.next_sweep + TimeDelta::secs(1));
            self.sent = (sent, (self.sent.1 + latest).scaled(0.5));
            self.next_sweep = now + TimeDelta::secs(1);
            self.leases.iter_mut().for_each(|leases| leases.expire(now));
            let is_busy = std::mem::take(&mut self.refusals) > REFUSALS_PER_SEC;
            let next = self.retry_after.scaled(if is_busy { 1.3 } else { 0.9 });
            self.retry_after = next.clamp(RETRY_AFTER.0, RETRY_AFTER.1);
        }
    }

    /// Answers a viewer that has proved its address and its right to watch.
    pub fn on_request(
        &mut self,
        now: Instant,
        (from, token): (SocketAddr, u64),
        rendition: u8,
        request: EdgeRequest,
    ) -> EdgeResponse {
        let holder = (from, request.holder);
        let Some(purpose) = request.purpose else {
            self.leases.iter_mut().for_each(|leases| leases.release(now, holder, request.drawn));
            return EdgeResponse {
                token,
                retry_after: TimeDelta::ZERO,
                decision: EdgeDecision::Released,
            };
        };
        let decision = match self
            .feeds
            .get(usize::from(rendition))
            .is_some_and(|it| it.published.1 || now - it.published.0 < STALE)
        {
            true => self.grant(now, holder, (purpose, rendition.into()), request),
            false => EdgeDecision::NoStream,
        };
        if let EdgeDecision::Granted(Grant { server: Server::Edge, terms, .. }) = decision {
            let until = &mut self.feeds[usize::from(rendition)].leased_until;
            *until = (now + terms.duration).max(*until);
        }
        let is_granted = matches!(decision, EdgeDecision::Granted(_));
        match purpose {
            // A quick start is not asked for twice.
            Purpose::Start => {
                self.granted_starts += (f32::from(is_granted) - self.granted_starts) / 32.0
            }
            _ => self.refusals += u32::from(!is_granted),
        }
        EdgeResponse { token, retry_after: self.retry_after, decision }
    }

    fn grant(
        &mut self,
        now: Instant,
        holder: Holder,
        (purpose, rendition): (Purpose, usize),
        EdgeRequest { whole_stream, server, drawn, is_behind, .. }: EdgeRequest,
    ) -> EdgeDecision {
        let (feed, objects) = (&self.feeds[rendition], &self.store.renditions[rendition]);
        let (Some(oldest), Some(newest)) = (feed.manifests.front(), feed.manifests.back()) else {
            return EdgeDecision::NoStream;
        };
        let (server, budget) = match self.budget.filter(|_| server == Server::Edge) {
            Some(budget) if self.leases[0].is_held_by(&holder) => (Server::Edge, budget),
            Some(budget) => {
                let unsure = self.params.young_reserve * (1.0 - feed.mean_rate.maturity());
                (Server::Edge, budget.scaled(1.0 - unsure))
            }
            None if purpose == Purpose::Start => return EdgeDecision::Full,
            None if self.leases[1].is_held_by(&holder) => {
                (Server::Origin, self.room.pace.scaled(BUSY_SHARE))
            }
            None => (Server::Origin, self.own_budget().min(self.unused())),
        };
        let start = self.start(feed, objects);
        // A busy scene is ridden out on the burst and the viewer's delay, unless it goes on and on.
        let bitrate = feed.mean_rate.get().max(if is_behind { newest.bitrate } else { Rate::ZERO });
        let backlog = feed.manifests.iter().filter(|it| it.id.seq >= object_of(start).start);
        let backlog = backlog.map(|it| u64::from(it.len)).sum::<u64>() + MAX_OBJECT_LEN as u64;
        let is_new = !self.leases[server as usize].is_held_by(&holder);
        let usual = bitrate.bytes_in(self.params.stream_burst);
        let (gain, burst) = match (whole_stream, purpose) {
            (false, _) => (self.params.repair_gain, 0),
            (true, Purpose::Start) if is_new => (self.params.stream_gain, backlog),
            (true, Purpose::NoPath) if is_new => (self.params.stream_gain, backlog.max(usual)),
            (true, _) => (self.params.stream_gain, usual),
        };
        let (rate, burst) = (bitrate.scaled(gain), burst.max(2 * MAX_OBJECT_LEN as u64));
        let asked = Application { holder, purpose, drawn, rate, burst };
        let Some(terms) = self.leases[server as usize].grant(now, asked, budget) else {
            return EdgeDecision::Full;
        };
        let generations = i64::from(newest.id.seq - oldest.id.seq).max(1);
        EdgeDecision::Granted(Grant {
            server,
            terms,
            keys: objects.keys(),
            newest: newest.id,
            start,
            resume: feed
                .manifests
                .iter()
                .find(|it| it.keyframe)
                .map_or(start, |it| it.id.seq.min(start)),
            interval: (newest.time - oldest.time) / generations,
        })
    }

    /// The latest keyframe that can be fetched with a buffer's worth after it. Failing that, the
    /// earliest that can be fetched, or else the latest object.
    fn start(&self, feed: &Feed, objects: &Objects) -> u32 {
        let end = objects.end() * GENERATIONS;
        let ready = feed.manifests.iter().filter(|it| it.id.seq < end);
        let latest = ready.clone().next_back().map_or(TimeDelta::ZERO, |it| it.time);
        let mut keyframes = ready.filter(|it| it.keyframe);
        let buffered = keyframes.clone().rfind(|it| latest - it.time >= self.params.start_buffer);
        buffered.or(keyframes.next()).map_or(end.saturating_sub(GENERATIONS), |it| it.id.seq)
    }
}
