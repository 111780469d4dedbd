//! How much a relay sends to browsers, and on how many cores.
//!
//! Each child has a socket of its own and real DTLS and SRTP. It books four lanes, reports as a
//! browser does, and decrypts every packet, but decodes nothing and pulls nothing.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{fs, thread};

use futures_util::{StreamExt, stream};
use quinn_udp::{RecvMeta, UdpSocketState};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::connection::{Node, NodeConfig, Outbox};
use swarmcast_proto::wire::{Downstream, ReceiverReport, Status, Upstream, Wants};
use swarmcast_proto::{
    ConnectionId, Instant, Lanes, Net, PeerAddress, Role, StreamKey, TimeDelta, UDP_OVERHEAD,
};

use crate::rtp_link::RtpLink;
use crate::server::{self, Server};
use crate::{Fallible, origin, setting};

const LANES_EACH: u32 = 4;
/// Each of a relay's threads may spend an eighth of its time on handshakes.
const CALLS_PER_THREAD_SEC: u32 = 200;
const SETTLING: Duration = Duration::from_secs(4);
const MEASURED: Duration = Duration::from_secs(6);
const REPORT_EVERY: TimeDelta = TimeDelta::millis(600);
/// Every child's socket is read this often. None is waited on, so the relay pays for no wake-up.
const ROUND: TimeDelta = TimeDelta::millis(50);
const CHILDREN_PER_THREAD: u32 = 1_500;
const CALLS_AT_ONCE: usize = 200;
const CALL_TIMEOUT: Duration = Duration::from_millis(1_200);

/// The IP bytes of the packets that children have decrypted.
static RECEIVED: AtomicU64 = AtomicU64::new(0);
/// Reports that were due, and those of them that followed some video.
static REPORTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

pub fn measure() -> Fallible {
    let threads = setting("RELAY_THREADS", 1);
    // With many more, a thread is busy for over three quarters of its time, and cuts its upload.
    let children = setting("RELAY_CHILDREN", 2_700 * threads);
    let gap = Duration::from_secs(1) / (CALLS_PER_THREAD_SEC * threads);
    let folder = tempfile::tempdir()?;
    let (origin, stream) = origin::broadcast(folder.path())?;
    let relay = start_relay(folder.path(), threads)?;
    let parents = find_relays(origin.address, threads as usize)?;
    origin::allow_many_sockets()?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let [bytes, due, fed, cpu_s] = thread::scope(|scope| -> Fallible<_> {
        let flock = |_| {
            let (sender, arrivals) = mpsc::channel();
            scope.spawn(move || run_children(&arrivals));
            sender
        };
        let flocks = Vec::from_iter((0..children.div_ceil(CHILDREN_PER_THREAD)).map(flock));
        let began = tokio::time::Instant::now();
        let call = async |number: u32| {
            tokio::time::sleep_until(began + gap * number).await;
            let parent = parents[number as usize % parents.len()];
            let child = Child::call(number, stream, origin.address, parent);
            if let Ok(Ok(child)) = tokio::time::timeout(CALL_TIMEOUT, child).await {
                let _ = flocks[number as usize % flocks.len()].send(child);
            }
        };
        runtime.block_on(stream::iter(0..children).for_each_concurrent(CALLS_AT_ONCE, &call));
        let read_after = |wait| -> Fallible<_> {
            thread::sleep(wait);
            let counts = [&RECEIVED, &REPORTS[0], &REPORTS[1]];
            let [bytes, due, fed] = counts.map(|it| it.load(Relaxed) as f64);
            Ok([bytes, due, fed, relay.cpu_s()?])
        };
        let (before, after) = (read_after(SETTLING)?, read_after(MEASURED)?);
        Ok(std::array::from_fn(|nth| (after[nth] - before[nth]) / MEASURED.as_secs_f64()))
    })?;
    let [connected, fed] = [due, fed].map(|it| it * REPORT_EVERY.as_secs_f64());
    println!(
        "relay:   {:.2} Gbit/s on {cpu_s:.2} cores, {:.2} for each core, in {:.0} MB; of {children} \
         browsers {connected:.0} connected and {fed:.0} were fed (target: 1.2 for each core)",
        bytes * 8e-9,
        bytes * 8e-9 / cpu_s,
        relay.peak_mb()?,
    );
    Ok(())
}

fn start_relay(folder: &std::path::Path, threads: u32) -> Fallible<Server> {
    let mut ticket = Command::new(server::program());
    ticket.args(["ticket", "--relay", "--data"]).arg(folder.join("data"));
    let link = folder.join("relay-link");
    fs::write(&link, ticket.output()?.stdout)?;
    let arguments = ["relay", &link.to_string_lossy(), "--threads", &threads.to_string()];
    Server::with_cap(&arguments, 3 * threads, &folder.join("relay.log"))
}

