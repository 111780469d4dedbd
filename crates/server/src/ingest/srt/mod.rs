//! The receiving half of SRT's live mode (draft-sharabayko-srt-01). See journal 170.

mod keys;
mod listener;
mod packet;
mod receiver;
#[cfg(test)]
mod tests;
mod used;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, SyncSender, TrySendError};

pub use self::keys::Cipher;
pub use self::listener::{Event, Listener};
pub use self::used::UsedHandshakes;
use super::operator::Operator;
use super::source::TimestampedBytes;
use super::{EncoderDirectory, IngestError, IngestTimestamper, udp};
use crate::{Egress, clock, fresh_seed};

/// Packets that may await the input's thread. Beyond them they are dropped, because an encoder that
/// is not answered disconnects.
const QUEUE: usize = 8_192;

pub fn listen(
    address: SocketAddr,
    (suffix, cipher): (&'static str, Cipher),
    used: UsedHandshakes,
    egress: Egress,
    streams: EncoderDirectory,
) -> Result<SocketAddr, IngestError> {
    let timestamper = IngestTimestamper::since(clock::now());
    let (bound, socket) =
        udp::bind(address).map_err(|error| IngestError::Listen(address, error))?;
    socket.set_nonblocking(true)?;
    let operator = streams.operator.clone();
    let mut listener = Listener::among((streams, suffix), used, fresh_seed()?, egress);
    listener.cipher = cipher;
    let mut port = Port { socket, timestamper, listener, operator, outputs: HashMap::new() };
    crate::vital::spawn(move || {
        let Err(error) = port.serve();
        port.operator.notify(format!("The SRT input has failed: {error}"));
    });
    Ok(bound)
}

/// Drives a [`Listener`] from a socket.
struct Port {
    socket: UdpSocket,
    timestamper: IngestTimestamper,
    listener: Listener,
    operator: Operator,
    /// Where each publisher's stream goes.
    outputs: HashMap<SocketAddr, SyncSender<TimestampedBytes>>,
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

    fn warn_of_loss(&self, publisher: SocketAddr, why: impl std::fmt::Display) {
        if let Some(claim) = self.listener.claim_of(publisher) {
            claim
                .encoders
                .operator()
                .warn("input_lost", format!("The SRT input is damaged, because {why}."));
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            // What is lost is asked for again.
            Event::Send(to, datagram) => _ = self.socket.send_to(&datagram, to),
            Event::Connected(from) => {
                let Some(claim) = self.listener.claim_of(from) else { return };
                let (sender, stream) = mpsc::sync_channel(QUEUE);
                self.outputs.insert(from, sender);
                claim
                    .connect(stream.into_iter().map(Ok), format!("over SRT from {from}"), |_| None);
            }
            Event::Payload(from, payload) => {
                match self.outputs.get(&from).map(|output| output.try_send(payload)) {
                    Some(Err(TrySendError::Disconnected(_))) => {
                        self.listener.disconnect(clock::now(), from)
                    }
                    Some(Err(TrySendError::Full(_))) => self.warn_of_loss(
                        from,
                        "the origin could not keep up with it. Give it more processor",
                    ),
                    Some(Ok(())) | None => {}
                }
            }
            Event::Lost(from, why) => self.warn_of_loss(from, why),
            Event::Disconnected(from) => _ = self.outputs.remove(&from),
            Event::Refused(from, why) => self.operator.refuse("SRT", from, why),
        }
    }
}
