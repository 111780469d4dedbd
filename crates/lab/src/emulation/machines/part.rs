//! What an orchestrator needs beside its own processes when it is one of many.

use serde::{Deserialize, Serialize};
use swarmcast_node::Udp;
use swarmcast_proto::{Instant, TimeDelta};

use super::rendezvous::meet;
use super::tunnel::InterHostTunnel;
use super::{RecordFile, RecordHeader, Share};
use crate::emulation::RunError;
use crate::emulation::envelope::Directory;
use crate::emulation::lab_clock::LabClock;
use crate::emulation::load::Load;
use crate::emulation::machine_use::MachineUse;
use crate::emulation::record::{Incarnation, Record};
use crate::network::{HostId, Placement, World};
use crate::observation::Stamped;

/// A loss of power takes no more of the record than this.
const SYNC_EVERY: TimeDelta = TimeDelta::secs(1);

/// What a machine's processes are told about the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub header: RecordHeader,
    pub placement: Placement,
    /// Where to send envelopes for other machines.
    pub inlet: std::net::SocketAddr,
}

/// One machine's part in a run: its tunnel and its record.
pub struct Part {
    /// What this machine's clock reads as the run begins.
    pub zero: Instant,
    pub cluster: ClusterConfig,
    clock_error: Option<TimeDelta>,
    tunnel: InterHostTunnel,
    file: RecordFile,
    next_sync: Instant,
    last_use: MachineUse,
}

impl Part {
    /// Returns shortly before the run begins.
    pub fn join(
        share: &Share,
        world: &World,
        scenario: u64,
        directory: Directory,
        is_interrupted: impl Fn() -> bool,
    ) -> Result<Self, RunError> {
        let (machine, machines) = (share.host, share.hosts.count());
        let header =
            RecordHeader { scenario, start: share.start, machines, machine, is_dealt: share.deal };
        let placement = Placement::new(world, machines);
        let address = share.hosts.local_address(machine).expect("the share was checked");
        let mut outer = Udp::bind(address).map_err(|error| RunError::Listen(address, error))?;
        let name = format!("host-{machine}");
        let file = RecordFile::open(&share.record, &name, header).map_err(RunError::Record)?;
        let has_viewers = machine >= placement.first_for_viewers();
        if share.deal && has_viewers && !file.whole().incarnations.is_empty() {
            return Err(RunError::Deal("a host that plays viewers cannot come back"));
        }
        let clock_sync =
            meet(&mut outer, share, &header, is_interrupted).map_err(RunError::Setup)?;
        let clock = LabClock::starting_at(clock_sync.zero);
        let tunnel = InterHostTunnel::open(outer, share, world, &header, clock, directory)
            .map_err(RunError::Setup)?;
        Ok(Self {
            zero: clock_sync.zero,
            cluster: ClusterConfig { header, placement, inlet: tunnel.inlet },
            clock_error: clock_sync.error,
            tunnel,
            file,
            next_sync: Instant::LONG_AGO,
            last_use: MachineUse::now(),
        })
    }

    /// What earlier orchestrators of this run left on this machine, and what this one has synced.
    pub fn recorded(&self) -> &Record {
        self.file.whole()
    }

    /// Whether this machine plays `host`. `None` until that has been dealt.
    pub fn plays(&self, host: HostId) -> Option<bool> {
        let ClusterConfig { header, placement, .. } = &self.cluster;
        let is_for_servers = header.machine < placement.first_for_viewers();
        let machine = self.tunnel.machine_of(host);
        machine.map(|it| it == header.machine).or(is_for_servers.then_some(false))
    }

    pub fn is_sync_due(&self, now: Instant) -> bool {
        self.next_sync <= now
    }

    /// Adds what has been seen since the last time, and how the orchestrator's `incarnation` stands.
    pub fn sync(
        &mut self,
        now: Instant,
        mut part: Record,
        incarnation: Incarnation,
    ) -> Result<(), RunError> {
        self.tunnel.check().map_err(RunError::InterHostTunnel)?;
        self.next_sync = now + SYNC_EVERY;
        let (envelopes_sent, envelopes_received) = self.tunnel.counts();
        let clock_error_us = self.clock_error.map(TimeDelta::as_micros);
        part.incarnations.insert(
            (self.cluster.header.machine, incarnation.began_us),
            Incarnation { clock_error_us, envelopes_sent, envelopes_received, ..incarnation },
        );
        let earlier = std::mem::replace(&mut self.last_use, MachineUse::now());
        // Late packets show what the mean does not: stalls, and one thread that is too slow.
        let late = Load::judge(part.all_lags()).late_packet_share;
        self.tunnel.note_busy((self.last_use.busy_since(&earlier) + late) as f32);
        part.machine_use.push(Stamped::new(now, self.last_use));
        self.file.append(part).map_err(RunError::Record)
    }

    pub fn finish(self) -> Result<(), RunError> {
        self.file.close().map_err(RunError::Record)
    }
}
