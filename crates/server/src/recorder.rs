//! Stands between the origin and its log, so that the network thread never waits for the disk.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::task::Waker;
use std::thread::{self, JoinHandle};

use swarmcast_proto::{Generation, GenerationId, Instant, Origin, TimeDelta};

use crate::clock;
use crate::log::input::Notices;
use crate::log::{CopyThread, Log, LogError};

/// Generations that may await the disk at once: 10 MB at most.
const BACKLOG: usize = 256;
/// A generation that has waited this long for the disk has lost much of its time to reach viewers.
const SLOW: TimeDelta = TimeDelta::secs(3);
/// A disk that has confirmed nothing for this long is not merely slower than a pipe with no pacing.
const STALLED: TimeDelta = TimeDelta::secs(1);

/// A step on a generation's way to being published.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// It has been signed and handed to the disk.
    Cut(&'a Generation),
    /// It is durable, and the origin is about to be told.
    Durable(&'a Generation),
}

/// Writes and syncs generations on a thread of its own. Dropping it closes the log.
pub struct Recorder {
    to_disk: Option<Sender<Generation>>,
    from_disk: Receiver<Result<GenerationId, LogError>>,
    /// Each with when it was handed to the disk.
    unconfirmed: VecDeque<(Generation, Instant)>,
    thread: Option<JoinHandle<()>>,
    /// If the origin has a partner.
    copy: Option<CopyThread>,
    notices: Option<Notices>,
}

impl Recorder {
    /// `waker` is woken whenever [`Self::exchange`] has news for the origin.
    pub fn start(log: Log, waker: Waker) -> Self {
        let (to_disk, generations) = mpsc::channel();
        let (confirm, from_disk) = mpsc::channel();
        let copy = log.copy_disk().map(|disk| CopyThread::start(disk, waker.clone()));
        let notices = log.notices();
        let thread = thread::spawn(move || record(log, &generations, &confirm, &waker));
        Self {
            to_disk: Some(to_disk),
            from_disk,
            unconfirmed: VecDeque::new(),
            thread: Some(thread),
            copy,
            notices,
        }
    }

    /// Takes what `origin` has cut, and tells it what has become durable. Call it after every turn
    /// and every ingest. After an error, nothing more is ever confirmed.
    pub fn exchange(
        &mut self,
        origin: &mut Origin,
        mut observe: impl FnMut(Progress<'_>),
    ) -> Result<(), LogError> {
        self.notices.iter().for_each(Notices::tell);
        while let Some(id) = self.poll_durable()? {
            let durable = self
                .unconfirmed
                .iter()
                .position(|(it, _)| it.id() == id)
                .map_or(0, |last| last + 1);
            for (generation, _) in self.unconfirmed.drain(..durable) {
                observe(Progress::Durable(&generation));
            }
            origin.recorded(id);
        }
        while self.has_room()
            && let Some(generation) = origin.poll_record()
        {
            observe(Progress::Cut(&generation));
            self.unconfirmed.push_back((generation.clone(), clock::now()));
            // If the thread has gone, the next exchange finds the reason.
            let _ = self.to_disk.as_ref().map(|disk| disk.send(generation));
        }
        if let Some((disk, copier)) = self.copy.as_ref().zip(origin.copier_mut()) {
            disk.exchange(copier);
        }
        Ok(())
    }

    /// Whether the disk is keeping up. While it is not, give the origin no input.
    pub fn has_room(&self) -> bool {
        self.unconfirmed.len() < BACKLOG
    }

    /// Whether the disk is holding the broadcast up.
    pub fn is_slow(&self) -> bool {
        !self.has_room() || self.has_waited(SLOW)
    }

    /// Whether the disk has stopped, and no more may await it.
    pub(crate) fn is_stalled(&self) -> bool {
        !self.has_room() && self.has_waited(STALLED)
    }

    fn has_waited(&self, time: TimeDelta) -> bool {
        self.unconfirmed.front().is_some_and(|&(_, cut)| clock::now() - cut > time)
    }

    fn poll_durable(&self) -> Result<Option<GenerationId>, LogError> {
        match self.from_disk.try_recv() {
            Ok(outcome) => outcome.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(LogError::Closed),
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        // The log holds the folder's lock, so it must be the last to close.
        self.copy = None;
        self.to_disk = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Whatever piles up during one sync shares the next, so a slow disk adds delay but keeps pace.
fn record(
    mut log: Log,
    generations: &Receiver<Generation>,
    confirm: &Sender<Result<GenerationId, LogError>>,
    waker: &Waker,
) {
    while let Ok(first) = generations.recv() {
        let batch: Vec<_> = [first].into_iter().chain(generations.try_iter()).collect();
        let outcome = log.record(&batch).map(|()| batch[batch.len() - 1].id());
        let failed = outcome.is_err();
        let _ = confirm.send(outcome);
        waker.wake_by_ref();
        if failed {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use swarmcast_proto::connection::{Node, NodeConfig, Outbox};

    use super::*;
    use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Finding, replay};
    use crate::samples::{key, origin_with};

    const NOW: Instant = Instant::from_micros(1_000_000);

    fn node() -> Node<Origin> {
        let config =
            NodeConfig { stream: key().stream(), seed: [0; 32], cap: None, max_connections: 1 };
        Node::new(origin_with("KppKp"), config, NOW)
    }

    /// Runs its next timer, since generations are released at a pace.
    fn published(origin: &mut Node<Origin>) -> u64 {
        origin.handle_timer(origin.next_timer().max(NOW), &mut Outbox::default());
        origin.role().stats().published
    }

    fn open(data: &Path) -> Log {
        Log::open(DataFolder::lock(data).unwrap(), &key().stream(), DEFAULT_RETENTION_BYTES)
            .unwrap()
    }

    fn is_logged(data: &Path, generation: &Generation) -> bool {
        let mut found = false;
        let look = |finding| {
            found |= finding == Finding::Intact(generation.clone());
            Ok::<_, LogError>(())
        };
        replay(data, &key().stream(), look).unwrap();
        found
    }

    #[test]
    fn a_generation_is_in_the_log_before_the_origin_may_send_it() {
        let (data, mut origin) = (tempfile::tempdir().unwrap(), node());
        let (mut recorder, mut epoch) =
            (Recorder::start(open(data.path()), Waker::noop().clone()), None);
        while published(&mut origin) < 5 {
            let observe = |progress: Progress<'_>| match progress {
                Progress::Cut(generation) => epoch = Some(generation.id().epoch),
                Progress::Durable(generation) => assert!(is_logged(data.path(), generation)),
            };
            recorder.exchange(origin.role_mut(), observe).unwrap();
        }
        drop(recorder);
        assert_eq!(open(data.path()).last_epoch(), epoch);
    }

    #[test]
    fn nothing_is_published_when_the_log_cannot_be_written() {
        let (data, mut origin) = (tempfile::tempdir().unwrap(), node());
        let mut recorder = Recorder::start(open(data.path()), Waker::noop().clone());
        std::fs::remove_dir(data.path().join("log")).unwrap();
        let error = loop {
            let outcome = recorder.exchange(origin.role_mut(), |_| {});
            assert_eq!(published(&mut origin), 0);
            if let Err(error) = outcome {
                break error;
            }
        };
        assert!(matches!(error, LogError::Write(..)));
    }
}
