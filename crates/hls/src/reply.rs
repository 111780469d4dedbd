//! The responses that HLS players get, and what caches may keep of each.

use std::io::Write;
use std::time::Duration;

use flate2::Compression;
use flate2::write::GzEncoder;
use hyper::StatusCode;
use hyper::body::Bytes;
use hyper::header::{self, HeaderName};
use swarmcast_media::hls::MediaPlaylist;
use swarmcast_proto::edge::Server;
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{PlayerRefusal, TimeDelta};

use swarmcast_http::refusal::NEVER_KEEP;
use swarmcast_http::{Body, Response};

/// How long a request waits for what is about to be made. An edge gives up on us after 4 s.
pub(super) const HOLD: Duration = Duration::from_secs(3);
/// An edge keeps segments, but a browser must not: Chromium's own player fails if it has loaded them
/// all before it begins to play, as it does from its cache. See journal 1050.
pub(super) const SEGMENT_LIFETIME: &str = "public, max-age=0, s-maxage=60";
pub(super) const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";

/// Why a request gets nothing: a word for programs, and a sentence for people.
#[derive(PartialEq)]
pub(super) struct Refusal {
    status: StatusCode,
    text: String,
}

/// Has a refusal's status and words, for nginx.
const REFUSAL: HeaderName = HeaderName::from_static("swarmcast-refusal");

impl Refusal {
    pub const NOT_FOUND: Self = Self { status: StatusCode::NOT_FOUND, text: String::new() };

    pub fn new(status: StatusCode, code: &str, why: impl std::fmt::Display) -> Self {
        Self { status, text: format!("{code}: {why}") }
    }

    /// Want of room is a reason to try again, so it is not given for what does not `exist`.
    pub fn unless_missing(self, exists: impl FnOnce() -> bool) -> Self {
        if self.text.starts_with("full:") && !exists() { Self::NOT_FOUND } else { self }
    }

    pub fn into_response(self) -> Response {
        let headers = [(header::CACHE_CONTROL, NEVER_KEEP), (header::CONTENT_TYPE, "text/plain")];
        respond(self.status, &headers, (self.text + "\n").into())
    }

    /// The same with its words in a header too, since nginx drops the body of an error that it intercepts.
    pub fn into_reportable(self) -> Response {
        let refusal = format!("{} {}", self.status.as_u16(), self.text).parse();
        let mut response = self.into_response();
        response.headers_mut().extend(refusal.ok().map(|it| (REFUSAL, it)));
        response
    }

    /// The same for nginx's `auth_request`, which knows only one status for no, and drops the body.
    /// It is kept for a moment, so that it takes the place of the last yes.
    pub fn into_verdict(self) -> Response {
        let refusal = format!("{} {}", self.status.as_u16(), self.text);
        let headers = [(header::CACHE_CONTROL, "max-age=1"), (REFUSAL, &refusal)];
        respond(StatusCode::FORBIDDEN, &headers, Bytes::new())
    }

    /// Whether it was made into this `response`.
    pub fn is_in(&self, response: &Response) -> bool {
        matches!(response.body(), Body::Whole(text) if text.trim_ascii_end() == self.text.as_bytes())
    }

    /// The reverse of [`Self::into_verdict`].
    pub fn of_verdict(verdict: &Response) -> Self {
        let read = || {
            let (status, text) = verdict.headers().get(REFUSAL)?.to_str().ok()?.split_once(' ')?;
            Some(Self { status: status.parse().ok()?, text: text.into() })
        };
        read().unwrap_or(Self::NOT_FOUND)
    }
}

impl From<PlayerRefusal> for Refusal {
    fn from(refusal: PlayerRefusal) -> Self {
        let (code, why) = match refusal {
            PlayerRefusal::Ticket(denial) => {
                let code = match denial {
                    Denial::Missing => "ticket-missing",
                    Denial::Invalid => "ticket-invalid",
                    Denial::Expired => "ticket-expired",
                    Denial::Shared => "ticket-shared",
                };
                return Self::new(StatusCode::FORBIDDEN, code, denial);
            }
            PlayerRefusal::Full(Server::Edge) => (
                "full",
                "the edge's budget, or this network's share of it, has no room; try again soon",
            ),
            PlayerRefusal::Full(Server::Origin) => {
                ("full", "the origin's cap has no room; try again soon")
            }
            PlayerRefusal::OffAir => ("off-air", "nothing is being broadcast yet, or any more"),
            PlayerRefusal::Busy | PlayerRefusal::Uncounted => {
                ("busy", "the server cannot answer now; try again in a moment")
            }
        };
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, why)
    }
}

