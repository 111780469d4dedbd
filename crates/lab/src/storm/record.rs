//! What each part writes down for the report.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::phases::Phases;
use crate::histogram::Histogram;

/// A server, as seen from outside its process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerRecord {
    /// Processor time from the first arrival to the end.
    pub cpu_s: f64,
    /// The mean number of cores in use in the second half of the arrivals, or else before it was killed.
    pub cores: f64,
    /// Those of them that were in the kernel.
    pub kernel_cores: f64,
    /// The share of one core that its busiest thread took meanwhile.
    pub busiest_thread: f64,
    /// The mean number of its threads that could have run, and were waiting for a core.
    pub threads_waiting: f64,
    /// How many of its cores other programs used meanwhile.
    pub cores_used_by_others: f64,
    /// The most IP bytes in any sliding second, as a share of the cap.
    pub peak: f64,
    /// IP bytes from the first arrival to the end.
    pub bytes_sent: u64,
    pub most_descriptors: u64,
    pub most_memory_mb: u64,
    /// The share of UDP datagrams that the kernel dropped because the server did not read them.
    pub udp_dropped: f64,
    /// How often it took over from the other origin.
    pub takeovers: usize,
    /// It ended by itself.
    pub crashed: bool,
}

/// What one of several machines carried to the others, from the first arrival to the end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineRecord {
    /// Packets. Those that overflowed a queue count as sent.
    pub sent: u64,
    pub received: u64,
    pub late: u64,
    /// The mean number of its cores that were busy in the second half of the arrivals.
    pub cores: f64,
    /// Those of them that the tunnel took.
    pub tunnel_cores: f64,
}

/// What one whole viewer played from the first arrival to the end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WatcherRecord {
    /// It had begun to play before the crowd came.
    pub was_watching: bool,
    /// Generations.
    pub played: u64,
    pub missed: u64,
    pub longest_still_s: f64,
    /// The hash of each generation that it played, by number.
    pub hashes: BTreeMap<String, String>,
    pub violations: Violations,
}

/// Counts, each of which must be 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    pub out_of_order: u64,
    pub too_late: u64,
    pub unreported_skip: u64,
    pub over_cap: u64,
    pub reissued: u64,
    pub crashed: u64,
}

impl Violations {
    pub fn add(&mut self, other: Self) {
        self.out_of_order += other.out_of_order;
        self.too_late += other.too_late;
        self.unreported_skip += other.unreported_skip;
        self.over_cap += other.over_cap;
        self.reissued += other.reissued;
        self.crashed += other.crashed;
    }
}

/// Something that scripted browsers count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    Arrived,
    // Browsers that reached each step within the limit.
    Loaded,
    Admitted,
    HadTime,
    HadStunAnswer,
    Joined,
    JoinedByLease,
    /// Of those that arrived in the second half.
    JoinedInSecondHalf,
    /// They had a parent when one origin took over from the other.
    FollowedTakeover,
    /// They allow no peers.
    OnHttpAlone,
    /// One of those was left with no lease, after it had joined.
    LeaseLapses,
    // What they sent and got.
    PageVisits,
    ToldToComeBack,
    SocketsTried,
    SocketsOpened,
    Posts,
    PostsFailed,
    SignalsSent,
    /// Cards that were paired with a parent's.
    ParentsDealt,
    /// Those paired with a child's. A parent that never hears of its child is missing here.
    ChildrenDealt,
    PeerConnections,
    StunRequests,
    StunAnswers,
    /// This machine could not make a socket or send a datagram.
    LocalErrors,
}

/// How some scripted browsers fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CrowdRecord {
    pub counts: BTreeMap<Count, u64>,
    /// From arrival to joining, which is infinite for those that never did.
    pub join_times: Histogram,
    pub phases: Phases,
    /// How many joined within the limit, by the second in which they arrived.
    pub joined_by_second: BTreeMap<i64, u64>,
    /// How late the generator was for each millisecond's work.
    pub lateness: Histogram,
    pub cpu_s: f64,
    pub processes: usize,
}

impl CrowdRecord {
    pub fn count(&mut self, what: Count, more: u64) {
        *self.counts.entry(what).or_default() += more;
    }

    pub fn get(&self, what: Count) -> u64 {
        self.counts.get(&what).copied().unwrap_or(0)
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(&what, &more)| self.count(what, more));
        for (&second, more) in &other.joined_by_second {
            *self.joined_by_second.entry(second).or_default() += more;
        }
        self.join_times.merge(&other.join_times);
        self.phases.merge(&other.phases);
        self.lateness.merge(&other.lateness);
        self.cpu_s += other.cpu_s;
        self.processes += other.processes;
    }
}
