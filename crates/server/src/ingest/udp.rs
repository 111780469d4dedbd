//! MPEG-TS in plain datagrams. They have no key, so only the address can tell an encoder from a
//! stranger. The first sender that is allowed holds the input until it falls silent.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use socket2::SockRef;

use super::{IngestError, IngestTimestamper, QUEUE, SessionQueue};
use crate::clock;

/// An encoder sends each keyframe in one burst. The kernel may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// An encoder that sends nothing for this long has gone.
const SILENCE: Duration = Duration::from_secs(3);
/// Another sender may take over after this much silence, as an encoder does that has been restarted.
const TAKEOVER_SILENCE: Duration = Duration::from_millis(500);

const OPEN_WARNING: &str = "UDP has no key, so anyone who reaches the input's port can broadcast. \
    Use srt://. --input-from keeps out other encoders, but not a forger.";

pub fn listen(
    address: SocketAddr,
    senders: Vec<IpAddr>,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    let timestamper = IngestTimestamper::since(clock::now());
    let (bound, socket) = bind(address).map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        if let Err(error) = receive(&socket, &senders, timestamper, &sessions) {
            sessions.operator.notify(format!("The UDP input has failed: {error}"));
        }
    });
    Ok(bound)
}

pub fn bind(address: SocketAddr) -> io::Result<(SocketAddr, UdpSocket)> {
    if address.ip().is_multicast() {
        return Err(io::Error::other("multicast groups are not joined"));
    }
    let socket = UdpSocket::bind(address)?;
    let _ = SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
    socket.set_read_timeout(Some(SILENCE / 10))?;
    Ok((socket.local_addr()?, socket))
}

fn receive(
    socket: &UdpSocket,
    senders: &[IpAddr],
    mut timestamper: IngestTimestamper,
    sessions: &SessionQueue,
) -> io::Result<()> {
    use ErrorKind::{Interrupted, TimedOut, WouldBlock};
    let (mut datagram, mut holder, mut heard) = (vec![0; 1 << 16], None, Instant::now());
    let is_open = senders.is_empty() && !socket.local_addr()?.ip().is_loopback();
    loop {
        let found = timestamper.look(socket)?;
        holder.take_if(|_| heard.elapsed() > SILENCE);
        if !found {
            continue;
        }
        let (len, from) = match socket.recv_from(&mut datagram) {
            Err(error) if matches!(error.kind(), WouldBlock | TimedOut | Interrupted) => continue,
            arrival => arrival?,
        };
        if !senders.is_empty() && !senders.contains(&from.ip().to_canonical()) {
            sessions.operator.refuse("UDP", from, "it is not in --input-from");
            continue;
        }
        holder.take_if(|(sender, _)| *sender != from && heard.elapsed() > TAKEOVER_SILENCE);
        if holder.is_none() {
            let (pipe, stream) = mpsc::sync_channel(QUEUE);
            if !sessions.admit(stream.into_iter().map(Ok), format!("over UDP from {from}")) {
                return Ok(());
            }
            holder = Some((from, pipe));
        }
        if let Some((_, pipe)) = holder.as_mut().filter(|(sender, _)| *sender == from) {
            heard = Instant::now();
            if is_open {
                sessions.operator.warn("open_input", OPEN_WARNING.into());
            }
            if pipe.send((timestamper.earliest(), datagram[..len].to_vec())).is_err() {
                holder = None;
            }
        }
    }
}