/// A playlist, as it is and compressed. Three hours of one take 300 kB, or 20.
#[derive(Clone)]
pub(super) struct Playlist {
    plain: Bytes,
    gzipped: Bytes,
    /// Our nginx shows it to whichever origin it asks for the next. See journal 2650.
    tag: Option<String>,
}

impl Playlist {
    pub fn new(text: String) -> Self {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
        let gzipped = encoder.write_all(text.as_bytes()).and_then(|()| encoder.finish());
        Self {
            plain: text.into(),
            gzipped: gzipped.expect("it is written to memory").into(),
            tag: None,
        }
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.plain).expect("it was made from text")
    }

    /// Whether no more will be added to it.
    pub fn is_finished(&self) -> bool {
        self.plain.ends_with(MediaPlaylist::LAST_LINE.as_bytes())
    }

    pub fn tagged(self, tag: Option<String>) -> Self {
        Self { tag, ..self }
    }

    pub fn into_response(self, takes_gzip: bool, is_shared: bool) -> Response {
        let headers = [
            (header::CONTENT_TYPE, PLAYLIST_TYPE),
            (
                header::CACHE_CONTROL,
                if is_shared { "public, max-age=0, s-maxage=1" } else { NEVER_KEEP },
            ),
            (header::VARY, "Accept-Encoding"),
            (header::CONTENT_ENCODING, "gzip"),
        ];
        let (headers, body) =
            if takes_gzip { (&headers[..], self.gzipped) } else { (&headers[..3], self.plain) };
        let tag = self.tag.filter(|_| is_shared).map(|it| format!("\"{it}\""));
        let tag = tag.as_deref().map(|it| (header::ETAG, it));
        respond(StatusCode::OK, &[headers, tag.as_slice()].concat(), body)
    }
}

pub(super) fn held_playlist(body: Body) -> Response {
    let headers = [(header::CONTENT_TYPE, PLAYLIST_TYPE), (header::CACHE_CONTROL, NEVER_KEEP)];
    respond(StatusCode::OK, &headers, Bytes::new()).map(|_| body)
}

pub(super) fn redirect(to: &str) -> Response {
    let headers = [(header::LOCATION, to), (header::CACHE_CONTROL, NEVER_KEEP)];
    respond(StatusCode::FOUND, &headers, Bytes::new())
}

/// A cache may repeat it for as long as it `lasts`, and `grace_s` longer while we do not answer.
pub(super) fn allowed(lasts: TimeDelta, grace_s: u32) -> Response {
    let lifetime = match lasts.as_millis() / 1_000 {
        seconds @ 1.. => format!("max-age={seconds}, stale-if-error={grace_s}"),
        _ => NEVER_KEEP.into(),
    };
    respond(StatusCode::OK, &[(header::CACHE_CONTROL, &lifetime)], Bytes::new())
}

/// Our nginx keeps it as already expired, and so repeats it only while we do not answer, for `grace_s`.
pub(super) fn allowed_once(grace_s: u32) -> Response {
    /// The edge's clock may be this far behind ours.
    const SKEW_S: u32 = 60;
    let lifetime = format!("stale-if-error={}", SKEW_S + grace_s);
    let expired = format!("@{}", crate::clock::calendar_s().saturating_sub(SKEW_S.into()));
    // In this order, since nginx 1.22 reads no Cache-Control after the other.
    let headers = [
        (header::CACHE_CONTROL, lifetime.as_str()),
        (HeaderName::from_static("x-accel-expires"), &expired),
    ];
    respond(StatusCode::OK, &headers, Bytes::new())
}

pub(super) fn file(media_type: &str, lifetime: &str, body: Bytes) -> Response {
    respond(
        StatusCode::OK,
        &[(header::CONTENT_TYPE, media_type), (header::CACHE_CONTROL, lifetime)],
        body,
    )
}

fn respond(status: StatusCode, headers: &[(HeaderName, &str)], body: Bytes) -> Response {
    let head = hyper::Response::builder().status(status);
    let head = headers.iter().fold(head, |head, (name, value)| head.header(name, *value));
    head.body(body.into())
        .unwrap_or_else(|_| swarmcast_http::refusal::refusal(StatusCode::BAD_REQUEST))
}
