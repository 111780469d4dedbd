//! A socket that reaches browser tabs as well as UDP ports.
//!
//! STUN, DTLS, RTP and the protocol's own datagrams share one port, and their first bytes tell them
//! apart. What arrives from a tab, by channel or by HTTP, seems to come from its stand-in address.

mod channel;
mod channels;
mod first_byte;
mod offer_cookies;
mod recent_peers;
mod sctp;
mod send_queue;
mod shared_port;
mod signal_quota;
mod signing_key;
mod srtp;
mod stun;
mod stun_server;
mod stun_strangers;
mod stun_thread;
#[cfg(test)]
mod tests;
mod unproven;
mod unused;
mod usage;

use std::borrow::Cow;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use swarmcast_proto::connection::{Transmit, is_message, unconnected_payload};
use swarmcast_proto::webrtc::{
    Description, LanPolicy, Prepaid, SignalKind, Signalling, Step, hide_private_candidates,
    is_signal, is_tab, may_go_by_http,
};
use swarmcast_proto::wire::{StandingCard, TrackerMessage};
use swarmcast_proto::{Instant, IpPrefix, Preparer, Rate, TimeDelta};

use self::channels::{Call, Channels};
use self::first_byte::{DTLS, OURS, RTP, STUN};
use self::offer_cookies::{OfferCookies, Verdict};
use self::recent_peers::RecentPeers;
use self::send_queue::SendQueue;
pub use self::signal_quota::SignalQuota;
use self::stun::Binding;
use self::stun_server::StunServer;
use self::stun_thread::StunThread;
use crate::egress::{Account, Class};
use crate::{Admission, Egress, Socket, StreamTag, Udp, clock};

/// Nobody honest sends more than fits an Ethernet frame. Longer datagrams reach no parser.
const MAX_DATAGRAM_BYTES: usize = 1_500;
/// How often channels' timers are looked at.
const TICK: TimeDelta = TimeDelta::millis(25);
/// With hundreds of channels that would be more work than their packets, so each adds this to the wait...
const TICK_PER_CHANNEL: TimeDelta = TimeDelta::micros(100);
/// ...up to half of a handshake's first timeout.
const LONGEST_TICK: TimeDelta = TimeDelta::millis(100);

/// The requests and WebSockets by which tabs reach a server, apart from their data channels.
pub trait TabSockets: Send {
    /// A batch of what tabs have sent, small enough that UDP need not wait long for its turn.
    fn take_incoming(&self) -> Vec<(SocketAddr, Vec<u8>)>;

    /// All that the node had to say to that batch has been [sent](Self::send).
    fn on_turn_ended(&self) {}

    /// How soon that must be called again, if they will not wake the driver for it.
    fn longest_wait(&self) -> Duration {
        Duration::MAX
    }

    /// Sockets that open from now on show this what they receive.
    fn set_preparer(&self, _preparer: Option<Preparer>) {}

    /// Where this tab's socket comes from, if it has one.
    fn caller(&self, tab: SocketAddr) -> Option<IpAddr>;

    /// What `action` makes of the quota of this tab's socket, if it has one.
    fn with_quota(
        &self,
        tab: SocketAddr,
        action: &dyn Fn(&mut SignalQuota) -> bool,
    ) -> Option<bool>;

    /// Queues a datagram for a tab, if there is room. Returns whether the tab can be reached so. One
    /// that `has_channel` can only while it is waiting.
    fn send(&self, tab: SocketAddr, datagram: &[u8], has_channel: bool) -> bool;
}

/// A socket, with data channels on the same port and, for a tracker, a gateway beside it.
pub struct WebRtc<S = Udp> {
    socket: S,
    queue: SendQueue,
    channels: Channels,
    signalling: Signalling,
    /// What only an origin or a tracker has.
    gateway: Option<(Box<dyn TabSockets>, StunServer)>,
    stun_threads: Vec<StunThread>,
    recent_peers: RecentPeers,
    offer_cookies: OfferCookies,
    /// The tabs that the node is about to connect to, each with whoever named it.
    introductions: Vec<(SocketAddr, SocketAddr)>,
    located_tabs: Vec<(SocketAddr, IpAddr)>,
    /// A viewer's private address, and who may be told it.
    lan: Option<(SocketAddr, LanPolicy)>,
    tag: Option<StreamTag>,
    /// If it shares its port.
    usage: Option<usage::Usage>,
    /// IP bytes that the node knows of.
    counted: u64,
    prepaid: Prepaid,
    /// Those of them that have really been sent.
    sent: u64,
    next_tick: Instant,
}

