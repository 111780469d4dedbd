//! SRT, by ffmpeg, whose libsrt checks the passphrase. See journal 73.
//!
//! An ffmpeg serves one caller, and cannot tell one that has died from one whose line has paused.
//! So the port is ours, and we forward datagrams to two of them on loopback: one that has the
//! publisher, and a standby that takes new handshakes. Whoever it accepts replaces the publisher.

use std::collections::HashMap;
use std::io;
use std::mem;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::ChildStdin;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::ffmpeg::{self, Ffmpeg, WRITE_TS};
use super::{IngestError, SILENCE, SessionQueue, udp};

const REMUX: &str = "-protocol_whitelist pipe,srt -analyzeduration 1 -fpsprobesize 0 \
    -f concat -safe 0 -i pipe:0 -map 0:V? -map 0:a? -map 0:s? -c copy";
/// Keeps an ffmpeg that fails at once from being started in a tight loop.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// A caller is remembered until this many others have called, which need only outlast a reply on loopback.
const MAX_CALLERS: usize = 4_096;
const MAX_DATAGRAM_BYTES: usize = 1_500;

/// The handshake types with which a listener accepts, or refuses for the passphrase's sake.
const CONCLUSION: u32 = u32::MAX;
const REJECT_BAD_SECRET: u32 = 1_010;
const REJECT_UNSECURE: u32 = 1_011;

/// The fields of a handshake packet that say where it belongs.
struct Handshake {
    destination_id: u32,
    kind: u32,
    source_id: u32,
}

impl Handshake {
    fn parse(datagram: &[u8]) -> Option<Self> {
        let word = |at| Some(u32::from_be_bytes(*datagram.get(at..)?.first_chunk()?));
        let handshake = Self { destination_id: word(12)?, kind: word(36)?, source_id: word(40)? };
        datagram.starts_with(&[0x80, 0]).then_some(handshake)
    }
}

struct Proxy {
    socket: UdpSocket,
    passphrase: String,
    sessions: SessionQueue,
    publisher: Option<Publisher>,
    standby: Backend,
    /// The address of each recent caller by its socket id, newer ones first.
    callers: [HashMap<u32, SocketAddr>; 2],
}

struct Publisher {
    address: SocketAddr,
    socket_id: u32,
    backend: Backend,
}

/// An ffmpeg that listens on loopback, and ends when this is dropped.
struct Backend {
    socket: UdpSocket,
    /// Waits for its first output, and hands that to the input thread.
    starter: JoinHandle<()>,
    _watchdog: ChildStdin,
}

pub fn listen(
    address: SocketAddr,
    passphrase: String,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    ffmpeg::require("srt")?;
    let (bound, socket) =
        udp::bind(address).map_err(|error| IngestError::Listen(address, error))?;
    socket.set_nonblocking(true)?;
    let (standby, callers) = (Backend::start(&passphrase, &sessions)?, Default::default());
    let mut proxy = Proxy { socket, passphrase, sessions, publisher: None, standby, callers };
    thread::spawn(move || {
        loop {
            if let Err(error) = proxy.turn() {
                proxy.sessions.notify(format!("Cannot start ffmpeg for SRT: {error}"));
                thread::sleep(PAUSE_AFTER_FAILURE);
            }
        }
    });
    Ok(bound)
}

impl Proxy {
    /// Forwards a datagram from each socket. SRT repairs what is lost, so errors in that are ignored.
    fn turn(&mut self) -> io::Result<()> {
        self.wait();
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        if let Ok((len, from)) = self.socket.recv_from(&mut buffer) {
            let _ = self.backend_for(&buffer[..len], from).map(|it| it.socket.send(&buffer[..len]));
        }
        if let Some(Publisher { address, backend, .. }) = &self.publisher
            && let Ok(len) = backend.socket.recv(&mut buffer)
        {
            let _ = self.socket.send_to(&buffer[..len], address);
        }
        if let Ok(len) = self.standby.socket.recv(&mut buffer) {
            self.on_standby_reply(&buffer[..len])?;
        } else if self.standby.starter.is_finished() {
            self.standby = Backend::start(&self.passphrase, &self.sessions)?;
        }
        Ok(())
    }

    fn wait(&self) {
        let backends = self.publisher.iter().map(|it| &it.backend).chain([&self.standby]);
        let sockets = backends.map(|it| &it.socket).chain([&self.socket]);
        let mut fds: Vec<_> = sockets.map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
        let _ = poll(&mut fds, Timespec::try_from(PAUSE_AFTER_FAILURE).ok().as_ref());
    }

    fn backend_for(&mut self, datagram: &[u8], from: SocketAddr) -> Option<&Backend> {
        let publisher = self.publisher.as_ref().filter(|it| it.address == from);
        match Handshake::parse(datagram) {
            Some(Handshake { source_id, .. })
                if publisher.is_none_or(|it| it.socket_id != source_id) =>
            {
                if self.callers[0].len() == MAX_CALLERS {
                    self.callers[1] = mem::take(&mut self.callers[0]);
                }
                self.callers[0].insert(source_id, from);
                Some(&self.standby)
            }
            _ => publisher.map(|it| &it.backend),
        }
    }

    fn on_standby_reply(&mut self, datagram: &[u8]) -> io::Result<()> {
        let Some(Handshake { destination_id: socket_id, kind, .. }) = Handshake::parse(datagram)
        else {
            return Ok(());
        };
        let Some(&address) = self.callers.iter().find_map(|it| it.get(&socket_id)) else {
            return Ok(());
        };
        let _ = self.socket.send_to(datagram, address);
        if kind == CONCLUSION {
            let backend =
                mem::replace(&mut self.standby, Backend::start(&self.passphrase, &self.sessions)?);
            self.publisher = Some(Publisher { address, socket_id, backend });
        } else if matches!(kind, REJECT_BAD_SECRET | REJECT_UNSECURE) {
            self.sessions.notify(format!(
                "Refused an encoder over SRT from {address}: its passphrase is wrong."
            ));
        }
        Ok(())
    }
}

impl Backend {
    fn start(passphrase: &str, sessions: &SessionQueue) -> io::Result<Self> {
        let any_port = (Ipv4Addr::LOCALHOST, 0).into();
        let (_, socket) = udp::bind(any_port)?;
        // ffmpeg would not say which port it took.
        let (address, _) = udp::bind(any_port)?;
        socket.connect(address)?;
        socket.set_nonblocking(true)?;
        // Any user of the machine can read a process's arguments. The only other way to give ffmpeg
        // a protocol's options is a script for its concat demuxer, which is why the stream is remuxed.
        let script = format!(
            "ffconcat version 1.0\nfile srt://{address}\noption mode listener\noption timeout {}\n\
             option passphrase {passphrase}\noption analyzeduration 2000000\noption fpsprobesize 0\n",
            SILENCE.as_micros()
        );
        let ((_watchdog, ffmpeg), sessions) = (
            Ffmpeg::source(REMUX.split(' ').chain(WRITE_TS.split(' ')), &script)?,
            sessions.clone(),
        );
        let starter = thread::spawn(move || match ffmpeg.started() {
            Ok(stream) => _ = sessions.admit(stream, "over SRT".into()),
            Err(error) => {
                sessions.notify(format!("Listening for SRT again: {error}"));
                thread::sleep(PAUSE_AFTER_FAILURE);
            }
        });
        Ok(Self { socket, starter, _watchdog })
    }
}
