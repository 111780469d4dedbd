//! The `[[faults]]` tables.

use serde::Deserialize;
use swarmcast_proto::TimeDelta;
use toml::Spanned;

use super::error::{Checked, reject, require};
use super::number::{Number, Range, Seconds, Share};
use super::{Name, group_names, index_of, window};
use crate::scenario::{
    Disk, Fault, FaultKind, Nodes, Pick, Quota, Scenario, Servers, Victims, ViewerFault,
};

/// One struct has every kind's keys, because serde loses track of lines inside a tagged enum.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table")]
pub struct FaultTable {
    kind: Spanned<Kind>,
    during_s: Spanned<Range<Seconds>>,
    back_after_s: Option<Range<Seconds>>,
    share: Option<Spanned<Share>>,
    rate_per_min: Option<Spanned<Number<0, 60>>>,
    pick: Option<Spanned<Pick>>,
    group: Option<Name>,
    region: Option<Name>,
    factor: Option<Spanned<Number<0, 1_000>>>,
    disk: Option<Spanned<Disk>>,
    stolen: Option<Spanned<Share>>,
    server: Option<Spanned<Servers>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Leave,
    Crash,
    Pause,
    Cut,
    Throttle,
    Stall,
    OriginThrottle,
    Partition,
    Hiccup,
    OriginCrash,
    OriginPause,
    OriginLost,
    TrackerCrash,
    EdgeOutage,
}

pub fn check(table: &Spanned<FaultTable>, scenario: &Scenario) -> Checked<Fault> {
    let keys = table.get_ref();
    keys.refuse_those_of_other_kinds()?;
    let region = keys.region.as_ref().map(|name| index_of(name, &scenario.network.regions));
    let region = region.transpose()?;
    let viewers =
        |effect| Ok(FaultKind::Viewers { effect, victims: victims(table, region, scenario)? });
    let kind = match keys.kind.get_ref() {
        Kind::Leave => viewers(ViewerFault::Leave)?,
        Kind::Crash => viewers(ViewerFault::Crash)?,
        Kind::Pause => viewers(ViewerFault::Pause)?,
        Kind::Cut => viewers(ViewerFault::Cut)?,
        Kind::Throttle => viewers(ViewerFault::Throttle {
            factor: require(table, "factor", &keys.factor)?.get_ref().0,
        })?,
        Kind::Stall => stall(table, region, scenario)?,
        Kind::OriginThrottle => FaultKind::OriginThrottle {
            factor: require(table, "factor", &keys.factor)?.get_ref().0,
        },
        Kind::Partition => FaultKind::Partition { region: *require(table, "region", &region)? },
        Kind::Hiccup => FaultKind::Hiccup { region },
        Kind::OriginCrash => FaultKind::OriginCrash {
            disk: keys.disk.as_ref().map_or(Disk::Kept, |disk| *disk.get_ref()),
        },
        Kind::OriginLost if keys.back_after_s.is_some() => {
            return reject(&keys.kind, "cannot go with `back_after_s`");
        }
        Kind::OriginLost => FaultKind::OriginLost,
        Kind::OriginPause => FaultKind::OriginPause,
        Kind::EdgeOutage if scenario.edge.is_none() => {
            return reject(&keys.kind, "needs an `[edge]`");
        }
        Kind::EdgeOutage => FaultKind::EdgeOutage,
        Kind::TrackerCrash if scenario.origin.trackers == 0 => {
            return reject(&keys.kind, "needs separate trackers, but `origin.trackers` is 0");
        }
        Kind::TrackerCrash => {
            FaultKind::TrackerCrash { share: require(table, "share", &keys.share)?.get_ref().0 }
        }
    };
    Ok(Fault {
        kind,
        during: window(&keys.during_s, scenario)?,
        back_after: keys.back_after_s.map(|after| after.map(Number::secs)),
    })
}

impl FaultTable {
    fn refuse_those_of_other_kinds(&self) -> Checked<()> {
        fn only_if<T>(applies: bool, value: &Option<Spanned<T>>) -> Checked<()> {
            let stray = value.as_ref().filter(|_| !applies);
            stray.map_or(Ok(()), |value| reject(value, "is not a key of this kind of fault"))
        }
        let kind = *self.kind.get_ref();
        let hits_viewers =
            matches!(kind, Kind::Leave | Kind::Crash | Kind::Pause | Kind::Cut | Kind::Throttle);
        let has_victims = hits_viewers || (kind == Kind::Stall && self.server.is_none());
        only_if(has_victims || kind == Kind::TrackerCrash, &self.share)?;
        only_if(hits_viewers, &self.rate_per_min)?;
        only_if(hits_viewers, &self.pick)?;
        only_if(has_victims, &self.group)?;
        only_if(has_victims || matches!(kind, Kind::Partition | Kind::Hiccup), &self.region)?;
        only_if(matches!(kind, Kind::Throttle | Kind::OriginThrottle), &self.factor)?;
        only_if(kind == Kind::Stall, &self.stolen)?;
        only_if(kind == Kind::Stall, &self.server)?;
        only_if(kind == Kind::OriginCrash, &self.disk)
    }
}

fn stall(
    table: &Spanned<FaultTable>,
    region: Option<usize>,
    scenario: &Scenario,
) -> Checked<FaultKind> {
    let keys = table.get_ref();
    let lengths = require(table, "back_after_s", &keys.back_after_s)?.map(Number::secs);
    if lengths.low < TimeDelta::millis(1) {
        return reject(&keys.kind, "needs a `back_after_s` of 0.001 or more");
    }
    let stolen = require(table, "stolen", &keys.stolen)?;
    if stolen.get_ref().0 == 0.0 {
        return reject(stolen, "must be more than 0");
    }
    let nodes = match &keys.server {
        None => Nodes::Viewers(victims(table, region, scenario)?),
        Some(server) => match *server.get_ref() {
            Servers::Standby if !scenario.origin.standby => {
                return reject(server, "needs `origin.standby`");
            }
            Servers::Trackers if scenario.origin.trackers == 0 => {
                return reject(server, "needs separate trackers, but `origin.trackers` is 0");
            }
            servers => Nodes::Servers(servers),
        },
    };
    Ok(FaultKind::Stall { nodes, stolen: stolen.get_ref().0 })
}

fn victims(
    table: &Spanned<FaultTable>,
    region: Option<usize>,
    scenario: &Scenario,
) -> Checked<Victims> {
    let FaultTable { share, rate_per_min, pick, group, .. } = table.get_ref();
    let quota = match (rate_per_min, share, pick) {
        (None, ..) => Quota::Share(require(table, "share", share)?.get_ref().0),
        (Some(rate), Some(_), _) => return reject(rate, "cannot go with `share`"),
        (Some(_), _, Some(pick)) if *pick.get_ref() != Pick::Random => {
            return reject(pick, "must be \"random\" with `rate_per_min`");
        }
        (Some(rate), ..) => Quota::PerMinute(rate.get_ref().0),
    };
    Ok(Victims {
        quota,
        pick: pick.as_ref().map_or(Pick::Random, |pick| *pick.get_ref()),
        group: group.as_ref().map(|name| index_of(name, &group_names(scenario))).transpose()?,
        region,
    })
}
