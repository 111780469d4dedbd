//! The best rendition that a viewer has any use for. See journal 1460.

use super::ladder::{Ladder, Rung};
use crate::{Heights, Rate};

/// A picture that has this share of the screen's height is taken to fill it.
const NEARLY_FILLS: f64 = 0.9;

/// Limits on the rendition that a viewer chooses by itself. It plays the lowest if none is within them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ceiling {
    /// The highest mean rate.
    pub bitrate: Option<Rate>,
    /// The pixels along the shorter side of the picture, as it is shown. The viewer goes no higher
    /// than the smallest picture that fills them.
    pub screen: Option<u16>,
}

impl Ceiling {
    /// The best of `ladder` within both limits, unless they rule nothing out.
    pub(super) fn rung<'a>(&self, ladder: &'a Ladder, heights: &Heights) -> Option<&'a Rung> {
        let height = |rung: &Rung| heights.0.get(usize::from(rung.id)).copied().unwrap_or(0);
        let fills = |height: &u16| {
            self.screen.is_some_and(|it| f64::from(*height) > f64::from(it) * NEARLY_FILLS)
        };
        let enough = ladder.live().map(height).filter(fills).min().unwrap_or(u16::MAX);
        let fits = |rung: &&Rung| {
            height(rung) <= enough && self.bitrate.is_none_or(|most| rung.bitrate <= most)
        };
        let best = ladder.live().find(fits).or(ladder.live().next_back())?;
        ladder.live().any(|it| it.bitrate > best.bitrate).then_some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::SwarmLoad;

    fn chosen(heights: [u16; 4], kbps: Option<u64>, screen: Option<u16>) -> Option<u8> {
        let swarms = [(0, 8_000), (1, 4_000), (2, 2_500), (3, 800)].map(|(rendition, kbps)| {
            SwarmLoad { rendition, bitrate: Rate::kbps(kbps), ..Default::default() }
        });
        let mut ladder = Ladder::default();
        ladder.update(&swarms, 1.0, Rate::ZERO);
        let heights = Heights(std::array::from_fn(|id| heights.get(id).copied().unwrap_or(0)));
        Ceiling { bitrate: kbps.map(Rate::kbps), screen }.rung(&ladder, &heights).map(|it| it.id)
    }

    #[test]
    fn a_screen_takes_the_best_of_the_smallest_pictures_that_fill_it() {
        let on = |screen| chosen([1080, 720, 720, 360], None, Some(screen));
        assert_eq!([100, 390, 440, 790].map(on), [Some(3), Some(3), Some(1), Some(1)]);
        assert_eq!([810, 2160].map(on), [None, None]);
    }

    #[test]
    fn pictures_of_unknown_size_are_not_ruled_out() {
        assert_eq!([0, 200].map(|screen| chosen([0; 4], None, Some(screen))), [None, None]);
    }

    #[test]
    fn the_lower_of_the_two_limits_holds_and_the_lowest_rendition_is_always_allowed() {
        let within = |kbps| chosen([1080, 720, 720, 360], Some(kbps), Some(700));
        assert_eq!([9_000, 2_500, 1].map(within), [Some(1), Some(2), Some(3)]);
    }
}
