//! Answers a browser's POST of datagrams. `docs/spec/browsers.md` specifies it.

use std::net::IpAddr;
use std::time::Duration;

use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::{StatusCode, header};
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;
use swarmcast_proto::edge::head_start;
use swarmcast_proto::webrtc::{Mailbox, Post, Reply, may_go_by_http, parts, put_part, tab_address};
use tokio::time::timeout;

use super::door::Door;
use super::first_objects::first_objects;
use super::mailboxes::Wait;
use super::{READ_TIMEOUT, Response};
use crate::tcp::Connection;

/// A fully busy thread lets a listening tab's children gather for this long. A link opens that much later.
const LONGEST_GATHER: TimeDelta = TimeDelta::millis(200);

const STANDS_BY: &[u8] = br#"{"standsBy":true}"#;

/// Who has posted, and on what.
pub(super) struct Poster<'a> {
    pub connection: &'a Connection,
    pub caller: IpAddr,
    /// The connection was let in for another tab, or as a proxy's. So a new tab has yet to be judged.
    pub is_unjudged: bool,
}

/// The response, and how long to keep the connection after it. `None` if the tab will not use it again.
/// An origin that `stands_by` says so to a page with no core, which may then ask the other.
pub(super) async fn answer(
    (door, stands_by): (&Door, bool),
    body: Incoming,
    Poster { connection, caller, is_unjudged }: Poster<'_>,
) -> Result<(Response, Option<Duration>), StatusCode> {
    let body = match timeout(READ_TIMEOUT, Limited::new(body, Post::MAX_LEN).collect()).await {
        Ok(Ok(body)) => body.to_bytes(),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(StatusCode::PAYLOAD_TOO_LARGE)?,
        Ok(Err(_)) => Err(StatusCode::BAD_REQUEST)?,
        Err(_) => Err(StatusCode::REQUEST_TIMEOUT)?,
    };
    let post = Post::parse(&body).ok_or(StatusCode::BAD_REQUEST)?;
    let datagrams = datagrams_in(&post).ok_or(StatusCode::BAD_REQUEST)?;
    let (now, address, hold) = (clock::now(), tab_address(&post.secret, caller), post.hold);
    let is_sent_on = stands_by && post.parts.iter().any(|it| !may_go_by_http(it));
    // Otherwise it would keep hyper's buffer for as long as the reply is held.
    drop(body);
    let mailboxes = &door.mailboxes;
    let is_new = is_unjudged && mailboxes.get(address).is_none();
    if is_new && !connection.admission().admits_connection(now, caller) {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    let tab = mailboxes.open(now, address, caller);
    let gather = LONGEST_GATHER.scaled(connection.need_for_batching());
    let reader = tab.on_post(now, Wait { hold, gather }, &datagrams);
    door.give_to_driver(&tab, datagrams, connection);
    // In a crowd, sockets run out before the cap does.
    let keep = if gather > TimeDelta::ZERO { Some(Mailbox::LINGER) } else { Reply::OVERTAKEN.keep };
    let Reply { body, keep } = reader.reply().await.unwrap_or(Reply { keep, ..Reply::OVERTAKEN });
    connection.set_class(door.class_of(&tab));
    let mut body = with_texts(body);
    if is_sent_on {
        put_part(&mut body, STANDS_BY);
    }
    let mut response = Response::new(body.into());
    match keep {
        Some(_) => mailboxes.linger(clock::now(), tab),
        None => {
            let close = header::HeaderValue::from_static("close");
            response.headers_mut().insert(header::CONNECTION, close);
        }
    }
    Ok((response, keep.map(|it| Duration::from_micros(it.as_micros() as u64))))
}

/// `None` if a part is neither text, nor a datagram that may go by HTTP. Unknown words are skipped.
fn datagrams_in(post: &Post) -> Option<Vec<Vec<u8>>> {
    let mut datagrams = Vec::with_capacity(post.parts.len());
    for part in &post.parts {
        if may_go_by_http(part) {
            datagrams.push(part.to_vec());
        } else {
            let word =
                str::from_utf8(part).ok().filter(|it| it.starts_with(char::is_alphabetic))?;
            datagrams.extend(head_start::datagram_for(word));
        }
    }
    Some(datagrams)
}

/// Puts into a reply's `body` what a page with no core must be told of its datagrams.
fn with_texts(mut body: Vec<u8>) -> Vec<u8> {
    let (mut texts, mut start) = (Vec::new(), 0);
    for datagram in parts(&body).expect("a mailbox writes whole parts") {
        texts.extend(first_objects(datagram).map(|text| (start, text)));
        start += size_of::<u16>() + datagram.len();
    }
    for (start, text) in texts.into_iter().rev() {
        let mut part = Vec::new();
        put_part(&mut part, text.as_bytes());
        body.splice(start..start, part);
    }
    body
}
