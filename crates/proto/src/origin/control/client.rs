//! A tracker's end of the control connection to one origin.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::greeting::{
    CONTROL_VERSION, Hello, TrackerRefusal, Welcome, body_of, needs_key_bytes, signed_bytes,
};
use super::key::TrackerKey;
use super::message::{Orders, Outgoing, Report, SILENCE, Terms, ToOrigin, ToTracker, parse};
use crate::edge::ADMISSION_LIFE;
use crate::wire::{TrackerHello, TrackerMessage};
use crate::{ConnectionId, Instant, Net, PeerAddress, StreamKey, TimeDelta};

/// How often an origin that is not heard is called.
const HELLO_INTERVAL: TimeDelta = TimeDelta::millis(200);
/// Each of an origin's addresses is tried for this long, under one nonce.
const ATTEMPT_TIME: TimeDelta = TimeDelta::secs(2);

/// Who a tracker says that it is.
#[derive(Clone)]
pub(in crate::origin) struct Identity {
    pub stream: StreamKey,
    pub name: String,
    pub key: Option<TrackerKey>,
    pub run: u64,
    pub pass_key: [u8; 32],
}

pub(in crate::origin) struct OriginClient {
    pub addresses: Vec<SocketAddr>,
    /// Why the origin last seemed to refuse us.
    pub refusal: Option<TrackerRefusal>,
    pub orders: Option<Orders>,
    pub terms: Option<Terms>,
    /// Set when `terms` changes.
    pub has_new_terms: bool,
    /// When the origin was last heard with terms, and whether those asked for tickets. It outlasts a connection.
    pub last_word: (Instant, bool),
    refused: Instant,
    identity: Identity,
    /// For a tracker with no key of its own, the one that the origin has sent to its address.
    named_key: Option<TrackerKey>,
    rng: ChaCha8Rng,
    nonce: u64,
    attempts: usize,
    next_attempt: Instant,
    next_hello: Instant,
    conn: Option<ConnectionId>,
    /// When the origin last spoke on `conn`.
    heard: Instant,
    /// It has fallen silent there. It is then told nothing, or it would go on counting on us. See journal 3253.
    is_lost: bool,
    terms_version: u32,
    /// The version that is arriving, and its parts so far.
    coming_terms: (u32, Vec<Option<Vec<u8>>>),
    next_serial: u64,
    /// Generations that have come ahead of `next_serial`. The origin keeps only the latest, which bounds this.
    early: BTreeMap<u64, ToTracker>,
    outgoing: Outgoing,
}

impl OriginClient {
    pub fn new(identity: Identity, seed: [u8; 32]) -> Self {
        Self {
            addresses: Vec::new(),
            refusal: None,
            orders: None,
            terms: None,
            has_new_terms: false,
            last_word: (Instant::LONG_AGO, false),
            refused: Instant::LONG_AGO,
            identity,
            named_key: None,
            rng: ChaCha8Rng::from_seed(seed),
            nonce: 0,
            attempts: 0,
            next_attempt: Instant::LONG_AGO,
            next_hello: Instant::LONG_AGO,
            conn: None,
            heard: Instant::LONG_AGO,
            is_lost: false,
            terms_version: 0,
            coming_terms: (0, Vec::new()),
            next_serial: 0,
            early: BTreeMap::new(),
            outgoing: Outgoing::default(),
        }
    }

    pub fn owns(&self, conn: ConnectionId) -> bool {
        self.conn == Some(conn)
    }

    pub fn is_heard(&self, now: Instant) -> bool {
        now - self.heard < SILENCE
    }

    /// The orders, unless they answer so old a report that the origin may have given our shares away.
    pub fn fresh_orders(&self, now: Instant) -> Option<&Orders> {
        self.orders.as_ref().filter(|it| now - Instant::from_micros(it.echo) < ADMISSION_LIFE)
    }

    fn key(&self) -> Option<&TrackerKey> {
        self.identity.key.as_ref().or(self.named_key.as_ref())
    }

    fn address(&self) -> Option<SocketAddr> {
        self.addresses
            .get(self.attempts.checked_sub(1)?.checked_rem(self.addresses.len())?)
            .copied()
    }

