//! What goes wrong during a run.

use serde::Deserialize;
use swarmcast_proto::{Instant, TimeDelta};

use super::Between;

/// One entry of the fault plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    /// What happens, and to whom.
    pub kind: FaultKind,
    /// Viewers are hit, and nodes stall, throughout this window; everything else when it opens.
    pub during: Between<Instant>,
    /// How long it lasts; for good if `None`.
    pub back_after: Option<Between<TimeDelta>>,
}

/// What a fault does, and to whom.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    /// Single viewers are hit.
    Viewers {
        /// What happens to each.
        effect: ViewerFault,
        /// Which ones.
        victims: Victims,
    },
    /// Each of some nodes is frozen again and again throughout the window, for `back_after` at a time.
    Stall {
        /// Which ones.
        nodes: Nodes,
        /// The share of the time for which each is frozen.
        stolen: f64,
    },
    /// The origin's uplink shrinks, and its cap stays as it was.
    OriginThrottle {
        /// What the uplink carries, as a multiple of the cap.
        factor: f64,
    },
    /// A region is cut from the others.
    Partition {
        /// Which one.
        region: usize,
    },
    /// The origin dies and loses unsynced writes.
    OriginCrash {
        /// What it finds when it restarts.
        disk: Disk,
    },
    /// The origin is frozen, and the source's output waits for it.
    OriginPause,
    /// The origin's machine is gone for good.
    OriginLost,
    /// The network holds packets, and then delivers them all at once.
    Hiccup {
        /// Only packets to or from this region are held.
        region: Option<usize>,
    },
    /// The edge answers nothing, and comes back with an empty cache.
    EdgeOutage,
    /// Separate trackers die.
    TrackerCrash {
        /// The share of them that does.
        share: f64,
    },
}

/// Whom a stall hits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Nodes {
    /// A share of the viewers, at random.
    Viewers(Victims),
    /// All servers of one kind.
    Servers(Servers),
}

/// A kind of server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Servers {
    /// The first origin.
    Origin,
    /// The second.
    Standby,
    /// The separate trackers.
    Trackers,
}

/// What happens to a viewer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ViewerFault {
    /// It quits and may say goodbye. A new viewer comes back.
    Leave,
    /// It vanishes. A new viewer comes back.
    Crash,
    /// It is frozen while its clock runs on.
    Pause,
    /// All its packets are dropped.
    Cut,
    /// Its uplink shrinks. It stays connected.
    Throttle {
        /// What the uplink is multiplied by.
        factor: f64,
    },
}

/// Which viewers a fault hits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Victims {
    /// How many.
    pub quota: Quota,
    /// How they are chosen. Always [`Pick::Random`] with [`Quota::PerMinute`].
    pub pick: Pick,
    /// Only this group.
    pub group: Option<usize>,
    /// Only this region.
    pub region: Option<usize>,
}

/// How many of the matching connected viewers are hit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quota {
    /// This share of those connected when the window opens.
    Share(f64),
    /// This share each minute, newcomers included.
    PerMinute(f64),
}

/// How victims are chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    /// At random.
    Random,
    /// Those that sent the most bytes in the last 10 s.
    TopUploaders,
    /// At random among those that the origin sent stream data to in the last 10 s.
    OriginNeighbours,
}

/// The disk with which a crashed origin restarts. It always keeps its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// Everything that was synced.
    Kept,
    /// As it was 30 s before the crash.
    Old,
    /// Nothing.
    Empty,
}
