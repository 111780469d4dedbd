//! Which of a stream's encoders is on air. See journal 1232.
//!
//! All stay connected, so none has cause to call again. Each is read by a thread of its own, which does
//! what the [`Switcher`] says.

mod comparisons;
mod directory;
mod earlier;
mod pace;
mod reserve;
mod switcher;
#[cfg(test)]
mod tests;
mod timeline;

use std::sync::Arc;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::task::{Poll, Waker};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use swarmcast_node::Earmark;
use swarmcast_proto::{Instant, Rate};
use swarmcast_rtmp::Remedy;

pub use self::directory::EncoderDirectory;
pub(super) use self::earlier::LastOnAir;
use self::switcher::{Saver, Switcher, Turn};
use super::SessionQueue;
use super::farewell::Farewell;
use super::operator::Operator;
use super::sessions::{FeedStart, Joint, Session};
use super::source::{Source, TimestampedBytes};
use crate::clock;

/// How long an encoder waits for its stream to be opened.
const OPENING_TIME: Duration = Duration::from_secs(10);
/// How often one that has left asks whether its turn has come.
const LAST_TURN_INTERVAL: Duration = Duration::from_millis(20);
/// Reads that may await the input's thread. Beyond them, the encoder is made to wait.
const QUEUE: usize = 8;

/// Where the encoder on air is sent.
struct Output {
    reads: SyncSender<TimestampedBytes>,
    /// Its last reads, which any thread can send without waiting.
    end: Sender<Vec<TimestampedBytes>>,
    farewell: Farewell,
}

/// The encoders of one input, by whatever listener they have come. Clones share them.
#[derive(Clone, Default)]
pub struct Encoders(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    opened: Condvar,
    waker: Option<Waker>,
    earmark: Earmark,
}

#[derive(Default)]
struct State {
    /// `None` while no [`Ingest`](super::Ingest) takes from them.
    sessions: Option<SessionQueue>,
    switcher: Switcher,
    output: Option<Output>,
    /// Of the latest to go on air.
    feed: Option<FeedStart>,
    last_on_air: Option<LastOnAir>,
}

impl State {
    fn end_output(&mut self, rest: Vec<TimestampedBytes>) {
        if let Some(output) = self.output.take() {
            let _ = output.end.send(rest);
        }
    }
}

impl Encoders {
    /// For an input that is opened only when needed. `waker` is woken whenever an encoder comes.
    pub fn waking(waker: Waker) -> Self {
        Self(Arc::new(Shared { waker: Some(waker), ..Shared::default() }))
    }

    /// Counts what they are sent.
    pub fn earmark(&self) -> &Earmark {
        &self.0.earmark
    }

    /// How many are connected.
    pub fn count(&self) -> usize {
        self.0.state.lock().switcher.connections().len()
    }

    pub(super) fn is_for(&self, rendition: u8) -> bool {
        self.0
            .state
            .lock()
            .sessions
            .as_ref()
            .is_some_and(|it| it.rendition == usize::from(rendition))
    }

    /// What the latest to go on air has said, if that is `swarmcast send`.
    pub(super) fn feed(&self) -> Option<FeedStart> {
        self.0.state.lock().feed
    }

    /// Ends the input, after all that has been read. Encoders that come later wait for another.
    pub fn hang_up(&self) {
        let state = &mut *self.0.state.lock();
        let rest = state.switcher.hang_up();
        state.end_output(rest);
        state.sessions = None;
    }

    /// The same, unless an encoder is connected. Returns whether it has.
    pub fn close_if_unused(&self) -> bool {
        Self::close_all_if_unused(std::slice::from_ref(self))
    }

    /// The same for several inputs, of which all end or none.
    pub(super) fn close_all_if_unused(all: &[Self]) -> bool {
        let states = Vec::from_iter(all.iter().map(|it| it.0.state.lock()));
        let is_unused = states.iter().all(|it| it.switcher.connections().len() == 0);
        for mut state in states.into_iter().filter(|_| is_unused) {
            state.switcher.hang_up();
            (state.sessions, state.feed) = (None, None);
        }
        is_unused
    }

    /// Whether an encoder is waiting for them to be opened.
    pub(super) fn is_awaited(&self) -> bool {
        let state = self.0.state.lock();
        state.sessions.is_none() && state.switcher.connections().len() > 0
    }

    /// Call it before [`Self::open`], if the input is saved.
    pub(super) fn recall(&self, last_on_air: LastOnAir) {
        self.0.state.lock().last_on_air = Some(last_on_air);
    }

    /// Returns when the first came of the encoders that have been waiting for this.
    pub(super) fn open(&self, sessions: SessionQueue) -> Option<Instant> {
        let mut state = self.0.state.lock();
        state.switcher.limits = sessions.limits;
        let input = sessions.rendition as u8;
        state.switcher.new_saver = sessions.tap.clone().map(|(tap, handling)| {
            Box::new(move || {
                let mut session = tap.save_off_air(input, handling);
                Box::new(move |bytes: &[u8]| session.save(bytes)) as Saver
            }) as _
        });
        state.sessions = Some(sessions);
        self.0.opened.notify_all();
        state.switcher.connections().next()
    }

    pub(super) fn operator(&self) -> Operator {
        self.0.state.lock().sessions.as_ref().map(|it| it.operator.clone()).unwrap_or_default()
    }
}

