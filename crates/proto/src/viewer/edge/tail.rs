//! Fetching, one by one, the generations of an object that a pause has left unfinished. See journal 2756.

use super::fetches::Fetches;
use super::lease::Lease;
use super::part::Part;
use crate::Instant;
use crate::edge::object::MAX_RECORD_LEN;
use crate::edge::{HOLD_TIME, Response, tail};
use crate::viewer::receive::Receiver;

#[derive(Default)]
pub(super) struct TailSearch {
    /// The latest fetch, and its id until it has ended. None is repeated, so a break costs one request in vain.
    asked: Option<(Part, Option<u32>)>,
}

impl TailSearch {
    /// Begins to fetch the generation after the newest, if its object is overdue.
    pub fn poll(
        &mut self,
        now: Instant,
        receiver: &Receiver,
        lease: &mut Lease,
        fetches: &mut Fetches,
    ) {
        let Some((newest, grant)) = receiver.cache.newest().zip(lease.current(now)) else { return };
        let (epoch, seq) = (newest.id.epoch, newest.id.seq + 1);
        let is_next = |part: &Part| part.epoch == epoch && part.seqs.contains(&seq);
        if fetches.unmade.as_ref().is_some_and(is_next)
            && now - fetches.brought >= HOLD_TIME
            && self.asked.as_ref().is_none_or(|(part, id)| id.is_none() && !is_next(part))
            && grant.newest.epoch == epoch
            && lease.tokens(now) >= MAX_RECORD_LEN
            && let Some(name) = tail::name(seq, &grant)
        {
            let part = Part {
                epoch,
                seqs: seq..seq + 1,
                range: None,
                is_blocks: false,
                cost: MAX_RECORD_LEN,
            };
            self.asked = Some((part, Some(fetches.begin_aside(grant.server, name))));
            lease.requests += 1;
        }
    }

    /// Delivers what is genuine in the `response` to fetch `id`. Returns `false` if that is not its own.
    pub fn finish(
        &mut self,
        now: Instant,
        (id, response): &(u32, Response),
        receiver: &Receiver,
        (lease, fetches): (&mut Lease, &mut Fetches),
    ) -> bool {
        let Some((part, own)) = self.asked.as_mut().filter(|it| it.1 == Some(*id)) else {
            return false;
        };
        *own = None;
        lease.pay(now, response.body.len());
        let verified =
            part.body(response).and_then(|it| part.verify(it, receiver, &fetches.stream));
        verified.inspect(|it| fetches.deliver_whole(it, part.seqs.start));
        true
    }
}
