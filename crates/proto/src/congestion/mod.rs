//! Congestion control: measuring what a line or a path can carry, and keeping within it.
//!
//! Each path's delivery rate is measured apart. What most paths have in common is put down to the
//! node's own line (`vote`), in either direction (`uplink`, `downlink`).

pub(crate) mod circuit_breaker;
pub(crate) mod downlink;
pub(crate) mod pacer;
mod path;
pub(crate) mod probe;
pub(crate) mod probe_receiver;
pub(crate) mod processor;
pub(crate) mod receive_stats;
mod route_delay;
pub(crate) mod sctp_model;
mod send_history;
mod timing_noise;
pub(crate) mod uplink;
pub(crate) mod vote;
