//! An origin that stands by asks the other on behalf of an edge that cannot reach it. See journal 2655.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Bytes;
use serde::{Deserialize, Serialize};
use swarmcast_node::Class;
use swarmcast_node::http_client::Pool;
use swarmcast_proto::{Instant, TimeDelta};

use super::state::State;
use super::{Hls, Request, Response, follower};
use crate::{Egress, clock};

/// Begins the name of a forwarded request.
pub(super) const PREFIX: &str = "forward-";
/// An edge gives up on us after 4 s.
const TIMEOUT: Duration = Duration::from_millis(3_700);
/// Longer than a follower takes between two calls.
const HEARD_MEMORY: TimeDelta = TimeDelta::secs(3);
/// An edge that was turned away has reached the other origin by then, if it can.
const REACHED: TimeDelta = TimeDelta::millis(1_500);
const TURNED_AWAY_MEMORY: TimeDelta = TimeDelta::secs(60);
/// A CDN may call from any number of addresses.
const MOST_EDGES: usize = 256;

/// Where the other origin has been answering.
pub(super) struct Route {
    /// The address of its folder for us.
    pub url: String,
    pub egress: Egress,
    pub pool: Pool,
}

struct TurnedAway {
    first: Instant,
    last: Instant,
    is_cut_off: bool,
}

/// Which edges reach the origin that broadcasts.
#[derive(Default)]
pub(super) struct Edges {
    /// When each last asked here.
    heard: HashMap<IpAddr, Instant>,
    /// Those that were sent to the other origin, and that it has not heard since.
    turned_away: HashMap<IpAddr, TurnedAway>,
    pub route: Option<Arc<Route>>,
}

impl Edges {
    pub fn note_request(&mut self, now: Instant, edge: IpAddr) {
        if self.heard.len() < MOST_EDGES {
            self.heard.insert(edge, now);
        }
    }

    /// Those that have asked here lately.
    pub fn heard(&mut self, now: Instant) -> Vec<IpAddr> {
        self.heard.retain(|_, &mut at| now - at < HEARD_MEMORY);
        self.heard.keys().copied().collect()
    }

    /// The other origin has lately `heard` these.
    pub fn note_news(&mut self, now: Instant, heard: &[IpAddr]) {
        self.turned_away.retain(|edge, it| {
            it.is_cut_off = now - it.first > REACHED;
            !heard.contains(edge) && now - it.last < TURNED_AWAY_MEMORY
        });
    }

    /// This origin has nothing for the `edge`. Returns whether it is no use to send it to the other.
    fn note_miss(&mut self, now: Instant, edge: IpAddr) -> bool {
        let fresh = TurnedAway { first: now, last: now, is_cut_off: false };
        let known = self.turned_away.entry(edge).or_insert(fresh);
        known.last = now;
        known.is_cut_off
    }
}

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
pub(super) async fn answer(hls: &Hls, name: &str) -> Option<(Vec<u8>, Option<Class>)> {
    let seal = hls.0.state.secret.seal();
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
        edge: None,
    };
    let (response, class) = hls.get_here(&request).await;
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
    caller: super::Caller,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_edge_that_the_other_origin_does_not_hear_is_cut_off_and_only_until_it_does() {
        let (mut standby, mut broadcaster) = (Edges::default(), Edges::default());
        let [sound, cut] = [1, 2].map(|it| IpAddr::from([192, 0, 2, it]));
        let forwarded = Vec::from_iter((0..8).map(|second| {
            let now = Instant::ZERO + TimeDelta::secs(second);
            standby.note_news(now, &broadcaster.heard(now));
            assert!(!standby.note_miss(now, sound));
            broadcaster.note_request(now, sound);
            if second >= 5 {
                broadcaster.note_request(now, cut);
            }
            standby.note_miss(now, cut)
        }));
        assert_eq!(forwarded, [false, false, true, true, true, true, false, false]);
    }
}
