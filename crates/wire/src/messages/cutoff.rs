//! What the origin tells every viewer of a swarm that has run short: who is beyond its capacity.

use crate::TimeDelta;
use crate::format::{Message, Millis, Reader, SignedExtensions, wire_struct};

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
    /// The tag of the signed field in which a manifest states it.
    const TAG: u8 = 31;

    /// Whether it covers a viewer of this `age` and this uplink.
    pub fn covers(&self, age: TimeDelta, upload_lanes: u16) -> bool {
        age < TimeDelta::millis(self.age_ms.into()) && upload_lanes < self.upload_lanes
    }

    /// The one that the signed `fields` of a manifest state.
    pub fn read_from(fields: &SignedExtensions) -> Option<Self> {
        Reader::new(fields.get(Self::TAG)?).field()
    }

    /// `fields`, and one that states it, if there is room for it.
    pub fn add_to(&self, fields: SignedExtensions) -> SignedExtensions {
        let mut value = Message::default();
        value.field(self);
        fields.with(Self::TAG, &value).unwrap_or(fields)
    }
}
