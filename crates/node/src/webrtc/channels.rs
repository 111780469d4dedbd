//! A node's channels, and finding the one that a STUN or DTLS datagram is for.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};

use swarmcast_proto::connection::is_message;
use swarmcast_proto::webrtc::{
    CHANNEL_UNUSED_TIME, Description, Signalling, tab_address_ending_in,
};
use swarmcast_proto::wire::StandingCard;
use swarmcast_proto::{Instant, IpPrefix};

use super::channel::{Channel, Identity};
use super::sctp::Phase;
use super::send_queue::SendQueue;
use super::stun::Binding;
use super::unused::UnusedChannels;
use crate::clock;
use crate::egress::ProcessorBudget;

/// A tab's use of our standing card.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub tab: SocketAddr,
    /// The number of the tab's own.
    pub card: u16,
}

pub(super) struct Channels {
    pub identity: Identity,
    pub are_allowed: bool,
    /// By the tab's stand-in address.
    all: BTreeMap<SocketAddr, Box<Channel>>,
    by_ufrag: HashMap<String, SocketAddr>,
    by_path: HashMap<SocketAddr, SocketAddr>,
    unused: UnusedChannels,
    handshakes: ProcessorBudget,
}

/// Tells `signalling` if a channel has opened or closed since it was `before`.
fn report(now: Instant, tab: SocketAddr, before: Phase, after: Phase, signalling: &mut Signalling) {
    match after {
        Phase::Open if before != after => signalling.on_open(now, tab),
        Phase::Closed => signalling.hang_up(tab),
        _ => {}
    }
}

fn note_unused(tab: SocketAddr, unused: &mut UnusedChannels, signalling: &mut Signalling) {
    if let Some(displaced) = signalling.via(tab).and_then(|via| unused.insert(tab, via)) {
        signalling.hang_up(displaced);
    }
}

impl Channels {
    pub fn new(max_channels: usize) -> io::Result<Self> {
        let (all, by_ufrag, by_path) = Default::default();
        let unused = UnusedChannels::new(max_channels);
        let handshakes = ProcessorBudget::new(clock::now());
        let (identity, are_allowed) = (Identity::new()?, max_channels > 0);
        Ok(Self { identity, are_allowed, all, by_ufrag, by_path, unused, handshakes })
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether a browser has passed a check from this `address`.
    pub fn has_path(&self, address: SocketAddr) -> bool {
        self.by_path.contains_key(&address)
    }

    /// The real address at the other end of the channel to `tab`.
    pub fn path(&self, tab: SocketAddr) -> Option<SocketAddr> {
        self.all.get(&tab)?.path
    }

    pub fn send(&mut self, now: Instant, tab: SocketAddr, datagram: &[u8], queue: &mut SendQueue) {
        let Some(channel) = self.all.get_mut(&tab) else { return };
        if is_message(datagram) && channel.used.replace(now).is_none() {
            self.unused.remove(tab);
        }
        channel.send(now, datagram, queue);
    }

    /// The call that a `check` with this `ufrag` begins, if a tracker has dealt our card to its sender.
    pub fn new_call(&self, ufrag: &str, check: &Binding) -> Option<Call> {
        let (rest, card) =
            StandingCard::caller(ufrag).filter(|_| !self.by_ufrag.contains_key(ufrag))?;
        let tab = tab_address_ending_in(rest);
        let ours = self.identity.standing.for_tab(tab, card);
        (ours.ufrag == ufrag && check.is_signed_with(&ours.password)).then_some(Call { tab, card })
    }

    /// A channel to `tab`. If that is calling our standing card, it is with this `card` of its own.
    pub fn add(
        &mut self,
        tab: SocketAddr,
        card: Option<u16>,
        signalling: &mut Signalling,
    ) -> io::Result<Description> {
        let mut channel = Channel::new(&self.identity)?;
        if let Some(card) = card {
            channel.ours = self.identity.standing.for_tab(tab, card);
        }
        let ours = channel.ours.clone();
        self.by_ufrag.insert(ours.ufrag.clone(), tab);
        self.all.insert(tab, channel.into());
        note_unused(tab, &mut self.unused, signalling);
        Ok(ours)
    }

    pub fn remove(&mut self, now: Instant, tab: SocketAddr, queue: &mut SendQueue) {
        let Some(channel) = self.all.remove(&tab) else { return };
        self.unused.remove(tab);
        self.by_ufrag.remove(&channel.ours.ufrag);
        channel.checked.addresses().for_each(|path| _ = self.by_path.remove(&path));
        channel.close(now, queue);
    }

    /// Opens our NAT, if we have one, to the checks of the tab that `theirs` describes.
    pub fn punch(now: Instant, theirs: &Description, queue: &mut SendQueue) {
        for candidate in &theirs.candidates {
            // Anyone may send an offer, and no NAT stands between us and a private address.
            if let Ok(ip) = candidate.host.parse::<IpAddr>()
                && IpPrefix::of((ip, candidate.port).into()).is_some()
            {
                (0..2).for_each(|_| queue.send_control(now, (ip, candidate.port).into(), &[0]));
            }
        }
    }

    /// Answers a connectivity check, which came in a datagram of `len`.
    pub fn on_check(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (check, len): (&Binding, usize),
        queue: &mut SendQueue,
    ) {
        let Some(&tab) = check.ufrag().and_then(|ufrag| self.by_ufrag.get(ufrag)) else { return };
        let Some(channel) = self.all.get_mut(&tab) else { return };
        if !queue.would_send_control(now, from) || !check.is_signed_with(&channel.ours.password) {
            return;
        }
        if !self.by_path.contains_key(&from) && channel.checked.add(from) {
            self.by_path.insert(from, tab);
        }
        channel.checked.on_received(from, len);
        // It is about as long as the check, so it goes even to an address that has no credit here.
        if let Some(reply) = check.reply(from, Some(&channel.ours.password)) {
            channel.checked.take(from, reply.len());
            channel.way_for_control(now, reply.len())(queue, now, from, &reply);
        }
    }

    /// Takes in a DTLS or an RTP datagram, and adds what it carried to `arrivals`.
    pub fn on_record(
        &mut self,
        now: Instant,
        from: SocketAddr,
        record: &[u8],
        (signalling, queue): (&mut Signalling, &mut SendQueue),
        arrivals: &mut Vec<(SocketAddr, Vec<u8>)>,
    ) {
        let Some(&tab) = self.by_path.get(&from) else { return };
        let Some(channel) = self.all.get_mut(&tab) else { return };
        let before = channel.phase();
        // It counts against the tab's own prefix, since `from` may be forged.
        let handshake = channel.is_handshaking().then(|| (IpPrefix::of(tab), clock::now()));
        if handshake.is_some_and(|(prefix, began)| !self.handshakes.allows(began, prefix)) {
            return;
        }
        channel.receive(now, (from, record), &self.identity, queue, &mut |datagram| {
            signalling.on_datagram(now, tab, datagram);
            arrivals.push((tab, datagram.to_vec()));
        });
        if let Some((prefix, began)) = handshake {
            self.handshakes.spend(began, prefix, clock::now() - began);
        }
        report(now, tab, before, channel.phase(), signalling);
    }

    pub fn tick(&mut self, now: Instant, signalling: &mut Signalling, queue: &mut SendQueue) {
        for (&tab, channel) in &mut self.all {
            let before = channel.phase();
            channel.tick(now, queue);
            if channel.used.take_if(|used| now - *used > CHANNEL_UNUSED_TIME).is_some() {
                note_unused(tab, &mut self.unused, signalling);
            }
            report(now, tab, before, channel.phase(), signalling);
        }
    }
}
