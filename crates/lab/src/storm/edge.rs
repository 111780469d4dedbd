//! The edge's part: a real nginx, on the file that the origin writes for it.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;

use super::part::Server;
use super::process::{self, Process};
use super::schedule::sleep_until;
use super::server;
use super::stage::Stage;

const POLL_INTERVAL: TimeDelta = TimeDelta::millis(20);

pub fn run(stage: &Stage) -> Result<()> {
    let folder = stage.scratch("data");
    let here = folder.display().to_string();
    let shipped = shipped_config(stage)?;
    let shipped = shipped.replace("/var/lib/nginx", &here).replace("/var/log/nginx", &here);
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).join(" ");
    let config = format!(
        "daemon off; user root root; pid nginx.pid; events {{}}\n\
         http {{ access_log off; {temporary}\n{shipped}}}"
    );
    fs::write(folder.join("nginx.conf"), config)?;
    // In a namespace of their own, the workers end with the master.
    let mut command = process::command("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child", "nginx", "-p", &here]);
    let mut nginx = Process::start(command.args(["-c", "nginx.conf", "-e", "error.log"]))?;
    sleep_until(stage.schedule.end + server::LINGER);
    ensure!(!nginx.has_ended(), "nginx ended by itself; see {here}/error.log");
    Ok(())
}

/// The real origin may be on another machine, so a copy with no network writes the file.
fn shipped_config(stage: &Stage) -> Result<String> {
    let origin = server::command(stage, Server::Origin)?;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net"]).arg(origin.get_program()).args(origin.get_args());
    command.arg(format!("--advertise={}", stage.plan.addresses.origin));
    command.stdin(std::process::Stdio::piped()).stderr(fs::File::create(stage.scratch("log"))?);
    let mut copy = Process::start(command.stdout(std::process::Stdio::null()))?;
    loop {
        let log = fs::read_to_string(stage.scratch("log"))?;
        if log.contains("edge-nginx.conf") {
            return Ok(fs::read_to_string(stage.scratch("data").join("edge-nginx.conf"))?);
        }
        ensure!(!copy.has_ended(), "the origin wrote no file for nginx:\n{log}");
        sleep_until(clock::now() + POLL_INTERVAL);
    }
}
