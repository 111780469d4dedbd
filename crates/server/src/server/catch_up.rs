//! Levels the folder of a match that is over with the other server's.

use std::io;
use std::net::SocketAddr;

use swarmcast_node::{Driver, WebRtc};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::copy::{CatchUp, Copier};
use swarmcast_proto::{Instant, SigningKey, TimeDelta};

use super::shared_budget::{Member, SharedBudget};
use crate::log::{CopyThread, Log};
use crate::{clock, fresh_seed};

/// Folders count as level if they were so this long ago, since input is being saved all the time.
const LEVEL_LAG: TimeDelta = TimeDelta::secs(5);

/// How a folder stands beside the other origin's.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyStatus {
    /// Each has all that the other had a moment ago.
    pub is_level: bool,
    /// They are not, and the copy is moving.
    pub is_levelling: bool,
    /// This disk is too full for the copy, or has failed to take it.
    pub lacks_room: bool,
    /// So is the other's.
    pub other_lacks_room: bool,
    /// The other's end of the copy is heard.
    pub is_linked: bool,
    /// Whether the other folder had generations that this one lacks, if that has been found out.
    pub lacks_log: Option<bool>,
    /// It lacks some, and the other has the better replay.
    pub has_lesser_log: bool,
}

impl CopyStatus {
    pub(super) fn of(copier: &Copier) -> Self {
        let now = clock::now();
        Self {
            is_level: copier.is_level_since(now - LEVEL_LAG),
            is_levelling: copier.is_levelling_since(now, now - LEVEL_LAG),
            lacks_room: !copier.has_room(),
            other_lacks_room: !copier.other_has_room(),
            is_linked: copier.is_linked(now),
            lacks_log: copier.lacks_log(),
            has_lesser_log: copier.has_lesser_log(),
        }
    }

    /// Why the folders do not become level, though the other origin runs.
    pub fn obstacle(self) -> &'static str {
        match self {
            Self { lacks_room: true, .. } => "the disk for --data is nearly full or is failing",
            Self { other_lacks_room: true, .. } => "the other's disk is nearly full or is failing",
            Self { is_linked: true, .. } => "one of the two disks does not answer",
            _ => {
                "the copy's packets do not cross; check the other's address, its release, and that UDP passes both ways"
            }
        }
    }
}

/// What to tell the operator of an origin that has had nothing to record `since` then, and is leaving.
pub(super) fn describe_end(copier: &Copier, since: Instant) -> &'static str {
    match copier.is_level_since(since) || copier.has_all_of_one_that_left() {
        true => "This folder has all that the other origin has recorded so far.",
        false => {
            "This folder and the other origin's may each lack some of the recording, so keep both."
        }
    }
}

/// The copy by itself, on a port and a cap that other streams share.
pub struct CatchUpServer {
    driver: Driver<CatchUp, WebRtc>,
    member: Member,
    disk: CopyThread,
    /// It locks the folder and keeps that within `--retain`, so it is dropped last.
    _log: Log,
}

impl CatchUpServer {
    /// The `log` must be [paired](Log::pair_as) with the server at `partner`.
    pub fn new(
        mut log: Log,
        key: &SigningKey,
        (socket, partner): (WebRtc, SocketAddr),
        budget: &SharedBudget,
    ) -> io::Result<Self> {
        log.share_disk();
        log.save_input();
        let disk = log.copy_disk().expect("the log is paired");
        let role = CatchUp::new(Copier::new(key, fresh_seed()?, clock::now()), partner);
        let node =
            NodeConfig { stream: key.stream(), seed: fresh_seed()?, cap: None, max_connections: 0 };
        let mut driver = Driver::new(role, node, socket);
        let disk = CopyThread::start(disk, driver.socket_mut().beneath().waker());
        Ok(Self { driver, member: budget.join(), disk, _log: log })
    }

    /// Waits for a tenth of a second at most.
    pub fn turn(&mut self) -> io::Result<CopyStatus> {
        self.driver.role_mut().share = self.member.share_for_copy();
        self.driver.turn(Instant::NEVER, |_, _| {})?;
        let copier = &mut self.driver.role_mut().copier;
        self.disk.exchange(copier);
        Ok(CopyStatus::of(copier))
    }

    /// The IP bytes that it has sent.
    pub fn sent(&self) -> u64 {
        self.driver.sent()
    }
}
