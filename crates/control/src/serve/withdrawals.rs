//! Brings the trackers' keys that are withdrawn in the data folder into the catalogue, and so to the other server.

use std::convert::Infallible;
use std::path::Path;

use super::store::Store;
use crate::origin::trackers::Withdrawn;

/// All that are withdrawn, here or at the other server.
pub fn gather(data: &Path, store: &Store) -> Withdrawn {
    let (mut withdrawn, catalogue) = (Withdrawn::in_folder(data), store.read());
    // An empty catalogue is how the first server learns that the pair is new.
    if catalogue.secret.is_some() && !withdrawn.ids.is_subset(&catalogue.withdrawn) {
        // If the disk fails they hold here all the same, and the next call tries again.
        let _ = store.change(|it| {
            it.withdrawn.extend(&withdrawn.ids);
            Ok::<_, Infallible>(())
        });
    }
    withdrawn.ids.extend(&catalogue.withdrawn);
    withdrawn
}
