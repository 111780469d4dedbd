//! Sharing out what a listener can only have so much of: connections, and unacknowledged bytes.

use std::collections::HashMap;

use swarmcast_proto::IpPrefix;

/// Descriptors that connections may never take. An origin that cannot open its log must stop.
#[cfg(unix)]
const RESERVED_DESCRIPTORS: u64 = 128;

/// Enough connections for a browser, and less than any segment's bytes.
const FEW: usize = 4;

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

/// How much of a limited resource is held, in all and by each prefix.
///
/// A prefix may take more only while it holds less than is free, as a switch's ports share its
/// buffer. A dozen that each took half of the rest would leave nothing, so the last quarter is only
/// for those that hold next to nothing.
#[derive(Default)]
pub(super) struct PrefixLimit {
    total: usize,
    by_prefix: HashMap<IpPrefix, usize>,
}

impl PrefixLimit {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn held_by(&self, prefix: Option<IpPrefix>) -> usize {
        prefix.and_then(|it| self.by_prefix.get(&it).copied()).unwrap_or(0)
    }

    pub fn has_room(&self, prefix: Option<IpPrefix>, limit: usize) -> bool {
        match self.held_by(prefix) {
            ..FEW => self.total < limit,
            held => held + self.total < limit - limit / 4,
        }
    }

    /// Notes that one holder's amount has changed.
    pub fn update(&mut self, prefix: Option<IpPrefix>, from: usize, to: usize) {
        self.total = self.total + to - from;
        let Some(key) = prefix else { return };
        match self.held_by(prefix) + to - from {
            0 => self.by_prefix.remove(&key),
            held => self.by_prefix.insert(key, held),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_hundreds_of_prefixes_to_leave_nothing_for_a_newcomer() {
        let mut held = PrefixLimit::default();
        let prefixes = (0..=u8::MAX).map(|it| IpPrefix::of(([64, 0, it, 1], 1).into()));
        for prefix in prefixes {
            assert!(held.has_room(prefix, 5_000));
            while held.has_room(prefix, 5_000) {
                held.update(prefix, 0, 1);
            }
        }
    }

    #[test]
    fn a_prefix_at_its_share_keeps_out_only_itself_and_only_until_it_gives_some_back() {
        let [first, second] = [1, 2].map(|it| IpPrefix::of(([64, 0, it, 1], 1).into()));
        let mut held = PrefixLimit::default();
        held.update(first, 0, 4);
        assert!(!held.has_room(first, 8) && held.has_room(second, 8));
        held.update(first, 4, 3);
        assert!(held.has_room(first, 8));
        held.update(first, 3, 0);
        assert!(held.by_prefix.is_empty());
    }
}
