//! Who has had a pass here, and for which ticket. They may have another after its seller has been
//! dropped, and nobody else may. See journal 3751.

use std::collections::HashMap;

use crate::Claims;
use crate::wire::Denial;

/// Once so many are remembered, a further holder's ticket is good only while its seller is.
const MAX_HOLDERS: usize = 1 << 20;

/// A ticket's id, and how a holder's key begins.
pub(super) type Holding = ([u8; 8], [u8; 8]);

#[derive(Default)]
pub(super) struct Holders {
    expiries_s: HashMap<Holding, u64>,
}

impl Holders {
    pub fn note(&mut self, holding: Holding, expires_s: u64) {
        if self.expiries_s.len() < MAX_HOLDERS {
            self.expiries_s.insert(holding, expires_s);
        }
    }

    /// What the ticket was found to be good for, when this holder showed it before.
    pub fn claims(&self, holding: Holding, unix_s: u64) -> Result<Claims, Denial> {
        let &expires_s = self.expiries_s.get(&holding).ok_or(Denial::Invalid)?;
        let claims = Claims { expires_s, subject: None, relay: false };
        if expires_s > unix_s { Ok(claims) } else { Err(Denial::Expired) }
    }

    pub fn forget_expired(&mut self, unix_s: u64) {
        self.expiries_s.retain(|_, expires_s| *expires_s > unix_s);
    }
}
