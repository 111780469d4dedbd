//! Checking certificates, and the edge.

use std::time::Duration;

use swarmcast_node::http_client::probe::{self, Certificate, Reply};
use swarmcast_proto::edge::{HLS_PLAYLIST, ObjectName, Span};
use swarmcast_proto::{Epoch, StreamUrl};

use super::cdn::Cdn;
use super::finding::{Check, Finding, Outcome};
use super::status::{Broadcast, is_of};

/// Automatic renewal has failed if a certificate is this near to its end.
const RENEWAL_MARGIN: Duration = Duration::from_secs(7 * 24 * 3_600);
/// CloudFront's own timeouts are longer than a viewer waits, and nothing shows them from outside.
const CLOUDFRONT_FAILOVER: &str = "this cannot be seen from here: give each origin 1 connection attempt, a connection timeout of 1 s, and an error caching minimum TTL of 0";

/// What an origin says when it is asked for the object that [`check_edge`] asks for.
#[derive(serde::Deserialize)]
struct Answer {
    stream: String,
    role: String,
    /// Whether the edge showed the right key, if it showed one.
    edge_key: Option<bool>,
}

pub fn check_certificate(check: Check, url: &str) -> Finding {
    const RENEW: &str =
        "Renew it, and reload nginx. With --domain, the origin's log says why it has not.";
    match probe::certificate_after(url, Duration::ZERO) {
        Certificate::Good => match probe::certificate_after(url, RENEWAL_MARGIN) {
            Certificate::Expired => check.warn("it expires within a week", RENEW),
            _ => check.ok("trusted, and good for over a week"),
        },
        Certificate::None => check.warn(
            "there is none, so no page on HTTPS can use this server",
            "Use --domain, or --tls-cert and --tls-key. With --domain, the origin's log says why.",
        ),
        Certificate::Expired => check.fail("it has expired", RENEW),
        Certificate::WrongName => {
            check.fail("it is for another name", "Get one for the name that is in the link.")
        }
        Certificate::Untrusted(why) => check.fail(
            format!("it is not trusted: {why}"),
            "Serve the full chain from a public authority. For a private one, set SSL_CERT_FILE.",
        ),
    }
}

/// The same for a server that browsers join by, each with a handshake of its own.
pub fn check_own_certificate(check: Check, url: &str) -> Finding {
    match check_certificate(check, url) {
        good if good.outcome == Outcome::Ok && probe::has_rsa_key(url) => check.warn(
            "its key is RSA, which adds about 0.9 ms of processor time to each browser's join: more than all the rest",
            "Get a certificate with an ECDSA P-256 key, as --domain does.",
        ),
        finding => finding,
    }
}

/// Asks the edge for the playlists, if there are meant to be any there.
pub fn check_hls(link: &StreamUrl, broadcast: &Broadcast) -> Vec<Finding> {
    let has_playlists = broadcast.serves_hls && (!broadcast.is_over || broadcast.is_replay());
    let Some(edge) = link.edge.as_ref().filter(|_| has_playlists) else {
        return Vec::new();
    };
    let low_latency = (!link.paid && !broadcast.is_over).then(|| check_low_latency(edge));
    low_latency.into_iter().chain([super::players::check(link, edge)]).collect()
}

fn check_low_latency(edge: &str) -> Finding {
    let (check, url) = (Check("edge", "hls"), format!("{edge}{HLS_PLAYLIST}"));
    let problem = match probe::get(&url) {
        Ok(reply) if reply.body.starts_with(b"#EXTM3U") => {
            return judge_playlist(check, &url, &reply);
        }
        Ok(reply) if reply.body.starts_with(b"outside-budget") => {
            return check.skip("it has no low-latency playlist without --hls-outside-budget");
        }
        Ok(reply) => format!("{url} answers {}", reply.status),
        Err(error) => format!("no answer from {url}: {error}"),
    };
    let remedy =
        "Start the encoder, give every origin --hls, and install the newest edge-nginx.conf.";
    check.fail(problem, remedy)
}

/// Whether the edge keeps the playlist at `url`, and lets players wait for its next part.
fn judge_playlist(check: Check, url: &str, reply: &Reply) -> Finding {
    if matches!(reply.header("cf-cache-status"), "DYNAMIC" | "BYPASS") {
        return check.fail(
            format!("{url} is not cached, so every player reaches the origin"),
            "Add a Cache Rule that makes /hls/ eligible for cache, with Edge TTL and Browser TTL from the origin.",
        );
    }
    // An origin refuses to wait for a segment that is so far ahead.
    match probe::get(&format!("{url}?_HLS_msn={}", u64::MAX / 2)) {
        Ok(ahead) if ahead.status == 200 => check.warn(
            format!("{url} loses its query, which players need for low latency"),
            Cdn::of(reply).pass_hls_queries(),
        ),
        _ => check.ok(url),
    }
}

