//! A line a second about each viewer, for finding out why a run went as it did.

use std::io::{self, Write};

use swarmcast_proto::{Instant, Rate, ViewerStats};

use crate::network::{HostId, HostKind, World};

/// The truth about a viewer's uplink, beside its own opinion of itself.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub at: Instant,
    pub host: HostId,
    /// After cross traffic and throttling.
    pub uplink: Rate,
    /// IP bytes that went up its link in the second before.
    pub sent_bytes: u64,
    /// The fault that has it down, if any.
    pub suspension: &'static str,
    pub stats: ViewerStats,
}

impl Reading {
    pub fn write(&self, world: &World, out: &mut impl Write) -> io::Result<()> {
        let host = world.host(self.host);
        let HostKind::Viewer { group } = host.kind else { return Ok(()) };
        writeln!(
            out,
            "t={} host={} group={} region={} uplink_kbps={} sent_bytes={} fault={} {:?}",
            self.at.as_micros() / 1_000_000,
            self.host.0,
            world.scenario.groups[group].name,
            world.scenario.network.regions[host.region],
            self.uplink.as_kbps(),
            self.sent_bytes,
            self.suspension,
            self.stats,
        )
    }
}
