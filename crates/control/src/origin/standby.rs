//! One of a pair of origins: its flags, finding the other, and what the dashboard says of them.

use std::net::SocketAddr;

use swarmcast_proto::{Partner, TakeoverCause};
use swarmcast_server::monitor::{Figure, Reading, Warning};
use swarmcast_server::{PartnerSnapshot, PartnerWatch, Snapshot};
use swarmcast_store::log::{Past, PastWatch};

#[derive(clap::Args)]
#[group(id = "standby_args", multiple = false)]
pub struct Args {
    /// A second origin, which takes over if this one is lost. Give it the same key and the same feed
    #[arg(long, value_name = "HOST:PORT")]
    standby: Option<String>,
    /// Be that second origin, for the one at this address
    #[arg(long, value_name = "HOST:PORT")]
    standby_for: Option<String>,
}

impl Args {
    pub fn is_standby(&self) -> bool {
        self.standby_for.is_some()
    }

    /// It is 0 for the first of a pair, and 1 for the standby.
    pub fn side(&self) -> Option<usize> {
        self.other().map(|_| self.is_standby().into())
    }

    /// The other server's `HOST:PORT`.
    pub fn other(&self) -> Option<String> {
        self.standby.clone().or(self.standby_for.clone())
    }

    /// The link's origin and standby, for a host that viewers know as `own`.
    pub fn names(&self, own: String) -> (String, Option<String>) {
        match self.standby_for.clone() {
            Some(primary) => (primary, Some(own)),
            None => (own, self.standby.clone()),
        }
    }

    /// A folder that has a partner is behind until that has been heard, or has failed to be.
    pub fn await_backfill(&self, past: &PastWatch) {
        self.other().inspect(|_| past.set(Past::Behind));
    }

    /// Looks the partner up. Either may start first, so its name need not exist yet.
    pub fn find(&self, bound: SocketAddr) -> Option<(Partner, PartnerWatch)> {
        let name = self.other()?;
        let (address, watch) = PartnerWatch::find(name, bound);
        Some((Partner { address, we_are_standby: self.is_standby() }, watch))
    }
}

pub fn why(cause: Option<TakeoverCause>) -> &'static str {
    match cause {
        Some(TakeoverCause::Passive) | None => "The other was not.",
        Some(TakeoverCause::Silent) => "The other was not heard.",
        Some(TakeoverCause::Delayed) => "The other was heard, but did not hear this one in time.",
        Some(TakeoverCause::DiskHung) => "The other's disk had stopped writing.",
        Some(TakeoverCause::BehindFeed) => "The other had fallen behind the feed.",
        Some(TakeoverCause::NotDelivering) => "The other's video was not reaching viewers.",
    }
}

pub fn read(snapshot: &Snapshot, reading: &mut Reading) {
    let Some(PartnerSnapshot { ref name, is_heard, copy, kept_of_edge, .. }) = snapshot.partner
    else {
        return;
    };
    let flag = |name, help, is_set: bool| Figure::new(name, help, f64::from(u8::from(is_set)));
    reading.figures.extend([
        flag("origin_active", "1 if this is the origin that broadcasts", snapshot.is_active),
        flag("partner_heard", "1 if the other origin's heartbeats arrive", is_heard),
        flag(
            "folders_level",
            "1 if each origin's folder has all that the other's has",
            copy.is_level,
        ),
        Figure::new(
            "false_takeovers",
            "Takeovers from an origin that turned out to be broadcasting still",
            snapshot.stats.false_takeovers as f64,
        ),
    ]);
    let is_stuck = !copy.is_level && (copy.other_lacks_room || !copy.is_levelling);
    reading.warnings.extend((copy.lacks_room || (is_heard && is_stuck)).then(|| Warning {
        code: "not_copied",
        text: format!(
            "The two origins' recordings are not being copied, because {}.",
            copy.obstacle()
        ),
    }));
    let of_edge = match kept_of_edge.as_kbps() {
        0 => String::new(),
        _ => format!(
            " Meanwhile {} of the edge's budget is left to it, which newcomers here cannot have. \
             If it is down, raise edge-budget on air by twice that.",
            crate::quantity::megabits(kept_of_edge)
        ),
    };
    // Heartbeats end with the broadcast.
    reading.warnings.extend((!is_heard && !snapshot.is_replay).then(|| Warning {
        code: "no_partner",
        text: format!(
            "The other origin, {name}, is not heard. Check that it runs, with the same key, and \
             that UDP passes both ways.{of_edge}"
        ),
    }));
}
