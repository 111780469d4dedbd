//! The `[[viewers]]` and `[[relays]]` tables.

use std::collections::BTreeMap;
use std::path::Path;

use serde::Deserialize;
use swarmcast_proto::{Instant, Rate, TimeDelta};
use toml::Spanned;

use super::error::{Checked, reject};
use super::number::{Kbps, Literal, Millis, Number, Range, RangeLiteral, Seconds, Share, Whole};
use super::{Name, group_names, index_of, read_trace, unused_name, window};
use crate::scenario::{Behaviour, Between, Group, Nat, Rates, Scenario, Transport};

/// A /24 has this many addresses.
const ADDRESSES_PER_PREFIX: u64 = 256;

/// They may all have to share one address, which has only so many ports.
const MOST_GUESTS_PER_PREFIX: u64 = 10_000;

type RegionShares = Spanned<BTreeMap<Name, Share>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct ViewersTable {
    name: Name,
    count: Whole<0, 10_000_000>,
    join_s: Spanned<Range<Seconds>>,
    upload_kbps: Rates,
    uplink_trace: Option<Name>,
    download_kbps: Option<Rates>,
    buffer_ms: Option<Range<Millis>>,
    access_ms: Option<Range<Millis>>,
    #[serde(default)]
    cross_traffic: Share,
    #[serde(default)]
    tcp_up: Share,
    #[serde(default)]
    tcp_down: Share,
    #[serde(default)]
    extra_loss: Share,
    max_bitrate_kbps: Option<Kbps>,
    #[serde(default)]
    throttles_download: bool,
    regions: Option<RegionShares>,
    nat: Option<Nat>,
    #[serde(default)]
    changed_ports: Share,
    #[serde(default)]
    ipv6: Share,
    /// An address has only so many ports.
    per_address: Option<Whole<1, 10_000>>,
    per_prefix: Option<Spanned<Whole<1, { u32::MAX as u64 }>>>,
    #[serde(default)]
    lan: bool,
    among: Option<Name>,
    #[serde(default)]
    clock_error_s: Range<Number<-1_000_000_000, 1_000_000_000>>,
    behaviour: Option<Behaviour>,
    transport: Option<Transport>,
}

impl ViewersTable {
    pub fn check(self, scenario: &Scenario, folder: &Path) -> Checked<Group> {
        let millis_or = |given: Option<Range<Millis>>, low, high| {
            given.unwrap_or(Range(Number(low), Number(high))).map(Number::millis)
        };
        let usual_download = Rates::between(Rate::kbps(10_000), Rate::kbps(100_000));
        let (per_address, per_prefix) = self.address_sharing()?;
        let among = self.among.as_ref().map(|name| self.host_group(name, scenario)).transpose()?;
        Ok(Group {
            name: unused_name(&self.name, &group_names(scenario))?,
            count: self.count.0 as usize,
            join: window(&self.join_s, scenario)?,
            upload: self.upload_kbps,
            uplink_trace: self.uplink_trace.map(|name| read_trace(&name, folder)).transpose()?,
            download: self.download_kbps.unwrap_or(usual_download),
            buffer: millis_or(self.buffer_ms, 50.0, 400.0),
            access: millis_or(self.access_ms, 2.0, 20.0),
            cross_traffic: self.cross_traffic.0,
            tcp_up: self.tcp_up.0,
            tcp_down: self.tcp_down.0,
            extra_loss: self.extra_loss.0,
            max_bitrate: self.max_bitrate_kbps.map(Number::kbps),
            throttles_download: self.throttles_download,
            regions: region_shares(self.regions, &scenario.network.regions)?,
            nat: self.nat.unwrap_or(Nat::None),
            changed_ports: self.changed_ports.0,
            ipv6: self.ipv6.0,
            per_address,
            per_prefix,
            lan: self.lan,
            among,
            clock_error: self.clock_error_s.map(Number::secs),
            behaviour: self.behaviour.unwrap_or(Behaviour::Honest),
            transport: self.transport.unwrap_or(Transport::Udp),
        })
    }

    /// The group that `among` names.
    fn host_group(&self, name: &Name, scenario: &Scenario) -> Checked<usize> {
        if self.per_address.is_some() || self.per_prefix.is_some() || self.lan {
            return reject(name, "cannot go with `per_address`, `per_prefix` or `lan`");
        }
        let index = index_of(name, &group_names(scenario))?;
        let hosts = &scenario.groups[index];
        if hosts.among.is_some() || hosts.count == 0 {
            return reject(name, "must name a group that has prefixes of its own");
        }
        let guests = scenario.groups.iter().filter(|group| group.among == Some(index));
        let guests = guests.map(|group| group.count as u64).sum::<u64>() + self.count.0;
        if guests > MOST_GUESTS_PER_PREFIX * hosts.count.div_ceil(hosts.per_prefix as usize) as u64
        {
            return reject(
                name,
                format!("has room for {MOST_GUESTS_PER_PREFIX} more in each prefix"),
            );
        }
        Ok(index)
    }

