//! `--rewind`: setting it up, its figures, and the replay after the end.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use swarmcast_node::Egress;
use swarmcast_proto::{SigningKey, TicketPolicy, TimeDelta};
use swarmcast_server::gateway::{Gateway, PublicStatus, Site};
use swarmcast_server::monitor::{Figure, Reading, Warning};
use swarmcast_store::log::{Archive, PastWatch};
use swarmcast_store::rewind::{Rewind, RewindBudget, RewindConfig, RewindStats};

/// The index of a week at 10 Mbit/s takes about a gigabyte of memory.
const WINDOWS_S: std::ops::RangeInclusive<u64> = 10..=7 * 86_400;

pub fn parse_window(text: &str) -> Result<TimeDelta, &'static str> {
    let window =
        crate::quantity::parse_length(text).map_err(|_| "write a length, such as 10m or 3h")?;
    match WINDOWS_S.contains(&window.as_secs()) {
        true => Ok(TimeDelta::secs(window.as_secs() as i64)),
        false => Err("choose a length from 10s to 7days"),
    }
}

/// What all of a server's streams need to be rewound.
pub struct Setup {
    pub window: TimeDelta,
    pub budget: RewindBudget,
    pub egress: Egress,
    pub server_key: SigningKey,
    /// The other server's `HOST:PORT`.
    pub partner: Option<String>,
    pub is_standby: bool,
}

impl Setup {
    /// For the stream with this `key` and perhaps a `name`, whose log is in `folder`.
    pub fn open(
        &self,
        key: SigningKey,
        name: Option<&str>,
        (folder, copy): (&Path, PastWatch),
        tickets: TicketPolicy,
    ) -> Rewind {
        let path = name.map(|name| format!("/{name}")).unwrap_or_default();
        Rewind::new(RewindConfig {
            archive: Archive::open(folder, key.stream(), self.window, copy),
            key,
            server_key: self.server_key.clone(),
            tickets,
            budget: self.budget.clone(),
            egress: self.egress.clone(),
            partner: self.partner.clone().map(|server| (server, path)),
            is_standby: self.is_standby,
        })
    }
}

/// The player's page, which will look for a replay at once.
pub fn replay_page(html: &str) -> String {
    html.replacen("<swarmcast-player", "<swarmcast-player replay", 1)
}

/// While this lasts, the gateway of a lone stream says that it is over.
pub struct Replay {
    gateway: Arc<Gateway>,
    status: PublicStatus,
    live_site: Site,
}

impl Replay {
    pub fn begin(gateway: Arc<Gateway>, status: PublicStatus) -> Result<Self> {
        let live_site = gateway.sites().get("").unwrap_or_default();
        let mut site = live_site.clone();
        site.refuse_tabs();
        site.page =
            site.page.map(|it| it.with_html(&replay_page(&it.html()?), true)).transpose()?;
        gateway.sites().insert("", site);
        status.note_end();
        Ok(Self { gateway, status, live_site })
    }

    /// Another broadcast begins.
    pub fn end(self) {
        self.gateway.sites().insert("", self.live_site);
        self.status.note_beginning();
    }
}

/// Adds the figures of old video to `reading`. The `last` were taken at the reading before.
pub fn read(stats: Option<RewindStats>, last: &mut RewindStats, reading: &mut Reading) {
    let Some(stats) = stats else { return };
    let count = |name, help, count: u64| Figure::new(name, help, count as f64);
    reading.figures.extend([
        count(
            "rewind_edge_bytes_total",
            "Old video that viewers were let fetch from the edge",
            stats.edge_bytes,
        ),
        count("rewind_sent_bytes_total", "Old video that this server has sent", stats.sent_bytes),
        count("rewind_refusals_total", "Requests for old video that found no room", stats.refusals),
    ]);
    let is_short = stats.refusals > std::mem::replace(last, stats).refusals;
    reading.warnings.extend(is_short.then(|| {
        Warning {
            code: "rewind_full",
            text: "Viewers who have rewound are waiting for room, since live viewers go first. \
               Raise --cap, or --edge-budget."
                .into(),
        }
    }));
}
