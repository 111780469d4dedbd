//! Asking a server one question by UDP, without joining its swarm.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use swarmcast_node::{StreamTag, any_port_like, fresh_seed};
use swarmcast_proto::connection::{unconnected_datagram, unconnected_payload};
use swarmcast_proto::wire::{RequestHeader, TrackerMessage, Versions};
use swarmcast_proto::{StreamKey, StreamUrl};

const TRIES: usize = 6;
const REPLY_TIME: Duration = Duration::from_millis(500);

pub struct Answer {
    pub round_trip: Duration,
    /// A tracker tells them only if it speaks none of ours.
    pub versions: Versions,
    /// False for an origin that does not hold the link's key.
    pub is_genuine: bool,
}

/// An origin is asked to sign the time with the `stream`'s key, and a tracker for a cookie.
pub fn ask(server: SocketAddr, link: &StreamUrl, stream: Option<&StreamKey>) -> io::Result<Answer> {
    let socket = UdpSocket::bind(any_port_like(server))?;
    socket.connect(server)?;
    socket.set_read_timeout(Some(REPLY_TIME))?;
    let nonce = u64::from_le_bytes(*fresh_seed()?.first_chunk().expect("a seed has 32 bytes"));
    let header =
        RequestHeader { versions: Versions::SUPPORTED, token: nonce, ..Default::default() };
    let request = match stream {
        Some(_) => TrackerMessage::TimeRequest { nonce, cookie: 0, nonce_tail: 0 },
        None => TrackerMessage::PeerRequest(header, 0),
    };
    let request = unconnected_datagram(&request.write());
    let request = StreamTag::needed_by(link).and_then(|tag| tag.wrap(&request)).unwrap_or(request);
    let mut buffer = [0; 1_500];
    for _ in 0..TRIES {
        let sent = Instant::now();
        socket.send(&request)?;
        let len = match socket.recv(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return Err(error),
            received => received.unwrap_or(0),
        };
        let reply = unconnected_payload(StreamTag::strip(&mut buffer[..len]))
            .and_then(TrackerMessage::parse);
        let (versions, is_genuine) = match (reply, stream) {
            (Some(TrackerMessage::TimeResponse(time)), Some(key))
                if time.nonces.contains(&nonce) =>
            {
                (time.versions, key.verify(&time.signed_bytes(key), &time.signature))
            }
            (Some(TrackerMessage::UnsupportedVersion { versions, .. }), None) => (versions, true),
            (Some(TrackerMessage::Cookie { .. }), None) => (Versions::SUPPORTED, true),
            _ => continue,
        };
        return Ok(Answer { round_trip: sent.elapsed(), versions, is_genuine });
    }
    Err(io::ErrorKind::TimedOut.into())
}
