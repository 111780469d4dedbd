//! The internet between network namespaces: uplinks, queues, delay, loss and home routers.
//!
//! Each host's only interface is a device that ends here. Commands come as lines of JSON on standard
//! input, and each gets one line in reply. `web/test/rig/network.js` says what they are for.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mio::{Events, Poll, Token, Waker};
use rand::{Rng, SeedableRng};
use serde::Deserialize;
use serde_json::{Value, json};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};
use tappers::Tun;

use super::{BATCH, DelayQueue, SlidingSecond, create, receive, watch};

/// An uplink's queue holds this much.
const QUEUE: TimeDelta = TimeDelta::millis(200);
/// A data channel's packet that is shorter than this holds only SCTP's own chunks.
const SMALLEST_MESSAGE: usize = 104;
const SMALLEST_VIDEO: usize = 700;
const UDP: u8 = 17;
const COMMANDS: Token = Token(usize::MAX);

#[derive(Deserialize)]
struct Command {
    ip: Ipv4Addr,
    #[serde(flatten)]
    verb: Verb,
    /// That of a host which is to be added.
    #[serde(skip)]
    device: Option<Tun>,
}

impl Command {
    /// Reads one, and does what may block. On the thread that forwards, that would cut off every host meanwhile.
    fn prepare(line: &str) -> Result<Self> {
        let command: Self = serde_json::from_str(line)?;
        let Self { ip, verb: Verb::Add(Link { pid, .. }), .. } = command else {
            return Ok(command);
        };
        let device = create(&format!("host{pid}"))?;
        let steps = format!(
            "ip link set host{pid} netns {pid} name eth0
            echo 'addr add {ip}/16 dev eth0\nlink set eth0 up txqueuelen 5000
            link set lo up\nroute add default dev eth0' | nsenter --net --target {pid} ip -batch -"
        );
        let status = std::process::Command::new("sh").args(["-ec", &steps]).status()?;
        ensure!(status.success(), "{ip} could not be given its interface");
        Ok(Self { device: Some(device), ..command })
    }
}

#[derive(Deserialize)]
#[serde(tag = "verb", rename_all = "lowercase")]
enum Verb {
    Add(Link),
    Read,
    Cut { cut: bool },
    Block { kinds: Vec<String> },
    Record,
    Part { other: Option<Ipv4Addr> },
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Link {
    /// A process in the host's namespace.
    pid: u32,
    kbps: Option<f64>,
    delay_ms: f64,
    loss: f64,
    /// Like a home router, it lets in only replies.
    filters: bool,
    blocks_udp: bool,
}

/// The other end's address, and then our port and its.
type Flow = (Ipv4Addr, u16, u16);

struct Host {
    link: Link,
    device: Tun,
    is_cut: bool,
    parted_from: Option<usize>,
    blocked_kinds: Vec<String>,
    sent_to: HashSet<Flow>,
    /// When its uplink has sent all that is queued.
    free_at: Instant,
    sent: usize,
    last_second: SlidingSecond,
    /// Packets and bytes.
    kinds: BTreeMap<&'static str, (usize, usize)>,
    recording: Option<Vec<Value>>,
}

impl Host {
    /// Counts a packet, and returns when it leaves the uplink, unless the queue is full.
    fn send(
        &mut self,
        now: Instant,
        flow: Flow,
        kind: &'static str,
        len: usize,
    ) -> Option<Instant> {
        self.sent += len;
        self.last_second.count(now, len);
        let (packets, bytes) = self.kinds.entry(kind).or_default();
        (*packets, *bytes) = (*packets + 1, *bytes + len);
        if let Some(recording) = &mut self.recording {
            let (to, own_port, port) = flow;
            let second = (now - Instant::ZERO).as_secs_f64();
            recording.push(json!([second, to, [own_port, port], kind, len]));
        }
        if self.link.filters {
            self.sent_to.insert(flow);
        }
        if self.free_at - now > QUEUE {
            return None;
        }
        let kbps = self.link.kbps.filter(|&it| it > 0.0).unwrap_or(f64::INFINITY);
        self.free_at = self.free_at.max(now) + TimeDelta::millis(8).scaled(len as f64 / kbps);
        Some(self.free_at)
    }
}

/// What a packet is for, as far as its first bytes (RFC 7983) and its size show.
fn kind_of(packet: &[u8]) -> &'static str {
    let is_video = packet.len() >= SMALLEST_VIDEO;
    match packet.get(28..).filter(|_| packet[9] == UDP) {
        None | Some([]) => "tcp",
        Some([0..4, ..]) => "stun",
        Some([20 | 22, ..]) => "handshake",
        Some([128..=255, 200..=206, ..]) => "rtcp",
        Some([128..=255, ..]) if is_video => "video rtp",
        Some([128..=255, ..]) => "small rtp",
        _ if packet.len() < SMALLEST_MESSAGE => "sctp",
        _ if is_video => "video",
        _ => "small",
    }
}

