//! Reading scenario files.

use std::fs;

use swarmcast_lab::scenario::{
    Behaviour, Between, Bound, Disk, Expectation, FaultKind, Nat, Pick, Quota, Scenario, Victims,
    ViewerFault, WhenFull,
};
use swarmcast_proto::{Rate, TimeDelta};

use crate::script::{SCENARIO, ms};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The example in the documentation, which uses every key.
fn documented() -> String {
    let page = fs::read_to_string(format!("{ROOT}/docs/contributor/scenarios.md")).unwrap();
    page.split("```").find_map(|block| block.strip_prefix("toml\n")).unwrap().to_owned()
}

#[test]
fn every_shipped_scenario_parses() {
    let files: Vec<_> = ["scenarios", "scenarios/extra"]
        .into_iter()
        .flat_map(|folder| fs::read_dir(format!("{ROOT}/{folder}")).unwrap())
        .map(|file| file.unwrap().path())
        .collect();
    assert!(files.len() >= 7);
    for path in files.iter().filter(|path| path.extension().is_some_and(|end| end == "toml")) {
        let text = fs::read_to_string(path).unwrap();
        let parsed = text.parse::<Scenario>().and_then(|_| Expectation::all_in(&text));
        if let Err(error) = parsed {
            panic!("{}: {error}", path.display());
        }
    }
}

#[test]
fn every_key_reaches_its_field() {
    let scenario: Scenario = documented().parse().unwrap();
    let Scenario { stream, origin, network, groups, faults, .. } = &scenario;
    assert_eq!((scenario.seed, scenario.end()), (7, ms(120_000)));
    assert_eq!((stream.bitrate, stream.keyframe_share), (Rate::kbps(1_500), 0.1));
    assert_eq!((stream.keyframe_every, stream.max_delay), (TimeDelta::secs(1), TimeDelta::secs(6)));
    assert_eq!((origin.cap, origin.region, origin.trackers), (Rate::kbps(20_000), 1, 2));
    assert_eq!(origin.when_full, WhenFull::Soften);
    assert_eq!(
        (network.loss, network.loss_burst, network.jitter),
        (0.02, 3.0, TimeDelta::millis(15))
    );
    assert_eq!(network.rtt[1], [TimeDelta::millis(90), TimeDelta::micros(25_500)]);
    let phones = &groups[1];
    assert_eq!((phones.count, phones.join), (200, Between { low: ms(20_000), high: ms(50_000) }));
    assert_eq!(
        (phones.upload.at(0.0), phones.download.at(1.0)),
        (Rate::kbps(300), Rate::kbps(30_000))
    );
    assert_eq!(
        (phones.buffer.high, phones.access.low),
        (TimeDelta::millis(900), TimeDelta::millis(15))
    );
    assert_eq!((phones.cross_traffic, phones.extra_loss), (0.3, 0.01));
    assert_eq!(
        (&phones.regions[..], phones.clock_error.low),
        (&[0.25, 0.75][..], TimeDelta::secs(-30))
    );
    assert_eq!((phones.nat, phones.behaviour), (Nat::Symmetric, Behaviour::Freeload));
    assert_eq!((stream.swing, phones.tcp_up, phones.tcp_down), (0.2, 0.1, 0.2));
    let anyone =
        Victims { quota: Quota::PerMinute(0.1), pick: Pick::Random, group: None, region: None };
    let best = Victims {
        quota: Quota::Share(0.2),
        pick: Pick::TopUploaders,
        group: Some(0),
        region: Some(1),
    };
    let kinds = [
        FaultKind::Viewers { effect: ViewerFault::Crash, victims: anyone },
        FaultKind::Viewers { effect: ViewerFault::Throttle { factor: 0.25 }, victims: best },
        FaultKind::Partition { region: 0 },
        FaultKind::TrackerCrash { share: 0.5 },
        FaultKind::OriginCrash { disk: Disk::Empty },
        FaultKind::Hiccup { region: Some(1) },
        FaultKind::OriginPause,
    ];
    assert_eq!(faults.iter().map(|fault| fault.kind).collect::<Vec<_>>(), kinds);
    assert_eq!(
        faults[0].back_after,
        Some(Between { low: TimeDelta::secs(5), high: TimeDelta::secs(15) })
    );
    assert_eq!((faults[3].during.low, faults[3].back_after), (ms(85_000), None));
}

#[test]
fn keys_left_out_take_their_defaults() {
    let spelt_out = SCENARIO
        .replace("[stream]", "seed = 1\n[stream]\nkeyframe_every_s = 2\nmax_delay_s = 8")
        .replace("[origin]", "[origin]\ntrackers = 0.0\nwhen_full = 'queue'")
        .replace("[network]", "[network]\nloss_burst = 1\njitter_ms = 0")
        .replace(
            "\"fans\"",
            "\"fans\"\ndownload_kbps = [1e4, 100_000]\nbuffer_ms = [50, 400]\naccess_ms = [2, 20]\n\
             cross_traffic = 0\nextra_loss = 0\nregions = { here = 1 }\nnat = \"none\"\n\
             clock_error_s = [0, 0]\nbehaviour = \"honest\"",
        );
    assert_eq!(spelt_out.parse::<Scenario>().unwrap(), SCENARIO.parse().unwrap());
}

