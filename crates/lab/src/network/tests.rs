use swarmcast_proto::{Instant, TimeDelta};

use super::*;

/// 2,000 viewers, half in each of two regions, all watching by the tenth second.
fn world(viewer_keys: &str, faults: &str) -> World {
    let text = format!(
        "seed = 1\nduration_s = 200\nstream.bitrate_kbps = 2000\n\
         origin = {{ cap_kbps = 9000, region = 'near', trackers = 4 }}\n\
         network = {{ loss = 0, regions = ['near', 'far'], rtt_ms = [[20, 100], [100, 40]] }}\n\
         faults = [{faults}]\n\
         [[viewers]]\nname = 'all'\ncount = 2000\njoin_s = [0, 10]\n{viewer_keys}"
    );
    World::new(&text.parse().unwrap())
}

const HOMES: &str = "upload_kbps = [500, 20000]";

fn at_s(secs: i64) -> Instant {
    Instant::ZERO + TimeDelta::secs(secs)
}

/// Higher hosts upload faster, after a head start for the lower ones. The origin feeds every
/// hundredth host, and fed the one after it long ago.
struct Rigged(Instant);

impl TrafficCounters for Rigged {
    fn uploaded(&self, host: HostId) -> u64 {
        u64::from(10_000 - host.0) * 1000
            + u64::from(host.0) * (self.0.as_micros() / 1_000_000) as u64
    }

    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant> {
        [self.0, self.0 - TimeDelta::secs(12)].get(host.index() % 100).copied()
    }
}

fn actions(world: &World) -> Vec<Action> {
    let (mut timeline, mut all) = (Timeline::new(world), Vec::new());
    for second in 0..200 {
        all.extend(std::iter::from_fn(|| timeline.pop(at_s(second + 1), &Rigged(at_s(second)))));
    }
    assert!(all.is_sorted_by_key(|action| action.at));
    all
}

fn hosts_with(change: Change, actions: &[Action]) -> Vec<HostId> {
    actions.iter().filter(|action| action.change == change).map(|action| action.host).collect()
}

fn viewer_in(world: &World, region: usize) -> HostId {
    world.viewers().find(|id| world.host(*id).region == region).unwrap()
}

#[test]
fn uploads_are_log_uniform() {
    let world = world(HOMES, "");
    let mut kbps: Vec<_> = world.viewers().map(|id| world.host(id).upload.as_kbps()).collect();
    kbps.sort_unstable();
    assert!(kbps[0] >= 500 && kbps[1999] <= 20_000);
    assert!((2800..3600).contains(&kbps[1000]), "the median should be near 3162: {}", kbps[1000]);
}

#[test]
fn a_packet_takes_its_queue_both_access_delays_and_half_the_round_trip() {
    let world = world("upload_kbps = [800, 800]\naccess_ms = [3, 3]", "");
    let (near, far) = (viewer_in(&world, 0), viewer_in(&world, 1));
    let (mut link, to) = (AccessLink::new(&world, near), AccessLink::new(&world, far).local());
    link.send(&world, at_s(0), to, 1000);
    let second = link.send(&world, at_s(0), to, 1000);
    let flight = second.flight.unwrap();
    assert_eq!((second.waited, flight.to), (Some(TimeDelta::millis(10)), far));
    assert_eq!(flight.arrives - at_s(0), TimeDelta::millis(20 + 3 + 50 + 3));
    link.throttle(&world, at_s(1), 0.5);
    let slowed = link.send(&world, at_s(1), to, 500).flight.unwrap();
    assert_eq!(slowed.arrives - at_s(1), TimeDelta::millis(10 + 56));
}