/// A packet's flow as its sender and as its receiver see it, if it is plain IPv4.
fn flows(packet: &[u8]) -> Option<(Flow, Flow)> {
    let header: &[u8; 24] = packet.first_chunk().filter(|it| it[0] == 0x45)?;
    let ip = |at: usize| Ipv4Addr::new(header[at], header[at + 1], header[at + 2], header[at + 3]);
    let [from, to] = [20, 22].map(|at| u16::from_be_bytes([header[at], header[at + 1]]));
    Some(((ip(16), from, to), (ip(12), to, from)))
}

struct Router {
    poll: Poll,
    hosts: Vec<Host>,
    by_ip: HashMap<Ipv4Addr, usize>,
    /// Each with its receiver, and its flow there.
    flights: DelayQueue<(usize, Flow, Vec<u8>)>,
    dice: rand_pcg::Pcg64Mcg,
}

impl Router {
    fn add(&mut self, ip: Ipv4Addr, link: Link, device: Tun) -> Result<()> {
        let device = watch(device, &self.poll, Token(self.hosts.len()))?;
        self.by_ip.insert(ip, self.hosts.len());
        self.hosts.push(Host {
            link,
            device,
            is_cut: false,
            parted_from: None,
            blocked_kinds: Vec::new(),
            sent_to: HashSet::new(),
            free_at: clock::now(),
            sent: 0,
            last_second: SlidingSecond::default(),
            kinds: BTreeMap::new(),
            recording: None,
        });
        Ok(())
    }

    fn index(&self, ip: Ipv4Addr) -> Result<usize> {
        self.by_ip.get(&ip).copied().with_context(|| format!("no host has the address {ip}"))
    }

    fn host(&mut self, ip: Ipv4Addr) -> Result<&mut Host> {
        self.index(ip).map(|index| &mut self.hosts[index])
    }

    fn obey(&mut self, Command { ip, verb, device }: Command) -> Result<Value> {
        match verb {
            Verb::Add(link) => self.add(ip, link, device.expect("it has been prepared"))?,
            Verb::Read => {}
            Verb::Cut { cut } => self.host(ip)?.is_cut = cut,
            Verb::Block { kinds } => self.host(ip)?.blocked_kinds = kinds,
            Verb::Record => return Ok(json!(self.host(ip)?.recording.replace(Vec::new()))),
            Verb::Part { other } => {
                self.host(ip)?.parted_from = other.map(|it| self.index(it)).transpose()?;
            }
        }
        let host = self.host(ip)?;
        Ok(json!({ "sent": host.sent, "peak": host.last_second.peak, "kinds": host.kinds }))
    }

    fn forward(&mut self, from: usize, packet: Vec<u8>) -> Option<()> {
        let ((outward, inward), kind) = (flows(&packet)?, kind_of(&packet));
        let to = *self.by_ip.get(&outward.0)?;
        if self.hosts[from].link.blocks_udp && packet[9] == UDP {
            return None;
        }
        let leaves = self.hosts[from].send(clock::now(), outward, kind, packet.len())?;
        let (sender, receiver) = (&self.hosts[from], &self.hosts[to]);
        let is_cut = sender.is_cut
            || sender.parted_from == Some(to)
            || receiver.parted_from == Some(from)
            || sender.blocked_kinds.iter().any(|it| it == kind);
        if is_cut || self.dice.random::<f64>() < sender.link.loss.min(receiver.link.loss) {
            return None;
        }
        let delay = TimeDelta::millis(1).scaled(sender.link.delay_ms + receiver.link.delay_ms);
        self.flights.push(leaves + delay, (to, inward, packet));
        Some(())
    }

    fn deliver(&mut self) {
        while let Some((_, (to, flow, packet))) = self.flights.pop_due(clock::now()) {
            let host = &self.hosts[to];
            if !host.is_cut && (!host.link.filters || host.sent_to.contains(&flow)) {
                // A packet that cannot be sent is lost, as on any network.
                let _ = host.device.send(&packet);
            }
        }
    }
}

/// Runs until standard input ends.
pub fn run() -> Result<()> {
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), COMMANDS)?);
    let ((sender, commands), readers_waker) = (mpsc::channel(), waker.clone());
    std::thread::spawn(move || {
        for line in std::io::stdin().lines().map_while(Result::ok) {
            let _ = (sender.send(Command::prepare(&line)), readers_waker.wake());
        }
        drop(sender);
        readers_waker.wake()
    });
    let mut router = Router {
        poll,
        hosts: Vec::new(),
        by_ip: HashMap::new(),
        flights: DelayQueue::default(),
        dice: SeedableRng::seed_from_u64(1),
    };
    let (mut events, mut readable) = (Events::with_capacity(256), BTreeSet::new());
    loop {
        let next_due = router.flights.next_due().map(clock::until);
        let wait = if readable.is_empty() { next_due } else { Some(Duration::ZERO) };
        // A signal is the only failure to expect.
        let _ = router.poll.poll(&mut events, wait);
        readable.extend(events.iter().map(|it| it.token()).filter(|&it| it != COMMANDS));
        readable.retain(|&Token(from)| {
            let packets = receive(&router.hosts[from].device);
            let has_more = packets.len() == BATCH;
            for packet in packets {
                router.forward(from, packet);
            }
            has_more
        });
        router.deliver();
        loop {
            match commands.try_recv() {
                Ok(command) => println!("{}", router.obey(command?)?),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
    }
}
