//! An origin that stands by holds no leases, so it asks the other about a player whose cache may not reach that.
//! See journal 4600.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_node::http_client::Pool;
use swarmcast_node::http_client::probe::Call;
use tokio::sync::Semaphore;

use super::admission::Caller;
use crate::{Egress, Seal, clock};
use swarmcast_http::Response;

/// A question is a file in this folder of `/hls/`.
pub(super) const FOLDER: &str = "lease";
/// Our nginx gives up on us after 3 s.
const TIMEOUT: Duration = Duration::from_millis(2_700);
/// Beyond so many at once, a cache is left to ask the other origin itself.
const MOST_CALLS: usize = 64;
const MAX_REPLY_BYTES: usize = 8_192;
/// What a call costs the caller beside its address.
const CALL_BYTES: usize = 400;

/// A player's join, or its cache's `.allowed`.
#[derive(Serialize, Deserialize)]
pub(super) struct Question {
    /// The path and the query.
    pub target: String,
    pub caller: Caller,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    status: u16,
    headers: Vec<(String, String)>,
    body: String,
}

/// Both ends of such calls. All that crosses is sealed, since it has tickets.
pub(super) struct Lessor {
    seal: Seal,
    pool: Pool,
    calls: Semaphore,
    /// It changes after each failure, since a reverse proxy may take only HTTPS.
    uses_tls: AtomicBool,
    /// That of the running origin.
    pub egress: Mutex<Option<Egress>>,
}

impl Lessor {
    pub fn new(seal: Seal) -> Self {
        let (pool, uses_tls, egress) = Default::default();
        Self { seal, pool, calls: Semaphore::new(MOST_CALLS), uses_tls, egress }
    }

    /// What the origin at this `site` answers, if it does.
    pub async fn ask(&self, site: &str, question: &Question) -> Option<Response> {
        let _turn = self.calls.try_acquire().ok()?;
        let sealed = self.seal.close(serde_json::to_vec(question).ok()?, b"question").ok()?;
        let uses_tls = self.uses_tls.load(Relaxed);
        let scheme = if uses_tls { "https" } else { "http" };
        let url = &format!("{scheme}://{site}/hls/{FOLDER}/{}", hex::encode(&sealed));
        let egress = self.egress.lock().clone()?;
        egress.charge_datagram(
            clock::now(),
            (Ipv4Addr::UNSPECIFIED, 0).into(),
            url.len() + CALL_BYTES,
        );
        let (timeout, max_reply_bytes) = (TIMEOUT, MAX_REPLY_BYTES);
        let call = Call {
            method: "GET",
            url,
            authorization: None,
            body: Vec::new(),
            timeout,
            max_reply_bytes,
        };
        let reply = self.pool.send(call).await.ok();
        let Some(answer) = reply.and_then(|it| self.seal.open(&it.body, Seal::id_of(&sealed)))
        else {
            self.uses_tls.store(!uses_tls, Relaxed);
            return None;
        };
        let Answer { status, headers, body } = serde_json::from_slice(&answer).ok()?;
        let response = hyper::Response::builder().status(status);
        let response =
            headers.into_iter().fold(response, |it, (name, value)| it.header(name, value));
        response.body(body.into()).ok()
    }

    /// The reply to the question with this `name`, if the other origin sealed that.
    pub async fn answer(
        &self,
        name: &str,
        decide: impl AsyncFnOnce(Question) -> Option<Response>,
    ) -> Option<Vec<u8>> {
        let sealed = hex::decode(name).ok()?;
        let question = serde_json::from_slice(&self.seal.open(&sealed, b"question")?).ok()?;
        let (head, body) = decide(question).await?.into_parts();
        let text = |(name, value): (&hyper::header::HeaderName, &hyper::header::HeaderValue)| {
            Some((name.to_string(), value.to_str().ok()?.into()))
        };
        let answer = Answer {
            status: head.status.as_u16(),
            headers: head.headers.iter().filter_map(text).collect(),
            body: String::from_utf8(body.collect().await.ok()?.to_bytes().into()).ok()?,
        };
        self.seal.close(serde_json::to_vec(&answer).ok()?, Seal::id_of(&sealed)).ok()
    }
}
