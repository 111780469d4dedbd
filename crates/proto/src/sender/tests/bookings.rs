//! Who is given lanes, and who loses them.

use super::rig::*;
use crate::fixtures::*;
use crate::mesh_timers::MeshTimers;
use crate::tuning::TICK;
use crate::wire::Upstream;
use crate::{ConnectionId, TimeDelta};

#[test]
fn newcomers_cannot_book_the_reserve_but_current_viewers_can() {
    let mut rig = Rig::new(100, &[]);
    for (newcomer, load) in [(true, PARAMS.newcomer_load), (false, PARAMS.viewer_load)] {
        (0..100).for_each(|_| rig.join(1, newcomer));
        assert!(rig.sender.booked().abs_diff((100.0 * load) as u32) <= 1);
    }
}

#[test]
fn when_the_uplink_shrinks_the_thickest_bookings_are_cut_and_their_holders_told_at_once() {
    let mut rig = Rig::new(100, &[4, 4, 4, 4, 4, 1]);
    rig.set_capacity(15);
    rig.sender.tick(rig.now, &mut rig.net);
    assert!(rig.sender.booked() as f32 <= 15.0);
    let granted = (0..6).map(|child| u32::from(rig.status(child).granted));
    assert_eq!((granted.sum::<u32>(), rig.status(5).granted), (rig.sender.booked(), 1));
}

#[test]
fn a_dead_childs_lanes_are_freed() {
    let mut rig = Rig::new(100, &[4, 3]);
    rig.reports[0] = None;
    rig.run(MeshTimers::of(BITRATE).dead() + TICK * 2);
    assert_eq!((rig.sender.booked(), &rig.net.closed[..]), (3, &[ConnectionId(0)][..]));
}

#[test]
fn among_tabs_a_current_viewer_takes_lanes_from_newcomers() {
    let mut rig = Rig::new(20, &[]);
    rig.sender.set_terms(0.84, 2);
    (0..4).for_each(|_| rig.join(4, true));
    rig.run(TICK * 2);
    (0..2).for_each(|_| rig.join(4, false));
    rig.run(TICK * 3);
    let held: Vec<_> = rig.sender.children.iter().map(|child| child.lanes.count()).collect();
    assert_eq!(held[4..], [4, 4]);
    assert!(rig.sender.booked() < 20, "{held:?}");
}

/// The lanes, of four, that a child keeps if it reports only after each `pause`.
fn lanes_kept(pause: TimeDelta, prepare: impl FnOnce(&mut Rig)) -> u32 {
    let mut rig = Rig::new(100, &[]);
    prepare(&mut rig);
    rig.join(4, false);
    let report = Upstream::Report(rig.reports[0].take().unwrap());
    let held = (0..5).map(|_| {
        rig.hear(0, &report);
        rig.run(pause);
        rig.sender.booked()
    });
    held.min().unwrap()
}

#[test]
fn a_child_on_a_channel_reports_half_as_often_and_may_lose_as_many_reports_as_any_other() {
    let pause = MeshTimers::of(BITRATE).of_reports(2, false).keepalive;
    let tab = |rig: &mut Rig| rig.net.to_tabs = true;
    let of_a_tab = |rig: &mut Rig| rig.sender.set_terms(0.84, 2);
    assert_eq!([lanes_kept(pause * 2, tab), lanes_kept(pause * 2, of_a_tab)], [4, 4]);
    let tab_at_origin =
        |rig: &mut Rig| (rig.net.to_tabs, rig.sender.children.allocator.of_origin) = (true, true);
    assert_eq!(lanes_kept(pause * 2, tab_at_origin), 0);
    assert_eq!([lanes_kept(pause * 2, |_| {}), lanes_kept(pause * 4, tab)], [0, 0]);
}

#[test]
fn others_give_way_to_children_who_can_reach_few_parents_only_as_far_as_those_are_many() {
    let mut rig = Rig::new(100, &[4; 20]);
    rig.report(0, |it| it.restricted = true);
    rig.run(TICK * 3);
    assert_eq!(rig.sender.booked(), 80, "one child's word takes nothing from the rest");
    (0..12).for_each(|child| rig.report(child, |it| it.restricted = true));
    rig.run(TICK * 3);
    assert!(rig.sender.booked() <= 60 && (0..12).all(|child| rig.status(child).granted == 4));
}

#[test]
fn a_child_that_is_sent_away_is_told_why() {
    use crate::wire::{CloseReason, DownstreamBody};
    let mut rig = Rig::new(100, &[4, 4]);
    rig.report(0, |it| it.rendition = 1);
    rig.sender.dismiss_all(rig.now, &mut rig.net);
    let reasons = rig.heard().filter_map(|(child, message)| match message.body {
        DownstreamBody::Close(why) => Some((child, why)),
        _ => None,
    });
    assert!(reasons.eq([(0, CloseReason::WrongRendition), (1, CloseReason::ParentLeaving)]));
}

/// The lanes of three browsers that watch from an origin with room for just them, once `newcomers`
/// with ample uplinks have come. None has another source, and only the third can upload.
fn watchers_lanes(newcomers: u16) -> Vec<u8> {
    let mut rig = Rig::new(120, &[]);
    (rig.net.to_tabs, rig.sender.children.allocator.of_origin) = (true, true);
    rig.sender.set_seeding(60.0, 5.0);
    for child in 0..3 + newcomers {
        rig.join(34, child >= 3);
        let upload_lanes = if child < 2 { 0 } else { 100 };
        rig.report(child, |it| (it.shortfall, it.upload_lanes) = (34, upload_lanes));
    }
    rig.run(SECOND * 3);
    rig.sender.children.iter().take(3).map(|child| child.lanes.count()).collect()
}

#[test]
fn new_browsers_are_not_seeded_with_lanes_that_those_who_are_watching_depend_on() {
    assert_eq!(watchers_lanes(0), [34; 3]);
    let kept = watchers_lanes(2);
    assert!(kept.iter().all(|&lanes| lanes >= 28), "{kept:?}");
}
