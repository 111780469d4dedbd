//! Viewers behind real routers, on real slow and lossy links, in network namespaces.

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

use rustix::process::Signal;

use crate::rig::internet::{Home, Host, Internet};
use crate::rig::*;

/// More than control traffic could add up to while a test waits.
const VIDEO_BYTES: u64 = 1_000_000;

pub fn origin_on(host: &Host, rig: &Rig, flags: &str) -> Process {
    let mut command = host.adopt(&rig.command(&format!("origin --data data {flags}")));
    let origin = Process::spawn(command.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    origin
}

pub fn assert_all_ends_well(encoder: Encoder, viewers: &mut [Viewer]) {
    let tape = encoder.finish();
    for viewer in viewers {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
        // Of the origin's last run, since what it made before a viewer found it again may be lost.
        let (events, played) = (viewer.events(), viewer.played());
        let (epoch, _) = played.last().unwrap().generation.rsplit_once('-').unwrap();
        let played: Vec<_> = played.iter().filter(|it| it.generation.starts_with(epoch)).collect();
        let due = events.iter().filter(|it| it.generation >= played[0].generation).count();
        println!("played {} of {due}", played.len());
        assert!(played.len() * 100 >= due * 99, "played {} of {due}", played.len());
    }
}

/// The origin cannot send the stream twice, so the two must reach each other.
fn assert_two_homes_share(internet: &Internet, listen: &str) {
    let (rig, server) = (Rig::new(), internet.server("5mbit"));
    let homes = [(); 2].map(|()| internet.home("6mbit", "masquerade"));
    let [a, b] = homes.each_ref().map(|home| &home.router);
    let between = [internet.count(a, b), internet.count(b, a)];
    let mut origin = origin_on(&server, &rig, &format!("--cap 4200kbit --listen {listen}"));
    let encoder = Encoder::start(&mut origin);
    let mut viewers = homes.map(|home| home.computer.viewer(&rig.link(), "--no-port-mapping"));
    watch_on(&viewers, 120);

    let shared = between[0]() + between[1]();
    assert!(shared > VIDEO_BYTES, "only {shared} bytes passed between them");
    viewers.iter().for_each(|viewer| viewer.process.wait_to_say("port closed"));
    assert_all_ends_well(encoder, &mut viewers);
}

#[test]
fn two_viewers_on_slow_lossy_lines_punch_through_masquerading_nats() {
    Internet::run(5, |internet| assert_two_homes_share(internet, "0.0.0.0:7350"));
}

#[test]
fn two_viewers_on_slow_lossy_lines_punch_through_ipv6_firewalls() {
    Internet::run(5, |internet| assert_two_homes_share(internet, "[::]:7350"));
}

#[test]
fn an_origin_on_every_address_answers_from_the_one_that_it_advertises() {
    Internet::run(0, |internet| {
        let (server, home) = (internet.server("20mbit"), internet.home("6mbit", "masquerade"));
        server.sh("ip addr add 11.1.0.3/24 dev wan");
        // The kernel prefers the newer IPv6 address, and the older IPv4 one.
        server.sh("ip addr add 2001:db8:1::3/64 dev wan");
        for (listen, advertised) in
            [("0.0.0.0", "11.1.0.3"), ("[::]", "11.1.0.3"), ("[::]", "2001:db8:1::2")]
        {
            let (rig, flags) =
                (Rig::new(), format!("--listen {listen}:0 --advertise {advertised}"));
            let mut origin = origin_on(&server, &rig, &format!("--cap 12Mbit {flags}"));
            let encoder = Encoder::start(&mut origin);
            let mut viewers = [home.computer.viewer(&rig.link(), "--no-port-mapping")];
            watch_on(&viewers, 7);
            assert_all_ends_well(encoder, &mut viewers);
        }
    });
}

/// Has the router answer requests for ports by `protocol` alone.
fn offer_ports(home: &Home, rig: &Rig, protocol: &str) -> Process {
    let [upnp, pcp] = if protocol == "UPnP" { ["yes", "no"] } else { ["no", "yes"] };
    if protocol == "NAT-PMP" {
        home.router.sh("nft add rule inet filter input udp dport 5351 @th,64,8 2 drop");
    }
    let (config, pid) = (rig.path(format!("{protocol}.conf")), rig.path(format!("{protocol}.pid")));
    let settings = format!(
        "ext_ifname=wan\nlistening_ip=lan\nenable_upnp={upnp}\nenable_natpmp={pcp}\nipv6_disable=yes\n\
         upnp_table_name=filter\nupnp_nat_table_name=filter\n\
         uuid=00000000-0000-4000-8000-000000000000\n"
    );
    fs::write(&config, settings).unwrap();
    let mut command = home.router.command("miniupnpd");
    let daemon = Process::spawn(command.args(["-d", "-f"]).arg(config).arg("-P").arg(pid));
    daemon.wait_to_say(if protocol == "UPnP" { "HTTP listening" } else { "traffic on port 5351" });
    daemon
}

#[test]
fn a_port_from_the_router_makes_a_viewer_open_even_to_one_behind_a_strict_nat() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let protocols = ["PCP", "NAT-PMP", "UPnP"];
        let homes = protocols.map(|_| internet.home("10mbit", "masquerade"));
        let _daemons = [0, 1, 2].map(|index| offer_ports(&homes[index], &rig, protocols[index]));
        let mut origin = origin_on(&server, &rig, "--cap 6Mbit");
        let _encoder = Encoder::start(&mut origin);
        let mut viewers = homes.each_ref().map(|home| home.computer.viewer(&rig.link(), ""));
        for (viewer, protocol) in viewers.iter().zip(protocols) {
            viewer.process.wait_to_say(&format!("here, by {protocol}."));
            viewer.process.wait_to_say("port open");
        }

        let strict = internet.home("10mbit", "masquerade fully-random");
        let supplied = homes.each_ref().map(|home| internet.count(&home.router, &strict.router));
        let latecomer = strict.computer.viewer(&rig.link(), "");
        wait_until("each has supplied it", || supplied.iter().all(|read| read() > 100_000));
        latecomer.process.wait_to_say("strict NAT");
        watch_on(&[latecomer], 20);

        for (viewer, home) in viewers.iter_mut().zip(&homes) {
            let is_forwarding = || home.router.sh("nft list ruleset").contains("dnat");
            assert!(is_forwarding());
            viewer.process.signal(Signal::TERM);
            viewer.process.succeeds();
            wait_until("the port has been given back", || !is_forwarding());
        }
    });
}

