//! WebRTC between a simulated node and its link, for `transport = "webrtc"`.
//!
//! The signalling is the shipped [`Signalling`]. What lies beneath it is a model, with the sizes
//! that were measured on Chromium; `docs/contributor/browsers.md` says what it leaves out.

mod channel;
mod fragments;
mod ice;
mod lan;
mod spares;
pub mod stand_in;
mod stranger_budget;
mod tracker_links;
mod window;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::connection::Transmit;
use swarmcast_proto::webrtc::{
    Candidate, Description, Signalling, Step, TcpFallback, is_signal, is_tab, may_go_by_http,
};
use swarmcast_proto::{Carrier, Instant, Rate, TimeDelta};

use self::channel::{
    ACK, ASK_ADDRESS, CHECK, Channel, FLIGHT, FRAGMENT, REPEAT, Stage, TELL_ADDRESS,
};
use self::fragments::Message;
use self::ice::{Ice, PathObserver};
use self::lan::Lan;
use self::spares::Spares;
use self::stranger_budget::StrangerBudget;
pub use self::tracker_links::Arrival;
use self::tracker_links::TrackerLinks;
use super::https::Https;
use crate::network::{AccessLink, HostId, HostKind, World};
use crate::scenario::Nat;

const UPKEEP: TimeDelta = TimeDelta::millis(100);
/// As in the page: with no answer from a STUN server by now, a browser offers only its private address.
const GATHERING_TIME: TimeDelta = TimeDelta::secs(1);
/// It then asks a second server too, for this long.
const DOUBT_TIME: TimeDelta = TimeDelta::secs(30);
const MAX_CALLS: (usize, usize) = (96, 30_000);
/// A simulated description says which carrier its maker prefers by its ICE user name.
const USER_NAMES: [(Carrier, &str); 3] =
    [(Carrier::Udp, "host"), (Carrier::Rtp, "srtp"), (Carrier::DataChannel, "sctp")];
/// A browser's acknowledgement in a packet of its own, with its share of framing and of ICE's checks. It is fitted to
/// the 210 to 280 kbit/s that a real tab sends while it keeps up with 2 Mbit/s.
const SCTP_ACK_BYTES: usize = 95;
const STUN_BYTES: usize = 30;
/// A browser repeats its question after ten seconds, and gives up after this many tries, of this size.
const REMINDERS: (usize, usize) = (9, 48);
const FLIGHT_BYTES: usize = 600;
/// The share of its cap that the origin has for HTTPS and STUN until it says otherwise, and that a
/// separate tracker has.
const STRANGER_SHARE: (f64, f64) = (0.55, 0.9);

/// The way out to a host's link.
pub trait Wire {
    /// Sends a datagram with `extra` bytes more. Says when a reply could be back, unless it is lost.
    fn send(&mut self, to: SocketAddr, datagram: &[u8], extra: usize) -> Option<Instant>;

    /// How long packets wait in the uplink's queue at present.
    fn queuing_delay(&self) -> TimeDelta;

    /// Sends a TCP segment likewise, unless the host's cap has no room for it now.
    fn send_segment(&mut self, to: SocketAddr, segment: &[u8], extra: usize) -> bool;

    /// A datagram was too long for one packet.
    fn count_split(&mut self);
}

