//! The clocks that drivers read.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use swarmcast_proto::{Instant, TimeDelta};

/// How often a driver with coalesced wake-ups wakes. The pacer makes up for that long. See journals 123 and 5252.
pub const COALESCING_INTERVAL: TimeDelta = TimeDelta::millis(16);

/// The monotonic time, which is the same for every thread and process of a host.
#[cfg(unix)]
pub fn now() -> Instant {
    use rustix::time::{ClockId, clock_gettime};

    // Linux stops its monotonic clock during suspend, so a laptop would wake up and play old video.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let time = clock_gettime(ClockId::Boottime);
    // Every Unix has this one, and on macOS it runs through sleep.
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let time = clock_gettime(ClockId::Monotonic);
    Instant::ZERO + TimeDelta::secs(time.tv_sec) + TimeDelta::micros(time.tv_nsec / 1_000)
}

/// The monotonic time. Windows' performance counter runs through sleep.
#[cfg(windows)]
pub fn now() -> Instant {
    static FIRST: std::sync::LazyLock<std::time::Instant> =
        std::sync::LazyLock::new(std::time::Instant::now);
    // As on Unix, the zero is well before the process began.
    Instant::ZERO + TimeDelta::secs(3_600) + TimeDelta::micros(FIRST.elapsed().as_micros() as i64)
}

/// What tells this boot's [`now`] from another's. It is empty on systems that do not say.
pub fn boot_id() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into()
}

/// How long it is until `moment`; zero if that has passed.
pub fn until(moment: Instant) -> Duration {
    Duration::from_micros((moment - now()).as_micros().max(0) as u64)
}

/// What the wall clock makes of the time since 1970. Nothing may rely on it being right.
pub fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// What the wall clock read at a past `moment`.
pub fn wall_at(moment: Instant) -> Duration {
    // Being held up between reading the two clocks would shift the answer by as much.
    loop {
        let (before, wall, after) = (now(), wall(), now());
        if after - before < TimeDelta::millis(1) {
            let since_us = (before - moment).as_micros().max(0);
            return wall.saturating_sub(Duration::from_micros(since_us as u64));
        }
    }
}

/// How far the wall clock is ahead of [`now`]. It is a range, since the two cannot be read at once.
pub fn wall_lead() -> Range<TimeDelta> {
    let (before, wall, after) = (now(), wall(), now());
    let wall = Instant::ZERO + TimeDelta::micros(wall.as_micros() as i64);
    wall - after..wall - before
}

/// The Unix seconds for a server to count on from. Rounded up, or it would honour expired tickets.
pub fn calendar_s() -> u64 {
    wall().as_secs() + 1
}

/// Notices when the wall clock is stepped, as NTP does after a boot, or has drifted from [`now`].
#[derive(Default)]
pub struct Calendar {
    /// How far the wall clock was ahead of the monotonic one at the last reading, in milliseconds.
    offset_ms: Option<i64>,
}

impl Calendar {
    /// Tickets expire by the second, so less than this is not worth following.
    const LEAST_STEP_MS: i64 = 250;

    /// The time now and [`calendar_s`], on the first call and whenever the wall clock has moved.
    pub fn poll(&mut self) -> Option<(Instant, u64)> {
        let now = now();
        let offset_ms = wall().as_millis() as i64 - (now - Instant::ZERO).as_millis();
        if self.offset_ms.is_some_and(|last| (offset_ms - last).abs() < Self::LEAST_STEP_MS) {
            return None;
        }
        self.offset_ms = Some(offset_ms);
        Some((now, calendar_s()))
    }
}
