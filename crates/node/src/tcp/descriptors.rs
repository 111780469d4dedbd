//! How many connections the process has descriptors and memory for.

/// Descriptors that connections may never take. An origin that cannot open its log must stop.
#[cfg(unix)]
const RESERVED_DESCRIPTORS: u64 = 128;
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
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (wanted.min(most_for_memory()) as u64 + RESERVED_DESCRIPTORS)
        .min(maximum.unwrap_or(u64::MAX));
    let allowed = match current {
        Some(current) if current < wanted => {
            let raised = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum });
            raised.map_or(current, |()| wanted)
        }
        _ => wanted,
    };
    allowed.saturating_sub(RESERVED_DESCRIPTORS).max(1) as usize
}

/// Windows has no limit on descriptors.
#[cfg(windows)]
pub fn affordable_connections(wanted: usize) -> usize {
    wanted.min(most_for_memory())
}
