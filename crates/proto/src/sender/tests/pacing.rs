//! Keeping to the pace of its own uplink, and timing a child's.

use super::rig::*;
use crate::fixtures::*;
use crate::wire::{Downstream, DownstreamBody, Probe, ProbeResult, TruncatedSeq, Upstream};
use crate::{ConnectionId, Lanes, Net, Rate, TimeDelta};

#[test]
fn a_burst_leaves_at_the_pace_of_the_uplink() {
    let mut rig = Rig::new(100, &[20; 3]);
    let before = rig.net.sent();
    (1..=5).for_each(|seq| rig.publish(seq));
    rig.run(SECOND / 4);
    let ratio = Rate::of(rig.net.sent() - before, SECOND / 4).ratio(Lanes::price(BITRATE)) / 100.0;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn a_node_that_wakes_once_in_a_tick_loses_no_upload_by_it() {
    let mut rig = Rig::new(100, &[20; 3]);
    let (before, tick) = (rig.net.sent(), TimeDelta::millis(20));
    (1..=5).for_each(|seq| rig.publish(seq));
    (0..12).for_each(|_| rig.wake_after(tick));
    let ratio = Rate::of(rig.net.sent() - before, tick * 12).ratio(Lanes::price(BITRATE)) / 100.0;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn a_probe_train_is_timed_truly_although_its_middle_and_tail_are_lost() {
    let mut rig = Rig::new(100, &[0]);
    for left in (0..12).rev() {
        if ![7, 6, 1, 0].contains(&left) {
            rig.hear(0, &Upstream::Probe(Probe { train: 3, left, filler: 0 }));
        }
        rig.run(TimeDelta::millis(5));
    }
    rig.run(SECOND);
    let timed = |it: Downstream| {
        matches!(
            it.body,
            DownstreamBody::ProbeResult(ProbeResult { train: 3, gap_us: 4_990..5_010, .. })
        )
    };
    assert!(rig.heard().map(|(_, down)| down).any(timed));
}

#[test]
fn a_viewer_whose_upload_was_off_for_long_has_no_debt_to_work_off_when_it_is_turned_on() {
    let mut rig = Rig::new(0, &[]);
    rig.publish(1);
    // An hour of its own reports.
    rig.net.send_truncated(ConnectionId(0), &[], 10_000_000);
    rig.net.messages.clear();
    rig.run(SECOND);
    rig.set_capacity(100);
    rig.join(2, false);
    rig.publish(2);
    rig.run(SECOND / 2);
    assert_eq!(rig.packets().iter().filter(|(_, it)| it.seq == TruncatedSeq(2)).count(), 2);
}

#[test]
fn a_packet_that_the_cap_drops_does_not_take_the_rest_of_the_queue_with_it() {
    let mut rig = Rig::new(100, &[20; 3]);
    rig.publish(1);
    rig.net.is_over_cap = true;
    rig.run(TimeDelta::millis(10));
    rig.net.is_over_cap = false;
    rig.run(SECOND);
    assert_eq!(rig.packets().len(), 59);
}
