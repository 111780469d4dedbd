//! Every key of a scenario file, with its default and its limits.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::field::{Field, Parsed, Table, document};
use super::{
    Behaviour, Between, Disk, Fault, FaultKind, Group, Harm, Nat, Network, OriginHost, Pick, Quota,
    Rates, Scenario, ScenarioError, Stream, TraceError, Transport, Victims,
};

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const KBPS: RangeInclusive<f64> = 1.0..=1e9;
const MILLIS: RangeInclusive<f64> = 0.0..=60_000.0;
/// Up to a day.
const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Parsed<Self> {
        Self::parse(text, Path::new(""))
    }
}

impl Scenario {
    /// Reads the text of a scenario. The files that it names are looked for in `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self, ScenarioError> {
        let document = document(text)?;
        let root = Table::root(text, &document)
            .only("seed duration_s stream origin network viewers relays faults")?;
        let network = network(root.need("network")?)?;
        let mut scenario = Self {
            seed: root.maybe("seed", |seed| seed.whole(u64::MAX))?.unwrap_or(1),
            duration: secs(root.need("duration_s")?.number(1.0..=*SECONDS.end())?),
            stream: stream(root.need("stream")?, folder)?,
            origin: origin(root.need("origin")?, &network)?,
            network,
            groups: Vec::new(),
            faults: Vec::new(),
            machine_faults: Default::default(),
        };
        for field in root.maybe("viewers", |all| all.list())?.unwrap_or_default() {
            scenario.groups.push(group(field, &scenario, folder)?);
        }
        for field in root.maybe("relays", |all| all.list())?.unwrap_or_default() {
            scenario.groups.push(relays(field, &scenario)?);
        }
        for field in root.maybe("faults", |all| all.list())?.unwrap_or_default() {
            scenario.faults.push(fault(field, &scenario)?);
        }
        Ok(scenario)
    }
}

fn stream(field: Field, folder: &Path) -> Parsed<Stream> {
    let table = field
        .table()?
        .only("bitrate_kbps keyframe_every_s keyframe_share swing frames max_delay_s")?;
    if let (Some(frames), Some(_)) = (table.get("frames"), table.get("swing")) {
        return frames.reject("cannot go with `swing`");
    }
    Ok(Stream {
        // A frame is at least one transport packet, which makes 37.6 kbit/s.
        bitrate: kbps(table.need("bitrate_kbps")?.number(40.0..=1e6)?),
        keyframe_every: secs(table.number_or("keyframe_every_s", 2.0, 0.04..=3_600.0)?),
        keyframe_share: table.number_or("keyframe_share", 0.15, SHARE)?,
        swing: table.number_or("swing", 0.0, 0.0..=3.0)?,
        frames: table.maybe("frames", |name| trace(&name, folder))?,
        max_delay: secs(table.number_or("max_delay_s", 8.0, 0.04..=3_600.0)?),
    })
}

fn trace<T: FromStr<Err = TraceError>>(name: &Field, folder: &Path) -> Parsed<Arc<T>> {
    let path = folder.join(name.text()?);
    let text = fs::read_to_string(&path).map_err(|error| error.to_string());
    text.and_then(|text| text.parse().map(Arc::new).map_err(|error: TraceError| error.to_string()))
        .or_else(|problem| name.reject(format!("{}: {problem}", path.display())))
}

fn origin(field: Field, network: &Network) -> Parsed<OriginHost> {
    let table = field.table()?.only("cap_kbps region trackers tickets")?;
    Ok(OriginHost {
        cap: kbps(table.need("cap_kbps")?.number(KBPS)?),
        region: table.need("region")?.index_in(&network.regions)?,
        trackers: table.maybe("trackers", |count| count.whole(1_000))?.unwrap_or(0) as usize,
        tickets: table.maybe("tickets", |tickets| tickets.flag())?.unwrap_or(false),
    })
}

fn network(field: Field) -> Parsed<Network> {
    let table = field.table()?.only("loss loss_burst jitter_ms regions rtt_ms")?;
    let mut regions = Vec::new();
    for region in table.need("regions")?.list()? {
        regions.push(new_name(&region, &regions)?);
    }
    if regions.is_empty() {
        return table.need("regions")?.reject("must name a region");
    }
    let row = |row| per_region(row, &regions, |rtt| rtt.number(MILLIS).map(millis));
    Ok(Network {
        loss: table.need("loss")?.number(SHARE)?,
        loss_burst: table.number_or("loss_burst", 1.0, 1.0..=1e6)?,
        jitter: millis(table.number_or("jitter_ms", 0.0, MILLIS)?),
        rtt: per_region(table.need("rtt_ms")?, &regions, row)?,
        regions,
    })
}

