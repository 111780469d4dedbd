//! Carries requests under `/api` to whoever answers them, on a thread that may block.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::{StatusCode, Uri, header};
use swarmcast_node::Class;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Response;
use super::refusal::{NEVER_KEEP, refusal};
use crate::tcp::Connection;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

pub(super) type Slot = OnceLock<Arc<dyn Api>>;

/// Whoever answers under `/api`.
pub trait Api: Send + Sync {
    /// The most bytes of body to read, or else the answer. Strangers cause this, so it must not block.
    fn admit(&self, request: &ApiRequest) -> Result<usize, ApiResponse>;

    /// Answers a request that has been admitted.
    fn respond(&self, request: &ApiRequest, body: &[u8]) -> ApiResponse;

    /// Whether the port's sites may be out of date, so that their requests must wait. It must not block.
    fn is_behind(&self) -> bool {
        false
    }
}

/// The head of a request.
pub struct ApiRequest {
    /// Such as `PUT`.
    pub method: String,
    /// Its path and its query.
    pub uri: Uri,
    /// Its `Authorization` header, or nothing.
    pub authorization: String,
    /// It came by TLS, or through a trusted proxy.
    pub is_private: bool,
    /// Where its connection is from.
    pub peer: IpAddr,
    /// Whoever waits for the answer.
    pub caller: ApiCaller,
}

/// Tells a request whether anybody still wants it carried out.
#[derive(Clone)]
pub struct ApiCaller {
    connection: Weak<()>,
    /// After this it is refused.
    pub deadline: Instant,
}

impl ApiCaller {
    /// Less than clients and proxies wait, so that they hear the refusal.
    pub const PATIENCE: Duration = Duration::from_secs(20);

    /// One who has just come, and who has gone once `connection` is dropped.
    pub fn on(connection: &Arc<()>) -> Self {
        Self { connection: Arc::downgrade(connection), deadline: Instant::now() + Self::PATIENCE }
    }

    /// The same caller, if it has been waiting for this long by now.
    pub fn having_waited(&self, waited: Duration) -> Self {
        let deadline = Instant::now() + Self::PATIENCE.saturating_sub(waited);
        Self { deadline: deadline.min(self.deadline), ..self.clone() }
    }

    /// Whether it has neither hung up nor waited too long.
    pub fn is_waiting(&self) -> bool {
        self.connection.strong_count() > 0 && Instant::now() < self.deadline
    }
}

/// An answer.
#[derive(Debug)]
pub struct ApiResponse {
    /// The HTTP status.
    pub status: u16,
    /// What the body is.
    pub media_type: &'static str,
    /// The body.
    pub body: Vec<u8>,
}

impl ApiResponse {
    /// One that holds `value`.
    pub fn json(status: u16, value: &serde_json::Value) -> Self {
        Self { status, media_type: "application/json", body: format!("{value:#}\n").into() }
    }

    /// One that says what is wrong.
    pub fn error(status: u16, message: impl ToString) -> Self {
        Self::json(status, &serde_json::json!({ "error": message.to_string() }))
    }
}

pub(super) fn is_for(uri: &Uri) -> bool {
    uri.path().split('/').nth(1) == Some("api")
}

pub(super) async fn caught_up(api: &Slot) {
    while api.get().is_some_and(|it| it.is_behind()) {
        sleep(CATCH_UP_POLL).await;
    }
}

pub(super) async fn answer(
    api: &Slot,
    request: hyper::Request<Incoming>,
    connection: &Connection,
    is_private: bool,
) -> Response {
    connection.set_class(Class::Signalling);
    let (head, body) = request.into_parts();
    let authorization = head.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    // This future is dropped when the caller hangs up.
    let while_connected = Arc::new(());
    let request = ApiRequest {
        method: head.method.to_string(),
        authorization: authorization.unwrap_or_default().into(),
        uri: head.uri,
        is_private,
        peer: connection.peer.ip().to_canonical(),
        caller: ApiCaller::on(&while_connected),
    };
    let answer = async {
        // A 404 would say that a match does not exist.
        let absent = "this server is still starting, or is not `swarmcast serve`";
        let api = api.get().ok_or_else(|| ApiResponse::error(503, absent))?;
        let limit = api.admit(&request)?;
        connection.admission().remember(connection.peer.ip());
        let body = match timeout(BODY_TIMEOUT, Limited::new(body, limit).collect()).await {
            Ok(Ok(body)) => body.to_bytes(),
            Ok(Err(error)) if error.is::<LengthLimitError>() => {
                return Err(ApiResponse::error(413, format!("the body is over {limit} bytes")));
            }
            _ => return Err(ApiResponse::error(400, "the body did not arrive whole")),
        };
        let api = api.clone();
        let answer = spawn_blocking(move || api.respond(&request, &body)).await;
        answer.map_err(|error| ApiResponse::error(500, error))
    };
    let (Ok(answer) | Err(answer)) = Box::pin(answer).await;
    let mut response = hyper::Response::builder()
        .status(answer.status)
        .header(header::CONTENT_TYPE, answer.media_type)
        .header(header::CACHE_CONTROL, NEVER_KEEP);
    if answer.status == StatusCode::UNAUTHORIZED {
        response = response.header(header::WWW_AUTHENTICATE, "Bearer");
    }
    response.body(answer.body.into()).unwrap_or_else(|_| refusal(StatusCode::INTERNAL_SERVER_ERROR))
}
