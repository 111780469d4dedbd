//! The sealed datagrams in which trackers ask a ticket's keepers, and are answered.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::sighting::Sighting;
use crate::connection::{TAG_LEN, aead};
use crate::wire::{Ciphertext, TrackerMessage};
use crate::{Instant, Net, TimeDelta};

/// A note waits this long for others to share its datagram.
const BATCH_TIME: TimeDelta = TimeDelta::millis(4);
/// So many of the longest fit in a datagram.
const NOTES_PER_DATAGRAM: usize = 22;
/// The last key opens datagrams for this long after it is replaced, since not all hear of that at once.
const OVERLAP: TimeDelta = TimeDelta::secs(3);
/// A datagram that was sealed more seconds ago than this is a replay.
const MOST_AGE_S: u64 = 30;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Note {
    Ask(u64, Sighting),
    Answer { keeper: u32, id: u64, is_allowed: bool },
}

pub(super) struct KeeperLink {
    key: Option<[u8; 32]>,
    /// The key before that, and until when it is good.
    old_key: (Option<[u8; 32]>, Instant),
    /// That of the origin which a tracker does not follow, while that is heard. See journal 3720.
    pub other_key: Option<[u8; 32]>,
    /// By address, and by the key if that is not our own.
    outgoing: BTreeMap<(SocketAddr, Option<[u8; 32]>), Vec<Note>>,
    due: Instant,
}

impl KeeperLink {
    pub fn new() -> Self {
        let old_key = (None, Instant::LONG_AGO);
        Self { key: None, old_key, other_key: None, outgoing: BTreeMap::new(), due: Instant::NEVER }
    }

    pub fn set_key(&mut self, now: Instant, key: [u8; 32]) {
        if self.key != Some(key) {
            self.old_key = (self.key.replace(key), now + OVERLAP);
        }
    }

    pub fn send(&mut self, now: Instant, to: SocketAddr, note: &Note) {
        self.send_under(now, (to, None), note);
    }

    /// The same, under the key that [`Self::open`] has returned.
    pub fn send_under(&mut self, now: Instant, to: (SocketAddr, Option<[u8; 32]>), note: &Note) {
        self.outgoing.entry(to).or_default().push(*note);
        self.due = self.due.min(now + BATCH_TIME);
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// The nonce is a hash of the text, since those who share the key share no counter.
    pub fn flush(&mut self, now: Instant, unix_s: u64, net: &mut impl Net) {
        let Some(key) = self.key.filter(|_| now >= self.due) else { return };
        self.due = Instant::NEVER;
        for ((to, other_key), notes) in std::mem::take(&mut self.outgoing) {
            let key = other_key.unwrap_or(key);
            let nonce_key = blake3::derive_key("swarmcast keepers' nonces", &key);
            for notes in notes.chunks(NOTES_PER_DATAGRAM) {
                let mut bytes =
                    postcard::to_allocvec(&(unix_s, notes)).expect("its length is known");
                let hash = blake3::keyed_hash(&nonce_key, &bytes);
                let nonce = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
                let tag = aead::seal(&key, nonce, &[], &mut bytes);
                bytes.extend(tag);
                net.send_unconnected(
                    to,
                    &TrackerMessage::TicketUses(nonce, Ciphertext(bytes)).write(),
                );
            }
        }
    }

    /// Returns the notes, and their key if that is the other origin's.
    pub fn open(
        &self,
        (now, unix_s): (Instant, u64),
        nonce: [u8; 12],
        sealed: &[u8],
    ) -> Option<(Vec<Note>, Option<[u8; 32]>)> {
        let (sealed, &tag) = sealed.split_last_chunk::<TAG_LEN>()?;
        let old_key = self.old_key.0.filter(|_| now < self.old_key.1);
        let mut keys = self.key.into_iter().chain(old_key).chain(self.other_key);
        let (bytes, key) = keys.find_map(|key| {
            let mut bytes = sealed.to_vec();
            aead::open(&key, nonce, &[], &mut bytes, tag).then_some((bytes, key))
        })?;
        let (sealed_s, notes): (u64, _) = postcard::from_bytes(&bytes).ok()?;
        let other_key = self.other_key.filter(|&it| it == key);
        (sealed_s.abs_diff(unix_s) <= MOST_AGE_S).then_some((notes, other_key))
    }
}