#[test]
fn a_mistake_is_reported_with_its_key_and_line() {
    let mistakes = [
        ("seed = 7", "sead = 7", "sead"),
        ("seed = 7", "seed = = 7", "seed"),
        ("bitrate_kbps = 1500", "bitrate = 1500", "stream.bitrate"),
        ("loss = 0.02", "loss = 2", "network.loss"),
        ("loss = 0.02", "loss = nan", "network.loss"),
        ("loss = 0.02", "loss = \"low\"", "network.loss"),
        ("[90, 25.5]", "[90]", "network.rtt_ms"),
        ("region = \"south\"", "region = \"mars\"", "origin.region"),
        ("when_full = \"soften\"", "when_full = \"shed\"", "origin.when_full"),
        ("count = 200", "count = 2.5", "viewers.count"),
        ("count = 200", "count = -1", "viewers.count"),
        ("name = \"phones\"", "name = \"homes\"", "viewers.name"),
        ("join_s = [20, 50]", "join_s = [50, 20]", "viewers.join_s"),
        ("join_s = [20, 50]", "join_s = 20", "viewers.join_s"),
        ("join_s = [20, 50]", "join_s = [200, 500]", "viewers.join_s"),
        ("upload_kbps = [300,", "upload_kbps = [0,", "viewers.upload_kbps"),
        ("swing = 0.2", "frames = 'a.csv'\nswing = 0.2", "stream.frames"),
        ("tcp_up = 0.1", "tcp_up = 1.5", "viewers.tcp_up"),
        ("p20 = 8000", "p120 = 8000", "viewers.download_kbps"),
        ("p20 = 8000", "p20 = 80", "viewers.download_kbps"),
        ("north = 0.25", "east = 0.25", "viewers.regions.east"),
        ("north = 0.25", "north = 0.5", "viewers.regions"),
        ("nat = \"symmetric\"", "nat = \"strict\"", "viewers.nat"),
        ("nat = \"symmetric\"", "per_address = 0", "viewers.per_address"),
        ("nat = \"symmetric\"", "per_prefix = 4\nper_address = 5", "viewers.per_prefix"),
        ("nat = \"symmetric\"", "among = \"flats\"", "viewers.among"),
        ("nat = \"symmetric\"", "among = \"homes\"\nper_address = 5", "viewers.among"),
        ("kind = \"crash\"", "kind = \"fire\"", "faults.kind"),
        ("rate_per_min = 0.1", "rate_per_min = 0.1\nshare = 0.1", "faults.rate_per_min"),
        ("rate_per_min = 0.1", "factor = 0.1", "faults.factor"),
        ("group = \"homes\"", "group = \"flats\"", "faults.group"),
        ("[stream]", "[strem]", "strem"),
        ("join_s = [20, 50]", "join_s = [20, 30, 50]", "viewers.join_s"),
        ("behaviour = \"freeload\"", "behaviour = \"relay\"", "viewers.behaviour"),
        ("[90, 25.5]", "[90, -1]", "network.rtt_ms"),
        ("disk = \"empty\"", "share = 1", "faults.share"),
    ];
    let text = documented();
    for (right, wrong, key) in mistakes {
        let line = text.lines().position(|line| line.contains(right)).unwrap() + 1;
        let error = text.replacen(right, wrong, 1).parse::<Scenario>().unwrap_err();
        assert_eq!((error.key.as_str(), error.line), (key, line), "{wrong}: {error}");
    }
}

#[test]
fn a_bad_file_is_reported_with_its_key_and_line_and_its_own_line() {
    let folder = tempfile::tempdir().unwrap();
    let frames = ("[stream]", "frames", "line 3: `stream.frames`");
    let uplink = ("[[viewers]]", "uplink_trace", "line 13: `viewers.uplink_trace`");
    let mistakes = [
        (frames, None, "No such file"),
        (frames, Some("bytes,is_keyframe\n900,1"), "line 1: `bytes` must be"),
        (frames, Some("900,1\n\n80,2"), "line 3: `is_keyframe` must be"),
        (frames, Some("900,0"), "has no keyframe"),
        (frames, Some("0,1"), "has only empty frames"),
        (uplink, Some("5\n4"), "line 2: is earlier"),
        (uplink, Some("5\n-6"), "line 2: must be a whole number"),
        (uplink, Some("0\n0"), "must last"),
    ];
    for ((table, key, place), contents, problem) in mistakes {
        contents.inspect(|contents| fs::write(folder.path().join("trace"), contents).unwrap());
        let text = SCENARIO.replacen(table, &format!("{table}\n{key} = 'trace'"), 1);
        let error = Scenario::parse(&text, folder.path()).unwrap_err().to_string();
        assert!(error.starts_with(place) && error.contains(problem), "{error}");
    }
}

#[test]
fn a_missing_key_is_reported_at_its_table() {
    let error = SCENARIO.replace("name = \"metered\"", "").parse::<Scenario>().unwrap_err();
    assert_eq!(error.to_string(), "line 17: `viewers.name`: is missing");
    let error = SCENARIO.replace("duration_s = 60", "").parse::<Scenario>().unwrap_err();
    assert_eq!(error.to_string(), "line 1: `duration_s`: is missing");
    let throttle = "[[faults]]\nkind = 'throttle'\nduring_s = [1, 1]\nshare = 1";
    let error = format!("{SCENARIO}{throttle}").parse::<Scenario>().unwrap_err();
    assert_eq!(error.to_string(), "line 29: `faults.factor`: is missing");
}

#[test]
fn expectations_are_read_from_comments() {
    let read = Expectation::all_in("# hello\n# expect: served >= 0.9, join_s.p99 <= 8\n").unwrap();
    let read: Vec<_> = read.iter().map(|one| (one.key.as_str(), one.bound)).collect();
    assert_eq!(read, [("served", Bound::AtLeast(0.9)), ("join_s.p99", Bound::AtMost(8.0))]);
    let error = Expectation::all_in("\n# expect: served > 0.9").unwrap_err();
    assert_eq!((error.key.as_str(), error.line), ("served", 2));
}
