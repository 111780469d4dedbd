//! The little of HTTP that players need: what they may ask for, and the short replies.
//!
//! It is not `hyper`, because a generation must be written whole by its deadline or not at all, and
//! only whoever holds the socket can know that there is room for it.

use std::io::{self, Read, Write};
use std::net::TcpStream;

pub const LONGEST_REQUEST_BYTES: usize = 8 << 10;

pub struct Request {
    pub resource: Resource,
    pub wants_body: bool,
    pub knows_chunks: bool,
}

pub enum Resource {
    Stream,
    Playlist,
    Segment(u64),
}

impl Resource {
    fn at(target: &str) -> Option<Self> {
        match target.split('?').next()? {
            "/" | "/stream.ts" => Some(Self::Stream),
            "/stream.m3u8" => Some(Self::Playlist),
            path => {
                path.strip_prefix("/hls/")?.strip_suffix(".ts")?.parse().ok().map(Self::Segment)
            }
        }
    }
}

impl Request {
    /// The request, or the status with which to refuse it.
    pub fn read(stream: &mut TcpStream) -> io::Result<Result<Self, &'static str>> {
        let (mut bytes, mut len) = (vec![0; LONGEST_REQUEST_BYTES], 0);
        loop {
            let more = stream.read(&mut bytes[len..])?;
            len += more;
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            match request.parse(&bytes[..len]) {
                Ok(httparse::Status::Complete(_)) => {}
                Ok(httparse::Status::Partial) if more > 0 && len < bytes.len() => continue,
                _ => return Ok(Err("400 Bad Request")),
            }
            return Ok(match (request.method, request.path.and_then(Resource::at)) {
                (Some(method @ ("GET" | "HEAD")), Some(resource)) => Ok(Self {
                    resource,
                    wants_body: method == "GET",
                    knows_chunks: request.version > Some(0),
                }),
                (Some("GET" | "HEAD"), None) => Err("404 Not Found"),
                _ => Err("501 Not Implemented"),
            });
        }
    }

    /// Replies with a body that is complete.
    pub fn answer(&self, stream: &mut TcpStream, media_type: &str, body: &[u8]) -> io::Result<()> {
        let length = format!("Content-Length: {}\r\n", body.len());
        begin(stream, media_type, &length)?;
        stream.write_all(if self.wants_body { body } else { &[] })
    }
}

/// Sends the head of a reply. `framing` is the header, if any, that says where its body ends.
pub fn begin(stream: &mut TcpStream, media_type: &str, framing: &str) -> io::Result<()> {
    let head = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: {media_type}\r\nCache-Control: no-store\r\n\
         Connection: close\r\n{framing}\r\n"
    );
    stream.write_all(head.as_bytes())
}

pub fn refuse(stream: &mut TcpStream, status: &str) -> io::Result<()> {
    let response = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
    stream.write_all(response.as_bytes())
}
