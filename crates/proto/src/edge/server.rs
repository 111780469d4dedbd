//! The origin's part: it makes the objects, and answers requests for leases.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use super::budget::WINDOW;
use super::leases::{Application, EdgeStats, Headroom, Holder, Leases};
use super::object::{GENERATIONS, MAX_OBJECT_LEN, object_of};
use super::store::{ObjectStore, Objects, secret_of};
use crate::params::EdgeParams;
use crate::stream::mean_rate::MeanRate;
use crate::wire::{EdgeDecision, EdgeRequest, EdgeResponse, Grant, Purpose, Server};
use crate::{Generation, Instant, Manifest, Rate, SigningKey, TimeDelta};

/// With no new object for this long, the stream has stopped, and a lease would be of no use.
const STALE: TimeDelta = TimeDelta::secs(3);
/// The least that a viewer waits after a refusal. It backs off by itself, so that no caller's requests
/// can lengthen another's wait.
const RETRY_AFTER: TimeDelta = TimeDelta::secs(1);

/// On the origin's own port a lease is renewed within this multiple of the budget, since the ledger
/// has already put it ahead of everything else. It rises only within the [`Headroom`].
const RENEWAL_SLACK: f64 = 2.0;
/// In bytes. Any lease must let its holder fetch two whole objects at once.
const LEAST_BURST: u64 = 2 * MAX_OBJECT_LEN as u64;
/// A viewer climbs only while this much of [`EdgeParams::rendition_share`] would be in use.
const CLIMB_SHARE: f64 = 0.85;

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

impl Feed {
    fn is_live(&self, now: Instant) -> bool {
        self.published.1 || now - self.published.0 < STALE
    }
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
    /// What the origin's cap has room for: the leases on its own port, and new ones.
    own_budget: Rate,
    /// On the edge, and on the origin's own port.
    leases: [Leases; 2],
    /// The share of recent requests for a quick start that were granted.
    granted_starts: f32,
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
            own_budget: Rate::ZERO,

            leases: [Leases::new(params, now), Leases::new(params, now)],
            granted_starts: 0.0,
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

    /// See [`WhenFull::Soften`](crate::WhenFull::Soften).
    pub fn set_softens(&mut self, softens: bool) {
        self.leases.iter_mut().for_each(|leases| leases.softens = softens);
    }

    pub fn has_viewers(&self) -> bool {
        self.leases.iter().any(|leases| !leases.is_empty())
    }

    pub fn stats(&self, server: Server) -> EdgeStats {
        let budget = [self.budget.unwrap_or_default(), self.own_budget][server as usize];
        self.leases[server as usize].stats(budget)
    }

    /// What leases on the origin's own port come to. Their gain is for catching up, which does not last.
    pub fn own_leased(&self) -> Rate {
        self.leases[Server::Origin as usize].sustained().scaled(self.params.stream_gain.recip())
    }

    pub fn own_leases(&self) -> impl Iterator<Item = (SocketAddr, Rate)> {
        self.leases[Server::Origin as usize].rates()
    }

    /// The rendition of each viewer that lives on leases. One that is switching holds two, and
    /// appears once.
    pub fn dependants(&self) -> BTreeMap<SocketAddr, u8> {
        self.leases.iter().flat_map(Leases::dependants).collect()
    }

    /// About what the edge takes to fill its cache: one copy of each rendition that is leased there.
    pub fn fill_rate(&self, now: Instant) -> Rate {
        let leased = self.feeds.iter().filter(|it| now < it.leased_until);
        let rates = leased.filter_map(|it| it.manifests.back()).map(|it| it.bitrate);
        rates.sum::<Rate>().scaled(self.params.overhead)
    }

    /// Whether viewers are drawing on the edge, and it could give them more.
    pub fn has_room_at_edge(&self, now: Instant) -> bool {
        let granted = self.leases[Server::Edge as usize].granted();
        self.fill_rate(now) > Rate::ZERO
            && self.budget.is_some_and(|budget| granted < budget.scaled(self.params.comfort_share))
    }

    /// How many more copies of what viewers are drawing the edge could give to a swarm. Repairs may
    /// have the whole budget, so quick starts and newcomers never bring this to nothing.
    pub fn copies_at_edge(&self, now: Instant) -> f64 {
        let free = self.leases[Server::Edge as usize].free(self.budget.unwrap_or_default());
        match self.fill_rate(now) {
            Rate::ZERO => 0.0,
            copy => free.ratio(copy.scaled(self.peak_factor())),
        }
    }

    /// Whether nearly all who ask for a quick start are given one.
    pub fn grants_starts(&self) -> bool {
        self.granted_starts > 0.75
    }

