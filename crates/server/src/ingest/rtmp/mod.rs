//! An RTMP or RTMPS server for publishers. See journal 74 and 1040.

mod amf;
mod chunk;
mod error;
mod flv;
mod listener;
mod session;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

pub use self::error::Error;
use self::error::bytes_read;
use self::listener::{Connection, Listener};
pub use self::session::Session;
use super::operator::Operator;
use super::source::TimestampedBytes;
use super::{EncoderDirectory, IngestError, IngestTimestamper};
use crate::gateway::Tls;
use crate::{Egress, clock};

/// TCP may take seconds to get over a loss, and a newcomer with the key need not wait for this.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A look for input that takes longer than this was our own pause, and not the encoder's silence.
const LONGEST_LOOK: Duration = Duration::from_millis(200);

/// With `tls`, it takes RTMPS and nothing else.
pub fn listen(
    address: SocketAddr,
    tls: Option<Tls>,
    egress: Egress,
    streams: EncoderDirectory,
) -> Result<SocketAddr, IngestError> {
    let (protocol, operator) =
        (if tls.is_some() { "RTMPS" } else { "RTMP" }, streams.operator.clone());
    let (bound, mut listener) = Listener::bind(address, streams, tls, egress)
        .map_err(|error| IngestError::Listen(address, error))?;
    crate::vital::spawn(move || {
        loop {
            let mut connection = listener.accept(|peer, why| operator.refuse(protocol, peer, why));
            let claim = connection.session.claim().expect("it has shown a key");
            connection.meter.earmark(claim.encoders.earmark());
            let route = format!("over {protocol} from {}", connection.peer);
            let timestamper = IngestTimestamper::since(clock::now());
            let publisher =
                Publisher { connection, timestamper, is_open: true, operator: operator.clone() };
            claim.connect(publisher, route, |it| it.connection.session.declared_rate());
        }
    });
    Ok(bound)
}

/// What a client that has shown the key publishes, as FLV.
struct Publisher {
    connection: Connection,
    timestamper: IngestTimestamper,
    is_open: bool,
    operator: Operator,
}

impl Iterator for Publisher {
    type Item = io::Result<TimestampedBytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut silence = Duration::ZERO;
        loop {
            self.connection.meter.settle_for_encoder(&self.connection.stream);
            let flv = self.connection.session.take_flv();
            if !flv.is_empty() {
                return Some(Ok((self.timestamper.earliest(), flv)));
            } else if !self.is_open {
                return None;
            }
            let before = Instant::now();
            self.is_open = match self.timestamper.look(&self.connection.stream) {
                Ok(true) => {
                    let outcome = self.connection.read();
                    if outcome == Err(Error::Altered) {
                        self.operator.refuse("RTMPS", self.connection.peer, Error::Altered);
                    }
                    outcome.is_ok()
                }
                Ok(false) => {
                    silence += before.elapsed().min(LONGEST_LOOK);
                    silence < TIMEOUT
                }
                Err(_) => false,
            };
        }
    }
}