fn per_region<'a, T>(
    field: Field<'a>,
    regions: &[String],
    read: impl Fn(Field<'a>) -> Parsed<T>,
) -> Parsed<Vec<T>> {
    let items = field.list()?;
    if items.len() != regions.len() {
        return field.reject(format!("needs an entry for each of the {} regions", regions.len()));
    }
    items.into_iter().map(read).collect()
}

fn new_name(field: &Field, taken: &[impl AsRef<str>]) -> Parsed<String> {
    match field.text()? {
        "" => field.reject("must not be empty"),
        name if field.index_in(taken).is_ok() => field.reject(format!("\"{name}\" is used twice")),
        name => Ok(name.to_owned()),
    }
}

fn group_names(scenario: &Scenario) -> Vec<&str> {
    scenario.groups.iter().map(|group| group.name.as_str()).collect()
}

fn group(field: Field, scenario: &Scenario, folder: &Path) -> Parsed<Group> {
    const NATS: &[(&str, Nat)] = &[
        ("none", Nat::None),
        ("cone", Nat::Cone),
        ("full_cone", Nat::FullCone),
        ("symmetric", Nat::Symmetric),
        ("no_udp", Nat::NoUdp),
    ];
    const TRANSPORTS: &[(&str, Transport)] =
        &[("udp", Transport::Udp), ("webrtc", Transport::WebRtc)];
    const BEHAVIOURS: &[(&str, Behaviour)] = &[
        ("honest", Behaviour::Honest),
        ("freeload", Behaviour::Freeload),
        ("blackhole", Behaviour::Blackhole),
        ("pollute", Behaviour::Pollute),
        ("pollute_sly", Behaviour::PolluteSly),
        ("pollute_deniably", Behaviour::PolluteDeniably),
        ("hog", Behaviour::Hog),
        ("lie_feedback", Behaviour::LieFeedback),
        ("lie_capacity", Behaviour::LieCapacity),
        ("squat", Behaviour::Squat),
        ("lie_random", Behaviour::LieRandom),
    ];
    let table = field.table()?.only(
        "name count join_s upload_kbps download_kbps buffer_ms access_ms cross_traffic extra_loss \
         uplink_trace tcp_up tcp_down \
         regions nat ipv6 per_address per_prefix clock_error_s behaviour transport",
    )?;
    let regions = &scenario.network.regions;
    let nat = table.maybe("nat", |nat| nat.choice(NATS))?.unwrap_or(Nat::None);
    let (per_address, per_prefix) = address_sharing(&table)?;
    Ok(Group {
        name: new_name(&table.need("name")?, &group_names(scenario))?,
        count: table.need("count")?.whole(10_000_000)? as usize,
        join: window(&table.need("join_s")?, scenario)?,
        upload: rates(table.need("upload_kbps")?)?,
        uplink_trace: table.maybe("uplink_trace", |name| trace(&name, folder))?,
        download: table
            .maybe("download_kbps", rates)?
            .unwrap_or_else(|| Rates::between(kbps(10_000.0), kbps(100_000.0))),
        buffer: table.range_or("buffer_ms", [50.0, 400.0], MILLIS)?.map(millis),
        access: table.range_or("access_ms", [2.0, 20.0], MILLIS)?.map(millis),
        cross_traffic: table.number_or("cross_traffic", 0.0, SHARE)?,
        tcp_up: table.number_or("tcp_up", 0.0, SHARE)?,
        tcp_down: table.number_or("tcp_down", 0.0, SHARE)?,
        extra_loss: table.number_or("extra_loss", 0.0, SHARE)?,
        regions: spread(&table, regions)?,
        nat,
        ipv6: table.number_or("ipv6", 0.0, SHARE)?,
        per_address,
        per_prefix,
        clock_error: table.range_or("clock_error_s", [0.0, 0.0], -1e9..=1e9)?.map(secs),
        behaviour: table
            .maybe("behaviour", |behaviour| behaviour.choice(BEHAVIOURS))?
            .unwrap_or(Behaviour::Honest),
        transport: table.maybe("transport", |it| it.choice(TRANSPORTS))?.unwrap_or(Transport::Udp),
    })
}

