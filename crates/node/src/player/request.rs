//! The little of HTTP that players need: what they may ask for, and the short replies.
//!
//! It is not `hyper`, because a generation must be written whole by its deadline or not at all, and
//! only whoever holds the socket can know that there is room for it. See journal 74.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use swarmcast_media::Format;

use super::Access;
use super::hls_feed::PlayerId;
use super::user_agent::UserAgent;

pub const MAX_REQUEST_BYTES: usize = 8 << 10;
/// How a proxy's paths begin.
pub const PROXIED: &str = "/via/";
/// For the whole request, so that a trickle of bytes cannot hold a connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A request that may be served.
#[derive(Debug)]
pub struct Request {
    pub(super) resource: Resource,
    /// The one in whose folder it is.
    pub(super) player: Option<PlayerId>,
    /// The rendition whose variant of HLS it is for.
    pub(super) variant: Option<u8>,
    pub(super) method: Method,
    pub(super) knows_chunks: bool,
    pub(super) user_agent: UserAgent,
    /// Those of its headers that a proxy may pass on, by their names in lower case.
    pub(super) passed_on: Vec<(&'static str, String)>,
    /// The web origin that asks, which is one of those allowed.
    pub origin: Option<String>,
}

#[derive(Debug)]
pub enum Resource {
    Stream(Format),
    Playlist,
    Segment(u64),
    /// What follows [`PROXIED`], with any query.
    Proxied(String),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    Head,
    /// A browser's CORS preflight.
    Options,
}

/// The status with which a request is refused.
type Status = &'static str;

impl Resource {
    fn at(target: &str) -> Option<Self> {
        if let Some(rest) = target.strip_prefix(PROXIED) {
            return Some(Self::Proxied(rest.into()));
        }
        match target.split('?').next()? {
            "/" | "/stream.ts" => Some(Self::Stream(Format::Ts)),
            "/stream.mp4" => Some(Self::Stream(Format::Mp4)),
            "/stream.m3u8" => Some(Self::Playlist),
            path => {
                path.strip_prefix("/hls/")?.strip_suffix(".ts")?.parse().ok().map(Self::Segment)
            }
        }
    }
}

/// Each HLS player has a folder such as `/p3f`.
fn split_player(path: &str) -> (Option<PlayerId>, &str) {
    let in_folder = || {
        let (id, rest) = path.split_at(path.strip_prefix("/p")?.find('/')? + 2);
        Some((Some(PlayerId::from_str_radix(&id[2..], 16).ok()?), rest))
    };
    in_folder().unwrap_or((None, path))
}

/// In that, each variant has its playlist and segments in a folder such as `/r1`.
fn split_variant(path: &str) -> (Option<u8>, &str) {
    match path.as_bytes() {
        [b'/', b'r', id @ b'0'..=b'9', b'/', ..] => (Some(id - b'0'), &path[3..]),
        _ => (None, path),
    }
}

impl Request {
    pub(super) fn read(
        stream: &mut TcpStream,
        access: &Access,
    ) -> io::Result<Result<Self, Status>> {
        let (mut bytes, mut len, began) = (vec![0; MAX_REQUEST_BYTES], 0, Instant::now());
        loop {
            // A timeout of zero is an error, which is what we want by then.
            stream.set_read_timeout(Some(REQUEST_TIMEOUT.saturating_sub(began.elapsed())))?;
            let more = stream.read(&mut bytes[len..])?;
            len += more;
            match Self::parse(&bytes[..len], access).transpose() {
                Some(outcome) => return Ok(outcome),
                None if more == 0 || len == bytes.len() => return Ok(Err("400 Bad Request")),
                None => {}
            }
        }
    }

