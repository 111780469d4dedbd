//! What a viewer's links take of its uplink, beyond what lanes are priced at.

use crate::{Lanes, LinkProfile, Rate};

/// The stream's bytes in a datagram.
const PAYLOAD: f64 = 1_100.0;
/// A viewer exchanges about this many control messages in a second, whatever it forwards.
const CONTROL_PER_SEC: f64 = 39.0;
/// Beyond this much loss, windows stall so often that each further point costs more of an uplink.
const HEAVY_LOSS: f32 = 0.07;
const MOST_DISCOUNT: f32 = 0.6;

/// The bytes that links add for each datagram.
#[derive(Clone, Copy, Default)]
pub(super) struct Overheads {
    framing: f64,
    ack_bytes: f64,
}

impl From<LinkProfile> for Overheads {
    fn from(link: LinkProfile) -> Self {
        Self { framing: link.framing as f64, ack_bytes: link.ack_bytes as f64 }
    }
}

impl Overheads {
    /// `None` if there are no `links`.
    pub fn mean(links: impl Iterator<Item = LinkProfile> + Clone) -> Option<Self> {
        let count = links.clone().count() as f64;
        let mean = |bytes: fn(LinkProfile) -> usize| {
            links.clone().map(bytes).sum::<usize>() as f64 / count
        };
        (count > 0.0)
            .then(|| Self { framing: mean(|it| it.framing), ack_bytes: mean(|it| it.ack_bytes) })
    }

    /// What so many control messages a second cost, beyond their cost on plain UDP.
    fn control(self, per_sec: f64) -> Rate {
        Rate::bytes_per_sec((per_sec * (self.framing + self.ack_bytes)) as u64)
    }

    /// The fastest stream that can be acknowledged over `uplink`.
    pub fn acknowledgeable(self, uplink: Rate) -> Rate {
        uplink.less(self.control(CONTROL_PER_SEC)).scaled(PAYLOAD / self.ack_bytes.max(1.0))
    }

    /// What is left of an `uplink` to be leased at the usual price, while a stream of this `bitrate` comes in.
    pub fn leasable(self, uplink: Rate, bitrate: Rate) -> Rate {
        let own = bitrate.scaled(self.ack_bytes / PAYLOAD) + self.control(CONTROL_PER_SEC);
        // Each lane brings about one control message a second.
        let cost = 1.0 + self.framing / PAYLOAD + self.control(1.0).ratio(Lanes::price(bitrate));
        uplink.less(own).scaled(cost.recip())
    }
}

/// What an uplink of `upload_lanes` lanes is worth at this rate of `loss`.
pub(super) fn worth(upload_lanes: u16, loss: f32, discount: f32) -> u16 {
    let discount = ((loss - HEAVY_LOSS) * discount).clamp(0.0, MOST_DISCOUNT);
    (f32::from(upload_lanes) * (1.0 - discount)) as u16
}