/// Asks for an object that does not exist, which no cache may keep, so each origin must answer.
pub fn check_edge(link: &StreamUrl) -> Vec<Finding> {
    let check = |what| Check("edge", what);
    let Some(edge) = &link.edge else { return vec![check("name").skip("the link names none")] };
    let certificate = match edge.starts_with("https:") {
        true => check_certificate(check("certificate"), edge),
        false => check("certificate").warn(
            "it is plain HTTP, which no page on HTTPS can fetch from",
            "Give the cache a certificate, and name it with https:// in --edge.",
        ),
    };
    let (mut findings, mut cdn) = (vec![certificate], Cdn::Other);
    // The highest bit of an epoch's nonce says that the standby made it.
    let origins = [("origin", 0), ("standby", u64::MAX)].into_iter();
    for (role, nonce) in origins.take(1 + usize::from(link.standby.is_some())) {
        let name = ObjectName {
            term: Epoch { nonce, ..Epoch::default() },
            span: Span::Of4,
            number: 0,
            key: 0,
        };
        let url = format!("{edge}{name}");
        findings.push(match probe::get(&url) {
            Err(error) => check(role).fail(
                format!("no answer from {edge}: {error}"),
                "See that its name is in DNS, that the cache runs, and that its port is open.",
            ),
            Ok(reply) => {
                cdn = Cdn::of(&reply);
                judge_reply(check(role), link, &url, &reply)
            }
        });
    }
    if cdn == Cdn::CloudFront && link.standby.is_some() {
        findings.push(check("failover").skip(CLOUDFRONT_FAILOVER));
    }
    findings
}

/// The same for the link's second edge, if it names one.
pub fn check_second_edge(link: &StreamUrl) -> Vec<Finding> {
    let Some(edge) = link.edges().nth(1) else { return Vec::new() };
    let findings = check_edge(&StreamUrl { edge: Some(edge.clone()), ..link.clone() });
    findings.into_iter().map(Finding::of_second_edge).collect()
}

/// Judges the edge's `reply` for `url`, which the origin that `check` names should have made.
fn judge_reply(check: Check, link: &StreamUrl, url: &str, reply: &Reply) -> Finding {
    let Check(_, role) = check;
    let (edge, cdn) = (link.edge.as_deref().unwrap_or_default(), Cdn::of(reply));
    match reply.status {
        404 | 409 | 410 => judge_answer(check, link, url, reply),
        300..=399 => check.fail(
            format!("{edge} redirects, and viewers follow no redirect"),
            "Give --edge the final address, with https:// if it needs that. Have the CDN steer by DNS.",
        ),
        status @ (401 | 403 | 429) => check.fail(format!("{edge} refuses apps: it answers {status}"), cdn.admit_apps()),
        status @ 500.. => check.fail(format!("{edge} cannot reach the {role}: it answers {status}"), cdn.connect(role)),
        status => check.fail(format!("{edge} answers {status}, and not as an edge does"), cdn.set_origin()),
    }
}

/// Any server may answer with an error, so the body must show that it is the right origin's.
fn judge_answer(check: Check, link: &StreamUrl, url: &str, reply: &Reply) -> Finding {
    let Check(_, role) = check;
    let (edge, cdn) = (link.edge.as_deref().unwrap_or_default(), Cdn::of(reply));
    let fail = |problem: &str, remedy: &str| check.fail(format!("{edge} {problem}"), remedy);
    let allows_pages = reply.header("access-control-allow-origin") == "*";
    match serde_json::from_slice::<Answer>(&reply.body) {
        Err(_) if reply.body.is_empty() && allows_pages => check.warn(
            format!("{edge} reaches a server that does not say who it is"),
            format!("Upgrade the {role}, if it is older than this."),
        ),
        Err(_) => {
            fail(&format!("answers by itself, and does not ask the {role}"), cdn.set_origin())
        }
        Ok(it) if !is_of(link, &it.stream) => {
            fail("reaches another stream's origin", cdn.set_origin())
        }
        Ok(it) if it.role != role => {
            fail(&format!("asks the {} in place of the {role}", it.role), cdn.route())
        }
        Ok(Answer { edge_key: Some(false), .. }) => {
            fail("was set up for another key", cdn.set_origin())
        }
        Ok(_) if !allows_pages => fail(
            "lets no page read its answers",
            "Have it pass on the origin's header Access-Control-Allow-Origin.",
        ),
        Ok(_)
            if reply.status == 409
                && probe::get(url).is_ok_and(|again| again.body == reply.body) =>
        {
            fail("keeps errors, so viewers lose video after any pause", cdn.keep_no_errors())
        }
        Ok(Answer { edge_key: None, .. }) => check.warn(
            format!("{edge} reaches the {role}, but is served as any stranger is"),
            cdn.send_key(),
        ),
        Ok(_) => check.ok(format!("{edge} reaches the {role}")),
    }
}
