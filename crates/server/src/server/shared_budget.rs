//! The cap and the edge's budget of a server with many streams, each on a thread. See journal 1233.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::{Instant, Origin, Pool, PoolDemand, Rate, TimeDelta};

use crate::Egress;

/// How often a stream takes its shares.
const INTERVAL: TimeDelta = TimeDelta::millis(100);
/// Rates of bytes and of calls are taken over about this long.
const WINDOW: TimeDelta = TimeDelta::secs(2);
/// A stream that stands by keeps room for this many copies of its input, to seed at once if it takes over.
const TAKEOVER_COPIES: f64 = 6.0;
/// A new lease on the server's own port needs about this many copies of the cap, with its burst.
const LEASE_COPIES: f64 = 3.0;

/// Matches that are over have the first share of the cap for their copies, and the second if no live one wants that.
/// They have it between them, since replays need the rest.
const COPY_SHARES: [f64; 2] = [0.03, 0.5];

/// What the gateway's threads must honour for a stream.
#[derive(Default)]
pub(super) struct Promises {
    spare: Rate,
    edge_allowance: Rate,
    leases: Vec<(SocketAddr, Rate)>,
}

impl Promises {
    pub fn of(origin: &Origin) -> Self {
        Self {
            spare: origin.spare_egress(),
            edge_allowance: origin.edge_allowance(),
            leases: origin.own_leases().collect(),
        }
    }

    /// Tells `egress` of `all` that it carries.
    pub fn keep<'a>(all: impl Iterator<Item = &'a Self> + Clone, egress: &Egress) {
        egress.set_stranger_budget(all.clone().map(|it| it.spare).sum());
        egress.set_edge_allowance(all.clone().map(|it| it.edge_allowance).sum());
        egress.set_leases(all.flat_map(|it| it.leases.iter().copied()));
    }
}

/// Clones share it.
#[derive(Clone)]
pub struct SharedBudget(Arc<Mutex<State>>);

struct State {
    cap: Pool,
    edge: Option<Pool>,
    streams: BTreeMap<u64, Usage>,
    last_number: u64,
    next_sharing: Instant,
}

/// By these, the bytes that the gateway sends are laid to one stream or another.
#[derive(Default)]
struct Usage {
    promises: Promises,
    /// In bytes a second: about what the edge and lease holders fetch.
    fetched: f64,
    /// Viewers' requests lately.
    calls: f64,
    /// What it books of the cap for those who are watching.
    booked: Rate,
    /// It only copies its folder.
    is_copy: bool,
}

impl SharedBudget {
    /// With no streams yet.
    pub fn new(cap: Rate, edge_budget: Option<Rate>) -> Self {
        let (cap, edge, (streams, last_number, next_sharing)) =
            (Pool::new(cap), edge_budget.map(Pool::new), Default::default());
        Self(Arc::new(Mutex::new(State { cap, edge, streams, last_number, next_sharing })))
    }

    /// Replaces the cap.
    pub fn set_cap(&self, cap: Rate) {
        self.0.lock().cap.total = cap;
    }

    /// Replaces the edge's budget, if there is an edge.
    pub fn set_edge_budget(&self, budget: Rate) {
        self.0.lock().edge.iter_mut().for_each(|pool| pool.total = budget);
    }

    /// The edge's whole budget.
    pub fn edge_budget(&self) -> Option<Rate> {
        self.0.lock().edge.as_ref().map(|pool| pool.total)
    }

    /// What all streams ask of the cap for those who are watching, with room for a busy scene.
    /// Only the rest can let more in.
    pub fn booked(&self) -> Rate {
        self.0.lock().streams.values().map(|it| it.booked).sum()
    }

    /// The whole cap.
    pub fn cap(&self) -> Rate {
        self.0.lock().cap.total
    }

    pub(super) fn join(&self) -> Member {
        let mut state = self.0.lock();
        state.last_number += 1;
        Member {
            budget: self.clone(),
            number: state.last_number,
            last: None,
            common_rate: 0.0,
            share_of_common: 0.0,
            input_rate: Rate::ZERO,
            left_of_edge: None,
        }
    }
}

/// One stream's part in a [`SharedBudget`]. Dropping it frees its shares.
pub(super) struct Member {
    budget: SharedBudget,
    number: u64,
    /// When it last took its shares, and the bytes that no stream's socket had sent by then.
    last: Option<(Instant, u64)>,
    /// The rate of those, in bytes a second.
    common_rate: f64,
    /// The part of them that counts as this stream's.
    pub share_of_common: f64,
    pub input_rate: Rate,
    /// What old video leaves of the edge's budget, for all the streams together.
    pub left_of_edge: Option<Rate>,
}

