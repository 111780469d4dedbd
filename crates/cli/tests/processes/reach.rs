//! Viewers who can reach few others, behind the kernel's NATs and firewalls.

use crate::homes::{assert_all_ends_well, origin_on};
use crate::rig::internet::{Home, Internet};
use crate::rig::*;

const CONE: &str = "masquerade";
const SYMMETRIC: &str = "masquerade fully-random";
/// Too little to send the stream twice.
const NARROW: &str = "--cap 3500kbit";

fn viewer_in(home: &Home, rig: &Rig) -> Viewer {
    home.computer.viewer(&rig.link(), "--no-port-mapping")
}

#[test]
fn housemates_behind_a_router_with_no_hairpin_feed_each_other() {
    Internet::run(2, |internet| {
        let (rig, server) = (Rig::new(), internet.server("5mbit"));
        let home = internet.home("6mbit", CONE);
        let mut origin = origin_on(&server, &rig, NARROW);
        let encoder = Encoder::start(&mut origin);
        let first = viewer_in(&home, &rig);
        watch_on(std::slice::from_ref(&first), 10);
        let mut viewers = [first, home.housemate().viewer(&rig.link(), "--no-port-mapping")];
        watch_on(&viewers, 120);
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn a_viewer_with_no_path_is_told_so_and_plays_once_an_open_viewer_comes() {
    Internet::run(2, |internet| {
        let (rig, server) = (Rig::new(), internet.server("5mbit"));
        let [home, phone] = [CONE, SYMMETRIC].map(|nat| internet.home("10mbit", nat));
        let mut origin = origin_on(&server, &rig, NARROW);
        let encoder = Encoder::start(&mut origin);
        let first = viewer_in(&home, &rig);
        watch_on(std::slice::from_ref(&first), 10);

        let stranded = viewer_in(&phone, &rig);
        stranded.process.wait_to_say("too few viewers can be reached from this network");
        watch_on(std::slice::from_ref(&first), 30);
        assert!(stranded.played().is_empty());

        let mut viewers = [first, stranded, internet.server("20mbit").viewer(&rig.link(), "")];
        watch_on(&viewers, 100);
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn the_origin_goes_on_feeding_a_viewer_who_can_reach_nobody_else_while_a_swarm_gathers() {
    Internet::run(2, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let phone = internet.home("10mbit", SYMMETRIC);
        let homes = [(); 6].map(|()| internet.home("8mbit", CONE));
        let mut origin = origin_on(&server, &rig, "--cap 9Mbit");
        let encoder = Encoder::start(&mut origin);
        let mut viewers = vec![viewer_in(&phone, &rig)];
        watch_on(&viewers, 10);
        viewers.extend(homes.iter().map(|home| viewer_in(home, &rig)));
        watch_on(&viewers, 120);
        viewers[0].process.wait_to_say("strict NAT");
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn viewers_behind_symmetric_nats_play_by_ipv6_in_one_swarm_with_those_who_have_one_version() {
    Internet::run(2, |internet| {
        let (rig, server) = (Rig::new(), internet.server("5mbit"));
        let homes =
            [CONE, SYMMETRIC, SYMMETRIC, CONE, CONE].map(|nat| internet.home("12mbit", nat));
        homes[3].computer.sh("ip -4 route del default");
        homes[4].computer.sh("ip -6 route del default");
        internet.set_names("11.1.0.2 live.test\n2001:db8:1::2 live.test");
        let flags = format!("{NARROW} --listen [::]:7350 --advertise live.test");
        let mut origin = origin_on(&server, &rig, &flags);
        let encoder = Encoder::start(&mut origin);
        let mut viewers = vec![viewer_in(&homes[0], &rig)];
        watch_on(&viewers, 10);
        viewers.extend(homes[1..].iter().map(|home| viewer_in(home, &rig)));
        watch_on(&viewers, 120);
        viewers[1].process.wait_to_say("IPv6 too");
        viewers[3].process.wait_to_say("IPv6 only");
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn a_full_cone_is_told_from_an_ordinary_one() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let homes = [(); 8].map(|()| internet.home("20mbit", CONE));
        homes[7].router.sh(
            "nft add rule inet filter prerouting iif wan meta l4proto udp dnat ip to 192.168.1.2
            nft add rule inet filter miniupnpd ct status dnat accept",
        );
        let mut origin = origin_on(&server, &rig, "--cap 9Mbit");
        let _encoder = Encoder::start(&mut origin);
        let swarm: Vec<_> = homes[..6].iter().map(|home| viewer_in(home, &rig)).collect();
        watch_on(&swarm, 30);
        let cone = viewer_in(&homes[6], &rig);
        watch_on(std::slice::from_ref(&cone), 10);
        let full_cone = viewer_in(&homes[7], &rig);
        full_cone.process.wait_to_say("port open");
        cone.process.wait_to_say("port closed");
        assert!(!cone.process.said().contains("port open"));
    });
}

#[test]
fn an_app_whose_udp_is_blocked_on_air_goes_on_by_tcp() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("50mbit"));
        let home = internet.home("20mbit", CONE);
        let mut origin = origin_on(&server, &rig, "--cap 30Mbit");
        let _encoder = Encoder::start(&mut origin);
        let viewers = [viewer_in(&home, &rig)];
        watch_on(&viewers, 10);
        home.computer.sh(
            "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; \
             add rule inet wall in meta l4proto udp drop'",
        );
        // That is more than a buffer, or a lease from before the block, could hold.
        watch_on(&viewers, 100);
    });
}
