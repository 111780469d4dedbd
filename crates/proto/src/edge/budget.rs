//! The edge's budget, as an origin keeps it for every server that grants leases. See journal 4800.
//!
//! No server has a share. Each is told how the whole edge stands, and may grant only a little more than it last
//! reported. A place is a signed note that any server renews, and its room goes with it. So when a server is lost,
//! its places are *unseen*: they count until their holders show them elsewhere, or their leases must have ended.
//!
//! An origin that is not heard may be alive, and go on renewing and granting. So while the two are parted, unseen
//! places count for good, and each origin leaves the other half of what was free.

use std::collections::{BTreeMap, VecDeque};

use super::account::{Account, Change};
use super::admission::{ADMISSION_LIFE, Admission, EdgeTotal, Elsewhere};
use super::lease_length::longest_under;
use super::leases_out::LeasesOut;
use super::ties::{Side, Ties};
use super::{FETCH_TIMEOUT, UNLIMITED};
use crate::fair_share::{self, Demand};
use crate::params::EdgeParams;
use crate::{Instant, Rate, TimeDelta};

/// Until its next report has been answered, a tracker may grant this much more of the pool, or a few places.
const STEP_SHARE: f64 = 0.08;
const FEW_PLACES: f64 = 4.0;
/// What is free may be one lease's worth, so servers that are refusing take turns of this length to have it first.
/// A viewer that is refused asks again after a second or more.
const TURN: TimeDelta = TimeDelta::secs(2);
/// The share that is saved for a restart moves in steps of this size, and stays one ahead of a rush.
const SHARE_STEP: f64 = 1.0 / 32.0;
/// Rates are whole bytes, so a half of one may be a little less than that.
const ROUNDING: f64 = 1e-3;
/// A place that moves is counted at both servers for at most this long.
const HANDOVER_TIME: TimeDelta = TimeDelta::millis(1_500);

/// How an origin stands, in one tick.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// That of all streams together, and this stream's part. Only a fall in the first revokes places: a part falls
    /// whenever another stream's rises. See journal 3452.
    pub whole: Rate,
    pub part: Rate,
    pub unix_s: u64,
    pub is_active: bool,
    /// It has a partner, and the two do not both hear each other.
    pub is_parted: bool,
    /// What its partner last said, if that has ever been heard.
    pub partners: Option<EdgeTotal>,
    /// When we sent the latest heartbeat that the partner is known to have had.
    pub confirmed: Option<Instant>,
}

struct Parting {
    ties: Ties,
    /// What all places came to when it began.
    places: Rate,
    /// The unseen places whose leases would have ended, unless the other origin has renewed them.
    abroad: Rate,
}

pub(crate) struct Budget {
    params: &'static EdgeParams,
    side: Side,
    started: Instant,
    was_active: bool,
    /// The unseen places, by when their leases end.
    unseen: BTreeMap<Instant, Rate>,
    /// All the places that have come from another server so far, and when the last did.
    arrived: Rate,
    last_arrival: Instant,
    /// While this origin stands by: what the other has, beyond what trackers report to both.
    only_partners: EdgeTotal,
    /// The same for its leases with no place, since then, and when the last of those ends.
    partners_others: (Rate, Instant),
    has_been_in_touch: bool,
    /// The [`Self::certain_share`] that the last run saved. It is zero once the partner has been in touch.
    saved_share: f64,
    certain_share: f64,
    parting: Option<Parting>,
    total: EdgeTotal,
    /// The totals that the partner may take for the latest, each with when we began to tell it, while we lead in touch.
    told: VecDeque<(Instant, EdgeTotal)>,
    kept_for_partner: Option<Rate>,
    leases_out: LeasesOut,
}

impl Budget {
    pub fn new(params: &'static EdgeParams, side: Side, now: Instant) -> Self {
        Self {
            params,
            side,
            started: now,
            was_active: false,
            unseen: BTreeMap::new(),
            arrived: Rate::ZERO,
            last_arrival: Instant::LONG_AGO,
            only_partners: EdgeTotal::default(),
            partners_others: (Rate::ZERO, now),
            has_been_in_touch: false,
            saved_share: 0.0,
            certain_share: 0.0,
            parting: None,
            total: EdgeTotal::default(),
            told: VecDeque::new(),
            kept_for_partner: None,
            leases_out: LeasesOut::default(),
        }
    }

    /// All servers' leases, as of the last tick.
    pub fn total(&self) -> EdgeTotal {
        self.total
    }

    /// While the other origin is not heard: how much of this stream's part is left to it.
    pub fn kept_for_partner(&self) -> Option<Rate> {
        self.kept_for_partner
    }

