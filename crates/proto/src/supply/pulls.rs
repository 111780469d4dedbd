//! Pulls waiting to be served.

use std::collections::VecDeque;

use super::waves::Due;
use crate::{Instant, LinkId};

struct Credit {
    link: LinkId,
    seq: u32,
    ticket: u8,
    left: u8,
    expires: Instant,
}

/// First come, first served, and one child finished before the next: a whole generation can be
/// passed on, while two halves cannot.
#[derive(Default)]
pub(super) struct Pulls {
    credits: VecDeque<Credit>,
    packets: u32,
}

impl Pulls {
    /// How many packets are owed.
    pub fn packets(&self) -> u32 {
        self.packets
    }

    pub fn push(&mut self, link: LinkId, seq: u32, ticket: u8, count: u8, expires: Instant) {
        self.credits.push_back(Credit { link, seq, ticket, left: count, expires });
        self.packets += u32::from(count);
    }

    #[inline]
    pub fn next(&mut self, now: Instant) -> Option<Due> {
        loop {
            let credit = self.credits.front_mut()?;
            if credit.left > 0 && credit.expires > now {
                credit.left -= 1;
                self.packets -= 1;
                return Some(Due {
                    link: credit.link,
                    seq: credit.seq,
                    ticket: credit.ticket,
                    left: credit.left,
                });
            }
            self.packets -= u32::from(credit.left);
            self.credits.pop_front();
        }
    }
}
