//! Which of a stream's encoders is on air. See journal 1232.
//!
//! All stay connected, so none has cause to call again. The one on air keeps its place while it
//! delivers, except that a backup yields to a main encoder that has been steady for a while.

mod directory;
mod reserve;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use swarmcast_proto::{Instant, Rate, TimeDelta};

pub use self::directory::EncoderDirectory;
use self::reserve::Reserve;
use super::SessionQueue;
use super::operator::Operator;
use super::source::{Source, TimestampedBytes};
use crate::clock;

/// A main and a backup, each with a connection that has died.
const MAX_CONNECTIONS: usize = 4;
/// The encoder on air is replaced once it has been silent for this long. Viewers hold about 3 s.
const LEAST_PATIENCE: TimeDelta = TimeDelta::millis(1_500);
/// Or for this many times the other's own recent pauses, since a feed may come in bursts.
const PATIENCE_IN_PAUSES: f64 = 1.5;
const PAUSE_HALF_LIFE: TimeDelta = TimeDelta::secs(20);
/// A main encoder takes over from a backup once it has delivered for this long without a break.
const STEADY: TimeDelta = TimeDelta::secs(10);
/// A keyframe is known only once the next frame has begun, by when a backup that still delivers is further on.
const OVERLAP: TimeDelta = TimeDelta::millis(300);
/// How long an encoder waits for its stream to be opened.
const OPENING_TIME: Duration = Duration::from_secs(10);
/// Reads that may await the input's thread. Beyond them, the encoder is made to wait.
const QUEUE: usize = 8;

type Output = SyncSender<io::Result<TimestampedBytes>>;

/// The encoders of one input, by whatever listener they have come. Clones share them.
#[derive(Clone, Default)]
pub struct Encoders(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    opened: Condvar,
    waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    /// `None` while no [`Ingest`](super::Ingest) takes from them.
    sessions: Option<SessionQueue>,
    /// When each connection came, by its number. One that finds itself missing hangs up.
    connections: BTreeMap<u64, Instant>,
    last_number: u64,
    on_air: Option<OnAir>,
    /// The date of the last read that went on air.
    aired_until: Option<Instant>,
}

impl State {
    /// If another encoder is to go on air, the earliest date of the keyframe at which it may begin.
    fn takeover_from(
        &self,
        now: Instant,
        patience: TimeDelta,
        is_steady_main: bool,
    ) -> Option<Instant> {
        let overlap = match &self.on_air {
            Some(other) if other.delivered.is_none_or(|it| now - it <= patience) => {
                (other.is_backup && is_steady_main).then_some(OVERLAP)?
            }
            _ => TimeDelta::ZERO,
        };
        Some(self.aired_until.map_or(Instant::LONG_AGO, |it| it - overlap))
    }
}

struct OnAir {
    number: u64,
    is_backup: bool,
    output: Output,
    /// When it last delivered. `None` while it is waiting for us.
    delivered: Option<Instant>,
}

impl Encoders {
    /// For an input that is opened only when needed. `waker` is woken whenever an encoder comes.
    pub fn waking(waker: Waker) -> Self {
        Self(Arc::new(Shared { waker: Some(waker), ..Shared::default() }))
    }

    /// How many are connected.
    pub fn count(&self) -> usize {
        self.0.state.lock().connections.len()
    }

    /// Ends the input, after all that has been read. Encoders that come later wait for another.
    pub fn hang_up(&self) {
        let state = &mut *self.0.state.lock();
        *state = State { last_number: state.last_number, ..State::default() };
    }

    /// The same, unless an encoder is connected. Returns whether it has.
    pub fn close_if_unused(&self) -> bool {
        let mut state = self.0.state.lock();
        let is_unused = state.connections.is_empty();
        state.sessions.take_if(|_| is_unused);
        is_unused
    }

    /// Returns when the first came of the encoders that have been waiting for this.
    pub(super) fn open(&self, sessions: SessionQueue) -> Option<Instant> {
        let mut state = self.0.state.lock();
        state.sessions = Some(sessions);
        self.0.opened.notify_all();
        state.connections.values().next().copied()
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
}

impl Claim {
    /// Reads an encoder that has proved its key, on a thread of its own. `route` says how it came.
    pub fn connect<S: Source>(
        self,
        source: S,
        route: String,
        declared_rate: fn(&S) -> Option<Rate>,
    ) {
        let (now, mut state) = (clock::now(), self.encoders.0.state.lock());
        state.last_number += 1;
        let (number, on_air) = (state.last_number, state.on_air.as_ref().map(|it| it.number));
        let oldest = state.connections.keys().copied().find(|&it| Some(it) != on_air);
        if let Some(oldest) = oldest.filter(|_| state.connections.len() == MAX_CONNECTIONS) {
            state.connections.remove(&oldest);
        }
        state.connections.insert(number, now);
        drop(state);
        self.encoders.0.waker.iter().for_each(Waker::wake_by_ref);
        let pace = Pace { last_read: now, steady_since: now, longest_pause: TimeDelta::ZERO };
        let mut feed = Feed { claim: self, number, route, pace, reserve: Reserve::default() };
        thread::spawn(move || feed.run(source, declared_rate));
    }
}

/// How evenly an encoder delivers.
struct Pace {
    last_read: Instant,
    steady_since: Instant,
    /// It fades.
    longest_pause: TimeDelta,
}

impl Pace {
    fn on_read(&mut self, now: Instant) {
        let pause = now - std::mem::replace(&mut self.last_read, now);
        if pause > self.patience() {
            self.steady_since = now;
        }
        let kept = (-pause.as_secs_f64() / PAUSE_HALF_LIFE.as_secs_f64()).exp2();
        self.longest_pause = self.longest_pause.scaled(kept).max(pause);
    }

