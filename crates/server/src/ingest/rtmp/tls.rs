//! The TLS beneath one RTMPS connection. See journal 1040.
//!
//! The client's hello is only parsed until [`TlsLayer::answer`] is called, so the listener decides
//! when a stranger may cost us a signature and a certificate chain.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::sync::Arc;

use swarmcast_rtmp::Error;
use tokio_rustls::rustls::server::{Accepted, Acceptor};
use tokio_rustls::rustls::{self, ServerConfig, ServerConnection};

pub enum TlsLayer {
    AwaitingHello(Box<Acceptor>),
    Unanswered(Box<Accepted>),
    Open(Box<ServerConnection>),
    Failed,
}

impl TlsLayer {
    pub fn new() -> Self {
        Self::AwaitingHello(Box::default())
    }

    /// Reads `stream` once, and returns all that can now be decrypted. None is held back, since
    /// the caller waits on the socket for more.
    pub fn read(&mut self, stream: &mut impl Read) -> Result<Vec<u8>, Error> {
        let mut plaintext = Vec::new();
        match self {
            Self::AwaitingHello(acceptor) => {
                bytes_read(acceptor.read_tls(stream))?;
                if let Some(hello) = acceptor.accept().map_err(|_| Error::NotTls)? {
                    *self = Self::Unanswered(hello.into());
                }
            }
            Self::Open(connection) => {
                bytes_read(connection.read_tls(stream))?;
                let outcome = connection.process_new_packets();
                outcome.map_err(|error| match (error, connection.is_handshaking()) {
                    (_, true) => Error::TlsHandshake,
                    (rustls::Error::AlertReceived(_), false) => Error::Disconnected,
                    (_, false) => Error::Altered,
                })?;
                let end = connection.reader().read_to_end(&mut plaintext);
                let is_open = end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
                if !is_open && plaintext.is_empty() {
                    return Err(Error::Disconnected);
                }
            }
            Self::Unanswered(_) | Self::Failed => return Err(Error::Disconnected),
        }
        Ok(plaintext)
    }

    /// Makes our side of the handshake, which the next [`Self::encrypt`] returns.
    pub fn answer(&mut self, config: Arc<ServerConfig>) -> Result<(), Error> {
        let Self::Unanswered(hello) = mem::replace(self, Self::Failed) else {
            unreachable!("only a hello is answered")
        };
        *self = Self::Open(hello.into_connection(config).map_err(|_| Error::TlsHandshake)?.into());
        Ok(())
    }

    /// All that is to be sent, with `plaintext` as the last of it.
    pub fn encrypt(&mut self, plaintext: &[u8]) -> Result<Vec<u8>, Error> {
        let mut records = Vec::new();
        if let Self::Open(connection) = self {
            connection.writer().write_all(plaintext).map_err(|_| Error::Disconnected)?;
            while connection.wants_write() {
                connection.write_tls(&mut records).expect("a vector takes any write");
            }
        }
        Ok(records)
    }
}

/// How many bytes a read brought. That is none if a signal cut it short.
pub fn bytes_read(outcome: io::Result<usize>) -> Result<usize, Error> {
    match outcome {
        Ok(len @ 1..) => Ok(len),
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(0),
        _ => Err(Error::Disconnected),
    }
}