fn is_introduction(datagram: &[u8]) -> bool {
    unconnected_payload(datagram).and_then(TrackerMessage::introduced_peer).is_some()
}

impl WebRtc {
    /// Gives the STUN server of a node that [accepts tabs](Self::accept_tabs) a socket and a thread
    /// for each core. Where the system does not allow that, it stays on the node's.
    pub fn answer_stun_apart(&mut self, admission: Admission) -> io::Result<()> {
        let Some((_, server)) = &self.gateway else { return Ok(()) };
        let count = crate::tcp::thread_count(self.egress());
        for socket in self.socket.split_off_stun(count)? {
            let server = server.sibling(count);
            self.stun_threads.push(StunThread::start(socket, server, admission.clone(), count)?);
        }
        Ok(())
    }
}

impl<S: Socket> WebRtc<S> {
    /// Keeps up to `max_channels`, and everything that it sends within `cap`.
    pub fn new(socket: S, max_channels: usize, cap: Option<Rate>) -> io::Result<Self> {
        Ok(Self {
            socket,
            queue: SendQueue::new(Egress::new(cap)),
            channels: Channels::new(max_channels)?,
            signalling: Signalling::new(max_channels),
            gateway: None,
            stun_threads: Vec::new(),
            recent_peers: RecentPeers::default(),
            offer_cookies: OfferCookies::new()?,
            introductions: Vec::new(),
            located_tabs: Vec::new(),
            lan: None,
            tag: None,
            usage: None,
            counted: 0,
            prepaid: Prepaid::default(),
            sent: 0,
            next_tick: Instant::ZERO,
        })
    }

    /// The cap, for whatever else sends on the node's behalf.
    pub fn egress(&self) -> &Egress {
        &self.queue.egress
    }

    /// Has all that it sends say which stream it is for, as a port with several needs.
    pub fn set_tag(&mut self, tag: Option<StreamTag>) {
        self.tag = tag;
        self.channels.identity.ufrag_prefix = tag.map(StreamTag::ufrag_prefix).unwrap_or_default();
    }

    /// Sends one of the protocol's own datagrams by UDP.
    fn send_tagged(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) {
        let tagged = self.tag.and_then(|tag| tag.wrap(datagram));
        self.queue.send(now, to, tagged.as_deref().unwrap_or(datagram));
    }

    /// Replaces the cap that it was made with.
    pub fn set_cap(&mut self, cap: Rate) {
        self.queue.egress.set_cap(cap);
        self.gateway.iter().for_each(|(_, stun)| stun.set_cap(cap));
    }

    /// Offers tabs these addresses, besides the one that they know this node by.
    pub fn set_candidates(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        self.channels.identity.candidates = addresses.into_iter().map(Into::into).collect();
    }

    /// Also offers this `private` address, to those tabs that the `policy` takes for neighbours.
    /// Many NATs do not hairpin, so a tab on the same LAN may have no other way here.
    pub fn set_lan(&mut self, private: SocketAddr, policy: LanPolicy) {
        self.lan = Some((private, policy));
    }

    fn add_private_candidate(&self, tab: SocketAddr, ours: &mut Description) {
        if let Some(((private, policy), via)) = self.lan.as_ref().zip(self.signalling.via(tab))
            && policy.is_neighbour(tab, via)
        {
            ours.candidates.insert(0, (*private).into());
        }
    }

    /// Whether any browser is connected, or connecting.
    pub fn has_channels(&self) -> bool {
        !self.channels.is_empty()
    }

    /// Lets tabs make first contact here, by these `sockets` and by STUN.
    pub fn accept_tabs(&mut self, sockets: impl TabSockets + 'static) {
        self.gateway = Some((Box::new(sockets), StunServer::new(self.queue.egress.clone())));
    }

    /// The socket beneath.
    pub fn beneath(&mut self) -> &mut S {
        &mut self.socket
    }

