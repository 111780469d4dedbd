//! The tables of a scenario file, key for key, and how they become a [`Scenario`].

mod error;
mod faults;
mod groups;
mod machine_faults;
mod number;

use std::fs;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

pub use error::ScenarioError;
use error::{Checked, reject};
use faults::FaultTable;
use groups::{RelaysTable, ViewersTable};
use number::{Kbps, Millis, Number, Range, Seconds, Share, Whole};
use serde::Deserialize;
use swarmcast_proto::edge::PRICE_PER_MILLION_REQUESTS;
use swarmcast_proto::{Instant, MAX_RENDITIONS, TimeDelta};
use toml::Spanned;

use super::{Between, Edge, Network, OriginHost, Scenario, Stream, TraceError, WhenFull};

/// From one frame to an hour, in seconds.
type Interval = Number<1, { 25 * 3_600 }, 25>;
/// The name of a region, a group or a file.
type Name = Spanned<String>;

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        Self::parse(text, Path::new(""))
    }
}

impl Scenario {
    /// Reads the text of a scenario. The files that it names are looked for in `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self, ScenarioError> {
        error::read(text, |file: File| file.check(folder))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    seed: Option<Whole<0, { u64::MAX }>>,
    duration_s: Number<1, 86_400>,
    stream: StreamTable,
    origin: OriginTable,
    edge: Option<EdgeTable>,
    network: NetworkTable,
    #[serde(default)]
    viewers: Vec<ViewersTable>,
    #[serde(default)]
    relays: Vec<RelaysTable>,
    #[serde(default)]
    faults: Vec<Spanned<FaultTable>>,
}

