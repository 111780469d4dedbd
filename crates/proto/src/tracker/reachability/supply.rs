//! Supply and demand for each reachability class. See `journal/79-scarce-paths.md`.
//!
//! Viewers can all be fed if no set of them needs more than the upload that it can reach (Hall's
//! condition). Classes are nested, so the only sets that matter are "this class, and those that
//! reach no more than it does". The *load* of a class is that set's demand over that upload.

use crate::params::ReachParams;
use crate::tuning::LANES;
use crate::wire::Reach;

/// How much each class of parent is to be named to one caller, by [`Reach::index`].
pub(in crate::tracker) type ClassWeights = [f32; Reach::COUNT];

#[derive(Clone, Copy, Default)]
pub(in crate::tracker) struct Supply {
    viewers: [u32; Reach::COUNT],
    /// In lanes.
    upload: [u64; Reach::COUNT],
}

impl Supply {
    pub fn add(&mut self, reach: Reach, viewers: u32, upload: u64) {
        self.viewers[reach.index()] += viewers;
        self.upload[reach.index()] += upload;
    }

    pub fn remove(&mut self, reach: Reach, viewers: u32, upload: u64) {
        self.viewers[reach.index()] -= viewers;
        self.upload[reach.index()] -= upload;
    }

    /// Adds the classes of `other`, as parents only.
    pub fn with_upload_of(mut self, other: &Self) -> Self {
        Reach::all().for_each(|class| self.add(class, 0, other.upload[class.index()]));
        self
    }

    /// Adds the viewers of `other`, as children only.
    pub fn with_demand_of(mut self, other: &Self) -> Self {
        Reach::all().for_each(|class| self.add(class, other.viewers[class.index()], 0));
        self
    }

    pub fn viewers(&self) -> usize {
        self.viewers.iter().sum::<u32>() as usize
    }

    fn viewers_where(&self, test: impl Fn(Reach) -> bool) -> f64 {
        Reach::all().filter(|&it| test(it)).map(|it| self.viewers[it.index()]).sum::<u32>().into()
    }

    fn upload_reached_by(&self, class: Reach) -> u64 {
        Reach::all().filter(|&it| class.can_reach(it)).map(|it| self.upload[it.index()]).sum()
    }

    /// In lanes, of `class` and those that reach no more than it does.
    fn demand(&self, class: Reach) -> f64 {
        self.viewers_where(|it| it.is_within(class)) * f64::from(LANES)
    }

    fn load(&self, class: Reach) -> f64 {
        self.demand(class) / self.upload_reached_by(class).max(1) as f64
    }

    /// Whether the swarm's total upload says little about what `class` can get.
    fn is_scarce(&self, class: Reach) -> bool {
        let usable =
            Reach::all().filter(|it| !it.is_restricted()).map(|it| self.upload[it.index()]);
        class.is_restricted() || 2 * self.upload_reached_by(class) < usable.sum()
    }

    pub fn weighted_upload(&self, weights: &ClassWeights) -> f32 {
        self.upload.iter().zip(weights).map(|(&lanes, weight)| lanes as f32 * weight).sum()
    }

    /// The scarce sets that a viewer of class `reach` is in.
    fn scarce_sets(&self, reach: Reach) -> impl Iterator<Item = Reach> {
        Reach::all().filter(move |&it| reach.is_within(it) && self.is_scarce(it))
    }

    /// The lanes of demand that the upload which `reach` can get does not cover with a safety margin,
    /// if the stream runs over its price by the share `excess`.
    pub fn shortfall(&self, reach: Reach, params: &ReachParams, excess: f64) -> f64 {
        let shortfalls = self.scarce_sets(reach).map(|class| {
            let uplinks = self.viewers_where(|it| class.can_reach(it)).max(1.0);
            let limit = 1.0 - params.safety_margin / uplinks.sqrt();
            let limit = limit.max(params.least_load).min(params.most_load) / (1.0 + excess);
            self.demand(class) - limit * self.upload_reached_by(class) as f64
        });
        shortfalls.fold(0.0, f64::max)
    }

    /// Whether it does not cover the demand at all.
    pub fn is_short(&self, reach: Reach) -> bool {
        self.scarce_sets(reach).any(|class| self.load(class) > 1.0)
    }

    /// The share of the audience that a viewer of class `reach` could forward to.
    pub fn audience_share(&self, reach: Reach) -> f64 {
        self.viewers_where(|it| reach.can_reach(it)) / self.viewers().max(1) as f64
    }

    /// How much of a new viewer's `upload`, in lanes, anyone could take.
    pub fn usable(&self, reach: Reach, upload: u16) -> u16 {
        if !reach.is_restricted() {
            return upload;
        }
        let demand = self.viewers_where(|it| reach.can_reach(it)) * f64::from(LANES);
        upload.min((demand / (self.viewers_where(Reach::is_restricted) + 1.0)) as u16)
    }