    /// The request, `None` if it is incomplete, or the status with which to refuse it.
    pub fn parse(bytes: &[u8], access: &Access) -> Result<Option<Self>, Status> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(bytes).map_err(|_| "400 Bad Request")?.is_partial() {
            return Ok(None);
        }
        let header = |name| {
            let mut found = request.headers.iter().filter(|it| it.name.eq_ignore_ascii_case(name));
            match (found.next().map(|it| str::from_utf8(it.value)).transpose(), found.next()) {
                (Ok(value), None) => Ok(value),
                _ => Err("400 Bad Request"),
            }
        };
        let origin = header("Origin")?;
        if !access.allows(header("Host")?, origin) {
            return Err("403 Forbidden");
        }
        let method = match request.method {
            Some("GET") => Method::Get,
            Some("HEAD") => Method::Head,
            Some("OPTIONS") => Method::Options,
            _ => return Err("501 Not Implemented"),
        };
        let (player, path) = split_player(request.path.unwrap_or_default());
        let (variant, path) = split_variant(path);
        let resource = Resource::at(path).ok_or("404 Not Found")?;
        let (knows_chunks, origin) = (request.version > Some(0), origin.map(String::from));
        let [name, icy, encodings] =
            ["User-Agent", "Icy-MetaData", "Accept-Encoding"].map(|it| header(it).ok().flatten());
        let user_agent =
            UserAgent::new(name.unwrap_or_default(), icy.is_some(), encodings.unwrap_or_default());
        let with_value = |name| Some((name, header(name).ok()??.to_owned()));
        let passed_on =
            ["authorization", "range", "user-agent"].into_iter().filter_map(with_value).collect();
        Ok(Some(Self {
            resource,
            player,
            variant,
            method,
            knows_chunks,
            user_agent,
            passed_on,
            origin,
        }))
    }

    /// Whether a request for a playlist is at the top address.
    pub(super) fn opens_hls(&self) -> bool {
        self.player.is_none() && self.variant.is_none()
    }

    /// Replies with a body that is complete.
    pub(super) fn answer(
        &self,
        stream: &mut TcpStream,
        media_type: &str,
        body: &[u8],
    ) -> io::Result<()> {
        let headers = format!("Content-Type: {media_type}\r\nContent-Length: {}\r\n", body.len());
        self.begin(stream, "200 OK", &headers)?;
        stream.write_all(if self.method == Method::Get { body } else { &[] })
    }

    /// Lets a public site call this private address, with any headers.
    pub(super) fn answer_preflight(&self, stream: &mut TcpStream) -> io::Result<()> {
        let headers = "Access-Control-Allow-Headers: *\r\nAccess-Control-Max-Age: 600\r\n\
            Access-Control-Allow-Private-Network: true\r\n";
        self.begin(stream, "204 No Content", headers)
    }

    /// Unlike [`refuse`], it lets an allowed page see the status.
    pub(super) fn fail(&self, stream: &mut TcpStream, status: Status) -> io::Result<()> {
        self.begin(stream, status, "Content-Length: 0\r\n")
    }

    /// Sends the head of a reply. The resource policy keeps other sites from embedding the video,
    /// which a browser would ask for with no `Origin`.
    pub(super) fn begin(
        &self,
        stream: &mut TcpStream,
        status: Status,
        headers: &str,
    ) -> io::Result<()> {
        stream.write_all(format!("HTTP/1.1 {status}\r\n{}", self.end_of_head(headers)).as_bytes())
    }

    /// All of a reply's head but its first line.
    pub(super) fn end_of_head(&self, headers: &str) -> String {
        let cors = self.origin.as_ref().map(|it| format!("Access-Control-Allow-Origin: {it}\r\n"));
        format!(
            "{headers}{}Cross-Origin-Resource-Policy: same-origin\r\n\
             Cache-Control: no-store\r\nConnection: close\r\n\r\n",
            cors.unwrap_or_default()
        )
    }
}

pub fn refuse(stream: &mut TcpStream, status: Status) -> io::Result<()> {
    let response = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
    stream.write_all(response.as_bytes())
}
