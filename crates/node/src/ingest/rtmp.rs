//! RTMP. The stream key is checked here, because ffmpeg's own listener lets any key in.

use std::collections::VecDeque;
use std::error::Error;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::ChildStdin;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rml_rtmp::handshake::{Handshake, HandshakeProcessResult, PeerType};
use rml_rtmp::sessions::{
    ServerSession, ServerSessionConfig, ServerSessionEvent as Event, ServerSessionResult as Step,
};

use super::ffmpeg::{self, Ffmpeg, REPACK};
use super::flv::{self, Kind};
use super::{Door, IngestError, READ_BYTES};

/// Connections that have not shown the key. The oldest makes way for a new one.
const MOST_STRANGERS: usize = 64;
/// What one of them may send: the handshake and a few commands. It bounds how deeply their values
/// nest, and so the stack that the parser needs.
const STRANGER_BYTES: usize = 12 << 10;
const STACK_BYTES: usize = 16 << 20;
/// TCP may take seconds to get over a loss, and a newcomer with the key need not wait for this.
const TIMEOUT: Duration = Duration::from_secs(10);
/// An encoder with no sound is waited for this long, and not for ffmpeg's 90 s.
const READ_FLV: &str = "-analyzeduration 1000000 -fpsprobesize 0 -f flv -i pipe:0";

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

struct Server {
    key: blake3::Hash,
    door: Door,
    callers: Mutex<Callers>,
}

/// Held weakly, so that a connection is closed as soon as its thread is done with it.
#[derive(Default)]
struct Callers {
    strangers: VecDeque<Weak<TcpStream>>,
    publisher: Option<Weak<TcpStream>>,
}

pub fn listen(address: SocketAddr, key: String, door: Door) -> Result<SocketAddr, IngestError> {
    ffmpeg::require("pipe")?;
    let listener = TcpListener::bind(address).map_err(|e| IngestError::Listen(address, e))?;
    let bound = listener.local_addr()?;
    let key = blake3::hash(key.as_bytes());
    let server = Arc::new(Server { key, door, callers: Mutex::default() });
    thread::spawn(move || {
        loop {
            if listener.accept().and_then(|(stream, peer)| server.greet(stream, peer)).is_err() {
                // Out of descriptors or threads, most likely; that passes.
                thread::sleep(Duration::from_millis(100));
            }
        }
    });
    Ok(bound)
}

impl Server {
    fn greet(self: &Arc<Self>, stream: TcpStream, peer: SocketAddr) -> io::Result<()> {
        let stream = Arc::new(stream);
        let strangers = &mut self.callers.lock().strangers;
        strangers.retain(|stranger| stranger.strong_count() > 0);
        if strangers.len() >= MOST_STRANGERS {
            hang_up(strangers.pop_front());
        }
        strangers.push_back(Arc::downgrade(&stream));
        let mut caller = Caller { server: self.clone(), stream, peer, read: 0, repacker: None };
        let thread = thread::Builder::new().stack_size(STACK_BYTES);
        thread.spawn(move || {
            // A publisher's leaving is reported when its stream ends, and a stranger's is no news.
            let _ = caller.serve();
        })?;
        Ok(())
    }

    /// Whoever showed the key last publishes: the one before may be a connection that has died.
    fn promote(&self, stream: &Arc<TcpStream>) {
        let (mut callers, stream) = (self.callers.lock(), Arc::downgrade(stream));
        callers.strangers.retain(|stranger| !stranger.ptr_eq(&stream));
        hang_up(callers.publisher.replace(stream));
    }
}

fn hang_up(stream: Option<Weak<TcpStream>>) {
    let _ = stream.and_then(|it| it.upgrade()).map(|it| it.shutdown(Shutdown::Both));
}

struct Caller {
    server: Arc<Server>,
    stream: Arc<TcpStream>,
    peer: SocketAddr,
    /// Bytes read while it was a stranger.
    read: usize,
    /// The way into ffmpeg, once the key has been shown.
    repacker: Option<ChildStdin>,
}

