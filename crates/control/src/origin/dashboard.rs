//! The origin's dashboard: where it listens, its figures, and when it warns.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Result, ensure};
use swarmcast_media::InputWarning;
use swarmcast_node::Egress;
use swarmcast_proto::{Rate, Rendition, SwarmStats, TimeDelta};
use swarmcast_server::Snapshot;
use swarmcast_server::monitor::{Access, Figure, Monitor, Reading, Warning};

use crate::address;
use crate::bill::Prices;
use crate::quantity::megabits;
use crate::reporter::{Reporter, rate};
use crate::status::Status;

const USUAL_PORT: u16 = 7390;
const SHORTEST_TOKEN: usize = 16;
/// The share of generations that connected viewers are promised.
const PROMISED_ON_TIME: f64 = 0.99;

#[derive(clap::Args)]
#[group(id = "dashboard_args")]
pub struct Args {
    /// Where to serve the dashboard, /metrics and /healthz [default: 127.0.0.1:7390, or a free port]
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    dashboard: Option<SocketAddr>,
    /// Show figures only to those who know this secret. Any address but loopback needs one
    #[arg(long, value_name = "SECRET")]
    dashboard_token: Option<String>,
    #[command(flatten)]
    pub prices: Prices,
}

pub fn start(args: &Args, egress: &Egress, status: &Status) -> Result<Reporter> {
    let at = args.dashboard.unwrap_or((Ipv4Addr::LOCALHOST, USUAL_PORT).into());
    let token = args.dashboard_token.clone();
    ensure!(
        token.is_some() || at.ip().is_loopback(),
        "others could open a dashboard on {at}; set --dashboard-token, or use 127.0.0.1"
    );
    ensure!(
        token.as_ref().is_none_or(|token| token.len() >= SHORTEST_TOKEN && token.is_ascii()),
        "--dashboard-token needs {SHORTEST_TOKEN} or more ASCII characters; try: openssl rand -hex 16"
    );
    let listener = match TcpListener::bind(at) {
        Err(error) if error.kind() == ErrorKind::AddrInUse && args.dashboard.is_none() => {
            TcpListener::bind((at.ip(), 0))
        }
        bound => bound,
    };
    let listener = listener.map_err(|error| address::cannot_listen(at, "--dashboard", &error))?;
    status.note(format!("Dashboard at http://{}/", address::reachable(listener.local_addr()?)));
    let monitor =
        Monitor::start(listener, egress.clone(), token.map_or(Access::Local, Access::Token), true)?;
    Ok(Reporter::new(Some(monitor)))
}

/// How the video is getting from the encoder to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Live,
    StandingBy,
    NoInput,
    NoKeyframe,
    /// The encoder is so far behind that its video is only recorded.
    TooOld,
    SlowDisk,
    /// It stands by, and would not last if it took over.
    CannotRecord,
    OverCap,
    Ending,
    Replay,
}

impl Flow {
    /// For a server whose `input` has lately come at this rate.
    pub fn of(snapshot: &Snapshot, input: Rate) -> Self {
        let Snapshot { pipeline, is_active, .. } = snapshot;
        match input {
            _ if snapshot.is_replay => Self::Replay,
            _ if pipeline.has_ended => Self::Ending,
            _ if pipeline.is_disk_slow => Self::SlowDisk,
            Rate::ZERO if !pipeline.has_input => Self::NoInput,
            _ if pipeline.has_padding && !pipeline.has_input => Self::NoInput,
            _ if pipeline.is_too_old => Self::TooOld,
            _ if input > snapshot.cap => Self::OverCap,
            _ if !is_active && pipeline.disk_fault.is_some() => Self::CannotRecord,
            _ if !is_active => Self::StandingBy,
            _ if snapshot.stats.published == 0 => Self::NoKeyframe,
            _ => Self::Live,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::StandingBy => "standing by",
            Self::NoInput => "waiting for input",
            Self::NoKeyframe => "waiting for a keyframe",
            Self::TooOld => "the input is too old to play",
            Self::SlowDisk => "waiting for the disk",
            Self::CannotRecord => "standing by with a disk that cannot record",
            Self::OverCap => "the input is faster than --cap",
            Self::Ending => "ending",
            Self::Replay => "serving the replay",
        }
    }

    fn warning(self) -> Option<Warning> {
        let (code, text) = match self {
            Self::Live | Self::StandingBy | Self::CannotRecord => return None,
            Self::Ending | Self::Replay => return None,
            // The input warns of its own lag, well before it comes to this.
            Self::TooOld => return None,
            Self::NoInput => ("no_input", "No video is coming in. Check the encoder."),
            Self::NoKeyframe => {
                ("no_keyframe", "The input has no keyframes. Have the encoder make one every 2 s.")
            }
            Self::SlowDisk => {
                ("slow_disk", "The disk cannot keep up, and nothing is sent until it is recorded.")
            }
            Self::OverCap => {
                ("over_cap", "The input is faster than --cap. Raise the cap, or lower the bitrate.")
            }
        };
        Some(Warning { code, text: text.into() })
    }
}

