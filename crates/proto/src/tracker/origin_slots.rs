//! Choosing the viewers that the origin supplies itself.

use crate::tuning::STRONG;
use crate::wire::RequestHeader;
use crate::{PeerKey, Rate};

/// What the origin tells its own tracker about itself.
#[derive(Clone, Copy)]
pub(crate) struct OriginOffer {
    pub key: PeerKey,
    /// Its uplink, in lanes.
    pub capacity: u32,
    /// How many viewers it can supply.
    pub slots: usize,
    pub vacant: usize,
    /// The poorest uplink among those that it supplies, in lanes.
    pub weakest: u16,
    /// What it can send beside the stream.
    pub afford: Rate,
}

/// A separate tracker has none to give.
#[derive(Default)]
pub(super) struct OriginSlots {
    origin: Option<OriginOffer>,
    /// How many more viewers may be sent to the origin for now.
    invitations: f32,
}

impl OriginSlots {
    pub fn origin_key(&self) -> Option<PeerKey> {
        self.origin.map(|offer| offer.key)
    }

    /// The origin's uplink, in lanes.
    pub fn capacity(&self) -> u32 {
        self.origin.map_or(0, |offer| offer.capacity)
    }

    /// Invitations take a while to be taken up, so they are given out gradually: the vacancies over
    /// five ticks, or two if most slots are empty, and a trickle to displace the weak.
    pub fn offer(&mut self, offer: OriginOffer) {
        let ticks = if 2 * offer.vacant > offer.slots { 2.0 } else { 5.0 };
        let fresh = offer.vacant as f32 / ticks + offer.slots as f32 / 100.0;
        self.invitations =
            (self.invitations + fresh).min(offer.vacant as f32 + offer.slots as f32 / 16.0 + 1.0);
        self.origin = Some(offer);
    }

    /// Whether the origin can choose among many more `viewers` than it has slots for.
    pub fn are_scarce(&self, viewers: usize) -> bool {
        self.origin.is_some_and(|offer| viewers > 2 * offer.slots)
    }

    /// The origin's key, if it has a slot for this one of `viewers`, or would rather have it than another.
    pub fn invite(&mut self, header: &RequestHeader, viewers: usize) -> Option<PeerKey> {
        let offer = self.origin.filter(|_| !header.fed_by_origin && self.invitations >= 1.0)?;
        let upload_lanes = header.upload_lanes.unwrap_or(0).min(STRONG);
        let choosy = self.are_scarce(viewers) && offer.vacant <= offer.slots / 2;
        let fills = offer.vacant > 0 && (!choosy || upload_lanes >= STRONG / 2);
        (fills || upload_lanes > offer.weakest + offer.weakest / 2 + 4).then(|| {
            self.invitations -= 1.0;
            offer.key
        })
    }
}