impl Caller {
    /// Returns only when the connection is over.
    fn serve(&mut self) -> Outcome {
        self.stream.set_read_timeout(Some(TIMEOUT))?;
        self.stream.set_write_timeout(Some(TIMEOUT))?;
        self.stream.set_nodelay(true)?;
        let mut input = self.shake_hands()?;
        let (mut session, greeting) = ServerSession::new(ServerSessionConfig::new())?;
        self.follow(&mut session, greeting)?;
        loop {
            let steps = session.handle_input(&input)?;
            self.follow(&mut session, steps)?;
            input = self.receive()?;
        }
    }

    fn receive(&mut self) -> Outcome<Vec<u8>> {
        let mut bytes = vec![0; READ_BYTES];
        let len = self.stream.as_ref().read(&mut bytes)?;
        self.read += if self.repacker.is_none() { len } else { 0 };
        if len == 0 || self.read > STRANGER_BYTES {
            return Err("it has left, or said too much".into());
        }
        bytes.truncate(len);
        Ok(bytes)
    }

    /// Returns what came after the handshake.
    fn shake_hands(&mut self) -> Outcome<Vec<u8>> {
        let mut handshake = Handshake::new(PeerType::Server);
        loop {
            match handshake.process_bytes(&self.receive()?)? {
                HandshakeProcessResult::InProgress { response_bytes } => {
                    self.stream.as_ref().write_all(&response_bytes)?;
                }
                HandshakeProcessResult::Completed { response_bytes, remaining_bytes } => {
                    self.stream.as_ref().write_all(&response_bytes)?;
                    return Ok(remaining_bytes);
                }
            }
        }
    }

    fn follow(&mut self, session: &mut ServerSession, steps: Vec<Step>) -> Outcome {
        steps.into_iter().try_for_each(|step| match step {
            Step::OutboundResponse(packet) => Ok(self.stream.as_ref().write_all(&packet.bytes)?),
            Step::RaisedEvent(event) => self.on_event(session, event),
            Step::UnhandleableMessageReceived(_) => Ok(()),
        })
    }

    fn on_event(&mut self, session: &mut ServerSession, event: Event) -> Outcome {
        let request = match event {
            Event::ConnectionRequested { request_id, .. } => request_id,
            // Hashes are compared in constant time.
            Event::PublishStreamRequested { request_id, stream_key, .. }
                if blake3::hash(stream_key.as_bytes()) == self.server.key =>
            {
                self.publish()?;
                request_id
            }
            Event::PublishStreamRequested { request_id, .. } => {
                return self.refuse(session, request_id);
            }
            Event::AudioDataReceived { data, timestamp, .. } => {
                return self.repack(&flv::tag(Kind::Audio, timestamp.value, &data));
            }
            Event::VideoDataReceived { data, timestamp, .. } => {
                return self.repack(&flv::tag(Kind::Video, timestamp.value, &data));
            }
            Event::PublishStreamFinished { .. } | Event::PlayStreamRequested { .. } => {
                return Err("it has nothing to publish".into());
            }
            _ => return Ok(()),
        };
        let steps = session.accept_request(request)?;
        self.follow(session, steps)
    }

    fn refuse(&mut self, session: &mut ServerSession, request: u32) -> Outcome {
        let reason = "its stream key is wrong";
        let notice = format!("Refused an encoder over RTMP from {}: {reason}.", self.peer);
        self.server.door.notify(notice);
        let steps = session.reject_request(request, "NetStream.Publish.BadName", "Wrong key")?;
        self.follow(session, steps)?;
        Err(reason.into())
    }

    fn publish(&mut self) -> Outcome {
        if self.repacker.is_some() {
            return Err("it is publishing already".into());
        }
        self.server.promote(&self.stream);
        let (repacker, stream) = Ffmpeg::filter(READ_FLV.split(' ').chain(REPACK.split(' ')))?;
        self.repacker = Some(repacker);
        self.server.door.admit(stream.output(), format!("over RTMP from {}", self.peer));
        self.repack(flv::HEADER)
    }

    fn repack(&mut self, flv: &[u8]) -> Outcome {
        Ok(self.repacker.as_mut().ok_or("it has not shown the key")?.write_all(flv)?)
    }
}