/// For a server whose `input` has lately come at this rate, with so many `watching` live or old video.
pub fn reading(snapshot: &Snapshot, input: Rate, watching: usize) -> Reading {
    let Snapshot { pipeline, audience, renditions, .. } = snapshot;
    let flow = Flow::of(snapshot, input);
    let warnings = [
        flow.warning(),
        pipeline.disk_fault.as_deref().map(disk_warning),
        lateness(audience),
        supply_warning(audience, renditions, snapshot.awaiting_leases),
    ];
    let is_ladder = renditions.len() > 1;
    let of_input = pipeline.input_warnings.iter().cloned();
    let of_input = of_input.map(|InputWarning { code, text }| Warning { code, text });
    Reading {
        drops: Default::default(),
        screens: None,
        streams: None,
        state: flow.name(),
        ready: matches!(flow, Flow::Live | Flow::StandingBy),
        is_standing_by: flow == Flow::StandingBy,
        warnings: warnings.into_iter().flatten().chain(of_input).collect(),
        figures: figures(snapshot, input, watching),
        renditions: renditions.iter().filter(|_| is_ladder).map(rendition_figures).collect(),
    }
}

fn figures(snapshot: &Snapshot, input: Rate, watching: usize) -> Vec<Figure> {
    let Snapshot { audience, stats, .. } = snapshot;
    let damage = snapshot.pipeline.damage;
    let count = |name, help, count: u64| Figure::new(name, help, count as f64);
    let time = |name, help, span: Option<TimeDelta>| {
        Figure::new(name, help, span.map(TimeDelta::as_secs_f64))
    };
    let queue_at = audience.supply.scaled(audience.queue_load);
    vec![
        count(
            "viewers",
            "An estimate of those in the swarm, on a lease or on old video",
            watching as u64,
        ),
        count(
            "old_video_viewers",
            "Of those, the ones who have only old video",
            (watching - audience.watching) as u64,
        ),
        Figure::new(
            "queued_viewers",
            "Viewers waiting to be admitted",
            // One who has no UDP may wait in both queues.
            audience.queued.round().max(snapshot.awaiting_leases as f64),
        ),
        Figure::new("on_time_ratio", "Generations played, of those due", audience.on_time),
        time("delay_median_seconds", "How far behind the median viewer is", audience.delay_p50),
        time("delay_p99_seconds", "How far behind the slowest 1% are", audience.delay_p99),
        time("max_delay_seconds", "Nothing is played later than this", Some(snapshot.max_delay)),
        rate("supply_bytes_per_second", "What the whole swarm can send", audience.supply),
        rate("demand_bytes_per_second", "What its viewers need", audience.demand),
        rate("queue_at_bytes_per_second", "The demand at which a queue forms", queue_at),
        count("relays", "Relays in the swarm", audience.relays as u64),
        rate("relay_supply_bytes_per_second", "What relays can send", audience.relay_supply),
        count("children", "Neighbours that it sends to", stats.children as u64),
        rate("input_bytes_per_second", "Video coming in lately", input),
        time("input_lag_seconds", "How late video comes", snapshot.pipeline.input_lag),
        Figure::new(
            "encoders",
            "Encoders connected by SRT or RTMP",
            snapshot.pipeline.encoders.map(|it| it as f64),
        ),
        count("input_faults_total", "Places where the input was damaged", damage.places),
        count("generations_total", "Generations recorded and released", stats.published),
    ]
}

fn rendition_figures((rendition, swarm): &(Rendition, SwarmStats)) -> Vec<Figure> {
    vec![
        rate("input_bytes_per_second", "The rendition's mean rate", rendition.bitrate),
        Figure::new("viewers", "Viewers who play the rendition", swarm.watching as f64),
        Figure::new("queued_viewers", "Viewers waiting for it", swarm.queued.round()),
        rate("supply_bytes_per_second", "What its swarm can send", swarm.supply),
        rate("demand_bytes_per_second", "What its viewers need", swarm.demand),
    ]
}

fn lateness(audience: &SwarmStats) -> Option<Warning> {
    let missed = 1.0 - audience.on_time.filter(|&share| share < PROMISED_ON_TIME)?;
    let text = format!("Viewers are missing {:.1}% of the video.", 100.0 * missed);
    Some(Warning { code: "late", text })
}