pub struct Tunnel {
    id: HostId,
    in_tab: bool,
    carrier: Carrier,
    /// The links that have opened and that the node has yet to be told of.
    pub opened: Vec<(SocketAddr, Carrier)>,
    /// See [`Network::sctp_acks`](crate::scenario::Network::sctp_acks).
    sctp_acks: bool,
    /// A native viewer whose UDP is blocked comes to reach servers as a tab does.
    tcp_fallback: Option<TcpFallback>,
    /// A tracker's allowance for HTTPS and STUN.
    stranger_budget: Option<StrangerBudget>,
    tracker_links: TrackerLinks,
    /// The origin, and any standby.
    origins: Vec<SocketAddr>,
    ipv6: Option<SocketAddr>,
    lan: Option<Lan>,
    agent: Agent,
    pub observer: PathObserver,
    signalling: Signalling,
    spares: Spares,
    channels: BTreeMap<SocketAddr, Channel>,
    /// The peers whose packets come from another address than the one that they are known by.
    aliases: BTreeMap<SocketAddr, SocketAddr>,
    /// Acknowledgements that have yet to be charged to the uplink.
    owed_bytes: usize,
    /// Headers and acknowledgements that the node has yet to be told of.
    declared: usize,
    /// Repeated STUN questions that have yet to be, one at each tick.
    reminders: usize,
    calls_made: u64,
    next_tick: Instant,
    /// No channel needs attention before this.
    due: Instant,
}

/// How this host takes part in ICE.
#[derive(Clone, Copy)]
struct Agent {
    /// Its tracker and the next, each by IPv4 and, if this host has that, by IPv6.
    stun_servers: [(SocketAddr, Option<SocketAddr>); 2],
    /// Until then it asks both.
    doubt_ends: Instant,
    /// Every browser repeats its checks, but the repeats change nothing unless the first could have
    /// shown the peer an address that it cannot know otherwise.
    repeats_checks: bool,
}

impl Agent {
    fn ask_address(self, now: Instant, wire: &mut impl Wire) {
        let [first, second] = self.stun_servers;
        let second = (now < self.doubt_ends && second != first).then_some(second);
        let addresses = |(ipv4, ipv6)| [Some(ipv4), ipv6].into_iter().flatten();
        for server in [first].into_iter().chain(second).flat_map(addresses) {
            wire.send(server, &[ASK_ADDRESS], STUN_BYTES);
        }
    }
}

impl Tunnel {
    pub fn new(world: &World, id: HostId, link: &AccessLink, now: Instant) -> Self {
        let (in_tab, ipv6) = (world.is_tab(id), link.local_ipv6());
        let cap = match world.host(id).kind {
            HostKind::Origin => Some(world.scenario.origin.cap.scaled(STRANGER_SHARE.0)),
            HostKind::Tracker => Some(world.host(id).upload.scaled(STRANGER_SHARE.1)),
            HostKind::Viewer { .. } | HostKind::Edge => None,
        };
        let origins: Vec<_> = world.origins().map(|it| world.server_address(it)).collect();
        Self {
            id,
            in_tab,
            carrier: world.carrier(id),
            opened: Vec::new(),
            sctp_acks: world.scenario.network.sctp_acks,
            tcp_fallback: (world.host(id).nat == Nat::NoUdp && !in_tab)
                .then(|| TcpFallback::new(origins.clone())),
            stranger_budget: cap.map(|cap| StrangerBudget::new(cap, now)),
            tracker_links: TrackerLinks::new(cap.is_some()),
            origins: origins.clone(),
            ipv6,
            lan: (world.lan_address(id))
                .map(|_| Lan { public: world.public_address(id), local: link.local() }),
            agent: Agent {
                stun_servers: [stun_server(world, HostId::ORIGIN, ipv6); 2],
                doubt_ends: now,
                repeats_checks: in_tab && world.host(id).nat == Nat::Symmetric,
            },
            observer: PathObserver::new(in_tab.then_some(world.host(id).nat)),
            aliases: BTreeMap::new(),
            signalling: if in_tab {
                Signalling::in_tab(MAX_CALLS.0, now).with_origins(origins)
            } else {
                Signalling::new(MAX_CALLS.1)
            },
            spares: Spares::default(),
            channels: BTreeMap::new(),
            owed_bytes: 0,
            declared: 0,
            reminders: 0,
            calls_made: now.as_micros() as u64,
            next_tick: now,
            due: Instant::NEVER,
        }
    }

