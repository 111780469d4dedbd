//! The paths, and who may ask for them.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Path, Query, Request, State};
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, WWW_AUTHENTICATE,
};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use swarmcast_proto::{Instant, TimeDelta};

use super::exposition;
use super::history::{Entry, History};
use crate::clock;

/// With no reading for this long, the server's loop has stopped turning.
const STUCK: TimeDelta = TimeDelta::secs(10);

/// The page holds no figures, so anyone may have it.
const PAGE: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/dashboard.js", "text/javascript", include_str!("page/dashboard.js")),
    ("/overview.js", "text/javascript", include_str!("page/overview.js")),
    ("/panels.js", "text/javascript", include_str!("page/panels.js")),
    ("/plot.js", "text/javascript", include_str!("page/plot.js")),
];
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Who may read the figures. Anyone who can connect may check the health.
#[derive(Clone)]
pub enum Access {
    /// Anyone who can connect.
    Open,
    /// Programs on this machine. A web page cannot get in by pointing its own name at loopback.
    Local,
    /// Whoever sends this as a bearer token.
    Token(String),
}

impl Access {
    fn allows(&self, headers: &HeaderMap) -> bool {
        let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        match self {
            Self::Open => true,
            Self::Local => header(HOST).is_none_or(is_not_a_name),
            // Hashes compare in constant time.
            Self::Token(token) => (header(AUTHORIZATION).and_then(|it| it.strip_prefix("Bearer ")))
                .is_some_and(|given| {
                    blake3::hash(given.as_bytes()) == blake3::hash(token.as_bytes())
                }),
        }
    }
}

fn is_not_a_name(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok()
    })
}

pub(super) fn router(history: Arc<History>, access: Access, page: bool) -> Router {
    let mut router = Router::new()
        .route("/metrics", get(metrics))
        .route("/readings", get(readings))
        .route("/streams/{name}", get(stream))
        .route_layer(middleware::from_fn_with_state(access, guard))
        .route("/healthz", get(async |State(history)| health(history, false)))
        .route("/readyz", get(async |State(history)| health(history, true)));
    for (path, kind, text) in PAGE.into_iter().filter(|_| page) {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, PAGE_POLICY),
            (CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get((headers, text)));
    }
    router.with_state(history)
}

async fn guard(State(access): State<Access>, request: Request, next: Next) -> Response {
    if access.allows(request.headers()) {
        return next.run(request).await;
    }
    match access {
        Access::Token(_) => {
            let challenge = [(WWW_AUTHENTICATE, "Bearer")];
            (StatusCode::UNAUTHORIZED, challenge, "this needs the token\n").into_response()
        }
        _ => (StatusCode::FORBIDDEN, "ask for localhost, or set a token\n").into_response(),
    }
}

/// The latest reading, or the answer to give for want of a fresh one.
pub(super) fn current(history: &History, now: Instant) -> Result<Arc<Entry>, (StatusCode, String)> {
    let unavailable = |why: &str| (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"));
    let entry = history.latest().ok_or_else(|| unavailable("starting"))?;
    if now - entry.taken > STUCK { Err(unavailable("stuck")) } else { Ok(entry) }
}

fn health(history: Arc<History>, must_be_ready: bool) -> Response {
    let answer = current(&history, clock::now()).map(|entry| {
        let well = (entry.reading.ready && !entry.reading.is_standing_by) || !must_be_ready;
        let status = if well { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (status, format!("{}\n", entry.reading.state))
    });
    answer.into_response()
}

async fn metrics(State(history): State<Arc<History>>) -> impl IntoResponse {
    let kind = [(CONTENT_TYPE, exposition::CONTENT_TYPE)];
    current(&history, clock::now()).map(|entry| (kind, exposition::write(&entry.reading)))
}

#[derive(serde::Deserialize)]
struct Since {
    #[serde(default)]
    after_ms: u64,
    stream: Option<String>,
}

async fn readings(State(history): State<Arc<History>>, Query(since): Query<Since>) -> Response {
    let history = since.stream.map_or(Some(history.clone()), |name| history.of_stream(&name));
    let entries = history.map(|it| it.after(since.after_ms)).unwrap_or_default();
    let entries: Vec<&Entry> = entries.iter().map(Arc::as_ref).collect();
    ([(CACHE_CONTROL, "no-store")], Json(entries)).into_response()
}

/// One stream's row of the latest reading, which it has whether or not it is running.
async fn stream(
    State(history): State<Arc<History>>,
    Path(name): Path<String>,
) -> impl IntoResponse {
    current(&history, clock::now()).map(|entry| {
        let row = entry.reading.streams.iter().flatten().find(|it| it.name == name);
        ([(CACHE_CONTROL, "no-store")], Json(row.cloned()))
    })
}
