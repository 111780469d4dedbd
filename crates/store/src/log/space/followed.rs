//! The log that a standby has followed, which no cover names. It may go before recording stops, as far as the other
//! origin has just said that it holds it, and our own input was being saved meanwhile. See journal 7104.

use std::collections::BTreeSet;
use std::io;

use swarmcast_proto::copy::Holdings;
use swarmcast_proto::{Instant, TimeDelta};

use super::listing::all_but_newest;
use crate::clock;
use crate::log::disk::{Disk, Folder};
use crate::log::{excused, trim};

/// The other origin says what it holds about twice a second. After this long it may have been lost.
const FRESH: TimeDelta = TimeDelta::secs(3);

#[derive(Default)]
pub struct Followed {
    /// Those of this run's segments that have only the other's generations, and beside all of which input was saved.
    pub beside_input: BTreeSet<u64>,
    partners: Option<(Holdings, Instant)>,
}

impl Followed {
    pub fn note_partner(&mut self, held: &Holdings) {
        self.partners = Some((held.clone(), clock::now()));
    }

    /// Deletes about `wanted` bytes of the `log`, oldest first, and adds them to `freed`.
    pub fn trim(&mut self, log: &mut Folder, wanted: u64, freed: &mut u64) -> io::Result<()> {
        let is_due = |it: &&(_, Instant)| wanted > 0 && clock::now() - it.1 < FRESH;
        let Some((partners, _)) = self.partners.as_ref().filter(is_due) else { return Ok(()) };
        let goal = *freed + wanted;
        for &(number, len) in all_but_newest(&log.list()?) {
            if *freed < goal
                && self.beside_input.remove(&number)
                && partners.includes(&excused::held_in(log, number)?)
            {
                trim::remove(log, number)?;
                *freed += len;
            }
        }
        Ok(())
    }
}
