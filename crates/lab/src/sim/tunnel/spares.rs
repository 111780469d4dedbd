//! A tab's spare connections, which ask for their public addresses before they are needed.

use swarmcast_proto::Instant;

use super::channel::REPEAT;

#[derive(Default)]
pub struct Spares {
    gathered: usize,
    /// When each of the rest asks next.
    gathering: Vec<Instant>,
}

impl Spares {
    pub fn add(&mut self, now: Instant) {
        self.gathering.push(now);
    }

    /// Takes one, if there is any. Returns whether it knows its address.
    pub fn take(&mut self) -> bool {
        let is_gathered = self.gathered > 0;
        match is_gathered {
            true => self.gathered -= 1,
            false => _ = self.gathering.pop(),
        }
        is_gathered
    }

    /// Returns whether one was waiting for it.
    pub fn on_address(&mut self) -> bool {
        let longest = (0..self.gathering.len()).min_by_key(|&index| self.gathering[index]);
        self.gathered += usize::from(longest.is_some());
        longest.map(|index| self.gathering.swap_remove(index)).is_some()
    }

    /// Whether a STUN request is to be sent now.
    pub fn poll_request(&mut self, now: Instant) -> bool {
        self.gathering.iter_mut().find(|due| **due <= now).map(|due| *due = now + REPEAT).is_some()
    }

    pub fn next_timer(&self) -> Instant {
        self.gathering.iter().copied().fold(Instant::NEVER, Instant::min)
    }
}
