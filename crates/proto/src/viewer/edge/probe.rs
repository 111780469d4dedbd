//! Asking a server for one byte of an object that is known to exist. See journal 4351.
//!
//! A fetch may be late because its object has not been made. A probe is late only if the server is silent.

use crate::Instant;

#[derive(Clone, Copy, Default)]
pub(super) enum Probe {
    #[default]
    Idle,
    /// The id of its fetch, and when that began.
    Asked(u32, Instant),
    /// The status that came, which is 0 if none did.
    Ended(u16),
}

impl Probe {
    /// Takes the `status` that fetch `id` has ended with, if that is its own.
    pub fn finish(&mut self, id: u32, status: u16) {
        if matches!(*self, Self::Asked(own, _) if own == id) {
            *self = Self::Ended(status);
        }
    }
}
