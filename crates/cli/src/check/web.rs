//! Checking certificates, and the edge.

use std::time::Duration;

use swarmcast_node::http_client::probe::{self, Certificate};
use swarmcast_proto::edge::{HLS_PLAYLIST, ObjectName};
use swarmcast_proto::{Epoch, StreamUrl};

use super::finding::{Check, Finding};
use super::servers;

/// Automatic renewal has failed if a certificate is this near to its end.
const RENEWAL_MARGIN: Duration = Duration::from_secs(7 * 24 * 3_600);
const INSTALL: &str = "Install edge-nginx.conf and edge-trust.pem from the origin's data folder there, and reload nginx.";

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

/// Asks the edge for the playlist, if there is meant to be one there.
pub fn check_hls(link: &StreamUrl) -> Option<Finding> {
    let edge = link.edge.as_ref().filter(|_| servers::serves_hls(link))?;
    let (check, url) = (Check("edge", "hls"), format!("{edge}{HLS_PLAYLIST}"));
    let problem = match probe::get(&url) {
        Ok(reply) if reply.body.starts_with(b"#EXTM3U") => return Some(check.ok(url)),
        Ok(reply) => format!("{url} answers {}", reply.status),
        Err(error) => format!("no answer from {url}: {error}"),
    };
    let remedy =
        "Start the encoder, give every origin --hls, and install the newest edge-nginx.conf.";
    Some(check.fail(problem, remedy))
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
    let reach = |(what, nonce): (&'static str, u64)| {
        let name = ObjectName { epoch: Epoch { nonce, ..Epoch::default() }, number: 0, key: 0 };
        match probe::get(&format!("{edge}{name}")) {
            Err(error) => check(what).fail(
                format!("no answer from {edge}: {error}"),
                "See that its name is in DNS, that the cache runs, and that its port is open.",
            ),
            Ok(reply) if matches!(reply.status, 404 | 410) && reply.allows_any_origin => {
                judge_answer(check(what), link, what, &reply.body)
            }
            Ok(reply) if reply.status >= 500 => check(what).fail(
                format!("{edge} cannot reach the {what}: it answers {}", reply.status),
                format!(
                    "Let the cache connect to the {what}'s TCP port. Reload it if that has moved. It fetches by HTTPS, so the {what} must be newer than 0.3, and a proxy before it must show edge-certificate.pem."
                ),
            ),
            Ok(reply) => check(what)
                .fail(format!("{edge} answers {}, and not as an edge does", reply.status), INSTALL),
        }
    };
    // The highest bit of an epoch's nonce says that the standby made it.
    let origins = [("origin", 0), ("standby", u64::MAX)].into_iter();
    let origins = origins.take(1 + usize::from(link.standby.is_some()));
    std::iter::once(certificate).chain(origins.map(reach)).collect()
}

/// Any server may answer 404, so the `body` must show that it is the origin in this `role`.
fn judge_answer(check: Check, link: &StreamUrl, role: &str, body: &[u8]) -> Finding {
    let edge = link.edge.as_deref().unwrap_or_default();
    let problem = match serde_json::from_slice::<Answer>(body) {
        Err(_) if body.is_empty() => {
            let detail = format!("{edge} reaches a server that does not say who it is");
            return check.warn(detail, format!("Upgrade the {role}, if it is older than this."));
        }
        Err(_) => format!("answers by itself, and does not ask the {role}"),
        Ok(it) if !servers::is_of(link, &it.stream) => "reaches another stream's origin".into(),
        Ok(it) if it.role != role => format!("asks the {} in place of the {role}", it.role),
        Ok(Answer { edge_key: Some(false), .. }) => "was set up for another key".into(),
        Ok(Answer { edge_key: None, .. }) => {
            return check.warn(
                format!("{edge} reaches the {role}, but is served as any stranger is"),
                "Have it send the header Swarmcast-Edge-Key, with what is in the file edge-key.",
            );
        }
        Ok(_) => return check.ok(format!("{edge} reaches the {role}")),
    };
    check.fail(format!("{edge} {problem}"), INSTALL)
}
