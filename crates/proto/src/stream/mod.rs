//! The stream itself: generations, their numbers, their signatures and their division into lanes.

pub(crate) mod cache;
pub(crate) mod generation;
pub(crate) mod id;
pub(crate) mod keys;
pub(crate) mod lanes;
pub(crate) mod mean_rate;
pub(crate) mod url;
