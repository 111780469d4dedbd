//! Checking an origin, a standby or a tracker from outside.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{io, thread};

use swarmcast_media::WORRYING_LAG;
use swarmcast_node::http_client::probe;
use swarmcast_node::local_ip_towards;
use swarmcast_proto::StreamUrl;
use swarmcast_proto::wire::{TrackerList, Versions};

use super::finding::{Check, Finding};
use super::status::{Broadcast, Status, is_of};
use super::{udp, warnings, web};

/// An origin gives no more, and a stranger must not have us call any number of addresses.
const MOST_CANDIDATES: usize = 3;

/// It waits for the origins to answer, so it is called as late as can be.
type AskBroadcast<'a> = &'a (dyn Fn() -> &'a Broadcast + Sync);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Origin,
    Standby,
    Tracker,
}

/// Checks the trackers that the origin has listed, and the link does not name.
pub fn check_added_trackers(link: &StreamUrl, broadcast: AskBroadcast<'_>) -> Vec<Finding> {
    let ask = |name: &String| {
        let url = format!("{}{}{}", probe::origin_url(name), link.path(), TrackerList::PATH);
        TrackerList::from_file(&probe::get(&url).ok()?.body, &link.stream)
    };
    let list = std::iter::once(&link.origin).chain(&link.standby).find_map(ask);
    let names = list.iter().flat_map(|it| &it.trackers).map(|it| it.name.as_str());
    let added = names.filter(|&name| link.trackers.iter().all(|it| it != name));
    thread::scope(|scope| {
        let parts = Vec::from_iter(
            added.map(|it| scope.spawn(move || check(link, (Role::Tracker, it), broadcast))),
        );
        parts.into_iter().flat_map(|it| it.join().expect("a check does not panic")).collect()
    })
}

