//! The share of the edge's budget that is certainly this origin's, should it start and not hear its partner.
//!
//! A disk that was rolled back would give an old share, which may be too large. So it is kept in the machine's
//! memory. See journal 5051.

use std::fs;
use std::path::{Path, PathBuf};

use swarmcast_proto::{Origin, SigningKey};
use swarmcast_store::durable::{self, Readers};

/// Before any origin has broadcast a stream, nobody holds a place on it.
const FIRST_SHARE: f64 = 0.5;

/// Every run of one side of a pair has the same file, whatever its data folder.
pub struct SavedShare {
    path: PathBuf,
    saved: f64,
}

impl SavedShare {
    /// For the origin on this `side` of the pair that has this `key`.
    pub fn of(key: &SigningKey, side: usize) -> Self {
        Self::kept_in(&durable::memory_folder(), key, side)
    }

    fn kept_in(folder: &Path, key: &SigningKey, side: usize) -> Self {
        let name =
            blake3::derive_key("swarmcast edge share name", &key.sign(b"swarmcast edge share"));
        let path = folder.join(format!("swarmcast-edge-share-{}-{side}", hex::encode(&name[..16])));
        let saved = fs::read_to_string(&path).ok().and_then(|it| it.parse().ok());
        Self { path, saved: saved.filter(|it| (0.0..=FIRST_SHARE).contains(it)).unwrap_or(0.0) }
    }

    /// Notes that neither origin has broadcast the stream yet.
    pub fn begin(mut self) {
        self.save(FIRST_SHARE);
    }

    /// What the last run saved, or nothing.
    pub fn get(&self) -> f64 {
        self.saved
    }

    pub(super) fn update(&mut self, origin: &Origin) {
        self.save(origin.certain_edge_share());
    }

    fn save(&mut self, share: f64) {
        if std::mem::replace(&mut self.saved, share) != share
            && durable::replace(&self.path, share.to_string().as_bytes(), Readers::Owner).is_err()
        {
            // The old share may be too large by now, and with none the next run takes nothing.
            _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_outlasts_a_run_but_is_no_other_sides_or_streams() {
        let memory = tempfile::tempdir().unwrap();
        let open = |key, side| {
            SavedShare::kept_in(memory.path(), &SigningKey::from_bytes(&[key; 32]), side)
        };
        open(1, 0).begin();
        assert_eq!([open(1, 0), open(1, 1), open(2, 0)].map(|it| it.get()), [0.5, 0.0, 0.0]);
        open(1, 0).save(0.125);
        assert_eq!(open(1, 0).get(), 0.125);
        fs::write(open(1, 0).path, "0.9").unwrap();
        assert_eq!(open(1, 0).get(), 0.0);
    }
}