    /// The share of the budget that the other origin would leave alone, if this one restarted now and never heard it.
    pub fn certain_share(&self) -> f64 {
        self.certain_share
    }

    /// Takes what the last run gave as that.
    pub fn set_saved_share(&mut self, share: f64) {
        (self.saved_share, self.certain_share) = (share, share);
    }

    /// For [`Self::follow_run`], should this origin restart.
    pub fn leases_out(&self) -> LeasesOut {
        self.leases_out
    }

    /// The last run on this machine had these `leases` out, and their holders will draw on in this one.
    pub fn follow_run(&mut self, leases: LeasesOut) {
        self.expect(leases.rate, leases.until());
        self.leases_out = leases;
    }

    /// Call it in each tick. It sets the admission of `all` servers, of which the first is the origin's own frontend.
    pub fn divide(&mut self, now: Instant, standing: Standing, all: &mut [&mut Account]) {
        self.follow_partner(now, standing);
        for account in all.iter_mut() {
            let change = account.follow(now, standing.is_parted, self.arrived);
            self.on_change(now, change, standing.whole);
        }
        while let Some(ended) = self.unseen.first_entry().filter(|it| *it.key() <= now) {
            let places = ended.remove();
            self.parting.iter_mut().for_each(|it| it.abroad = it.abroad + places);
        }

        let present = all.iter().filter(|it| it.is_counted()).map(|it| it.leases.moves.present);
        let places = (present.sum::<Rate>() + self.unseen()).min(standing.whole);
        let others = all[1..].iter().map(|it| it.beyond_places(now)).sum::<Rate>();
        let others = others + all[0].leases.taken.less(all[0].leases.moves.present);
        self.total = EdgeTotal { places, others: others.min(standing.whole) };
        if let Some(theirs) =
            standing.partners.filter(|_| !standing.is_active && !standing.is_parted)
        {
            let others = theirs.others.less(others);
            self.only_partners = EdgeTotal { places: theirs.places.less(places), others };
        }
        self.follow_told(now, standing);
        let unplaced = all.iter().filter(|it| it.is_counted()).map(|it| it.leases.unplaced);
        let leased = (places + unplaced.sum()).min(standing.whole);
        self.leases_out.cover(leased, self.last_end(now, places), standing.whole);

        let pool = self.pool(now, standing.part, all);
        self.kept_for_partner = standing.is_parted.then(|| standing.part.less(pool));
        self.follow_certain_share(standing.part, pool);
        self.admit(now, standing, pool, all);
        self.cut_places(now, standing, all);
    }

    fn follow_told(&mut self, now: Instant, standing: Standing) {
        let Some(confirmed) =
            standing.confirmed.filter(|_| standing.is_active && !standing.is_parted)
        else {
            return self.told.clear();
        };
        self.told.push_back((now, self.total));
        let had = self.told.partition_point(|&(since, _)| since < confirmed);
        self.told.drain(..had.saturating_sub(1));
    }

    /// What the partner would leave us if we were parted now, whichever of our totals it had last.
    fn left_by_partner(&self, part: Rate, place: Rate) -> Option<Rate> {
        let left = |&(_, EdgeTotal { places, others }): &(Instant, EdgeTotal)| {
            // In less than a place the partner could let nobody in.
            places + beyond_places(part, places, others).max(place)
        };
        self.told.iter().map(left).min()
    }

    fn unseen(&self) -> Rate {
        self.unseen.values().copied().sum()
    }

    /// By then every lease has ended that any server can grant `now`, if all `places` come to so much.
    fn last_end(&self, now: Instant, places: Rate) -> Instant {
        now + ADMISSION_LIFE + longest_under(places, self.params) + FETCH_TIMEOUT
    }

    fn expect(&mut self, places: Rate, until: Instant) {
        if places > Rate::ZERO {
            let so_far = self.unseen.entry(until).or_default();
            *so_far = *so_far + places;
        }
    }

    fn on_change(&mut self, now: Instant, change: Change, whole: Rate) {
        match change {
            Change::None => {}
            Change::Joined(places) => self.on_seen(places),
            Change::Lost { places, until } => self.expect(places.min(whole), until),
            Change::Moved { arrived, left } => {
                self.on_seen(arrived);
                if arrived > Rate::ZERO {
                    (self.arrived, self.last_arrival) = (self.arrived + arrived.min(whole), now);
                }
                // Its arrival elsewhere may have been taken for that of an unseen place.
                let until = self.unseen.last_key_value().map_or(now, |(&until, _)| until);
                self.expect(left.min(whole), until);
            }
        }
    }

