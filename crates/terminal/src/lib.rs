//! What every command has in common: the values that people type, the files that they name, and
//! what a running command says back. It has no servers in it, and builds on Windows.

pub mod address;
pub mod api;
pub mod link_file;
pub mod log;
pub mod output;
pub mod quantity;
pub mod signals;
pub mod status;

use swarmcast_node::text_file;
use swarmcast_proto::TimeDelta;

/// The longest delay bound that an origin may sign, and the default.
pub const MAX_DELAY: TimeDelta = TimeDelta::secs(8);
