//! One connection to an origin, with TLS or without. Nothing in it waits for long.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use swarmcast_node::{clock, http_client};
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_rtmp::{Error, FeedClient, Refusal};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{self, ClientConfig, ClientConnection, StreamOwned};

use super::destination::Destination;

/// A lost attempt is sooner repeated by us than by the kernel.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// An origin reports its progress several times a second, so one that is silent for this long has gone.
const SILENCE: TimeDelta = TimeDelta::secs(3);
/// How often a socket is tried that is full, or from which an answer is due.
const RETRY: Duration = Duration::from_millis(2);

static TLS: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| Arc::new(http_client::tls_config()));

/// Why a connection is over.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it refuses the stream key")]
    WrongKey,
    #[error("it refuses the stream: {}", .0.reason)]
    Refused(Refusal),
    #[error("its certificate is not to be trusted ({0}); if it is your own, set SSL_CERT_FILE")]
    Certificate(rustls::Error),
    #[error("it has not answered in RTMP; check the port, and rtmps:// or rtmp://")]
    NoHandshake,
    #[error("it has not answered the stream key; it may be older than this program")]
    NoAnswer,
    #[error("it has gone silent")]
    Silent,
    #[error("it has closed the connection")]
    Closed,
    #[error("{0}")]
    Network(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(why @ rustls::Error::InvalidCertificate(_)) => Self::Certificate(why.clone()),
            _ if error.kind() == ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Network(error),
        }
    }
}

trait Stream: Read + Write {}

impl<T: Read + Write> Stream for T {}

pub struct Connection {
    pub client: FeedClient,
    stream: Box<dyn Stream>,
    unsent: Vec<u8>,
    heard: Instant,
}

impl Connection {
    /// Returns once a feed can be offered.
    pub fn open(origin: &Destination) -> Result<Self, Failure> {
        let mut socket = Err(io::Error::other("its name has no address"));
        for address in (&*origin.host, origin.port).to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let stream: Box<dyn Stream> = if origin.is_tls {
            let name = ServerName::try_from(origin.host.clone()).map_err(io::Error::other)?;
            let tls = ClientConnection::new(TLS.clone(), name).map_err(io::Error::other)?;
            Box::new(StreamOwned::new(tls, socket))
        } else {
            Box::new(socket)
        };
        let (client, unsent) = Default::default();
        let mut connection = Self { client, stream, unsent, heard: clock::now() };
        match connection.wait_for(|it| it.has_shaken_hands().then_some(())) {
            Ok(()) => Ok(connection),
            Err(failure @ Failure::Certificate(_)) => Err(failure),
            Err(_) => Err(Failure::NoHandshake),
        }
    }

    /// How many of the feed's bytes the origin has, in answer to an offer.
    pub fn await_answer(&mut self) -> Result<u64, Failure> {
        let answer = self.wait_for(FeedClient::take_progress);
        answer.map_err(|it| if matches!(it, Failure::Silent) { Failure::NoAnswer } else { it })
    }

    fn wait_for<T>(&mut self, take: impl Fn(&mut FeedClient) -> Option<T>) -> Result<T, Failure> {
        loop {
            let outcome = self.exchange();
            if let Some(taken) = take(&mut self.client) {
                return Ok(taken);
            }
            outcome?;
            thread::sleep(RETRY);
        }
    }

    /// Reads what has come, and writes what fits. Returns whether that was all, or else waits a moment.
    pub fn exchange(&mut self) -> Result<bool, Failure> {
        let mut buffer = [0; 4_096];
        match unless_blocked(self.stream.read(&mut buffer))? {
            Some(0) => return Err(Failure::Closed),
            Some(len) => {
                self.heard = clock::now();
                let outcome = self.client.handle_input(&buffer[..len]);
                outcome.map_err(|error| match self.client.take_refusal() {
                    Some(refusal) => Failure::Refused(refusal),
                    None if error == Error::WrongKey => Failure::WrongKey,
                    None => Failure::NoHandshake,
                })?;
            }
            None if clock::now() - self.heard > SILENCE => return Err(Failure::Silent),
            None => {}
        }
        self.unsent.extend(self.client.take_output());
        if !self.unsent.is_empty() {
            self.unsent.drain(..unless_blocked(self.stream.write(&self.unsent))?.unwrap_or(0));
        }
        let is_flushed = unless_blocked(self.stream.flush())?.is_some() && self.unsent.is_empty();
        if !is_flushed {
            thread::sleep(RETRY);
        }
        Ok(is_flushed)
    }
}

fn unless_blocked<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        outcome => outcome.map(Some),
    }
}
