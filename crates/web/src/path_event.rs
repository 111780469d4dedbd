//! What the page has seen of ICE, as an enum that JavaScript can name.

use swarmcast_proto as proto;
use wasm_bindgen::prelude::wasm_bindgen;

/// See [`proto::PathEvent`].
#[wasm_bindgen]
#[derive(Clone, Copy)]
pub enum PathEvent {
    PublicIpv4,
    PublicIpv6,
    SameMapping,
    DifferentMapping,
    Unsolicited,
    Failed,
}

impl From<PathEvent> for proto::PathEvent {
    fn from(event: PathEvent) -> Self {
        match event {
            PathEvent::PublicIpv4 => Self::PublicAddress { ipv6: false },
            PathEvent::PublicIpv6 => Self::PublicAddress { ipv6: true },
            PathEvent::SameMapping => Self::SameMapping,
            PathEvent::DifferentMapping => Self::DifferentMapping,
            PathEvent::Unsolicited => Self::Unsolicited,
            PathEvent::Failed => Self::Failed,
        }
    }
}
