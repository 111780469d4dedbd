//! Everywhere that a client's video and its changes of state go.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use swarmcast_node::clock;
use swarmcast_node::player::{self, Cause, Format, Outcome, Proxy, Queue, Sink};
use swarmcast_proto::Instant;

use crate::local_server::LocalServer;
use crate::{Error, PlayerCommand, State, Stats};

/// Why a client stopped, and its server, from which players may still take the last of the stream.
pub(crate) type Ending = (Result<(), Error>, Option<LocalServer>);

type WriteVideo = Box<dyn FnMut(&[u8]) -> io::Result<()> + Send>;
type NotifyError = Box<dyn FnOnce(&Error) + Send>;

thread_local! {
    /// The gate of the client whose callbacks this thread calls, if it does.
    static CALLS_BACK_FOR: Cell<*const Gate> = const { Cell::new(std::ptr::null()) };
}

/// Whether this is one of the threads that call the functions of any client's owner.
pub(crate) fn is_in_callback() -> bool {
    !CALLS_BACK_FOR.get().is_null()
}

/// What each of one client's callbacks is called through.
#[derive(Default)]
pub(crate) struct Gate {
    is_closed: AtomicBool,
}

impl Gate {
    /// No further call begins.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    /// Whether this thread calls this client's callbacks.
    pub fn is_own_thread(&self) -> bool {
        std::ptr::eq(CALLS_BACK_FOR.get(), self)
    }

    fn call<T>(&self, callback: impl FnOnce() -> T) -> Option<T> {
        CALLS_BACK_FOR.set(self);
        (!self.is_closed.load(Ordering::SeqCst)).then(callback)
    }
}

/// What the owner's function for video has been given, and how often it was too slow for some.
#[derive(Default)]
struct Delivered {
    played: u64,
    gaps: u64,
    is_flowing: bool,
}

impl Delivered {
    fn note(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Played { .. } => (self.played, self.is_flowing) = (self.played + 1, true),
            Outcome::Skipped(_, Cause::Swarm(_)) => {}
            _ => self.gaps += u64::from(std::mem::take(&mut self.is_flowing)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Callbacks {
    pub video: Option<WriteVideo>,
    pub state: Option<Box<dyn FnMut(State) + Send>>,
    pub error: Option<NotifyError>,
    pub command: Option<Box<dyn FnMut(PlayerCommand) + Send>>,
}

pub(crate) struct Outputs {
    callbacks: Callbacks,
    writer: Option<(Queue, JoinHandle<io::Result<()>>)>,
    delivered: Arc<Mutex<Delivered>>,
    pub gate: Arc<Gate>,
    pub server: Option<LocalServer>,
}

impl Outputs {
    pub fn start(mut callbacks: Callbacks, server: Option<LocalServer>) -> Result<Self, Error> {
        let (gate, delivered) = (Arc::<Gate>::default(), Arc::<Mutex<Delivered>>::default());
        let writer = callbacks.video.take().map(|write| {
            let (queue, writer) = player::queue();
            let (mut sink, delivered) = (VideoSink(write, gate.clone()), delivered.clone());
            let thread = thread::Builder::new().name("swarmcast-video".into()).spawn(move || {
                // The function is dropped on this thread too, and may own its client.
                CALLS_BACK_FOR.set(&*sink.1);
                writer.run(Format::Ts, &mut sink, |outcome| delivered.lock().note(&outcome))
            });
            thread.map(|thread| (queue, thread)).map_err(Error::Thread)
        });
        Ok(Self { callbacks, writer: writer.transpose()?, delivered, gate, server })
    }

    pub fn push(&mut self, command: PlayerCommand) {
        self.server.iter().for_each(|server| server.push(&command));
        self.writer.iter_mut().for_each(|(queue, _)| _ = queue.push(command.clone()));
        self.gate.call(|| self.callbacks.command.as_mut().map(|handle| handle(command)));
    }

    pub fn proxy(&self) -> Option<&Proxy> {
        self.server.as_ref()?.proxy()
    }

    pub fn notify(&mut self, state: State) {
        self.gate.call(|| self.callbacks.state.as_mut().map(|notify| notify(state)));
    }

    /// `stats` counts what was queued. A function for video may have been too slow to get it all.
    pub fn correct(&self, stats: Stats) -> Stats {
        let Delivered { played, gaps, .. } = *self.delivered.lock();
        if self.writer.is_some() {
            Stats { played, gaps: stats.gaps + gaps, ..stats }
        } else {
            stats
        }
    }

    pub fn has_failed(&self) -> bool {
        self.writer.as_ref().is_some_and(|(_, thread)| thread.is_finished())
    }

    /// Waits for the writer to take what is queued. The `outcome` so far comes before the writer's.
    pub fn finish(self, outcome: Result<(), Error>) -> Ending {
        self.server.iter().for_each(LocalServer::end);
        let written = self.writer.map_or(Ok(()), |(queue, thread)| {
            drop(queue);
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        let outcome = outcome.and(written.map_err(Error::Output));
        if let Some((error, notify)) = outcome.as_ref().err().zip(self.callbacks.error) {
            self.gate.call(|| notify(error));
        }
        (outcome, self.server)
    }
}

struct VideoSink(WriteVideo, Arc<Gate>);

impl Sink for VideoSink {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        if clock::now() > deadline {
            return Ok(false);
        }
        let Self(write, gate) = self;
        Ok(bytes.is_empty() || gate.call(|| write(bytes)).transpose()?.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn video_is_not_handed_over_after_its_deadline() {
        let mut sink = VideoSink(Box::new(|_| Err(io::ErrorKind::Other.into())), Arc::default());
        assert!(!sink.offer(b"late", Instant::LONG_AGO).unwrap());
        assert!(sink.offer(b"in time", Instant::NEVER).is_err(), "it was not called");
    }
}
