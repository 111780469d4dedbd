//! The figures that are given for each group as well as for everyone.

use serde::Serialize;
use swarmcast_proto::TimeDelta;

use super::Percentiles;
use crate::metrics::{Audience, Fraction};
use crate::source::FRAME_RATE;

/// How some viewers fared.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AudienceFigures {
    /// The share of wanted frames that were watchable.
    pub served: Option<f64>,
    /// The first percentile of the viewers' own `served`.
    pub served_p1: Option<f64>,
    /// The share of owed generations that were played.
    pub on_time: Option<f64>,
    /// The first percentile of the viewers' own `on_time`.
    pub on_time_p1: Option<f64>,
    /// The mean rate of the watchable frames' renditions, over that of the first.
    pub quality: Option<f64>,
    /// Changes of rendition for each minute of watchable frames.
    pub switches_per_min: Option<f64>,
    /// From asking until a steady picture began.
    pub join_s: Percentiles,
    /// The share of watching time in which the picture was frozen.
    pub stalled: Option<f64>,
    /// The same, counting every frame that stayed for over 150 ms.
    pub stalled_150ms: Option<f64>,
    /// The most that was sent towards a viewer in ten seconds, over what its downlink can carry.
    pub overrun: Percentiles,
    /// The bytes that entered a LAN for each byte of one stream, at the worst of them.
    pub copies_in: Option<f64>,
    /// What became of them.
    pub viewers: ViewerCounts,
}

/// What became of the viewers. The four counts after `asked` add up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ViewerCounts {
    /// All who asked. One that returns after leaving or crashing asks anew.
    pub asked: u64,
    /// Those that played something.
    pub admitted: u64,
    /// Those that never played, and stood refused when the run ended.
    pub refused: u64,
    /// Those that never played, and were still waiting when the run ended.
    pub queued_at_end: u64,
    /// Those that left or crashed without having played.
    pub left_unserved: u64,
    /// Those admitted that were later turned away.
    pub shed: u64,
    /// The most that had a moving picture at once.
    pub peak_playing: u64,
}

impl AudienceFigures {
    pub(super) fn new(audience: &Audience, ticks: usize) -> Self {
        let &Audience { admitted, refused, queued_at_end, left_unserved, shed, .. } = audience;
        Self {
            served: audience.served.value(),
            served_p1: first_percentile(&audience.served_each),
            on_time: audience.on_time.value(),
            on_time_p1: first_percentile(&audience.on_time_each),
            quality: audience.quality.value(),
            switches_per_min: Fraction {
                part: audience.switches * 60 * u64::from(FRAME_RATE),
                whole: audience.served.part,
            }
            .value(),
            join_s: Percentiles::of(&audience.join, TimeDelta::secs(1)),
            stalled: audience.stalled.value(),
            stalled_150ms: audience.stalled_150ms.value(),
            overrun: Percentiles::of_values(&audience.overrun_each),
            copies_in: (audience.copies_in_each.iter().filter_map(|site| site.value()))
                .max_by(f64::total_cmp),
            viewers: ViewerCounts {
                asked: admitted + refused + queued_at_end + left_unserved,
                admitted,
                refused,
                queued_at_end,
                left_unserved,
                shed,
                peak_playing: audience.playing.values(ticks).into_iter().max().unwrap_or(0),
            },
        }
    }
}

fn first_percentile(each: &[Fraction]) -> Option<f64> {
    let mut values: Vec<_> = each.iter().filter_map(|fraction| fraction.value()).collect();
    let rank = values.len().div_ceil(100).checked_sub(1)?;
    Some(*values.select_nth_unstable_by(rank, f64::total_cmp).1)
}
