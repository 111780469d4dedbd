//! Fetching the start of a replay, as a page would. Once a broadcast is over, that is all there is to watch.

use swarmcast_node::fresh_seed;
use swarmcast_node::http_client::probe;
use swarmcast_proto::{Manifest, StreamUrl, prove_ticket};

use super::finding::{Check, Finding};

const CHECK: Check = Check("viewer", "replay");
const SEE_DASHBOARD: &str = "Fix the failures above first. With none, see the dashboard.";

#[derive(serde::Deserialize)]
struct Lease {
    start_ms: i64,
    /// `edge` or `origin`.
    from: String,
    /// Each one's path and length.
    objects: Vec<(String, usize)>,
}

/// Either origin will do, since each leaves to the other what it lacks.
pub fn check(link: &StreamUrl) -> Finding {
    if link.paid && link.ticket.is_none() {
        return CHECK.skip("the replay needs a ticket; check a link that has one");
    }
    let mut faults = Vec::new();
    for name in std::iter::once(&link.origin).chain(&link.standby) {
        match fetch_start(link, &format!("{}{}", probe::origin_url(name), link.path())) {
            Ok(source) => {
                return CHECK
                    .ok(format!("the broadcast is over, and the {source} gives its replay"));
            }
            Err(fault) => faults.push(format!("{name} {fault}")),
        }
    }
    CHECK.fail(format!("the replay cannot be fetched: {}", faults.join("; ")), SEE_DASHBOARD)
}

/// Returns where the video came from.
fn fetch_start(link: &StreamUrl, origin: &str) -> Result<&'static str, String> {
    let start_ms = lease(link, origin, "rendition=0")?.start_ms;
    let Lease { from, objects, .. } = lease(link, origin, &format!("at={start_ms}"))?;
    let (path, length) = objects.first().ok_or("has no video")?;
    let (source, server) = match link.edge.as_deref().filter(|_| from == "edge") {
        Some(edge) => ("edge", edge),
        None => ("origin", origin),
    };
    let url = format!("{server}{path}");
    let object =
        get(&url, *length).map_err(|it| format!("sends viewers to the {source}, which {it}"))?;
    let is_signed = Manifest::of_record(&object).is_some_and(|it| it.is_signed_by(&link.stream));
    match is_signed && object.len() == *length {
        true => Ok(source),
        false => Err(format!("sends viewers to the {source}, which gives something else")),
    }
}

fn lease(link: &StreamUrl, origin: &str, query: &str) -> Result<Lease, String> {
    let entropy = fresh_seed().map_err(|it| it.to_string())?;
    let ticket = link.ticket.as_ref().filter(|_| link.paid);
    let proof = ticket.and_then(|it| prove_ticket(it, &link.stream, query, &entropy));
    let proof = proof.map(|it| format!("&proof={}", hex::encode(it))).unwrap_or_default();
    let body = get(&format!("{origin}/rewind/lease?{query}{proof}"), 0)?;
    serde_json::from_slice(&body).map_err(|_| "gives something that is no lease".into())
}

/// The body may be about this `length`.
fn get(url: &str, length: usize) -> Result<Vec<u8>, String> {
    let reply = probe::send(probe::Call {
        method: "GET",
        url,
        authorization: None,
        body: Vec::new(),
        timeout: std::time::Duration::from_secs(10),
        max_reply_bytes: length.min(1 << 20) + (64 << 10),
    });
    let reply = reply.map_err(|error| format!("does not answer: {error}"))?;
    match reply.status {
        200 => Ok(reply.body),
        403 => Err("refuses the ticket".into()),
        503 => Err("has no room".into()),
        status => Err(format!("answers {status}")),
    }
}
