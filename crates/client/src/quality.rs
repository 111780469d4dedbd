//! Which rendition the owner wants.

use swarmcast_proto::Ceiling;

use crate::{Rate, Rendition};

/// Which rendition to play. With any but [`Self::Auto`], the viewer keeps to it even if its line
/// is too slow or that swarm has a queue, and leaves it only while it is not being broadcast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Quality {
    /// The best that the line and the swarm allow.
    #[default]
    Auto,
    /// As [`Quality::Auto`], but with a mean rate no higher than this, or else the lowest.
    AtMost(Rate),
    /// The one with the highest rate.
    Best,
    /// The one with the lowest.
    Lowest,
    /// The one whose rate is nearest to this.
    Nearest(Rate),
    /// The one with this [`Rendition::id`].
    Id(u8),
}

impl Quality {
    /// Unlike a [pick](Self::pick), it is in force before the renditions are known.
    pub(crate) fn ceiling(self) -> Ceiling {
        let bitrate = match self {
            Self::AtMost(rate) | Self::Nearest(rate) => Some(rate),
            Self::Lowest => Some(Rate::ZERO),
            Self::Auto | Self::Best | Self::Id(_) => None,
        };
        Ceiling { bitrate, screen: None }
    }

    /// `renditions` has the highest first. A local player's choice counts only within the owner's.
    pub(crate) fn pick(self, renditions: &[Rendition], players_choice: Option<u8>) -> Option<u8> {
        let distance = |a: Rate, b: Rate| a.as_bytes_per_sec().abs_diff(b.as_bytes_per_sec());
        let picked = match self {
            Self::Auto => return players_choice,
            Self::AtMost(rate) => {
                renditions.iter().find(|it| Some(it.id) == players_choice && it.bitrate <= rate)
            }
            Self::Best => renditions.first(),
            Self::Lowest => renditions.last(),
            Self::Nearest(rate) => renditions.iter().min_by_key(|it| distance(it.bitrate, rate)),
            Self::Id(id) => return Some(id),
        };
        picked.map(|rendition| rendition.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_may_choose_below_the_ceiling_and_not_above_it() {
        let renditions = [(0, 1_200), (1, 600), (2, 300), (3, 150)];
        let renditions = renditions.map(|(id, kbps)| Rendition { id, bitrate: Rate::kbps(kbps) });
        let pick = |id| Quality::AtMost(Rate::kbps(400)).pick(&renditions, Some(id));
        assert_eq!([1, 2, 3].map(pick), [None, Some(2), Some(3)]);
    }

    #[test]
    fn a_low_choice_binds_before_the_renditions_are_known() {
        let rate = Rate::kbps(500);
        let limits = [Quality::Lowest, Quality::Nearest(rate)].map(|it| it.ceiling().bitrate);
        assert_eq!(limits, [Some(Rate::ZERO), Some(rate)]);
    }
}