#[test]
fn a_router_that_missed_the_first_request_for_a_port_is_soon_asked_again() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        let home = internet.home("10mbit", "masquerade");
        let _origin = origin_on(&server, &rig, "--cap 6Mbit");
        let viewer = home.computer.viewer(&rig.link(), "");
        viewer.process.wait_to_say("port closed");
        let _daemon = offer_ports(&home, &rig, "PCP");
        viewer.process.wait_to_say("here, by ");
    });
}

#[test]
fn an_origin_that_may_take_any_port_takes_one_that_browsers_can_use_too() {
    Internet::run(0, |_| {
        fs::write("/proc/sys/net/ipv4/ip_local_port_range", "40000 40015").unwrap();
        let take = |port| TcpListener::bind(("0.0.0.0", port)).unwrap();
        let (rig, _taken) = (Rig::new(), (40_001..=40_015).map(take).collect::<Vec<_>>());
        let _origin = rig.origin("--listen 0.0.0.0:0 --advertise 11.0.0.1 --cap 1Mbit");
        assert_eq!(rig.address(), "11.0.0.1:40000");
    });
}

/// The most bits that any sliding second holds.
fn peak_bits(sent: &[(f64, u64)]) -> u64 {
    let second_from = |start: usize| {
        sent[start..].iter().take_while(|it| it.0 - sent[start].0 <= 1.0).map(|it| it.1 * 8).sum()
    };
    (0..sent.len()).map(second_from).max().unwrap()
}

#[test]
fn upload_limits_hold_in_every_second_on_the_wire() {
    Internet::run(2, |internet| {
        // The two strong viewers make room for the rest, who would otherwise be queued.
        let (rig, server) = (Rig::new(), internet.server("100mbit"));
        let mut origin = origin_on(&server, &rig, "--cap 7Mbit");
        let encoder = Encoder::start(&mut origin);
        let limits_kbit = [7_000, 7_000, 1_000, 250, 0];
        let hosts = limits_kbit.map(|_| internet.server("100mbit"));
        let taps = hosts.each_ref().map(Host::tap);
        let flag = |kbit| {
            if kbit == 0 { "--no-upload".into() } else { format!("--max-upload {kbit}kbit") }
        };
        let start = |(host, kbit): (&Host, u64)| host.viewer(&rig.link(), &flag(kbit));
        let mut viewers: Vec<_> = hosts.iter().zip(limits_kbit).map(start).collect();
        watch_on(&viewers, 100);
        assert_all_ends_well(encoder, &mut viewers);

        for (sent, kbit) in taps.map(|tap| tap.finish()).iter().zip(limits_kbit) {
            let (peak, largest) = (peak_bits(sent), sent.iter().map(|it| it.1).max().unwrap());
            println!("limit {kbit} kbit: peak {peak} bit, largest datagram {largest} bytes");
            if kbit == 0 {
                // Requests are small, and a piece of video would be 1,000 bytes or so.
                assert!(largest < 400 && peak < 250_000);
            } else {
                assert!(peak <= kbit * 1_000, "over its limit");
                assert!(kbit > 1_000 || peak > kbit * 300, "it was hardly asked for anything");
            }
        }
    });
}

