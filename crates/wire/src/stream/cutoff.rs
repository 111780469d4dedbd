//! What the origin tells every viewer of a swarm that has run short: who is beyond its capacity.

use crate::TimeDelta;
use crate::format::{Millis, wire_struct};

wire_struct! {
    /// The newest viewers who upload little, without whom the swarm would have enough.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Cutoff {
        /// It covers those who, at the manifest's time, had been members for fewer milliseconds than this...
        pub age_ms: u32,
        /// ...and who upload fewer lanes than this.
        pub upload_lanes: u16,
        /// Each is to stop taking the stream once it has fallen this far behind the origin...
        pub patience: TimeDelta as Millis,
        /// ...and keeps its place until it has gone without for this long.
        pub grace: TimeDelta as Millis,
    }
}

impl Cutoff {
    /// Whether it covers a viewer of this `age` and this uplink.
    pub fn covers(&self, age: TimeDelta, upload_lanes: u16) -> bool {
        age < TimeDelta::millis(self.age_ms.into()) && upload_lanes < self.upload_lanes
    }
}
