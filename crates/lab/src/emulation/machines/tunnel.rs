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

use swarmcast_node::Udp;
use swarmcast_proto::{Instant, TimeDelta};

use super::rendezvous::ControlMessage;
use super::{MachineList, RecordHeader, Share};
use crate::emulation::bundles::{Bundles, read_dry, unbundle};
use crate::emulation::envelope::{self, Directory};
use crate::emulation::lab_clock::LabClock;
use crate::network::Placement;

/// An envelope leaves at least this long before it is due, for the real network and the naps.
const HEAD_START: TimeDelta = TimeDelta::millis(16);
/// Waking for each packet would cost more than carrying it, most of all on a virtual machine.
const NAP: Duration = Duration::from_millis(4);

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
    /// `outer` is the machine's listed port.
    pub fn open(
        outer: Udp,
        share: &Share,
        placement: Placement,
        header: &RecordHeader,
        clock: LabClock,
        directory: Directory,
    ) -> io::Result<Self> {
        let loopback = || Udp::bind((Ipv4Addr::LOCALHOST, 0).into());
        let (inlet, outlet) = (loopback()?, loopback()?);
        let sender = Udp::bind((outer.local_addr()?.ip(), 0).into())?;
        let (sent, received, is_closed) = Default::default();
        let (machine_list, tag, longest) = (share.hosts.clone(), header.tag(), share.bundle);
        let shared =
            Arc::new(Shared { machine_list, placement, tag, clock, sent, received, is_closed });
        let (outward, inward) = (Arc::clone(&shared), Arc::clone(&shared));
        Ok(Self {
            inlet: inlet.local_addr()?,
            shared,
            threads: vec![
                thread::spawn(move || outward.carry_out(inlet, sender, longest)),
                thread::spawn(move || inward.carry_in(outer, Bundles::local(outlet), directory)),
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
    /// With no `longest` datagram, each envelope has its own.
    fn carry_out(&self, mut inlet: Udp, sender: Udp, longest: Option<u16>) -> io::Result<()> {
        let prefix = ControlMessage::Parcels.write(self.tag);
        let mut bundles = Bundles::new(sender, prefix, longest.unwrap_or(0).into());
        while !self.is_closed.load(Relaxed) {
            let mut sent = 0;
            read_dry(&mut inlet, |datagram| {
                for envelope in unbundle(datagram) {
                    let Some((flight, _)) = envelope::unwrap(envelope) else { continue };
                    let to = self.machine_list.address(self.placement.machine_of(flight.to));
                    let leaves = longest.map_or(Instant::ZERO, |_| flight.arrives - HEAD_START);
                    to.into_iter().for_each(|to| bundles.add(to, &[envelope], leaves));
                    sent += 1;
                }
            })?;
            self.sent.fetch_add(sent, Relaxed);
            bundles.send_due(self.clock.now().max(Instant::ZERO));
            nap_unless_busy(&inlet);
        }
        Ok(())
    }

    fn carry_in(
        &self,
        mut outer: Udp,
        mut outlet: Bundles,
        directory: Directory,
    ) -> io::Result<()> {
        while !self.is_closed.load(Relaxed) {
            let (mut askers, mut received) = (Vec::new(), 0);
            read_dry(&mut outer, |datagram| match ControlMessage::read(self.tag, datagram) {
                Some((ControlMessage::Parcels, envelopes)) => {
                    for envelope in unbundle(envelopes) {
                        let host = envelope::unwrap(envelope).map(|(flight, _)| flight.to);
                        if let Some(to) = host.and_then(|host| directory.address_of(host)) {
                            outlet.add(to, &[envelope], Instant::ZERO);
                            received += 1;
                        }
                    }
                }
                Some((ControlMessage::Ask { from, asked_us }, _)) => askers.push((from, asked_us)),
                _ => {}
            })?;
            self.received.fetch_add(received, Relaxed);
            outlet.send_due(Instant::ZERO);
            for (from, asked_us) in askers {
                let tell =
                    ControlMessage::Tell { asked_us, run_time_us: self.clock.now().as_micros() };
                tell.send(self.tag, from, &self.machine_list, &mut outer);
            }
            nap_unless_busy(&outer);
        }
        Ok(())
    }
}

fn nap_unless_busy(udp: &Udp) {
    if !udp.may_have_more() {
        thread::sleep(NAP);
    }
}