    /// Takes in a packet. If it is for the node, says whom the node should take it to be from.
    pub fn receive(
        &mut self,
        now: Instant,
        (real, from_tab): (SocketAddr, bool),
        datagram: &[u8],
        wire: &mut impl Wire,
    ) -> Option<SocketAddr> {
        if Https::owns(datagram) {
            self.tracker_links.receive(now, real, datagram);
            return None;
        }
        let from = match (self.aliases.get(&real), real) {
            (Some(&peer), _) => peer,
            (None, SocketAddr::V4(real)) if from_tab => stand_in::of(real),
            (None, _) => real,
        };
        let is_open = self.signalling.is_open(from);
        let channel = self.channels.get_mut(&from);
        let ack = channel.as_ref().filter(|_| is_open).map_or(0, |it| it.link.ack_bytes);
        let channel = channel.filter(|_| self.sctp_acks);
        match (channel.and_then(|it| Some((it.ice.path(), it.window.as_mut()?))), datagram) {
            (Some((_, window)), &[ACK, high, low]) => {
                window.ack_queue = TimeDelta::millis(u16::from_be_bytes([high, low]).into());
                return None;
            }
            (Some((path, _)), _) if is_open => send_ack(path, wire),
            _ => self.owed_bytes += ack,
        }
        self.declared += ack;
        match *datagram {
            [ASK_ADDRESS] => self.tell_address(now, real, wire),
            [FRAGMENT] => {}
            [TELL_ADDRESS] => {
                self.observer.on_public_address(real);
                if real.is_ipv4() {
                    self.on_address(now);
                }
            }
            [FLIGHT, flight, a, b, c, d] => {
                let id = u32::from_be_bytes([a, b, c, d]);
                let by_id = || self.channels.iter().find(|(_, it)| it.ice.local_id == id);
                let peer = match self.channels.contains_key(&from) {
                    true => from,
                    false => *by_id()?.0,
                };
                if peer != from {
                    self.aliases.insert(real, peer);
                }
                self.on_flight(now, peer, real, flight, wire);
            }
            _ if is_signal(datagram) => self.signalling.on_signal(now, from, datagram, |_| true),
            _ if is_open || !(from_tab || self.in_tab) => {
                self.signalling.on_datagram(now, from, datagram);
                return Some(from);
            }
            _ => {}
        }
        None
    }

    /// The next news for the node that has come by HTTPS.
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Arrival> {
        loop {
            match self.tracker_links.poll(now)? {
                Arrival::Datagram(from, signal) if is_signal(&signal) => {
                    self.signalling.on_signal(now, from, &signal, |_| true)
                }
                arrival => {
                    self.tcp_fallback.as_mut().map(TcpFallback::give_up_on_udp);
                    return Some(arrival);
                }
            }
        }
    }

    /// Sends one of the node's datagrams, which one from `cause` may have led to.
    pub fn send(
        &mut self,
        now: Instant,
        Transmit { to, datagram, omitted }: Transmit<'_>,
        cause: Option<SocketAddr>,
        wire: &mut impl Wire,
    ) {
        let real = stand_in::real(to);
        if let Some(fallback) = &mut self.tcp_fallback
            && (self.origins.contains(&to) || self.agent.stun_servers[0].0 == to)
            && may_go_by_http(datagram)
            && fallback.on_send(now, to)
        {
            self.tracker_links.send(now, to, datagram);
        } else if !self.in_tab && !is_tab(to) {
            wire.send(real, datagram, omitted);
        } else if self.tracker_links.is_open(to) && may_go_by_http(datagram) {
            self.tracker_links.send(now, to, datagram);
        } else if let Some(channel) =
            self.channels.get_mut(&to).filter(|it| it.stage == Stage::Open)
            && self.signalling.takes_channel(now, to, datagram, cause)
        {
            let extra = omitted + channel.link.framing;
            self.declared += channel.link.framing;
            let len = datagram.len() + omitted;
            let is_split =
                self.in_tab && channel.carrier == Carrier::DataChannel && fragments::is_split(len);
            if let Some(window) = &mut channel.window {
                window.push(now, len, Message { datagram: datagram.to_vec(), extra, is_split });
            } else {
                let extra = extra + std::mem::take(&mut self.owed_bytes);
                fragments::send(wire, channel.ice.path(), datagram, extra, is_split);
            }
            pump(now, channel, &mut self.owed_bytes, wire);
            self.due = self.due.min(channel.next_timer());
        } else if !may_go_by_http(datagram) {
            self.signalling.connect(now, to, datagram, cause);
        } else if !self.in_tab || (!is_tab(to) && real.port() == self.origins[0].port()) {
            self.tracker_links.send(now, to, datagram);
        }
    }

