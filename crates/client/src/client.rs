//! The handle to a running viewer.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use swarmcast_proto::StreamUrl;

use crate::local_server::{LocalServer, Serving};
use crate::outputs::{Callbacks, Ending, Gate, Outputs};
use crate::session::Settings;
use crate::worker::{Command, Shared, Worker};
use crate::{Builder, Error, Quality, Rendition, Stats, Upload};

/// A viewer of one broadcast. Dropping it is the same as [`Self::stop`].
///
/// Only [`Self::wait`], [`Self::wait_timeout`] and stopping ever block.
pub struct Client {
    commands: Sender<Command>,
    shared: Arc<Shared>,
    gate: Arc<Gate>,
    hls_url: Option<String>,
    stream_url: Option<String>,
    thread: Option<JoinHandle<Ending>>,
}

impl Client {
    /// Begins to set up a viewer of the broadcast with this `swarmcast://` link.
    pub fn builder(link: impl Into<String>) -> Builder {
        Builder::new(link.into())
    }

    pub(crate) fn start(
        link: StreamUrl,
        settings: Settings,
        serving: Option<Serving>,
        callbacks: Callbacks,
    ) -> Result<Self, Error> {
        let server = serving.map(LocalServer::start).transpose()?;
        let hls_url = server.as_ref().map(LocalServer::hls_url);
        let stream_url = server.as_ref().and_then(LocalServer::stream_url);
        let (shared, (commands, inbox)) = (Arc::new(Shared::default()), mpsc::channel());
        let outputs = Outputs::start(callbacks, server)?;
        let gate = outputs.gate.clone();
        let worker = Worker::new(link, settings, outputs, shared.clone())?;
        let thread = thread::Builder::new().name("swarmcast".into());
        let thread = thread.spawn(move || worker.run(&inbox)).map_err(Error::Thread)?;
        Ok(Self { commands, shared, gate, hls_url, stream_url, thread: Some(thread) })
    }

    /// The address of an HLS playlist, if it [serves](Builder::serve_locally) one. It stays the same
    /// for the client's life, and a request for it waits until there is video.
    pub fn hls_url(&self) -> Option<String> {
        self.hls_url.clone()
    }

    /// The address of the stream as one endless response, which has seconds less delay than HLS.
    /// With a [playlist](Builder::playlist) there is none.
    pub fn stream_url(&self) -> Option<String> {
        self.stream_url.clone()
    }

    /// How it stood a moment ago.
    pub fn stats(&self) -> Stats {
        *self.shared.stats.lock()
    }

    /// The renditions being broadcast, highest first. Empty for a stream that has only one.
    pub fn renditions(&self) -> Vec<Rendition> {
        self.shared.renditions.lock().clone()
    }

    /// Changes which rendition it plays, at a keyframe soon after.
    pub fn set_quality(&self, quality: Quality) {
        self.send(Command::Quality(quality));
    }

    /// Changes how much it may send.
    ///
    /// # Errors
    ///
    /// [`Error::UploadLimitTooLow`], and nothing changes.
    pub fn set_upload(&self, upload: Upload) -> Result<(), Error> {
        self.send(Command::Upload(upload.checked()?));
        Ok(())
    }

    /// Changes [whether other viewers may learn this machine's address](Builder::peers).
    ///
    /// The video goes on while it joins them. Leaving them closes its socket, so the video may pause.
    pub fn set_peers(&self, allowed: bool) {
        self.send(Command::Peers(allowed));
    }

    /// Says whether the connection is now paid for by the byte. If so it forwards nothing, unless it
    /// was [told to](Builder::upload_when_metered).
    pub fn set_metered(&self, is_metered: bool) {
        self.send(Command::Metered(is_metered));
    }

    /// Says that the network has changed. It would find that out by itself within two seconds.
    pub fn network_changed(&self) {
        self.send(Command::NetworkChanged);
    }

    /// Leaves the swarm until [`Self::resume`]. Meanwhile it sends nothing and has no timers.
    pub fn suspend(&self) {
        self.send(Command::Suspend);
    }

    /// Joins the swarm again after [`Self::suspend`], as soon as there is a network.
    pub fn resume(&self) {
        self.send(Command::Resume);
    }

    /// Waits for at most `timeout`, and says whether it has finished. [`Self::wait`] then tells why.
    pub fn wait_timeout(&self, timeout: Duration) -> bool {
        let mut is_finished = self.shared.is_finished.lock();
        self.shared.finished.wait_while_for(&mut is_finished, |it| !*it, timeout);
        *is_finished
    }

    /// Waits until the broadcast has ended, and players have had a moment to take the rest.
    ///
    /// # Errors
    ///
    /// [`Error::Refused`], [`Error::NotVideo`] or [`Error::Output`], if one of them stopped it first.
    pub fn wait(mut self) -> Result<(), Error> {
        let (outcome, server) = self.join();
        if let Some(server) = server.filter(|_| outcome.is_ok()) {
            server.linger(self.stats().max_delay);
        }
        outcome
    }

    /// Says goodbye to its peers, gives back its router's port, closes its sockets and ends its
    /// threads. No callback is called after it returns. From inside a callback it does not wait for
    /// the rest, or for a call that is under way on another thread.
    ///
    /// # Errors
    ///
    /// Those of [`Self::wait`], if it had stopped already.
    pub fn stop(mut self) -> Result<(), Error> {
        self.halt()
    }

    fn halt(&mut self) -> Result<(), Error> {
        self.send(Command::Stop);
        // Two clients' callbacks might stop each other, so no callback waits for the end.
        if crate::outputs::is_in_callback() {
            self.gate.close();
            return Ok(());
        }
        self.join().0
    }

    fn send(&self, command: Command) {
        // Once the thread has ended, there is nothing left to change.
        let _ = self.commands.send(command);
        self.shared.waker.lock().iter().for_each(|waker| waker.wake_by_ref());
    }

    fn join(&mut self) -> Ending {
        // A callback must not wait for itself.
        let thread = self.thread.take().filter(|_| !self.gate.is_own_thread());
        match thread.map(JoinHandle::join) {
            Some(Ok(ended)) => ended,
            Some(Err(panic)) if !thread::panicking() => std::panic::resume_unwind(panic),
            _ => (Ok(()), None),
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.halt();
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Client").field("stats", &self.stats()).finish_non_exhaustive()
    }
}