#[test]
fn one_name_serves_ipv4_and_ipv6_homes_and_follows_the_origin_to_another_machine() {
    Internet::run(0, |internet| {
        let (rig, servers) = (Rig::new(), [(); 2].map(|()| internet.server("20mbit")));
        let homes = [(); 2].map(|()| internet.home("10mbit", "masquerade"));
        homes[0].computer.sh("ip -4 route del default");
        let go_on_air = |n: usize| {
            internet.set_names(&format!("11.{n}.0.2 live.test\n2001:db8:{n}::2 live.test"));
            origin_on(&servers[n - 1], &rig, "--cap 9Mbit --listen [::]:7350 --advertise live.test")
        };
        let mut origin = go_on_air(1);
        let encoder = Encoder::start(&mut origin);
        let mut viewers = homes.each_ref().map(|home| home.computer.viewer(&rig.link(), ""));
        watch_on(&viewers, 30);

        drop(origin);
        origin = go_on_air(2);
        encoder.switch_to(&mut origin);
        viewers[0].process.wait_to_say("The origin has moved to [2001:db8:2::2]:7350");
        viewers[1].process.wait_to_say("The origin has moved to 11.2.0.2:7350");
        watch_on(&viewers, 30);
        assert_all_ends_well(encoder, &mut viewers);
    });
}

#[test]
fn an_origin_behind_a_cloud_nat_reaches_a_television_only_where_the_viewer_allows_it() {
    Internet::run(0, |internet| {
        let (rig, cloud) = (Rig::new(), internet.home("20mbit", "masquerade"));
        cloud
            .router
            .sh("nft add rule inet filter prerouting iif wan udp dport 7350 dnat ip to 192.168.1.2
            nft add rule inet filter miniupnpd ct status dnat accept");
        let flags = format!("--cap 9Mbit --advertise {} --input -", cloud.router.public_ip());
        let mut origin = origin_on(&cloud.computer, &rig, &flags);
        let _encoder = Encoder::start(&mut origin);

        let (home, exposed) = (internet.home("10mbit", "masquerade"), internet.server("10mbit"));
        let viewers =
            [home.computer.viewer(&rig.link(), "--lan"), exposed.viewer(&rig.link(), "--lan")];
        watch_on(&viewers, 5);
        let television = |url: &str| Screen::run(home.router.adopt(&Screen::command(url)));

        let url = "http://192.168.1.2:7380/stream.m3u8";
        viewers[0].process.wait_to_say(url);
        let allowed = television(url);
        wait_until("the television plays", || allowed.pictures().len() > 50);
        let outside = format!("http://{}:7380/stream.m3u8", exposed.public_ip());
        television(&outside).process.wait_to_say("403 Forbidden");

        drop(viewers);
        let unshared = home.computer.viewer(&rig.link(), "");
        unshared.process.wait_to_say(":7380/stream.ts");
        television(url).process.wait_to_say("Connection refused");
    });
}

#[test]
fn a_viewer_follows_its_computer_to_a_new_address_and_then_to_a_network_with_only_ipv6() {
    Internet::run(0, |internet| {
        let (rig, server) = (Rig::new(), internet.server("20mbit"));
        internet.set_names("11.1.0.2 origin.test\n2001:db8:1::2 origin.test");
        let flags = "--cap 12Mbit --listen [::]:7350 --advertise origin.test";
        let mut origin = origin_on(&server, &rig, flags);
        let encoder = Encoder::start(&mut origin);
        let computer = internet.home("6mbit", "masquerade").computer;
        let mut viewers = [computer.viewer(&rig.link(), "--no-port-mapping")];
        // The new address takes over in one step. A viewer that looked during a gap would rightly move
        // to IPv6 there and then, and the second change would be none to it.
        let renumber = "echo 1 > /proc/sys/net/ipv4/conf/wan/promote_secondaries
            ip addr add 192.168.1.77/24 dev wan; ip addr del 192.168.1.2/24 dev wan";
        for (count, change) in [(1, renumber), (2, "ip -4 addr flush dev wan")] {
            watch_on(&viewers, 15);
            computer.sh(change);
            let changes = || viewers[0].process.said().matches("The network has changed").count();
            wait_until("it notices", || changes() >= count);
        }
        watch_on(&viewers, 15);
        let tape = encoder.finish();
        viewers[0].process.succeeds();
        viewers[0].assert_kept_its_promises(&viewers[0].output(), &tape);
    });
}
