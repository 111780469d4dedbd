//! Congestion control: measuring what an uplink or a path can carry, and pacing to it.

pub(crate) mod circuit_breaker;
pub(crate) mod downlink;
pub(crate) mod estimator;
pub(crate) mod pacer;
pub(crate) mod probe;
pub(crate) mod probe_receiver;
pub(crate) mod processor;
mod quantile;
pub(crate) mod receive_stats;
pub(crate) mod relay;
pub(crate) mod reprobe;
pub(crate) mod sctp_model;
pub(crate) mod spurious;
pub(crate) mod votes;
