//! A low-latency segment's parts, joined. Most packagers' segments are just that, and need no download. See journal 6201.

use std::collections::BTreeMap;

use swarmcast_media::objects::{Object, Reading};

/// The bytes of this many segments wait for their turn. A saver that is further behind downloads them.
const KEPT_SEGMENTS: usize = 3;

/// By sequence number.
#[derive(Default)]
pub struct JoinedParts(BTreeMap<u64, Joined>);

struct Joined {
    hasher: blake3::Hasher,
    /// `None` once they have been taken, or if any part was refused or is not plainly media.
    bytes: Option<Vec<u8>>,
}

impl JoinedParts {
    /// Takes the next `part` of a segment, if that came.
    pub fn add(&mut self, sequence: u64, part: Option<&Object>) {
        let new = || Joined { hasher: blake3::Hasher::new(), bytes: Some(Vec::new()) };
        let joined = self.0.entry(sequence).or_insert_with(new);
        joined.hasher.update(part.map_or(&[][..], |it| &it.bytes));
        let sound = part.filter(|it| Reading::of(it.init_bytes(), &it.bytes).span().is_some());
        joined.bytes = joined.bytes.take().zip(sound).and_then(|(mut bytes, part)| {
            bytes.extend(&part.bytes);
            (bytes.len() <= Object::MAX_BYTES).then_some(bytes)
        });
        self.0.values_mut().rev().skip(KEPT_SEGMENTS).for_each(|it| it.bytes = None);
    }

    /// What the segment probably is. Only its first try gets this.
    pub fn take(&mut self, sequence: u64) -> Option<Vec<u8>> {
        self.0.get_mut(&sequence)?.bytes.take()
    }

    /// Whether the segment with this `digest` is just its parts.
    pub fn make_up(&self, sequence: u64, digest: u64) -> bool {
        let hash = self.0.get(&sequence).map(|it| it.hasher.finalize());
        hash.is_some_and(|it| it.as_bytes().starts_with(&digest.to_be_bytes()))
    }

    pub fn retain(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.0.retain(|&sequence, _| is_kept(sequence));
    }
}
