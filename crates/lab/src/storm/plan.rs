//! What every part of a storm must agree on, and the folder that holds it.

use std::fs;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use swarmcast_node::clock;
use swarmcast_proto::{
    Claims, Rate, SigningKey, StreamKey, StreamUrl, Ticket, TimeDelta, TrackerKey,
};
use swarmcast_store::key_file;

use super::clip;
use super::part::{Part, Server, WatcherKind};

/// A browser that takes longer than this has not joined.
pub const JOIN_LIMIT: TimeDelta = TimeDelta::secs(JOIN_LIMIT_S as i64);
const JOIN_LIMIT_S: u32 = 8;
pub const KILL_GAP_S: u32 = 5;
/// Brings the certificate to the size of Let's Encrypt's default chain of ECDSA certificates, about 3.4 kB.
const CERTIFICATE_PADDING: usize = 3_000;
const TICKET_LIFE_S: u64 = 24 * 3_600;

/// Who comes, and what happens meanwhile.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Load {
    /// How many scripted browsers arrive each second
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub rate: u32,
    /// For how many seconds they arrive
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1_800))]
    pub duration: u32,
    /// Each first downloads the page from the origin
    #[arg(long, requires = "player")]
    pub page: bool,
    /// The stream needs tickets, and each has its own
    #[arg(long)]
    pub paid: bool,
    /// This share of them allow no peers, and live on leases. It needs an edge
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub http_share: f64,
    /// This share of them are behind a NAT that changes ports, so that each of their connections asks for STUN
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub changed_ports: f64,
    /// Kill this server, or both: `tracker,origin` kills the origin 5 s after the tracker
    #[arg(long, value_name = "SERVER", value_delimiter = ',')]
    pub kill: Vec<Victim>,
    /// How long after the first arrival to kill it [default: half the duration]
    #[arg(long, value_name = "SECONDS", requires = "kill")]
    pub kill_at: Option<u32>,
    /// A killed server falls silent, and does not even close its connections
    #[arg(long, requires = "kill")]
    pub power_loss: bool,
    /// Each server's cap
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(10..))]
    pub cap_mbit: u32,
    /// The folder that `make web` builds. Without it no page is served, and no Chromium watches
    #[arg(long, value_name = "DIR")]
    pub player: Option<PathBuf>,
    /// How many native viewers watch in the swarm
    #[arg(long, value_name = "N", default_value_t = 6)]
    pub swarm_watchers: u8,
    /// How many watch over HTTP alone
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub http_watchers: u8,
    /// How many real browsers watch
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub chromiums: u8,
    /// How long the servers and watchers have to settle before the crowd comes
    #[arg(long, value_name = "SECONDS", default_value_t = 12)]
    #[arg(value_parser = clap::value_parser!(u32).range(3..=600))]
    pub warm_up: u32,
    /// How long the storm goes on after the last arrival
    #[arg(long, value_name = "SECONDS", default_value_t = JOIN_LIMIT_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(JOIN_LIMIT_S)..=1_800))]
    pub tail: u32,
}

/// A server to kill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Victim {
    /// The origin, so that the standby must take over
    Origin,
    /// The first separate tracker
    Tracker,
}

/// Where the servers and the crowds are.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Addresses {
    /// Where the origin is to listen
    #[arg(long, value_name = "IP:PORT")]
    pub origin: SocketAddrV4,
    /// The same for a standby
    #[arg(long, value_name = "IP:PORT")]
    pub standby: Option<SocketAddrV4>,
    /// The same for a separate tracker; repeat it for more
    #[arg(long = "tracker", value_name = "IP:PORT")]
    pub trackers: Vec<SocketAddrV4>,
    /// The same for a tracker that is in no link, and starts at the time for killing
    #[arg(long, value_name = "IP:PORT")]
    pub added_tracker: Option<SocketAddrV4>,
    /// The same for an edge, which is nginx
    #[arg(long, value_name = "IP:PORT")]
    pub edge: Option<SocketAddrV4>,
    /// The addresses of one machine's scripted browsers, which must be routed to it; repeat it for more
    #[arg(long = "crowd", value_name = "IP/BITS", required = true)]
    pub crowds: Vec<String>,
}

