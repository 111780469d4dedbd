//! Telling a signal that a socket has carried before. See journal 1084.
//!
//! A browser repeats an offer until it is answered, and its peer answers every copy. A server that is
//! behind would thus be given more work the further behind it fell.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};

/// A tab's own offers, and its answers to as many.
const REMEMBERED: usize = 64;

/// Hashes of one socket's latest signals.
#[derive(Default)]
pub(super) struct RecentSignals(VecDeque<u32>);

impl RecentSignals {
    /// Notes a `signal`, and says whether it had come before.
    pub fn is_repeat(&mut self, signal: &[u8]) -> bool {
        let mut hasher = DefaultHasher::new();
        hasher.write(signal);
        let hash = hasher.finish() as u32;
        if self.0.contains(&hash) {
            return true;
        }
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(hash);
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_signals_are_known_again() {
        let mut recent = RecentSignals::default();
        assert!((0..100).all(|number| !recent.is_repeat(&[number])));
        assert!((36..100).all(|number| recent.is_repeat(&[number])));
        assert!(!recent.is_repeat(&[35]));
    }
}
