//! The proxy's answer to one request.

use std::io::{self, Write};
use std::net::TcpStream;

use swarmcast_proto::{Instant, TimeDelta};
use ureq::http::StatusCode;

use crate::clock;
use crate::player::request::{Method, Request};
use crate::upstream::FetchError;

/// ExoPlayer gives up on a connection that is silent for 8 s.
const LONGEST_SILENCE: TimeDelta = TimeDelta::secs(4);

pub struct Reply<'a> {
    pub request: &'a Request,
    stream: TcpStream,
    silent_since: Instant,
    /// The status that has been sent ahead of the rest.
    promised: Option<u16>,
}

fn status_line(status: u16) -> String {
    let reason = StatusCode::from_u16(status).ok().and_then(|it| it.canonical_reason());
    format!("HTTP/1.1 {status} {}\r\n", reason.unwrap_or_default())
}

impl<'a> Reply<'a> {
    pub fn new(stream: TcpStream, request: &'a Request) -> Self {
        Self { request, stream, silent_since: clock::now(), promised: None }
    }

    /// Shows a player that has waited long that a reply with this `status` is coming. It is sent one more header, since
    /// players take the time that a body lasts for the speed of their line.
    pub fn keep_alive(&mut self, status: u16) -> io::Result<()> {
        if clock::now() - self.silent_since < LONGEST_SILENCE {
            return Ok(());
        }
        self.silent_since = clock::now();
        let first = if self.promised.replace(status).is_none() {
            status_line(status)
        } else {
            String::new()
        };
        self.stream.write_all((first + "Swarmcast-Waiting: 1\r\n").as_bytes())
    }

    /// Sends the head. If another status was promised, all that it can do is to break the connection.
    pub fn begin(&mut self, status: u16, headers: &str) -> io::Result<()> {
        let first = match self.promised {
            None => status_line(status),
            Some(promised) if promised == status => String::new(),
            // Some players would take a head that just stops for a whole one, with an empty body.
            Some(_) => {
                self.stream
                    .write_all(self.request.end_of_head("Content-Length: 1\r\n").as_bytes())?;
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        };
        self.stream.write_all((first + &self.request.end_of_head(headers)).as_bytes())
    }

    pub fn write(&mut self, body: &[u8]) -> io::Result<()> {
        self.stream.write_all(if self.request.method == Method::Get { body } else { &[] })
    }

    pub fn send_whole(mut self, media_type: &str, body: &[u8]) -> io::Result<()> {
        self.begin(
            200,
            &format!("Content-Type: {media_type}\r\nContent-Length: {}\r\n", body.len()),
        )?;
        self.write(body)
    }

    pub fn fail(mut self, status: u16) -> io::Result<()> {
        self.begin(status, "Content-Length: 0\r\n")
    }

    pub fn fail_for(self, error: &FetchError) -> io::Result<()> {
        tracing::warn!("The player cannot be given what it asked the CDN for: {error}.");
        self.fail(if *error == FetchError::Timeout { 504 } else { 502 })
    }
}
