//! What the page finds on its screen.

use swarmcast_proto::{self as proto, TimeDelta};
use wasm_bindgen::prelude::wasm_bindgen;

/// The page's name for each [`proto::Picture`].
#[wasm_bindgen]
#[derive(Clone, Copy)]
pub enum Picture {
    /// A new frame.
    Moving = "moving",
    /// The same frame, or none.
    Still = "still",
    /// The browser waits for a tap.
    NeedsTap = "needs-tap",
    /// The viewer has paused it.
    Paused = "paused",
    /// The player has given up.
    Undecodable = "undecodable",
}

impl Picture {
    pub(crate) fn aged(self, seconds: f64) -> proto::Picture {
        match self {
            Self::Moving => proto::Picture::Moving(TimeDelta::from_secs_f64(seconds)),
            Self::Still | Self::__Invalid => proto::Picture::Still,
            Self::NeedsTap => proto::Picture::NeedsTap,
            Self::Paused => proto::Picture::Paused,
            Self::Undecodable => proto::Picture::Undecodable,
        }
    }
}
