//! `watch --playlist`: a proxy for a broadcaster's own HLS.

use anyhow::Result;
use swarmcast_client::{Builder, Site, State, Stats};

use super::client::{POLL_INTERVAL, explain};
use crate::quantity::megabytes;
use crate::signals::Stop;
use crate::status::Status;

#[derive(clap::Args)]
#[group(id = "proxy")]
pub struct Args {
    /// Be a proxy on this machine for the broadcaster's own HLS at this address, and answer its
    /// segments from the swarm where that is in time. The link must be of an origin that follows it
    #[arg(long, value_name = "URL", conflicts_with_all = ["output", "format", "events", "lan", "player"])]
    playlist: Option<String>,
    /// A host with the same video at the same paths, such as https://*.cdn.example.org; repeat it for each
    #[arg(long = "mirror", value_name = "HOST", requires = "playlist")]
    mirrors: Vec<String>,
    /// The folder that the origin's playlist is in, as this viewer's addresses have it [default: that of --playlist]
    #[arg(long, value_name = "URL", requires = "playlist")]
    media_root: Option<String>,
    /// A segment's path alone decides its video. Never give it if a query can choose an advertisement
    #[arg(long, requires = "playlist")]
    ignore_query: bool,
}

impl Args {
    pub fn site(&self) -> Option<Site> {
        let mut site = Site::new(self.playlist.as_ref()?);
        site.mirrors.clone_from(&self.mirrors);
        site.media_root.clone_from(&self.media_root);
        site.ignore_query = self.ignore_query;
        Some(site)
    }
}

/// Serves until a signal comes, since only the player knows when it has had enough of the CDN.
pub fn run(builder: Builder, mut status: Status) -> Result<()> {
    let stop = Stop::on_signals()?;
    let client = builder.start().map_err(explain)?;
    status.note(format!(
        "Open {} in an HLS player on this machine.",
        client.hls_url().expect("it serves")
    ));
    while !client.wait_timeout(POLL_INTERVAL) && !stop.is_asked() {
        let stats = client.stats();
        status.update(|_| format!("{}: {}", standing(&stats), tally(&stats)));
    }
    let stats = client.stats();
    client.stop()?;
    status.note(format!("Stopped: {}.", tally(&stats)));
    Ok(())
}

fn standing(stats: &Stats) -> String {
    let why = match (stats.proxy.unwrap_or_default(), stats.state) {
        (proxy, _) if proxy.has_mismatched => {
            "the link is for other video than this playlist's".into()
        }
        (_, State::Ended) => "the swarm has ended".into(),
        (_, state) if state.remedy().is_some() => state.remedy().unwrap_or_default(),
        (proxy, _) if proxy.rendition.is_none() => "the swarm is not in use just now".into(),
        (_, State::Live) => return format!("live, with {} parents", stats.parents),
        (_, State::Connecting) => "the swarm is being called".into(),
        _ => String::from("the swarm has no room"),
    };
    format!("on the CDN, as {why}")
}

fn tally(stats: &Stats) -> String {
    let proxy = stats.proxy.unwrap_or_default();
    let [swarm, cdn, sent] = [proxy.from_swarm, proxy.from_cdn, stats.sent_bytes].map(megabytes);
    format!("{swarm} from the swarm, {cdn} from the CDN, sent {sent}")
}
