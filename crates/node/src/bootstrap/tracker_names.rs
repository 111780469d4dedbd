//! Looks up the trackers in the origin's list, without holding the viewer up.

use std::net::SocketAddr;
use std::thread::{self, JoinHandle};

use swarmcast_proto::Viewer;
use swarmcast_proto::wire::ServerName;

use super::resolve::{resolve, second_route};

#[derive(Default)]
pub(super) struct TrackerNames {
    /// A resolver may take many seconds, so each name has a thread.
    lookups: Vec<(ServerName, JoinHandle<Vec<SocketAddr>>)>,
}

impl TrackerNames {
    /// Tells `viewer` what has been found, in the version of IP by which it calls the `origin`.
    pub fn follow(&mut self, viewer: &mut Viewer, origin: SocketAddr) {
        for name in viewer.take_tracker_lookups() {
            if self.lookups.iter().all(|(begun, _)| *begun != name) {
                let text = name.as_str().to_owned();
                let lookup = thread::spawn(move || resolve(&text, None).unwrap_or_default());
                self.lookups.push((name, lookup));
            }
        }
        for (name, lookup) in self.lookups.extract_if(.., |(_, lookup)| lookup.is_finished()) {
            let found = lookup.join().unwrap_or_default();
            if let Some(&address) = found.iter().find(|it| it.is_ipv4() == origin.is_ipv4()) {
                second_route(address, &found).inspect(|&it| viewer.set_ipv6_route(address, it));
                viewer.on_tracker_found(&name, address);
            }
        }
    }
}
