//! A browser's end of a link to a native node: an offer through the origin, an ICE check, DTLS, and then SRTP.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};

use bytecodec::EncodeExt;
use dimpl::{Dtls, DtlsCertificate, Output, SrtpProfile};
use futures_util::{SinkExt, StreamExt};
use rtc_srtp::context::Context;
use rtc_srtp::protection_profile::ProtectionProfile;
use stun_codec::rfc5389::attributes::{MessageIntegrity, Username};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{MessageClass, MessageEncoder, TransactionId};
use swarmcast_node::clock;
use swarmcast_proto::webrtc::{Description, Fallback, Signalling, Step};
use swarmcast_proto::{Instant, TimeDelta};
use tokio::net::TcpSocket;

use crate::Fallible;
use crate::browser_joins::HANDSHAKE_INIT;

/// Chromium checks a path that works this often.
const CHECK_INTERVAL: TimeDelta = TimeDelta::millis(2_500);
const RTP_HEADER_LEN: usize = 12;
/// An SCTP packet with an INIT and a COOKIE ECHO.
const OPEN_CHANNEL: [&[u8]; 4] = [&[0; 12], &[1, 0, 0, 20], &[1; 16], &[10, 0, 0, 4]];

static IDENTITY: LazyLock<(Arc<dimpl::Config>, DtlsCertificate)> = LazyLock::new(|| {
    let pair = rcgen::generate_simple_self_signed(["browser".into()]).expect("the name is valid");
    let (certificate, private_key) = (pair.cert.der().to_vec(), pair.signing_key.serialize_der());
    (Arc::default(), DtlsCertificate { certificate, private_key })
});

/// It does no I/O once it has been made. Send what is in `outgoing` after each call.
pub struct RtpLink {
    pub outgoing: Vec<Vec<u8>>,
    check: Vec<u8>,
    next_check: Instant,
    /// Until it has connected.
    dtls: Option<Box<Dtls>>,
    /// Ours and theirs.
    srtp: Option<[Context; 2]>,
    fallback: Fallback,
    sent: u16,
}

impl RtpLink {
    pub async fn call(from: Ipv4Addr, origin: SocketAddr, parent: SocketAddr) -> Fallible<Self> {
        let theirs = exchange_descriptions(from, origin, parent).await?;
        let id = TransactionId::new([1; 12]);
        let mut check =
            stun_codec::Message::<Attribute>::new(MessageClass::Request, methods::BINDING, id);
        check.add_attribute(Username::new(format!("{}:tab", theirs.ufrag))?);
        check.add_attribute(MessageIntegrity::new_short_term_credential(&check, &theirs.password)?);
        let (config, certificate) = IDENTITY.clone();
        let mut dtls = Dtls::new_12(config, certificate, std::time::Instant::now());
        dtls.set_active(true);
        Ok(Self {
            outgoing: Vec::new(),
            check: MessageEncoder::new().encode_into_bytes(check)?,
            next_check: Instant::LONG_AGO,
            dtls: Some(dtls.into()),
            srtp: None,
            fallback: Fallback::default(),
            sent: 0,
        })
    }

    pub fn is_open(&self) -> bool {
        self.dtls.is_none()
    }

    pub fn tick(&mut self, now: Instant) -> Fallible {
        if now >= self.next_check || !self.is_open() {
            self.next_check = now + CHECK_INTERVAL;
            self.outgoing.push(self.check.clone());
        }
        self.dtls.iter_mut().try_for_each(|it| it.handle_timeout(std::time::Instant::now()))?;
        self.drain_dtls()
    }

