//! Dates the input, erring early: by the last moment at which it was seen to be empty. However long
//! the reader is kept from the processor, no byte can then pass for newer than it is.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use swarmcast_proto::{Instant, TimeDelta};

use crate::clock;

/// How often an empty input is looked at, and so how early a date is when all is well.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// While we look away for this long, a pipe may fill and hold its writer up. What that writer
/// goes on to deliver is old too, even if the pipe is empty for a moment first.
const STALL: TimeDelta = TimeDelta::millis(200);
/// Such a backlog is over once the pauses between deliveries add up to this.
const SETTLING: TimeDelta = TimeDelta::millis(150);
/// The most that one pause counts for, since the writer may be waiting for the processor too.
const LONGEST_PAUSE: TimeDelta = TimeDelta::millis(50);
/// A writer that has been free to write for this long has no backlog.
const IDLE: TimeDelta = TimeDelta::secs(3);
/// Stalls with less than this of pauses between them are remembered as one, which bounds the list.
const APART: TimeDelta = TimeDelta::millis(10);

/// Tells the earliest that what is in a pipe or socket can have been put there.
pub struct IngestTimestamper {
    looked: Instant,
    seen_empty: Instant,
    /// Since when every look has found it empty, with no stall.
    dry_since: Option<Instant>,
    /// Some look has found input. Until then, no writer can have been held up by a full pipe.
    has_delivered: bool,
    /// The sum of all pauses between deliveries.
    pauses: TimeDelta,
    /// For each stall that is not over, oldest first: `seen_empty` and `pauses` as it began.
    stalls: VecDeque<(Instant, TimeDelta)>,
}

impl IngestTimestamper {
    /// For an input that was empty, or did not exist, at `moment`.
    pub fn since(moment: Instant) -> Self {
        let (pauses, stalls, has_delivered) = (TimeDelta::ZERO, VecDeque::new(), false);
        Self { looked: moment, seen_empty: moment, dry_since: None, has_delivered, pauses, stalls }
    }

    /// For an input that is older than we are. What it holds already may have lain there since
    /// another origin died, so it is taken to be `too_old`: recorded, but never played.
    pub fn inherited(input: impl AsFd, too_old: TimeDelta) -> Self {
        let now = clock::now();
        let is_empty = is_readable(input, Duration::ZERO).is_ok_and(|readable| !readable);
        Self::since(if is_empty { now } else { now - too_old })
    }

    /// Nothing that is read from now on came before this.
    pub fn earliest(&self) -> Instant {
        self.stalls.front().map_or(self.seen_empty, |&(began, _)| began)
    }

    /// Whether `input` can be read. If not, it waits a moment for that to change.
    pub(super) fn look(&mut self, input: impl AsFd) -> io::Result<bool> {
        let before = clock::now();
        let outcome = is_readable(&input, Duration::ZERO).and_then(|found| {
            self.note(before, clock::now(), found);
            if found { Ok(true) } else { is_readable(&input, POLL_INTERVAL).map(|_| false) }
        });
        // A look that a signal cut short has seen nothing.
        outcome.or_else(|error| if error == Errno::INTR { Ok(false) } else { Err(error.into()) })
    }

    /// Notes a look that was taken at some time between `before` and `after`.
    fn note(&mut self, before: Instant, after: Instant, found: bool) {
        if after - std::mem::replace(&mut self.looked, before) > STALL {
            self.dry_since = None;
            if self.stalls.back().is_none_or(|&(_, pauses)| self.pauses - pauses >= APART) {
                self.stalls.push_back((self.seen_empty, self.pauses));
            }
        }
        self.has_delivered |= found;
        if !found {
            self.seen_empty = before;
            // One that has yet to begin may still have stood still with us, and need a moment to wake.
            let idle = if self.has_delivered { IDLE } else { STALL };
            if before - *self.dry_since.get_or_insert(after) >= idle {
                self.stalls.clear();
            }
        } else if let Some(dry_since) = self.dry_since.take() {
            self.pauses += (before - dry_since).min(LONGEST_PAUSE);
            self.stalls.retain(|&(_, pauses)| self.pauses - pauses < SETTLING);
        }
    }
}

