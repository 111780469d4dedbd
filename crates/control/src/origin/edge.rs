//! The origin's edge: the files that set a cache up, and its figures.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use swarmcast_node::http_client::probe;
use swarmcast_proto::edge::{EdgeStats, PermitKey, Purpose, UNLIMITED, Usage, object_key_prefix};
use swarmcast_proto::{Rate, SigningKey, StreamUrl, TimeDelta};
use swarmcast_server::Snapshot;
use swarmcast_server::gateway::{EdgeCertificate, Hls, HlsAuthority, Objects, PublicStatus};
use swarmcast_server::monitor::{Figure, Reading, Warning};

use super::nginx_limits::Limits;
use crate::bill::summary::with_headers;
use crate::quantity::megabits;
use crate::reporter::rate;
use crate::status::{Meter, Status};

const KEY_FILE: &str = "edge-key";
const AUTHORITY_FILE: &str = "edge-trust.pem";
/// By this nginx knows the trackers that it asks about HLS players, and proves itself to them.
const TRACKERS_AUTHORITY_FILE: &str = "edge-trust-trackers.pem";
/// A reverse proxy in front of the origin shows this to the edge.
const CERTIFICATE_FILE: &str = "edge-certificate.pem";
const NGINX_FILE: &str = "edge-nginx.conf";
const SECOND_NGINX_FILE: &str = "second-edge-nginx.conf";
const NGINX_TEMPLATE: &str = include_str!("../../../../deploy/nginx/edge.conf");
/// Viewers say what they have drawn when they renew a lease, so rates are taken over longer than one.
const RATE_WINDOW: TimeDelta = TimeDelta::secs(30);

/// Whether the paths that an edge is asked for begin with a stream's name.
#[derive(Clone, Copy, PartialEq)]
pub enum Paths {
    Unnamed,
    Named,
}

/// Writes what a cache needs to know, if an edge is named.
pub fn prepare(
    server @ super::ServerArgs { edge: args, rewind, .. }: &super::ServerArgs,
    key: &SigningKey,
    (folder, link): (&Path, &StreamUrl),
    (paths, bitrates): (Paths, &[Rate]),
    status: &Status,
) -> Result<(Objects, Option<NginxFile>)> {
    ensure!(
        args.second_edge.is_none() || args.second_edge != args.edge,
        "--second-edge names the same cache as --edge; name another, or leave it out"
    );
    let secret = hex::encode(&derive(key, "swarmcast edge key 2")[..16]);
    let certificate = certificate_of(key)?;
    let authority = std::path::absolute(folder.join(AUTHORITY_FILE))?;
    let admission = HlsAuthority::of(key);
    let nginx = args.edge.clone().map(|url| NginxFile {
        path: folder.join(NGINX_FILE),
        url,
        second_url: args.second_edge.clone(),
        link: link.clone(),
        paths,
        secret: secret.clone(),
        key_prefix: object_key_prefix(key),
        permit_key: PermitKey::of(key),
        serves_hls: args.hls,
        bitrate: bitrates.iter().max().copied(),
        hls: admission,
        serves_rewind: rewind.is_some(),
        authority: authority.clone(),
        tls_cert: args.edge_tls_cert.clone(),
        tls_key: args.edge_tls_key.clone().or(args.edge_tls_cert.clone()),
    });
    let mut objects = Objects::new(&secret);
    objects.has_second_edge = args.second_edge.is_some();
    objects.edge_needs_leases =
        args.edge_budget.is_some_and(|it| it != UNLIMITED) && !args.hls_outside_budget;
    if let Some((nginx, budget)) = nginx.as_ref().zip(args.edge_budget) {
        write_secret(&folder.join(KEY_FILE), &format!("{secret}\n"))?;
        write_secret(&authority, &certificate.authority)?;
        write_secret(&folder.join(CERTIFICATE_FILE), &certificate.pair)?;
        if nginx.asks_trackers() {
            // nginx takes the first certificate in a file for its own.
            let pem = admission.edges_own()?.pair + &admission.certificate()?;
            write_secret(&folder.join(TRACKERS_AUTHORITY_FILE), &pem)?;
        }
        status.note(nginx.write(budget)?);
    }
    objects.edge_certificate = Some(certificate);
    objects.status = PublicStatus::of(link);
    objects.status.serves_hls = args.hls;
    if args.hls && paths == Paths::Unnamed {
        objects.hls = Some(Hls::new(link, key, admission, folder, objects.past.clone()));
        let server = args.edge.clone().unwrap_or_else(|| server.address_of(link));
        let (path, query) = (Hls::MASTER, if link.paid { "?ticket=TICKET" } else { "" });
        status.note(format!("Watch on a screen that can run no peer: {server}{path}{query}"));
    }
    Ok((objects, nginx))
}