    /// What a page would charge its node for since the last call. It cannot see what the browser
    /// really sends, as a native driver can.
    pub fn take_declared(&mut self) -> Option<usize> {
        self.in_tab.then(|| std::mem::take(&mut self.declared))
    }

    /// Does what is due, and says when to call it next. Call it after the other two as well.
    pub fn settle(&mut self, now: Instant, wire: &mut impl Wire) -> Instant {
        if now >= self.next_tick {
            self.next_tick = now + UPKEEP;
            self.signalling.tick(now);
            self.give_up_gathering(now);
            self.tracker_links.tick(now);
            if let Some(tracker) = self.tcp_fallback.as_mut().and_then(|it| it.poll_open(now)) {
                self.tracker_links.send(now, tracker, &[]);
            }
            self.owed_bytes += self.reminders.min(1) * REMINDERS.1;
            self.reminders = self.reminders.saturating_sub(1);
        }
        while let Some(step) = self.signalling.poll() {
            self.take_step(now, step, wire);
        }
        while self.spares.poll_request(now) {
            self.agent.ask_address(now, wire);
        }
        if now >= self.due {
            for channel in self.channels.values_mut() {
                if now >= channel.repeat_at {
                    speak(now, channel, channel.stage, self.agent, wire);
                }
                pump(now, channel, &mut self.owed_bytes, wire);
            }
            self.due =
                self.channels.values().map(Channel::next_timer).fold(Instant::NEVER, Instant::min);
        }
        let budget = &mut self.stranger_budget;
        self.due.min(self.spares.next_timer()).min(self.tracker_links.https.flush(
            now,
            |to, segment, extra| {
                let ip_len = Transmit { to, datagram: segment, omitted: extra }.ip_len();
                budget.as_mut().is_none_or(|it| it.take_for_tcp(now, ip_len))
                    && wire.send_segment(to, segment, extra)
            },
        ))
    }

    fn take_step(&mut self, now: Instant, step: Step, wire: &mut impl Wire) {
        let mdns = self.lan.filter(|_| self.in_tab);
        let (peer, stage) = match step {
            Step::Connect(peer, offer) => {
                let mut channel = Channel::new(now, peer, offer.is_none());
                if let Some(offer) = offer {
                    channel.ice.on_remote_description(&offer, mdns);
                    channel.negotiate(self.carrier, carrier_of(&offer));
                }
                self.channels.insert(peer, channel);
                if !self.in_tab || self.origins.contains(&peer) || self.spares.take() {
                    self.describe(now, peer);
                    (peer, Stage::Described)
                } else {
                    (peer, Stage::Gathering)
                }
            }
            Step::AddSpare => return self.spares.add(now),
            Step::DropSpare => {
                self.spares.take();
                return;
            }
            Step::Answered(peer, answer) => {
                if let Some(channel) = self.channels.get_mut(&peer) {
                    channel.ice.on_answer(now, &answer, mdns);
                    channel.negotiate(self.carrier, carrier_of(&answer));
                }
                (peer, Stage::Calling(0))
            }
            Step::HangUp(peer) => {
                self.aliases.retain(|_, known_as| *known_as != peer);
                let closed = self.channels.remove(&peer);
                return closed.iter().for_each(|it| self.observer.on_closed(now, &it.ice));
            }
            Step::Send(to, datagram) | Step::Relay(to, datagram) => {
                return self.send(now, Transmit::new(to, &datagram), None, wire);
            }
        };
        if let Some(channel) = self.channels.get_mut(&peer) {
            speak(now, channel, stage, self.agent, wire);
            self.due = self.due.min(channel.next_timer());
        }
    }