/// Whether a read would return at once, with bytes, the end or an error.
fn is_readable(input: impl AsFd, patience: Duration) -> Result<bool, Errno> {
    let patience = Timespec::try_from(patience).map_err(|_| Errno::INVAL)?;
    Ok(poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&patience))? > 0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// Looks at an input on virtual time, in milliseconds.
    struct Watcher(IngestTimestamper, i64);

    impl Watcher {
        fn new() -> Self {
            Self(IngestTimestamper::since(Instant::ZERO), 0)
        }

        fn look_after(&mut self, ms: i64, found: bool) -> i64 {
            self.1 += ms;
            let now = Instant::ZERO + TimeDelta::millis(self.1);
            self.0.note(now, now, found);
            (self.0.earliest() - Instant::ZERO).as_millis()
        }

        /// The date of a delivery that follows `ms` in which the input is seen to be empty.
        fn delivery_after(&mut self, ms: i64) -> i64 {
            self.look_after(0, false);
            (1..ms / 10).for_each(|_| _ = self.look_after(10, false));
            self.look_after(10, true)
        }
    }

    #[test]
    fn input_is_dated_by_the_last_look_that_found_none_however_short_the_wait_for_the_next() {
        let mut watcher = Watcher::new();
        assert_eq!(watcher.delivery_after(40), 30);
        watcher.look_after(0, false);
        assert_eq!([190, 190, 190].map(|ms| watcher.look_after(ms, true)), [40; 3]);
        assert_eq!(watcher.delivery_after(40), 640);
    }

    #[test]
    fn a_writer_that_our_stall_held_up_is_not_believed_though_it_is_slow_to_carry_on() {
        let mut watcher = Watcher::new();
        assert_eq!(watcher.look_after(10_000, true), 0);
        assert_eq!([2_000, 40, 40].map(|ms| watcher.delivery_after(ms)), [0; 3]);
        assert_eq!(watcher.delivery_after(40), 12_110);
    }

    #[test]
    fn a_backlog_is_dated_from_before_the_stall_though_the_first_look_after_it_finds_nothing() {
        let mut watcher = Watcher::new();
        watcher.look_after(200, false);
        watcher.look_after(4_800, false);
        assert_eq!([10, 140].map(|ms| watcher.look_after(ms, true)), [200; 2]);
    }

    #[test]
    fn a_stall_is_forgotten_if_no_input_follows_it() {
        let mut watcher = Watcher::new();
        watcher.look_after(10_000, false);
        assert_eq!(watcher.delivery_after(4_000), 13_990);
    }

    #[test]
    fn a_stall_did_not_hold_up_a_writer_that_had_yet_to_begin() {
        let mut watcher = Watcher::new();
        watcher.look_after(500, false);
        assert_eq!(watcher.delivery_after(1_800), 2_290);
    }

    #[test]
    fn dates_keep_moving_on_a_machine_that_stalls_again_before_it_has_settled() {
        let mut watcher = Watcher::new();
        for _ in 0..100 {
            watcher.look_after(300, true);
            assert!(watcher.delivery_after(40) > watcher.1 - 1_500);
        }
    }

    #[test]
    fn only_what_was_in_a_pipe_before_we_first_looked_is_too_old() {
        let ((reader, mut writer), before) = (io::pipe().unwrap(), clock::now());
        let too_old = TimeDelta::secs(3_600);
        assert!(IngestTimestamper::inherited(&reader, too_old).earliest() >= before);
        writer.write_all(b"old").unwrap();
        assert!(
            IngestTimestamper::inherited(&reader, too_old).earliest() <= clock::now() - too_old
        );
    }
}