    /// Calls the origin, if it is not heard.
    pub fn tick(&mut self, now: Instant, net: &mut impl Net) {
        self.is_lost = !self.is_heard(now) && self.heard != Instant::LONG_AGO;
        if self.is_heard(now) || self.addresses.is_empty() {
            return;
        }
        if self.heard == Instant::LONG_AGO {
            self.introduce(net);
        }
        if now >= self.next_hello {
            if now >= self.next_attempt {
                (self.nonce, self.next_attempt) = (self.rng.random(), now + ATTEMPT_TIME);
                self.refusal.take_if(|_| now - self.refused > ATTEMPT_TIME * 2);
                (self.attempts, self.named_key) = (self.attempts + 1, None);
            }
            self.say_hello(now, net);
        }
    }

    fn say_hello(&mut self, now: Instant, net: &mut impl Net) {
        self.next_hello = now + HELLO_INTERVAL;
        let (nonce, stream) = (self.nonce, self.identity.stream.0);
        let hello: Hello = self.key().map(|it| (it.claims.clone(), it.proof(nonce).into()));
        let hello = TrackerHello { version: CONTROL_VERSION, nonce, stream, body: body_of(&hello) };
        let hello = TrackerMessage::TrackerHello(hello).write();
        self.address().inspect(|&to| net.send_unconnected(to, &hello));
    }

    pub fn on_welcome(&mut self, now: Instant, nonce: u64, body: &[u8], net: &mut impl Net) {
        let is_awaited = nonce == self.nonce && !self.is_heard(now);
        let Some(address) = self.address().filter(|_| is_awaited) else { return };
        match postcard::from_bytes(body) {
            // An origin that has restarted no longer knows the key that it sent us.
            Ok(Welcome::Refused(TrackerRefusal::WrongKey)) if self.named_key.is_some() => {
                self.named_key = None;
            }
            // Anyone can have the origin sign this for our nonce, so it is nothing to one that has a key.
            Ok(Welcome::NeedsKey(signature))
                if self.identity.key.is_none()
                    && self.identity.stream.verify(&needs_key_bytes(nonce), &signature) =>
            {
                (self.refusal, self.refused) = (Some(TrackerRefusal::NeedsKey), now);
            }
            // What is not signed may neither say that nor take it back.
            Ok(Welcome::Refused(why))
                if ![Some(why), self.refusal].contains(&Some(TrackerRefusal::NeedsKey)) =>
            {
                (self.refusal, self.refused) = (Some(why), now);
            }
            Ok(Welcome::Named(key)) if self.key().is_none() && key.claims.names.len() <= 255 => {
                self.named_key = Some(key);
                self.say_hello(now, net);
            }
            Ok(Welcome::Connect(key, signature))
                if self.identity.stream.verify(&signed_bytes(key), &signature) =>
            {
                self.conn.take().inspect(|&conn| net.close(conn));
                self.on_closed();
                self.conn = net.connect(PeerAddress { address, key });
                (self.nonce, self.next_hello) = (self.rng.random(), now + SILENCE);
            }
            _ => {}
        }
    }

    /// Only the origin can read what goes on the connection, so the key itself is shown.
    pub fn introduce(&mut self, net: &mut impl Net) {
        let Some(key) = self.key().cloned() else { return };
        let name = self.named_key.as_ref().map_or(&self.identity.name, |it| &it.claims.names);
        let introduction = ToOrigin::Introduce {
            name: name.clone(),
            run: self.identity.run,
            key,
            pass_key: self.identity.pass_key,
        };
        self.send(&introduction);
        self.flush(net);
    }

    /// The next connection may be to another process, which numbers everything afresh.
    pub fn on_closed(&mut self) {
        (self.conn, self.heard, self.orders, self.terms) = (None, Instant::LONG_AGO, None, None);
        (self.terms_version, self.coming_terms, self.next_serial, self.early) = Default::default();
        self.is_lost = false;
    }

