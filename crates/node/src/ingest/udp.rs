//! MPEG-TS in plain datagrams. The first sender holds the input until it falls silent.

use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::Instant;

use socket2::SockRef;

use super::{Door, IngestError, SILENCE};

/// An encoder sends each keyframe in one burst. The kernel may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;

pub fn listen(address: SocketAddr, door: Door) -> Result<SocketAddr, IngestError> {
    let (bound, socket) = bind(address).map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        if let Err(error) = receive(&socket, &door) {
            door.notify(format!("The UDP input has failed: {error}"));
        }
    });
    Ok(bound)
}

fn bind(address: SocketAddr) -> io::Result<(SocketAddr, UdpSocket)> {
    if address.ip().is_multicast() {
        return Err(io::Error::other("multicast groups are not joined"));
    }
    let socket = UdpSocket::bind(address)?;
    let _ = SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
    socket.set_read_timeout(Some(SILENCE / 10))?;
    Ok((socket.local_addr()?, socket))
}

fn receive(socket: &UdpSocket, door: &Door) -> io::Result<()> {
    use ErrorKind::{Interrupted, TimedOut, WouldBlock};
    let (mut datagram, mut holder, mut heard) = (vec![0; 1 << 16], None, Instant::now());
    loop {
        let arrival = socket.recv_from(&mut datagram);
        holder.take_if(|_| heard.elapsed() > SILENCE);
        let (len, from) = match arrival {
            Err(error) if matches!(error.kind(), WouldBlock | TimedOut | Interrupted) => continue,
            arrival => arrival?,
        };
        if holder.is_none() {
            let (stream, pipe) = io::pipe()?;
            if !door.admit(stream, format!("over UDP from {from}")) {
                return Ok(());
            }
            holder = Some((from, pipe));
        }
        if let Some((_, pipe)) = holder.as_mut().filter(|(sender, _)| *sender == from) {
            heard = Instant::now();
            if pipe.write_all(&datagram[..len]).is_err() {
                holder = None;
            }
        }
    }
}
