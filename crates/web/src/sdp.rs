//! Between a browser's SDP and the [`Description`] that travels.

use std::fmt::Write;
use std::net::IpAddr;

use swarmcast_proto::webrtc::{Candidate, Description};

/// Which end of the exchange a description is, and from what kind of node.
#[derive(Clone, Copy)]
pub struct Kind {
    pub is_offer: bool,
    /// A native node only answers connectivity checks, and is always the DTLS server.
    pub is_native: bool,
}

/// What matters in a browser's own description.
pub fn read(sdp: &str) -> Option<Description> {
    let values = |name| sdp.lines().filter_map(move |line| line.strip_prefix(name));
    let digits = values("a=fingerprint:sha-256 ").next()?.split(':');
    let fingerprint: Option<Vec<u8>> = digits.map(|it| u8::from_str_radix(it, 16).ok()).collect();
    let mut candidates: Vec<_> = values("a=candidate:").filter_map(read_candidate).collect();
    // Public addresses come last in SDP, and matter most.
    candidates.reverse();
    candidates.dedup();
    candidates.truncate(Description::MAX_CANDIDATES);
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

fn read_candidate(line: &str) -> Option<Candidate> {
    let [_, _, transport, _, host, port, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let candidate = Candidate { host: host.into(), port: port.parse().ok()? };
    transport.eq_ignore_ascii_case("udp").then_some(candidate)
}

/// SDP for a peer's description.
pub fn write(description: &Description, Kind { is_offer, is_native }: Kind) -> String {
    let Description { ufrag, password, fingerprint, candidates } = description;
    let fingerprint = fingerprint.map(|byte| format!("{byte:02X}")).join(":");
    let lite = if is_native { "a=ice-lite\r\n" } else { "" };
    let setup = match (is_offer, is_native) {
        (true, _) => "actpass",
        (false, true) => "passive",
        (false, false) => "active",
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

    const OFFER: Kind = Kind { is_offer: true, is_native: false };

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
        let hosts = ["a.local", "b.local", "c.local", "d.local", "e.local", "203.0.113.9"];
        let sdp =
            write(&description(&hosts), OFFER) + "a=candidate:9 1 tcp 1 f.local 9 typ host\r\n";
        assert_eq!(
            read(&sdp),
            Some(description(&["203.0.113.9", "e.local", "d.local", "c.local"]))
        );
    }

    #[test]
    fn rtp_streams_take_the_place_of_the_last_private_address_and_are_no_address_themselves() {
        let sdp = write(&description(&["a.local", "b.local", "c.local", "203.0.113.9"]), OFFER)
            + "a=ssrc:7 cname:x\r\na=ssrc:7 msid:- y\r\na=ssrc:4294967295 cname:x\r\n";
        let ours = read(&sdp).unwrap();
        assert!(ours.is_valid() && ours.rtp_streams() == [7, u32::MAX]);
        let theirs = read(&write(&ours, OFFER));
        assert_eq!(theirs, Some(description(&["b.local", "c.local", "203.0.113.9"])));
    }

    #[test]
    fn a_stranger_cannot_have_the_browser_look_up_a_name() {
        let sdp = write(&description(&["spy.example.org", "2001:db8::1"]), OFFER);
        assert!(!sdp.contains("spy") && sdp.contains("2001:db8::1 7 typ host"));
    }
}
