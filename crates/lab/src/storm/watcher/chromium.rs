//! A real browser on the origin's own page, judged by the frames that reach its screen.

use std::fs::File;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use swarmcast_node::clock;

use super::stills::Stills;
use crate::devtools::Page;
use crate::storm::clip;
use crate::storm::record::WatcherRecord;
use crate::storm::schedule::sleep_until;
use crate::storm::stage::Stage;

/// Notes when each frame is shown.
const NOTE_FRAMES: &str = r#"
    window.shown = [];
    const finder = setInterval(() => {
        const video = document.querySelector("swarmcast-player")?.shadowRoot?.querySelector("video");
        if (!video) return;
        clearInterval(finder);
        const next = () => video.requestVideoFrameCallback(() => (shown.push(Date.now()), next()));
        next();
    }, 10);
"#;
const READ: &str =
    r#"({ ...document.querySelector("swarmcast-player")?.stats, shown: window.shown })"#;
const RETRY: Duration = Duration::from_millis(500);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Reading {
    played: u64,
    skipped: u64,
    /// In Unix milliseconds.
    shown: Vec<i64>,
}

pub fn run(stage: &Stage) -> Result<WatcherRecord> {
    let (schedule, origin) = (stage.schedule, stage.plan.addresses.origin);
    let mut page = Page::launch(&stage.scratch("profile"), File::create(stage.scratch("log"))?)
        .context("cannot start Chromium")?;
    while TcpStream::connect_timeout(&origin.into(), RETRY).is_err()
        && clock::now() < schedule.first_arrival
    {
        std::thread::sleep(RETRY);
    }
    let ticket = stage.plan.ticket_for(&stage.part.to_string());
    let fragment = ticket.map(|it| format!("#ticket={}", it.as_str())).unwrap_or_default();
    page.open(&format!("https://{origin}/{fragment}"), NOTE_FRAMES)?;

    let mut read_at = |moment| -> Result<Reading> {
        sleep_until(moment);
        Ok(serde_json::from_value(page.evaluate(READ)?)?)
    };
    let (before, after) = (read_at(schedule.first_arrival)?, read_at(schedule.end)?);
    let frames = after.shown.iter().map(|&it| schedule.at_unix_ms(it));
    let stills = Stills::during(&(schedule.first_arrival..schedule.end), frames);
    let skipped = after.skipped.saturating_sub(before.skipped);
    Ok(WatcherRecord {
        was_watching: stills.was_watching,
        played: after.played.saturating_sub(before.played),
        // Its count of skips may or may not take in a freeze that has yet to end.
        missed: skipped.max(clip::generations_in(stills.unfinished)),
        longest_still_s: stills.longest_s,
        ..WatcherRecord::default()
    })
}
