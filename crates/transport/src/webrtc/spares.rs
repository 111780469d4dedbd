//! How many peer connections a tab makes ahead of need. See `journal/97-first-picture.md`.
//!
//! Each must ask a STUN server for its address, which would otherwise add a round trip to the origin
//! at both ends of every call.

use std::collections::VecDeque;
use std::iter::repeat_n;

use super::Step;
use crate::{Instant, TimeDelta};

/// Enough for a newcomer's parents.
const AT_FIRST: usize = 16;
/// Each one that is taken is replaced while there are fewer than this.
const LEAST: usize = 4;
/// A NAT may forget an idle mapping after 30 s. One that expires is not replaced, since a browser
/// allows a page only 500.
const LIFETIME: TimeDelta = TimeDelta::secs(25);

/// What has come of the tab's attempts to open a WebSocket.
#[derive(Clone, Copy, PartialEq)]
enum Contact {
    Unknown,
    Refused,
    Made,
}

pub(super) struct Spares {
    /// When each was made, oldest first.
    made: VecDeque<Instant>,
    contact: Contact,
}

impl Spares {
    pub fn new(now: Instant, steps: &mut VecDeque<Step>) -> Self {
        let mut spares = Self { made: VecDeque::new(), contact: Contact::Unknown };
        spares.add(now, AT_FIRST, steps);
        spares
    }

    /// A tab that is kept waiting keeps none, or a waiting crowd's STUN would swamp the origin.
    pub fn on_socket_closed(&mut self, steps: &mut VecDeque<Step>) {
        if self.contact == Contact::Unknown {
            self.contact = Contact::Refused;
            steps.extend(self.made.drain(..).map(|_| Step::DropSpare));
        }
    }

    pub fn on_socket_open(&mut self, now: Instant, steps: &mut VecDeque<Step>) {
        if std::mem::replace(&mut self.contact, Contact::Made) == Contact::Refused {
            self.add(now, AT_FIRST, steps);
        }
    }

    /// Replaces them all, with enough for a new set of parents.
    pub fn renew(&mut self, now: Instant, steps: &mut VecDeque<Step>) {
        steps.extend(self.made.drain(..).map(|_| Step::DropSpare));
        self.add(now, AT_FIRST, steps);
    }

    fn add(&mut self, now: Instant, count: usize, steps: &mut VecDeque<Step>) {
        self.made.extend(repeat_n(now, count));
        steps.extend(repeat_n(Step::AddSpare, count));
    }

    /// A connection has been needed. If there was no spare, more are about to be.
    pub fn take(&mut self, now: Instant, steps: &mut VecDeque<Step>) {
        let count =
            if self.made.pop_front().is_some() { (self.made.len() < LEAST).into() } else { 2 };
        self.add(now, count, steps);
    }

    pub fn tick(&mut self, now: Instant, steps: &mut VecDeque<Step>) {
        let expired = self.made.partition_point(|&made| now - made > LIFETIME);
        steps.extend(self.made.drain(..expired).map(|_| Step::DropSpare));
    }
}
