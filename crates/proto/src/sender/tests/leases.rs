//! Who is given lanes, and who loses them.

use super::rig::*;
use crate::fixtures::*;
use crate::mesh_timers::MeshTimers;
use crate::tuning::TICK;
use crate::wire::Upstream;
use crate::{ConnectionId, TimeDelta};

#[test]
fn newcomers_cannot_lease_the_reserve_but_current_viewers_can() {
    let mut shop = Shop::new(100, &[]);
    for (newcomer, load) in [(true, PARAMS.newcomer_load), (false, PARAMS.viewer_load)] {
        (0..100).for_each(|_| shop.join(1, newcomer));
        assert!(shop.sender.leased().abs_diff((100.0 * load) as u32) <= 1);
    }
}

#[test]
fn when_the_uplink_shrinks_the_thickest_leases_are_cut_and_their_holders_told_at_once() {
    let mut shop = Shop::new(100, &[4, 4, 4, 4, 4, 1]);
    shop.set_capacity(15);
    shop.sender.tick(shop.now, &mut shop.net);
    assert!(shop.sender.leased() as f32 <= 15.0);
    let granted = (0..6).map(|child| u32::from(shop.status(child).granted));
    assert_eq!((granted.sum::<u32>(), shop.status(5).granted), (shop.sender.leased(), 1));
}

#[test]
fn a_dead_childs_lanes_are_freed() {
    let mut shop = Shop::new(100, &[4, 3]);
    shop.reports[0] = None;
    shop.run(MeshTimers::of(BITRATE).dead() + TICK * 2);
    assert_eq!((shop.sender.leased(), &shop.net.closed[..]), (3, &[ConnectionId(0)][..]));
}

#[test]
fn among_tabs_a_current_viewer_takes_lanes_from_newcomers() {
    let mut shop = Shop::new(20, &[]);
    shop.sender.set_among_tabs(true);
    (0..4).for_each(|_| shop.join(4, true));
    shop.run(TICK * 2);
    (0..2).for_each(|_| shop.join(4, false));
    shop.run(TICK * 3);
    let held: Vec<_> = shop.sender.children.iter().map(|child| child.lanes.count()).collect();
    assert_eq!(held[4..], [4, 4]);
    assert!(shop.sender.leased() < 20, "{held:?}");
}

/// The lanes, of four, that a child keeps if it reports only after each `pause`.
fn lanes_kept(pause: TimeDelta, prepare: impl FnOnce(&mut Shop)) -> u32 {
    let mut shop = Shop::new(100, &[]);
    prepare(&mut shop);
    shop.join(4, false);
    let report = Upstream::Report(shop.reports[0].take().unwrap());
    let held = (0..5).map(|_| {
        shop.hear(0, &report);
        shop.run(pause);
        shop.sender.leased()
    });
    held.min().unwrap()
}

#[test]
fn a_child_on_a_channel_reports_half_as_often_and_may_lose_as_many_reports_as_any_other() {
    let pause = MeshTimers::of(BITRATE).of_channel_reports().keepalive;
    let tab = |shop: &mut Shop| shop.net.to_tabs = true;
    let of_a_tab = |shop: &mut Shop| shop.sender.set_among_tabs(true);
    assert_eq!([lanes_kept(pause * 2, tab), lanes_kept(pause * 2, of_a_tab)], [4, 4]);
    let tab_at_origin = |shop: &mut Shop| {
        (shop.net.to_tabs, shop.sender.children.allocator.of_origin) = (true, true)
    };
    assert_eq!(lanes_kept(pause * 2, tab_at_origin), 0);
    assert_eq!([lanes_kept(pause * 2, |_| {}), lanes_kept(pause * 4, tab)], [0, 0]);
}
