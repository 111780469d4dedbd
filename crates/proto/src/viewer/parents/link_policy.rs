//! What a viewer does differently according to the links that it has. See `journal/213-link-profiles.md`.
//!
//! Two properties of a link change the best strategy: that it is *slow* to open, and that it is
//! *narrow*, because the carrier's own congestion window lets only a few lanes through. This file
//! alone weighs them. The rest of the viewer reads the decision that concerns it.

use crate::{LinkProfile, Params};

#[derive(Clone, Copy)]
pub(crate) struct LinkPolicy {
    /// More parents are sought from neighbours first, since every introduction costs a tracker bytes.
    pub asks_neighbours: bool,
    /// The load up to which newcomers may book. The rest is kept for replacing lost parents.
    pub newcomer_load: f32,
    /// The least [`LinkProfile::report_spacing`] to expect of our children.
    pub report_spacing: u8,
    /// We offer no more lanes than this, since more would draw more calls than we can take.
    pub most_lanes: f64,
    /// A start must be chosen before most parents have said what they hold.
    pub starts_unheard: bool,
    /// The links can carry more than the live stream, so a backlog can be fetched beside it.
    pub can_catch_up: bool,
    /// An urgent repair is asked of two parents.
    pub hedges: bool,
    /// While pollution is about, whole generations may be pulled in place of pushes.
    pub may_verify_first: bool,
    /// With no more parents than this, it is links that we lack, and not the swarm's upload.
    pub too_few_parents: usize,
    /// The most parents that are kept for the sake of a reserve.
    pub most_for_reserve: usize,
    /// The origin's lanes lessen the search for parents by at most this many thin bookings.
    pub origin_bookings: u8,
    /// The share of an uplink that is not to be counted on, for each unit of loss beyond heavy loss.
    pub loss_discount: f32,
}

impl LinkPolicy {
    /// For a viewer whose link to its own kind is `own`. It has `links` to its parents, of which
    /// `peers` are to other viewers.
    pub fn new(
        params: &Params,
        own: LinkProfile,
        links: impl Iterator<Item = LinkProfile> + Clone,
        peers: usize,
    ) -> Self {
        let count = |test: fn(&LinkProfile) -> bool| links.clone().filter(test).count();
        let is_slow = |link: &LinkProfile| link.setup_round_trips > 1;
        let all_slow = is_slow(&own);
        let many_slow = all_slow || 3 * count(is_slow) > count(|_| true);
        let narrow =
            if peers == 0 { own.has_window } else { 2 * count(|it| it.has_window) > peers };
        let Params { parents, sender, .. } = params;
        Self {
            asks_neighbours: many_slow,
            newcomer_load: if many_slow { sender.slow_newcomer_load } else { sender.newcomer_load },
            report_spacing: if many_slow { LinkProfile::RTP.report_spacing } else { 1 },
            most_lanes: if all_slow { 200.0 } else { f64::INFINITY },
            starts_unheard: all_slow,
            can_catch_up: !narrow,
            hedges: !narrow,
            may_verify_first: !narrow,
            too_few_parents: if narrow { parents.fewest } else { 0 },
            most_for_reserve: if narrow { parents.most } else { parents.most_for_reserve },
            origin_bookings: if narrow { 2 } else { u8::MAX },
            loss_discount: if narrow { 6.0 } else { 0.0 },
        }
    }
}
