//! When the inputs end under `--end-after`: all together, and never while an encoder is connected.
//! So no listener is left taking an encoder that nothing reads. See journal 7300.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;

use super::encoders::Encoders;
use super::sessions::Session;

/// How often an input with no encoder looks at whether the broadcast is to end.
const END_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Which of one broadcast's inputs may still bring video. Clones share it.
#[derive(Clone, Default)]
pub struct Attendance(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    present: BTreeSet<usize>,
    encoders: Vec<Encoders>,
    is_over: bool,
    is_ended_elsewhere: bool,
}

impl Attendance {
    /// The broadcast lasts while any of these is connected, even in reserve.
    pub fn include(&self, encoders: Encoders) {
        self.0.lock().encoders.push(encoders);
    }

    /// This `input` has a source. Returns `false` if that is too late.
    pub fn enter(&self, input: usize) -> bool {
        let mut state = self.0.lock();
        state.present.insert(input);
        !state.is_over
    }

    /// This `input` has ended, or has waited for as long as it was to.
    pub fn leave(&self, input: usize) {
        self.0.lock().present.remove(&input);
    }

    /// The other origin has ended the broadcast.
    pub fn note_end_elsewhere(&self) {
        self.0.lock().is_ended_elsewhere = true;
    }

    /// Ends the inputs if all have left. Encoders that come after that wait for the next broadcast.
    pub fn try_to_end(&self) -> bool {
        let state = &mut *self.0.lock();
        state.is_over = state.is_over
            || (state.present.is_empty() && Encoders::close_all_if_unused(&state.encoders));
        state.is_over
    }
}

/// How long an input waits for an encoder.
#[derive(Clone, Copy)]
pub enum Patience {
    For(Duration),
    /// It has had none, so only the other origin can end this broadcast.
    UntilTheEnd,
    Endless,
}

/// The other end of a [`SessionQueue`](super::sessions::SessionQueue).
pub(super) struct SessionReceiver {
    pub admitted: Receiver<Session>,
    pub is_away: Arc<AtomicBool>,
}

impl SessionReceiver {
    /// The next encoder of this `input`. It waits for as long as `patience` says, and then while any other input goes on.
    pub fn next(&self, input: usize, patience: Patience, all: &Attendance) -> Option<Session> {
        let began = std::time::Instant::now();
        loop {
            let has_waited = match patience {
                Patience::For(time) => began.elapsed() >= time,
                Patience::UntilTheEnd => all.0.lock().is_ended_elsewhere,
                Patience::Endless => false,
            };
            if has_waited || self.is_away.load(Ordering::SeqCst) {
                all.leave(input);
                if all.try_to_end() {
                    return None;
                }
            }
            match self.admitted.recv_timeout(END_CHECK_INTERVAL) {
                Ok(session) => return all.enter(input).then_some(session),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_input_may_come_back_for_as_long_as_another_goes_on() {
        let attendance = Attendance::default();
        assert!(attendance.enter(0) && attendance.enter(1));
        attendance.leave(0);
        assert!(!attendance.try_to_end() && attendance.enter(0));
        (0..2).for_each(|input| attendance.leave(input));
        assert!(attendance.try_to_end() && !attendance.enter(0));
    }

    #[test]
    fn an_input_that_never_had_an_encoder_ends_when_the_other_origin_has() {
        let (attendance, (_sessions, admitted)) =
            (Attendance::default(), std::sync::mpsc::channel());
        attendance.enter(0);
        attendance.note_end_elsewhere();
        let receiver = SessionReceiver { admitted, is_away: Arc::default() };
        assert!(receiver.next(0, Patience::UntilTheEnd, &attendance).is_none());
    }
}
