//! Carries envelopes between this machine's sockets and the other machines, over one UDP port.
//!
//! An envelope spends its emulated delay waiting anyway. If it waits here and not at the far end, it
//! can share a datagram, which matters where a network counts packets and not bytes.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use swarmcast_node::{Socket, Udp};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, TimeDelta};

use super::rendezvous::ControlMessage;
use super::{MachineList, RecordHeader, Share};
use crate::emulation::envelope::{self, real_address};
use crate::emulation::lab_clock::LabClock;
use crate::network::Placement;

/// What fits an MTU of 1,500.
const LONGEST_DATAGRAM: usize = 1_472;
/// Sockets are read at least this often, so that an envelope need not come much before its time.
pub const READ_GAP: TimeDelta = TimeDelta::millis(8);
/// An envelope leaves at least this long before it is due: that gap, and as much for the real
/// network.
const HEAD_START: TimeDelta = TimeDelta::millis(16);
/// Waking for each packet would cost more than carrying it.
const NAP: Duration = Duration::from_millis(1);
/// Bounds one reading of a socket.
const MOST_BATCHES: usize = 64;

/// Two threads, which stop when this is dropped.
pub struct InterHostTunnel {
    /// Where this machine's sockets send what is for another machine.
    pub inlet: SocketAddr,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

struct Shared {
    machine_list: MachineList,
    placement: Placement,
    tag: u64,
    clock: LabClock,
    sent: AtomicU64,
    received: AtomicU64,
    is_closed: AtomicBool,
}

impl InterHostTunnel {
    /// `outer` is the machine's listed port, and `port` the one on which its hosts listen.
    pub fn open(
        outer: Udp,
        share: &Share,
        placement: Placement,
        header: &RecordHeader,
        clock: LabClock,
        port: u16,
    ) -> io::Result<Self> {
        let loopback = || Udp::bind((Ipv4Addr::LOCALHOST, 0).into());
        let (inlet, outlet) = (loopback()?, loopback()?);
        let sender = Udp::bind((outer.local_addr()?.ip(), 0).into())?;
        let (sent, received, is_closed) = Default::default();
        let (machine_list, tag, bundles) = (share.hosts.clone(), header.tag(), share.bundle);
        let shared =
            Arc::new(Shared { machine_list, placement, tag, clock, sent, received, is_closed });
        let (outward, inward) = (Arc::clone(&shared), Arc::clone(&shared));
        Ok(Self {
            inlet: inlet.local_addr()?,
            shared,
            threads: vec![
                thread::spawn(move || outward.carry_out(inlet, sender, bundles)),
                thread::spawn(move || inward.carry_in(outer, outlet, port)),
            ],
        })
    }

    /// Envelopes sent to other machines so far, and received from them.
    pub fn counts(&self) -> (u64, u64) {
        (self.shared.sent.load(Relaxed), self.shared.received.load(Relaxed))
    }

    /// Fails if either thread has.
    pub fn check(&mut self) -> io::Result<()> {
        let mut ended = self.threads.extract_if(.., |thread| thread.is_finished());
        ended.try_for_each(|thread| thread.join().expect("a tunnel does not panic"))
    }
}

impl Drop for InterHostTunnel {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Shared {
    fn carry_out(&self, mut inlet: Udp, mut sender: Udp, bundles: bool) -> io::Result<()> {
        let control = ControlMessage::Parcels.write(self.tag);
        let addresses =
            (0..self.machine_list.count()).filter_map(|machine| self.machine_list.address(machine));
        let mut waiting: Vec<_> = addresses.map(|to| Bundle::new(to, &control)).collect();
        while !self.is_closed.load(Relaxed) {
            read_dry(&mut inlet, |envelope| {
                let Some((flight, _)) = envelope::unwrap(envelope) else { return };
                let bundle = &mut waiting[self.placement.machine_of(flight.to) as usize];
                if !bundles || !bundle.has_room_for(envelope) {
                    bundle.send(&mut sender);
                }
                bundle.add(
                    envelope,
                    if bundles { flight.arrives - HEAD_START } else { Instant::ZERO },
                );
                self.sent.fetch_add(1, Relaxed);
            })?;
            let now = self.clock.now().max(Instant::ZERO);
            let due = waiting.iter_mut().filter(|bundle| bundle.leaves <= now);
            due.for_each(|bundle| bundle.send(&mut sender));
        }
        Ok(())
    }

    fn carry_in(&self, mut outer: Udp, mut outlet: Udp, port: u16) -> io::Result<()> {
        while !self.is_closed.load(Relaxed) {
            let mut askers = Vec::new();
            read_dry(&mut outer, |datagram| match ControlMessage::read(self.tag, datagram) {
                Some((ControlMessage::Parcels, envelopes)) => {
                    outlet.send(unbundle(envelopes).filter_map(|datagram| {
                        let to = real_address(envelope::unwrap(datagram)?.0.to, port)?;
                        self.received.fetch_add(1, Relaxed);
                        Some(Transmit::new(to, datagram))
                    }));
                }
                Some((ControlMessage::Ask { from, asked_us }, _)) => askers.push((from, asked_us)),
                _ => {}
            })?;
            for (from, asked_us) in askers {
                let tell =
                    ControlMessage::Tell { asked_us, run_time_us: self.clock.now().as_micros() };
                tell.send(self.tag, from, &self.machine_list, &mut outer);
            }
        }
        Ok(())
    }
}

/// Hands over what has come, and then sleeps briefly unless there is more.
fn read_dry(udp: &mut Udp, mut deliver: impl FnMut(&[u8])) -> io::Result<()> {
    for _ in 0..MOST_BATCHES {
        let mut is_dry = true;
        udp.receive(|_, datagram| {
            is_dry = false;
            deliver(datagram);
        })?;
        if is_dry {
            thread::sleep(NAP);
            break;
        }
    }
    Ok(())
}

/// The next datagram for one machine: a control message, and envelopes that each follow their length.
struct Bundle {
    to: SocketAddr,
    bytes: Vec<u8>,
    control_len: usize,
    leaves: Instant,
}

impl Bundle {
    fn new(to: SocketAddr, control: &[u8]) -> Self {
        Self { to, bytes: control.into(), control_len: control.len(), leaves: Instant::NEVER }
    }

    fn has_room_for(&self, envelope: &[u8]) -> bool {
        self.bytes.len() + size_of::<u16>() + envelope.len() <= LONGEST_DATAGRAM
    }

    fn add(&mut self, envelope: &[u8], leaves_by: Instant) {
        self.bytes.extend((envelope.len() as u16).to_be_bytes());
        self.bytes.extend(envelope);
        self.leaves = self.leaves.min(leaves_by);
    }

    fn send(&mut self, udp: &mut Udp) {
        if self.bytes.len() > self.control_len {
            udp.send([Transmit::new(self.to, &self.bytes)].into_iter());
        }
        self.bytes.truncate(self.control_len);
        self.leaves = Instant::NEVER;
    }
}

fn unbundle(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = bytes.split_first_chunk()?;
        let envelope;
        (envelope, bytes) = rest.split_at_checked(u16::from_be_bytes(*len).into())?;
        Some(envelope)
    })
}
