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
use std::net::SocketAddr;
use std::sync::mpsc::{self, SyncSender, TrySendError};

use swarmcast_node::{Socket, Udp};
use swarmcast_proto::connection::Transmit;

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
    let (bound, socket) = bind(address).map_err(|error| IngestError::Listen(address, error))?;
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

/// An encoder drops a reply that is not from the address that it called.
fn bind(address: SocketAddr) -> io::Result<(SocketAddr, Udp)> {
    udp::refuse_multicast(address)?;
    let mut socket = Udp::bind(address)?;
    socket.answer_from_called_address()?;
    Ok((socket.local_addr()?, socket))
}

/// Drives a [`Listener`] from a socket.
struct Port {
    socket: Udp,
    timestamper: IngestTimestamper,
    listener: Listener,
    operator: Operator,
    /// Where each publisher's stream goes.
    outputs: HashMap<SocketAddr, SyncSender<TimestampedBytes>>,
}

impl Port {
    fn serve(&mut self) -> io::Result<std::convert::Infallible> {
        loop {
            // Read first, or a pause of ours just after the look would pass for the encoder's silence.
            let before = clock::now();
            if !self.timestamper.look(&self.socket)? {
                self.listener.handle_idle(before);
                self.take_events();
                continue;
            }
            let (came, mut batch) = (self.timestamper.earliest(), Vec::new());
            // What could not be read is asked for again.
            let _ = self.socket.receive(|from, datagram| {
                let len = datagram.len().min(listener::MAX_MTU as usize);
                batch.push((from, datagram[..len].to_vec()));
            });
            for (from, datagram) in batch {
                self.listener.handle_datagram(clock::now(), came, from, &datagram);
                self.take_events();
            }
        }
    }

    fn take_events(&mut self) {
        while let Some(event) = self.listener.poll_event() {
            self.on_event(event);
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
            Event::Send(to, datagram) => {
                self.socket.send([Transmit::new(to, &datagram)].into_iter())
            }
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
