//! The bill of a stream that is not running.

use std::path::Path;

use super::summary::{RewindTally, Summary};
use super::{BillFile, Ledger, Prices};

/// The bill of a stream while no origin runs for it, and only its old video is served.
#[derive(Default)]
pub struct IdleBill {
    pub tally: RewindTally,
    file: Option<BillFile>,
}

impl IdleBill {
    pub fn add(&mut self, step: Summary, ledger: &Ledger, (folder, prices): (&Path, Prices)) {
        if step != Summary::default() {
            ledger.set_counted(ledger.counted().plus(step));
            self.file.get_or_insert_with(|| BillFile::start(ledger, folder, prices)).update();
        }
    }

    /// Leaves the file to an origin.
    pub fn close(&mut self) {
        self.file = None;
    }
}