/// `per_address` and `per_prefix`. An address has only so many ports, and a /24 so many addresses.
fn address_sharing(table: &Table) -> Parsed<(u32, u32)> {
    let count = |key, limits: RangeInclusive<u32>| {
        let given = table.maybe(key, |field| {
            field.number((*limits.start()).into()..=(*limits.end()).into())?;
            field.whole(u32::MAX.into())
        });
        Ok(given?.map_or(*limits.start(), |count| count as u32))
    };
    let per_address = count("per_address", 1..=10_000)?;
    Ok((per_address, count("per_prefix", per_address..=per_address * 256)?))
}

/// Relays are a group like any other, on links such as a data centre has.
fn relays(field: Field, scenario: &Scenario) -> Parsed<Group> {
    let table = field.table()?.only("name count cap_kbps upload_kbps join_s regions")?;
    let cap = table.need("cap_kbps")?.number(KBPS)?;
    let exactly = |value| Between { low: value, high: value };
    let fixed = |rate| Rates::between(kbps(rate), kbps(rate));
    let from_the_start = exactly(0.0).map(|seconds| Instant::ZERO + secs(seconds));
    Ok(Group {
        name: new_name(&table.need("name")?, &group_names(scenario))?,
        count: table.need("count")?.whole(10_000)? as usize,
        join: table.maybe("join_s", |join| window(&join, scenario))?.unwrap_or(from_the_start),
        upload: table.maybe("upload_kbps", rates)?.unwrap_or_else(|| fixed(cap)),
        uplink_trace: None,
        download: fixed(cap.max(100_000.0)),
        buffer: exactly(50.0).map(millis),
        access: exactly(2.0).map(millis),
        cross_traffic: 0.0,
        tcp_up: 0.0,
        tcp_down: 0.0,
        extra_loss: 0.0,
        regions: spread(&table, &scenario.network.regions)?,
        nat: Nat::None,
        ipv6: 0.0,
        per_address: 1,
        per_prefix: 1,
        clock_error: exactly(0.0).map(secs),
        behaviour: Behaviour::Relay(kbps(cap)),
        transport: Transport::Udp,
    })
}

fn rates(field: Field) -> Parsed<Rates> {
    let Ok(table) = field.table() else {
        let Between { low, high } = field.range(KBPS)?.map(kbps);
        return Ok(Rates::between(low, high));
    };
    let mut points = Vec::new();
    for (name, rate) in table.fields() {
        let percent = name.strip_prefix('p').and_then(|digits| digits.parse::<f64>().ok());
        let Some(percent) = percent.filter(|percent| (0.0..=100.0).contains(percent)) else {
            return rate.reject("is not a percentile from p0 to p100");
        };
        points.push((percent / 100.0, kbps(rate.number(KBPS)?)));
    }
    points.sort_by(|one, other| one.0.total_cmp(&other.0));
    if points.is_empty() || !points.is_sorted_by(|low, high| low.0 < high.0 && low.1 <= high.1) {
        return field.reject("needs percentiles, each given once, whose rates do not fall");
    }
    Ok(Rates { points, is_table: true })
}

fn spread(table: &Table, regions: &[String]) -> Parsed<Vec<f64>> {
    let given = table.maybe("regions", |shares| region_shares(&shares, regions))?;
    Ok(given.unwrap_or_else(|| vec![1.0 / regions.len() as f64; regions.len()]))
}

fn region_shares(field: &Field, regions: &[String]) -> Parsed<Vec<f64>> {
    let mut shares = vec![0.0; regions.len()];
    for (name, share) in field.table()?.fields() {
        let Some(region) = regions.iter().position(|region| region == name) else {
            return share.reject(format!("is none of the regions: {}", regions.join(" ")));
        };
        shares[region] = share.number(SHARE)?;
    }
    let sum: f64 = shares.iter().sum();
    // Thirds written as 0.33 are near enough.
    if (sum - 1.0).abs() > 0.011 {
        return field.reject(format!("must add up to 1, not {sum:.3}"));
    }
    Ok(shares.iter().map(|share| share / sum).collect())
}

