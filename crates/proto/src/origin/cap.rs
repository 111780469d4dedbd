//! How the cap is shared: among the renditions, and between the stream and those who ask to join.

use super::seeder::Seeder;
use super::{KEPT_STREAMS, Origin, PACED_SHARE, STOPPED_AFTER, TRACKER_SHARE};
use crate::Rate;

/// While browsers are let in, the stream keeps at least this share of the pace...
const LEAST_KEPT_SHARE: f64 = 0.42;
/// ...and at most this.
const MOST_KEPT_SHARE: f64 = 0.85;
/// An edge's one copy of the stream, with TCP's overhead and room to catch up.
const EDGE_COPIES: f64 = 1.25;

impl Origin {
    /// Replaces [`OriginConfig::cap`](super::OriginConfig::cap). The node that it runs in must be told too.
    pub fn set_cap(&mut self, cap: Rate) {
        self.config.cap = cap;
        self.uplink.reset(cap);
        self.tracker.set_budget(cap.scaled(TRACKER_SHARE));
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

    /// [`Self::spare_egress`], less what the tracker and the viewers who fetch objects take of it. It is
    /// for a driver that does not count those itself. See journal 95.
    pub fn stranger_budget(&self) -> Rate {
        self.spare_egress().less(self.tracker.udp_egress()).less(self.edge.own_leased())
    }

    /// What an edge may take ahead of strangers: one copy of each rendition.
    pub fn edge_allowance(&self) -> Rate {
        self.live_rates().into_iter().sum::<Rate>().scaled(EDGE_COPIES)
    }

    /// The rate of each rendition, or zero for one that has stopped while others go on.
    pub(super) fn live_rates(&self) -> Vec<Rate> {
        let latest = self.seeders.iter().filter_map(|it| it.recorded).max();
        let stopped = latest.map(|(epoch, time)| (epoch, time - STOPPED_AFTER));
        let rate =
            |it: &Seeder| if it.recorded >= stopped { it.cache.bitrate() } else { Rate::ZERO };
        self.seeders.iter().map(rate).collect()
    }

    /// Shares the cap among the renditions, by their rates and their audiences. A prefix has one
    /// vote, or invented viewers of one rendition could starve the real ones of another.
    pub(super) fn share_cap(&mut self, rates: &[Rate]) {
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
}
