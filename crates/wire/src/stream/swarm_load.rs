//! What the origin tells viewers of each rendition's swarm, so that they can choose among them.

use crate::Rate;
use crate::format::{Bits, wire_struct};

wire_struct! {
    /// One swarm, as the origin's tracker knows it.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct SwarmLoad {
        /// Its rendition.
        pub rendition: u8 as Bits<3>,
        /// That rendition's mean rate. 0 if it has stopped.
        pub bitrate: Rate as Bits<24>,
        /// The lanes that its members take, plus those that its queue would take.
        pub demand: u32 as Bits<29>,
        /// The lanes that admission would let them take.
        pub supply: u32,
    }
}