    /// Which classes would pass on what the origin sends them to much of the audience, by
    /// [`Reach::index`]. Those that few can reach would not, nor those kept for a few by `weights`.
    pub fn seeds(&self, weights: &[ClassWeights; Reach::COUNT]) -> [bool; Reach::COUNT] {
        let audience: [f32; Reach::COUNT] = std::array::from_fn(|parent| {
            self.viewers.iter().zip(weights).map(|(&count, it)| count as f32 * it[parent]).sum()
        });
        let uploaders = audience.iter().zip(self.upload).filter(|&(_, upload)| upload > 0);
        let widest = uploaders.map(|(&audience, _)| audience).fold(0.0, f32::max);
        audience.map(|audience| 2.0 * audience >= widest)
    }

    /// Weights for each class of caller. A class of parent weighs less the more of it is needed by
    /// viewers who lack some path that the caller has.
    pub fn weights(&self, params: &ReachParams) -> [ClassWeights; Reach::COUNT] {
        let mut weights = [ClassWeights::default(); Reach::COUNT];
        let loads: Vec<_> = Reach::all().map(|class| (class, self.load(class) as f32)).collect();
        for caller in Reach::all() {
            for parent in Reach::all().filter(|&it| caller.can_reach(it)) {
                let rivals = loads.iter().filter(|(rival, _)| {
                    rival.can_reach(parent)
                        && !caller.is_within(*rival)
                        && self.viewers[rival.index()] > 0
                });
                let needed = rivals.map(|&(_, load)| load).fold(0.0, f32::max);
                weights[caller.index()][parent.index()] =
                    (1.0 - needed / params.reserved_load).max(params.least_weight);
            }
        }
        weights
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Nat;

    const PARAMS: &ReachParams = &ReachParams::DEFAULT;
    const OPEN: Reach = Reach::ipv4(Nat::Open);
    const CONE: Reach = Reach::ipv4(Nat::Cone);
    const SYMMETRIC: Reach = Reach::ipv4(Nat::Symmetric);
    const CONE_AND_IPV6: Reach = Reach { ipv6: true, ..CONE };
    const SYMMETRIC_AND_IPV6: Reach = Reach { ipv6: true, ..SYMMETRIC };

    impl Supply {
        fn has_room(&self, reach: Reach, params: &ReachParams) -> bool {
            self.shortfall(reach, params, 0.0) == 0.0
        }
    }

    /// Each class with so many viewers, who each upload so many streams.
    fn supply(classes: &[(Reach, u32, u32)]) -> Supply {
        let mut supply = Supply::default();
        for &(class, viewers, streams) in classes {
            supply.add(class, viewers, u64::from(viewers * streams) * u64::from(LANES));
        }
        supply
    }

    #[test]
    fn only_the_upload_that_a_class_can_reach_counts_for_it() {
        let supply = supply(&[(OPEN, 10, 2), (CONE, 1000, 2), (SYMMETRIC, 30, 9)]);
        assert!(supply.is_short(SYMMETRIC) && supply.has_room(CONE, PARAMS));
    }

    #[test]
    fn many_uplinks_may_be_loaded_further_than_a_few() {
        let three_quarters = |n: u32| supply(&[(OPEN, 4 * n, 1), (SYMMETRIC, 3 * n, 0)]);
        assert!(!three_quarters(10).has_room(SYMMETRIC, PARAMS));
        assert!(three_quarters(1000).has_room(SYMMETRIC, PARAMS));
    }

    #[test]
    fn classes_that_share_parents_are_loaded_together() {
        let classes =
            [(OPEN, 10, 2), (CONE, 99, 2), (SYMMETRIC, 10, 0), (SYMMETRIC_AND_IPV6, 20, 0)];
        assert!(supply(&classes[..3]).has_room(SYMMETRIC, PARAMS));
        assert!(supply(&classes).is_short(SYMMETRIC));
    }

    #[test]
    fn the_origin_seeds_neither_phones_nor_the_open_viewers_that_are_kept_for_them() {
        let seeds = |cones, phones| {
            let supply = supply(&[(OPEN, 10, 4), (CONE, cones, 2), (SYMMETRIC, phones, 9)]);
            let seeds = supply.seeds(&supply.weights(PARAMS));
            [OPEN, CONE, SYMMETRIC].map(|class| seeds[class.index()])
        };
        assert_eq!(seeds(500, 2), [true, true, false]);
        assert_eq!(seeds(500, 25), [false, true, false]);
        assert!(seeds(0, 25)[0]);
    }

    #[test]
    fn open_parents_are_kept_for_those_with_no_other_path() {
        let crowd = [(OPEN, 10, 4), (CONE, 100, 9), (CONE_AND_IPV6, 100, 9)];
        let weights = |phones| {
            let classes = [&crowd[..], &[(SYMMETRIC, phones, 0)]].concat();
            supply(&classes).weights(PARAMS)
        };
        assert_eq!(weights(0)[CONE.index()][OPEN.index()], 1.0);
        let crowded = weights(30);
        assert_eq!(crowded[SYMMETRIC.index()][OPEN.index()], 1.0);
        assert_eq!(crowded[SYMMETRIC.index()][CONE.index()], 0.0);
        for caller in [CONE, SYMMETRIC_AND_IPV6] {
            let weights = crowded[caller.index()];
            assert!(weights[OPEN.index()] < 0.2 * weights[CONE_AND_IPV6.index()]);
        }
    }
}
