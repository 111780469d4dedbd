//! Where each ticket's passes are being shown. Counting only where a ticket is exchanged would let
//! its buyer fetch passes for any number of friends. See journals 647 and 655.

use std::collections::HashMap;

use super::network;
use super::ticket_uses::NETWORKS_PER_TICKET;
use crate::wire::Denial;
use crate::{Instant, TimeDelta};

/// The most tickets that are followed. Once the table is full, sharing is no longer detected.
const MAX_TICKETS: usize = 1 << 20;
/// A pass that is shown at a new network has left one at which it has been silent for this long.
/// No lease lasts as long.
const MOVING_TIME: TimeDelta = TimeDelta::secs(30);

/// A network from which a pass has come.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub network: u64,
    pub seen: Instant,
    /// What identifies the last pass from there.
    pub pass: [u8; 8],
    /// When a holder that was first heard from there last called from there. Such a network is not a listener's.
    pub home_seen: Instant,
}

#[derive(Default)]
pub(super) struct Whereabouts {
    /// By a ticket's id, the one that has been silent longest first.
    places: HashMap<[u8; 8], Vec<Place>>,
}

impl Whereabouts {
    /// Notes a pass that is shown, unless too many other networks have shown one `since` then.
    /// One that this pass has left gives way, and so does one that is nobody's home to one that is.
    pub fn note(&mut self, ticket: [u8; 8], place: Place, since: Instant) -> Result<(), Denial> {
        if self.places.len() >= MAX_TICKETS && !self.places.contains_key(&ticket) {
            return Ok(());
        }
        let places = self.places.entry(ticket).or_default();
        places.retain(|it| it.seen > since);
        let same = network::find(places.iter().map(|it| it.network), place.network);
        let place = Place { network: same.map_or(place.network, |(_, exact)| exact), ..place };
        let home_seen = same.map_or(Instant::LONG_AGO, |(index, _)| places.remove(index).home_seen);
        if places.len() == NETWORKS_PER_TICKET {
            let is_left = |it: &Place| it.pass == place.pass && place.seen - it.seen > MOVING_TIME;
            let is_home = |it: &Place| it.home_seen > since;
            let away = || places.iter().position(|it| is_home(&place) && !is_home(it));
            places.remove(places.iter().position(is_left).or_else(away).ok_or(Denial::Shared)?);
        }
        places.push(Place { home_seen: place.home_seen.max(home_seen), ..place });
        Ok(())
    }

    pub fn forget(&mut self, ticket: [u8; 8], network: u64) {
        self.places.entry(ticket).and_modify(|places| places.retain(|it| it.network != network));
    }

    pub fn forget_before(&mut self, since: Instant) {
        self.places.retain(|_, places| places.iter().any(|it| it.seen > since));
    }
}
