//! `/rewind/`: leases on old video, its objects, and what the other origin asks.

use std::net::IpAddr;
use std::time::Duration;

use hyper::{StatusCode, Uri, header};
use swarmcast_node::{Class, clock};
use swarmcast_proto::TimeDelta;
use swarmcast_proto::wire::Denial;
use tokio::time::sleep;

use super::refusal::NEVER_KEEP;
use super::slow_work::{CHECKERS, READERS, apart, once, once_counted};
use super::{Objects, Response, Site};
use crate::rewind::{KEY_PERIOD_S, Paced, Refusal, Rewind};
use crate::tcp::Connection;

pub(super) const PREFIX: &str = "/rewind/";
const JSON: &str = "application/json";
const BYTES: &str = "application/octet-stream";

pub(super) async fn get(
    site: &Site,
    uri: &Uri,
    (connection, caller): (&Connection, IpAddr),
    is_from_edge: bool,
) -> Result<Response, StatusCode> {
    let rewind = site.objects.as_ref().and_then(Objects::rewind).ok_or(StatusCode::NOT_FOUND)?;
    if is_from_edge {
        connection.set_class(Class::Proxied);
    }
    let answer = answer(rewind.clone(), uri, (connection, caller), site.status.is_over()).await;
    let (status, media_type, lifetime, body) = match answer {
        Ok((Paced { body, wait }, media_type, lifetime)) => {
            connection.admission().remember_fetcher(clock::now(), connection.peer.ip());
            connection.extend_life();
            sleep(Duration::from_secs_f64(wait.as_secs_f64())).await;
            (StatusCode::OK, media_type, lifetime, body)
        }
        Err(Refusal::Ticket(denial)) => {
            let why = match denial {
                Denial::Missing => "missing",
                Denial::Invalid => "invalid",
                Denial::Expired => "expired",
                Denial::Shared => "shared",
            };
            let body = serde_json::json!({ "ticket": why }).to_string().into();
            (StatusCode::FORBIDDEN, JSON, NEVER_KEEP.into(), body)
        }
        Err(Refusal::Malformed) => return Err(StatusCode::BAD_REQUEST),
        Err(Refusal::NotHere) => return Err(StatusCode::NOT_FOUND),
        Err(Refusal::Busy | Refusal::Uncounted) => return Err(StatusCode::SERVICE_UNAVAILABLE),
    };
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, media_type)
        .header(header::CACHE_CONTROL, lifetime)
        .body(body.into())
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

/// The body, its media type, and how long a cache may keep it.
async fn answer(
    rewind: Rewind,
    uri: &Uri,
    (connection, caller): (&Connection, IpAddr),
    is_over: bool,
) -> Result<(Paced, &'static str, String), Refusal> {
    let (path, query) = (uri.path().to_owned(), uri.query().unwrap_or_default().to_owned());
    match &path[PREFIX.len()..] {
        "lease" => {
            once(|| rewind.is_ready()).await?;
            // A page takes an empty window to mean that there is no replay.
            if is_over && rewind.has_partner() && rewind.archive().index().span().is_none() {
                return Err(Refusal::NotHere);
            }
            let lease = once_counted(Refusal::Uncounted, || {
                let (rewind, query) = (rewind.clone(), query.clone());
                apart(&CHECKERS, move || rewind.lease(&query, caller))
            })
            .await?;
            Ok((
                Paced { body: lease.to_string().into(), wait: TimeDelta::ZERO },
                JSON,
                NEVER_KEEP.into(),
            ))
        }
        "granted" => {
            let body = rewind.tell_partner(&query)?;
            connection.set_class(Class::Edge);
            Ok((Paced { body, wait: TimeDelta::ZERO }, BYTES, NEVER_KEEP.into()))
        }
        _ if rewind.knows(&path) => {
            once(|| rewind.archive().is_loaded()).await?;
            let object = apart(&READERS, move || rewind.object(&path)).await?;
            Ok((object, BYTES, format!("public, max-age={KEY_PERIOD_S}, immutable")))
        }
        _ => Err(Refusal::NotHere),
    }
}
