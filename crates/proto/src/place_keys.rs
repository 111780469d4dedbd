//! The keys that prove places and headcounts. Each is for ten minutes of dates, so a tracker's run out.

use serde::{Deserialize, Serialize};

use crate::SigningKey;

const PERIOD_S: u64 = 600;

/// The keys of three periods in a row, which is all that a separate tracker is given.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CurrentPlaceKeys {
    first_period: u64,
    keys: [[u8; 32]; 3],
}

#[derive(Clone, Copy)]
pub(crate) enum PlaceKeys {
    /// An origin has the secret from which every key is derived.
    All([u8; 32]),
    Current(CurrentPlaceKeys),
    None,
}

impl From<&SigningKey> for PlaceKeys {
    fn from(key: &SigningKey) -> Self {
        Self::All(blake3::derive_key("swarmcast places", &key.sign(b"places")))
    }
}

impl PlaceKeys {
    /// The key for places of this date, in Unix seconds.
    pub fn of_date(&self, unix_s: u64) -> Option<[u8; 32]> {
        let period = unix_s / PERIOD_S;
        match self {
            Self::All(secret) => Some(blake3::keyed_hash(secret, &period.to_be_bytes()).into()),
            Self::Current(it) => {
                it.keys.get(period.checked_sub(it.first_period)? as usize).copied()
            }
            Self::None => None,
        }
    }

    /// Those around this date.
    pub fn current(&self, unix_s: u64) -> Option<CurrentPlaceKeys> {
        let first_period = (unix_s / PERIOD_S).saturating_sub(1);
        let key = |later| self.of_date((first_period + later) * PERIOD_S);
        Some(CurrentPlaceKeys { first_period, keys: [key(0)?, key(1)?, key(2)?] })
    }
}