    /// Opens a tab's WebSocket before there is anything to send.
    pub fn open_socket(&mut self, now: Instant, tracker: SocketAddr) {
        self.tracker_links.open(now, tracker);
    }

    /// Has a tab ask the first of these `servers` for its addresses, and the second if that fails.
    pub fn use_stun(&mut self, servers: [SocketAddr; 2], world: &World) {
        for (known, address) in self.agent.stun_servers.iter_mut().zip(servers) {
            if known.0 != address {
                let mut all = world.origins().chain(world.trackers());
                let id = all.find(|&it| world.server_address(it) == address);
                *known = id.map_or((address, None), |it| stun_server(world, it, self.ipv6));
            }
        }
    }

    pub fn https(&self) -> &Https {
        &self.tracker_links.https
    }

    pub fn set_stranger_budget(&mut self, rate: Rate) {
        self.stranger_budget.iter_mut().for_each(|budget| budget.set_rate(rate));
    }

    fn tell_address(&mut self, now: Instant, to: SocketAddr, wire: &mut impl Wire) {
        if self.stranger_budget.as_mut().is_some_and(|it| it.take_for_stun(now, 2 * STUN_BYTES)) {
            wire.send(to, &[TELL_ADDRESS], STUN_BYTES);
        }
    }

    /// Each connection has a socket of its own, and so needs an answer of its own.
    fn on_address(&mut self, now: Instant) {
        let waiting = self.channels.iter_mut().filter(|(_, it)| it.stage == Stage::Gathering);
        if let Some((&peer, _)) = waiting.min_by_key(|(_, it)| it.repeat_at) {
            self.end_gathering(now, peer);
        } else if self.spares.on_address() {
            self.reminders += REMINDERS.0;
        }
    }

    /// Only a browser on a LAN has anything to offer without its public address.
    fn give_up_gathering(&mut self, now: Instant) {
        let is_overdue = |channel: &Channel| {
            channel.stage == Stage::Gathering && now - channel.began >= GATHERING_TIME
        };
        if self.channels.values().any(is_overdue) {
            self.agent.doubt_ends = now + DOUBT_TIME;
        }
        while self.lan.is_some()
            && let Some((&peer, _)) = self.channels.iter().find(|(_, channel)| is_overdue(channel))
        {
            self.end_gathering(now, peer);
        }
    }

    fn end_gathering(&mut self, now: Instant, peer: SocketAddr) {
        let Some(channel) = self.channels.get_mut(&peer) else { return };
        channel.enter(now, Stage::Described);
        self.reminders += REMINDERS.0;
        // So that the next `settle` opens our NAT to the peer.
        (channel.repeat_at, self.due) = (now, now);
        self.describe(now, peer);
    }

    /// Describes our end, at the length that a real description has.
    fn describe(&mut self, now: Instant, peer: SocketAddr) {
        self.calls_made += 1;
        let unresolvable = |len| Candidate { host: "0".repeat(len), port: 1 };
        let mut candidates = match self.in_tab {
            true => vec![
                self.lan.map_or_else(|| unresolvable(42), Lan::named_candidate),
                unresolvable(13),
            ],
            false => self.lan.and_then(|lan| lan.candidate_for(peer)).into_iter().collect(),
        };
        candidates
            .extend(self.ipv6.filter(|_| self.stranger_budget.is_none()).map(Candidate::from));
        let ours = Description {
            ufrag: USER_NAMES.iter().find(|it| it.0 == self.carrier).expect("all are").1.into(),
            password: format!("{:08x}{:016x}", self.id.0, self.calls_made),
            fingerprint: [0; 32],
            candidates,
        };
        self.channels.entry(peer).and_modify(|it| it.ice.local_id = Ice::id_of(&ours));
        self.signalling.on_described(now, peer, ours);
    }