    /// The origin's cap has room for new leases of this `spare` rate, and for promised ones to rise by `raises`.
    pub fn tick(&mut self, now: Instant, spare: Rate, raises: Rate) {
        self.own_budget = self.own_leased() + spare;
        let [for_anyone, for_promises] =
            [spare, raises].map(|it| it.scaled(self.params.stream_gain / self.params.overhead));
        self.leases[Server::Origin as usize].headroom = Some(Headroom { for_anyone, for_promises });
        for feed in self.feeds.iter_mut().filter(|it| it.published.1) {
            feed.published = (now, false);
        }
        if now >= self.next_sweep {
            self.next_sweep = now + TimeDelta::secs(1);
            self.leases.iter_mut().for_each(|leases| leases.expire(now));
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
        let (decision, best) = match request.purpose {
            None => {
                self.leases
                    .iter_mut()
                    .for_each(|leases| leases.release(now, holder, request.drawn));
                (EdgeDecision::Released, None)
            }
            Some(purpose)
                if self.feeds.get(usize::from(rendition)).is_some_and(|it| it.is_live(now)) =>
            {
                match self.decide(now, holder, (purpose, rendition), request) {
                    // One who has no other path may have what the cap leaves idle, if the edge is full.
                    (EdgeDecision::Full, best)
                        if purpose == Purpose::NoPath
                            && request.server == Server::Edge
                            && self.budget.is_some() =>
                    {
                        let request = EdgeRequest { server: Server::Origin, ..request };
                        match self.decide(now, holder, (purpose, rendition), request) {
                            (EdgeDecision::Full, _) => (EdgeDecision::Full, best),
                            granted => granted,
                        }
                    }
                    answer => answer,
                }
            }
            Some(_) => (EdgeDecision::NoStream, None),
        };
        if request.purpose == Some(Purpose::Start) {
            let is_granted = matches!(decision, EdgeDecision::Granted(_));
            self.granted_starts += (f32::from(is_granted) - self.granted_starts) / 32.0;
        }
        EdgeResponse { token, retry_after: RETRY_AFTER, decision, best }
    }

    /// The peak rate of a lease on the whole of a stream, over the stream's rate.
    fn peak_factor(&self) -> f64 {
        self.params.stream_gain + self.params.stream_burst.as_secs_f64() / WINDOW.as_secs_f64()
    }

    /// Which server a viewer that would rather use `wish` gets, the budget that a new lease must fit
    /// in, and the [`Application::renewal_slack`].
    fn budget_for(&self, wish: Server, feed: &Feed) -> (Server, Rate, f64) {
        match self.budget.filter(|_| wish == Server::Edge) {
            Some(budget) => {
                let sure = 1.0 - self.params.young_reserve * (1.0 - feed.mean_rate.maturity());
                (Server::Edge, budget.scaled(sure), sure.recip())
            }
            // The cap is enforced as bytes leave, so on the origin's own port a burst only takes longer.
            None => {
                let mean = feed.mean_rate.get().max(Rate::kbps(1));
                let burst = mean.bytes_in(self.params.stream_burst).max(LEAST_BURST);
                let peak = mean.scaled(self.params.stream_gain) + Rate::of(burst, WINDOW);
                (Server::Origin, self.own_budget.scaled(peak.ratio(mean)), RENEWAL_SLACK)
            }
        }
    }

    /// The best rendition that a viewer with no other path may have, or `None` if there is no choice.
    ///
    /// The last part of a budget is kept for the lowest, which lets most viewers in. One who is
    /// watching keeps its own, unless the broadcaster softens or its prefix has more than its share.
    fn best_rendition(
        &self,
        now: Instant,
        holder: &Holder,
        server: Server,
        budget: Rate,
    ) -> Option<u8> {
        let live = (0..).zip(&self.feeds).filter(|(_, feed)| feed.is_live(now));
        let mut ladder: Vec<(Rate, u8)> =
            live.map(|(id, feed)| (feed.mean_rate.get(), id)).collect();
        ladder.sort_unstable();
        let leases = &self.leases[server as usize];
        let own = leases.standing(holder).map(|(rendition, _)| rendition);
        let is_lent = leases.softens || leases.is_over_share(holder, budget);
        let lowest = ladder.first()?.0.scaled(self.peak_factor());
        let is_allowed = |&&(rate, id): &&(Rate, u8)| {
            // Climbing takes a little more room than staying, or viewers would go to and fro.
            let share = self.params.rendition_share
                * if own.is_none_or(|own| own == id) { 1.0 } else { CLIMB_SHARE };
            (own == Some(id) && !is_lent)
                || rate.scaled(self.peak_factor())
                    <= leases.room_for(holder, budget.scaled(share), lowest)
        };
        ladder
            .iter()
            .rfind(is_allowed)
            .or(ladder.first())
            .filter(|_| ladder.len() > 1)
            .map(|&(_, id)| id)
    }

    fn decide(
        &mut self,
        now: Instant,
        holder: Holder,
        (purpose, rendition): (Purpose, u8),
        request: EdgeRequest,
    ) -> (EdgeDecision, Option<u8>) {
        let (feed, objects) =
            (&self.feeds[usize::from(rendition)], &self.store.renditions[usize::from(rendition)]);
        let (Some(oldest), Some(newest)) = (feed.manifests.front(), feed.manifests.back()) else {
            return (EdgeDecision::NoStream, None);
        };
        let (server, budget, renewal_slack) = self.budget_for(request.server, feed);
        let standing = self.leases[server as usize].standing(&holder);
        let has_no_path = purpose == Purpose::NoPath;
        let is_whole = standing.is_some() || server == Server::Edge;
        let room = budget.scaled(if is_whole { renewal_slack } else { 1.0 });
        let best = has_no_path.then(|| self.best_rendition(now, &holder, server, room)).flatten();
        let mean = feed.mean_rate.get();
        let allowed = best.map_or(mean, |id| self.feeds[usize::from(id)].mean_rate.get().min(mean));
        // One who is told to step down has a while to do it in.
        let has_time = standing.is_some_and(|(own, recalled)| {
            own == rendition && now - recalled < self.params.step_down_time
        });
        if (allowed < mean && !has_time) || (server == Server::Origin && purpose == Purpose::Start)
        {
            return (EdgeDecision::Full, best);
        }

        let start = self.start(feed, objects, TimeDelta::millis(100) * i64::from(request.waited));
        // A busy scene is ridden out on the burst and the viewer's delay, unless it goes on and on.
        let bitrate = mean.max(if request.is_behind { newest.bitrate } else { Rate::ZERO });
        let backlog = feed.manifests.iter().filter(|it| it.id.seq >= object_of(start).start);
        let backlog = backlog.map(|it| u64::from(it.len)).sum::<u64>() + MAX_OBJECT_LEN as u64;
        let usual = bitrate.bytes_in(self.params.stream_burst);
        let (gain, burst) = match (request.whole_stream, purpose) {
            (false, _) => (self.params.repair_gain, 0),
            (true, Purpose::Start) if standing.is_none() => (self.params.stream_gain, backlog),
            (true, Purpose::NoPath) if standing.is_none() => {
                (self.params.stream_gain, backlog.max(usual))
            }
            (true, _) => (self.params.stream_gain, usual),
        };
        // What may be recalled is leased for no longer than that takes.
        let may_be_recalled =
            best.is_some() && (self.leases[server as usize].softens || allowed < mean);
        let asked = Application {
            holder,
            purpose,
            drawn: request.drawn,
            rate: bitrate.scaled(gain),
            burst: burst.max(LEAST_BURST),
            rendition,
            kept: if has_no_path && request.whole_stream {
                allowed.scaled(self.peak_factor())
            } else {
                Rate::ZERO
            },
            is_recalled: allowed < mean,
            renewal_slack,
            max_duration: if may_be_recalled {
                self.params.min_lease
            } else {
                self.params.max_lease
            },
        };
        let Some(terms) = self.leases[server as usize].grant(now, asked, budget) else {
            return (EdgeDecision::Full, best);
        };
        let generations = i64::from(newest.id.seq - oldest.id.seq).max(1);
        let grant = Grant {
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
        };
        if server == Server::Edge {
            let until = &mut self.feeds[usize::from(rendition)].leased_until;
            *until = (now + terms.duration).max(*until);
        }
        (EdgeDecision::Granted(grant), best)
    }

    /// Where a viewer that has `waited` so long is to start: at the first keyframe since it asked, or
    /// at the latest with a buffer's worth after it, whichever is earlier. Failing both, it is the
    /// earliest keyframe that can be fetched, or else the latest object.
    fn start(&self, feed: &Feed, objects: &Objects, waited: TimeDelta) -> u32 {
        let end = objects.end() * GENERATIONS;
        let ready = feed.manifests.iter().filter(|it| it.id.seq < end);
        let latest = ready.clone().next_back().map_or(TimeDelta::ZERO, |it| it.time);
        let mut keyframes = ready.filter(|it| it.keyframe);
        let buffered = keyframes.clone().rfind(|it| latest - it.time >= self.params.start_buffer);
        let wanted = keyframes.clone().find(|it| latest - it.time <= waited);
        let start =
            buffered.into_iter().chain(wanted).min_by_key(|it| it.id.seq).or(keyframes.next());
        start.map_or(end.saturating_sub(GENERATIONS), |it| it.id.seq)
    }
}
