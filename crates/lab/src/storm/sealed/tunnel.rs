//! Joins the namespaces of several machines, by one UDP port on each. See journal 1364.
//!
//! A join is some 250 small packets, and rented networks count packets and drop foreign addresses.
//! So packets for one machine wait a few milliseconds for each other, and share a datagram.
//! That is a lane's number, the wall clock in milliseconds, and then IP packets end to end.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::{Context, Result};
use ipnet::Ipv4Net;
use rustix::net::sockopt;
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use tappers::Tun;

use super::cast::range_of;
use super::link::{self, MOST_PACKET_BYTES};
use super::network::{TUN_QUEUE, ip};
use crate::storm::layout::Layout;
use crate::storm::plan::Plan;
use crate::storm::record::MachineRecord;
use crate::storm::schedule::{Schedule, sleep_until};

/// The kernel spreads flows over this many devices, each with a thread for either direction.
const LANES: u8 = 4;
/// The longest that a packet waits for others.
const GATHERING_TIME: TimeDelta = TimeDelta::millis(10);
/// A packet that arrives this long after it was sent counts as late. Clocks may differ by half of it.
const LATE: TimeDelta = TimeDelta::millis(200);
const UDP_OVERHEAD: usize = 28;
const SOCKET_BUFFER_BYTES: usize = 64 << 20;
/// Datagrams that may wait for one lane.
const MOST_QUEUED: usize = 4_096;

/// Its threads run until the process ends.
pub struct Tunnel {
    socket: UdpSocket,
    machines: Vec<SocketAddr>,
    /// The addresses that are on other machines, in order, each with its machine.
    routes: Vec<(Ipv4Net, usize)>,
    most_bytes: usize,
    schedule: Schedule,
    sent: AtomicU64,
    received: AtomicU64,
    late: AtomicU64,
}

