//! What was drawn from a scenario's seed, for the rig to carry out. Times are in milliseconds.

use serde_json::{Value, json};
use swarmcast_proto::{Instant, TimeDelta};

use super::placement::role;
use super::{actions, ports};
use crate::network::{AccessLink, Change, HostId, World};
use crate::scenario::Behaviour;

/// Changes in cross traffic are rounded up to this.
const UPLINK_STEP: TimeDelta = TimeDelta::millis(250);

pub(super) fn describe(world: &World, placement: &[usize]) -> Value {
    let scenario = &world.scenario;
    let mut changes = vec![Vec::new(); placement.len()];
    actions(world).for_each(|action| changes[action.host.index()].push((action.at, action.change)));
    let hosts = world
        .hosts()
        .map(|id| describe_host(world, id, placement[id.index()], &changes[id.index()]));
    json!({
        "duration": scenario.duration.as_millis(),
        "maxDelay": scenario.stream.max_delay.as_millis(),
        "keyframeEvery": scenario.stream.keyframe_every.as_millis(),
        "bitrateKbps": scenario.stream.bitrate.as_kbps(),
        "capKbps": scenario.origin.cap.as_kbps(),
        "edgeKbps": scenario.edge.map(|edge| edge.budget.as_kbps()),
        "hosts": hosts.collect::<Vec<_>>(),
    })
}

fn describe_host(
    world: &World,
    id: HostId,
    machine: usize,
    changes: &[(Instant, Change)],
) -> Value {
    let (host, group) = (world.host(id), world.group_of(id));
    let named = changes.iter().filter_map(|&(at, change)| Some((millis(at), name(change)?)));
    json!({
        "id": id.0,
        "role": role(world, id),
        "machine": machine,
        "group": group.map(|group| &group.name),
        "region": world.scenario.network.regions[host.region],
        "ipv4": world.server_address(id).ip(),
        "ports": ports::block_of(world, id).map(|block| format!("{}-{}", block.start(), block.end())),
        "ipv6": world.ipv6_of(id),
        "nat": format!("{:?}", host.nat),
        "freeloads": group.is_some_and(|group| group.behaviour == Behaviour::Freeload),
        "uplinkKbps": group.map(|_| uplink_rates(world, id, changes)),
        "downlinkKbps": host.download.as_kbps(),
        "buffer": host.buffer.as_millis(),
        "changes": named.collect::<Vec<_>>(),
    })
}

fn name(change: Change) -> Option<&'static str> {
    Some(match change {
        Change::Start => "start",
        Change::Leave => "leave",
        Change::Crash | Change::CrashOrigin(_) => "crash",
        Change::Pause => "pause",
        Change::Resume => "resume",
        Change::Cut | Change::Isolate => "cut",
        Change::Restore | Change::Rejoin => "restore",
        Change::Stall | Change::Unstall | Change::Throttle(_) => return None,
    })
}

/// What cross traffic and throttling leave of an uplink, each time that changes.
fn uplink_rates(world: &World, id: HostId, changes: &[(Instant, Change)]) -> Vec<(i64, u64)> {
    let mut link = AccessLink::new(world, id);
    let mut changes = changes.iter().peekable();
    let moments = std::iter::successors(Some(Instant::ZERO), |at| Some(*at + UPLINK_STEP));
    let rate_at = |now| {
        while let Some(&(at, change)) = changes.next_if(|(at, _)| *at <= now) {
            if let Change::Throttle(factor) = change {
                link.throttle(world, at, factor);
            }
        }
        (millis(now), link.uplink(now).as_kbps())
    };
    let mut rates: Vec<_> =
        moments.take_while(|at| *at < world.scenario.end()).map(rate_at).collect();
    rates.dedup_by_key(|(_, kbps)| *kbps);
    rates
}

fn millis(at: Instant) -> i64 {
    (at - Instant::ZERO).as_millis()
}
