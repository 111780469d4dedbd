//! Deletes the recordings that are to go, and tries again until each has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::catalogue::StreamId;
use super::keys::ServerSecret;
use super::store::Store;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Fails if the server on this `side` would not delete the stream's recording.
pub fn check(store: &Store, id: &StreamId, secret: &ServerSecret, side: usize) -> Result<()> {
    // In this order, a deletion that ends meanwhile is not taken for a restored recording.
    let (is_done, folder) = (store.read().streams[id].deleted_by[side], store.folder(id));
    ensure!(
        !is_done || !folder.path().try_exists()?,
        "{} was put back after it was deleted; delete it by hand",
        folder.path().display()
    );
    folder.check_deletable(secret)
}

/// The catalogue notes it, so the other server remembers even if this one's whole folder is restored.
pub fn delete_once(store: &Store, id: &StreamId, secret: &ServerSecret, side: usize) -> Result<()> {
    if store.read().streams[id].deleted_by[side] {
        check(store, id, secret, side).unwrap_or_else(|why| tracing::warn!("{why}."));
        return Ok(());
    }
    store.folder(id).delete(secret)?;
    store.change(|catalogue| {
        catalogue.streams.get_mut(id).expect("no record is ever dropped").deleted_by[side] = true;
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
