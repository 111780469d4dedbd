//! What watching and being a proxy both need to run a client.

use std::time::Duration;

use anyhow::anyhow;
use swarmcast_client::Error;

use crate::address;

/// How soon a signal, or a player that has been closed, is noticed.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Says why a client could not start, and what to do.
pub fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Network(error) => address::explain(error),
        other => anyhow!("{other}"),
    }
}