    /// Returns the datagram that a `packet` carries, if any.
    pub fn receive(&mut self, now: Instant, packet: &[u8]) -> Fallible<Option<Vec<u8>>> {
        match (packet.first(), &mut self.dtls, &mut self.srtp) {
            (Some(20..64), Some(dtls), _) => {
                dtls.handle_packet(packet)?;
                self.drain_dtls().map(|()| None)
            }
            (Some(0x80), _, Some([_, theirs])) => {
                let framed = &mut theirs.decrypt_rtp(packet)?[RTP_HEADER_LEN..];
                Ok(self.fallback.on_receive(now, framed, true).map(|it| it.to_vec()))
            }
            _ => Ok(None),
        }
    }

    pub fn send(&mut self, now: Instant, datagram: &[u8]) -> Fallible {
        let [ours, _] = self.srtp.as_mut().ok_or("the link is not open")?;
        let (header, _) = self.fallback.on_send(now, datagram.len(), true);
        self.sent = self.sent.wrapping_add(1);
        let packet = [&[0x80, 0], &self.sent.to_be_bytes()[..], &[1; 8], &[header], datagram];
        self.outgoing.push(ours.encrypt_rtp(&packet.concat())?.to_vec());
        Ok(())
    }

    fn drain_dtls(&mut self) -> Fallible {
        let Some(dtls) = &mut self.dtls else { return Ok(()) };
        let (mut buffer, mut is_connected) = ([0; 2_048], false);
        loop {
            match dtls.poll_output(&mut buffer) {
                Output::Timeout(_) => break,
                Output::Packet(packet) => self.outgoing.push(packet.to_vec()),
                Output::KeyingMaterial(keys, profile) => self.srtp = Some(srtp(&keys, profile)?),
                Output::Connected => {
                    dtls.send_application_data(&OPEN_CHANNEL.concat())?;
                    is_connected = true;
                }
                _ => {}
            }
        }
        self.dtls.take_if(|_| is_connected);
        Ok(())
    }
}

fn srtp(material: &[u8], profile: SrtpProfile) -> Fallible<[Context; 2]> {
    let profile = match profile {
        SrtpProfile::AEAD_AES_128_GCM => ProtectionProfile::AeadAes128Gcm,
        SrtpProfile::AEAD_AES_256_GCM => ProtectionProfile::AeadAes256Gcm,
        _ => ProtectionProfile::Aes128CmHmacSha1_80,
    };
    let (key_len, salt_len) = (profile.key_len(), profile.salt_len());
    let provider = rtc_srtp::crypto::default_provider()?;
    let [client, server] = [0, 1].map(|nth| {
        let key = &material[nth * key_len..][..key_len];
        let salt = &material[2 * key_len + nth * salt_len..][..salt_len];
        Context::new(key, salt, profile, None, None, provider.crypto())
    });
    Ok([client?, server?])
}

async fn exchange_descriptions(
    from: Ipv4Addr,
    origin: SocketAddr,
    parent: SocketAddr,
) -> Fallible<Description> {
    let tcp = TcpSocket::new_v4()?;
    tcp.bind((from, 0).into())?;
    tcp.set_nodelay(true)?;
    let (url, stream) = (format!("ws://{origin}/signal"), tcp.connect(origin).await?);
    let (mut socket, _) = tokio_tungstenite::client_async(url, stream).await?;
    socket.send(from.octets().repeat(4).into()).await?;
    let (ufrag, password) = ("tab".into(), from.to_string());
    let ours = Description { ufrag, password, fingerprint: [0; 32], candidates: Vec::new() };
    let mut signalling = Signalling::new(1);
    signalling.connect(clock::now(), parent, &HANDSHAKE_INIT, Some(origin));
    signalling.on_described(clock::now(), parent, ours.with_rtp_streams(&[0x0101_0101]));
    loop {
        match signalling.poll() {
            Some(Step::Send(_, offer)) => socket.send(offer.into()).await?,
            Some(Step::Answered(_, theirs)) => return Ok(theirs),
            Some(_) => {}
            None => {
                let answer = socket.next().await.ok_or("the origin hung up")??.into_data();
                signalling.on_signal(clock::now(), origin, &answer, |_| false);
            }
        }
    }
}
