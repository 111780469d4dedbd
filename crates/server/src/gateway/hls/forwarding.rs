//! An origin that stands by asks the other on behalf of an edge that cannot reach it. See journal 2655.

use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Bytes;
use serde::{Deserialize, Serialize};
use swarmcast_node::Class;

use super::super::Response;
use super::admission::Caller;
use super::follower;
use super::request::Request;
use super::state::State;
use crate::clock;

/// Begins the name of a forwarded request.
pub(super) const PREFIX: &str = "forward-";
/// An edge gives up on us after 4 s.
const TIMEOUT: Duration = Duration::from_millis(3_700);

#[derive(Serialize, Deserialize)]
struct Head {
    status: u16,
    headers: Vec<(String, String)>,
    is_promised: bool,
}

/// The other origin's answer to a `request` that this one has none for, if its edge is cut off from that.
pub(super) async fn forward(
    state: &State,
    request: &Request<'_>,
) -> Option<(Response, Option<Class>)> {
    let route = {
        let edges = &mut *state.edges.lock();
        let route = edges.route.clone()?;
        edges.note_miss(clock::now(), request.edge?).then_some(route)?
    };
    let question = serde_json::to_vec(&Question::of(request)).ok()?;
    let seal = state.secret.seal();
    let name = PREFIX.to_owned() + &hex::encode(seal.close(question, PREFIX.as_bytes()).ok()?);
    let url = format!("{}/{name}", route.url);
    let sealed = route
        .pool
        .send(follower::call_to(&url, TIMEOUT))
        .await
        .map(|it| it.body)
        .unwrap_or_default();
    follower::charge(&route.egress, &name, &sealed);
    let mut answer = Bytes::from(seal.open(&sealed, name.as_bytes())?);
    let head = answer.split_to(answer.iter().position(|&it| it == b'\n')? + 1);
    let Head { status, headers, is_promised } = serde_json::from_slice(&head).ok()?;
    let response = hyper::Response::builder().status(status);
    let response = headers.into_iter().fold(response, |it, (name, value)| it.header(name, value));
    Some((response.body(answer.into()).ok()?, is_promised.then_some(Class::Edge)))
}

/// The sealed answer to the request that the other origin has forwarded under this `name`.
pub(super) async fn answer(
    state: &State,
    name: &str,
    get: impl AsyncFnOnce(&Request<'_>) -> (Response, Option<Class>),
) -> Option<(Vec<u8>, Option<Class>)> {
    let seal = state.secret.seal();
    let question = seal.open(&hex::decode(name.strip_prefix(PREFIX)?).ok()?, PREFIX.as_bytes())?;
    let Question { uri, caller, flags, cached_tag } = serde_json::from_slice(&question).ok()?;
    let [takes_gzip, is_chromiums, is_undated, needs_lease, is_from_plain_cache, is_in_edge_folder] =
        flags;
    let request = Request {
        uri: &uri.parse().ok()?,
        caller,
        takes_gzip,
        is_chromiums,
        is_undated,
        needs_lease,
        is_from_plain_cache,
        is_in_edge_folder,
        cached_tag: cached_tag.as_deref(),
        takes_backup: false,
        edge: None,
    };
    let (response, class) = get(&request).await;
    let (parts, body) = response.into_parts();
    let headers = parts
        .headers
        .iter()
        .filter_map(|(name, value)| Some((name.to_string(), value.to_str().ok()?.into())));
    let head = Head {
        status: parts.status.as_u16(),
        headers: headers.collect(),
        is_promised: class.is_some(),
    };
    let (head, body) = (serde_json::to_vec(&head).ok()?, body.collect().await.ok()?.to_bytes());
    Some((seal.close([&head[..], b"\n", &body].concat(), name.as_bytes()).ok()?, class))
}

/// A [`Request`], as it crosses.
#[derive(Serialize, Deserialize)]
struct Question {
    uri: String,
    caller: Caller,
    flags: [bool; 6],
    cached_tag: Option<String>,
}

impl Question {
    fn of(it: &Request<'_>) -> Self {
        let flags = [
            it.takes_gzip,
            it.is_chromiums,
            it.is_undated,
            it.needs_lease,
            it.is_from_plain_cache,
            it.is_in_edge_folder,
        ];
        Self {
            uri: it.uri.to_string(),
            caller: it.caller,
            flags,
            cached_tag: it.cached_tag.map(Into::into),
        }
    }
}
