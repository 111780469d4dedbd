//! Takes a world through its windows: faults are scheduled between them, and shards run within.

use std::ops::ControlFlow;

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use swarmcast_proto::Instant;
use swarmcast_proto::connection::Outbox;

use super::host::{Context, SimHost};
use super::lockstep;
use super::program::{NodeFactory, Outputs};
use super::routing::{Inboxes, Outgoing, Sharding};
use super::shard::{Scratch, Shard};
use super::trace::Reading;
use super::windows::Windows;
use crate::metrics::{Ledger, Metrics, Overrun};
use crate::network::{HostId, HostKind, Outages, TrafficCounters, World};

/// How to run a world. None of it changes what happens there.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub threads: usize,
    /// Take readings of every so-many-th host.
    pub trace_every: Option<usize>,
}

/// What a run has to show for itself.
pub struct Outcome {
    pub ledger: Ledger,
    pub metrics: Metrics,
    /// Datagrams sent.
    pub packets: u64,
}

/// How far a run has come.
#[derive(Default)]
pub struct Snapshot {
    pub now: Instant,
    /// Datagrams sent so far.
    pub packets: u64,
    /// Those taken since the last snapshot, in order of host.
    pub readings: Vec<Reading>,
}

/// Runs `world` to its end, with a snapshot in each simulated second.
pub fn run(
    world: &World,
    factory: &dyn NodeFactory,
    ledger: Ledger,
    settings: Settings,
    mut publish: impl FnMut(&Snapshot) + Send,
) -> Outcome {
    let engine = Engine::new(world, factory, ledger, settings);
    let mut timeline = Outages::new(world, world.scenario.machine_faults.clone());
    let mut overrun = Overrun::new(world.hosts().len());
    let between = |window: u64| {
        factory.update(&mut engine.ledger.write());
        if let Some(last) = window.checked_sub(1) {
            // The first window that is empty closes the viewers' records.
            if engine.windows.time(last).is_empty() {
                return ControlFlow::Break(());
            }
            if engine.windows.ends_step(last, Overrun::STEP) {
                for outgoing in &engine.outgoing {
                    overrun.take_from(&mut outgoing.lock().bytes_towards);
                }
                overrun.end_step(engine.windows.time(last).end);
            }
            if engine.windows.starts_second(last) {
                factory.each_second(engine.windows.time(last).end);
                let mut snapshot = engine.snapshot.lock();
                snapshot.now = engine.windows.time(last).start;
                snapshot.readings.sort_unstable_by_key(|reading| reading.host);
                publish(&snapshot);
                snapshot.readings.clear();
            }
        }
        while let Some(action) = timeline.pop(engine.windows.time(window).end, &engine) {
            let (shard, slot) = engine.sharding.locate(action.host);
            engine.shards[shard].lock().plan(slot, action);
        }
        ControlFlow::Continue(())
    };
    lockstep::run(
        settings.threads,
        engine.shards.len(),
        |thread| Worker::new(&engine, thread),
        between,
    );
    overrun.close(world, &mut engine.metrics.lock());
    engine.count_copies_in();
    let packets = engine.snapshot.lock().packets;
    Outcome {
        ledger: engine.ledger.into_inner().into_inner(),
        metrics: engine.metrics.into_inner(),
        packets,
    }
}

/// What the threads share.
struct Engine<'w> {
    world: &'w World,
    factory: &'w dyn NodeFactory,
    settings: Settings,
    windows: Windows,
    sharding: Sharding,
    shards: Vec<CachePadded<Mutex<Shard<'w>>>>,
    /// One for each thread.
    outgoing: Vec<CachePadded<Mutex<Outgoing>>>,
    inboxes: Inboxes,
    ledger: CachePadded<RwLock<Ledger>>,
    metrics: Mutex<Metrics>,
    snapshot: CachePadded<Mutex<Snapshot>>,
}