    /// Nothing says which unseen places these are, so they are taken for those that would be forgotten first.
    fn on_seen(&mut self, mut places: Rate) {
        let abroad = self.parting.iter_mut().map(|it| &mut it.abroad);
        for unseen in abroad.chain(self.unseen.values_mut()) {
            (*unseen, places) = (unseen.less(places), places.less(*unseen));
        }
    }

    fn follow_partner(&mut self, now: Instant, standing: Standing) {
        let Standing { whole, unix_s, is_active, is_parted, partners, .. } = standing;
        let theirs = partners.unwrap_or_default();
        let until = self.last_end(now, theirs.places);
        if is_active || is_parted {
            let EdgeTotal { places, others } = std::mem::take(&mut self.only_partners);
            if places + others > Rate::ZERO {
                self.expect(places, until);
                self.total.places = self.total.places + places;
                self.partners_others = (others, until);
            }
        }
        let has_taken_over = !std::mem::replace(&mut self.was_active, is_active) && is_active;
        if !is_parted {
            (self.has_been_in_touch, self.saved_share) = (true, 0.0);
            if let Some(Parting { places, abroad, .. }) = self.parting.take() {
                self.expect(theirs.places.min(abroad + whole.less(places).scaled(0.5)), until);
            }
            return;
        }
        // The partner takes half of what it knows to be free.
        let agreed = self.told.iter().map(|(_, it)| it.places).fold(self.total.places, Rate::min);
        let parting = self.parting.get_or_insert(Parting {
            ties: Ties::new(self.side, unix_s, partners.is_some()),
            places: if self.has_been_in_touch { agreed } else { Rate::ZERO },
            abroad: Rate::ZERO,
        });
        // Since before this origin started, the other may have been gathering every place.
        if !self.has_been_in_touch && parting.places == Rate::ZERO {
            let unseen = self.unseen.values().copied().sum();
            (parting.places, parting.abroad) = (whole, whole.less(unseen));
        }
        if has_taken_over {
            parting.ties.begin_by(unix_s);
        }
    }

    /// What this origin's side may spend, with its unseen places, until their leases end.
    fn pool(&self, now: Instant, part: Rate, all: &[&mut Account]) -> Rate {
        let lost = all.iter().filter(|it| it.is_the_partners()).map(|it| it.beyond_places(now));
        let (others, until) = self.partners_others;
        let others = lost.sum::<Rate>() + if now < until { others } else { Rate::ZERO };
        let Some(parting) = &self.parting else { return part.less(others) };
        let theirs = parting.abroad + beyond_places(part, parting.places, others);
        part.less(theirs).max(part.scaled(self.saved_share))
    }

    /// Updates [`Self::certain_share`].
    fn follow_certain_share(&mut self, part: Rate, pool: Rate) {
        let places = self.parting.as_ref().map_or(self.total.places, |it| it.places);
        let margin = if self.parting.is_some() || places == Rate::ZERO { 0.0 } else { SHARE_STEP };
        let share =
            (part.less(places).scaled(0.5).min(pool).ratio(part) - margin).max(self.saved_share);
        let steps = |share: f64| (share / SHARE_STEP + ROUNDING).floor() * SHARE_STEP;
        // It rises less readily than it falls, so that it is seldom written.
        if part > Rate::ZERO
            && (share < self.certain_share
                || share >= self.certain_share + 2.0 * SHARE_STEP
                || places == Rate::ZERO)
        {
            self.certain_share = steps(share);
        }
    }