/// Secrets follow from the stream's key, so a standby or a restart needs no change at the cache.
fn derive(key: &SigningKey, context: &str) -> [u8; 32] {
    blake3::derive_key(context, &key.sign(b"edge key"))
}

fn certificate_of(key: &SigningKey) -> std::io::Result<EdgeCertificate> {
    EdgeCertificate::derive(&derive(key, "swarmcast edge certificate"))
}

/// The `link`, with a pin if apps would otherwise fetch a paid stream in the clear. A reverse proxy could not show that key.
pub fn pinned(link: StreamUrl, args: &super::ServerArgs, key: &SigningKey) -> Result<StreamUrl> {
    let is_plain = probe::origin_url_for(&link, &link.origin).starts_with("http:");
    let is_wanted = link.paid && is_plain && !args.browsers.has_proxy();
    Ok(StreamUrl { pin: certificate_of(key)?.pin().filter(|_| is_wanted), ..link })
}

/// The configuration for nginx at the edge, whose limits follow from the budget.
#[derive(Clone)]
pub struct NginxFile {
    path: PathBuf,
    url: String,
    second_url: Option<String>,
    link: StreamUrl,
    paths: Paths,
    secret: String,
    key_prefix: u32,
    permit_key: PermitKey,
    serves_hls: bool,
    /// That of the best rendition, if it was declared.
    bitrate: Option<Rate>,
    hls: HlsAuthority,
    serves_rewind: bool,
    /// The file by which nginx knows the origin.
    authority: PathBuf,
    /// The edge's own certificate and key, if they are not certbot's.
    tls_cert: Option<PathBuf>,
    tls_key: Option<PathBuf>,
}

impl NginxFile {
    fn asks_trackers(&self) -> bool {
        self.serves_hls && !self.link.trackers.is_empty()
    }

    /// Returns what to tell the operator.
    fn write(&self, budget: Rate) -> Result<String> {
        let Self { path, url, .. } = self;
        write_secret(path, &nginx_config(self, budget))?;
        let more = if self.asks_trackers() {
            format!(" and {TRACKERS_AUTHORITY_FILE}")
        } else {
            String::new()
        };
        let mut second = String::new();
        if let Some(url) = &self.second_url {
            let path = path.with_file_name(SECOND_NGINX_FILE);
            write_secret(&path, &nginx_config(&Self { url: url.clone(), ..self.clone() }, budget))?;
            second = format!(
                ". They draw from {url} within the same budget, and its file is {}",
                path.display()
            );
        }
        let path = path.display();
        let budget = match budget {
            UNLIMITED => "whatever they need".into(),
            _ => format!("at most {}", megabits(budget)),
        };
        Ok(format!(
            "Viewers will draw {budget} from {url}. For nginx there, use {path} with {AUTHORITY_FILE}{more}{second}"
        ))
    }

    pub fn rewrite(&self, budget: Rate) {
        match self.write(budget) {
            Ok(note) => tracing::info!("{note}, which has changed."),
            Err(error) => tracing::warn!("The edge's new budget holds, but: {error:#}"),
        }
    }
}

fn write_secret(path: &Path, text: &str) -> Result<()> {
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let file = options.write(true).create(true).truncate(true).open(path);
    file.and_then(|mut it| it.write_all(text.as_bytes()))
        .with_context(|| path.display().to_string())
}