    /// Takes in a datagram, and returns the messages that are for the tracker itself. Generations
    /// come out in order.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) -> Vec<ToTracker> {
        let mut others = Vec::new();
        for message in parse(datagram) {
            match message {
                ToTracker::Refused(why) => {
                    (self.refusal, self.refused) = (Some(why), now);
                    return vec![message];
                }
                ToTracker::Orders(new) => {
                    if self.orders.as_ref().is_none_or(|old| old.serial < new.serial) {
                        self.orders = Some(new);
                    }
                }
                ToTracker::TermsPart { version, index, count, bytes } => {
                    self.on_terms_part(version, index.into(), count.into(), bytes);
                }
                ToTracker::Published { serial, is_oldest, .. } => {
                    if is_oldest && serial > self.next_serial {
                        (self.next_serial, self.early) = (serial, self.early.split_off(&serial));
                    }
                    if serial >= self.next_serial {
                        self.early.insert(serial, message);
                    }
                    while let Some(next) = self.early.remove(&self.next_serial) {
                        self.next_serial += 1;
                        others.push(next);
                    }
                }
                other => others.push(other),
            }
        }
        (self.heard, self.refusal, self.is_lost) = (now, None, false);
        self.last_word =
            self.terms.as_ref().map_or(self.last_word, |it| (now, it.passes.is_some()));
        // Should it fall silent, the address that worked is tried first.
        self.next_attempt = now + SILENCE + ATTEMPT_TIME;
        others
    }

    fn on_terms_part(&mut self, version: u32, index: usize, count: usize, bytes: Vec<u8>) {
        if version > self.coming_terms.0 {
            self.coming_terms = (version, vec![None; count]);
        }
        let (coming, parts) = &mut self.coming_terms;
        let Some(part) = parts.get_mut(index).filter(|_| version == *coming) else { return };
        *part = Some(bytes);
        if parts.iter().all(Option::is_some) {
            let bytes = Vec::from_iter(parts.drain(..).flatten().flatten());
            self.terms = Terms::from_bytes(&bytes);
            (self.terms_version, self.has_new_terms) = (version, true);
        }
    }

    /// Queues `report`, with what we have had from this origin.
    pub fn report(&mut self, report: Report) {
        self.send(&ToOrigin::Report(Report {
            orders: self.orders.as_ref().map_or(0, |it| it.serial),
            terms: self.terms_version,
            missing: (!self.early.is_empty()).then_some(self.next_serial),
            ..report
        }));
    }

    /// Queues a message, until [`Self::flush`].
    pub fn send(&mut self, message: &ToOrigin) {
        if self.conn.is_some() && !self.is_lost {
            self.outgoing.push(message);
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn flush(&mut self, net: &mut impl Net) {
        self.outgoing.flush(self.conn, net);
    }
}

#[cfg(test)]
mod tests {
    use super::super::published_log::PublishedLog;
    use super::*;
    use crate::edge::{ObjectMaker, Price};
    use crate::fixtures::{EPOCH, MAX_DELAY, Notepad, at, generation, key};

    #[test]
    fn generations_whose_datagrams_pass_each_other_need_not_be_sent_again() {
        let (mut log, mut objects) = (PublishedLog::default(), ObjectMaker::new(&key(), MAX_DELAY));
        (0..20)
            .for_each(|seq| log.push(objects.push(&generation(EPOCH, seq, 1), Price::default())));
        let (mut outgoing, mut net) = (Outgoing::default(), Notepad::default());
        log.send(&mut 0, &mut outgoing);
        outgoing.flush(Some(ConnectionId(0)), &mut net);
        assert!(net.messages.len() > 1);
        assert!(net.messages.iter().all(|(_, it)| it.len() <= crate::MAX_TAGGED_MESSAGE));

        let (stream, name) = (key().stream(), String::new());
        let identity = Identity { stream, name, key: None, run: 0, pass_key: [0; 32] };
        let mut client = OriginClient::new(identity, [0; 32]);
        let taken = net.messages.iter().rev().flat_map(|(_, it)| client.on_datagram(at(0), it));
        let serials = taken.map(|it| match it {
            ToTracker::Published { serial, .. } => serial,
            _ => unreachable!(),
        });
        assert!(serials.eq(0..20));
    }

    #[test]
    fn only_a_tracker_with_no_key_believes_that_it_needs_one_and_only_from_the_origin() {
        for its_key in [None, Some(TrackerKey::mint(&key(), "*", 1, u64::MAX))] {
            let believed = its_key.is_none().then_some(TrackerRefusal::NeedsKey);
            let (stream, name) = (key().stream(), String::new());
            let identity = Identity { stream, name, key: its_key, run: 0, pass_key: [0; 32] };
            let (mut client, mut net) = (OriginClient::new(identity, [0; 32]), Notepad::default());
            client.addresses.push(([192, 0, 2, 1], 7000).into());
            client.tick(at(0), &mut net);
            let signed = |nonce| Welcome::NeedsKey(key().sign(&needs_key_bytes(nonce)));
            for (welcome, expected) in [
                (Welcome::Refused(TrackerRefusal::NeedsKey), None),
                (signed(client.nonce ^ 1), None),
                (signed(client.nonce), believed),
            ] {
                client.on_welcome(at(1), client.nonce, &body_of(&welcome).0, &mut net);
                assert_eq!(client.refusal, expected);
            }
        }
    }
}