/// Each of a relay's threads is named as a relay of its own.
fn find_relays(origin: SocketAddr, count: usize) -> Fallible<Vec<PeerAddress>> {
    let mut found = Vec::new();
    for _ in 0..100 {
        let answer = origin::ask_for_parents(origin)?;
        found.extend(&answer.parents[..answer.relays.into()]);
        found.sort_by_key(|it: &PeerAddress| it.address);
        found.dedup();
        if found.len() == count {
            return Ok(found);
        }
        thread::sleep(Duration::from_millis(200));
    }
    Err(format!("the origin named only {} relays", found.len()).into())
}

/// Until there can be no more `arrivals`. A child whose link fails is dropped.
fn run_children(arrivals: &Receiver<Child>) {
    let (mut children, mut outbox, mut buffer) = (Vec::new(), Outbox::default(), vec![0; 1 << 16]);
    loop {
        let next_round = clock::now() + ROUND;
        let spacing = ROUND / children.len().max(1) as i64;
        let mut turn = clock::now();
        children.retain_mut(|child: &mut Child| {
            // Real children do not all report at the same moment.
            turn += spacing;
            if turn > clock::now() + TimeDelta::millis(2) {
                thread::sleep(clock::until(turn));
            }
            child.poll(&mut outbox, &mut buffer).is_ok()
        });
        thread::sleep(clock::until(next_round));
        match arrivals.try_recv() {
            Err(mpsc::TryRecvError::Disconnected) => return,
            first => children.extend(first.into_iter().chain(arrivals.try_iter())),
        }
    }
}

struct Child {
    socket: UdpSocket,
    state: UdpSocketState,
    link: RtpLink,
    node: Node<Booker>,
}

impl Child {
    async fn call(
        number: u32,
        stream: StreamKey,
        origin: SocketAddr,
        parent: PeerAddress,
    ) -> Fallible<Self> {
        let ip = Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 1).to_bits() + number);
        let link = RtpLink::call(ip, origin, parent.address).await?;
        let socket = UdpSocket::bind((ip, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        let seed = fresh_seed()?;
        let lanes =
            (0..LANES_EACH).map(|nth| 1 << ((u32::from(seed[0]) + nth * 32 / LANES_EACH) % 32));
        let booker = Booker {
            parent,
            lanes: Lanes::from_bits(lanes.sum()),
            conn: None,
            status: None,
            has_video: false,
            next_report: Instant::LONG_AGO,
        };
        let config = NodeConfig { stream, seed, cap: None, max_connections: 1 };
        Ok(Self { socket, state, link, node: Node::new(booker, config, clock::now()) })
    }

    fn poll(&mut self, outbox: &mut Outbox, buffer: &mut [u8]) -> Fallible {
        let Self { socket, state, link, node } = self;
        let (now, parent, mut meta) =
            (clock::now(), node.role().parent.address, [RecvMeta::default()]);
        outbox.clear();
        while state.recv((&*socket).into(), &mut [IoSliceMut::new(buffer)], &mut meta).is_ok() {
            for packet in buffer[..meta[0].len].chunks(meta[0].stride.max(1)) {
                if let Some(mut datagram) = link.receive(now, packet)? {
                    RECEIVED.fetch_add((packet.len() + UDP_OVERHEAD) as u64, Relaxed);
                    node.handle_datagram(now, parent, &mut datagram, outbox);
                }
            }
        }
        link.tick(now)?;
        if link.is_open() && node.next_timer() <= now {
            node.handle_timer(now, outbox);
        }
        outbox.iter().try_for_each(|it| link.send(now, it.datagram))?;
        link.outgoing.drain(..).for_each(|packet| _ = socket.send_to(&packet, parent));
        Ok(())
    }
}

struct Booker {
    parent: PeerAddress,
    lanes: Lanes,
    conn: Option<ConnectionId>,
    /// The relay's latest, once the link is up.
    status: Option<Status>,
    /// Since the last report.
    has_video: bool,
    next_report: Instant,
}

impl Role for Booker {
    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_connected(&mut self, now: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {
        (self.status, self.next_report) = (Some(Status::default()), now);
    }

    fn on_closed(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {
        (self.conn, self.status) = (None, None);
    }

    fn on_message(&mut self, _: Instant, _: ConnectionId, message: &[u8], _: &mut impl Net) {
        // No other message is this long.
        self.has_video |= message.len() > 500;
        self.status = Downstream::parse(message).map(|it| it.status).or(self.status);
    }

    fn on_unconnected(&mut self, _: Instant, _: SocketAddr, _: &[u8], _: &mut impl Net) {}

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        if now < self.next_report {
            return;
        }
        self.next_report = self.next_report.max(now - REPORT_EVERY) + REPORT_EVERY;
        self.conn = self.conn.or_else(|| net.connect(self.parent));
        let Some((conn, Status { epoch, have, .. })) = self.conn.zip(self.status) else { return };
        REPORTS[0].fetch_add(1, Relaxed);
        REPORTS[1].fetch_add(std::mem::take(&mut self.has_video).into(), Relaxed);
        let (lanes, wants) = (self.lanes, Wants { from: have.newest, except: 0 });
        let report = ReceiverReport { epoch, lanes, wants, upload_lanes: 10, ..Default::default() };
        net.send(conn, &Upstream::Report(report).write());
    }

    fn next_timer(&self) -> Instant {
        self.next_report
    }
}
