//! What a node remembers of the stream. Its format is in [`swarmcast_wire`].

pub(crate) mod cache;
pub(crate) mod chain;
pub(crate) mod mean_rate;
pub(crate) mod rendition;

pub(crate) use swarmcast_wire::stream::generation;
