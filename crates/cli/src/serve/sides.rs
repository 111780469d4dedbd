//! Which of a stream's two summaries is this server's. A folder stays on the side where it began,
//! whatever part its server is given later. See journal 2353.

use std::path::Path;

use swarmcast_server::durable::{self, Readers};

use crate::origin::summary::Summary;

const FILE: &str = "bill.side";

/// For a `folder` that has `billed` so much, on a server that is now on the `present` side.
pub fn of(folder: &Path, (billed, summaries): (Summary, [Summary; 2]), present: usize) -> usize {
    // The folder may be a copy of the other server's.
    if !billed.has_begun() && !summaries[present].has_begun() {
        let _ = std::fs::remove_file(folder.join(FILE));
        return present;
    }
    let parse = |bytes: &[u8]| serde_json::from_slice(bytes).ok().filter(|&side: &usize| side < 2);
    durable::load(&folder.join(FILE), parse).ok().flatten().unwrap_or_else(|| {
        let is_ours = |&side: &usize| billed.began_with(&summaries[side]);
        let side = [present, 1 - present].into_iter().find(is_ours).unwrap_or(present);
        keep(folder, side);
        side
    })
}

pub fn keep(folder: &Path, side: usize) {
    let path = folder.join(FILE);
    if !path.exists() {
        // With no folder there is no bill, and a disk that fails is reported by the stream.
        let _ = durable::replace(&path, side.to_string().as_bytes(), Readers::Anyone);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_promoted_standby_keeps_its_side_with_a_bill_of_release_0_5_or_with_none() {
        let began = |at: u64| serde_json::from_str(&format!(r#"{{"began": {at}}}"#)).unwrap();
        let summaries = [began(1), began(2)];
        let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(of(old.path(), (summaries[1], summaries), 0), 1);
        let sides = [1, 0].map(|present| of(new.path(), (Summary::default(), summaries), present));
        assert_eq!(sides, [1, 1]);
    }

    #[test]
    #[should_panic = "known issue"]
    fn a_new_standby_does_not_share_the_side_of_a_promoted_one() {
        let began = |at: u64| serde_json::from_str(&format!(r#"{{"began": {at}}}"#)).unwrap();
        let summaries = [began(1), began(2)];
        let [promoted, new] = [(summaries[1], 0), (Summary::default(), 1)].map(|(billed, side)| {
            of(tempfile::tempdir().unwrap().path(), (billed, summaries), side)
        });
        assert!(promoted != new, "known issue: both count on side {new}");
    }

    #[test]
    fn a_copy_of_a_folder_that_has_counted_nothing_takes_its_own_servers_side() {
        let (folder, nothing) = (tempfile::tempdir().unwrap(), Summary::default());
        keep(folder.path(), 0);
        assert_eq!(of(folder.path(), (nothing, [nothing; 2]), 1), 1);
    }
}
