//! Watching for a moment, as any viewer would.

use std::time::{Duration, Instant};

use swarmcast_client::{Builder, Client, Error, Nat, Reach, Refusal, State, Stats, Upload};
use swarmcast_proto::StreamUrl;

use super::finding::{Check, Finding};

const PATIENCE: Duration = Duration::from_secs(12);
/// Long enough for parents to have shown what kind of NAT this is.
const WATCH_TIME: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STREAM: Check = Check("viewer", "stream");
const NAT: Check = Check("viewer", "nat");
const SEE_ABOVE: &str =
    "Fix the failures above first. With none, the swarm is failing: see the dashboard.";

/// What came of watching for a moment.
pub struct Trial {
    /// How long it took, if any came.
    pub first_video: Option<Duration>,
    pub stats: Stats,
    /// Why the viewer gave up by itself, if it did.
    error: Option<Error>,
}

pub fn check(link: &StreamUrl) -> Vec<Finding> {
    let Trial { first_video, stats, error } = match watch(viewer(link)) {
        Ok(trial) => trial,
        Err(error) => return vec![STREAM.fail(error.to_string(), SEE_ABOVE)],
    };
    let stream = match (error, first_video) {
        (Some(error), _) => STREAM.fail("turned away", error.to_string()),
        (None, Some(wait)) => describe_play(wait, &stats),
        (None, None) => explain_silence(stats.state),
    };
    vec![describe_nat(stats.reach), stream]
}

pub fn viewer(link: &StreamUrl) -> Builder {
    // It will be gone in seconds, and whoever then called it would suspect their own NAT.
    Client::builder(link.to_string()).port_mapping(false).upload(Upload::Off)
}

pub fn watch(viewer: Builder) -> Result<Trial, Error> {
    let client = viewer.start()?;
    let (began, mut first_video) = (Instant::now(), None);
    while began.elapsed() < first_video.map_or(PATIENCE, |at| at + WATCH_TIME) {
        let has_stopped = client.wait_timeout(POLL_INTERVAL);
        first_video = first_video.or((client.stats().played > 0).then(|| began.elapsed()));
        if has_stopped {
            break;
        }
    }
    Ok(Trial { first_video, stats: client.stats(), error: client.stop().err() })
}

fn describe_play(wait: Duration, stats: &Stats) -> Finding {
    let (wait, delay) = (wait.as_secs_f64(), stats.delay.unwrap_or_default().as_secs_f64());
    let detail = format!("verified video after {wait:.1} s, {delay:.1} s behind the origin");
    match stats.gaps {
        0 => STREAM.ok(detail),
        _ => STREAM
            .warn(format!("{detail}, with gaps"), "Try a better connection, or --quality lowest."),
    }
}

fn explain_silence(state: State) -> Finding {
    match state {
        State::Queued { .. } | State::Refused(Refusal::Full | Refusal::Shed | Refusal::Underfed) => STREAM.fail(
            "in the queue, since the swarm is short of upload",
            "Wait. The broadcaster can add a relay, or raise the cap or the edge's budget.",
        ),
        State::Refused(Refusal::NoPath) => STREAM.fail(
            "this network reaches too few other viewers",
            "Try another network, or forward a UDP port. The broadcaster can add an edge or a relay.",
        ),
        State::Refused(Refusal::DownlinkTooSlow | Refusal::NoRoomForPeers) => STREAM.fail(
            "this connection is too slow for the stream",
            "Stop other downloads. The broadcaster can add a lower rendition.",
        ),
        State::Ended => STREAM.fail("the broadcast has ended", "Ask for the next one's link."),
        _ => STREAM.fail(format!("no video in {} s", PATIENCE.as_secs()), SEE_ABOVE),
    }
}

fn describe_nat(reach: Option<Reach>) -> Finding {
    let Some(Reach { nat, ipv6 }) = reach else { return NAT.skip("no server answered by UDP") };
    let also = if ipv6 { ", and there is IPv6" } else { "" };
    match nat {
        Nat::Open => NAT.ok(format!("anyone can connect to this machine{also}")),
        Nat::Cone => NAT.ok(format!("a NAT or firewall, with no sign of being strict{also}")),
        _ if ipv6 => NAT.ok("IPv4 reaches few other viewers, but IPv6 works"),
        Nat::Symmetric | Nat::Blocked => NAT.warn(
            "a strict NAT or firewall, which few other viewers can get through",
            "Turn on IPv6, UPnP or PCP in the router, or forward a UDP port and use watch --listen.",
        ),
    }
}
