//! Does the copy's tasks on a thread of their own, so that they hold up neither the network nor the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use swarmcast_proto::copy::{Copier, DiskOutcome, DiskTask};

use super::CopyDisk;
use crate::{clock, vital};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it waits for the task that is under way. Do that before the folder is unlocked.
pub struct CopyThread {
    to_disk: Option<Sender<DiskTask>>,
    from_disk: Receiver<DiskOutcome>,
    is_closed: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl CopyThread {
    /// `waker` is woken whenever [`Self::exchange`] has news.
    pub fn start(mut disk: CopyDisk, waker: Waker) -> Self {
        let ((to_disk, tasks), (outcomes, from_disk)) = (mpsc::channel(), mpsc::channel());
        let is_closed = disk.is_closed.clone();
        let thread = vital::spawn(move || {
            for task in tasks {
                while !disk.is_closed.load(Ordering::Relaxed) {
                    if let Ok(outcome) = disk.perform(&task) {
                        let _ = outcomes.send(outcome);
                        waker.wake_by_ref();
                        break;
                    }
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        });
        Self { to_disk: Some(to_disk), from_disk, is_closed, thread: Some(thread) }
    }

    /// Tells `copier` what has been done, and takes its tasks. Call it after every turn.
    pub fn exchange(&self, copier: &mut Copier) {
        self.from_disk.try_iter().for_each(|outcome| copier.on_outcome(clock::now(), outcome));
        while let Some(task) = copier.poll_task() {
            let _ = self.to_disk.as_ref().map(|disk| disk.send(task));
        }
    }
}

impl Drop for CopyThread {
    fn drop(&mut self) {
        self.is_closed.store(true, Ordering::Relaxed);
        self.to_disk = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
