//! The segments and parts that the swarm has lately brought, whole or in part.

use std::ops::Range;

use swarmcast_media::objects::Piece;
use swarmcast_proto::{Instant, TimeDelta};

use crate::mirrors::{Mirror, host_of};

/// A player that is this far behind the swarm is not watching live.
const KEPT: TimeDelta = TimeDelta::secs(40);
const MAX_KEPT_BYTES: usize = 96 << 20;

/// One segment or part.
pub(crate) struct StoredObject {
    pub name: String,
    pub digest: [u8; 8],
    pub total: usize,
    /// Which of its bytes have come.
    pub held: Range<usize>,
    /// All `total` of them, or none once they have been taken for the player.
    pub bytes: Vec<u8>,
    pub began_at: Instant,
    pub grew_at: Instant,
}

impl StoredObject {
    /// Pieces come in order, so nothing more of it will.
    pub fn has_ended(&self) -> bool {
        self.held.end == self.total
    }

    /// The one range that would make it whole.
    pub fn missing(&self) -> Range<usize> {
        match self.held.start {
            0 => self.held.end..self.total,
            start if self.has_ended() => 0..start,
            _ => 0..self.total,
        }
    }

    fn add(&mut self, now: Instant, offset: usize, bytes: &[u8]) {
        if offset < self.held.start || offset > self.held.end {
            self.held = offset..offset;
        }
        (self.held.end, self.grew_at) = (self.held.end.max(offset + bytes.len()), now);
        if let Some(place) = self.bytes.get_mut(offset..offset + bytes.len()) {
            place.copy_from_slice(bytes);
        }
    }
}

#[derive(Default)]
pub(crate) struct Store {
    /// Oldest first. Each has another name.
    objects: Vec<StoredObject>,
    /// When a piece last came.
    pub heard_at: Option<Instant>,
    pub received_bytes: u64,
    /// Whether it has ever had two objects of one name.
    pub has_reused_name: bool,
    /// That of the origin's folder, once it has said. An origin of release 0.6 never does.
    pub root_hash: Option<[u8; 16]>,
}

impl Store {
    pub fn add(&mut self, now: Instant, piece: &Piece, mirrors: &[Mirror]) {
        let Ok(name) = str::from_utf8(piece.name) else { return };
        let name = match name.split_once(' ') {
            Some((origin, rest)) => [host_of(origin, mirrors), " ", rest].concat(),
            None => name.into(),
        };
        let Piece { digest, total, offset, bytes, .. } = *piece;
        let is_same =
            |it: &StoredObject| it.name == name && (it.digest, it.total) == (digest, total);
        let index = self.objects.iter().rposition(is_same).unwrap_or_else(|| {
            let before = self.objects.len();
            self.objects.retain(|it| it.name != name);
            self.has_reused_name |= self.objects.len() < before;
            self.forget_old(now, total);
            let (held, bytes) = (offset..offset, vec![0; total]);
            let (began_at, grew_at) = (now, now);
            self.objects.push(StoredObject { name, digest, total, held, bytes, began_at, grew_at });
            self.objects.len() - 1
        });
        self.objects[index].add(now, offset, bytes);
        self.heard_at = Some(now);
        self.received_bytes += bytes.len() as u64;
    }

    /// The object that has the first of these names.
    pub fn find(&self, names: &[String]) -> Option<&StoredObject> {
        self.position(names).map(|index| &self.objects[index])
    }

    /// The bytes of that object. It is still found, so that its track is known to be carried.
    pub fn take(&mut self, names: &[String]) -> Vec<u8> {
        let index = self.position(names).expect("it has been found");
        std::mem::take(&mut self.objects[index].bytes)
    }

    pub fn clear(&mut self) {
        (self.objects, self.heard_at) = (Vec::new(), None);
    }

    fn position(&self, names: &[String]) -> Option<usize> {
        names.iter().find_map(|name| self.objects.iter().rposition(|it| it.name == *name))
    }

    fn forget_old(&mut self, now: Instant, new_bytes: usize) {
        let mut with_newer =
            new_bytes + self.objects.iter().map(|it| it.bytes.len()).sum::<usize>();
        self.objects.retain(|it| {
            let is_kept = with_newer <= MAX_KEPT_BYTES && now - it.grew_at <= KEPT;
            with_newer -= it.bytes.len();
            is_kept
        });
    }
}
