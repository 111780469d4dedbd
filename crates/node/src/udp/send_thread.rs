//! A second thread that hands batches to the kernel, which is over half of a large origin's work.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use super::batch::{Batch, FULL_BYTES, Port};

/// The batches that it may have at once.
const BATCHES: usize = 4;
/// The most IP bytes that it may have. The datagram that fills a batch may overshoot.
pub(super) const HELD_BYTES: usize = BATCHES * (FULL_BYTES + 1_500);

/// Dropping it waits until it has sent all that it was given.
pub(super) struct SendThread {
    full: Option<Sender<Batch>>,
    empty: Receiver<Batch>,
    thread: Option<JoinHandle<()>>,
}

impl SendThread {
    pub fn start(port: Arc<Port>) -> io::Result<Self> {
        let ((full, to_send), (sent, empty)) = (mpsc::channel::<Batch>(), mpsc::channel());
        (0..BATCHES).for_each(|_| _ = sent.send(Batch::default()));
        let thread = thread::Builder::new().spawn(move || {
            for mut batch in to_send {
                batch.send(&port);
                let _ = sent.send(batch);
            }
        })?;
        Ok(Self { full: Some(full), empty, thread: Some(thread) })
    }

    /// Takes `batch` in exchange for an empty one, and so waits while all are in use.
    pub fn take(&self, batch: &mut Batch) {
        let empty = self.empty.recv().expect("the thread outlives its handle");
        let _ = self.full.as_ref().map(|full| full.send(mem::replace(batch, empty)));
    }
}

impl Drop for SendThread {
    fn drop(&mut self) {
        self.full = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
