//! Who can make the origin switch to the shorter blocks that browsers need.

use crate::fixtures::*;
use crate::origin::*;
use crate::webrtc::tab_address;
use crate::wire::{RequestHeader, TrackerMessage};
use crate::{Params, Role, TicketPolicy};

fn switches(paid: bool, payload: &[u8]) -> bool {
    let config = OriginConfig {
        partner: None,
        key: key(),
        tickets: TicketPolicy { required: paid, ..TicketPolicy::default() },
        cap: Rate::kbps(12_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: 0,
        seed: [1; 32],
        params: &Params::DEFAULT,
    };
    let mut origin = Origin::new(config, at(0));
    let tab = tab_address(&[0; 16], address(1).ip());
    origin.on_unconnected(at(100), tab, payload, &mut Notepad::default());
    origin.stream.uses_small_mtu()
}

#[test]
fn only_a_browser_that_may_watch_switches_the_stream_to_short_blocks() {
    let time = TrackerMessage::TimeRequest { nonce: 1, cookie: 0, nonce_tail: 0 }.write();
    let peers = TrackerMessage::PeerRequest(RequestHeader::default(), 12).write();
    for request in [time, peers] {
        assert!(switches(false, &request));
        assert!(!switches(true, &request));
    }
    assert!(!switches(false, &[0xff; 9]));
}