/// What an encoder has shown itself to be.
#[derive(Clone)]
pub struct Claim {
    pub encoders: Encoders,
    pub is_backup: bool,
    /// If it is `swarmcast send`.
    pub feed: Option<FeedStart>,
    pub farewell: Farewell,
}

impl Claim {
    fn new(encoders: &Encoders, is_backup: bool) -> Self {
        Self { encoders: encoders.clone(), is_backup, feed: None, farewell: Farewell::default() }
    }

    /// Reads an encoder that has proved its key, on a thread of its own. `route` says how it came.
    pub fn connect<S: Source>(
        self,
        source: S,
        route: String,
        declared_rate: fn(&S) -> Option<Rate>,
    ) {
        let number = self.encoders.0.state.lock().switcher.connect(clock::now(), self.is_backup);
        self.encoders.0.waker.iter().for_each(Waker::wake_by_ref);
        let connection = Connection { claim: self, number, route };
        thread::spawn(move || connection.run(source, declared_rate));
    }
}

struct Connection {
    claim: Claim,
    number: u64,
    route: String,
}

impl Connection {
    /// Returns when the encoder has gone, or is to be hung up on.
    fn run<S: Source>(&self, source: S, declared_rate: fn(&S) -> Option<Rate>) -> Option<()> {
        let shared = &self.claim.encoders.0;
        let mut state = shared.state.lock();
        shared.opened.wait_while_for(&mut state, |it| it.sessions.is_none(), OPENING_TIME);
        let Some(SessionQueue { operator, rendition, tap, .. }) = state.sessions.clone() else {
            drop(state);
            let why = "the broadcast is over, or cannot be opened";
            tracing::warn!("Refused an encoder {}: {why}.", self.route);
            self.claim.farewell.refuse(Remedy::Retry, why);
            return None;
        };
        let Claim { is_backup, feed, .. } = self.claim;
        if let Some(end) =
            state.last_on_air.as_ref().and_then(|it| it.end_of_another(is_backup, feed))
        {
            state.switcher.follow_earlier_run(self.number, end);
        }
        if state.switcher.begin(clock::now(), self.number)? {
            self.go_on_air(state, self.claim.feed.and_then(FeedStart::joint))?;
        } else {
            drop(state);
            operator.notify(format!("Another encoder, {}, is held in reserve.", self.route));
        }
        let (mut source, mut rate, mut comparing) = (Some(source), None, None);
        loop {
            if source.is_none() {
                thread::sleep(LAST_TURN_INTERVAL);
            }
            let read = source.as_mut().and_then(|it| it.next()?.ok());
            rate = source.as_ref().map_or(rate, declared_rate);
            source.take_if(|_| read.is_none());
            let mut state = shared.state.lock();
            let Turn { takeover, reads } = match read {
                Some(read) => state.switcher.on_read(clock::now(), self.number, read)?,
                None => match state.switcher.poll_last_turn(clock::now(), self.number) {
                    Poll::Ready(turn) => turn?,
                    Poll::Pending => Turn::default(),
                },
            };
            tap.iter().for_each(|(tap, _)| tap.note_whole(rendition as u8, state.switcher.whole()));
            // One at a time, however often a change is wanted and called off.
            if comparing.as_ref().is_none_or(JoinHandle::is_finished) {
                let due = state.switcher.take_comparison(self.number);
                comparing = due.map(|it| thread::spawn(|| it.run()));
            }
            let output = match takeover {
                Some((rest, joint)) => {
                    state.output.iter().for_each(|it| it.farewell.give_way());
                    state.end_output(rest);
                    self.go_on_air(state, Some(joint))?
                }
                None if reads.is_empty() => continue,
                None => {
                    let output = state.output.as_ref()?.reads.clone();
                    drop(state);
                    output
                }
            };
            operator.declare_rate(rendition, rate);
            reads.into_iter().try_for_each(|read| output.send(read)).ok()?;
            shared.state.lock().switcher.on_sent(clock::now(), self.number);
        }
    }

    fn go_on_air(
        &self,
        mut state: MutexGuard<State>,
        joint: Option<Joint>,
    ) -> Option<SyncSender<TimestampedBytes>> {
        let sessions = state.sessions.clone()?;
        let ((reads, stream), (end, rest)) = (mpsc::sync_channel(QUEUE), mpsc::channel());
        state.feed = self.claim.feed;
        state.last_on_air.iter_mut().for_each(|it| it.set(self.claim.is_backup, self.claim.feed));
        let farewell = self.claim.farewell.clone();
        state.output = Some(Output { reads: reads.clone(), end, farewell: farewell.clone() });
        drop(state);
        let stream = stream.into_iter().chain(rest.into_iter().flatten()).map(Ok);
        let role = if self.claim.is_backup { ", as the backup" } else { "" };
        let encoders = self.claim.encoders.clone();
        let (number, feed) = (self.number, self.claim.feed.map(|it| it.name));
        let call_reserve = Box::new(move |lag| {
            encoders.0.state.lock().switcher.give_up_on(number, lag);
            encoders.count() > 1
        });
        let (session, is_backup) =
            (Session::new(stream, format!("{}{role}", self.route)), self.claim.is_backup);
        let session = Session {
            joint,
            call_reserve: Some(call_reserve),
            feed,
            is_backup,
            farewell,
            ..session
        };
        sessions.admit(session).then_some(reads)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.claim.encoders.0.state.lock();
        if let Some(rest) = state.switcher.disconnect(self.number) {
            state.end_output(rest);
        }
    }
}
