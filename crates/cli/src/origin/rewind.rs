//! `--rewind`.

use swarmcast_proto::TimeDelta;

/// The index of a week at 10 Mbit/s takes about a gigabyte of memory.
const WINDOWS_S: std::ops::RangeInclusive<u64> = 10..=7 * 86_400;

pub fn parse_window(text: &str) -> Result<TimeDelta, &'static str> {
    let window =
        humantime::parse_duration(text).map_err(|_| "write a length, such as 10m or 3h")?;
    match WINDOWS_S.contains(&window.as_secs()) {
        true => Ok(TimeDelta::secs(window.as_secs() as i64)),
        false => Err("choose a length from 10s to 7days"),
    }
}