impl<'w> Engine<'w> {
    fn new(
        world: &'w World,
        factory: &'w dyn NodeFactory,
        ledger: Ledger,
        settings: Settings,
    ) -> Self {
        let windows = Windows::new(world.least_delay(), world.scenario.end());
        let sharding = Sharding::new(world.hosts().len(), settings.threads);
        let shard = |first| {
            let hosts = world.hosts().skip(first).step_by(sharding.shards());
            Mutex::new(Shard::new(hosts.map(|id| SimHost::new(world, id)).collect(), windows))
                .into()
        };
        let outgoing = |_| Mutex::new(Outgoing::new(sharding, world.hosts().len())).into();
        Self {
            world,
            factory,
            settings,
            windows,
            sharding,
            shards: (0..sharding.shards()).map(shard).collect(),
            outgoing: (0..settings.threads).map(outgoing).collect(),
            inboxes: Inboxes::new(sharding),
            ledger: RwLock::new(ledger).into(),
            metrics: Mutex::default(),
            snapshot: CachePadded::default(),
        }
    }

    /// Holds what came down each LAN's links against the stream since its first viewer asked.
    fn count_copies_in(&self) {
        let (world, ledger) = (self.world, self.ledger.read());
        let downloaded = |&host: &HostId| {
            let (shard, slot) = self.sharding.locate(host);
            self.shards[shard].lock().sim_hosts[slot].link().downloaded()
        };
        for hosts in world.lans() {
            let HostKind::Viewer { group } = world.host(hosts[0]).kind else { continue };
            let since = hosts.iter().map(|&host| world.host(host).starts);
            let stream_bytes =
                ledger.source().bytes_since(since.fold(Instant::NEVER, Instant::min));
            self.metrics.lock().add_site(group, hosts.iter().map(downloaded).sum(), stream_bytes);
        }
    }
}

/// Read between windows, so a fault's aim can be up to one window out of date.
impl TrafficCounters for Engine<'_> {
    fn uploaded(&self, host: HostId) -> u64 {
        let (shard, slot) = self.sharding.locate(host);
        self.shards[shard].lock().sim_hosts[slot].link().uploaded()
    }

    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant> {
        self.factory.last_fed_by_origin(host)
    }
}

/// What one thread keeps to itself.
struct Worker<'e, 'w> {
    engine: &'e Engine<'w>,
    scratch: Scratch,
    outgoing: &'e Mutex<Outgoing>,
    outbox: Outbox,
    metrics: Metrics,
    packets: u64,
    readings: Vec<Reading>,
}

impl<'e, 'w> Worker<'e, 'w> {
    fn new(engine: &'e Engine<'w>, thread: usize) -> Self {
        Self {
            engine,
            scratch: Scratch::default(),
            outgoing: &engine.outgoing[thread],
            outbox: Outbox::default(),
            metrics: Metrics::default(),
            packets: 0,
            readings: Vec::new(),
        }
    }
}

impl lockstep::Worker for Worker<'_, '_> {
    fn run(&mut self, index: usize, window: u64) {
        let engine = self.engine;
        let (mut shard, ledger) = (engine.shards[index].lock(), engine.ledger.read());
        let context = &mut Context {
            world: engine.world,
            factory: engine.factory,
            outgoing: &mut self.outgoing.lock(),
            outputs: Outputs {
                outbox: &mut self.outbox,
                ledger: &ledger,
                metrics: &mut self.metrics,
            },
            packets: &mut self.packets,
        };
        let time = engine.windows.time(window);
        if engine.windows.starts_second(window) {
            shard.tick(time.start, context);
            if let Some(nth) = engine.settings.trace_every {
                let traced =
                    shard.sim_hosts.iter_mut().filter(|sim_host| sim_host.id().index() % nth == 0);
                self.readings.extend(traced.filter_map(|sim_host| sim_host.reading(time.start)));
            }
        }
        if time.is_empty() {
            shard.sim_hosts.iter_mut().for_each(|sim_host| sim_host.stop(time.end, None, context));
        } else {
            shard.run(time.end, engine.inboxes.collect(index), &mut self.scratch, context);
        }
    }

    fn flush(&mut self) {
        self.outgoing.lock().deliver(&self.engine.inboxes);
        let mut snapshot = self.engine.snapshot.lock();
        snapshot.packets += std::mem::take(&mut self.packets);
        snapshot.readings.append(&mut self.readings);
    }
}

impl Drop for Worker<'_, '_> {
    fn drop(&mut self) {
        self.engine.metrics.lock().merge(&self.metrics);
    }
}