impl File {
    fn check(self, folder: &Path) -> Checked<Scenario> {
        let network = self.network.check()?;
        let mut scenario = Scenario {
            seed: self.seed.map_or(1, |seed| seed.0),
            duration: self.duration_s.secs(),
            stream: self.stream.check(folder)?,
            origin: self.origin.check(&network)?,
            edge: self.edge.map(EdgeTable::check),
            network,
            groups: Vec::new(),
            faults: Vec::new(),
            machine_faults: Default::default(),
        };
        for table in self.viewers {
            scenario.groups.push(table.check(&scenario, folder)?);
        }
        for table in self.relays {
            scenario.groups.push(table.check(&scenario)?);
        }
        for table in &self.faults {
            scenario.faults.push(faults::check(table, &scenario)?);
        }
        Ok(scenario)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
struct StreamTable {
    /// A frame is at least one transport packet, which makes 37.6 kbit/s.
    bitrate_kbps: Number<40, 1_000_000>,
    renditions_kbps: Option<Spanned<Vec<Number<40, 1_000_000>>>>,
    keyframe_every_s: Option<Interval>,
    keyframe_share: Option<Share>,
    swing: Option<Number<0, 3>>,
    frames: Option<Name>,
    declared: Option<bool>,
    max_delay_s: Option<Interval>,
}

impl StreamTable {
    fn check(self, folder: &Path) -> Checked<Stream> {
        if let (Some(frames), Some(_)) = (&self.frames, self.swing) {
            return reject(frames, "cannot go with `swing`");
        }
        let bitrate = self.bitrate_kbps.kbps();
        let mut renditions = vec![bitrate];
        if let Some(listed) = &self.renditions_kbps {
            renditions = listed.get_ref().iter().map(|it| it.kbps()).collect();
            if renditions.first() != Some(&bitrate) || renditions.len() > MAX_RENDITIONS {
                return reject(listed, "must begin with `bitrate_kbps`, and have at most 8 rates");
            }
        }
        Ok(Stream {
            bitrate,
            renditions,
            keyframe_every: self.keyframe_every_s.map_or(TimeDelta::secs(2), Number::secs),
            keyframe_share: self.keyframe_share.map_or(0.15, |share| share.0),
            swing: self.swing.unwrap_or_default().0,
            frames: self.frames.map(|name| read_trace(&name, folder)).transpose()?,
            is_declared: self.declared.unwrap_or(true),
            max_delay: self.max_delay_s.map_or(TimeDelta::secs(8), Number::secs),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
struct OriginTable {
    cap_kbps: Kbps,
    region: Name,
    #[serde(default)]
    trackers: Whole<0, 1_000>,
    #[serde(default)]
    tickets: bool,
    #[serde(default)]
    standby: bool,
    #[serde(default)]
    when_full: WhenFull,
    cores: Option<Whole<1, 1_024>>,
    page_kb: Option<Spanned<Whole<1, 100_000>>>,
}

impl OriginTable {
    fn check(self, network: &Network) -> Checked<OriginHost> {
        if let (Some(page), None) = (&self.page_kb, &self.cores) {
            return reject(page, "only an origin that has `cores` serves the page");
        }
        Ok(OriginHost {
            cap: self.cap_kbps.kbps(),
            region: index_of(&self.region, &network.regions)?,
            trackers: self.trackers.0 as usize,
            tickets: self.tickets,
            standby: self.standby,
            when_full: self.when_full,
            cores: self.cores.map(|it| it.0 as usize),
            page_bytes: self.page_kb.map(|it| it.get_ref().0 as usize * 1_000),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
struct EdgeTable {
    budget_kbps: Kbps,
    rtt_ms: Option<Millis>,
    price_per_gb: Option<Number<0, 1_000_000>>,
    price_per_million_requests: Option<Number<0, 1_000_000>>,
}

impl EdgeTable {
    fn check(self) -> Edge {
        Edge {
            budget: self.budget_kbps.kbps(),
            rtt: self.rtt_ms.map_or(TimeDelta::millis(20), Number::millis),
            price_per_gb: self.price_per_gb.map_or(0.02, |price| price.0),
            price_per_million: self
                .price_per_million_requests
                .map_or(PRICE_PER_MILLION_REQUESTS, |price| price.0),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
struct NetworkTable {
    loss: Share,
    loss_burst: Option<Number<1, 1_000_000>>,
    sctp_acks: Option<bool>,
    #[serde(default)]
    jitter_ms: Millis,
    regions: Spanned<Vec<Name>>,
    rtt_ms: Spanned<Vec<Spanned<Vec<Millis>>>>,
}

impl NetworkTable {
    fn check(self) -> Checked<Network> {
        let mut regions = Vec::new();
        for name in self.regions.get_ref() {
            regions.push(unused_name(name, &regions)?);
        }
        if regions.is_empty() {
            return reject(&self.regions, "must name a region");
        }
        let mut rtt = Vec::new();
        for row in one_for_each(&self.rtt_ms, &regions)? {
            rtt.push(one_for_each(row, &regions)?.iter().map(|rtt| rtt.millis()).collect());
        }
        Ok(Network {
            loss: self.loss.0,
            loss_burst: self.loss_burst.map_or(1.0, |burst| burst.0),
            sctp_acks: self.sctp_acks.unwrap_or(true),
            jitter: self.jitter_ms.millis(),
            regions,
            rtt,
        })
    }
}

fn one_for_each<'a, T>(list: &'a Spanned<Vec<T>>, regions: &[String]) -> Checked<&'a [T]> {
    if list.get_ref().len() != regions.len() {
        return reject(list, format!("needs an entry for each of the {} regions", regions.len()));
    }
    Ok(list.get_ref())
}

fn index_of(name: &Name, names: &[String]) -> Checked<usize> {
    let index = names.iter().position(|known| known == name.get_ref());
    index.map_or_else(|| reject(name, format!("\"{name}\" is none of: {}", names.join(" "))), Ok)
}

fn unused_name(name: &Name, used: &[String]) -> Checked<String> {
    match name.get_ref() {
        text if text.is_empty() => reject(name, "must not be empty"),
        text if used.contains(text) => reject(name, format!("\"{text}\" is used twice")),
        text => Ok(text.clone()),
    }
}

fn group_names(scenario: &Scenario) -> Vec<String> {
    scenario.groups.iter().map(|group| group.name.clone()).collect()
}

fn window(seconds: &Spanned<Range<Seconds>>, scenario: &Scenario) -> Checked<Between<Instant>> {
    let window = seconds.get_ref().map(Number::instant);
    if window.low > scenario.end() {
        return reject(seconds, "starts after the run has ended");
    }
    Ok(window)
}

fn read_trace<T: FromStr<Err = TraceError>>(name: &Name, folder: &Path) -> Checked<Arc<T>> {
    let path = folder.join(name.get_ref());
    let text = fs::read_to_string(&path).map_err(|error| error.to_string());
    text.and_then(|text| text.parse().map(Arc::new).map_err(|error: TraceError| error.to_string()))
        .or_else(|problem| reject(name, format!("{}: {problem}", path.display())))
}
