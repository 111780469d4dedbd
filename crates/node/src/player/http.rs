//! Serves the stream to media players, as one endless HTTP response each, or as HLS.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::fd::AsFd;
use socket2::SockRef;
use swarmcast_media::Format;
use swarmcast_media::hls::MediaPlaylist;
use swarmcast_media::ts::{PACKET_BYTES, SYNC};
use swarmcast_proto::{Instant, Rendition, TimeDelta};

use super::hls_feed::{HlsFeed, Poll};
use super::listener::{Listener, MAX_CONNECTIONS};
use super::request::{Method, Request, Resource};
use super::sink::{wait_for_room, write_by};
use super::user_agent::UserAgent;
use super::variants::Variants;
use super::{Access, Cause, Outcome, PlayerCommand, Queue, Sink, queue};
use crate::clock;
use crate::hls::Segmenter;

/// Left alone, the kernel would store megabytes of ageing video for a player that has stopped.
const SEND_BUFFER_BYTES: usize = 128 << 10;
/// A socket that has any room has a third of its buffer free, and so takes this much at once.
const MAX_WRITE_BYTES: usize = 256 * PACKET_BYTES;
/// The longest run since a keyframe that is kept for newcomers. It must fit in their queues.
const MAX_RECENT: usize = 128;
/// A player that asks for the playlist before there has been any video is kept waiting this long.
const PLAYLIST_PATIENCE: TimeDelta = TimeDelta::secs(30);
const MPEG_TS: &str = "video/mp2t";
pub(super) const PLAYLIST: &str = "application/vnd.apple.mpegurl";

/// A running server. It stops listening when dropped.
pub struct HttpServer(
    Arc<Shared>,
    #[expect(dead_code, reason = "it is held for its drop")] Listener,
);

struct Shared {
    audience: Mutex<Audience>,
    connections: Arc<AtomicUsize>,
    report: Box<dyn Fn(SocketAddr, Outcome) + Send + Sync>,
}

#[derive(Default)]
struct Audience {
    players: Vec<Queue>,
    /// Everything since the last keyframe, so that a newcomer has a picture at once.
    recent: Vec<PlayerCommand>,
    closed: bool,
    has_had_video: bool,
    short_segments: HlsFeed,
    keyframe_segments: HlsFeed,
    variants: Variants,
}

impl Audience {
    fn feed(&mut self, request: &Request) -> &mut HlsFeed {
        if request.user_agent.is_browser {
            &mut self.keyframe_segments
        } else {
            &mut self.short_segments
        }
    }

    fn playlist(&mut self, now: Instant, request: &Request, poll: Poll) -> Option<String> {
        let feed = self.feed(request);
        let is_script = request.user_agent.is_browser && !poll.counts_segments;
        let segments = match feed.playlist(now, poll) {
            None if is_script => feed.placeholder(now, poll)?,
            segments => segments?,
        };
        Some(if request.opens_hls() { self.variants.playlist(poll.player) } else { segments })
    }
}

impl HttpServer {
    /// Starts serving. `report` hears what each player misses through its own slowness.
    pub fn start(
        listener: TcpListener,
        access: Access,
        report: impl Fn(SocketAddr, Outcome) + Send + Sync + 'static,
    ) -> Self {
        let segments = || Segmenter::starting(SystemTime::now());
        let audience = Audience {
            short_segments: HlsFeed::new(segments()),
            keyframe_segments: HlsFeed::new(segments().cutting_at_keyframes()),
            ..Audience::default()
        };
        let shared = Arc::new(Shared {
            audience: Mutex::new(audience),
            connections: Arc::default(),
            report: Box::new(report),
        });
        let served = shared.clone();
        let handle = move |stream, peer, request| serve(stream, peer, request, &served);
        let listener = Listener::start(listener, access, shared.connections.clone(), handle);
        Self(shared, listener)
    }