/// Once the first origin has failed, nginx asks it last for a minute.
const ASKED_LAST: &str = "fail_timeout=60s";
/// An object's signer stays first. While the origins are parted the other refuses, and nginx asks no further.
const STAYS_FIRST: &str = "max_fails=0";

/// The lines that name the origins to nginx, in the order in which it is to ask them. 0 `connections` is no limit.
fn servers_in_order(
    origin: &str,
    standby: Option<&str>,
    connections: u32,
    after_failure: &str,
) -> String {
    let server = |name, how| format!("server {name} max_conns={connections} {how};");
    let Some(standby) = standby else { return server(origin, "max_fails=0") };
    // nginx has only two ranks, and takes turns within each. A great weight makes a third.
    let second = server(standby, "max_fails=0 backup weight=1000000000");
    [server(origin, after_failure), second, server(origin, "max_fails=0 backup")].join("\n    ")
}

fn nginx_config(file: &NginxFile, budget: Rate) -> String {
    let NginxFile { url, link, secret, key_prefix, serves_hls, authority: trusted, .. } = file;
    let (scheme, rest) = url.split_once("://").unwrap_or_default();
    let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let port = authority.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let port: u16 = port.unwrap_or(if scheme == "https" { 443 } else { 80 });

    let host = authority.strip_suffix(&format!(":{port}")).unwrap_or(authority);
    let if_https =
        |text: &str, otherwise: &str| if scheme == "https" { text } else { otherwise }.into();
    let standby = link.standby.as_ref().unwrap_or(&link.origin);
    let quoted =
        |path: &Path| path.display().to_string().replace('\\', "\\\\").replace('"', "\\\"");
    let (trackers, trusted_trackers) = match file.asks_trackers() {
        true => (&link.trackers[..], trusted.with_file_name(TRACKERS_AUTHORITY_FILE)),
        false => (std::slice::from_ref(&link.origin), trusted.clone()),
    };
    let trackers = trackers.iter().map(|name| format!("server {name} max_conns=256;"));
    let or_certbots = |path: &Option<PathBuf>, name: &str| match path {
        Some(path) => format!("\"{}\"", quoted(path)),
        None => format!("/etc/letsencrypt/live/{host}/{name}"),
    };
    let [permit_key, permit_secret] = file.permit_key.texts().expect("it is an origin's");
    let values = [
        ("tls_cert", or_certbots(&file.tls_cert, "fullchain.pem")),
        ("tls_key", or_certbots(&file.tls_key, "privkey.pem")),
        ("trusted", quoted(trusted)),
        ("trusted_trackers", quoted(&trusted_trackers)),
        ("trackers", Vec::from_iter(trackers).join("\n    ")),
        ("asks_trackers", file.asks_trackers().to_string()),
        ("hls_key", file.hls.password()),
        ("trackers_key", file.hls.admission.password()),
        ("origin_name", EdgeCertificate::NAME.into()),
        ("origin_first", servers_in_order(&link.origin, link.standby.as_deref(), 0, STAYS_FIRST)),
        (
            "standby_first",
            servers_in_order(
                standby,
                link.standby.as_ref().map(|_| &link.origin[..]),
                0,
                STAYS_FIRST,
            ),
        ),
        ("has_standby", link.standby.is_some().to_string()),
        ("connect_timeout", if link.standby.is_some() { "1s" } else { "2s" }.into()),
        ("playlist_timeout", if link.standby.is_some() { "500ms" } else { "4s" }.into()),
        ("read_timeout", if link.standby.is_some() { "1s" } else { "4s" }.into()),
        ("hls_servers", servers_in_order(&link.origin, link.standby.as_deref(), 32, ASKED_LAST)),
        (
            "player_servers",
            servers_in_order(&link.origin, link.standby.as_deref(), 256, ASKED_LAST),
        ),
        (
            "waiting_servers",
            servers_in_order(&link.origin, link.standby.as_deref(), 512, STAYS_FIRST),
        ),
        ("tls", if_https(" ssl http2", "")),
        ("unless_ipv6", if host.parse::<Ipv4Addr>().is_ok() { "#" } else { "" }.into()),
        ("unless_tls", if_https("", "#")),
        ("unless_rewind", if file.serves_rewind { "" } else { "#" }.into()),
        ("unless_trackers", if file.asks_trackers() { "" } else { "#" }.into()),
        ("origin", link.origin.clone()),
        ("standby", standby.clone()),
        ("host", host.into()),
        ("port", port.to_string()),
        ("path", path.into()),
        ("stream", if file.paths == Paths::Named { "/[a-z0-9-]{1,40}" } else { "" }.into()),
        ("key", secret.into()),
        ("permit_key", permit_key),
        ("permit_secret", permit_secret),
        ("has_budget", (budget != UNLIMITED).to_string()),
        ("key_prefix", format!("{key_prefix:08x}")),
        ("serves_hls", serves_hls.to_string()),
    ];
    let fill =
        |text: String, (name, value): (_, String)| text.replace(&format!("{{{{{name}}}}}"), &value);
    values.into_iter().fold(Limits::new(budget, file.bitrate).fill(NGINX_TEMPLATE), fill)
}