impl Addresses {
    /// In the order of the link: the origin, any standby, and the trackers. One that is added comes last.
    pub(super) fn servers(&self) -> Vec<(Server, SocketAddrV4)> {
        let Addresses { origin, standby, trackers, added_tracker, .. } = self;
        let trackers = trackers
            .iter()
            .chain(added_tracker)
            .enumerate()
            .map(|(index, &it)| (Server::Tracker(index), it));
        let standby = standby.map(|it| (Server::Standby, it));
        [(Server::Origin, *origin)].into_iter().chain(standby).chain(trackers).collect()
    }

    pub(super) fn parts(&self, load: &Load) -> Vec<Part> {
        let watchers = [
            (WatcherKind::Swarm, load.swarm_watchers),
            (WatcherKind::Http, load.http_watchers),
            (WatcherKind::Chromium, if load.player.is_some() { load.chromiums } else { 0 }),
        ];
        let each = |(kind, count)| (0..usize::from(count)).map(move |it| Part::Watcher(kind, it));
        let servers = self.servers().into_iter().map(|(server, _)| Part::Server(server));
        let crowds = (0..self.crowds.len()).map(Part::Crowd);
        let servers = servers.chain(self.edge.map(|_| Part::Edge));
        servers.chain(watchers.into_iter().flat_map(each)).chain(crowds).collect()
    }

    pub(super) fn crowd(&self, index: usize) -> Result<Ipv4Net> {
        let range = &self.crowds[index];
        range.parse().ok().with_context(|| format!("{range} is not a range such as 16.0.0.0/8"))
    }
}

impl Load {
    pub(super) fn browsers(&self) -> u32 {
        self.rate * self.duration
    }

    pub(super) fn cap(&self) -> Rate {
        Rate::kbps(1_000 * u64::from(self.cap_mbit))
    }

    pub(super) fn victims(&self) -> impl Iterator<Item = Server> {
        self.kill
            .iter()
            .map(|&it| if it == Victim::Origin { Server::Origin } else { Server::Tracker(0) })
    }

    pub(super) fn check(&self, addresses: &Addresses) -> Result<()> {
        for (victim, nth) in self.kill.iter().zip(0..) {
            match victim {
                Victim::Origin => ensure!(addresses.standby.is_some(), "--kill needs a standby"),
                Victim::Tracker => {
                    ensure!(!addresses.trackers.is_empty(), "there is no tracker to kill")
                }
            }
            ensure!(!self.kill[..nth as usize].contains(victim), "--kill names a server twice");
            let at = self.kill_at.unwrap_or(self.duration / 2).saturating_add(nth * KILL_GAP_S);
            ensure!(at < self.duration + self.tail, "--kill-at is after the end");
        }
        ensure!((0.0..=1.0).contains(&self.http_share), "--http-share is a share, such as 0.2");
        ensure!(
            (0.0..=1.0).contains(&self.changed_ports),
            "--changed-ports is a share, such as 0.3"
        );
        ensure!(self.http_share == 0.0 || addresses.edge.is_some(), "--http-share needs an edge");
        if let Some(player) = &self.player {
            let has_page = player.join("index.html").is_file();
            ensure!(has_page, "{} has no index.html; run `make web`", player.display());
        }
        let each = self.browsers().div_ceil(addresses.crowds.len() as u32);
        for index in 0..addresses.crowds.len() {
            let range = addresses.crowd(index)?;
            let room = (u64::from(range.hostmask().to_bits()) + 1) / 256 * 250;
            ensure!(u64::from(each) <= room, "{range} is too small for {each} browsers");
        }
        Ok(())
    }
}

/// A folder with the plan, the stream's key, the servers' certificate, the clip and the player.
pub struct Plan {
    pub folder: PathBuf,
    pub load: Load,
    pub addresses: Addresses,
    key: SigningKey,
}