    /// Passes a command to every player, without blocking.
    pub fn push(&self, command: &PlayerCommand) {
        let PlayerCommand::Play { generation, deadline, .. } = command else { return };
        let (now, audience) = (clock::now(), &mut *self.0.audience.lock());
        audience.has_had_video = true;
        audience.short_segments.push(now, generation, *deadline);
        audience.keyframe_segments.push(now, generation, *deadline);
        let Audience { players, recent, .. } = audience;
        let keyframe = generation.manifest().keyframe;
        if keyframe || recent.len() == MAX_RECENT {
            recent.clear();
        }
        if keyframe || !recent.is_empty() {
            recent.push(command.clone());
        }
        players.retain_mut(|player| player.push(command.clone()));
    }

    /// Tells HLS players of these, highest first, and returns the one that they ask for, if any.
    pub fn offer_renditions(&self, renditions: &[Rendition]) -> Option<u8> {
        let variants = &mut self.0.audience.lock().variants;
        variants.renditions = renditions.into();
        variants.wanted(clock::now())
    }

    /// Ends each response once its player has had what is queued.
    pub fn close(&self) {
        let mut audience = self.0.audience.lock();
        (audience.players, audience.recent, audience.closed) = (Vec::new(), Vec::new(), true);
        audience.short_segments.end();
        audience.keyframe_segments.end();
    }

    /// Whether any player is still fetching.
    pub fn is_busy(&self) -> bool {
        let (audience, now) = (self.0.audience.lock(), clock::now());
        audience.short_segments.is_watched(now)
            || audience.keyframe_segments.is_watched(now)
            || self.0.connections.load(Ordering::Relaxed) > 0
    }

    /// How much longer than usual a player may need after the end, because its segments are long.
    pub fn extra_lag(&self) -> Duration {
        let lag = self.0.audience.lock().keyframe_segments.extra_lag(clock::now());
        Duration::from_secs_f64(lag.as_secs_f64())
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        self.close();
    }
}

fn serve(
    mut stream: TcpStream,
    peer: SocketAddr,
    request: Request,
    shared: &Shared,
) -> io::Result<()> {
    match request.resource {
        Resource::Proxied(_) => request.fail(&mut stream, "404 Not Found"),
        Resource::Stream(format) => serve_stream(stream, &request, format, peer, shared),
        Resource::Playlist => serve_playlist(stream, &request, shared),
        Resource::Segment(number) => {
            let mut audience = shared.audience.lock();
            let (now, player) = (clock::now(), request.player.unwrap_or_default());
            let feed = audience.feed(&request);
            let (segment, absence) = (feed.segment(now, player, number), feed.absence());
            if let Some(id) = request.variant {
                audience.variants.on_request(now, id, absence);
            }
            drop(audience);
            match segment {
                Some(bytes) => request.answer(&mut stream, MPEG_TS, &bytes),
                None => request.fail(&mut stream, "404 Not Found"),
            }
        }
    }
}

fn serve_playlist(mut stream: TcpStream, request: &Request, shared: &Shared) -> io::Result<()> {
    let UserAgent { patience, counts_segments, minds_repeats, .. } = request.user_agent;
    let began = clock::now();
    // An opener is given no segments yet, so its next request must not wait for more.
    let (player, variant) = match request.opens_hls() {
        true => (RandomState::new().hash_one(()), Some(u8::MAX)),
        false => (request.player.unwrap_or_default(), request.variant),
    };
    let listed = shared.audience.lock().feed(request).listed(player, variant);
    let poll = Poll { player, variant, began, listed, patience, counts_segments, minds_repeats };
    let mut last_written = None;
    while !has_left(&stream, &shared.connections)? {
        let (mut audience, now) = (shared.audience.lock(), clock::now());
        let playlist = audience.playlist(now, request, poll);
        // A newcomer waits out a break, however long: there is only old video to give it.
        let gives_up = !audience.has_had_video && now - began >= PLAYLIST_PATIENCE;
        drop(audience);
        match playlist {
            Some(text) if last_written.is_some() => {
                let rest =
                    text.strip_prefix(MediaPlaylist::FIRST_LINE).expect("every playlist begins so");
                return stream.write_all(rest.as_bytes());
            }
            Some(text) => return request.answer(&mut stream, PLAYLIST, text.as_bytes()),
            None if minds_repeats && now - last_written.unwrap_or(began) >= patience => {
                if last_written.replace(now).is_some() {
                    stream.write_all(b"\n")?;
                    continue;
                }
                // With no length, the body runs until the connection closes.
                request.begin(&mut stream, "200 OK", &format!("Content-Type: {PLAYLIST}\r\n"))?;
                if request.method == Method::Head {
                    break;
                }
                stream.write_all(MediaPlaylist::FIRST_LINE.as_bytes())?;
            }
            None if gives_up && !minds_repeats => {
                return request.fail(&mut stream, "503 Service Unavailable");
            }
            None => thread::sleep(Duration::from_millis(50)),
        }
    }
    Ok(())
}

