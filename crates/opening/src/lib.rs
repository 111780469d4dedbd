//! The part of a browser's viewer that it needs for its first picture.
//!
//! It is built twice: as a small module that a page can download quickly, and as a part of the core.
//! When the core has come, the page repeats to its [`Opener`] all that it told the small module's. So
//! the core's [`Screen`] goes on from the very frame at which the other left off.

mod display;
mod gaps;
mod opener;
mod screen;

pub use display::Display;
pub use opener::{Opener, instant, wall_clock};
pub use screen::{Screen, keep};