#[test]
fn neighbours_on_a_lan_reach_each_other_in_a_millisecond_whatever_their_links_and_their_nat() {
    let keys = "upload_kbps = [8, 8]\nextra_loss = 1\nnat = 'no_udp'\nper_address = 300";
    let links = |world: &World| [5, 304].map(|host| AccessLink::new(world, HostId(host)));
    let (apart, world) = (world(keys, ""), world(&format!("{keys}\nlan = true"), ""));
    let [mut one, mut other] = links(&world);
    let sent = one.send(&world, at_s(0), other.local(), 1250);
    let flight = sent.flight.unwrap();
    assert_eq!((flight.to, flight.from), (HostId(304), one.local()));
    assert_eq!(flight.arrives - at_s(0), TimeDelta::micros(100 + 1000));
    assert_eq!((sent.towards, one.uploaded()), (None, 0));
    assert!(other.lets_in(flight.arrives, flight.from, flight.port, Protocol::Udp));
    other.set_cut(true);
    assert!(!other.lets_in(flight.arrives, flight.from, flight.port, Protocol::Udp));

    let [mut one, other] = links(&apart);
    assert_eq!(one.send(&apart, at_s(0), other.local(), 1250).flight, None);
}

#[test]
fn a_host_behind_a_nat_hears_replies_only_while_uncut_and_on_the_same_socket() {
    let world = world("upload_kbps = [800, 800]\nnat = 'cone'", "");
    let mut link = AccessLink::new(&world, viewer_in(&world, 0));
    let origin = world.server_address(HostId::ORIGIN);
    let reflexive_address = link.send(&world, at_s(0), origin, 100).flight.unwrap().from;
    assert!(
        link.local().to_string().starts_with("192.168.")
            && reflexive_address.ip() != link.local().ip()
    );
    link.set_cut(true);
    assert!(!link.lets_in(at_s(1), origin, reflexive_address.port(), Protocol::Udp));
    assert_eq!(link.send(&world, at_s(1), origin, 100).flight, None);
    link.set_cut(false);
    assert!(link.lets_in(at_s(2), origin, reflexive_address.port(), Protocol::Udp));
    link.reopen(&world);
    assert!(!link.lets_in(at_s(3), origin, reflexive_address.port(), Protocol::Udp));
}

#[test]
fn a_partition_drops_what_crosses_it_and_isolates_the_side_without_the_origin() {
    let fault = "{ kind = 'partition', region = 'near', during_s = [5, 5], back_after_s = [9, 9] }";
    let world = world(HOMES, fault);
    let reaches_origin = |region, secs| {
        let mut link = AccessLink::new(&world, viewer_in(&world, region));
        link.send(&world, at_s(secs), world.server_address(HostId::ORIGIN), 100).flight.is_some()
    };
    assert!(reaches_origin(1, 4) && reaches_origin(0, 6) && reaches_origin(1, 14));
    assert!(!reaches_origin(1, 6));

    let far: Vec<_> = world.viewers().filter(|id| world.host(*id).region == 1).collect();
    for change in [Change::Isolate, Change::Rejoin] {
        let mut hosts = hosts_with(change, &actions(&world));
        hosts.sort();
        assert_eq!(hosts, far, "those who join during the partition count too");
    }
}

#[test]
fn a_rate_hits_that_share_of_the_connected_each_minute() {
    let fault = "{ kind = 'cut', during_s = [20, 140], rate_per_min = 0.5 }";
    let cut = hosts_with(Change::Cut, &actions(&world(HOMES, fault))).len();
    assert!((1200..1330).contains(&cut), "2000 (1 - 1/e) = 1264 expected: {cut}");
}

#[test]
fn a_share_is_met_in_full_although_other_faults_have_some_victims_down() {
    let faults = "{ kind = 'leave', during_s = [20, 100], share = 0.2 },\
         { kind = 'pause', during_s = [20, 100], rate_per_min = 2, back_after_s = [5, 20] }";
    let mut paused = std::collections::BTreeSet::new();
    let actions = actions(&world(HOMES, faults));
    for action in &actions {
        match action.change {
            Change::Pause => assert!(paused.insert(action.host)),
            Change::Resume => assert!(paused.remove(&action.host)),
            _ => assert!(!paused.contains(&action.host)),
        }
    }
    assert_eq!(hosts_with(Change::Leave, &actions).len(), 400);
}

