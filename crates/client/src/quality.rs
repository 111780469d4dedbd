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
    pub(crate) fn ceiling(self) -> Ceiling {
        let bitrate = if let Self::AtMost(rate) = self { Some(rate) } else { None };
        Ceiling { bitrate, screen: None }
    }

    /// `renditions` has the highest first.
    pub(crate) fn pick(self, renditions: &[Rendition]) -> Option<u8> {
        let distance = |a: Rate, b: Rate| a.as_bytes_per_sec().abs_diff(b.as_bytes_per_sec());
        let picked = match self {
            Self::Auto | Self::AtMost(_) => None,
            Self::Best => renditions.first(),
            Self::Lowest => renditions.last(),
            Self::Nearest(rate) => renditions.iter().min_by_key(|it| distance(it.bitrate, rate)),
            Self::Id(id) => return Some(id),
        };
        picked.map(|rendition| rendition.id)
    }
}
