//! Who may publish, with no I/O.
//!
//! A caller proves its address with a cookie, and then the passphrase with its wrapped keys. Nothing
//! is remembered of it before that. Its stream id says which passphrase that must be.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::keys::{Cipher, Keys};
use super::packet::{
    self, Control, Handshake, Kind, Packet, SEQ_MASK, extension, take_words, words,
};
use super::receiver::{MAX_LATENCY_MS, Receiver, WINDOW};
use super::used::UsedHandshakes;
use crate::Egress;
use crate::ingest::encoders::{Claim, EncoderDirectory, Encoders};
use crate::ingest::source::TimestampedBytes;

/// The only handshake that carries keys. In version 4 they follow, after the caller is let in.
const HANDSHAKE_VERSION: u32 = 5;
const INDUCTION_MAGIC: u16 = 0x4a17;
/// Our reply has the extensions for options and for keys.
const HAS_OPTIONS_AND_KEYS: u16 = 0b11;
/// The release of SRT whose behaviour we follow, 1.4.4.
const SRT_VERSION: u32 = 0x01_04_04;
/// The first whose AES-GCM is sound. An encoder that takes us for an earlier one repeats its nonces.
const GCM_VERSION: u32 = 0x01_05_04;
/// Those nonces are the sound ones of the sequence numbers below this. Someone on the path can lower
/// our version, and so learn to forge such packets.
const FORGEABLE_SEQS: u32 = 1 << 15;
/// Timed delivery both ways, encryption, dropping late packets, repeated loss reports, and the retransmission flag.
const LIVE_FLAGS: u32 = 0x3f;
const STREAM_MODE_FLAG: u32 = 0x40;
pub const MAX_MTU: u32 = 1_500;
/// Latency delays only what follows a loss, so we wait longer than the usual 120 ms.
const MIN_LATENCY_MS: u32 = 500;
/// The protocol's own timeout, but keepalives do not count.
const SILENCE: TimeDelta = TimeDelta::secs(5);
/// A cookie is good for one to two of these.
const COOKIE_PERIOD: TimeDelta = TimeDelta::secs(60);
/// Checking a passphrase is costly. It is rationed as bytes are, fairly among prefixes, to about 50 a second.
const CHECK_BUDGET: Rate = Rate::bytes_per_sec(200_000);
const CHECK_COST: usize = 1_000;

/// What the listener's driver must do.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// Send this datagram. It has been counted against the cap.
    Send(SocketAddr, Vec<u8>),
    /// An encoder has proved the passphrase.
    Connected(SocketAddr),
    /// More of its stream.
    Payload(SocketAddr, TimestampedBytes),
    /// Part of its stream never came.
    Lost(SocketAddr, Loss),
    /// It has gone.
    Disconnected(SocketAddr),
    /// A caller was turned away.
    Refused(SocketAddr, Refusal),
}

/// Why packets never came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    /// It has said that it no longer has them.
    #[error(
        "the encoder threw packets away that it could not deliver in 4 s. Check the load on its machine and on this one"
    )]
    Discarded,
    /// They were asked for in vain.
    #[error("packets were lost on the way. Raise the encoder's latency, or lower its bitrate")]
    OnTheWay,
}

/// Why a caller may not publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its handshake cannot carry keys.
    #[error("its SRT is older than 1.3, so it cannot show a passphrase")]
    OldVersion,
    /// Its stream id names no stream that is open.
    #[error("its streamid is missing, or is not the name of a stream that has yet to end")]
    UnknownStream,
    /// It sent no keys.
    #[error("it gave no passphrase")]
    NoPassphrase,
    /// Its keys do not unwrap.
    #[error("its passphrase is wrong, or its cipher is unknown")]
    WrongPassphrase,
    /// It does not authenticate its packets, and must.
    #[error("--srt-gcm needs SRT 1.5.4 or later, with AES-GCM and a key of 16 or 32 bytes")]
    NotGcm,
    /// It does, and we have not been told to expect that.
    #[error("it uses AES-GCM, which needs --srt-gcm")]
    UnexpectedGcm,
    /// Its keys are those of an earlier connection.
    #[error("it repeated the handshake of an earlier connection")]
    Replay,
    /// It wants more than a plain live connection.
    #[error("it asked for file mode, a packet filter or bonding; turn that off")]
    NotLive,
}

