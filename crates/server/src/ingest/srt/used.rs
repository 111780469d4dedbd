//! The handshakes that have been accepted, so that a recording of one is refused. See journal 174.
//!
//! SRT has no challenge, so a handshake is valid wherever its passphrase is, and for as long.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

type Fingerprint = [u8; 8];

/// A recorded handshake is refused until this many genuine ones have followed it.
const MAX_FINGERPRINTS: usize = 1 << 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share them, as must all the ports that have one passphrase. The default has no file.
#[derive(Clone, Default)]
pub struct UsedHandshakes {
    /// Oldest first.
    fingerprints: Arc<Mutex<VecDeque<Fingerprint>>>,
    to_disk: Option<mpsc::Sender<Fingerprint>>,
}

impl UsedHandshakes {
    /// Reads those of earlier runs from the file at `path`, and goes on adding to it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let (saved, torn) = bytes.as_chunks::<{ size_of::<Fingerprint>() }>();
        file.set_len((bytes.len() - torn.len()) as u64)?;
        let latest = &saved[saved.len().saturating_sub(MAX_FINGERPRINTS)..];

        // On a thread of its own, since a disk that hangs or is full must not keep the encoder out.
        let (to_disk, unsaved) = mpsc::channel::<Fingerprint>();
        let mut len = size_of_val(saved) as u64;
        let append = move |fingerprint: &Fingerprint| {
            // A write that failed may have left part of itself.
            file.set_len(len)?;
            file.write_all(fingerprint)?;
            file.sync_data()?;
            len += fingerprint.len() as u64;
            Ok(())
        };
        thread::spawn(move || save(&unsaved, append));
        let fingerprints = Arc::new(Mutex::new(latest.iter().copied().collect()));
        Ok(Self { fingerprints, to_disk: Some(to_disk) })
    }

    /// Returns whether it is new.
    pub(super) fn insert(&self, fingerprint: Fingerprint) -> bool {
        let mut known = self.fingerprints.lock();
        if known.contains(&fingerprint) {
            return false;
        }
        if known.len() == MAX_FINGERPRINTS {
            known.pop_front();
        }
        known.push_back(fingerprint);
        self.to_disk.iter().for_each(|disk| _ = disk.send(fingerprint));
        true
    }
}

/// Each is tried until it is saved, since one that is not could be replayed after a restart.
fn save(
    unsaved: &mpsc::Receiver<Fingerprint>,
    mut append: impl FnMut(&Fingerprint) -> io::Result<()>,
) {
    for fingerprint in unsaved {
        if let Err(error) = append(&fingerprint) {
            tracing::warn!("An SRT handshake cannot be saved yet: {error}.");
            while append(&fingerprint).is_err() {
                thread::sleep(RETRY_INTERVAL);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_write_that_fails_loses_neither_its_handshake_nor_the_next() {
        let (to_disk, unsaved) = mpsc::channel();
        [1, 2].into_iter().for_each(|it| to_disk.send([it; 8]).unwrap());
        drop(to_disk);
        let (mut saved, mut is_full) = (Vec::new(), true);
        save(&unsaved, |fingerprint| {
            if std::mem::take(&mut is_full) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            saved.push(fingerprint[0]);
            Ok(())
        });
        assert_eq!(saved, [1, 2]);
    }

    #[test]
    fn they_are_refused_after_a_restart_even_if_the_last_write_was_torn() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("used");
        fs::write(&path, [[1; 8].as_slice(), &[9; 3]].concat()).unwrap();
        let used = UsedHandshakes::open(&path).unwrap();
        assert!(!used.insert([1; 8]) && used.insert([2; 8]) && !used.clone().insert([2; 8]));
        while fs::read(&path).unwrap().len() < 16 {
            thread::yield_now();
        }
        let used = UsedHandshakes::open(&path).unwrap();
        assert_eq!([1, 2, 3].map(|it| used.insert([it; 8])), [false, false, true]);
    }
}
