//! How many browser joins a tracker takes in a second, with TLS.
//!
//! A join is all that a tab asks of a tracker: a full TLS handshake, the WebSocket's upgrade, a request
//! for parents, an offer to each and its answer, STUN, and announcements. The tab then stays, to answer
//! later tabs' offers, for as long as a real one would or as the limit on descriptors allows.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use swarmcast_node::clock;
use swarmcast_proto::PeerKey;
use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::webrtc::{Candidate, Description, Signalling, Step, is_signal};
use swarmcast_proto::wire::{Announcement, RequestHeader, TrackerMessage};
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::Fallible;
use crate::server::Server;
use crate::tracker::datagram;

fn rate() -> u32 {
    crate::setting("JOINS_PER_SEC", TARGET)
}
const TARGET: u32 = 5_000;
const SECONDS: u32 = 30;
const STAY: Duration = Duration::from_secs(10);
const PARENTS: u8 = 6;
const STUN_REQUESTS: usize = 20;
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(2);
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
/// The first byte of a handshake, which is what makes a tab send an offer.
pub const HANDSHAKE_INIT: [u8; 1] = [6];

/// When a tab was admitted and had its first answer, and how many of its offers were answered.
#[derive(Default)]
struct Outcome {
    admitted: Option<Duration>,
    first_answer: Option<Duration>,
    answers: u32,
}

pub fn measure() -> Fallible {
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
    let affordable = 0.8 * limit.unwrap_or(u64::MAX) as f64 / f64::from(rate());
    let stay = Duration::from_secs_f64(affordable.min(STAY.as_secs_f64()));

    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["tracker".into()])?.self_signed(&key)?;
    let folder = tempfile::tempdir()?;
    let pem = folder.path().join("pem");
    std::fs::write(&pem, certificate.pem() + &key.serialize_pem())?;
    let arguments = ["--tls-cert", &pem.to_string_lossy()];
    let [_origin, tracker] = Server::origin_and_tracker(folder.path(), &arguments)?;
    std::thread::sleep(Duration::from_secs(1));

    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone())?;
    // A browser offers this key share. The deprecation is for its lack of a post-quantum one.
    #[allow(deprecated)]
    let provider =
        CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() };
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.resumption = Resumption::disabled();
    let tls = TlsConnector::from(Arc::new(config));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build()?;
    let (outcomes, stun_replies) = runtime.block_on(crowd(tracker.address, tls, stay))?;

    let joins = f64::from(rate() * SECONDS);
    let mut waits: Vec<_> = outcomes.iter().filter_map(|it| it.first_answer).collect();
    waits.sort();
    let wait_ms = |share: f64| {
        waits.get((joins * share) as usize).map_or(f64::INFINITY, |it| it.as_secs_f64() * 1e3)
    };
    println!(
        "browser joins: {:.0} admitted and {:.0} with an answer in each second, on {:.2} cores and in \
         {:.0} MB; first answer after {:.0} ms (p99 {:.0}), {:.1} answers and {:.1} STUN replies each, \
         staying {:.1} s (target: {TARGET} on 8)",
        outcomes.iter().filter_map(|it| it.admitted).count() as f64 / f64::from(SECONDS),
        waits.len() as f64 / f64::from(SECONDS),
        tracker.cpu_s()? / f64::from(SECONDS),
        tracker.peak_mb()?,
        wait_ms(0.5),
        wait_ms(0.99),
        outcomes.iter().map(|it| f64::from(it.answers)).sum::<f64>() / joins,
        stun_replies as f64 / joins,
        stay.as_secs_f64(),
    );
    Ok(())
}

