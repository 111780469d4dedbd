//! A watcher's part: one whole viewer, which is playing before the crowd comes.

mod chromium;
pub mod events;
mod native;
mod stills;

use anyhow::Result;

use super::part::WatcherKind;
use super::record::WatcherRecord;
use super::schedule::sleep_until;
use super::stage::Stage;

pub fn run(stage: &Stage, kind: WatcherKind) -> Result<WatcherRecord> {
    sleep_until(stage.schedule.watchers);
    match kind {
        WatcherKind::Swarm => native::run(stage, ["--max-upload", "8Mbit"]),
        WatcherKind::Http => native::run(stage, ["--peers", "none"]),
        WatcherKind::Chromium => chromium::run(stage),
    }
}
