#![doc = include_str!("../README.md")]

mod builder;
mod client;
mod error;
mod local_server;
mod off_air;
mod outputs;
mod quality;
mod session;
mod stats;
mod worker;

pub use swarmcast_node::bootstrap::BootstrapError;
pub use swarmcast_node::player::{PlayerCommand, Site, SiteError, Standing};
pub use swarmcast_proto::wire::{Nat, Reach};
pub use swarmcast_proto::{Rate, Refusal, Rendition, State, StreamUrlError};

pub use self::builder::{Builder, Upload};
pub use self::client::Client;
pub use self::error::Error;
pub use self::off_air::OffAir;
pub use self::stats::Stats;
pub use quality::Quality;
