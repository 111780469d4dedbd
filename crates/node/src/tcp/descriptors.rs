//! How many connections the process has descriptors and memory for.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[cfg(unix)]
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The connections that a port would like. Like the limit itself, these two are the whole process's.
#[cfg(unix)]
static WANTED: AtomicUsize = AtomicUsize::new(0);
static ROOM: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Descriptors that connections may never take. An origin that cannot open its log must stop.
#[cfg(unix)]
const RESERVED_DESCRIPTORS: usize = 128;
/// What a connection may hold, here and in the kernel.
#[cfg(target_os = "linux")]
const BYTES_PER_CONNECTION: u64 = 64 << 10;
/// So many are allowed where the memory is unknown, or small.
const USUAL_MOST: usize = 1 << 16;

/// As many as half of the memory holds.
#[cfg(target_os = "linux")]
fn most_for_memory() -> usize {
    let system = rustix::system::sysinfo();
    #[allow(clippy::useless_conversion, reason = "it is narrower on a 32-bit machine")]
    let machine = u64::from(system.totalram) * u64::from(system.mem_unit);
    let container = std::fs::read_to_string("/sys/fs/cgroup/memory.max");
    let container = container.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(u64::MAX);
    USUAL_MOST.max((machine.min(container) / 2 / BYTES_PER_CONNECTION) as usize)
}

#[cfg(not(target_os = "linux"))]
fn most_for_memory() -> usize {
    USUAL_MOST
}

/// How many of the `wanted` connections the process can afford, after raising its soft limit.
#[cfg(unix)]
pub fn affordable_connections(wanted: usize) -> usize {
    let wanted = wanted.min(most_for_memory());
    WANTED.fetch_max(wanted, Relaxed);
    raise_limit(wanted + RESERVED_DESCRIPTORS).saturating_sub(RESERVED_DESCRIPTORS).max(1)
}

/// From now on, connections leave `count` more descriptors alone, or as many as may `soon` be needed,
/// within half of the hard limit. That replaces any earlier count.
#[cfg(unix)]
pub fn reserve_descriptors(count: usize, soon: usize) {
    let reserved =
        (RESERVED_DESCRIPTORS + soon).min(most_reserved()).max(RESERVED_DESCRIPTORS + count);
    let allowed = raise_limit(WANTED.load(Relaxed).max(reserved) + reserved);
    // With no connection at all, nobody could even call the API.
    ROOM.store(allowed.saturating_sub(reserved).max(allowed / 8), Relaxed);
}

/// Whether to reserve so many would leave half of the hard limit for connections.
#[cfg(unix)]
pub fn can_reserve_descriptors(count: usize) -> bool {
    RESERVED_DESCRIPTORS + count <= most_reserved()
}

#[cfg(unix)]
fn most_reserved() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    most.and_then(|it| usize::try_from(it / 2).ok()).unwrap_or(usize::MAX)
}

/// The most connections that leave the reserved descriptors alone.
pub(super) fn room_for_connections() -> usize {
    ROOM.load(Relaxed)
}

/// Returns how many of the `wanted` descriptors the process may have.
#[cfg(unix)]
fn raise_limit(wanted: usize) -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (wanted as u64).min(maximum.unwrap_or(u64::MAX));
    let allowed = match current {
        Some(current) if current < wanted => {
            let raised = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum });
            raised.map_or(current, |()| wanted)
        }
        _ => wanted,
    };
    allowed as usize
}

/// Windows has no limit on descriptors.
#[cfg(windows)]
pub fn affordable_connections(wanted: usize) -> usize {
    wanted.min(most_for_memory())
}