/// Whether a player has hung up, of a server that has so many `connections`.
fn has_left(stream: &TcpStream, connections: &AtomicUsize) -> io::Result<bool> {
    // One that has closed only its sending half looks the same, so ask only if places are short.
    if connections.load(Ordering::Relaxed) <= MAX_CONNECTIONS / 2 {
        return Ok(false);
    }
    stream.set_nonblocking(true)?;
    let peeked = stream.peek(&mut [0]);
    stream.set_nonblocking(false)?;
    Ok(peeked.map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, |len| len == 0))
}

fn serve_stream(
    stream: TcpStream,
    request: &Request,
    format: Format,
    peer: SocketAddr,
    shared: &Shared,
) -> io::Result<()> {
    SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let mut response =
        Response { stream, chunked: request.knows_chunks, connections: shared.connections.clone() };
    if request.method == Method::Head {
        return response.begin(request, format);
    }

    let (mut player, writer) = queue();
    let mut audience = shared.audience.lock();
    audience.recent.iter().for_each(|command| _ = player.push(command.clone()));
    let player = (!audience.closed).then_some(player);
    audience.players.extend(player);
    drop(audience);

    response.begin(request, format)?;
    // A player may pause for as long as it likes, even in the middle of a large chunk of MP4.
    response.stream.set_write_timeout(None)?;
    let mut started = false;
    writer.run(format, &mut response, |outcome| match outcome {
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
    /// The whole server's.
    connections: Arc<AtomicUsize>,
}

impl Response {
    fn begin(&mut self, request: &Request, format: Format) -> io::Result<()> {
        let media_type = if format == Format::Mp4 { "video/mp4" } else { MPEG_TS };
        let framing = if self.chunked { "Transfer-Encoding: chunked\r\n" } else { "" };
        request.begin(
            &mut self.stream,
            "200 OK",
            &format!("Content-Type: {media_type}\r\n{framing}"),
        )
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
        if bytes.is_empty() {
            return wait_for_room(self.stream.as_fd(), 0, deadline);
        }
        // One frame of CMAF can be many generations, and more than the socket holds. As MPEG-TS it
        // can be given up between packets, just as a frame that is carried in MPEG-TS can.
        let most = if bytes[0] == SYNC { MAX_WRITE_BYTES } else { usize::MAX };
        for piece in bytes.chunks(most) {
            let framed = self.frame(piece);
            let room = wait_for_room(self.stream.as_fd(), framed.len(), deadline)?;
            if !room || !write_by(&mut self.stream, &framed, deadline)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn has_left(&mut self) -> io::Result<bool> {
        has_left(&self.stream, &self.connections)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    fn start() -> (HttpServer, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let access = Access { admits: |_| true, origins: vec!["https://club.example".into()] };
        (HttpServer::start(listener, access, |_, _| {}), address)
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
        let endless = format!("GET /{}", "a".repeat(crate::player::request::MAX_REQUEST_BYTES - 5));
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
    fn a_playlist_that_is_long_in_coming_keeps_its_connection_alive() {
        let (server, address) = start();
        let (mut stream, status) = ask(address, "GET /stream.m3u8 HTTP/1.1\r\n\r\n");
        let mut text = String::new();
        while !text.ends_with("#EXTM3U\n\n") {
            let mut byte = [0];
            stream.read_exact(&mut byte).unwrap();
            text.push(byte[0].into());
        }
        server.close();
        stream.read_to_string(&mut text).unwrap();
        assert_eq!((&*status, text.matches("#EXTM3U").count()), ("200", 1));
        assert!(text.ends_with("/stream.m3u8\n"), "{text}");
    }

    #[test]
    fn players_that_leave_while_there_is_no_video_give_their_places_back() {
        let (server, address) = start();
        let (_staying, _) = ask(address, "GET / HTTP/1.1\r\n\r\n");
        (1..MAX_CONNECTIONS).for_each(|_| drop(ask(address, "GET / HTTP/1.1\r\n\r\n")));
        let give_up = clock::now() + TimeDelta::secs(30);
        while server.0.connections.load(Ordering::Relaxed) > MAX_CONNECTIONS / 2
            && clock::now() < give_up
        {
            thread::sleep(Duration::from_millis(50));
        }
        assert!((1..=MAX_CONNECTIONS / 2).contains(&server.0.connections.load(Ordering::Relaxed)));
    }

    #[test]
    fn a_web_page_gets_nothing_by_pointing_its_own_name_here() {
        let (_server, address) = start();
        let status = |host| ask(address, &format!("GET / HTTP/1.1\r\nHost: {host}\r\n\r\n")).1;
        for host in
            ["evil.test:7380", "127.0.0.1.evil.test", "localhost.evil.test", "tld.", "[a.b]"]
        {
            assert_eq!(status(host), "403", "{host}");
        }
        for host in ["127.0.0.1:7380", "[::1]:7380", "LOCALHOST", "192.168.1.5", "den.local:7380"] {
            assert_eq!(status(host), "200", "{host}");
        }
    }

    #[test]
    fn only_the_pages_of_an_allowed_site_may_read_the_stream() {
        let (_server, address) = start();
        let head = |line, origin| {
            let request = format!("{line} HTTP/1.1\r\nOrigin: {origin}\r\n\r\n");
            let (mut stream, mut text) = ask(address, &request);
            stream.read_to_string(&mut text).unwrap();
            text
        };
        for (line, status) in
            [("HEAD /", "200"), ("OPTIONS /stream.m3u8", "204"), ("GET /hls/9.ts", "404")]
        {
            let allowed = head(line, "https://club.example");
            assert!(allowed.starts_with(status));
            assert!(allowed.contains("Access-Control-Allow-Origin: https://club.example\r\n"));
            let other = head(line, "https://club.example.evil.test");
            assert!(other.starts_with("403") && !other.contains("Access-Control"));
        }
    }

    #[test]
    fn a_large_keyframe_for_a_paused_player_is_given_up_at_its_deadline_between_packets() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut player = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().unwrap();
        SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES).unwrap();
        // A write that would have waited for the player now fails instead.
        stream.set_nonblocking(true).unwrap();
        let mut response = Response { stream, chunked: false, connections: Arc::default() };
        let keyframe = vec![0x47; 100_000 * PACKET_BYTES];
        assert!(!response.offer(&keyframe, clock::now() + TimeDelta::millis(200)).unwrap());
        drop(response);
        assert_eq!(player.read_to_end(&mut Vec::new()).unwrap() % PACKET_BYTES, 0);
    }

    #[test]
    fn players_beyond_the_limit_are_turned_away() {
        let (_server, address) = start();
        let _players = [(); MAX_CONNECTIONS].map(|()| ask(address, "GET / HTTP/1.1\r\n\r\n"));
        assert_eq!(ask(address, "").1, "503");
    }
}