impl Refusal {
    /// The handshake type that tells the caller.
    fn code(self) -> u32 {
        match self {
            Self::UnknownStream => 1_002,
            Self::OldVersion => 1_008,
            Self::WrongPassphrase | Self::Replay => 1_010,
            Self::NoPassphrase => 1_011,
            Self::NotLive => 1_012,
            Self::NotGcm | Self::UnexpectedGcm => 1_017,
        }
    }
}

/// The receiving end of an SRT port.
pub struct Listener {
    streams: EncoderDirectory,
    suffix: &'static str,
    /// The only cipher that it takes.
    pub cipher: Cipher,
    secret: [u8; 32],
    egress: Egress,
    checks: Egress,
    used: UsedHandshakes,
    publishers: BTreeMap<SocketAddr, Publisher>,
    events: VecDeque<Event>,
}

struct Publisher {
    claim: Claim,
    passphrase: String,
    own_id: u32,
    peer_id: u32,
    /// Our conclusion, which is sent again if the encoder repeats its own.
    acceptance: Vec<u8>,
    keys: Keys,
    receiver: Receiver,
    connected: Instant,
    last_data: Instant,
    /// When it last said that it had thrown packets away.
    last_discard: Instant,
    /// That of the last packet that AES-GCM proved.
    last_seq: Option<u32>,
}

impl Publisher {
    /// The payload of a packet under AES-GCM. A forgeable number counts only as the stream passes it.
    fn open(&mut self, seq: u32, key: u8, packet: &Packet) -> Option<Vec<u8>> {
        let is_near = |last| (seq.wrapping_sub(last).wrapping_add(WINDOW) & SEQ_MASK) <= 2 * WINDOW;
        if seq < FORGEABLE_SEQS && !self.last_seq.is_some_and(is_near) {
            return None;
        }
        let payload = self.keys.open(seq, key, packet.first_header, packet.body)?;
        self.last_seq = Some(seq);
        Some(payload)
    }
}

impl Listener {
    /// For one stream. `secret` must be random. All that it sends counts against `egress`.
    pub fn new(passphrase: String, used: UsedHandshakes, secret: [u8; 32], egress: Egress) -> Self {
        Self::among(
            (EncoderDirectory::of_one(&passphrase, Encoders::default(), Default::default()), ""),
            used,
            secret,
            egress,
        )
    }

    /// For `streams`, each of whose passphrases is its key and then `suffix`.
    pub(super) fn among(
        (streams, suffix): (EncoderDirectory, &'static str),
        used: UsedHandshakes,
        secret: [u8; 32],
        egress: Egress,
    ) -> Self {
        let (checks, (cipher, publishers, events)) =
            (Egress::new(Some(CHECK_BUDGET)), Default::default());
        Self { streams, suffix, cipher, secret, egress, checks, used, publishers, events }
    }

    /// Takes a datagram that `came` no earlier than that.
    pub fn handle_datagram(&mut self, now: Instant, came: Instant, from: SocketAddr, bytes: &[u8]) {
        let Some(packet) = Packet::parse(bytes) else { return };
        if let Kind::Control { control_type: packet::HANDSHAKE, .. } = packet.kind {
            Handshake::parse(packet.body)
                .into_iter()
                .for_each(|it| self.on_handshake(now, from, it));
        } else if self.publishers.get(&from).is_some_and(|it| it.own_id == packet.destination) {
            self.on_publisher_packet(now, came, from, &packet);
        }
        self.flush(now, from);
    }

    /// Call it every 10 ms or so, while no datagram is waiting.
    pub fn handle_idle(&mut self, now: Instant) {
        for address in Vec::from_iter(self.publishers.keys().copied()) {
            self.flush(now, address);
            if now - self.publishers[&address].last_data > SILENCE {
                self.disconnect(now, address);
            }
        }
    }

    /// The next thing to do.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(super) fn claim_of(&self, publisher: SocketAddr) -> Option<Claim> {
        self.publishers.get(&publisher).map(|it| it.claim.clone())
    }

    /// Ends the connection of the `publisher` at this address, if there is one.
    pub fn disconnect(&mut self, now: Instant, publisher: SocketAddr) {
        self.send_to_publisher(now, publisher, &Control::new(packet::SHUTDOWN, words(&[0])));
        self.forget(publisher);
    }

