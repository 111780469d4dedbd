//! The internet between the rig's routers: every IP packet comes from a TUN device, is delayed or
//! lost as the scenario says, and goes to its host's machine in one UDP datagram.
//!
//! NATs, rates and queues are the kernel's. Nothing is ever sent but to the listed machines.

use std::error::Error;
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::{io, thread};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::Serialize;
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use tappers::{Interface, Tun};

use super::{Setup, actions, ports};
use crate::network::{AccessLink, Change, HostId, Rng, RngStream, SITE_RTT, World};
use crate::tun::{BUFFER_BYTES, DelayQueue, SlidingSecond};

/// The broadcaster's web site. Every machine has a copy, as near to its viewers as a CDN would be.
const SITE: IpAddr = IpAddr::V4(Ipv4Addr::new(11, 0, 0, 1));
/// A packet that leaves this long after it should have counts as late.
const LATE: TimeDelta = TimeDelta::millis(10);
const SECOND: TimeDelta = TimeDelta::secs(1);
const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// One machine's end of the tunnel.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// This machine's place in the list, from 0
    #[arg(long, value_name = "INDEX")]
    machine: usize,
    /// When the run starts, in Unix milliseconds
    #[arg(long, value_name = "TIME")]
    start: i64,
    /// The network namespace in which to make the device `tunnel`
    #[arg(long, value_name = "FILE")]
    namespace: PathBuf,
    /// Leave delay, loss and partitions between machines to the network that joins them
    #[arg(long)]
    real_network: bool,
}

/// Printed every second, as a line of JSON.
#[derive(Default, Serialize)]
struct Counters {
    packets: u64,
    late: u64,
    to_machines: u64,
    from_machines: u64,
    /// The most IP bytes that an origin here has sent in any sliding second.
    origin_peak: usize,
    /// The IP bytes that origins here, and this copy of the site, have sent in all.
    origin_bytes: usize,
    site_bytes: usize,
}

/// Runs until it is killed.
pub fn run(options: &Options) -> Result<(), Box<dyn Error>> {
    let (world, placement) = options.setup.draw()?;
    let machines = options.setup.machines.addresses()?;
    let socket = bind(*machines.get(options.machine).ok_or("no machine has that index")?)?;
    let namespace = File::open(&options.namespace)?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    let device = Tun::new_named(Interface::new("tunnel")?)?;

    let since_start = TimeDelta::millis(clock::wall().as_millis() as i64 - options.start);
    let epoch = clock::now() - since_start;
    let now = || Instant::ZERO + (clock::now() - epoch);
    let mut paths = Paths::new(&world, placement, options);
    let (sender, packets) = mpsc::channel();
    let received = AtomicU64::new(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut buffer = [0; BUFFER_BYTES];
            while let Ok(len) = device.recv(&mut buffer) {
                let _ = sender.send((now(), buffer[..len].to_vec()));
            }
        });
        scope.spawn(|| {
            let mut buffer = [0; BUFFER_BYTES];
            while let Ok((len, from)) = socket.recv_from(&mut buffer) {
                if machines.contains(&from) && device.send(&buffer[..len]).is_ok() {
                    received.fetch_add(1, Relaxed);
                }
            }
        });
        // A packet that cannot be sent is lost, as on any network.
        let send = |machine: usize, packet: &[u8]| match machine == options.machine {
            true => drop(device.send(packet)),
            false => drop(socket.send_to(packet, machines[machine])),
        };
        forward(&packets, &mut paths, now, send, &received)
    })
}

