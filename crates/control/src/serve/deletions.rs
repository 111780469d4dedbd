//! Deletes the recordings that are to go, and tries again until each has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use swarmcast_store::log::create_durably;

use super::catalogue::StreamId;
use super::keys::ServerSecret;
use super::store::Store;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Whether this server has deleted it before. The other remembers that, even if this one's whole folder is restored.
fn is_done(store: &Store, id: &StreamId, side: usize) -> io::Result<bool> {
    // A backup may have the list without the receipts.
    let was_listed = store.at_start.streams.get(id).is_some_and(|it| it.deleted_by[side]);
    Ok(was_listed
        || store.read().streams[id].deleted_by == [true; 2]
        || store.receipt(id).try_exists()?)
}

/// Fails if this server would not delete the stream's recording.
pub fn check(store: &Store, id: &StreamId, secret: &ServerSecret, side: usize) -> Result<()> {
    // In this order, a deletion that ends meanwhile is not taken for a restored recording.
    let (is_done, folder) = (is_done(store, id, side)?, store.folder(id));
    ensure!(
        !is_done || !folder.path().try_exists()?,
        "{} was put back after it was deleted; delete it by hand",
        folder.path().display()
    );
    folder.check_deletable(secret)
}

/// The servers may change sides between one's deletion and the other's.
pub fn delete_once(store: &Store, id: &StreamId, secret: &ServerSecret, side: usize) -> Result<()> {
    if is_done(store, id, side)? {
        check(store, id, secret, side).unwrap_or_else(|why| tracing::warn!("{why}."));
        return Ok(());
    }
    store.folder(id).delete(secret)?;
    create_durably(&store.receipt(id))?;
    store.change(|catalogue| {
        let done =
            &mut catalogue.streams.get_mut(id).expect("no record is ever dropped").deleted_by;
        done[if done[side] { 1 - side } else { side }] = true;
        Ok(())
    })?
}

pub struct Deletions {
    ordered: BTreeSet<StreamId>,
    orders: Sender<StreamId>,
    /// Why each that is still there could not be deleted.
    faults: Arc<Mutex<BTreeMap<StreamId, String>>>,
}

impl Deletions {
    /// It has a thread, since a disk can stall.
    pub fn start(store: Arc<Store>, secret: ServerSecret, side: usize) -> Self {
        let (orders, to_obey) = mpsc::channel();
        let this = Self { ordered: BTreeSet::new(), orders, faults: Arc::default() };
        let faults = this.faults.clone();
        thread::spawn(move || {
            loop {
                let due = match to_obey.recv_timeout(RETRY_INTERVAL) {
                    Ok(id) => vec![id],
                    Err(RecvTimeoutError::Timeout) => faults.lock().keys().cloned().collect(),
                    Err(RecvTimeoutError::Disconnected) => return,
                };
                for id in due {
                    let Err(error) = delete_once(&store, &id, &secret, side) else {
                        faults.lock().remove(&id);
                        continue;
                    };
                    let why = format!(
                        "The recording of {} cannot be deleted yet: {error:#}.",
                        id.in_full()
                    );
                    if faults.lock().insert(id, why.clone()).is_none() {
                        tracing::warn!("{why}");
                    }
                }
            }
        });
        this
    }

    /// Call it once nothing writes to the stream's folder. It can be repeated.
    pub fn order(&mut self, id: &StreamId) {
        if self.ordered.insert(id.clone()) {
            let _ = self.orders.send(id.clone());
        }
    }

    pub fn faults(&self) -> Vec<String> {
        self.faults.lock().values().cloned().collect()
    }
}