pub fn check(
    link: &StreamUrl,
    (role, name): (Role, &str),
    broadcast: AskBroadcast<'_>,
) -> Vec<Finding> {
    let subject = match role {
        Role::Origin => "origin",
        Role::Standby => "standby",
        Role::Tracker => "tracker",
    };
    let check = |what| Check(subject, what);
    if role == Role::Tracker && broadcast().is_over {
        return vec![check("name").skip(format!("the broadcast is over, so {name} is not needed"))];
    }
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

    let (mut reply, mut status) = ask_status(link, name, port);
    let answer = udp::ask(address, link, key);
    // That takes several tries, during which the server may have begun to serve this stream.
    if answer.is_ok() && reply.is_ok() && status.is_none() {
        (reply, status) = ask_status(link, name, port);
    }
    let is_over = status.as_ref().is_some_and(|it| it.state == "over" && is_of(link, &it.stream));
    findings.push(match &answer {
        Ok(answer) if answer.is_genuine => {
            check("udp").ok(format!("it answers in {} ms", answer.round_trip.as_millis()))
        }
        Ok(_) => check("udp").fail(
            "it answers, but does not hold the link's key",
            "Get the current link. A standby needs a copy of the origin's key file.",
        ),
        Err(_) if is_over => check("udp").skip("the broadcast is over, so there is no swarm"),
        Err(error) => check("udp").fail(
            format!("no answer from {address}: {error}"),
            format!("See that it runs, and that UDP port {port} is open both there and here."),
        ),
    });
    if !is_over {
        let answers = |it| udp::ask(it, link, key).is_ok();
        findings.push(check_ipv6(check("ipv6"), &addresses, answers));
    }

    let holds_key = role != Role::Tracker && answer.as_ref().is_ok_and(|it| it.is_genuine);
    findings.push(match &reply {
        Ok(reply) if holds_key && !status.as_ref().is_some_and(|it| is_of(link, &it.stream)) => {
            check("tcp").fail(
                format!("port {port} answers {}, and not as this stream's {subject}", reply.status),
                format!("See that TCP port {port} leads to the same program as the UDP port does."),
            )
        }
        Ok(_) => check("tcp").ok(format!("port {port} answers")),
        Err(error) => check("tcp").fail(
            format!("no answer from {name}: {error}"),
            format!("Open TCP port {port}. No browser can join without it."),
        ),
    });
    if reply.is_ok() {
        findings.push(web::check_own_certificate(check("certificate"), &format!("https://{name}")));
    }
    if let Some(status) =
        status.as_ref().filter(|it| holds_key && !is_over && !it.candidates.is_empty())
    {
        findings.push(check_candidates(check("webrtc"), link, &status.candidates));
    }
    if let Ok(answer) = answer {
        let release = status.as_ref().map(|it| format!("swarmcast {}, ", it.version));
        findings.push(match Versions::SUPPORTED.negotiate(answer.versions) {
            Ok(version) => {
                check("version").ok(format!("{}protocol {version}", release.unwrap_or_default()))
            }
            Err(why) => check("version").fail("no protocol version in common", why.to_string()),
        });
    }
    if status.as_ref().is_some_and(|it| it.no_kernel_limit) {
        findings.push(check("cap").warn(
            "its kernel has no limit on replies, so a flood can take it over its cap",
            "Install nftables there, and run it as root or as the packaged service.",
        ));
    }
    let own_status = status.as_ref().filter(|it| is_of(link, &it.stream));
    findings.extend(own_status.map(|it| warnings::check(check("warnings"), it)));
    if role == Role::Tracker {
        findings.extend(reply.is_ok().then(|| check_link(check("link"), link, status)));
        return findings;
    }
    if is_over {
        findings.push(match broadcast() {
            it if it.is_replay() => check("state").ok("over, with a replay"),
            it if it.is_over => check("state").fail("over", "Ask for the next broadcast's link."),
            _ => check("state").fail("over, but not at the other origin", "Start this one again."),
        });
        return findings;
    }
    findings.extend(status.iter().map(|it| check_state(check("state"), it)));
    if status.as_ref().is_some_and(|it| it.paid == Some(!link.paid)) {
        findings.push(check("tickets").fail(
            "it and this link disagree on whether tickets are needed",
            "Give --require-tickets to both origins or to neither, and check the current link.",
        ));
    }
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

fn ask_status(
    link: &StreamUrl,
    name: &str,
    port: u16,
) -> (io::Result<probe::Reply>, Option<Status>) {
    // A bad certificate is not a closed port, so what fails with TLS is tried without.
    let reply = match probe::get(&format!("{}{}/status", probe::origin_url(name), link.path())) {
        Err(_) if port == 443 => probe::get(&format!("http://{name}{}/status", link.path())),
        reply => reply,
    };
    let status = reply.as_ref().ok().and_then(|it| serde_json::from_slice(&it.body).ok());
    (reply, status)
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

/// A page cannot look a name up, so it uses the addresses that the origin finds for itself.
fn check_candidates(check: Check, link: &StreamUrl, candidates: &[SocketAddr]) -> Finding {
    let candidates = &candidates[..candidates.len().min(MOST_CANDIDATES)];
    let answers =
        |&&it: &&SocketAddr| udp::ask(it, link, Some(&link.stream)).is_ok_and(|it| it.is_genuine);
    match candidates.iter().find(answers) {
        Some(address) => check.ok(format!("browsers are given {address}, which answers")),
        None => check.fail(
            format!("browsers are given {candidates:?}, where it does not answer"),
            "On its own machine, its name must stand for its public address. Look in /etc/hosts.",
        ),
    }
}

/// A tracker with another link gives cookies like any other, and then turns every viewer away.
fn check_link(check: Check, link: &StreamUrl, status: Option<Status>) -> Finding {
    const REMEDY: &str = "Start it again with the link that is now in the origin's data folder.";
    match status {
        None => check.warn("it does not say which stream it tracks", "Upgrade it."),
        Some(it) if !is_of(link, &it.stream) => check.fail("it tracks another stream", REMEDY),
        Some(it) if !it.ready => check.fail(
            "no origin has accepted it, so it serves nobody",
            "Its log says why. It needs UDP to the origin, and perhaps a key.",
        ),
        Some(it) if it.paid != Some(link.paid) => {
            check.fail("its link and this one disagree on whether tickets are needed", REMEDY)
        }
        Some(_) => check.ok("it tracks this stream"),
    }
}

fn check_state(check: Check, status: &Status) -> Finding {
    let lag_s = status.input_lag_seconds.filter(|&it| it >= WORRYING_LAG.as_secs_f64());
    if let Some(lag_s) = lag_s {
        let detail = format!("{}; video comes {lag_s:.1} s late from the encoder", status.state);
        let remedy =
            "Lower the encoder's bitrate, check its link and its processor, or restart it.";
        return if status.ready { check.warn(detail, remedy) } else { check.fail(detail, remedy) };
    }
    let remedy = match status.state.as_str() {
        _ if status.ready => return check.ok(&status.state),
        "waiting for input" => "Start the encoder, and have it send to this server.",
        _ => "Its dashboard and its log say what to do.",
    };
    check.fail(&status.state, remedy)
}
