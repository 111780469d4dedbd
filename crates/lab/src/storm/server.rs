//! A server's part: runs the shipped program, measures it, and kills it if the plan says so.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddrV4;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};

use super::clip;
use super::meter::{self, Interfaces, Peak, ThreadTime, Usage};
use super::part::Server;
use super::record::ServerRecord;
use super::schedule::sleep_until;
use super::stage::Stage;
use crate::process::Process;

/// The peak is understated by what is sent in this time, at most.
const TRAFFIC_INTERVAL: TimeDelta = TimeDelta::millis(2);
const USAGE_INTERVAL: TimeDelta = TimeDelta::millis(100);
/// A server outlives the watchers by this much, in case their machines' clocks differ.
pub const LINGER: TimeDelta = TimeDelta::millis(500);
/// The edge has this much for every viewer, so that its budget turns nobody away.
const EDGE_MBIT_EACH: u64 = 4;
/// What an origin logs when it takes over from the other.
const TAKEOVER: &str = "This origin is now broadcasting";

pub fn run(stage: &Stage, server: Server, interfaces: &[String]) -> Result<ServerRecord> {
    let (interfaces, schedule) = (Interfaces::new(interfaces)?, stage.schedule);
    let mut command = command(stage, server)?;
    let (_, address) = stage
        .plan
        .servers()
        .into_iter()
        .find(|&(it, _)| it == server)
        .context("it has no address")?;
    command.args(["--listen", &address.to_string()]);
    let is_added = server == Server::Tracker(stage.plan.addresses.trackers.len());
    sleep_until(if is_added { schedule.kill } else { schedule.start });
    let is_origin = !matches!(server, Server::Tracker(_));
    let mut encoder = is_origin.then(|| clip::play(&stage.plan.clip())).transpose()?;
    if let Some(video) = encoder.as_mut().and_then(|it| it.0.stdout.take()) {
        command.stdin(video);
    }
    let mut process = Process::start(&mut command)?;

    sleep_until(schedule.first_arrival);
    let log = || fs::read_to_string(stage.scratch("log"));
    ensure!(!process.has_ended(), "{} ended before the crowd came:\n{}", stage.part, log()?);
    let earlier_takeovers = log()?.matches(TAKEOVER).count();
    let death = schedule.deaths(&stage.plan.load).find(|&(victim, _)| victim == server);
    let until = death.map_or(schedule.end, |(_, at)| at);
    let record = measure(stage, &mut process, &interfaces, until)?;
    let takeovers = log()?.matches(TAKEOVER).count() - earlier_takeovers;
    if death.is_none() {
        sleep_until(until + LINGER);
    }
    Ok(ServerRecord { takeovers, ..record })
}

/// All of it but where to listen.
pub fn command(stage: &Stage, server: Server) -> Result<Command> {
    let plan = &stage.plan;
    let mut command = match server {
        Server::Origin => origin_command(stage, "--standby", plan.addresses.standby)?,
        Server::Standby => origin_command(stage, "--standby-for", Some(plan.addresses.origin))?,
        Server::Tracker(_) => {
            let mut command = stage.swarmcast("tracker")?;
            command.arg(plan.link().to_string()).arg("--key").arg(plan.folder.join("tracker-key"));
            command
        }
    };
    command.args(["--cap", &format!("{}Mbit", plan.load.cap_mbit)]);
    command.arg("--tls-cert").arg(plan.certificate());
    match plan.player() {
        Some(player) => command.arg("--page").arg(player),
        None => command.arg("--no-page"),
    };
    Ok(command)
}

fn origin_command(stage: &Stage, flag: &str, partner: Option<SocketAddrV4>) -> Result<Command> {
    let (plan, mut command) = (&stage.plan, stage.swarmcast("origin")?);
    command.arg("--data").arg(stage.scratch("data")).arg("--key").arg(plan.folder.join("key"));
    command.args(["--input", "-", "--bitrate", clip::BITRATE]);
    command.args(partner.map(|it| format!("{flag}={it}")));
    command.args(plan.addresses.trackers.iter().map(|it| format!("--tracker={it}")));
    command.args(plan.load.paid.then_some("--require-tickets"));
    if let Some(url) = plan.link().edge {
        let budget_mbit = EDGE_MBIT_EACH * (u64::from(plan.load.browsers()) + u64::from(u8::MAX));
        command.args([format!("--edge={url}"), format!("--edge-budget={budget_mbit}Mbit")]);
    }
    Ok(command)
}

fn measure(
    stage: &Stage,
    process: &mut Process,
    interfaces: &Interfaces,
    until: Instant,
) -> Result<ServerRecord> {
    let (read_before, dropped_before) = meter::udp_read_and_dropped()?;
    let schedule = stage.schedule;
    let (from, to) = match until >= schedule.last_arrival {
        true => (schedule.half_time, schedule.last_arrival),
        false => (schedule.first_arrival, until + USAGE_INTERVAL),
    };
    let (mut peak, sent_before) = (Peak::default(), interfaces.ip_bytes_sent()?);
    let (mut threads_at_first, mut threads_at_last) = (None, BTreeMap::new());
    let mut usages = vec![(clock::now(), Usage::of(process.0.id())?)];
    while clock::now() < until && !process.has_ended() {
        let (now, sent) = (clock::now(), interfaces.ip_bytes_sent()?);
        peak.note(now..clock::now(), sent);
        if usages.last().is_some_and(|&(at, _)| now - at >= USAGE_INTERVAL) {
            usages.push((now, Usage::of(process.0.id())?));
            if (from..to).contains(&now) {
                threads_at_last = meter::thread_times(process.0.id());
                threads_at_first.get_or_insert_with(|| threads_at_last.clone());
            }
        }
        sleep_until(now + TRAFFIC_INTERVAL);
    }
    let (read, dropped) = meter::udp_read_and_dropped()?;
    let (read, dropped) = (read - read_before, dropped - dropped_before);

    let usage_at = |moment| {
        let later = usages.partition_point(|&(at, _)| at <= moment);
        usages[later.saturating_sub(1)].1
    };
    let rate =
        |of: fn(Usage) -> f64| (of(usage_at(to)) - of(usage_at(from))) / (to - from).as_secs_f64();
    let most = |of: fn(&Usage) -> u64| usages.iter().map(|(_, it)| of(it)).max().unwrap_or(0);
    let threads_at_first = &threads_at_first.unwrap_or_default();
    let thread_rates = |of: fn(&ThreadTime) -> f64| {
        let at_first = move |id| threads_at_first.get(id).map_or(0.0, of);
        let each = threads_at_last.iter().map(move |(id, last)| of(last) - at_first(id));
        each.map(|seconds| seconds / (to - from).as_secs_f64())
    };
    Ok(ServerRecord {
        cpu_s: usage_at(until).cpu_s - usage_at(schedule.first_arrival).cpu_s,
        cores: rate(|it| it.cpu_s),
        kernel_cores: rate(|it| it.kernel_s),
        busiest_thread: thread_rates(|it| it.running_s).fold(0.0, f64::max),
        threads_waiting: thread_rates(|it| it.waiting_s).sum(),
        bytes_sent: interfaces.ip_bytes_sent()? - sent_before,
        cores_used_by_others: rate(|it| it.cores_busy_s - it.cpu_s).max(0.0),
        peak: peak.most as f64 / stage.plan.load.cap().as_bytes_per_sec() as f64,
        most_descriptors: most(|it| it.descriptors),
        most_memory_mb: most(|it| it.memory_mb),
        udp_dropped: dropped as f64 / (read + dropped).max(1) as f64,
        takeovers: 0,
        crashed: process.has_ended(),
    })
}