fn disk_warning(fault: &str) -> Warning {
    let text = format!(
        "The disk for --data is not fit to record on: {fault}. \
         An origin stops as soon as it cannot write even a short log. Make room."
    );
    Warning { code: "disk_unfit", text }
}

/// Upload that is spare in one rendition is no use to those who wait for another, nor the swarm's to
/// those who can only fetch by HTTP. So each queue is judged by itself, and then the whole.
fn supply_warning(
    audience: &SwarmStats,
    renditions: &[(Rendition, SwarmStats)],
    awaiting_leases: usize,
) -> Option<Warning> {
    let queues = renditions.iter().filter(|(_, swarm)| swarm.queued.round() >= 1.0);
    let longest = queues.max_by(|(_, a), (_, b)| a.queued.total_cmp(&b.queued));
    let for_leases = (awaiting_leases > 0).then(|| Warning {
        code: "supply_short",
        text: format!(
            "Upload has run short for viewers who can only fetch by HTTP, of whom {awaiting_leases} \
             must wait. Raise --cap or --edge-budget, add an edge, or lower the bitrate."
        ),
    });
    longest.and_then(|(_, swarm)| shortage(swarm)).or(for_leases).or_else(|| shortage(audience))
}

/// The sum allows nothing for the upload that those in the queue will bring, so it errs high.
fn shortage(audience: &SwarmStats) -> Option<Warning> {
    let &SwarmStats { demand, demand_each, supply, queue_load, .. } = audience;
    let queued = audience.queued.round();
    let needed = |viewers: f64| {
        let bytes_per_sec =
            demand.as_bytes_per_sec() + demand_each.scaled(viewers).as_bytes_per_sec();
        Rate::bytes_per_sec(bytes_per_sec).scaled(1.0 / queue_load)
    };
    // Those who are being admitted as fast as they ask are no sign of a shortage.
    if needed(1.0) <= supply || supply == Rate::ZERO {
        return None;
    }
    let remedy = "with swarmcast relay or a higher --cap, or lower the bitrate.";
    Some(if queued < 1.0 {
        let text =
            format!("Upload is nearly used up, so newcomers may have to wait. Add some {remedy}");
        Warning { code: "supply_tight", text }
    } else {
        let lack =
            Rate::bytes_per_sec(needed(queued).as_bytes_per_sec() - supply.as_bytes_per_sec());
        let who =
            if queued == 1.0 { "1 viewer is".into() } else { format!("{queued} viewers are") };
        let text =
            format!("Upload has run short: {who} waiting. Add up to {} {remedy}", megabits(lack));
        Warning { code: "supply_short", text }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Viewers who need 2 Mbit/s each, in a swarm that can send 100.
    const QUEUE_LOAD: f64 = swarmcast_proto::Params::DEFAULT.admission.usable_share;

    fn swarm(watching: u64, queued: f64) -> SwarmStats {
        let (demand_each, supply) = (Rate::kbps(2_000), Rate::kbps(100_000));
        let demand = Rate::kbps(2_000 * watching);
        SwarmStats {
            queued,
            demand,
            demand_each,
            supply,
            queue_load: QUEUE_LOAD,
            ..SwarmStats::default()
        }
    }

    #[test]
    fn a_shortage_is_announced_as_it_nears_and_then_priced() {
        let full = (50.0 * QUEUE_LOAD) as u64;
        assert_eq!(shortage(&swarm(full - 2, 30.0)), None);
        assert_eq!(shortage(&swarm(full + 1, 0.2)).unwrap().code, "supply_tight");
        let Warning { code, text } = shortage(&swarm(50, 50.0)).unwrap();
        let lack = format!("{:.1} Mbit/s", 200.0 / QUEUE_LOAD - 100.0);
        assert_eq!(code, "supply_short");
        assert!(text.contains("50 viewers are waiting") && text.contains(&lack), "{text}");
    }

    #[test]
    fn a_queue_is_announced_though_upload_is_spare_elsewhere() {
        let rendition = |id, swarm| (Rendition { id, bitrate: Rate::kbps(2_000) }, swarm);
        let all = SwarmStats { supply: Rate::kbps(200_000), ..swarm(50, 12.0) };
        let ladder = [rendition(0, swarm(0, 0.0)), rendition(1, swarm(50, 12.0))];
        assert_eq!(supply_warning(&all, &ladder, 0).unwrap().code, "supply_short");
        assert_eq!(supply_warning(&swarm(0, 0.0), &ladder[..1], 0), None);
    }

    #[test]
    fn lateness_is_announced_below_the_promised_share() {
        let at = |on_time| lateness(&SwarmStats { on_time, ..SwarmStats::default() });
        assert_eq!((at(None), at(Some(0.995))), (None, None));
        assert!(at(Some(0.95)).unwrap().text.contains("5.0%"));
    }
}