fn bind(listed: SocketAddr) -> io::Result<UdpSocket> {
    // A cloud's public address is seldom on any of its interfaces.
    let ip = if listed.ip().is_loopback() { listed.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((ip, listed.port()))?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

fn forward(
    packets: &Receiver<(Instant, Vec<u8>)>,
    paths: &mut Paths,
    now: impl Fn() -> Instant,
    send: impl Fn(usize, &[u8]),
    received: &AtomicU64,
) -> ! {
    let (mut delayed, mut counters) =
        (DelayQueue::<(usize, Vec<u8>)>::default(), Counters::default());
    let mut report_at = now();
    loop {
        while let Some((due, (machine, packet))) = delayed.pop_due(now()) {
            counters.packets += 1;
            counters.late += u64::from(now() - due > LATE);
            counters.to_machines += u64::from(machine != paths.machine);
            send(machine, &packet);
        }
        if report_at <= now() {
            counters.from_machines = received.load(Relaxed);
            counters.origin_peak = paths.origin_egress.iter().map(|it| it.peak).fold(0, usize::max);
            (counters.origin_bytes, counters.site_bytes) = (paths.origin_bytes, paths.site_bytes);
            println!("{}", serde_json::to_string(&counters).expect("counters are plain numbers"));
            report_at += SECOND;
        }
        let next = delayed.next_due().map_or(report_at, |due| report_at.min(due));
        if let Ok((at, packet)) = packets.recv_timeout(clock::until(clock::now() + (next - now())))
            && let Some((due, machine)) = paths.route(at, &packet)
        {
            delayed.push(due, (machine, packet));
        }
    }
}

/// What becomes of the packets that this machine's hosts send.
struct Paths<'w> {
    world: &'w World,
    placement: Vec<usize>,
    machine: usize,
    is_network_real: bool,
    links: Vec<AccessLink>,
    /// When each host is cut off. One that has crashed is too, or its kernel would say goodbye for it.
    outages: Vec<Vec<Range<Instant>>>,
    site_loss: Rng,
    /// What the origin and the standby have each sent.
    origin_egress: [SlidingSecond; 2],
    origin_bytes: usize,
    site_bytes: usize,
}

impl<'w> Paths<'w> {
    fn new(world: &'w World, placement: Vec<usize>, options: &Options) -> Self {
        let mut outages = vec![Vec::<Range<Instant>>::new(); placement.len()];
        for action in actions(world) {
            let outages = &mut outages[action.host.index()];
            match (action.change, outages.last_mut()) {
                (Change::Cut | Change::Crash | Change::CrashOrigin(_), _) => {
                    outages.push(action.at..Instant::NEVER);
                }
                (Change::Restore | Change::Start, Some(last)) => last.end = last.end.min(action.at),
                _ => {}
            }
        }
        Self {
            world,
            placement,
            machine: options.machine,
            is_network_real: options.real_network,
            links: world.hosts().map(|host| AccessLink::new(world, host)).collect(),
            outages,
            site_loss: world.rng(RngStream::Path, HostId(u32::MAX)),
            origin_egress: Default::default(),
            origin_bytes: 0,
            site_bytes: 0,
        }
    }

    /// When a packet is to go on, and to which machine, unless it is lost.
    fn route(&mut self, now: Instant, packet: &[u8]) -> Option<(Instant, usize)> {
        let world = self.world;
        let (source, destination) = addresses(packet)?;
        let [source, destination] = [source, destination].map(ports::as_simulated);
        // Those who share an address cannot reach each other by it.
        if source.ip() == destination.ip() {
            return None;
        }
        let [from, to] = [source, destination].map(|address| world.host_at(address));
        if let Some(nth) = world.origins().position(|origin| from == Some(origin)) {
            self.origin_bytes += packet.len();
            // What an origin sends to the HLS service that it follows is outside its cap.
            if destination.ip() != SITE {
                self.origin_egress[nth].count(now, packet.len());
            }
        } else if source.ip() == SITE {
            self.site_bytes += packet.len();
        }
        let is_cut = |host: &HostId| self.outages[host.index()].iter().any(|it| it.contains(&now));
        if from.iter().chain(&to).any(is_cut) {
            return None;
        }
        if source.ip() == SITE || destination.ip() == SITE {
            let delay = SITE_RTT / 2 + world.host(from.or(to)?).access;
            let is_lost = self.site_loss.chance(world.scenario.network.loss);
            return (!is_lost).then_some((now + delay, self.machine));
        }
        let (from, to) = (from?, to?);
        let machine = self.placement[to.index()];
        let due = if self.is_network_real && machine != self.machine {
            now + world.host(from).access + world.host(to).access
        } else {
            self.links[from.index()].propagate(world, now, destination)?
        };
        Some((due, machine))
    }
}

/// An IP packet's source and destination. Only IPv4 addresses are shared, so only their ports are
/// read. A packet that has no ports may be taken for that of any host at its address.
fn addresses(packet: &[u8]) -> Option<(SocketAddr, SocketAddr)> {
    fn at<const N: usize>(packet: &[u8], offset: usize) -> Option<IpAddr>
    where
        IpAddr: From<[u8; N]>,
    {
        packet.get(offset..)?.first_chunk::<N>().map(|octets| IpAddr::from(*octets))
    }
    let (source, destination) = match packet.first()? >> 4 {
        4 => {
            let header_len = 4 * usize::from(packet[0] & 0xf);
            let port = |offset| packet.get(header_len + offset..)?.first_chunk().copied();
            let [from, to] = [0, 2].map(|offset| port(offset).map_or(0, u16::from_be_bytes));
            ((at::<4>(packet, 12)?, from), (at::<4>(packet, 16)?, to))
        }
        6 => ((at::<16>(packet, 8)?, 0), (at::<16>(packet, 24)?, 0)),
        _ => return None,
    };
    Some((source.into(), destination.into()))
}
