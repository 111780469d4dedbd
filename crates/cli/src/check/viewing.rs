//! Watching for a moment, as any viewer would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use swarmcast_client::{
    Builder, Client, Error, Nat, PlayerCommand, Reach, Refusal, State, Stats, Upload,
};
use swarmcast_node::clock;
use swarmcast_proto::StreamUrl;

use super::finding::{Check, Finding};
use super::pace::Pace;

const PATIENCE: Duration = Duration::from_secs(12);
/// A viewer that has not shown by then that it keeps up is taken not to.
const LONGEST_TRIAL: Duration = Duration::from_secs(19);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STREAM: Check = Check("viewer", "stream");
const NAT: Check = Check("viewer", "nat");
const SEE_ABOVE: &str =
    "Fix the failures above first. With none, the swarm is failing: see the dashboard.";

/// What came of watching for a moment.
pub struct Trial {
    pub pace: Pace,
    pub stats: Stats,
    /// Why the viewer gave up by itself, if it did.
    error: Option<Error>,
}

pub fn check(link: &StreamUrl, uses_peers: bool) -> Vec<Finding> {
    let Trial { pace, stats, error } = match watch(viewer(link).peers(uses_peers)) {
        Ok(trial) => trial,
        Err(error) => return vec![STREAM.fail(error.to_string(), SEE_ABOVE)],
    };
    let stream = match (error, pace.first_video) {
        (Some(error), _) => STREAM.fail("turned away", error.to_string()),
        (None, Some(wait)) if pace.keeps_up => describe_play(wait, &stats),
        (None, Some(_)) if !matches!(stats.state, State::Ended) => STREAM.fail(
            "video began, but then stopped or came too slowly to be watched",
            "Try another connection. If it is the same there, the origin's line is slower than its \
             --cap or the swarm is failing: see the dashboard.",
        ),
        (None, _) => explain_silence(stats.state),
    };
    vec![if uses_peers { describe_nat(stats.reach) } else { NAT.skip("no peers are used") }, stream]
}

pub fn viewer(link: &StreamUrl) -> Builder {
    // It will be gone in seconds, and whoever then called it would suspect their own NAT.
    Client::builder(link.to_string()).port_mapping(false).upload(Upload::Off)
}

pub fn watch(viewer: Builder) -> Result<Trial, Error> {
    let (began, pace) = (Instant::now(), Arc::new(Mutex::new(Pace::default())));
    let noted = pace.clone();
    let note = move |command| match command {
        PlayerCommand::Play { ingest_time, .. } => {
            let delay =
                Duration::from_micros((clock::now() - ingest_time).as_micros().max(0) as u64);
            noted.lock().on_play(began.elapsed(), delay);
        }
        PlayerCommand::Skip(..) => noted.lock().on_skip(),
    };
    let client = viewer.on_command(note).start()?;
    loop {
        let (has_stopped, pace) = (client.wait_timeout(POLL_INTERVAL), *pace.lock());
        let limit = if pace.first_video.is_some() { LONGEST_TRIAL } else { PATIENCE };
        if has_stopped || pace.keeps_up || began.elapsed() >= limit {
            return Ok(Trial { pace, stats: client.stats(), error: client.stop().err() });
        }
    }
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
        State::Ended => ended(),
        _ => STREAM.fail(format!("no video in {} s", PATIENCE.as_secs()), SEE_ABOVE),
    }
}

pub fn ended() -> Finding {
    STREAM.fail("the broadcast has ended", "Ask for the next one's link.")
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