    fn on_stun(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) {
        let Some(request) = Binding::parse(datagram) else { return };
        if let Some(ufrag) = request.ufrag() {
            if let Some(call) = self.channels.new_call(ufrag, &request) {
                self.take_call(now, call, call.tab);
            }
            self.channels.on_check(now, from, (&request, datagram.len()), &mut self.queue);
            if self.channels.has_path(from) {
                self.socket.claim_path(from);
            }
        } else if let Some((_, stun_server)) = &mut self.gateway
            && let Some(reply) = stun_server.reply(now, from, datagram, || true)
        {
            self.socket.send([Transmit::new(from, &reply)].into_iter());
        }
    }

    /// A tracker has told us to open our NAT to a tab that it has dealt our card to.
    fn on_introduction(
        &mut self,
        now: Instant,
        tracker: SocketAddr,
        datagram: &[u8],
    ) -> Option<()> {
        let message = TrackerMessage::parse(unconnected_payload(datagram)?)?;
        let TrackerMessage::Introduction(it) = message else { return None };
        let proof = self.channels.identity.standing.proof(it.peer, it.card);
        let is_true = is_tab(it.peer) && it.proof == proof;
        (is_true && self.take_call(now, Call { tab: it.peer, card: it.card }, tracker))
            .then(|| Channels::punch(now, &it.theirs, &mut self.queue))
    }

    /// Makes the channel for a `call` to our standing card, if it is new and there is room.
    fn take_call(&mut self, now: Instant, call: Call, via: SocketAddr) -> bool {
        let is_taken = self.signalling.on_introduction(now, call.tab, via, call.card.into());
        // Any channel that it replaces must go first.
        self.take_steps(now, None);
        if is_taken && self.channels.add(call.tab, Some(call.card), &mut self.signalling).is_err() {
            self.signalling.hang_up(call.tab);
        }
        is_taken
    }

