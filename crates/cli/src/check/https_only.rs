//! Whether someone can watch from a network that lets out only TCP port 443, as many offices' do.

use swarmcast_client::State;
use swarmcast_proto::StreamUrl;

use super::finding::{Check, Finding};
use super::viewing::{self, Trial};

const CHECK: Check = Check("viewer", "https-only");
const WHO: &str = "a viewer who has only TCP port 443";

/// `do_others_watch` is asked only after the trial. While nobody gets video, all are told to wait.
pub fn check(link: &StreamUrl, do_others_watch: impl FnOnce() -> bool) -> Finding {
    let elsewhere = servers_on_other_ports(link);
    if !elsewhere.is_empty() {
        return CHECK.warn(
            format!("{WHO} cannot reach {}", elsewhere.join(" or ")),
            "Start each origin with --domain, and give the edge an https:// address with no port.",
        );
    }
    // An app would go on in the clear, but a browser cannot, and such a network may pass only TLS.
    let link = &StreamUrl { tls: true, ..link.clone() };
    match viewing::watch(viewing::viewer(link).udp(false)) {
        Ok(Trial { pace, .. }) if pace.keeps_up => {
            let wait = pace.first_video.unwrap_or_default();
            CHECK.ok(format!("{WHO} gets verified video after {:.1} s", wait.as_secs_f64()))
        }
        Ok(trial)
            if matches!(trial.stats.state, State::Queued { .. } | State::Refused(_))
                && do_others_watch() =>
        {
            CHECK.warn(
                format!("there is no room for {WHO}"),
                "Raise the origin's --cap, or add an edge or raise its budget.",
            )
        }
        Ok(Trial { pace, .. }) if pace.first_video.is_some() => CHECK.warn(
            format!("{WHO} gets video too slowly to watch it"),
            "Fix what is reported above first. Then raise the origin's --cap, or the edge's budget.",
        ),
        _ => CHECK.warn(format!("{WHO} gets no video"), "Fix what is reported above first."),
    }
}

/// Such a viewer needs no separate tracker, since it can have no peers.
fn servers_on_other_ports(link: &StreamUrl) -> Vec<&str> {
    let origins = std::iter::once(&link.origin).chain(&link.standby);
    let origins = origins.filter(|name| !name.ends_with(":443"));
    origins.chain(link.edges().filter(|url| !is_https_on_443(url))).map(AsRef::as_ref).collect()
}

fn is_https_on_443(url: &str) -> bool {
    let Some(rest) = url.strip_prefix("https://") else { return false };
    let authority = rest.split('/').next().unwrap_or_default();
    let port = authority.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    port.is_none_or(|port| port == 443)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_server_that_such_a_viewer_needs_must_be_on_port_443() {
        for (servers, expected) in [
            ("a:443,tracker:7351?standby=b:443&edge=https://c/x:1", ""),
            ("a:443?edge=https://[2001:db8::1]", ""),
            ("a:7350?edge=https://c:443", "a:7350"),
            ("a:443?standby=b:4430&edge=https://c:8443", "b:4430 https://c:8443"),
            ("a:443?edge=http://c", "http://c"),
            ("a:443?edge=https://c&edge2=https://d:8443", "https://d:8443"),
        ] {
            let link = format!("swarmcast://{}@{servers}", "ab".repeat(32)).parse().unwrap();
            assert_eq!(servers_on_other_ports(&link).join(" "), expected);
        }
    }
}
