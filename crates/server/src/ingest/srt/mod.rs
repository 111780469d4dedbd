//! The receiving half of SRT's live mode (draft-sharabayko-srt-01). See journal 170.

mod keys;
mod listener;
mod packet;
mod receiver;
#[cfg(test)]
mod tests;
mod used;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::thread;

pub use self::keys::Cipher;
pub use self::listener::{Event, Listener};
pub use self::used::UsedHandshakes;
use super::source::TimestampedBytes;
use super::{IngestError, IngestTimestamper, SessionQueue, udp};
use crate::{Egress, clock, fresh_seed};

/// Packets that may await the input's thread. Beyond them they are dropped, because an encoder that
/// is not answered disconnects.
const QUEUE: usize = 8_192;

pub fn listen(
    address: SocketAddr,
    (passphrase, cipher): (String, Cipher),
    used: UsedHandshakes,
    egress: Egress,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    let timestamper = IngestTimestamper::since(clock::now());
    let (bound, socket) =
        udp::bind(address).map_err(|error| IngestError::Listen(address, error))?;
    socket.set_nonblocking(true)?;
    let mut listener = Listener::new(passphrase, used, fresh_seed()?, egress);
    listener.cipher = cipher;
    let mut port = Port { socket, timestamper, listener, sessions, stream: None };
    thread::spawn(move || {
        let Err(error) = port.serve();
        port.sessions.operator.notify(format!("The SRT input has failed: {error}"));
    });
    Ok(bound)
}

/// Drives a [`Listener`] from a socket.
struct Port {
    socket: UdpSocket,
    timestamper: IngestTimestamper,
    listener: Listener,
    sessions: SessionQueue,
    /// Where the publisher's stream goes.
    stream: Option<SyncSender<TimestampedBytes>>,
}

impl Port {
    fn serve(&mut self) -> io::Result<std::convert::Infallible> {
        let mut buffer = [0; listener::MAX_MTU as usize];
        loop {
            // Read first, or a pause of ours just after the look would pass for the encoder's silence.
            let before = clock::now();
            if !self.timestamper.look(&self.socket)? {
                self.listener.handle_idle(before);
            } else if let Ok((len, from)) = self.socket.recv_from(&mut buffer) {
                let came = self.timestamper.earliest();
                self.listener.handle_datagram(clock::now(), came, from, &buffer[..len]);
            }
            while let Some(event) = self.listener.poll_event() {
                self.on_event(event);
            }
        }
    }

    fn warn_of_loss(&self, why: impl std::fmt::Display) {
        self.sessions
            .operator
            .warn("input_lost", format!("The SRT input is damaged, because {why}."));
    }

    fn on_event(&mut self, event: Event) {
        match event {
            // What is lost is asked for again.
            Event::Send(to, datagram) => _ = self.socket.send_to(&datagram, to),
            Event::Connected(from) => {
                let ((sender, stream), sessions) =
                    (mpsc::sync_channel(QUEUE), self.sessions.clone());
                self.stream = Some(sender);
                let route = format!("over SRT from {from}");
                thread::spawn(move || sessions.admit(stream.into_iter().map(Ok), route));
            }
            Event::Payload(payload) => {
                let outcome = self.stream.as_ref().map(|stream| stream.try_send(payload));
                match outcome {
                    Some(Err(TrySendError::Disconnected(_))) => {
                        self.listener.disconnect(clock::now())
                    }
                    Some(Err(TrySendError::Full(_))) => self.warn_of_loss(
                        "the origin could not keep up with it. Give it more processor",
                    ),
                    Some(Ok(())) | None => {}
                }
            }
            Event::Lost(why) => self.warn_of_loss(why),
            Event::Disconnected => self.stream = None,
            Event::Refused(from, why) => self.sessions.refuse("SRT", from, why),
        }
    }
}
