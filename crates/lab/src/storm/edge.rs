//! The edge's part.

use anyhow::{Result, ensure};

use super::part::Server;
use super::schedule::sleep_until;
use super::server;
use super::stage::Stage;
use crate::nginx;

pub fn run(stage: &Stage) -> Result<()> {
    let (folder, origin) = (stage.scratch("data"), server::command(stage, Server::Origin)?);
    let mut nginx = nginx::start(&origin, stage.plan.addresses.origin.into(), &folder)?;
    sleep_until(stage.schedule.end + server::LINGER);
    ensure!(!nginx.has_ended(), "nginx ended by itself; see {}/error.log", folder.display());
    Ok(())
}
