//! Checking an origin, a standby or a tracker from outside.

use std::net::{SocketAddr, ToSocketAddrs};

use swarmcast_node::http_client::probe;
use swarmcast_node::local_ip_towards;
use swarmcast_proto::StreamUrl;
use swarmcast_proto::wire::Versions;

use super::finding::{Check, Finding};
use super::{udp, web};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Origin,
    Standby,
    Tracker,
}

/// What an origin says at `/status`.
#[derive(serde::Deserialize)]
struct Status {
    state: String,
    ready: bool,
    hears_partner: bool,
    version: String,
    #[serde(default)]
    hls: bool,
}

/// Whether either origin says that it serves HLS.
pub fn serves_hls(link: &StreamUrl) -> bool {
    let ask = |name: &String| {
        let reply = probe::get(&format!("{}/status", probe::origin_url(name))).ok()?;
        serde_json::from_slice::<Status>(&reply.body).ok()
    };
    std::iter::once(&link.origin).chain(&link.standby).filter_map(ask).any(|status| status.hls)
}

pub fn check(link: &StreamUrl, role: Role, name: &str) -> Vec<Finding> {
    let subject = match role {
        Role::Origin => "origin",
        Role::Standby => "standby",
        Role::Tracker => "tracker",
    };
    let check = |what| Check(subject, what);
    let mut addresses: Vec<_> = match name.to_socket_addrs() {
        Ok(addresses) => addresses.collect(),
        Err(error) => {
            let remedy = "Check the link, your connection, and the name's DNS records.";
            return vec![check("name").fail(format!("cannot find {name}: {error}"), remedy)];
        }
    };
    addresses.sort_by_cached_key(|&it| (local_ip_towards(it).is_err(), it.is_ipv6()));
    let ips: Vec<_> = addresses.iter().map(|it| it.ip().to_string()).collect();
    let mut findings = vec![check("name").ok(format!("{name} is {}", ips.join(" and ")))];
    let Some(&address) = addresses.first() else { return findings };
    let (port, key) = (address.port(), (role != Role::Tracker).then_some(&link.stream));

    let answer = udp::ask(address, key);
    findings.push(match &answer {
        Ok(answer) if answer.is_genuine => {
            check("udp").ok(format!("it answers in {} ms", answer.round_trip.as_millis()))
        }
        Ok(_) => check("udp").fail(
            "it answers, but does not hold the link's key",
            "Get the current link. A standby needs a copy of the origin's key file.",
        ),
        Err(error) => check("udp").fail(
            format!("no answer from {address}: {error}"),
            format!("See that it runs, and that UDP port {port} is open both there and here."),
        ),
    });
    findings.push(check_ipv6(check("ipv6"), &addresses, |it| udp::ask(it, key).is_ok()));

    // A bad certificate is not a closed port, so what fails with TLS is tried without.
    let reply = match probe::get(&format!("{}/status", probe::origin_url(name))) {
        Err(_) if port == 443 => probe::get(&format!("http://{name}/status")),
        reply => reply,
    };
    findings.push(match &reply {
        Ok(_) => check("tcp").ok(format!("port {port} answers")),
        Err(error) => check("tcp").fail(
            format!("no answer from {name}: {error}"),
            format!("Open TCP port {port}. No browser can join without it."),
        ),
    });
    if reply.is_ok() {
        findings.push(web::check_certificate(check("certificate"), &format!("https://{name}")));
    }
    let status = reply.ok().and_then(|it| serde_json::from_slice::<Status>(&it.body).ok());
    if let Ok(answer) = answer {
        let release = status.as_ref().map(|it| format!("swarmcast {}, ", it.version));
        findings.push(match Versions::SUPPORTED.negotiate(answer.versions) {
            Ok(version) => {
                check("version").ok(format!("{}protocol {version}", release.unwrap_or_default()))
            }
            Err(why) => check("version").fail("no protocol version in common", why.to_string()),
        });
    }
    findings.extend(status.iter().map(|it| check_state(check("state"), it)));
    if let Some(status) = status.filter(|_| link.standby.is_some()) {
        findings.push(match status.hears_partner {
            true => check("partner").ok("it hears the other origin"),
            false => check("partner").fail(
                "it does not hear the other origin",
                "See that both run, name each other, and pass UDP both ways.",
            ),
        });
    }
    if role == Role::Origin && link.standby.is_none() {
        findings.push(Check("standby", "name").skip("the link names none"));
    }
    findings
}

fn check_ipv6(check: Check, all: &[SocketAddr], answers: impl Fn(SocketAddr) -> bool) -> Finding {
    match all.iter().copied().find(SocketAddr::is_ipv6) {
        None => {
            check.skip("it has no IPv6 address, which phones behind a carrier's NAT would gain by")
        }
        Some(address) if local_ip_towards(address).is_err() => {
            check.skip("this machine has no IPv6")
        }
        Some(address) if answers(address) => check.ok(format!("{} answers", address.ip())),
        Some(address) => check.warn(
            format!("no answer from {address}"),
            format!(
                "Use --listen [::]:{} and open the port, or remove the AAAA record.",
                address.port()
            ),
        ),
    }
}

fn check_state(check: Check, status: &Status) -> Finding {
    let remedy = match status.state.as_str() {
        _ if status.ready => return check.ok(&status.state),
        "waiting for input" => "Start the encoder, and have it send to this server.",
        _ => "Its dashboard and its log say what to do.",
    };
    check.fail(&status.state, remedy)
}
