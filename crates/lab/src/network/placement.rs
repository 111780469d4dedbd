//! Which of many real machines plays each host.

use serde::{Deserialize, Serialize};

use super::{HostId, World};

/// Each server has one of the first machines to itself, if that leaves at least as many for viewers.
/// Otherwise only the origin does, and the other hosts are dealt round the rest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placement {
    machines: u32,
    /// The origin and the trackers, which are numbered before the viewers.
    first_viewer: u32,
    viewers: u32,
    /// How many machines play no viewer.
    reserved: u32,
}

impl Placement {
    /// For a `world` on so many `machines`.
    pub fn new(world: &World, machines: u32) -> Self {
        let viewers = world.viewers().len() as u32;
        let servers = world.hosts().len() as u32 - viewers;
        let reserved = if machines >= 2 * servers { servers } else { u32::from(machines > 1) };
        Self { machines, first_viewer: 1 + world.trackers().len() as u32, viewers, reserved }
    }

    /// How many machines play viewers. Two viewers that are a multiple of this apart share one.
    pub fn viewers_machines(self) -> u32 {
        self.machines - self.reserved
    }

    /// The place in the list of the first machine that plays viewers. All after it do too.
    pub fn first_for_viewers(self) -> u32 {
        self.reserved
    }

    /// The place in the list, from 0, of the machine that plays `host`.
    #[inline]
    pub fn machine_of(self, host: HostId) -> u32 {
        let nth_server = match host.0.checked_sub(self.first_viewer) {
            None => Some(host.0),
            Some(nth) => (nth >= self.viewers).then(|| host.0 - self.viewers),
        };
        let dealt = || self.reserved + host.0.saturating_sub(1) % self.viewers_machines();
        nth_server.filter(|&nth| nth < self.reserved).unwrap_or_else(dealt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCENARIO: &str = r#"
        seed = 1
        duration_s = 10
        stream = { bitrate_kbps = 500 }
        origin = { cap_kbps = 9000, region = "here", standby = true, trackers = 1 }
        network = { loss = 0.0, jitter_ms = 0, regions = ["here"], rtt_ms = [[30]] }
        viewers = [{ name = "all", count = 4, join_s = [0, 1], upload_kbps = [900, 900], nat = "cone", regions = { here = 1.0 } }]"#;

    fn places(machines: u32) -> Vec<u32> {
        let world = World::new(&SCENARIO.parse().unwrap());
        world.hosts().map(|host| Placement::new(&world, machines).machine_of(host)).collect()
    }

    #[test]
    fn servers_have_machines_to_themselves_once_as_many_are_left_for_viewers() {
        assert_eq!(places(1), [0; 7]);
        assert_eq!(places(5), [0, 1, 2, 3, 4, 1, 2]);
        assert_eq!(places(6), [0, 1, 4, 5, 3, 4, 2]);
    }
}
