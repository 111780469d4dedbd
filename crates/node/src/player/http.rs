//! Serves the stream to media players, as one endless HTTP response each, or as HLS.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use swarmcast_proto::{Instant, TimeDelta};

use super::hls::Segmenter;
use super::request::{self, Request, Resource, refuse};
use super::sink::wait_for_room;
use super::{Cause, Cue, Outcome, Queue, Sink, queue};
use crate::clock;

const MOST_CONNECTIONS: usize = 32;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);
/// Left alone, the kernel would store megabytes of ageing video for a player that has stopped.
const SEND_BUFFER_BYTES: usize = 128 << 10;
/// The longest run since a keyframe that is kept for newcomers. It must fit in their queues.
const MOST_RECENT: usize = 128;
/// A player that asks for the playlist before there is one is kept waiting this long.
const PLAYLIST_PATIENCE: TimeDelta = TimeDelta::secs(30);
/// An HLS player that has asked for nothing for this long has gone.
const HLS_ABSENCE: TimeDelta = TimeDelta::secs(8);
const MPEG_TS: &str = "video/mp2t";

/// A running server.
pub struct HttpServer(Arc<Shared>);

struct Shared {
    audience: Mutex<Audience>,
    connections: AtomicUsize,
    report: Box<dyn Fn(SocketAddr, Outcome) + Send + Sync>,
}

#[derive(Default)]
struct Audience {
    players: Vec<Queue>,
    /// Everything since the last keyframe, so that a newcomer has a picture at once.
    recent: Vec<Cue>,
    closed: bool,
    segments: Segmenter,
    /// When an HLS player was last heard from.
    hls_heard: Option<Instant>,
}

impl HttpServer {
    /// Starts serving those that it `admits`. `report` hears what each player misses through its
    /// own slowness.
    pub fn start(
        listener: TcpListener,
        admits: fn(IpAddr) -> bool,
        report: impl Fn(SocketAddr, Outcome) + Send + Sync + 'static,
    ) -> Self {
        let shared = Arc::new(Shared {
            audience: Mutex::default(),
            connections: AtomicUsize::new(0),
            report: Box::new(report),
        });
        let server = Self(shared.clone());
        thread::spawn(move || accept(&listener, admits, &shared));
        server
    }

    /// Passes a cue to every player, without blocking.
    pub fn push(&self, cue: &Cue) {
        let Cue::Play { generation, .. } = cue else { return };
        let Audience { players, recent, segments, .. } = &mut *self.0.audience.lock();
        segments.push(generation);
        let keyframe = generation.manifest().keyframe;
        if keyframe || recent.len() == MOST_RECENT {
            recent.clear();
        }
        if keyframe || !recent.is_empty() {
            recent.push(cue.clone());
        }
        players.retain_mut(|player| player.push(cue.clone()));
    }

    /// Ends each response once its player has had what is queued.
    pub fn close(&self) {
        let mut audience = self.0.audience.lock();
        (audience.players, audience.recent, audience.closed) = (Vec::new(), Vec::new(), true);
        audience.segments.end();
    }

    /// Whether any player is still fetching.
    pub fn is_busy(&self) -> bool {
        self.0.audience.lock().hls_heard.is_some_and(|heard| clock::now() - heard < HLS_ABSENCE)
            || self.0.connections.load(Ordering::Relaxed) > 0
    }
}

fn accept(listener: &TcpListener, admits: fn(IpAddr) -> bool, shared: &Arc<Shared>) {
    loop {
        let Ok((mut stream, peer)) = listener.accept() else {
            // Out of descriptors, most likely; that passes.
            thread::sleep(Duration::from_millis(100));
            continue;
        };
        if !admits(peer.ip()) {
            let _ = refuse(&mut stream, "403 Forbidden");
            continue;
        }
        if shared.connections.load(Ordering::Relaxed) >= MOST_CONNECTIONS {
            let _ = refuse(&mut stream, "503 Service Unavailable");
            continue;
        }
        shared.connections.fetch_add(1, Ordering::Relaxed);
        let shared = shared.clone();
        thread::spawn(move || {
            // Players come and go as they please; no error here concerns anyone else.
            let _ = serve(stream, peer, &shared);
            shared.connections.fetch_sub(1, Ordering::Relaxed);
        });
    }
}

