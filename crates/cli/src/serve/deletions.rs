//! Deletes the recordings that are to go, and tries again until each has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use super::catalogue::StreamId;
use super::keys::ServerSecret;
use super::store::Store;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct Deletions {
    ordered: BTreeSet<StreamId>,
    orders: Sender<StreamId>,
    /// Why each that is still there could not be deleted.
    faults: Arc<Mutex<BTreeMap<StreamId, String>>>,
}

impl Deletions {
    /// It has a thread, since a disk can stall.
    pub fn start(store: Arc<Store>, secret: ServerSecret) -> Self {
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
                    let Err(error) = store.folder(&id).delete(&secret) else {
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
