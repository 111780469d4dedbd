//! What data channels take of an uplink, beyond what lanes are priced at.

use crate::cadence::Cadence;
use crate::{Lanes, Rate};

/// A lane on a channel costs this many times its price, for the headers...
const HEADERS: f64 = 1.055;
/// ...and this much more, for its part of the link's small talk.
const SMALL_TALK: Rate = Rate::bytes_per_sec(150);
/// A browser spends this share of the stream's rate on acknowledging it...
const ACKS: f64 = 0.07;
/// ...and this many times more than a native viewer on keeping up its links.
const UPKEEP: f64 = 2.0;
/// However fast its uplink, a tab runs out of connections at about this many lanes. To offer more
/// would only draw calls that it cannot take.
const MOST_TAB_LANES: f64 = 200.0;

/// What is left of an `uplink` to be leased at the usual price, when its links are channels.
pub(super) fn leasable(uplink: Rate, bitrate: Rate, in_tab: bool) -> Rate {
    let uplink = match in_tab {
        true => uplink
            .less(bitrate.scaled(ACKS))
            .less(Cadence::of(bitrate).upkeep_rate().scaled(UPKEEP)),
        false => uplink,
    };
    let price = Lanes::price(bitrate);
    let leasable = uplink.scaled((HEADERS + SMALL_TALK.ratio(price)).recip());
    if in_tab { leasable.min(price.scaled(MOST_TAB_LANES)) } else { leasable }
}
