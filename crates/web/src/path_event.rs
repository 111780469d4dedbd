//! What the page has seen of ICE, by the names that it sends to the worker.

use swarmcast_proto as proto;
use wasm_bindgen::prelude::wasm_bindgen;

/// See [`proto::PathEvent`].
#[wasm_bindgen]
#[derive(Clone, Copy)]
pub enum PathEvent {
    PublicIpv4 = "public-ipv4",
    PublicIpv6 = "public-ipv6",
    SameMapping = "same-mapping",
    DifferentMapping = "different-mapping",
    Unsolicited = "unsolicited",
    Failed = "failed",
}

impl From<PathEvent> for proto::PathEvent {
    fn from(event: PathEvent) -> Self {
        match event {
            PathEvent::PublicIpv4 => Self::PublicAddress { ipv6: false },
            PathEvent::PublicIpv6 => Self::PublicAddress { ipv6: true },
            PathEvent::SameMapping => Self::SameMapping,
            PathEvent::DifferentMapping => Self::DifferentMapping,
            PathEvent::Unsolicited => Self::Unsolicited,
            PathEvent::Failed | PathEvent::__Invalid => Self::Failed,
        }
    }
}
