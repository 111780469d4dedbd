//! How many connections the process has file descriptors for.

/// Descriptors that connections may never take. An origin that cannot open its log must stop.
#[cfg(unix)]
const RESERVED_DESCRIPTORS: u64 = 128;

/// How many of the `wanted` connections the process can afford, after raising its soft limit.
#[cfg(unix)]
pub fn affordable_connections(wanted: usize) -> usize {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (wanted as u64 + RESERVED_DESCRIPTORS).min(maximum.unwrap_or(u64::MAX));
    let allowed = match current {
        Some(current) if current < wanted => {
            let raised = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum });
            raised.map_or(current, |()| wanted)
        }
        _ => wanted,
    };
    allowed.saturating_sub(RESERVED_DESCRIPTORS).max(1) as usize
}

/// Windows has no such limit.
#[cfg(windows)]
pub fn affordable_connections(wanted: usize) -> usize {
    wanted
}
