//! Keeping to the pace of its own uplink, and timing a child's.

use super::rig::*;
use crate::fixtures::*;
use crate::wire::{Downstream, DownstreamBody, Probe, ProbeResult, TruncatedSeq, Upstream};
use crate::{ConnectionId, Lanes, Net, Rate, TimeDelta};

#[test]
fn a_burst_leaves_at_the_pace_of_the_uplink() {
    let mut shop = Shop::new(100, &[20; 3]);
    let before = shop.net.sent();
    (1..=5).for_each(|seq| shop.publish(seq));
    shop.run(SECOND / 4);
    let ratio = Rate::of(shop.net.sent() - before, SECOND / 4).ratio(Lanes::price(BITRATE)) / 100.0;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn a_probe_train_is_timed_truly_although_its_middle_and_tail_are_lost() {
    let mut shop = Shop::new(100, &[0]);
    for left in (0..12).rev() {
        if ![7, 6, 1, 0].contains(&left) {
            shop.hear(0, &Upstream::Probe(Probe { train: 3, left, filler: 0 }));
        }
        shop.run(TimeDelta::millis(5));
    }
    shop.run(SECOND);
    let timed = |it: Downstream| {
        matches!(
            it.body,
            DownstreamBody::ProbeResult(ProbeResult { train: 3, gap_us: 4_990..5_010, .. })
        )
    };
    assert!(shop.heard().map(|(_, down)| down).any(timed));
}

#[test]
fn a_viewer_whose_upload_was_off_for_long_has_no_debt_to_work_off_when_it_is_turned_on() {
    let mut shop = Shop::new(0, &[]);
    shop.publish(1);
    // An hour of its own reports.
    shop.net.send_truncated(ConnectionId(0), &[], 10_000_000);
    shop.net.messages.clear();
    shop.run(SECOND);
    shop.set_capacity(100);
    shop.join(2, false);
    shop.publish(2);
    shop.run(SECOND / 2);
    assert_eq!(shop.packets().iter().filter(|(_, it)| it.seq == TruncatedSeq(2)).count(), 2);
}