    fn patience(&self) -> TimeDelta {
        self.longest_pause.scaled(PATIENCE_IN_PAUSES).max(LEAST_PATIENCE)
    }
}

/// One encoder's connection.
struct Feed {
    claim: Claim,
    number: u64,
    route: String,
    pace: Pace,
    reserve: Reserve,
}

impl Feed {
    /// Returns when the encoder has gone, or is to be hung up on.
    fn run<S: Source>(
        &mut self,
        mut source: S,
        declared_rate: fn(&S) -> Option<Rate>,
    ) -> Option<()> {
        let shared = self.claim.encoders.0.clone();
        let mut state = shared.state.lock();
        shared.opened.wait_while_for(&mut state, |it| it.sessions.is_none(), OPENING_TIME);
        let SessionQueue { operator, rendition, .. } = state.sessions.clone()?;
        state.connections.get(&self.number)?;
        if state.on_air.is_none() {
            self.go_on_air(state)?;
        } else {
            drop(state);
            operator.notify(format!("Another encoder, {}, is held in reserve.", self.route));
        }
        loop {
            let read = source.next()?.ok()?;
            self.pace.on_read(clock::now());
            let state = shared.state.lock();
            state.connections.get(&self.number)?;
            let reads = if state.on_air.as_ref().is_some_and(|it| it.number == self.number) {
                drop(state);
                self.reserve.pass(&read.1);
                vec![read]
            } else {
                drop(state);
                self.reserve.hold(read);
                self.take_over(shared.state.lock())?
            };
            for read in reads {
                operator.declare_rate(rendition, declared_rate(&source));
                self.send(read)?;
            }
        }
    }

    /// Goes on air if it is time to, and then returns what it has held that is still wanted.
    fn take_over(
        &mut self,
        state: parking_lot::MutexGuard<State>,
    ) -> Option<Vec<TimestampedBytes>> {
        let now = self.pace.last_read;
        let is_steady_main = !self.claim.is_backup && now - self.pace.steady_since >= STEADY;
        let from = state.takeover_from(now, self.pace.patience(), is_steady_main);
        let Some(keyframe) = from.and_then(|it| self.reserve.keyframe_from(it)) else {
            return Some(Vec::new());
        };
        self.go_on_air(state).map(|()| self.reserve.take_from(keyframe))
    }

    fn go_on_air(&self, mut state: parking_lot::MutexGuard<State>) -> Option<()> {
        let (sessions, (output, stream)) = (state.sessions.clone()?, mpsc::sync_channel(QUEUE));
        let (number, is_backup) = (self.number, self.claim.is_backup);
        state.on_air = Some(OnAir { number, is_backup, output, delivered: Some(clock::now()) });
        drop(state);
        let role = if is_backup { ", as the backup" } else { "" };
        sessions.admit(stream.into_iter(), format!("{}{role}", self.route)).then_some(())
    }

    /// Does nothing if another has taken over meanwhile.
    fn send(&self, (came, bytes): TimestampedBytes) -> Option<()> {
        let mut state = self.claim.encoders.0.state.lock();
        let Some(on_air) = state.on_air.as_mut().filter(|it| it.number == self.number) else {
            return Some(());
        };
        on_air.delivered = None;
        let output = on_air.output.clone();
        // Input that is dated before what has been signed would be dropped.
        let came = state.aired_until.map_or(came, |it| it.max(came));
        state.aired_until = Some(came);
        parking_lot::MutexGuard::unlocked(&mut state, || output.send(Ok((came, bytes))).ok())?;
        if let Some(on_air) = state.on_air.as_mut().filter(|it| it.number == self.number) {
            on_air.delivered = Some(clock::now());
        }
        Some(())
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        let mut state = self.claim.encoders.0.state.lock();
        state.connections.remove(&self.number);
        state.on_air.take_if(|it| it.number == self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_that_a_lost_encoder_had_sent_is_sent_again() {
        let last = Instant::ZERO + TimeDelta::secs(24);
        let output = mpsc::sync_channel(1).0;
        let main = OnAir { number: 1, is_backup: false, output, delivered: Some(last) };
        let mut state = State { on_air: Some(main), aired_until: Some(last), ..State::default() };
        let after = |state: &State, millis| {
            state.takeover_from(last + TimeDelta::millis(millis), LEAST_PATIENCE, false)
        };
        assert_eq!(after(&state, 1_400), None);
        assert_eq!(after(&state, 1_600), Some(last));
        state.on_air = None;
        assert_eq!(after(&state, 10), Some(last));
    }
}
