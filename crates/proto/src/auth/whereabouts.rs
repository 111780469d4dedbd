//! Where each ticket's passes are being shown. Counting only where a ticket is exchanged would let
//! its buyer fetch passes for any number of friends. See journals 647 and 655.

use std::collections::HashMap;

use super::issuer::NETWORKS_PER_TICKET;
use crate::Instant;
use crate::wire::Denial;

/// The most tickets that are followed. Once the table is full, sharing is no longer detected.
const MAX_TICKETS: usize = 1 << 20;

/// A network from which a pass has come.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub network: u64,
    pub seen: Instant,
    /// A holder was first heard from there, so it is not a listener's.
    pub is_home: bool,
}

#[derive(Default)]
pub(super) struct Whereabouts {
    /// By a ticket's id, the one that has been silent longest first.
    places: HashMap<[u8; 8], Vec<Place>>,
}

impl Whereabouts {
    /// Notes a pass that is shown, unless too many other networks have shown one `since` then.
    /// A network that is nobody's home gives way to one that is.
    pub fn note(&mut self, ticket: [u8; 8], place: Place, since: Instant) -> Result<(), Denial> {
        if self.places.len() >= MAX_TICKETS && !self.places.contains_key(&ticket) {
            return Ok(());
        }
        let places = self.places.entry(ticket).or_default();
        places.retain(|it| it.seen > since);
        let same = places.iter().position(|it| it.network == place.network);
        let was_home = same.is_some_and(|index| places.remove(index).is_home);
        if places.len() == NETWORKS_PER_TICKET {
            let away = places.iter().position(|it| place.is_home && !it.is_home);
            places.remove(away.ok_or(Denial::Shared)?);
        }
        places.push(Place { is_home: place.is_home || was_home, ..place });
        Ok(())
    }

    pub fn forget_before(&mut self, since: Instant) {
        self.places.retain(|_, places| places.iter().any(|it| it.seen > since));
    }
}
