//! The shipped servers' command lines, as an operator would write them for a scenario.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use swarmcast_proto::{Rate, StreamUrl};
use swarmcast_store::key_file;

use crate::emulation::worker::program::WorkerContext;
use crate::network::HostId;
use crate::process;
use crate::scenario::WhenFull;

/// Writes commands, and the files that they name.
pub struct Commands<'a> {
    pub context: &'a WorkerContext<'a>,
    /// An empty folder for those files.
    pub scratch: &'a Path,
}

impl Commands<'_> {
    /// The origin or the standby, but for its inputs and where to listen.
    pub fn origin(&self, host: HostId, data: &Path) -> Result<Command> {
        let (world, key) = (self.context.world, self.scratch.join("key"));
        let (stream, origin) = (&world.scenario.stream, &world.scenario.origin);
        key_file::store(&key, world.origin_secret())?;
        let mut command = self.swarmcast("origin");
        command.arg("--data").arg(data).arg("--key").arg(key);
        command.args(["--cap", &rate(origin.cap)]);
        command.args(["--max-delay", &stream.max_delay.as_secs_f64().to_string()]);
        command.args((origin.when_full == WhenFull::Soften).then_some("--when-full=soften"));
        command.args(origin.tickets.then_some("--require-tickets"));
        let flag = if host == HostId::ORIGIN { "--standby" } else { "--standby-for" };
        let partner = world.origins().find(|&it| it != host);
        command.args(partner.map(|it| format!("{flag}={}", world.server_address(it))));
        let link = self.link();
        command.args(link.trackers.iter().map(|it| format!("--tracker={it}")));
        command.args(link.edge.iter().map(|it| format!("--edge={it}")));
        command.args(world.scenario.edge.map(|it| format!("--edge-budget={}", rate(it.budget))));
        Ok(command)
    }

    /// Has an `origin` read each rendition from a pipe, and returns their paths.
    pub fn add_inputs(&self, origin: &mut Command) -> Vec<PathBuf> {
        let stream = &self.context.world.scenario.stream;
        let rates: Vec<_> = stream.renditions.iter().copied().map(rate).collect();
        origin.args(stream.is_declared.then(|| format!("--bitrate={}", rates.join(","))));
        origin.args((rates.len() > 1).then_some("--input-delay=0"));
        let pipes: Vec<_> =
            (0..rates.len()).map(|it| self.scratch.join(format!("rendition-{it}"))).collect();
        origin.args(pipes.iter().flat_map(|pipe| [Path::new("--input"), pipe]));
        pipes
    }

    /// A separate tracker, but for where to listen.
    pub fn tracker(&self, host: HostId) -> Result<Command> {
        let (key, mut command) = (self.scratch.join("tracker-key"), self.swarmcast("tracker"));
        fs::write(&key, self.context.configs.tracker_key(host).to_string())?;
        command.arg(self.link().to_string()).arg("--key").arg(key);
        Ok(command)
    }

    fn swarmcast(&self, subcommand: &str) -> Command {
        let mut command = process::command(&self.context.setup.program);
        command.arg(subcommand);
        match &self.context.setup.player {
            Some(player) => command.arg("--page").arg(player),
            None => command.arg("--no-page"),
        };
        command
    }

    fn link(&self) -> StreamUrl {
        let world = self.context.world;
        let address = |host| world.server_address(host).to_string();
        StreamUrl {
            name: None,
            stream: self.context.configs.stream(),
            origin: address(HostId::ORIGIN),
            standby: world.standby().map(address),
            trackers: world.trackers().map(address).collect(),
            paid: world.scenario.origin.tickets,
            tls: false,
            pin: None,
            edge: world.edge().map(|it| format!("http://{}", address(it))),
            second_edge: None,
            ticket: None,
        }
    }
}

fn rate(rate: Rate) -> String {
    format!("{}kbit", rate.as_bytes_per_sec() as f64 / 125.0)
}
