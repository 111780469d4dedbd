//! What the page knows of its browser's RTP.

use swarmcast_proto::webrtc::RtpPolicy;
use wasm_bindgen::prelude::wasm_bindgen;

/// How far a browser can be trusted to carry datagrams in RTP.
#[wasm_bindgen]
#[derive(Clone, Copy)]
pub enum RtpSupport {
    /// It has no `RTCRtpScriptTransform`.
    Missing = "missing",
    /// It has, but the player has never been run in it.
    Untested = "untested",
    /// The tests run in it.
    Tested = "tested",
}

impl RtpSupport {
    pub(crate) fn is_enough_for(self, policy: RtpPolicy) -> bool {
        matches!(
            (self, policy),
            (Self::Tested, RtpPolicy::Tested | RtpPolicy::All) | (Self::Untested, RtpPolicy::All)
        )
    }
}
