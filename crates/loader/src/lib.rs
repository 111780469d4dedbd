//! Answers a player's requests for HLS segments from a swarm where it can, and else from the broadcaster's CDN.
//!
//! It has no I/O and no clock. A page drives it for hls.js or Shaka Player, and the library's proxy for any other player.
//! The driver [begins](Loader::begin) a load for each segment, and takes each [`Step`] that it is told to.
//! `docs/spec/hls.md` has the rules that keep other video from being played.

mod loader;
mod meter;
mod mirrors;
mod names;
mod proof;
mod request;
mod schedule;
mod splice;
mod stay;
mod store;
#[cfg(test)]
mod tests;
mod totals;

pub use self::loader::{LoadId, Loader, Options, RangeFailure, Step};
pub use self::meter::Timing;
pub use self::mirrors::{BadMirror, Mirror};
pub use self::request::{Track, Wanted};
pub use self::stay::Outlook;
pub use self::totals::Totals;
