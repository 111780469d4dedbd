//! Lets an app of release 0.3, which can show no cookie, call a tab. See journal 571.
//!
//! Its offer could be forged, so a tracker passes it on only to a tab that it has just named to that
//! address, only once a newer app would have shown a cookie, and with no candidates.

use std::collections::HashMap;
use std::net::SocketAddr;

use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::webrtc::{BareOffer, is_tab};
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Instant, TimeDelta};

/// A naming is remembered for one to two of these.
const PERIOD: TimeDelta = TimeDelta::secs(8);
/// A storm shortens the period rather than fill the memory.
const MOST: usize = 1 << 15;
/// An app repeats an offer after 1.2 s. One that knows of cookies has shown one by then.
const COOKIE_WAIT: TimeDelta = TimeDelta::millis(800);

/// For each app and tab, the session of the latest offer that had no cookie, and when it first came.
type Namings = HashMap<[SocketAddr; 2], Option<(u64, Instant)>>;

#[derive(Default)]
pub(super) struct NamedTabs {
    recent: Namings,
    older: Namings,
    period_ends: Instant,
}

impl NamedTabs {
    /// The tracker is sending `datagram` to `app` by UDP.
    pub fn on_send(&mut self, now: Instant, app: SocketAddr, datagram: &[u8]) {
        let message = unconnected_payload(datagram).and_then(TrackerMessage::parse);
        let Some(TrackerMessage::PeerResponse(response)) = message else { return };
        for tab in response.parents.iter().map(|it| it.address).filter(|&it| is_tab(it)) {
            self.expire(now);
            // An app that is short of parents asks again sooner than it repeats its offer.
            let offer = self.older.remove(&[app, tab]).flatten();
            self.recent.entry([app, tab]).or_insert(offer);
        }
    }

    /// `app` has shown a cookie with `offer`, so nobody else may call that tab in its name.
    pub fn on_proven(&mut self, app: SocketAddr, offer: &BareOffer) {
        self.recent.remove(&[app, offer.to]);
        self.older.remove(&[app, offer.to]);
    }

    /// Whether to pass on an `offer` that has come from `app` with no cookie.
    pub fn excuses(&mut self, now: Instant, app: SocketAddr, offer: &BareOffer) -> bool {
        self.expire(now);
        let ends = [app, offer.to];
        self.recent.get_mut(&ends).or(self.older.get_mut(&ends)).is_some_and(|latest| {
            latest.take_if(|(session, _)| *session != offer.session);
            now - latest.get_or_insert((offer.session, now)).1 >= COOKIE_WAIT
        })
    }

    fn expire(&mut self, now: Instant) {
        if now >= self.period_ends || self.recent.len() >= MOST {
            self.older = std::mem::take(&mut self.recent);
            if now >= self.period_ends + PERIOD {
                self.older.clear();
            }
            self.period_ends = now + PERIOD;
        }
    }
}