/// What live viewers draw from the edge, by the same estimate as the bill. [`EdgeStats::drawn`] only divides that
/// among the purposes, since it has a tracker's whole past, and all that a silent holder may have drawn.
#[derive(Default)]
struct Draw {
    fetched: Usage,
    /// The bytes of about the last [`RATE_WINDOW`].
    recent: f64,
    /// The same of [`EdgeStats::drawn`].
    weights: [f64; Purpose::ALL.len()],
}

impl Draw {
    /// The rate for each purpose. So much of what came `before` is `kept` in it.
    fn read(
        &mut self,
        kept: f64,
        before: &EdgeStats,
        now: &EdgeStats,
    ) -> [Rate; Purpose::ALL.len()] {
        self.recent = self.recent * kept + with_headers(self.fetched.raise_to(now.usage)) as f64;
        for (index, weight) in self.weights.iter_mut().enumerate() {
            *weight = *weight * kept + now.drawn[index].saturating_sub(before.drawn[index]) as f64;
        }
        // A byte for each lease decides until any holder has reported.
        let weights = std::array::from_fn(|it| self.weights[it] + f64::from(now.leases[it]));
        let all = weights.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        weights.map(|it| {
            Rate::bytes_per_sec((it / all * self.recent / RATE_WINDOW.as_secs_f64()) as u64)
        })
    }
}

/// Turns the origin's counts into rates.
#[derive(Default)]
pub struct EdgeMeter {
    last: EdgeStats,
    sent: Meter,
    offload: super::offload::OffloadMeter,
    draw: Draw,
    /// The same for old video, and its bytes so far.
    old_video: (f64, Option<u64>),
}

