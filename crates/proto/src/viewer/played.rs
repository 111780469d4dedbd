//! What a player has been given, which outlasts the viewer that gave it.

use super::Viewer;
use super::renditions::Splicer;
use crate::Manifest;

/// All that a new [`Viewer`] needs so as to repeat nothing, and to report the gap that it leaves.
#[derive(Default)]
pub struct Played {
    splicer: Splicer,
    latest_run: Option<Manifest>,
}

impl Viewer {
    /// How far it has brought its player. Drain its events first.
    pub fn played(&self) -> Played {
        Played {
            splicer: self.splicer.successor(self.current.flow().playout.frontier()),
            latest_run: self.host.latest_epoch.proof().cloned(),
        }
    }

    /// Goes on where an earlier viewer left the same player. Call it before the first timer.
    pub fn resume(&mut self, played: Played) {
        played.latest_run.iter().for_each(|it| self.resume_after(it));
        self.splicer = played.splicer;
    }
}
