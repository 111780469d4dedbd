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

use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_recv_buffer_size;
use swarmcast_node::Udp;
use swarmcast_proto::{Instant, TimeDelta};

use super::deal::{Dealer, Seats};
use super::rendezvous::ControlMessage;
use super::{MachineList, RecordHeader, Share};
use crate::emulation::bundles::{Bundles, read_dry, unbundle};
use crate::emulation::envelope::{self, Directory};
use crate::emulation::lab_clock::LabClock;
use crate::network::{HostId, Placement, World};

/// An envelope leaves at least this long before it is due, for the real network and the naps.
const HEAD_START: TimeDelta = TimeDelta::millis(16);
/// Waking for each packet would cost more than carrying it, most of all on a virtual machine.
const NAP: Duration = Duration::from_millis(4);
/// A machine reports to the dealer this often, and so fetches its rounds.
const REPORT_EVERY: TimeDelta = TimeDelta::millis(250);
/// The most rounds that answer one report.
const ROUNDS_AT_ONCE: usize = 32;
/// All of a machine's packets pass two sockets, which must hold them while their threads have no core.
const BUFFER_BYTES: usize = 128 << 20;

/// Two threads, which stop when this is dropped.
pub struct InterHostTunnel {
    /// Where this machine's sockets send what is for another machine.
    pub inlet: SocketAddr,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

struct Shared {
    machine_list: MachineList,
    machine: u32,
    seats: Seats,
    /// How busy this machine is, as the dealer is told.
    busy: Mutex<f32>,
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
        world: &World,
        header: &RecordHeader,
        clock: LabClock,
        directory: Directory,
    ) -> io::Result<Self> {
        let loopback = || Udp::bind((Ipv4Addr::LOCALHOST, 0).into());
        let (inlet, outlet) = (loopback()?, loopback()?);
        let sender = Udp::bind((outer.local_addr()?.ip(), 0).into())?;
        [&inlet, &outer].iter().try_for_each(|it| set_socket_recv_buffer_size(it, BUFFER_BYTES))?;
        let (placement, machine) = (Placement::new(world, header.machines), header.machine);
        let seats = Seats::new(world, placement, header.is_dealt);
        let dealer = (machine + 1 == header.machines).then(|| Dealer::new(placement));
        let (sent, received, is_closed, busy) = Default::default();
        let (machine_list, tag, longest) = (share.hosts.clone(), header.tag(), share.bundle);
        let shared = Arc::new(Shared {
            machine_list,
            machine,
            seats,
            busy,
            tag,
            clock,
            sent,
            received,
            is_closed,
        });
        let (outward, inward) = (Arc::clone(&shared), Arc::clone(&shared));
        Ok(Self {
            inlet: inlet.local_addr()?,
            shared,
            threads: vec![
                thread::spawn(move || outward.carry_out(inlet, sender, longest)),
                thread::spawn(move || {
                    inward.carry_in(outer, Bundles::local(outlet), directory, dealer)
                }),
            ],
        })
    }

    /// `None` for a viewer that has not been dealt yet.
    pub fn machine_of(&self, host: HostId) -> Option<u32> {
        self.shared.seats.machine_of(host)
    }

    /// Takes in how `busy` this machine has been in the last second. One odd second counts for little.
    pub fn note_busy(&self, busy: f32) {
        let mut mean = self.shared.busy.lock();
        *mean += (busy - *mean) / 4.0;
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
                    let to = (self.seats.machine_of(flight.to))
                        .and_then(|it| self.machine_list.address(it));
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
        mut dealer: Option<Dealer>,
    ) -> io::Result<()> {
        let mut next_report = Instant::LONG_AGO;
        while !self.is_closed.load(Relaxed) {
            let (mut messages, mut received) = (Vec::new(), 0);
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
                other => messages.extend(other.map(|(message, _)| message)),
            })?;
            self.received.fetch_add(received, Relaxed);
            outlet.send_due(Instant::ZERO);
            messages.into_iter().for_each(|it| self.answer(it, dealer.as_mut(), &mut outer));
            let now = self.clock.now();
            dealer.iter().for_each(|dealer| dealer.deal(&self.seats, now));
            if let Some(lacks) = self.seats.next_round().filter(|_| next_report <= now) {
                next_report = now + REPORT_EVERY;
                let report =
                    ControlMessage::Report { from: self.machine, busy: *self.busy.lock(), lacks };
                report.send(
                    self.tag,
                    self.machine_list.count() - 1,
                    &self.machine_list,
                    &mut outer,
                );
            }
            nap_unless_busy(&outer);
        }
        Ok(())
    }

    fn answer(&self, message: ControlMessage, dealer: Option<&mut Dealer>, outer: &mut Udp) {
        let now = self.clock.now();
        let mut send = |to, it: ControlMessage| it.send(self.tag, to, &self.machine_list, outer);
        match (message, dealer) {
            (ControlMessage::Ask { from, asked_us }, _) => {
                send(from, ControlMessage::Tell { asked_us, run_time_us: now.as_micros() });
            }
            (ControlMessage::Report { from, busy, lacks }, Some(dealer)) => {
                dealer.hear(from, busy, now);
                let round = |number| {
                    Some(ControlMessage::Round { number, round: self.seats.round(number)? })
                };
                (lacks..).map_while(round).take(ROUNDS_AT_ONCE).for_each(|it| send(from, it));
            }
            (ControlMessage::Round { number, round }, _) => self.seats.add(number, round),
            _ => {}
        }
    }
}

fn nap_unless_busy(udp: &Udp) {
    if !udp.may_have_more() {
        thread::sleep(NAP);
    }
}