impl EdgeMeter {
    /// Adds the edge's figures and warning to `reading`.
    pub fn read(
        &mut self,
        elapsed: TimeDelta,
        (snapshot, playing_share): (&Snapshot, f64),
        reading: &mut Reading,
    ) {
        let &Snapshot { edge_leases: edge, own_leases: own, sent, .. } = snapshot;
        let before = std::mem::replace(&mut self.last, edge);
        let kept = (-elapsed.as_secs_f64() / RATE_WINDOW.as_secs_f64()).exp();
        let [repair, no_path, start] = self.draw.read(kept, &before, &edge);
        let old_bytes = snapshot.pipeline.rewind.map_or(0, |it| it.edge_bytes);
        let (old_rate, before_old) = &mut self.old_video;
        let more_old = old_bytes - before_old.replace(old_bytes).unwrap_or(old_bytes);
        *old_rate = *old_rate * kept + more_old as f64 / RATE_WINDOW.as_secs_f64();
        let with_old = repair + no_path + start + Rate::bytes_per_sec(*old_rate as u64);
        let (drawn, egress) = (repair + no_path + start, self.sent.read(sent, elapsed));
        let offload = self.offload.read(
            snapshot.stats,
            (&snapshot.renditions, playing_share),
            egress + drawn,
        );
        // A standby hears the viewers too, but knows nothing of what the other origin sends them.
        let offload = offload.filter(|_| snapshot.is_active);
        let count = |name, help, count: u64| Figure::new(name, help, count as f64);
        let refused = |it: &EdgeStats| {
            it.refused[Purpose::Repair as usize] + it.refused[Purpose::NoPath as usize]
        };
        reading.figures.extend([
            Figure::new(
                "offload_ratio",
                "What viewers play that the origin and edge did not send",
                offload,
            ),
            count("hls_players", "HLS players that hold a lease", snapshot.hls_players as u64),
            count(
                "http_viewers",
                "Viewers fetching from the origin's own port",
                own.leases.iter().sum::<u32>().into(),
            ),
        ]);
        if edge.budget > Rate::ZERO && edge.budget < UNLIMITED {
            reading.figures.extend([
                rate("edge_budget_bytes_per_second", "The most that viewers may draw", edge.budget),
                rate(
                    "edge_granted_bytes_per_second",
                    "The most that their leases allow",
                    edge.granted,
                ),
            ]);
        }
        if edge.budget > Rate::ZERO {
            reading.figures.extend([
                rate(
                    "edge_bytes_per_second",
                    "An estimate of what they draw, old video included",
                    with_old,
                ),
                rate("edge_repair_bytes_per_second", "Of that, for repairs", repair),
                rate("edge_no_path_bytes_per_second", "For viewers with no other path", no_path),
                rate("edge_start_bytes_per_second", "For quick starts", start),
                count(
                    "edge_bytes_total",
                    "An estimate of what they have drawn, by their word",
                    with_headers(self.draw.fetched),
                ),
                count(
                    "edge_viewers",
                    "Viewers who hold a lease",
                    edge.leases.iter().sum::<u32>().into(),
                ),
                count(
                    "edge_refusals_total",
                    "Leases refused, other than for quick starts",
                    refused(&edge),
                ),
            ]);
        }
        let warning = (refused(&edge) > refused(&before)).then(|| Warning {
            code: "edge_budget_spent",
            text:
                "The edge's budget is spent, and viewers are waiting for it. Raise --edge-budget."
                    .into(),
        });
        reading.warnings.extend(warning);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_edges_figures_leave_out_a_trackers_past_and_what_silent_holders_might_have_drawn() {
        let (mut draw, usage) = (Draw::default(), Usage { bytes: 3_000_000, requests: 0 });
        let stats = EdgeStats { drawn: [25_000_000, 75_000_000, 0], usage, ..EdgeStats::default() };
        let rates = draw.read(0.0, &EdgeStats::default(), &stats);
        assert_eq!(rates, [25_000, 75_000, 0].map(Rate::bytes_per_sec));
        assert_eq!(draw.fetched, usage);
        assert_eq!(draw.read(0.5, &stats, &stats), [12_500, 37_500, 0].map(Rate::bytes_per_sec));
    }

    #[test]
    fn a_standby_claims_no_offload() {
        let offloads = [true, false].map(|is_active| {
            let (snapshot, mut reading) = (crate::samples::snapshot(is_active), Reading::default());
            EdgeMeter::default().read(TimeDelta::secs(1), (&snapshot, 1.0), &mut reading);
            reading.figure("offload_ratio")
        });
        assert_eq!(offloads, [Some(1.0), None]);
    }

    #[test]
    fn the_edge_asks_the_first_origin_for_hls_first() {
        let servers = super::servers_in_order("first:1", Some("second:1"), 32, super::ASKED_LAST);
        let asked_in_turn = Vec::from_iter(servers.lines().filter(|it| !it.contains("backup")));
        assert!(matches!(asked_in_turn[..], [only] if only.contains("first:1")), "{servers}");
    }
}
