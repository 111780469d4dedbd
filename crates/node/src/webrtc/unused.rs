//! The channels that carry no connection of ours. See journal 234.
//!
//! Anyone can open one, with no ticket, and keep it open by sending anything at all. So only what
//! the node itself sends shows that a channel is in use. Once too many are not, the prefix that
//! has brought most of those loses its oldest.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use swarmcast_proto::IpPrefix;

use crate::tcp::ConnectionTable;

/// As for half-open connections. Each takes about 12 kB.
const MOST: usize = 2_048;

pub(super) struct UnusedChannels {
    limit: usize,
    table: ConnectionTable<SocketAddr>,
    /// Where each tab is in the table.
    entries: FxHashMap<SocketAddr, (Option<IpPrefix>, u64)>,
    /// It counts down, since the table displaces the highest.
    serial: u64,
}

impl UnusedChannels {
    pub fn new(max_channels: usize) -> Self {
        let (table, entries) = Default::default();
        Self { limit: (max_channels / 2).min(MOST), table, entries, serial: u64::MAX }
    }

    /// Adds the channel to `tab`, whose signals came `via` that node.
    /// It counts against the go-between, who may have invented the tab. Returns one that must close.
    pub fn insert(&mut self, tab: SocketAddr, via: SocketAddr) -> Option<SocketAddr> {
        let prefix = IpPrefix::of(via);
        self.serial -= 1;
        self.entries.insert(tab, (prefix, self.serial));
        self.table.insert(prefix, self.serial, tab);
        let displaced =
            (self.entries.len() > self.limit).then(|| self.table.displace_for(None))??;
        self.entries.remove(&displaced);
        Some(displaced)
    }

    pub fn remove(&mut self, tab: SocketAddr) {
        if let Some((prefix, serial)) = self.entries.remove(&tab) {
            self.table.remove(prefix, serial);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(prefix: u8, port: u16) -> SocketAddr {
        ([64, 0, prefix, 1], port).into()
    }

    #[test]
    fn the_prefix_that_has_brought_most_loses_its_oldest_and_no_channel_that_is_in_use() {
        let mut unused = UnusedChannels::new(20);
        let mut open = |tab| unused.insert(tab, tab);
        assert!((0..10).all(|port| open(host(u8::from(port > 0), port)).is_none()));
        assert_eq!(open(host(1, 10)), Some(host(1, 1)));
        assert_eq!(open(host(2, 0)), Some(host(1, 2)));
        unused.remove(host(1, 3));
        assert_eq!(
            [11, 12].map(|port| unused.insert(host(9, port), host(1, 0))),
            [None, Some(host(1, 4))]
        );
    }
}
