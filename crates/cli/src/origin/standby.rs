//! One of a pair of origins: its flags, finding the other, and what the dashboard says of them.

use std::net::SocketAddr;

use swarmcast_node::bootstrap::{DnsRefresh, nowhere, resolve};
use swarmcast_node::clock;
use swarmcast_proto::{Origin, Partner, TakeoverCause};
use swarmcast_server::monitor::{Figure, Reading, Warning};

use crate::status::Status;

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

    /// The link's origin and standby, for a host that viewers know as `own`.
    pub fn names(&self, own: String) -> (String, Option<String>) {
        match self.standby_for.clone() {
            Some(primary) => (primary, Some(own)),
            None => (own, self.standby.clone()),
        }
    }

    /// Looks the partner up. Either may start first, so its name need not exist yet.
    pub fn find(&self, bound: SocketAddr) -> Option<(Partner, PartnerWatch)> {
        let name = self.standby.clone().or(self.standby_for.clone())?;
        let address = resolve(&name, Some(bound)).map_or(nowhere(bound), |found| found[0]);
        let dns = DnsRefresh::new(&name, address, clock::now());
        let watch = PartnerWatch { name, dns, was_active: false };
        Some((Partner { address, we_are_standby: self.is_standby() }, watch))
    }
}

fn why(cause: Option<TakeoverCause>) -> &'static str {
    match cause {
        Some(TakeoverCause::Passive) | None => "The other was not.",
        Some(TakeoverCause::Silent) => "The other was not heard.",
        Some(TakeoverCause::Delayed) => "The other was heard, but did not hear this one in time.",
        Some(TakeoverCause::BehindFeed) => "The other had fallen behind the feed.",
        Some(TakeoverCause::NotDelivering) => "The other's video was not reaching viewers.",
    }
}

pub struct PartnerWatch {
    name: String,
    dns: DnsRefresh,
    was_active: bool,
}

impl PartnerWatch {
    /// The partner's name, while it is the one that broadcasts.
    pub fn broadcaster(&self, origin: &Origin) -> Option<&str> {
        origin.is_partner_broadcasting().then_some(&self.name)
    }

    /// Follows a partner that has moved, and says when the two change places.
    pub fn update(&mut self, origin: &mut Origin, status: &Status) {
        let now = clock::now();
        if origin.hears_partner(now) {
            self.dns.postpone(now);
        }
        if let Some((address, _)) = self.dns.poll(now) {
            origin.set_partner(address);
        }
        if std::mem::replace(&mut self.was_active, origin.is_active()) != origin.is_active() {
            status.note(match origin.is_active() {
                true => {
                    format!("This origin is now broadcasting. {}", why(origin.takeover_cause()))
                }
                false => format!("{} has taken over, and this origin is standing by.", self.name),
            });
        }
    }

    pub fn read(&self, origin: &Origin, reading: &mut Reading) {
        let is_heard = origin.hears_partner(clock::now());
        let flag = |name, help, is_set: bool| Figure::new(name, help, f64::from(u8::from(is_set)));
        reading.figures.extend([
            flag("origin_active", "1 if this is the origin that broadcasts", origin.is_active()),
            flag("partner_heard", "1 if the other origin's heartbeats arrive", is_heard),
        ]);
        reading.warnings.extend((!is_heard).then(|| Warning {
            code: "no_partner",
            text: format!(
                "The other origin, {}, is not heard. Check that it runs, with the same key, and \
                 that UDP passes both ways.",
                self.name
            ),
        }));
    }
}