/// Tabs come at a steady rate, whether or not the tracker keeps up. Also counts the STUN replies.
async fn crowd(
    tracker: SocketAddr,
    tls: TlsConnector,
    stay: Duration,
) -> Fallible<(Vec<Outcome>, usize)> {
    let (began, mut tabs, mut stun) = (Instant::now(), Vec::new(), Vec::new());
    for number in 0..rate() * SECONDS {
        let due = began + Duration::from_secs(number.into()) / rate();
        sleep_until(due).await;
        let (ip, tls) = (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + number), tls.clone());
        stun.push(tokio::spawn(ask_address(ip, tracker)));
        tabs.push(tokio::spawn(async move {
            let mut outcome = Outcome::default();
            let _ =
                timeout_at(due + stay, visit(ip, tracker, tls, (due, stay), &mut outcome)).await;
            outcome
        }));
    }
    let (mut outcomes, mut stun_replies) = (Vec::new(), 0);
    for (tab, stun) in tabs.into_iter().zip(stun) {
        outcomes.push(tab.await?);
        stun_replies += stun.await?.unwrap_or(0);
    }
    Ok((outcomes, stun_replies))
}

async fn ask_address(ip: Ipv4Addr, tracker: SocketAddr) -> Fallible<usize> {
    let socket = UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    let request = [&[0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[7; 12]].concat();
    for _ in 0..STUN_REQUESTS {
        socket.send_to(&request, tracker)?;
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    Ok(std::iter::from_fn(|| socket.recv(&mut [0; 99]).ok()).count())
}

async fn visit(
    ip: Ipv4Addr,
    tracker: SocketAddr,
    tls: TlsConnector,
    (began, stay): (Instant, Duration),
    outcome: &mut Outcome,
) -> Fallible {
    let tcp = TcpSocket::new_v4()?;
    tcp.bind((ip, 0).into())?;
    tcp.set_nodelay(true)?;
    let stream = tls.connect("tracker".try_into()?, tcp.connect(tracker).await?).await?;
    let config = WebSocketConfig::default().read_buffer_size(2_048);
    let (mut socket, _) =
        tokio_tungstenite::client_async_with_config("wss://tracker/signal", stream, Some(config))
            .await?;
    let mut header = RequestHeader {
        token: ip.to_bits().into(),
        upload_lanes: Some(60),
        ..RequestHeader::default()
    };
    let mut signalling = Signalling::new(96);
    let mut outgoing =
        vec![ip.octets().repeat(4), datagram(&TrackerMessage::PeerRequest(header, PARENTS))];
    let mut next_announce = began + stay;
    loop {
        socket
            .send_all(
                &mut futures_util::stream::iter(outgoing.drain(..))
                    .map(|it| Ok(Message::binary(it))),
            )
            .await?;
        let Ok(message) = timeout_at(next_announce, socket.next()).await else {
            next_announce += ANNOUNCE_INTERVAL;
            // A tab that is about to go offers nothing more, as a real one is no longer named.
            let room = if next_announce < began + stay { 40 } else { 0 };
            let announcement =
                Announcement { key: PeerKey([1; 32]), room, defaulter: None, headcount: None };
            outgoing.push(datagram(&TrackerMessage::Announce(header, announcement)));
            continue;
        };
        let (message, now) = (message.ok_or("closed")??.into_data(), clock::now());
        match unconnected_payload(&message).and_then(TrackerMessage::parse) {
            Some(TrackerMessage::Cookie { cookie, .. }) => header.cookie = cookie,
            Some(TrackerMessage::PeerResponse(response)) if !header.admitted => {
                (header.admitted, outcome.admitted) = (true, Some(began.elapsed()));
                next_announce = Instant::now();
                for parent in response.parents {
                    signalling.connect(now, parent.address, &HANDSHAKE_INIT, Some(tracker));
                }
            }
            _ if is_signal(&message) => signalling.on_signal(now, tracker, &message, |_| true),
            _ => {}
        }
        while let Some(step) = signalling.poll() {
            match step {
                Step::Connect(peer, _) => signalling.on_described(now, peer, description(ip)),
                Step::Send(_, signal) => outgoing.push(signal),
                Step::Answered(..) => {
                    outcome.first_answer.get_or_insert(began.elapsed());
                    outcome.answers += 1;
                }
                _ => {}
            }
        }
    }
}

/// As long as Chromium's.
fn description(ip: Ipv4Addr) -> Description {
    let candidates =
        [ip.to_string(), "a".repeat(36) + ".local"].map(|host| Candidate { host, port: 9 });
    Description {
        ufrag: "user".into(),
        password: format!("{:024}", ip.to_bits()),
        fingerprint: [0; 32],
        candidates: candidates.into(),
    }
}