    /// The signal to act on in a `datagram` that has come by UDP, if there is one.
    fn on_udp_signal(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Option<Vec<u8>> {
        match self.offer_cookies.on_receive(now, from, datagram) {
            Verdict::Accept(signal) => return Some(signal),
            Verdict::Challenge(reply) => self.queue.send_control(now, from, &reply),
            Verdict::Repeat(offer) => self.send_tagged(now, from, &offer),
            Verdict::Ignore => {}
        }
        None
    }

    /// What to pass on in place of `signal`, between these `ends`. Only a tracker is trusted with
    /// private addresses, and only it knows where a tab really is.
    fn vet_relayed(&self, ends: [SocketAddr; 2], signal: Vec<u8>) -> Option<Vec<u8>> {
        if self.gateway.is_none() {
            return Some(signal);
        }
        let [from, to] =
            ends.map(|end| if is_tab(end) { self.locate(end) } else { Some(end.ip()) });
        // A tab that has neither a socket nor a channel has gone.
        Some(hide_private_candidates(signal, [from?, to?]))
    }

    /// Sends a tracker's `introduction` of the first of these `ends` to the second. A tab that has
    /// gone would leave the other to take its silence for a fault of its own NAT.
    fn send_introduction(&mut self, now: Instant, ends: [SocketAddr; 2], introduction: &[u8]) {
        let [peer, to] = ends;
        let vetted = match IpPrefix::of(peer) == IpPrefix::of(to) {
            true => self.vet_relayed(ends, introduction.to_vec()).map(Cow::Owned),
            false => (!is_tab(peer) || self.locate(peer).is_some()).then_some(introduction.into()),
        };
        // A channel mends no losses, and nobody asks for another.
        if let Some(vetted) = vetted
            && self.route(now, to, &vetted)
        {
            self.route(now, to, &vetted);
        }
    }

    /// Where a `tab` really is, if we are a tracker.
    fn locate(&self, tab: SocketAddr) -> Option<IpAddr> {
        self.gateway.as_ref()?.0.caller(tab).or_else(|| Some(self.channels.path(tab)?.ip()))
    }

    /// Sends by whichever way reaches `to`. A tab that has a WebSocket may have lost its channel.
    /// Returns whether that was an open channel.
    fn route(&mut self, now: Instant, to: SocketAddr, datagram: &[u8]) -> bool {
        if !is_tab(to) {
            let with_cookie = self.offer_cookies.on_send(now, to, datagram);
            self.send_tagged(now, to, with_cookie.as_deref().unwrap_or(datagram));
            return false;
        }
        let is_open = self.signalling.takes_channel(now, to, datagram, None);
        let sockets = self.gateway.as_ref().filter(|_| may_go_by_http(datagram));
        if sockets.is_some_and(|(sockets, _)| sockets.send(to, datagram, is_open)) {
            return false;
        }
        if is_open {
            self.channels.send(now, to, datagram, &mut self.queue);
        } else {
            let cause = self.introductions.iter().find(|(tab, _)| *tab == to).map(|it| it.1);
            self.signalling.connect(now, to, datagram, cause);
        }
        is_open
    }

    fn admit_signal(
        &mut self,
        now: Instant,
        from: SocketAddr,
        to: SocketAddr,
        signal: &[u8],
    ) -> bool {
        if let Some((sockets, _)) = &self.gateway {
            let kind = SignalKind::of(signal);
            sockets.with_quota(from, &|quota| {
                quota.on_sent(kind);
                true
            });
            // What goes by WebSocket is paid for when it is written, by whoever receives it.
            let admit = |quota: &mut SignalQuota| from == to || quota.admit(now, from, kind);
            if let Some(is_admitted) = sockets.with_quota(to, &admit) {
                return is_admitted;
            }
        }
        let bytes = Transmit::new(to, signal).ip_len();
        let class = if is_tab(from) { Class::Signalling } else { Class::Channel };
        self.queue.admit(now, Account::new(class, from), bytes)
    }

    /// Does what signalling asks. What it sends because of a `stranger` counts against their share.
    fn take_steps(&mut self, now: Instant, stranger: Option<SocketAddr>) {
        while let Some(step) = self.signalling.poll() {
            match step {
                Step::Connect(tab, offer) => {
                    match self.channels.add(tab, None, &mut self.signalling) {
                        Ok(mut ours) => {
                            self.add_private_candidate(tab, &mut ours);
                            offer.inspect(|theirs| Channels::punch(now, theirs, &mut self.queue));
                            self.signalling.on_described(now, tab, ours);
                        }
                        Err(_) => self.signalling.hang_up(tab),
                    }
                }
                Step::Answered(_, theirs) => Channels::punch(now, &theirs, &mut self.queue),
                Step::HangUp(tab) => self.channels.remove(now, tab, &mut self.queue),
                Step::Relay(to, _) if !is_tab(to) && !self.recent_peers.contains(to) => {}
                Step::Relay(to, signal) => {
                    if let Some(signal) = stranger.and_then(|it| self.vet_relayed([it, to], signal))
                    {
                        self.send_signal(now, stranger, to, &signal);
                    }
                }
                Step::Send(to, datagram) => self.send_signal(now, stranger, to, &datagram),
            }
        }
    }

    fn send_signal(
        &mut self,
        now: Instant,
        stranger: Option<SocketAddr>,
        to: SocketAddr,
        datagram: &[u8],
    ) {
        if stranger.is_none_or(|from| self.admit_signal(now, from, to, datagram)) {
            self.route(now, to, datagram);
        }
    }
}

impl<S: Socket> Socket for WebRtc<S> {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let tick = if self.channels.is_empty() { Instant::NEVER } else { self.next_tick };
        let sockets = self.gateway.as_ref().map_or(Duration::MAX, |it| it.0.longest_wait());
        self.socket.wait(timeout.min(clock::until(tick)).min(sockets))
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        let (mut calls, counts_calls) = (0, self.usage.is_some());
        let mut deliver = |from, datagram: &mut [u8]| {
            calls += u32::from(counts_calls && usage::is_call(datagram));
            deliver(from, datagram);
        };
        let mut foreign = Vec::new();
        self.socket.receive(|from, datagram| {
            let datagram = StreamTag::strip(datagram);
            match datagram.first() {
                _ if is_tab(from) || datagram.len() > MAX_DATAGRAM_BYTES => {}
                Some(first) if OURS.contains(first) && !is_introduction(datagram) => {
                    deliver(from, datagram)
                }
                _ => foreign.push((from, datagram.to_vec())),
            }
        })?;
        let now = clock::now();
        let mut arrivals = self.gateway.as_ref().map_or_else(Vec::new, |it| it.0.take_incoming());
        for (from, datagram) in foreign {
            match datagram.first() {
                Some(first) if STUN.contains(first) => self.on_stun(now, from, &datagram),
                Some(first) if DTLS.contains(first) || RTP.contains(first) => {
                    let parts = (&mut self.signalling, &mut self.queue);
                    self.channels.on_record(now, from, &datagram, parts, &mut arrivals);
                }
                _ if is_introduction(&datagram) => _ = self.on_introduction(now, from, &datagram),
                _ if is_signal(&datagram) && self.recent_peers.contains(from) => {
                    arrivals.extend(self.on_udp_signal(now, from, &datagram).map(|it| (from, it)));
                }
                _ => {}
            }
        }
        self.take_steps(now, None);
        self.located_tabs.clear();
        for (from, mut datagram) in arrivals {
            if is_signal(&datagram) {
                // The origin is called directly, so nobody can take a tab's place there.
                let direct_only = self.gateway.is_some();
                let welcome = |peer| is_tab(peer) && (peer == from || !direct_only);
                self.signalling.on_signal(now, from, &datagram, welcome);
                self.take_steps(now, Some(from));
            } else {
                let ip = unconnected_payload(&datagram).and_then(|_| self.locate(from));
                self.located_tabs.extend(ip.map(|ip| (from, ip)));
                deliver(from, &mut datagram);
            }
        }
        self.usage.iter_mut().for_each(|it| it.calls = it.calls.saturating_add(calls));
        Ok(())
    }

