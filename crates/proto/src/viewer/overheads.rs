//! What data channels take of an uplink, beyond what lanes are priced at.

use crate::{Lanes, Rate};

/// A lane on a channel costs this many times its price, for the headers...
const HEADERS: f64 = 1.055;
/// ...and this much more, for its part of the connection's control messages.
const CONTROL_PER_LANE: Rate = Rate::bytes_per_sec(150);
/// A browser spends this share of the stream's rate on acknowledging it...
const ACKS: f64 = 0.07;
/// ...and this much more than a native viewer on keeping up its connections.
const CONTROL_RATE: Rate = Rate::kbps(44);
/// However fast its uplink, a tab runs out of connections at about this many lanes. To offer more
/// would only draw connections that it cannot take.
const MOST_TAB_LANES: f64 = 200.0;
/// Beyond this much loss, windows stall so often that each further point costs this many of an uplink...
const HEAVY_LOSS: (f32, f32) = (0.07, 6.0);
/// ...up to this share of it.
const MOST_DISCOUNT: f32 = 0.6;

/// What an uplink of `upload_lanes` lanes is worth to a swarm of tabs that sees this `loss`.
pub(super) fn worth(upload_lanes: u16, loss: f32) -> u16 {
    let discount = ((loss - HEAVY_LOSS.0) * HEAVY_LOSS.1).clamp(0.0, MOST_DISCOUNT);
    (f32::from(upload_lanes) * (1.0 - discount)) as u16
}

/// The fastest stream that a tab can acknowledge over `uplink`.
pub(super) fn acknowledgeable(uplink: Rate) -> Rate {
    uplink.less(CONTROL_RATE).scaled(ACKS.recip())
}

/// What is left of an `uplink` to be leased at the usual price, when its connections are channels.
pub(super) fn leasable(uplink: Rate, bitrate: Rate, in_tab: bool) -> Rate {
    let uplink = if in_tab { uplink.less(bitrate.scaled(ACKS)).less(CONTROL_RATE) } else { uplink };
    let price = Lanes::price(bitrate);
    let leasable = uplink.scaled((HEADERS + CONTROL_PER_LANE.ratio(price)).recip());
    if in_tab { leasable.min(price.scaled(MOST_TAB_LANES)) } else { leasable }
}