#[test]
fn aimed_faults_go_by_the_last_ten_seconds() {
    let faults = "{ kind = 'crash', during_s = [50, 50], share = 0.01, pick = 'top_uploaders' },\
         { kind = 'cut', during_s = [40, 40], share = 0.5, pick = 'origin_neighbours', \
           back_after_s = [1, 1] }";
    let actions = actions(&world(HOMES, faults));
    let fastest: Vec<_> = (1985..2005).rev().map(HostId).collect();
    assert_eq!(hosts_with(Change::Crash, &actions), fastest);
    let cut = hosts_with(Change::Cut, &actions);
    assert!(cut.len() == 10 && cut.iter().all(|host| host.0 % 100 == 0), "{cut:?}");
}

#[test]
fn servers_crash_and_start_again() {
    let faults = "{ kind = 'tracker_crash', during_s = [20, 20], share = 0.5 },\
         { kind = 'origin_crash', during_s = [30, 30], disk = 'old', back_after_s = [3, 3] }";
    let world = world(HOMES, faults);
    let actions = actions(&world);
    let crashed = hosts_with(Change::Crash, &actions);
    assert!(
        crashed.len() == 2 && crashed.iter().all(|id| world.host(*id).kind == HostKind::Tracker)
    );
    let origin = actions.iter().filter(|action| action.host == HostId::ORIGIN);
    let crash = Change::CrashOrigin(crate::scenario::Disk::Old);
    assert_eq!(
        origin.map(|action| (action.at, action.change)).collect::<Vec<_>>(),
        [(at_s(0), Change::Start), (at_s(30), crash), (at_s(33), Change::Start)]
    );
}

#[test]
fn overlapping_throttles_multiply_and_end_one_by_one() {
    let faults = "{ kind = 'throttle', during_s = [20, 20], share = 1, factor = 0.5, \
           back_after_s = [20, 20] },\
         { kind = 'throttle', during_s = [30, 30], share = 1, factor = 0.25, back_after_s = [20, 20] }";
    let actions = actions(&world(HOMES, faults));
    let changes = actions.iter().filter(|action| action.host == HostId(9)).skip(1);
    let changes: Vec<_> = changes.map(|action| action.change).collect();
    assert_eq!(changes, [0.5, 0.125, 0.25, 1.0].map(Change::Throttle));
}

#[test]
fn a_viewer_has_one_percentile_in_two_tables_but_not_in_a_table_and_a_range() {
    let upload = "upload_kbps = { p0 = 100, p10 = 1000, p50 = 16_000, p100 = 16_000 }";
    let rates = |download| {
        let world = world(&format!("{upload}\ndownload_kbps = {download}"), "");
        let hosts = world.viewers().map(|id| world.host(id));
        let mut kbps: Vec<_> =
            hosts.map(|host| (host.upload.as_kbps(), host.download.as_kbps())).collect();
        kbps.sort_unstable();
        kbps
    };
    let tied = rates("{ p100 = 90_000, p0 = 900 }");
    assert!(tied.is_sorted_by_key(|(_, down)| *down));
    assert!(!rates("[900, 90_000]").is_sorted_by_key(|(_, down)| *down));
    // The 30th percentile lies halfway between 1,000 and 16,000 on a log scale.
    for (kbps, share) in [(100, 0.0), (1000, 0.1), (4000, 0.3), (16_000, 0.5), (16_001, 1.0)] {
        let slower = tied.partition_point(|(up, _)| *up < kbps) as f64 / 2000.0;
        assert!((slower - share).abs() < 0.03, "{slower} are below {kbps}");
    }
}

