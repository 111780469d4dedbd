//! Fetching from the broadcaster's HLS server.

use std::net::TcpStream;
use std::ops::Range;
use std::time::Duration;

pub use swarmcast_node::upstream::FetchError;
use swarmcast_node::upstream::{
    Client, Cookies, MAX_PLAYLIST_BYTES, Meter, Patience, ScopedResolver, read_body,
};
use ureq::Body;
use ureq::http::{Response, StatusCode, header};
use url::Url;

use super::playlist::{Playlist, Variables};
use crate::Egress;
use crate::tcp::SentMeter;

/// An HTTP client whose bytes count against the cap.
#[derive(Clone)]
pub struct Upstream(Client);

/// Counts a connection against the cap. See journal 287.
struct Capped(SentMeter);

impl Meter for Capped {
    fn wait_for_allowance(&mut self) {
        self.0.pause_while_in_debt();
    }

    fn settle(&mut self, stream: &TcpStream) {
        self.0.settle_for_encoder(stream);
    }
}

/// What a server sent when it was asked for a range.
pub enum Answer {
    Range(Vec<u8>),
    All(Vec<u8>),
}

impl Upstream {
    pub fn new(resolver: ScopedResolver, cookies: Cookies, egress: Egress) -> Self {
        let meter = move |address| Capped(SentMeter::for_upstream(egress.clone(), address));
        Self(Client::new(resolver, cookies, meter))
    }

    /// The playlist at `url`, and where it came from after any redirection.
    pub fn playlist(
        &self,
        url: &Url,
        inherited: &Variables,
        timeout: Duration,
    ) -> Result<(Playlist, Url), FetchError> {
        let (response, source) = self.get(url, None, timeout)?;
        let text = read_body(response, MAX_PLAYLIST_BYTES)?;
        Ok((Playlist::parse(&String::from_utf8_lossy(&text), &source, inherited)?, source))
    }

    /// All the bytes at `url`, or exactly those in `range`, unless they are more than `limit`.
    pub fn media(
        &self,
        url: &Url,
        range: Option<&Range<u64>>,
        limit: usize,
        timeout: Duration,
    ) -> Result<Vec<u8>, FetchError> {
        let (response, _) = self.get(url, range, timeout)?;
        if range.is_some() != (response.status() == StatusCode::PARTIAL_CONTENT) {
            return Err(FetchError::Range);
        }
        let bytes = read_body(response, limit as u64)?;
        let is_exact = range.is_none_or(|range| bytes.len() as u64 == range.end - range.start);
        if is_exact { Ok(bytes) } else { Err(FetchError::Range) }
    }

    /// What the file has of `range`, or all of it if the server ignores that.
    pub fn range_or_all(
        &self,
        url: &Url,
        range: &Range<u64>,
        limit: usize,
        timeout: Duration,
    ) -> Result<Answer, FetchError> {
        let (response, _) = self.get(url, Some(range), timeout)?;
        let is_range = response.status() == StatusCode::PARTIAL_CONTENT;
        read_body(response, limit as u64).map(if is_range { Answer::Range } else { Answer::All })
    }

    /// Whether the server says that the file at `url` no longer has this `len`. No body is downloaded for it.
    pub fn has_other_length(&self, url: &Url, len: u64, timeout: Duration) -> bool {
        match self.get(url, Some(&(len - 1..len + 1)), timeout) {
            Ok((response, _)) if response.status() == StatusCode::PARTIAL_CONTENT => {
                read_body(response, 2).is_ok_and(|last| last.len() != 1)
            }
            Ok((response, _)) => response.body().content_length().is_some_and(|it| it != len),
            Err(error) => error == FetchError::Status(StatusCode::RANGE_NOT_SATISFIABLE),
        }
    }

    /// A good answer, and where it came from.
    fn get(
        &self,
        url: &Url,
        range: Option<&Range<u64>>,
        timeout: Duration,
    ) -> Result<(Response<Body>, Url), FetchError> {
        let headers = |_: &Url| match range {
            Some(Range { start, end }) => vec![
                (header::RANGE, format!("bytes={start}-{}", end - 1)),
                (header::ACCEPT_ENCODING, "identity".into()),
            ],
            None => Vec::new(),
        };
        let (response, source) = self.0.get(url, headers, Patience::InAll(timeout))?;
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => Ok((response, source)),
            status => Err(FetchError::Status(status)),
        }
    }
}