fn window(field: &Field, scenario: &Scenario) -> Parsed<Between<Instant>> {
    let window = field.range(SECONDS)?.map(|seconds| Instant::ZERO + secs(seconds));
    if window.low > scenario.end() {
        return field.reject("starts after the run has ended");
    }
    Ok(window)
}

fn fault(field: Field, scenario: &Scenario) -> Parsed<Fault> {
    const VICTIMS: &str = "share rate_per_min pick group region";
    const DISKS: &[(&str, Disk)] =
        &[("kept", Disk::Kept), ("old", Disk::Old), ("empty", Disk::Empty)];
    let with = |keys: &str| field.table()?.only(&format!("kind during_s back_after_s {keys}"));
    let viewers =
        |harm, table| Ok(FaultKind::Viewers { harm, victims: victims(&table, scenario)? });
    let table = field.table()?;
    let kind = table.need("kind")?;
    let kind = match kind.text()? {
        "leave" => viewers(Harm::Leave, with(VICTIMS)?)?,
        "crash" => viewers(Harm::Crash, with(VICTIMS)?)?,
        "pause" => viewers(Harm::Pause, with(VICTIMS)?)?,
        "cut" => viewers(Harm::Cut, with(VICTIMS)?)?,
        "throttle" => {
            let table = with(&format!("{VICTIMS} factor"))?;
            viewers(Harm::Throttle { factor: table.need("factor")?.number(0.0..=1e3)? }, table)?
        }
        "partition" => FaultKind::Partition {
            region: with("region")?.need("region")?.index_in(&scenario.network.regions)?,
        },
        "origin_crash" => FaultKind::OriginCrash {
            disk: with("disk")?.maybe("disk", |disk| disk.choice(DISKS))?.unwrap_or(Disk::Kept),
        },
        "origin_pause" => with("").map(|_| FaultKind::OriginPause)?,
        "hiccup" => FaultKind::Hiccup {
            region: with("region")?
                .maybe("region", |region| region.index_in(&scenario.network.regions))?,
        },
        "tracker_crash" if scenario.origin.trackers == 0 => {
            return kind.reject("needs separate trackers, but `origin.trackers` is 0");
        }
        "tracker_crash" => {
            FaultKind::TrackerCrash { share: with("share")?.need("share")?.number(SHARE)? }
        }
        other => {
            let kinds = "leave crash pause cut throttle partition hiccup origin_crash origin_pause \
                         tracker_crash";
            return kind.reject(format!("\"{other}\" is none of: {kinds}"));
        }
    };
    Ok(Fault {
        kind,
        during: window(&table.need("during_s")?, scenario)?,
        back_after: table.maybe("back_after_s", |after| Ok(after.range(SECONDS)?.map(secs)))?,
    })
}

fn victims(table: &Table, scenario: &Scenario) -> Parsed<Victims> {
    const PICKS: &[(&str, Pick)] = &[
        ("random", Pick::Random),
        ("top_uploaders", Pick::TopUploaders),
        ("origin_neighbours", Pick::OriginNeighbours),
    ];
    let pick = table.maybe("pick", |pick| pick.choice(PICKS))?.unwrap_or(Pick::Random);
    let quota = match table.get("rate_per_min") {
        None => Quota::Share(table.need("share")?.number(SHARE)?),
        Some(rate) if table.get("share").is_some() => return rate.reject("cannot go with `share`"),
        Some(_) if pick != Pick::Random => {
            return table.need("pick")?.reject("must be \"random\" with `rate_per_min`");
        }
        Some(rate) => Quota::PerMinute(rate.number(0.0..=60.0)?),
    };
    Ok(Victims {
        quota,
        pick,
        group: table.maybe("group", |group| group.index_in(&group_names(scenario)))?,
        region: table.maybe("region", |region| region.index_in(&scenario.network.regions))?,
    })
}

impl Between<f64> {
    fn map<T>(self, unit: impl Fn(f64) -> T) -> Between<T> {
        Between { low: unit(self.low), high: unit(self.high) }
    }
}

fn secs(seconds: f64) -> TimeDelta {
    TimeDelta::micros((seconds * 1e6).round() as i64)
}

fn millis(millis: f64) -> TimeDelta {
    secs(millis / 1e3)
}

fn kbps(kbps: f64) -> Rate {
    Rate::bytes_per_sec((kbps * 125.0).round() as u64)
}