#[test]
fn a_hiccup_holds_packets_to_or_from_its_region_and_releases_them_in_order() {
    let hiccup = "{ kind = 'hiccup', during_s = [20, 20], region = 'far', back_after_s = [2, 2] }";
    let world = world(HOMES, hiccup);
    let (near, far) = (viewer_in(&world, 0), viewer_in(&world, 1));
    for (from, to, is_held) in [(near, far, true), (far, near, true), (near, HostId::ORIGIN, false)]
    {
        let (mut link, to) = (AccessLink::new(&world, from), AccessLink::new(&world, to).local());
        let sent = (190..230).map(|tenth| Instant::ZERO + TimeDelta::millis(100 * tenth));
        let arrivals: Vec<_> =
            sent.map(|now| link.send(&world, now, to, 100).flight.unwrap().arrives).collect();
        assert!(arrivals.is_sorted_by(|one, next| one < next));
        let released = at_s(22) - TimeDelta::millis(2)..at_s(22);
        let held = arrivals.iter().filter(|arrives| released.contains(arrives)).count();
        assert_eq!(held, if is_held { 20 } else { 0 });
    }
}

#[test]
fn overlapping_pauses_of_the_origin_are_one_and_outlast_its_restart() {
    let faults = "{ kind = 'origin_pause', during_s = [20, 20], back_after_s = [5, 5] },\
         { kind = 'origin_pause', during_s = [22, 22], back_after_s = [10, 10] },\
         { kind = 'origin_crash', during_s = [27, 27], back_after_s = [1, 1] }";
    let origins = actions(&world(HOMES, faults)).into_iter().filter(|it| it.host == HostId::ORIGIN);
    let crash = Change::CrashOrigin(crate::scenario::Disk::Kept);
    let (start, pause) = (Change::Start, Change::Pause);
    let expected =
        [(0, start), (20, pause), (27, crash), (28, start), (28, pause), (32, Change::Resume)];
    assert!(origins.map(|it| (it.at, it.change)).eq(expected.map(|(s, change)| (at_s(s), change))));
}

#[test]
fn stalls_steal_their_share_of_the_time_and_end_before_any_other_fault() {
    let faults = "{ kind = 'stall', server = 'origin', stolen = 0.3, during_s = [0, 50], \
           back_after_s = [0.01, 0.04] },\
         { kind = 'stall', share = 0.01, stolen = 0.9, during_s = [0, 50], back_after_s = [1, 2] },\
         { kind = 'pause', share = 1, during_s = [20, 30], back_after_s = [1, 2] },\
         { kind = 'crash', share = 1, during_s = [35, 45], back_after_s = [1, 2] }";
    let (mut stalled, mut stolen) = (std::collections::BTreeMap::new(), TimeDelta::ZERO);
    for Action { at, host, change } in actions(&world(HOMES, faults)) {
        match (change, stalled.remove(&host)) {
            (Change::Stall, None) => _ = stalled.insert(host, at),
            (Change::Unstall, Some(since)) if host == HostId::ORIGIN => stolen += at - since,
            (_, since) => assert_eq!(since.is_some(), change == Change::Unstall, "{change:?}"),
        }
    }
    assert!(stalled.is_empty());
    assert!((14.0..16.0).contains(&stolen.as_secs_f64()), "{stolen:?}");
}

#[test]
fn the_origins_uplink_comes_back_though_it_has_restarted_meanwhile() {
    let faults = "{ kind = 'origin_throttle', during_s = [20, 20], factor = 0.5, back_after_s = [20, 20] },\
         { kind = 'origin_crash', during_s = [27, 27], back_after_s = [1, 1] }";
    let changes = actions(&world(HOMES, faults)).into_iter().map(|it| (it.at, it.host, it.change));
    let throttles = changes.filter(|(.., change)| matches!(change, Change::Throttle(_)));
    let expected = [(20, 0.5), (40, 1.0)];
    assert!(throttles.eq(expected.map(|(s, it)| (at_s(s), HostId::ORIGIN, Change::Throttle(it)))));
}