fn serve(mut stream: TcpStream, peer: SocketAddr, shared: &Shared) -> io::Result<()> {
    stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    stream.set_nodelay(true)?;
    let request = match Request::read(&mut stream)? {
        Ok(request) => request,
        Err(status) => return refuse(&mut stream, status),
    };
    match request.resource {
        Resource::Stream => serve_stream(stream, &request, peer, shared),
        Resource::Playlist => serve_playlist(stream, &request, shared),
        Resource::Segment(number) => {
            let mut audience = shared.audience.lock();
            let segment = audience.segments.segment(number);
            audience.hls_heard = Some(clock::now());
            drop(audience);
            match segment {
                Some(bytes) => request.answer(&mut stream, MPEG_TS, &bytes),
                None => refuse(&mut stream, "404 Not Found"),
            }
        }
    }
}

fn serve_playlist(mut stream: TcpStream, request: &Request, shared: &Shared) -> io::Result<()> {
    let give_up = clock::now() + PLAYLIST_PATIENCE;
    while clock::now() < give_up {
        let mut audience = shared.audience.lock();
        audience.hls_heard = Some(clock::now());
        let playlist = audience.segments.playlist();
        drop(audience);
        if let Some(text) = playlist {
            return request.answer(&mut stream, "application/vnd.apple.mpegurl", text.as_bytes());
        }
        thread::sleep(Duration::from_millis(50));
    }
    refuse(&mut stream, "503 Service Unavailable")
}

fn serve_stream(
    stream: TcpStream,
    request: &Request,
    peer: SocketAddr,
    shared: &Shared,
) -> io::Result<()> {
    SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let mut response = Response { stream, chunked: request.knows_chunks };
    if !request.wants_body {
        return response.begin();
    }

    let (mut player, feed) = queue();
    let mut audience = shared.audience.lock();
    audience.recent.iter().for_each(|cue| _ = player.push(cue.clone()));
    let player = (!audience.closed).then_some(player);
    audience.players.extend(player);
    drop(audience);

    response.begin()?;
    let mut started = false;
    feed.run(&mut response, |outcome| match outcome {
        Outcome::Played { .. } => started = true,
        Outcome::Dropped(_) if !started => {}
        Outcome::Skipped(_, Cause::Swarm(_)) => {}
        missed => (shared.report)(peer, missed),
    })?;
    response.stream.write_all(&response.frame(&[]))
}

/// Chunks let a player tell the end of the broadcast from a broken connection.
struct Response {
    stream: TcpStream,
    chunked: bool,
}

impl Response {
    fn begin(&mut self) -> io::Result<()> {
        let framing = if self.chunked { "Transfer-Encoding: chunked\r\n" } else { "" };
        request::begin(&mut self.stream, MPEG_TS, framing)
    }

    /// What to send for `bytes`. If there are none, it ends the response.
    fn frame(&self, bytes: &[u8]) -> Vec<u8> {
        if !self.chunked {
            return bytes.to_vec();
        }
        [format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
    }
}

impl Sink for Response {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        let framed = self.frame(bytes);
        let room = wait_for_room(self.stream.as_fd(), framed.len(), deadline)?;
        if room && !bytes.is_empty() {
            self.stream.write_all(&framed)?;
        }
        Ok(room)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    fn start() -> (HttpServer, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        (HttpServer::start(listener, |_| true, |_, _| {}), address)
    }

    /// The connection, and the status code of the answer to `request`.
    fn ask(address: SocketAddr, request: &str) -> (TcpStream, String) {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        let mut head = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut head).unwrap();
        (stream, String::from_utf8_lossy(&head[9..]).into_owned())
    }

    #[test]
    fn only_a_request_for_the_stream_is_served() {
        let (_server, address) = start();
        let endless = format!("GET /{}", "a".repeat(request::LONGEST_REQUEST_BYTES - 5));
        for (request, status) in [
            ("GET /?from=vlc HTTP/1.1\r\n\r\n", "200"),
            ("HEAD /stream.ts HTTP/1.1\r\n\r\n", "200"),
            ("GET /favicon.ico HTTP/1.1\r\n\r\n", "404"),
            ("PUT / HTTP/1.1\r\n\r\n", "501"),
            ("\x16\x03\x01", "400"),
            (&endless, "400"),
        ] {
            assert_eq!(ask(address, request).1, status, "{request:.40}");
        }
    }

    #[test]
    fn players_beyond_the_limit_are_turned_away() {
        let (_server, address) = start();
        let _players = [(); MOST_CONNECTIONS].map(|()| ask(address, "GET / HTTP/1.1\r\n\r\n"));
        assert_eq!(ask(address, "").1, "503");
    }
}