impl Member {
    /// Call it every `period`. `waiting` viewers are in no swarm's count.
    pub fn update(
        &mut self,
        now: Instant,
        period: TimeDelta,
        driver: &mut Driver<Origin, WebRtc>,
        waiting: usize,
    ) {
        if self.last.is_none_or(|(at, _)| now - at >= INTERVAL) {
            self.take_shares(now, driver, waiting);
        }
        let promises = Promises::of(driver.role());
        let mut state = self.budget.0.lock();
        state.streams.entry(self.number).or_default().promises = promises;
        if now >= state.next_sharing {
            state.next_sharing = now + period / 2;
            Promises::keep(
                state.streams.values().map(|it| &it.promises),
                driver.socket_mut().egress(),
            );
        }
    }

    /// The share of the cap for a stream that only copies its folder.
    pub fn share_for_copy(&self) -> Rate {
        let State { cap: pool, streams, .. } = &mut *self.budget.0.lock();
        streams.entry(self.number).or_default().is_copy = true;
        let copies = streams.values().filter(|it| it.is_copy).count() as f64;
        let [needed, wanted] = COPY_SHARES.map(|share| pool.total.scaled(share / copies));
        pool.take(self.number, PoolDemand { needed, wanted, ..PoolDemand::default() }).min(wanted)
    }

    /// So many more of viewers' requests have come.
    pub fn count_calls(&self, calls: u32) {
        self.budget.0.lock().streams.entry(self.number).or_default().calls += f64::from(calls);
    }

    fn take_shares(&mut self, now: Instant, driver: &mut Driver<Origin, WebRtc>, waiting: usize) {
        let common = driver.socket_mut().common_bytes();
        let (then, common_then) = self.last.replace((now, common)).unwrap_or((now, common));
        let kept = (-(now - then).as_secs_f64() / WINDOW.as_secs_f64()).exp();
        self.common_rate =
            self.common_rate * kept + (common - common_then) as f64 / WINDOW.as_secs_f64();

        let origin = driver.role_mut();
        let (swarms, mut on_edge) = (origin.audience(), origin.demand_on_edge(now, waiting));
        // An HLS player that has paused keeps its lease for longer than it counts as watching.
        let watching = swarms.watching.max(origin.hls_players());
        let audience = watching as f64 + swarms.queued.max(waiting as f64);
        let mut on_cap = PoolDemand { audience, ..origin.demand_on_cap() };
        on_cap.wanted = on_cap.wanted + self.input_rate.scaled(LEASE_COPIES * waiting as f64);
        if audience == 0.0 {
            on_edge.least = Rate::ZERO;
        }
        if !origin.is_active() {
            on_cap.needed = on_cap.needed.max(self.input_rate.scaled(TAKEOVER_COPIES));
        }

        let state = &mut *self.budget.0.lock();
        origin.set_cap_share(state.cap.take(self.number, on_cap));
        if let Some(pool) = &mut state.edge {
            let whole = pool.total;
            pool.total = self.left_of_edge.map_or(whole, |left| left.min(whole));
            origin.set_edge_part(pool.take(self.number, PoolDemand { audience, ..on_edge }));
            pool.total = whole;
        }
        let usage = state.streams.entry(self.number).or_default();
        let fill =
            if on_edge.in_use > Rate::ZERO { usage.promises.edge_allowance } else { Rate::ZERO };
        let leased: Rate = usage.promises.leases.iter().map(|&(_, rate)| rate).sum();
        usage.fetched = (fill + leased).as_bytes_per_sec() as f64;
        usage.calls *= kept;
        usage.booked = on_cap.needed;
        self.share_of_common = self.common_share(&state.streams);
        driver.socket_mut().set_common_share(self.share_of_common);
    }

    /// Objects are laid to the streams that have promised them, and the rest to those that are being called.
    fn common_share(&self, streams: &BTreeMap<u64, Usage>) -> f64 {
        let share_by = |measure: fn(&Usage) -> f64| {
            let weight = |it| measure(it) + f64::EPSILON;
            weight(&streams[&self.number]) / streams.values().map(weight).sum::<f64>()
        };
        let fetched: f64 = streams.values().map(|it| it.fetched).sum();
        let objects = (fetched / self.common_rate.max(1.0)).min(1.0);
        objects * share_by(|it| it.fetched) + (1.0 - objects) * share_by(|it| it.calls)
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let State { cap, edge, streams, .. } = &mut *self.budget.0.lock();
        edge.iter_mut().chain([cap]).for_each(|pool| pool.leave(self.number));
        streams.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_of_matches_that_are_over_leave_half_of_the_cap_to_replays() {
        let budget = SharedBudget::new(Rate::kbps(1_000), None);
        let members = [(); 4].map(|()| budget.join());
        let total = || members.iter().map(Member::share_for_copy).sum::<Rate>();
        assert_eq!([(); 3].map(|()| total())[2], Rate::kbps(500));
    }
}
