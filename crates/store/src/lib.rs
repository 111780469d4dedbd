//! What a server keeps on its disk, and all that reads it back.
//!
//! ```text
//! signed generations ─▶ log ◀─▶ the other origin's copy      encoders' bytes ─▶ log::input
//!                        ├─▶ rewind: old video, for viewers                        │
//!                        └─▶ recording: `export` and `verify` ◀────────────────────┘
//! ```

pub mod durable;
pub mod key_file;
pub mod log;
mod on_demand;
#[allow(missing_docs, reason = "the doc comments of clap's arguments are the text of --help")]
pub mod recording;
pub mod rewind;
#[cfg(test)]
#[path = "../../node/src/samples.rs"]
#[allow(dead_code, reason = "each crate's tests use different parts")]
mod samples;
mod seal;
pub mod vital;

pub use seal::Seal;
use swarmcast_node::{Egress, clock, fresh_seed};
use swarmcast_terminal::{link_file, output, quantity};
