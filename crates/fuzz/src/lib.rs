//! Fuzz targets. Each takes any bytes, and panics if they break something that must always hold.
//!
//! `make fuzz` searches for such bytes; `make test` replays the inputs in `corpus/`.

mod api;
mod containers;
mod folder;
mod formats;
mod http;
mod log;
mod media;
mod neighbour;
mod opening;
mod playlist;
mod port;
mod quick;
mod replay;
mod script;
mod ticket;
mod time_limit;
mod tracker;

pub use api::api;
pub use containers::{input, remux};
pub use folder::folder;
pub use formats::{tracker_files, ts, watch_link, wire};
pub use http::{dashboard, http};
pub use log::{archive, log};
pub use media::{player_http, rtmp, srt};
pub use neighbour::{control, edge, neighbour};
pub use opening::opening;
pub use playlist::playlist;
pub use port::{dtls, sctp, signal, stun};
pub use replay::replay;
use swarmcast_proto::{
    Instant, Origin, OriginConfig, Params, Rate, SigningKey, TicketPolicy, TimeDelta,
};
pub use ticket::ticket;
pub use time_limit::time_limited;
pub use tracker::{post, tracker};

use self::quick::{QUICK, QUICK_SIGNATURES};

const MAX_DELAY: TimeDelta = TimeDelta::secs(8);

fn key() -> SigningKey {
    SigningKey::from_bytes(&[7; 32])
}

/// An origin with an empty disk. Its cap is too small for three viewers to do without each other.
fn origin(run: u8, wall_clock: u64, now: Instant) -> Origin {
    Origin::new(origin_config(run, wall_clock), now)
}

fn origin_config(run: u8, wall_clock: u64) -> OriginConfig {
    OriginConfig {
        partner: None,
        key: key(),
        tickets: TicketPolicy::default(),
        cap: Rate::kbps(2_500),
        max_delay: MAX_DELAY,
        last_epoch: None,
        wall_clock,
        seed: [run; 32],
        params: &Params::DEFAULT,
    }
}
