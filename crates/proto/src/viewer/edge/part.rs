//! The part of an object that one fetch is for: choosing it, and verifying what comes.

use std::ops::Range;

use crate::edge::Response;
use crate::edge::object::{MAX_RECORD_LEN, max_object_len, record_cost, record_len, records};
use crate::viewer::receive::Receiver;
use crate::wire::Grant;
use crate::{Epoch, Generation, GenerationId, Manifest, StreamKey};

#[derive(Clone)]
pub(super) struct Part {
    pub epoch: Epoch,
    pub seqs: Range<u32>,
    /// `None` is the whole object.
    pub range: Option<Range<usize>>,
    /// It is only the last blocks of one generation, to complete what the swarm has brought.
    pub is_blocks: bool,
    /// The most bytes that it can be.
    pub cost: usize,
}

impl Part {
    /// What to fetch to get generations `seqs`, which lie in one object. With `may_complete`, one
    /// generation that is partly here is completed with as many source blocks as it lacks.
    pub fn covering(
        (epoch, grant): (Epoch, &Grant),
        seqs: Range<u32>,
        may_complete: bool,
        receiver: &Receiver,
    ) -> Self {
        let span = grant.keys.span;
        let (object, cache) = (span.object_of(seqs.start), &receiver.cache);
        // Another term's manifests may have other lengths.
        let manifest = |seq| cache.manifest(seq).filter(|_| cache.term() == grant.term);
        let offset = |end: u32| -> Option<usize> {
            (object.start..end).map(|seq| Some(record_len(manifest(seq)?))).sum()
        };
        let cost = |seq| manifest(seq).map_or(MAX_RECORD_LEN, record_cost);

        let lacking = receiver.lacking(seqs.start).filter(|_| may_complete && seqs.len() == 1);
        if let Some(((layout, blocks), end)) = lacking.zip(offset(seqs.end)) {
            let range = Some(end - blocks * layout.shape.block_len()..end);
            return Self { epoch, seqs, range, is_blocks: true, cost: blocks * layout.block_len() };
        }
        let start = if offset(seqs.start).is_some() { seqs.start } else { object.start };
        let end = if offset(seqs.end).is_some() { seqs.end } else { object.end };
        let range = offset(start).unwrap_or(0)..offset(end).unwrap_or(max_object_len(span));
        let range = Some(range).filter(|_| (start..end) != object);
        let cost = (start..end).map(cost).sum();
        Self { epoch, seqs: start..end, range, is_blocks: false, cost }
    }

    /// The bytes that were asked for. A server may ignore the range, and send all.
    pub fn body<'a>(&self, response: &'a Response) -> Option<&'a [u8]> {
        match (response.status, &self.range) {
            (200, None) | (206, Some(_)) => Some(&response.body),
            (200, Some(range)) => {
                response.body.get(range.start..range.end.min(response.body.len()))
            }
            _ => None,
        }
    }

    /// The generations in `body`, if every one is the origin's and is the one asked for.
    pub fn verify(
        &self,
        body: &[u8],
        receiver: &Receiver,
        stream: &StreamKey,
    ) -> Option<Vec<Generation>> {
        if self.is_blocks {
            // Either the blocks or a parent's packets may be at fault, so a mismatch blames nobody.
            return Some(receiver.complete_with(self.seqs.start, body).into_iter().collect());
        }
        let is_genuine = |manifest: &Manifest| {
            receiver.cache.manifest(manifest.id.seq) == Some(manifest)
                || manifest.is_signed_by(stream)
        };
        let check = |(seq, (manifest, blocks)): (u32, (Manifest, &[u8]))| {
            (manifest.id == GenerationId { epoch: self.epoch, seq } && is_genuine(&manifest))
                .then(|| Generation::check(&manifest, blocks.to_vec()))?
        };
        let all: Vec<_> = self.seqs.clone().zip(records(body)).map(check).collect::<Option<_>>()?;
        (all.len() == self.seqs.len() || all.last()?.manifest().last).then_some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::fixtures::{EPOCH, MAX_DELAY, NEXT_EPOCH, at, generation, key};

    #[test]
    fn a_signed_generation_with_another_number_is_refused() {
        let receiver = Receiver::new(&Params::DEFAULT.repair, MAX_DELAY, at(0));
        let part = Part { epoch: EPOCH, seqs: 4..5, range: None, is_blocks: false, cost: 0 };
        let is_taken = |(epoch, seq)| {
            let body = generation(epoch, seq, 1_000).to_record();
            part.verify(&body, &receiver, &key().stream()).is_some()
        };
        assert_eq!([(EPOCH, 4), (EPOCH, 5), (NEXT_EPOCH, 4)].map(is_taken), [true, false, false]);
    }
}