impl Tunnel {
    pub fn bind(address: SocketAddr) -> Result<UdpSocket> {
        let socket =
            UdpSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        // Only root may go beyond `net.core.rmem_max`.
        sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES))?;
        Ok(socket)
    }

    /// Routes to `socket` whatever is for a part that is not on our `own` machine.
    pub fn open(
        socket: UdpSocket,
        (plan, layout): (&Plan, &Layout),
        own: usize,
        schedule: Schedule,
    ) -> Result<Arc<Self>> {
        let route = |part| Ok((range_of(plan, part)?, layout.machine_of(part)));
        let mut routes = plan.parts().into_iter().map(route).collect::<Result<Vec<_>>>()?;
        routes.retain(|&(_, machine)| machine != own);
        routes.sort();
        let machines = layout.machines.iter().map(|it| it.address).collect();
        let (most_bytes, (sent, received, late)) =
            (usize::from(layout.mtu) - UDP_OVERHEAD, Default::default());
        let tunnel =
            Arc::new(Self { socket, machines, routes, most_bytes, schedule, sent, received, late });
        let (mut lanes, mut next_hops) = (Vec::new(), String::new());
        for lane in 0..LANES {
            let name = format!("tunnel-{lane}");
            let device = link::open(&name).context("cannot make a TUN device")?;
            ip(&format!("link set {name} txqueuelen {TUN_QUEUE} up"))?;
            next_hops += &format!(" nexthop dev {name}");
            let (sender, datagrams) = mpsc::sync_channel(MOST_QUEUED);
            lanes.push(sender);
            let ends = [(); 2].map(|()| (tunnel.clone(), device.clone()));
            let [(outward, from), (inward, to)] = ends;
            thread::spawn(move || outward.carry_out(lane, &from));
            thread::spawn(move || inward.carry_in(&datagrams, &to));
        }
        ip(&format!("route add default{next_hops}"))?;
        // With machines enough to share the lanes out, each keeps to one, and so gets fewer and fuller datagrams.
        if tunnel.machines.len() >= 4 * usize::from(LANES) {
            for (range, machine) in &tunnel.routes {
                let lane = (own + machine) % usize::from(LANES);
                ip(&format!("route add {range} dev tunnel-{lane}"))?;
            }
        }
        let reader = tunnel.clone();
        thread::spawn(move || reader.read_socket(&lanes));
        Ok(tunnel)
    }

    /// The packets that it has carried.
    pub fn record(&self) -> MachineRecord {
        let [sent, received, late] =
            [&self.sent, &self.received, &self.late].map(|it| it.load(Relaxed));
        MachineRecord { sent, received, late, ..MachineRecord::default() }
    }

    /// Machines start and end a little apart, so packets from outside the storm are not counted.
    fn count(&self, counter: &AtomicU64, sent: Instant, packets: usize) {
        if (self.schedule.first_arrival..self.schedule.end - LATE).contains(&sent) {
            counter.fetch_add(packets as u64, Relaxed);
        }
    }

    fn carry_out(&self, lane: u8, device: &Tun) {
        let (mut bundles, mut buffer) =
            (vec![Vec::new(); self.machines.len()], [0; MOST_PACKET_BYTES]);
        let send = |bundle: &mut Vec<u8>, to: SocketAddr| {
            if !bundle.is_empty() {
                let _ = self.socket.send_to(bundle, to);
                bundle.clear();
            }
        };
        // A packet may have been waiting in the device ever since that was last empty.
        let mut emptied_ms = clock::wall().as_millis() as i64;
        loop {
            let (next_turn, mut read) = (clock::now() + GATHERING_TIME, 0);
            while let Ok(len) = device.recv(&mut buffer) {
                let Some(machine) = self.machine_for(&buffer[..len]) else { continue };
                let bundle = &mut bundles[machine];
                if bundle.len() + len > self.most_bytes {
                    send(bundle, self.machines[machine]);
                }
                if bundle.is_empty() {
                    bundle.push(lane);
                    bundle.extend(emptied_ms.to_be_bytes());
                }
                bundle.extend(&buffer[..len]);
                read += 1;
            }
            self.count(&self.sent, self.schedule.at_unix_ms(emptied_ms), read);
            emptied_ms = clock::wall().as_millis() as i64;
            bundles.iter_mut().zip(&self.machines).for_each(|(bundle, &to)| send(bundle, to));
            sleep_until(next_turn);
        }
    }

    fn machine_for(&self, packet: &[u8]) -> Option<usize> {
        let to =
            Ipv4Addr::from(*packet.get(16..).filter(|_| packet[0] >> 4 == 4)?.first_chunk::<4>()?);
        let index = self.routes.partition_point(|(range, _)| range.addr() <= to).checked_sub(1)?;
        let (range, machine) = self.routes[index];
        range.contains(&to).then_some(machine)
    }

    fn read_socket(&self, lanes: &[SyncSender<Vec<u8>>]) {
        let mut buffer = vec![0; u16::MAX.into()];
        loop {
            if let Ok((len, from)) = self.socket.recv_from(&mut buffer)
                && self.machines.contains(&from)
                && let [lane, rest @ ..] = &buffer[..len]
                && let Some(lane) = lanes.get(usize::from(*lane))
            {
                let _ = lane.try_send(rest.to_vec());
            }
        }
    }

    fn carry_in(&self, datagrams: &Receiver<Vec<u8>>, device: &Tun) {
        for datagram in datagrams {
            let Some((sent_ms, bytes)) = datagram.split_first_chunk() else { continue };
            let sent = self.schedule.at_unix_ms(i64::from_be_bytes(*sent_ms));
            let delivered = packets(bytes).filter(|packet| device.send(packet).is_ok()).count();
            self.count(&self.received, sent, delivered);
            self.count(&self.late, sent, if clock::now() - sent > LATE { delivered } else { 0 });
        }
    }
}

/// Each IPv4 packet in `bytes`, by the length in its own header.
fn packets(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = u16::from_be_bytes(*bytes.get(2..)?.first_chunk()?).max(1);
        let packet;
        (packet, bytes) = bytes.split_at_checked(len.into())?;
        Some(packet)
    })
}
