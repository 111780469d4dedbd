//! Delay and loss without netem: threads carry packets between two TUN devices.
//!
//! The rig's tunnel does this for a scenario's few hosts, through one thread. A storm has a million
//! packets a second and the same conditions for all, so each direction of each link has a thread and a queue.

use std::collections::VecDeque;
use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use ipnet::Ipv4Net;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::{Instant, TimeDelta};
use tappers::{Interface, Tun};

pub const MOST_PACKET_BYTES: usize = 1_500;
/// No more packets than this are read before those that are due are sent.
const BATCH: usize = 256;
/// A link sleeps rather than wait for a packet, since waking it would be charged to the sender.
const PAUSE: Duration = Duration::from_millis(1);
/// A packet that leaves this long after it should have counts as late.
const LATE: TimeDelta = TimeDelta::millis(100);

/// What every path is like.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Conditions {
    /// The share of packets that are lost, each way
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub loss: f64,
    /// The round trip between any two hosts
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=2_000))]
    round_trip_ms: u16,
}

impl Conditions {
    pub fn is_perfect(self) -> bool {
        self.loss == 0.0 && self.round_trip_ms == 0
    }
}

#[derive(Default)]
struct Counters {
    carried: AtomicU64,
    late: AtomicU64,
}

/// All the links between the router and its hosts. Their threads run until the process ends.
#[derive(Clone)]
pub struct Links {
    conditions: Conditions,
    crowd: Ipv4Net,
    counters: Arc<Counters>,
}

impl Links {
    pub fn new(conditions: Conditions, crowd: Ipv4Net) -> Self {
        Self { conditions, crowd, counters: Arc::default() }
    }

    /// Joins a new device named `ours` to one named `theirs` in a host's `namespace`.
    pub fn add(&self, ours: &str, theirs: &str, namespace: &File) -> io::Result<()> {
        let in_namespace = || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            open(theirs)
        };
        let host = thread::scope(|it| it.spawn(in_namespace).join()).expect("it does not panic")?;
        let router = open(ours)?;
        for (from, to, is_from_host) in
            [(host.clone(), router.clone(), true), (router, host, false)]
        {
            let (links, rng) = (self.clone(), Pcg64::from_seed(fresh_seed()?));
            thread::Builder::new().spawn(move || links.carry(&from, &to, is_from_host, rng))?;
        }
        Ok(())
    }

    fn carry(&self, from: &Tun, to: &Tun, is_from_host: bool, mut rng: Pcg64) {
        let delay = TimeDelta::millis(self.conditions.round_trip_ms.into()) / 2;
        let mut delayed = VecDeque::<(Instant, Vec<u8>)>::new();
        let (mut buffer, mut emptied) = ([0; MOST_PACKET_BYTES], clock::now());
        loop {
            let (now, mut read, mut late) = (clock::now(), 0, 0);
            while read < BATCH
                && let Ok(len) = from.recv(&mut buffer)
            {
                read += 1;
                let packet = &buffer[..len];
                // A packet from another host met the conditions as it left that host.
                if !is_from_host && !source(packet).is_some_and(|it| self.crowd.contains(&it)) {
                    let _ = to.send(packet);
                } else if !rng.random_bool(self.conditions.loss) {
                    delayed.push_back((now + delay, packet.to_vec()));
                }
            }
            // They may have been waiting in the device ever since it was last empty.
            late += if now - emptied > LATE { read } else { 0 };
            let due = delayed.partition_point(|&(due, _)| due <= now);
            for (due, packet) in delayed.drain(..due) {
                late += usize::from(now - due > LATE);
                let _ = to.send(&packet);
            }
            self.counters.carried.fetch_add(read as u64, Relaxed);
            self.counters.late.fetch_add(late as u64, Relaxed);
            if read < BATCH {
                emptied = now;
                thread::sleep(PAUSE);
            }
        }
    }

    /// Says so if over a hundredth of packets were late, or `overflowed` a device's queue.
    pub fn doubt(&self, overflowed: u64) -> Option<String> {
        let carried = self.counters.carried.load(Relaxed);
        let spoilt = self.counters.late.load(Relaxed) + overflowed;
        (carried > 0 && spoilt > carried / 100).then(|| {
            format!("the links could not keep up: {spoilt} packets of {carried} were late or lost")
        })
    }
}

pub fn open(name: &str) -> io::Result<Arc<Tun>> {
    let mut device = Tun::new_named(Interface::new(name)?)?;
    device.set_nonblocking(true)?;
    Ok(Arc::new(device))
}

/// The source of an IPv4 packet.
fn source(packet: &[u8]) -> Option<Ipv4Addr> {
    let octets = packet.get(12..)?.first_chunk::<4>()?;
    (packet[0] >> 4 == 4).then(|| Ipv4Addr::from(*octets))
}