    fn located_tabs(&self) -> &[(SocketAddr, IpAddr)] {
        &self.located_tabs
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        let (now, mut tracker_bytes) = (clock::now(), 0);
        let (mut run, mut is_run_by_channel) = (None, false);
        for transmit in datagrams {
            // Neighbours send short messages often, so the long ones need not pay for this.
            if transmit.datagram.len() < 1_000 && !is_tab(transmit.to) {
                self.recent_peers.on_send(now, transmit.to, transmit.datagram);
            }
            // The copy to the other origin has a share of its own, and takes nothing from strangers'.
            let payload = unconnected_payload(transmit.datagram);
            if !is_tab(transmit.to) && payload.is_some_and(|it| !TrackerMessage::is_copy(it)) {
                tracker_bytes += transmit.ip_len();
            }
            match payload.is_some() && is_tab(transmit.to) {
                true => self.prepaid.add(transmit.ip_len()),
                false => self.counted += transmit.ip_len() as u64,
            }
            let Transmit { to, datagram, .. } = transmit;
            if let Some(peer) = payload.and_then(TrackerMessage::introduced_peer) {
                self.send_introduction(now, [peer, to], datagram);
                continue;
            }
            // Signalling has nothing new to say of the rest of a run.
            if is_message(datagram) && run.replace(to) == Some(to) && is_run_by_channel {
                self.channels.send(now, to, datagram, &mut self.queue);
            } else {
                is_run_by_channel = self.route(now, to, datagram) && is_message(datagram);
            }
            if self.queue.is_full() {
                self.queue.flush(now, &mut self.socket);
            }
        }
        if tracker_bytes > 0 {
            self.queue.egress.note_tracker_reply(now, tracker_bytes);
        }
        self.introductions.clear();
        if now >= self.next_tick {
            let wait = TICK_PER_CHANNEL * self.channels.len() as i64;
            self.next_tick = now + wait.clamp(TICK, LONGEST_TICK);
            self.channels.tick(now, &mut self.signalling, &mut self.queue);
            self.signalling.tick(now);
        }
        self.take_steps(now, None);
        self.queue.flush(now, &mut self.socket);
        self.gateway.iter().for_each(|(sockets, _)| sockets.on_turn_ended());
    }

    fn set_preparer(&mut self, preparer: Option<Preparer>) {
        if let Some((sockets, _)) = &self.gateway {
            sockets.set_preparer(preparer);
        }
    }

    fn standing_card(&self) -> Option<StandingCard> {
        // Checks for a port that streams share must bear the stream's tag.
        (self.channels.are_allowed && self.usage.is_none())
            .then_some(self.channels.identity.standing)
    }

    fn introduce(&mut self, tab: SocketAddr, by: SocketAddr) {
        self.introductions.push((tab, by));
    }

    fn take_overhead(&mut self) -> u64 {
        let egress = &self.queue.egress;
        let (used, sent) = match &mut self.usage {
            Some(usage) => usage.update(egress, self.socket.sent_on_shared_port()),
            None => (egress.used(), egress.sent()),
        };
        self.sent = sent;
        // What the node counted and never went out is not owed to it later.
        let uncounted = used.saturating_sub(std::mem::replace(&mut self.counted, used));
        self.prepaid.deduct_from(uncounted)
    }

    fn sent(&self) -> Option<u64> {
        Some(self.sent)
    }
}