    fn forget(&mut self, publisher: SocketAddr) {
        let Some(Publisher { receiver, .. }) = self.publishers.remove(&publisher) else { return };
        self.events.extend(receiver.into_held().map(|it| Event::Payload(publisher, it)));
        self.events.push_back(Event::Disconnected(publisher));
    }

    fn on_handshake(&mut self, now: Instant, from: SocketAddr, request: Handshake) {
        let period = now.as_micros().div_euclid(COOKIE_PERIOD.as_micros());
        let reply = Handshake { version: HANDSHAKE_VERSION, extensions: &[], ..request };
        if request.handshake_type == packet::INDUCTION {
            let (extension_field, cookie) = (INDUCTION_MAGIC, self.token("cookie", from, period));
            return self.reply(now, from, Handshake { extension_field, cookie, ..reply });
        }
        let is_ours = |period| request.cookie == self.token("cookie", from, period);
        if request.handshake_type != packet::CONCLUSION || !(is_ours(period) || is_ours(period - 1))
        {
            return;
        }
        let is_caller = |it: &&Publisher| it.peer_id == request.socket_id;
        if let Some(publisher) = self.publishers.get(&from).filter(is_caller) {
            return self.send_to_stranger(now, from, publisher.acceptance.clone());
        }
        if self.checks.allow_caller(now, from, CHECK_COST)
            && let Err(refusal) = self.admit(now, from, request)
        {
            let handshake_type = refusal.code();
            self.reply(now, from, Handshake { handshake_type, extension_field: 0, ..reply });
            self.events.push_back(Event::Refused(from, refusal));
        }
    }

    fn admit(&mut self, now: Instant, from: SocketAddr, request: Handshake) -> Result<(), Refusal> {
        let options = request.extension(packet::HSREQ).and_then(|mut it| take_words(&mut it));
        let [version, flags, latencies] =
            options.filter(|_| request.version == HANDSHAKE_VERSION).ok_or(Refusal::OldVersion)?;
        let key_message = request.extension(packet::KMREQ).ok_or(Refusal::NoPassphrase)?;
        let own_version = match (self.cipher, Cipher::of(key_message)) {
            (Cipher::Gcm, Some(Cipher::Gcm)) if version >= GCM_VERSION => GCM_VERSION,
            (Cipher::Gcm, _) => return Err(Refusal::NotGcm),
            (Cipher::Ctr, Some(Cipher::Gcm)) => return Err(Refusal::UnexpectedGcm),
            (Cipher::Ctr, _) => SRT_VERSION,
        };
        let (key, claim) =
            self.streams.by_stream_id(&request.stream_id()).ok_or(Refusal::UnknownStream)?;
        let passphrase = key + self.suffix;
        let keys = Keys::unwrap(key_message, &passphrase).ok_or(Refusal::WrongPassphrase)?;
        if !self.used.insert(keys.fingerprint()) {
            return Err(Refusal::Replay);
        }
        let extras = [packet::CONGESTION, packet::FILTER, packet::GROUP];
        if flags & STREAM_MODE_FLAG != 0 || extras.iter().any(|&it| request.extension(it).is_some())
        {
            return Err(Refusal::NotLive);
        }

        let latency_ms =
            (latencies >> 16).max(latencies & 0xffff).clamp(MIN_LATENCY_MS, MAX_LATENCY_MS);
        // An encoder throws away what it has not managed to send within the latency that it is told. See journal 1034.
        let options = words(&[own_version, LIVE_FLAGS, MAX_LATENCY_MS << 16 | MAX_LATENCY_MS]);
        let extensions =
            [extension(packet::HSRSP, &options), extension(packet::KMRSP, key_message)];
        // Secret, so that one who forges the encoder's address cannot end its connection. Ids have 30 bits.
        // AES-GCM authenticates it, so the packets of a recorded connection are not taken.
        let own_id = (self.token("socket id", from, now.as_micros()) >> 2).max(1);
        let reply = Handshake {
            extension_field: HAS_OPTIONS_AND_KEYS,
            mtu: request.mtu.min(MAX_MTU),
            window: WINDOW,
            socket_id: own_id,
            extensions: &extensions.concat(),
            ..request
        };
        let acceptance = reply.control().encode(0, request.socket_id);
        self.disconnect(now, from);
        self.egress.charge_datagram(now, from, acceptance.len());
        self.events.extend([Event::Send(from, acceptance.clone()), Event::Connected(from)]);
        self.publishers.insert(
            from,
            Publisher {
                claim,
                passphrase,
                own_id,
                peer_id: request.socket_id,
                acceptance,
                keys,
                receiver: Receiver::new(request.first_seq, TimeDelta::millis(latency_ms.into())),
                connected: now,
                last_data: now,
                last_discard: Instant::LONG_AGO,
                last_seq: None,
            },
        );
        Ok(())
    }