    fn on_flight(
        &mut self,
        now: Instant,
        peer: SocketAddr,
        source: SocketAddr,
        flight: u8,
        wire: &mut impl Wire,
    ) {
        let Some(channel) = self.channels.get_mut(&peer) else { return };
        let stage = channel.stage;
        if flight == CHECK && is_tab(peer) && channel.is_caller && stage == Stage::Described {
            self.observer.on_early_check(source);
        }
        // A native node's packet of this kind only opens its NAT: it is no check.
        if flight == CHECK && is_tab(peer) && channel.ice.add_candidate(source) {
            if stage == Stage::Calling(0) {
                send_flight(channel, source, 0, wire);
            }
        } else if let Some(reply) = channel.on_flight(now, flight) {
            channel.ice.select(source);
            send_flight(channel, source, reply, wire);
        }
        self.due = self.due.min(channel.next_timer());
        if channel.stage == Stage::Open && !self.signalling.is_open(peer) {
            self.signalling.on_open(now, peer);
            self.opened.extend(self.in_tab.then_some((peer, channel.carrier)));
            if !self.origins.contains(&peer) {
                self.observer.on_open(source);
            }
        }
    }
}

fn stun_server(
    world: &World,
    id: HostId,
    own_ipv6: Option<SocketAddr>,
) -> (SocketAddr, Option<SocketAddr>) {
    (world.server_address(id), own_ipv6.map(|_| world.server_address_ipv6(id)))
}

pub fn is_stun(datagram: &[u8]) -> bool {
    matches!(datagram, [ASK_ADDRESS | TELL_ADDRESS])
}

fn carrier_of(description: &Description) -> Carrier {
    let named = USER_NAMES.iter().find(|(_, name)| *name == description.ufrag);
    named.map_or(Carrier::DataChannel, |&(carrier, _)| carrier)
}

/// Enters a stage of the handshake, or repeats it.
fn speak(now: Instant, channel: &mut Channel, stage: Stage, agent: Agent, wire: &mut impl Wire) {
    channel.enter(now, stage);
    let flight = match stage {
        Stage::Gathering => return agent.ask_address(now, wire),
        Stage::Calling(flight) => flight,
        Stage::Described if !channel.is_caller => CHECK,
        Stage::Described | Stage::Open => return,
    };
    channel.ice.candidates().iter().for_each(|&to| send_flight(channel, to, flight, wire));
    if flight == CHECK && agent.repeats_checks && !channel.ice.is_selected() {
        channel.repeat_at = now + REPEAT;
    }
}

fn send_flight(channel: &Channel, to: SocketAddr, flight: u8, wire: &mut impl Wire) {
    let id = channel.ice.remote_id.to_be_bytes();
    let extra = if flight == CHECK { STUN_BYTES } else { FLIGHT_BYTES } - id.len();
    wire.send(to, &[FLIGHT, flight, id[0], id[1], id[2], id[3]], extra);
}

fn send_ack(to: SocketAddr, wire: &mut impl Wire) {
    let [high, low] = (wire.queuing_delay().as_millis() as u16).to_be_bytes();
    let datagram = &[ACK, high, low];
    wire.send(to, datagram, SCTP_ACK_BYTES - Transmit::new(to, datagram).ip_len());
}

fn pump(now: Instant, channel: &mut Channel, owed: &mut usize, wire: &mut impl Wire) {
    let to = channel.ice.path();
    if let Some(window) = &mut channel.window {
        window.pump(now, |Message { datagram, extra, is_split }| {
            fragments::send(wire, to, &datagram, extra + std::mem::take(owed), is_split)
        });
    }
}
