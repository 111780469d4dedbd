//! How many connections a gateway keeps, in all and for one address range.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use swarmcast_proto::IpPrefix;

const MOST_CONNECTIONS: u64 = 1 << 15;
/// Descriptors that connections may never take. An origin that cannot open its log must stop.
const RESERVED_DESCRIPTORS: u64 = 128;
/// One range may have one connection in this many.
const RANGE_SHARE: usize = 4;

/// How many connections the process can afford, after asking for the descriptors that it may have.
pub(super) fn affordable() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (MOST_CONNECTIONS + RESERVED_DESCRIPTORS).min(maximum.unwrap_or(u64::MAX));
    let allowed = match current {
        Some(current) if current < wanted => {
            let raised = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum });
            raised.map_or(current, |()| wanted)
        }
        _ => wanted,
    };
    allowed.saturating_sub(RESERVED_DESCRIPTORS).max(1) as usize
}

type Counts = Arc<Mutex<HashMap<IpPrefix, usize>>>;

pub(super) struct Shares {
    counts: Counts,
    share: usize,
}

/// One connection's part of its range's share, which it gives back when dropped.
pub(super) struct Share(Option<IpPrefix>, Counts);

impl Shares {
    pub fn of(connections: usize) -> Self {
        Self { counts: Counts::default(), share: connections.div_ceil(RANGE_SHARE) }
    }

    /// `None` if the caller's range has all that it may.
    pub fn take(&self, from: SocketAddr) -> Option<Share> {
        let range = IpPrefix::of(from);
        if let Some(range) = range {
            let mut counts = self.counts.lock();
            *Some(counts.entry(range).or_default()).filter(|count| **count < self.share)? += 1;
        }
        Some(Share(range, self.counts.clone()))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let Some(range) = self.0 else { return };
        let mut counts = self.1.lock();
        if let Some(count @ 2..) = counts.remove(&range) {
            counts.insert(range, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_at_its_share_keeps_out_only_itself_and_only_until_a_connection_ends() {
        let shares = Shares::of(8);
        let take = |range, host| shares.take(([64, 0, range, host], 1).into());
        let mut held: Vec<_> = (0..5).filter_map(|host| take(1, host)).collect();
        assert_eq!(held.len(), 2);
        assert!(take(2, 0).is_some());
        held.pop();
        assert!(take(1, 9).is_some());
        drop(held);
        assert!(shares.counts.lock().is_empty());
    }
}
