//! The names of a storm's parts.

use std::fmt;

use serde::Serialize;

/// One process that a user, or `storm run`, starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Server(Server),
    Edge,
    Watcher(WatcherKind, usize),
    Crowd(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    Origin,
    Standby,
    Tracker(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WatcherKind {
    /// A native viewer in the swarm.
    Swarm,
    /// A native viewer that allows no peers, and so lives on leases.
    Http,
    Chromium,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(Server::Origin) => write!(f, "origin"),
            Self::Server(Server::Standby) => write!(f, "standby"),
            Self::Server(Server::Tracker(index)) => write!(f, "tracker-{index}"),
            Self::Edge => write!(f, "edge"),
            Self::Watcher(WatcherKind::Swarm, index) => write!(f, "swarm-{index}"),
            Self::Watcher(WatcherKind::Http, index) => write!(f, "http-{index}"),
            Self::Watcher(WatcherKind::Chromium, index) => write!(f, "chromium-{index}"),
            Self::Crowd(index) => write!(f, "crowd-{index}"),
        }
    }
}
