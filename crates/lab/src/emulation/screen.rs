//! What a real browser's screen has shown.

use serde::{Deserialize, Serialize};

/// Totals since the browser was sent to the page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Screen {
    pub open_s: f64,
    /// From when the page began to load. `None` if it has had no picture.
    pub first_picture_s: Option<f64>,
    /// The longest wait for a frame after the first, even if it has not ended.
    pub longest_still_s: f64,
    /// The sum of the waits of over 0.25 s.
    pub still_s: f64,
    /// These are the player's own counts, of generations and then of bytes.
    pub played: u64,
    pub skipped: u64,
    pub received: u64,
    pub fetched: u64,
    pub forwarded: u64,
}
