//! Adaptive bitrate: which rendition to be in (`policy`), and how to get there unseen (`switch`,
//! `splicer`). See journal 113.

mod balance;
mod ceiling;
mod ladder;
mod policy;
mod splicer;
mod switch;

pub(super) use self::balance::Move;
pub use self::ceiling::Ceiling;
pub(super) use self::policy::{Decision, Policy, Situation};
pub(super) use self::splicer::{Position, Splicer};
pub(super) use self::switch::Switch;
