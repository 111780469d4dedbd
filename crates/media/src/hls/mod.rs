//! HLS segments from generations, and the playlists that list them. See journal 1420.
//!
//! A [`Probe`] follows a rendition and says how long each generation lasts. A segment is then a pure
//! function of some generations, so it can be made again from the log, by either origin.

mod playlist;
mod probe;
mod segment;
mod subtitles;

pub use self::playlist::{Head, MediaPlaylist, PartTerms};
pub use self::probe::{Description, Probe, Sound, Step};
pub use self::segment::{Selection, Source};
pub use crate::ts::Silence;

/// Added to the timestamps of CMAF, which may begin at zero, so that the clock and the sound can lead.
const LEAD_TICKS: i64 = crate::frame::millis(10_000);
