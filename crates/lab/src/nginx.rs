//! A real nginx, on the file that an origin writes for its edge.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::process::{self, Process};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONFIG: &str = "edge-nginx.conf";

/// Starts the edge of the origin at `address`, with all its files in `folder`. `origin` is that
/// origin's command, with `folder` for its data and no word on where to listen.
pub fn start(origin: &Command, address: SocketAddr, folder: &Path) -> Result<Process> {
    let here = folder.display().to_string();
    let shipped = shipped_config(origin, address, folder)?;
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
    command.args(["-c", "nginx.conf", "-e", "error.log"]);
    Process::start(command.stdin(Stdio::null()).stdout(Stdio::null()))
}

/// The real origin may be on another machine, so a copy with no network writes the file.
fn shipped_config(origin: &Command, address: SocketAddr, folder: &Path) -> Result<String> {
    let log_path = folder.with_extension("log");
    let mut command = process::command("unshare");
    command.args(["--map-root-user", "--net"]).arg(origin.get_program()).args(origin.get_args());
    command.arg(format!("--advertise={address}"));
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(fs::File::create(&log_path)?);
    let mut copy = Process::start(&mut command)?;
    loop {
        let log = fs::read_to_string(&log_path)?;
        if log.contains(CONFIG) {
            return Ok(fs::read_to_string(folder.join(CONFIG))?);
        }
        ensure!(!copy.has_ended(), "the origin wrote no file for nginx:\n{log}");
        std::thread::sleep(POLL_INTERVAL);
    }
}