    fn admit(&self, now: Instant, standing: Standing, pool: Rate, all: &mut [&mut Account]) {
        let is_shared = all.len() > 1;
        let unseen = self.unseen() + self.only_partners.places;
        let lost = all
            .iter()
            .filter(|it| !it.is_counted() && !it.is_the_partners())
            .map(|it| it.beyond_places(now));
        let unheard = lost.sum::<Rate>() + unseen;
        let lost_for = all.iter().filter_map(|it| it.lost_for(now)).min();
        all.iter_mut().for_each(|it| it.admission = Admission::default());
        let mut all = counted(all);

        let owed = |it: &Account| it.leases.owed().less(it.doubtful());
        let placed = |it: &Account| it.believed.less(it.doubtful());
        let sum = |of: &dyn Fn(&Account) -> Rate| all.iter().map(|it| of(it)).sum::<Rate>();
        let (taken, all_owed, all_placed) = (sum(&|it| it.leases.taken), sum(&owed), sum(&placed));
        let free = pool.less(taken + unheard);
        let mut liable = sum(&Account::liability) + unheard;
        let most_liable = liable.max(pool);
        let place = all.iter().map(|it| it.leases.new_place).max().unwrap_or_default();
        // A parting is noticed only after a silence, so we keep to our part of one all the time.
        let confirmed = self.left_by_partner(standing.part, place).filter(|&it| it < pool);

        let claim = |it: &Account| it.weight + it.leases.taken.ratio(taken);
        let all_claims = all.iter().map(|it| claim(it)).sum::<f64>().max(f64::MIN_POSITIVE);
        let claims = Vec::from_iter(all.iter().map(|it| claim(it) / all_claims));
        // Just after a start, a tracker that has yet to call may hold anything.
        let is_early = is_shared && now - self.started < ADMISSION_LIFE;
        let steps =
            steps(now, (pool, place), if is_early { Rate::ZERO } else { free }, &all, &claims);
        for ((account, claim), step) in all.iter_mut().zip(claims).zip(steps) {
            let (own, others) = (account.leases.taken, liable.less(account.liability()));
            let ceiling = (own + step).min(confirmed.unwrap_or(pool).less(others));
            liable = others + account.liability().max(ceiling);
            account.admission = Admission {
                pool,
                elsewhere: Elsewhere {
                    taken: (taken.less(own) + unheard).min(standing.whole),
                    places: all_placed.less(placed(account)),
                    unseen,
                },
                ceiling: match is_shared {
                    true => ceiling,
                    false => confirmed.map_or(UNLIMITED, |it| it.less(others)),
                },
                left: account.leases.moves.left,
                left_by_others: standing.part.less(all_owed.less(owed(account))),
                cut_to: None,
                claim,
                fraction: (own + free.scaled(claim)).max(ceiling).ratio(taken + free).min(1.0),
                ties: self.parting.as_ref().map(|it| it.ties),
                lost_for,
                is_shared,
            };
        }
        assert!(liable <= most_liable, "ceilings rise only into what no server can be using");
    }

    /// A server's word on its places is taken for what it had and for what nobody else has, but no more.
    /// So one that comes with too many loses its own, and takes none from another.
    fn cut_places(&self, now: Instant, standing: Standing, all: &mut [&mut Account]) {
        let placed = |it: &Account| it.believed.less(it.doubtful());
        let mut all = counted(all);
        let mut sum: Rate = all.iter().map(|it| placed(it)).sum();
        for account in &mut all {
            let others = sum.less(placed(account));
            let most = account.believed.max(standing.part.less(others) + account.doubtful());
            account.believed = account.leases.places.min(most);
            sum = others + placed(account);
        }
        let (kept, is_shared) = (standing.whole.ratio(sum), all.len() > 1);
        for account in all.iter_mut().filter(|_| is_shared) {
            let cut_to = account.believed.scaled(kept.min(1.0));
            let is_settled = now - self.last_arrival >= HANDOVER_TIME;
            account.admission.cut_to =
                (is_settled && cut_to < account.leases.places).then_some(cut_to);
        }
    }
}

/// What an origin leaves to one that it does not hear, beyond the `places` that both knew of: half of the rest, or
/// the `others` that it last told of with a step for those to grow by.
fn beyond_places(part: Rate, places: Rate, others: Rate) -> Rate {
    let step = if others > Rate::ZERO { part.scaled(STEP_SHARE) } else { Rate::ZERO };
    part.less(places).scaled(0.5).max(others + step)
}

fn counted<'a>(all: &'a mut [&mut Account]) -> Vec<&'a mut Account> {
    all.iter_mut().filter(|it| it.is_counted()).map(|it| &mut **it).collect()
}

/// How much of what is `free` each server may grant next. Less than a place may be of no use, so one after another
/// has that much first.
fn steps(
    now: Instant,
    (pool, place): (Rate, Rate),
    free: Rate,
    all: &[&mut Account],
    claims: &[f64],
) -> Vec<Rate> {
    let step = pool.scaled(STEP_SHARE).max(place.scaled(FEW_PLACES));
    let refusing = Vec::from_iter((0..all.len()).filter(|&it| all[it].leases.is_refusing));
    let turn = refusing.get((now.as_micros() / TURN.as_micros()) as usize % refusing.len().max(1));
    let demands = |(index, &claim): (usize, &f64)| {
        let is_wanted = claim > 0.0 || all[index].leases.is_refusing;
        let rank = if turn == Some(&index) {
            0
        } else if is_wanted {
            1
        } else {
            3
        };
        let more = if is_wanted { step.less(place) } else { Rate::ZERO };
        [Demand::new((rank, index), place), Demand::new((2, 0), more).weighing(claim + STEP_SHARE)]
    };
    let demands = Vec::from_iter(claims.iter().enumerate().flat_map(demands));
    fair_share::divide(free, &demands).chunks(2).map(|it| it[0] + it[1]).collect()
}
