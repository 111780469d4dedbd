//! `swarmcast check`: tries each thing that watching needs, and says how to fix what fails.

mod cdn;
mod finding;
mod https_only;
mod old_link;
mod pace;
mod players;
mod replay;
mod servers;
mod status;
mod udp;
mod viewing;
mod warnings;
mod web;

use std::io::{self, Write};
use std::sync::{LazyLock, OnceLock};
use std::thread;

use anyhow::{Result, ensure};
use swarmcast_proto::StreamUrl;

use self::finding::{Finding, Outcome};
pub use self::old_link::OldLink;
use self::servers::Role;
use self::status::Broadcast;
use crate::link_file;

pub const EXAMPLE: &str = "\
Examples:
  swarmcast check LINK            why can't I watch?
  swarmcast check LINK --strict   are we ready? Run it from outside your servers' network

It exits with 0 if nothing failed, and with 1 if something did.";

#[derive(clap::Args)]
pub struct Args {
    /// The broadcast's watch link, or a file that holds it
    #[arg(value_parser = link_file::parse_stream)]
    link: StreamUrl,
    /// Write one JSON object, for a program to read
    #[arg(long)]
    json: bool,
    /// Count a warning as a failure
    #[arg(long)]
    strict: bool,
    /// Call only the broadcaster's servers, so that no other viewer sees your IP address
    #[arg(long)]
    no_peers: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let findings = examine(&args.link, !args.no_peers);
    let least = if args.strict { Outcome::Warning } else { Outcome::Failed };
    let failures = findings.iter().filter(|it| it.outcome >= least).count();
    let mut out = io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::json!({ "ok": failures == 0, "checks": findings }))?;
    } else {
        findings.iter().try_for_each(|finding| writeln!(out, "{finding}"))?;
    }
    ensure!(failures == 0, "{failures} of {} checks did not pass", findings.len());
    Ok(())
}

/// All at once, so that a broadcast with nothing running takes one timeout and not a dozen.
fn examine(link: &StreamUrl, uses_peers: bool) -> Vec<Finding> {
    let servers = (std::iter::once((Role::Origin, &link.origin)))
        .chain(link.standby.iter().map(|name| (Role::Standby, name)))
        .chain(link.trackers.iter().map(|name| (Role::Tracker, name)));
    let viewed = OnceLock::new();
    let viewing = || viewed.get_or_init(|| viewing::check(link, uses_peers));
    let asked = LazyLock::new(|| Broadcast::ask(link));
    let broadcast = &|| &*asked;
    thread::scope(|scope| {
        scope.spawn(broadcast);
        let mut parts: Vec<_> = servers
            .map(|(role, name)| scope.spawn(move || servers::check(link, (role, name), broadcast)))
            .collect();
        parts.push(scope.spawn(|| servers::check_added_trackers(link, broadcast)));
        parts.push(scope.spawn(|| web::check_edge(link)));
        parts.push(scope.spawn(|| web::check_second_edge(link)));
        parts.push(scope.spawn(|| web::check_hls(link, broadcast())));
        let live = scope.spawn(|| viewing().clone());
        let do_others_watch = || viewing().iter().all(|it| it.outcome != Outcome::Failed);
        let https_only = scope.spawn(move || vec![https_only::check(link, do_others_watch)]);
        match broadcast() {
            it if it.is_replay() => parts.push(scope.spawn(|| vec![replay::check(link)])),
            it if it.is_over => parts.push(scope.spawn(|| vec![viewing::ended()])),
            _ => parts.extend([live, https_only]),
        }
        parts.into_iter().flat_map(|it| it.join().expect("a check does not panic")).collect()
    })
}
