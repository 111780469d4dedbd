//! Everywhere that a client's video and its changes of state go.

use std::cell::Cell;
use std::io;
use std::thread::{self, JoinHandle};

use swarmcast_node::clock;
use swarmcast_node::player::{self, Format, Queue, Sink};
use swarmcast_proto::Instant;

use crate::local_server::LocalServer;
use crate::{Error, PlayerCommand, State};

/// Why a client stopped, and its server, from which players may still take the last of the stream.
pub(crate) type Ending = (Result<(), Error>, Option<LocalServer>);

type WriteVideo = Box<dyn FnMut(&[u8]) -> io::Result<()> + Send>;

thread_local! {
    static CALLS_BACK: Cell<bool> = const { Cell::new(false) };
}

/// Whether this is one of the threads that call the owner's functions.
pub(crate) fn is_in_callback() -> bool {
    CALLS_BACK.get()
}

#[derive(Default)]
pub(crate) struct Callbacks {
    pub video: Option<WriteVideo>,
    pub state: Option<Box<dyn FnMut(State) + Send>>,
    pub command: Option<Box<dyn FnMut(PlayerCommand) + Send>>,
}

pub(crate) struct Outputs {
    callbacks: Callbacks,
    writer: Option<(Queue, JoinHandle<io::Result<()>>)>,
    pub server: Option<LocalServer>,
}

impl Outputs {
    pub fn start(mut callbacks: Callbacks, server: Option<LocalServer>) -> Result<Self, Error> {
        let writer = callbacks.video.take().map(|write| {
            let (queue, writer) = player::queue();
            let thread = thread::Builder::new().name("swarmcast-video".into()).spawn(move || {
                CALLS_BACK.set(true);
                writer.run(Format::Ts, &mut VideoSink(write), |_| {})
            });
            thread.map(|thread| (queue, thread)).map_err(Error::Thread)
        });
        Ok(Self { callbacks, writer: writer.transpose()?, server })
    }

    pub fn push(&mut self, command: PlayerCommand) {
        CALLS_BACK.set(true);
        self.server.iter().for_each(|server| server.push(&command));
        self.writer.iter_mut().for_each(|(queue, _)| _ = queue.push(command.clone()));
        self.callbacks.command.iter_mut().for_each(|handle| handle(command.clone()));
    }

    pub fn notify(&mut self, state: State) {
        CALLS_BACK.set(true);
        self.callbacks.state.iter_mut().for_each(|notify| notify(state));
    }

    pub fn has_failed(&self) -> bool {
        self.writer.as_ref().is_some_and(|(_, thread)| thread.is_finished())
    }

    /// Waits for the writer to take what is queued.
    pub fn finish(self) -> Ending {
        self.server.iter().for_each(LocalServer::end);
        let Some((queue, thread)) = self.writer else { return (Ok(()), self.server) };
        drop(queue);
        let outcome = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        (outcome.map_err(Error::Output), self.server)
    }
}

struct VideoSink(WriteVideo);

impl Sink for VideoSink {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        if clock::now() > deadline {
            return Ok(false);
        }
        if bytes.is_empty() { Ok(true) } else { (self.0)(bytes).map(|()| true) }
    }
}
