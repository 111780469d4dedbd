//! An RTMP server for one publisher at a time. The stream key is checked here, because ffmpeg's own
//! listener lets any key in; ffmpeg then remuxes what is published as MPEG-TS.

mod amf;
mod chunk;
mod flv;
mod listener;
mod session;

use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use self::listener::{Connection, Listener};
pub use self::session::Session;
use super::ffmpeg::{self, Ffmpeg, REPACK};
use super::{IngestError, SessionQueue};

/// TCP may take seconds to get over a loss, and a newcomer with the key need not wait for this.
const TIMEOUT: Duration = Duration::from_secs(10);
/// An encoder with no sound is waited for this long, and not for ffmpeg's 90 s.
const READ_FLV: &str = "-analyzeduration 1000000 -fpsprobesize 0 -f flv -i pipe:0";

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
}

pub fn listen(
    address: SocketAddr,
    key: String,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    ffmpeg::require("pipe")?;
    let (bound, mut listener) =
        Listener::bind(address, key).map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        let mut publisher: Option<TcpStream> = None;
        loop {
            let connection = listener.accept(|peer| {
                sessions.notify(format!(
                    "Refused an encoder over RTMP from {peer}: {}.",
                    Error::WrongKey
                ));
            });
            // Whoever showed the key last publishes: the one before may be a connection that died.
            let _ = publisher.map(|stream| stream.shutdown(Shutdown::Both));
            publisher = connection.stream.try_clone().ok();
            let sessions = sessions.clone();
            thread::spawn(move || publish(connection, &sessions));
        }
    });
    Ok(bound)
}

fn publish(mut connection: Connection, sessions: &SessionQueue) {
    if let Err(error) = remux(&mut connection, sessions) {
        sessions.notify(format!("Dropped the encoder: {error}"));
    }
    // The listener's thread holds the socket open too.
    let _ = connection.stream.shutdown(Shutdown::Both);
}

/// Returns when the connection is over. That is reported when its stream ends.
fn remux(connection: &mut Connection, sessions: &SessionQueue) -> io::Result<()> {
    connection.stream.set_nonblocking(false)?;
    connection.stream.set_read_timeout(Some(TIMEOUT))?;
    connection.stream.set_write_timeout(Some(TIMEOUT))?;
    let (mut input, ffmpeg) = Ffmpeg::filter(READ_FLV.split(' ').chain(REPACK.split(' ')))?;
    sessions.admit(ffmpeg.output(), format!("over RTMP from {}", connection.peer));
    let mut is_open = true;
    while input.write_all(&connection.session.take_flv()).is_ok() && is_open {
        is_open = connection.read().is_ok();
    }
    Ok(())
}
