//! What the origin tells viewers of each rendition's swarm, so that they can choose among them.

use crate::Rate;
use crate::format::{Bits, Message, Reader, SignedExtensions, wire_struct};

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

impl SwarmLoad {
    /// The tag of the signed field in which a keyframe's manifest states the loads, one after another.
    const TAG: u8 = 18;

    /// Those that the signed `fields` of a manifest state.
    pub fn read_all(fields: &SignedExtensions) -> Vec<Self> {
        let mut from = Reader::new(fields.get(Self::TAG).unwrap_or_default());
        std::iter::from_fn(|| from.field()).collect()
    }

    /// `fields`, and one that states `loads`, if there are any and there is room for them.
    pub fn add_all(loads: &[Self], fields: SignedExtensions) -> SignedExtensions {
        let mut value = Message::default();
        loads.iter().for_each(|load| _ = value.field(load));
        fields.with(Self::TAG, &value).filter(|_| !loads.is_empty()).unwrap_or(fields)
    }
}
