//! The servers' commands. Each builds a server from its options, keeps its list of streams and its
//! bill, and tells the operator how it stands. Nothing here touches a packet or a frame.
//!
//! ```text
//! serve ─▶ an origin for each stream ─▶ bill ◀─ report
//! tracker, relay ─▶ follower ─▶ directory: the streams of a `serve`
//! ```

#![allow(missing_docs, reason = "the doc comments of clap's arguments are the text of --help")]

mod audience;
mod bill;
mod browsers;
mod directory;
mod follower;
mod origin;
mod origin_names;
mod own_name;
mod relay;
mod report;
mod reporter;
#[cfg(test)]
mod samples;
mod serve;
mod survivor;
mod ticket;
mod tracker;
mod tracker_key;

use swarmcast_node::text_file;
use swarmcast_terminal::{MAX_DELAY, address, api, link_file, log, quantity, signals, status};

pub use self::serve::internals;

/// Each command's options, and the function that runs it.
pub mod commands {
    pub use crate::origin::reload::Settings;

    pub mod origin {
        pub use crate::origin::{Args, EXAMPLE, run};
    }
    pub mod relay {
        pub use crate::relay::{Args, EXAMPLE, run};
    }
    pub mod report {
        pub use crate::report::{Args, EXAMPLE, run};
    }
    pub mod serve {
        pub use crate::serve::{Args, EXAMPLE, run};
    }
    pub mod ticket {
        pub use crate::ticket::{Args, EXAMPLE, run};
    }
    pub mod tracker {
        pub use crate::tracker::{Args, run};
    }
    pub mod tracker_key {
        pub use crate::tracker_key::{Args, EXAMPLE, run};
    }
}
