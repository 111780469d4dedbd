//! Between a browser's SDP and the [`Description`] that travels.

use std::fmt::Write;
use std::net::{IpAddr, SocketAddr};

use swarmcast_proto::is_public;
use swarmcast_proto::webrtc::{Candidate, Description};

/// What the maker of a description is in the exchange.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It leaves DTLS's roles to us.
    Offer,
    /// A browser that is the DTLS client.
    Client,
    /// A browser that is the DTLS server.
    Server,
}

/// What matters in a browser's own description.
pub fn read(sdp: &str) -> Option<Description> {
    let values = |name| sdp.lines().filter_map(move |line| line.strip_prefix(name));
    let digits = values("a=fingerprint:sha-256 ").next()?.split(':');
    let fingerprint: Option<Vec<u8>> = digits.map(|it| u8::from_str_radix(it, 16).ok()).collect();
    let candidates = most_useful(values("a=candidate:").filter_map(read_candidate).collect());
    let mut streams: Vec<u32> =
        values("a=ssrc:").filter_map(|it| it.split(' ').next()?.parse().ok()).collect();
    streams.dedup();
    let description = Description {
        ufrag: values("a=ice-ufrag:").next()?.into(),
        password: values("a=ice-pwd:").next()?.into(),
        fingerprint: fingerprint?.try_into().ok()?,
        candidates,
    };
    Some(description.with_rtp_streams(&streams))
}

/// A candidate, and what its browser says of it.
struct Gathered {
    candidate: Candidate,
    /// A server saw it, so it leads to the internet.
    is_reflexive: bool,
    priority: u32,
}

fn read_candidate(line: &str) -> Option<Gathered> {
    // Firefox also gathers for RTCP, as component 2, on ports that will not be used.
    let [_, "1", transport, priority, host, port, _, kind, ..] =
        line.split(' ').collect::<Vec<_>>()[..]
    else {
        return None;
    };
    transport.eq_ignore_ascii_case("udp").then_some(Gathered {
        candidate: Candidate { host: host.into(), port: port.parse().ok()? },
        is_reflexive: kind == "srflx",
        priority: priority.parse().ok()?,
    })
}

/// As many as a description holds, best first: a public address in each version of IP, then private
/// ones for peers on the same network, and last further public ones, which lead where the first do.
fn most_useful(mut gathered: Vec<Gathered>) -> Vec<Candidate> {
    let public_version = |it: &Candidate| {
        let address = SocketAddr::new(it.host.parse().ok()?, it.port);
        is_public(address).then_some(address.is_ipv4())
    };
    let mut chosen: Vec<Candidate> = Vec::new();
    while chosen.len() < Description::MAX_CANDIDATES {
        let worth = |it: &&Gathered| {
            let version = public_version(&it.candidate);
            let is_further = chosen.iter().any(|other| public_version(other) == version);
            let reach = if version.is_none() { 1 } else { 2 * u8::from(!is_further) };
            (reach, it.is_reflexive, it.priority)
        };
        let Some(best) = gathered.iter().max_by_key(worth) else { break };
        chosen.push(best.candidate.clone());
        gathered.retain(|it| !chosen.contains(&it.candidate));
    }
    chosen
}

/// SDP for a peer's description. One that `is_native` only answers connectivity checks, and is always
/// the DTLS server.
pub fn write(description: &Description, kind: Kind, is_native: bool) -> String {
    let Description { ufrag, password, fingerprint, candidates } = description;
    let fingerprint = fingerprint.map(|byte| format!("{byte:02X}")).join(":");
    let lite = if is_native { "a=ice-lite\r\n" } else { "" };
    let setup = match kind {
        Kind::Offer => "actpass",
        Kind::Client if !is_native => "active",
        Kind::Client | Kind::Server => "passive",
    };
    let mut sdp = format!(
        "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\n{lite}a=group:BUNDLE 0\r\n\
         m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 0.0.0.0\r\na=mid:0\r\n\
         a=ice-ufrag:{ufrag}\r\na=ice-pwd:{password}\r\na=fingerprint:sha-256 {fingerprint}\r\n\
         a=setup:{setup}\r\na=sctp-port:5000\r\n"
    );
    // Any other name would have the browser look up whatever a stranger chose.
    let is_safe = |host: &str| host.parse::<IpAddr>().is_ok() || host.ends_with(".local");
    for (index, Candidate { host, port }) in candidates.iter().enumerate() {
        if is_safe(host) {
            let priority = 2_000_000_000 - index;
            let _ = write!(sdp, "a=candidate:{index} 1 udp {priority} {host} {port} typ host\r\n");
        }
    }
    sdp
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(description: &Description) -> String {
        write(description, Kind::Offer, false)
    }

    fn description(hosts: &[&str]) -> Description {
        Description {
            ufrag: "a+b/".into(),
            password: "0123456789abcdefghijkl".into(),
            fingerprint: std::array::from_fn(|index| index as u8 * 8),
            candidates: hosts
                .iter()
                .map(|&host| Candidate { host: host.into(), port: 7 })
                .collect(),
        }
    }

    #[test]
    fn a_public_address_is_kept_however_many_private_ones_come_before_it() {
        let hosts = ["a.local", "b.local", "c.local", "d.local", "e.local", "64.0.113.9"];
        let sdp = offer(&description(&hosts)) + "a=candidate:9 1 tcp 1 f.local 9 typ host\r\n";
        assert_eq!(read(&sdp), Some(description(&["64.0.113.9", "a.local", "b.local", "c.local"])));
    }

    #[test]
    fn each_version_of_ip_and_the_local_network_get_a_place_whatever_the_order() {
        let mut lines = [
            "1 udp 900 192.168.1.2 7 typ host",
            "1 udp 800 172.17.0.1 7 typ host",
            "1 udp 700 172.18.0.1 7 typ host",
            "1 udp 950 2a00::5 7 typ host",
            "1 udp 940 2a00::6 7 typ host",
            "1 udp 990 25.0.0.1 7 typ host",
            "1 udp 90 64.0.0.9 7 typ srflx",
            "1 udp 80 64.0.0.9 8 typ srflx",
            "2 udp 99 64.0.0.9 9 typ srflx",
        ];
        for _ in 0..lines.len() {
            lines.rotate_left(1);
            let sdp = offer(&description(&[]))
                + &lines.map(|it| format!("a=candidate:1 {it}\r\n")).concat();
            let best = ["64.0.0.9", "2a00::5", "192.168.1.2", "172.17.0.1"];
            assert_eq!(read(&sdp), Some(description(&best)));
        }
    }

    #[test]
    fn rtp_streams_take_the_place_of_the_last_private_address_and_are_no_address_themselves() {
        let sdp = offer(&description(&["a.local", "b.local", "c.local", "64.0.113.9"]))
            + "a=ssrc:7 cname:x\r\na=ssrc:7 msid:- y\r\na=ssrc:4294967295 cname:x\r\n";
        let ours = read(&sdp).unwrap();
        assert!(ours.is_valid() && ours.rtp_streams() == [7, u32::MAX]);
        let theirs = read(&offer(&ours));
        assert_eq!(theirs, Some(description(&["64.0.113.9", "a.local", "b.local"])));
    }

    #[test]
    fn a_stranger_cannot_have_the_browser_look_up_a_name() {
        let sdp = offer(&description(&["spy.example.org", "2001:db8::1"]));
        assert!(!sdp.contains("spy") && sdp.contains("2001:db8::1 7 typ host"));
    }
}