    fn address_sharing(&self) -> Checked<(u32, u32)> {
        let per_address = self.per_address.map_or(1, |count| count.0);
        let most = per_address * ADDRESSES_PER_PREFIX;
        let per_prefix = match &self.per_prefix {
            None => per_address,
            Some(count) if (per_address..=most).contains(&count.get_ref().0) => count.get_ref().0,
            Some(count) => return reject(count, format!("must be from {per_address} to {most}")),
        };
        Ok((per_address as u32, per_prefix as u32))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct RelaysTable {
    name: Name,
    count: Whole<0, 10_000>,
    cap_kbps: Kbps,
    upload_kbps: Option<Rates>,
    join_s: Option<Spanned<Range<Seconds>>>,
    regions: Option<RegionShares>,
}

impl RelaysTable {
    /// Relays are a group like any other, on links such as a data centre has.
    pub fn check(self, scenario: &Scenario) -> Checked<Group> {
        fn exactly<T: Copy>(value: T) -> Between<T> {
            Between { low: value, high: value }
        }
        let cap = self.cap_kbps.kbps();
        let download = cap.max(Rate::kbps(100_000));
        Ok(Group {
            name: unused_name(&self.name, &group_names(scenario))?,
            count: self.count.0 as usize,
            join: self.join_s.map_or(Ok(exactly(Instant::ZERO)), |join| window(&join, scenario))?,
            upload: self.upload_kbps.unwrap_or(Rates::between(cap, cap)),
            uplink_trace: None,
            download: Rates::between(download, download),
            buffer: exactly(TimeDelta::millis(50)),
            access: exactly(TimeDelta::millis(2)),
            cross_traffic: 0.0,
            tcp_up: 0.0,
            tcp_down: 0.0,
            extra_loss: 0.0,
            max_bitrate: None,
            throttles_download: false,
            regions: region_shares(self.regions, &scenario.network.regions)?,
            nat: Nat::None,
            changed_ports: 0.0,
            ipv6: 0.0,
            per_address: 1,
            per_prefix: 1,
            lan: false,
            among: None,
            clock_error: exactly(TimeDelta::ZERO),
            behaviour: Behaviour::Relay(cap),
            transport: Transport::Udp,
        })
    }
}

fn region_shares(given: Option<RegionShares>, regions: &[String]) -> Checked<Vec<f64>> {
    let Some(given) = given else { return Ok(vec![1.0 / regions.len() as f64; regions.len()]) };
    let mut shares = vec![0.0; regions.len()];
    for (name, share) in given.get_ref() {
        shares[index_of(name, regions)?] = share.0;
    }
    let sum: f64 = shares.iter().sum();
    // Thirds written as 0.33 are near enough.
    if (sum - 1.0).abs() > 0.011 {
        return reject(&given, format!("must add up to 1, not {sum:.3}"));
    }
    Ok(shares.iter().map(|share| share / sum).collect())
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "must be a range, [low, high], or percentiles, { p0 = …, p50 = … }")]
enum RatesLiteral {
    Range(RangeLiteral),
    Percentiles(BTreeMap<String, Literal>),
}

impl RatesLiteral {
    fn check(self) -> Result<Rates, String> {
        let table = match self {
            Self::Percentiles(table) => table,
            Self::Range(ends) => {
                let Range::<Kbps>(low, high) = ends.try_into()?;
                return Ok(Rates::between(low.kbps(), high.kbps()));
            }
        };
        let mut points = Vec::new();
        for (name, rate) in table {
            let percent = name.strip_prefix('p').and_then(|digits| digits.parse::<f64>().ok());
            let percent = percent.filter(|percent| (0.0..=100.0).contains(percent));
            let percent = percent.ok_or(format!("`{name}` is not a percentile from p0 to p100"))?;
            let rate = Kbps::try_from(rate).map_err(|problem| format!("`{name}` {problem}"))?;
            points.push((percent / 100.0, rate.kbps()));
        }
        points.sort_by(|one, other| one.0.total_cmp(&other.0));
        if points.is_empty() || !points.is_sorted_by(|low, high| low.0 < high.0 && low.1 <= high.1)
        {
            return Err("needs percentiles, each given once, whose rates do not fall".into());
        }
        Ok(Rates { points, is_table: true })
    }
}

impl<'de> Deserialize<'de> for Rates {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        RatesLiteral::deserialize(deserializer)?.check().map_err(serde::de::Error::custom)
    }
}