    fn on_publisher_packet(
        &mut self,
        now: Instant,
        came: Instant,
        from: SocketAddr,
        packet: &Packet,
    ) {
        let Some(publisher) = self.publishers.get_mut(&from) else { return };
        match packet.kind {
            Kind::Data { seq, key } => {
                let payload = match self.cipher {
                    Cipher::Ctr => publisher.keys.decrypt(seq, key, packet.body),
                    Cipher::Gcm => publisher.open(seq, key, packet),
                };
                if let Some(payload) = payload {
                    publisher.last_data = now;
                    publisher.receiver.on_data(now, seq, (came, payload));
                }
            }
            Kind::Control { control_type: packet::ACKACK, argument } => {
                publisher.receiver.on_ack_answered(now, argument);
            }
            Kind::Control { control_type: packet::KEY_REQUEST, .. } => {
                self.on_new_keys(now, from, packet.body);
            }
            Kind::Control { control_type: packet::DROP_REQUEST, .. } => {
                publisher.last_discard = now
            }
            Kind::Control { control_type: packet::SHUTDOWN, .. } => self.forget(from),
            Kind::Control { .. } => {}
        }
    }

    /// An encoder changes its key every 16 million packets or so.
    fn on_new_keys(&mut self, now: Instant, from: SocketAddr, message: &[u8]) {
        // One thread reads every stream's encoders, so none may keep it busy.
        let is_allowed = self.checks.allow_caller(now, from, CHECK_COST / 4);
        let Some(publisher) = self.publishers.get_mut(&from).filter(|_| is_allowed) else { return };
        let Some(keys) = Keys::unwrap(message, &publisher.passphrase) else { return };
        // With an earlier connection's keys, a recording of its packets would be published.
        let fingerprint = keys.fingerprint();
        if fingerprint != publisher.keys.fingerprint() && !self.used.insert(fingerprint) {
            return;
        }
        publisher.keys.update(keys);
        self.send_to_publisher(now, from, &Control::new(packet::KEY_RESPONSE, message.to_vec()));
    }

    fn flush(&mut self, now: Instant, from: SocketAddr) {
        let Some(Publisher { receiver, last_discard, .. }) = self.publishers.get_mut(&from) else {
            return;
        };
        self.events.extend(
            std::iter::from_fn(|| receiver.poll_payload(now)).map(|it| Event::Payload(from, it)),
        );
        if std::mem::take(&mut receiver.has_skipped) {
            let was_told = (now - *last_discard).as_millis() <= MAX_LATENCY_MS.into();
            self.events.push_back(Event::Lost(
                from,
                if was_told { Loss::Discarded } else { Loss::OnTheWay },
            ));
        }
        let due: Vec<_> = std::iter::from_fn(|| receiver.poll_control(now)).collect();
        due.iter().for_each(|control| self.send_to_publisher(now, from, control));
    }

    fn send_to_publisher(&mut self, now: Instant, address: SocketAddr, control: &Control) {
        let Some(&Publisher { peer_id, connected, ref claim, .. }) = self.publishers.get(&address)
        else {
            return;
        };
        let datagram = control.encode((now - connected).as_micros() as u32, peer_id);
        self.egress.earmarked(claim.encoders.earmark()).charge_datagram(
            now,
            address,
            datagram.len(),
        );
        self.events.push_back(Event::Send(address, datagram));
    }

    fn reply(&mut self, now: Instant, to: SocketAddr, handshake: Handshake) {
        self.send_to_stranger(now, to, handshake.control().encode(0, handshake.socket_id));
    }

    fn send_to_stranger(&mut self, now: Instant, to: SocketAddr, datagram: Vec<u8>) {
        if self.egress.allow_caller(now, to, datagram.len()) {
            self.events.push_back(Event::Send(to, datagram));
        }
    }

    /// A number that nobody else can work out.
    fn token(&self, purpose: &str, peer: SocketAddr, number: i64) -> u32 {
        let hash =
            blake3::keyed_hash(&self.secret, format!("{purpose} {peer} {number}").as_bytes());
        u32::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
