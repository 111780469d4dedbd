//! An RTMP or RTMPS server for one publisher at a time. See journal 74 and 1040.

mod amf;
mod chunk;
mod flv;
mod listener;
mod session;
mod tls;

use std::io;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use self::listener::{Connection, Listener};
pub use self::session::Session;
use super::source::TimestampedBytes;
use super::{IngestError, IngestTimestamper, SessionQueue};
use crate::gateway::Tls;
use crate::{Egress, clock};

/// TCP may take seconds to get over a loss, and a newcomer with the key need not wait for this.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A look for input that takes longer than this was our own pause, and not the encoder's silence.
const LONGEST_LOOK: Duration = Duration::from_millis(200);

/// Why an RTMP connection is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not RTMP.
    #[error("it does not speak RTMP")]
    Malformed,
    /// The client sent more than it takes to show a key, without doing so.
    #[error("it sent too much before its stream key")]
    OverBudget,
    /// The client asked to publish under another key.
    #[error("its stream key is wrong")]
    WrongKey,
    /// The client closed its stream, or asked to play one.
    #[error("it has nothing to publish")]
    NothingToPublish,
    /// The connection closed or timed out.
    #[error("it has gone")]
    Disconnected,
    /// The client of an RTMPS port began with something else than a TLS hello.
    #[error("it does not speak TLS; publish to rtmps://")]
    NotTls,
    /// One side gave up the TLS handshake.
    #[error("the TLS handshake failed; check that the origin has a certificate which it trusts")]
    TlsHandshake,
    /// A TLS record failed its check.
    #[error("what it sent was altered on its way")]
    Altered,
}

/// How many bytes a read brought. That is none if a signal cut it short.
fn bytes_read(outcome: io::Result<usize>) -> Result<usize, Error> {
    match outcome {
        Ok(len @ 1..) => Ok(len),
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(0),
        _ => Err(Error::Disconnected),
    }
}

/// With `tls`, it takes RTMPS and nothing else.
pub fn listen(
    address: SocketAddr,
    key: String,
    tls: Option<Tls>,
    egress: Egress,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    let protocol = if tls.is_some() { "RTMPS" } else { "RTMP" };
    let (bound, mut listener) = Listener::bind(address, key, tls, egress)
        .map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        let mut last: Weak<TcpStream> = Weak::new();
        loop {
            let connection = listener.accept(|peer, why| sessions.refuse(protocol, peer, why));
            // Whoever showed the key last publishes: the one before may be a connection that died.
            let _ = last.upgrade().map(|stream| stream.shutdown(Shutdown::Both));
            let handle = connection.stream.try_clone().ok().map(Arc::new);
            last = handle.as_ref().map(Arc::downgrade).unwrap_or_default();
            let (sessions, route) =
                (sessions.clone(), format!("over {protocol} from {}", connection.peer));
            let timestamper = IngestTimestamper::since(clock::now());
            let publisher = Publisher {
                connection,
                _handle: handle,
                timestamper,
                is_open: true,
                queue: sessions.clone(),
            };
            thread::spawn(move || sessions.admit(publisher, route));
        }
    });
    Ok(bound)
}

/// What a client that has shown the key publishes, as FLV.
struct Publisher {
    connection: Connection,
    /// The listener's thread shuts the socket down by this, but must not keep it open: only a close
    /// resets an encoder that is waiting for room to send.
    _handle: Option<Arc<TcpStream>>,
    timestamper: IngestTimestamper,
    is_open: bool,
    queue: SessionQueue,
}

impl Iterator for Publisher {
    type Item = io::Result<TimestampedBytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut silence = Duration::ZERO;
        loop {
            self.connection.meter.settle_for_encoder(&self.connection.stream);
            let flv = self.connection.session.take_flv();
            if !flv.is_empty() {
                let SessionQueue { operator, rendition, .. } = &self.queue;
                operator.declare_rate(*rendition, self.connection.session.declared_rate());
                return Some(Ok((self.timestamper.earliest(), flv)));
            } else if !self.is_open {
                return None;
            }
            let before = Instant::now();
            self.is_open = match self.timestamper.look(&self.connection.stream) {
                Ok(true) => {
                    let outcome = self.connection.read();
                    if outcome == Err(Error::Altered) {
                        self.queue.refuse("RTMPS", self.connection.peer, Error::Altered);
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