impl Plan {
    pub fn create(folder: &Path, load: Load, addresses: Addresses) -> Result<Self> {
        fs::create_dir(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        ["logs", "records", "player"].iter().try_for_each(|it| fs::create_dir(folder.join(it)))?;
        fs::write(folder.join("plan.json"), serde_json::to_vec_pretty(&(load, addresses))?)?;
        key_file::create(&folder.join("key"))?;
        let plan = Self::read(folder)?;
        let key = TrackerKey::mint(&plan.key, "*", 1, clock::calendar_s() + TICKET_LIFE_S);
        fs::write(plan.folder.join("tracker-key"), key.to_string())?;
        fs::write(plan.certificate(), new_certificate()?)?;
        clip::encode(&plan.clip())?;
        if let Some((source, copy)) = plan.load.player.as_ref().zip(plan.player()) {
            for file in fs::read_dir(source)?.flatten().filter(|it| it.path().is_file()) {
                fs::copy(file.path(), copy.join(file.file_name()))?;
            }
        }
        Ok(plan)
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let json = fs::read(folder.join("plan.json"))
            .with_context(|| format!("{} is not a folder from `storm plan`", folder.display()))?;
        let (load, addresses) = serde_json::from_slice(&json).context("plan.json is damaged")?;
        let key = key_file::load(&folder.join("key"))?.context("the plan's key is missing")?;
        Ok(Self { folder: folder.canonicalize()?, load, addresses, key })
    }

    /// The certificate and its key, in PEM.
    pub fn certificate(&self) -> PathBuf {
        self.folder.join("tls.pem")
    }

    pub fn clip(&self) -> PathBuf {
        self.folder.join("clip.ts")
    }

    pub fn player(&self) -> Option<PathBuf> {
        self.load.player.as_ref().map(|_| self.folder.join("player"))
    }

    pub fn record_path(&self, part: impl std::fmt::Display) -> PathBuf {
        self.folder.join(format!("records/{part}.json"))
    }

    pub fn servers(&self) -> Vec<(Server, SocketAddrV4)> {
        self.addresses.servers()
    }

    pub fn parts(&self) -> Vec<Part> {
        self.addresses.parts(&self.load)
    }

    pub fn stream(&self) -> StreamKey {
        self.key.stream()
    }

    pub fn link(&self) -> StreamUrl {
        StreamUrl {
            name: None,
            stream: self.key.stream(),
            origin: self.addresses.origin.to_string(),
            standby: self.addresses.standby.map(|it| it.to_string()),
            trackers: self.addresses.trackers.iter().map(ToString::to_string).collect(),
            paid: self.load.paid,
            tls: false,
            pin: None,
            edge: self.addresses.edge.map(|it| format!("http://{it}")),
            second_edge: None,
            ticket: None,
        }
    }

    /// A ticket for the viewer with this name, if the stream is paid for.
    pub fn ticket_for(&self, viewer: &str) -> Option<Ticket> {
        self.load.paid.then(|| {
            let expires_s = clock::calendar_s() + TICKET_LIFE_S;
            let claims = Claims { expires_s, subject: Some(viewer.into()), relay: false };
            Ticket::mint(&claims, &self.key.stream(), &self.key).expect("the name is short")
        })
    }

    pub fn link_for(&self, viewer: &str) -> StreamUrl {
        StreamUrl { ticket: self.ticket_for(viewer), ..self.link() }
    }
}

fn new_certificate() -> Result<String> {
    let mut params = rcgen::CertificateParams::new(["storm.test".to_owned()])?;
    // A DER octet string, under the enterprise number that is set aside for examples.
    let length = (CERTIFICATE_PADDING as u16).to_be_bytes();
    let padding = [&[0x04, 0x82], &length[..], &[0; CERTIFICATE_PADDING]].concat();
    let extension =
        rcgen::CustomExtension::from_oid_content(&[1, 3, 6, 1, 4, 1, 32473, 1], padding);
    params.custom_extensions.push(extension);
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    Ok(params.self_signed(&key)?.pem() + &key.serialize_pem())
}
