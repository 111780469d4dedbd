//! What an object of old video is called.

use std::fmt;

use swarmcast_proto::edge::object_key_prefix;
use swarmcast_proto::{Epoch, GenerationId, SigningKey};

/// Names change this often, and the last ones still work, so a list of them that leaks is soon useless.
/// Each change makes a cache fetch everything again.
pub const KEY_PERIOD_S: u64 = 6 * 3_600;

/// So many generations in a row. Both origins cut alike, and what a name stands for never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OldObject {
    pub first: GenerationId,
    pub count: u32,
    /// Stands for the term of the last, and so for the branch that all are on. An epoch's first has 0.
    term: u32,
}

impl OldObject {
    /// The last is of this `term`.
    pub fn new(first: GenerationId, count: u32, term: Epoch) -> Self {
        Self { first, count, term: term.check() ^ first.epoch.check() }
    }
}

impl fmt::Display for OldObject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/rewind/{}-{}", spell(self.first), self.count)
    }
}

/// `COUNT-NONCE/RENDITION/SEQ`.
pub fn spell(GenerationId { epoch, seq }: GenerationId) -> String {
    format!("{}-{:016x}/{}/{seq}", epoch.count, epoch.nonce, epoch.rendition)
}

/// The reverse.
pub fn parse_id(text: &str) -> Option<GenerationId> {
    let mut parts = text.split(['-', '/']);
    let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
    let epoch = Epoch { count: next(10)?, nonce: next(16)?, rendition: next(10)?.try_into().ok()? };
    Some(GenerationId { epoch, seq: next(10)?.try_into().ok()? }).filter(|&id| spell(id) == text)
}

/// Makes paths that nobody can guess, so a cache keeps strangers out without knowing anything.
pub struct Namer {
    secret: [u8; 32],
    prefix: u32,
}

impl Namer {
    pub fn new(key: &SigningKey, server_key: &SigningKey) -> Self {
        let secret = blake3::derive_key("swarmcast old object keys", &key.sign(b"object keys"));
        Self { secret, prefix: object_key_prefix(server_key) }
    }

    pub fn path(&self, object: OldObject, unix_s: u64) -> String {
        let key = self.key(object, unix_s) ^ u64::from(object.term);
        format!("{object}-{:08x}{key:016x}.bin", self.prefix)
    }

    fn key(&self, object: OldObject, unix_s: u64) -> u64 {
        let named = format!("{object} {}", unix_s / KEY_PERIOD_S);
        let hash = blake3::keyed_hash(&self.secret, named.as_bytes());
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// The object at `path`, if that is one of ours and still good. Half of the key is checked only by
    /// finding that the log has the object's term.
    pub fn object_at(&self, path: &str, unix_s: u64) -> Option<OldObject> {
        let (named, key) = path.strip_prefix("/rewind/")?.rsplit_once('-')?;
        let (first, count) = named.rsplit_once('-')?;
        let key = u64::from_str_radix(key.get(8..24)?, 16).ok()?;
        let of_any_term =
            OldObject { first: parse_id(first)?, count: count.parse().ok()?, term: 0 };
        // The other origin's clock may be ahead. Hashes compare in constant time.
        let times = [unix_s, unix_s.saturating_sub(KEY_PERIOD_S), unix_s + KEY_PERIOD_S];
        let hash = |text: &str| blake3::hash(text.as_bytes());
        times.into_iter().find_map(|time| {
            let object =
                OldObject { term: (key ^ self.key(of_any_term, time)) as u32, ..of_any_term };
            (hash(&self.path(object, time)) == hash(path)).then_some(object)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{generations, key};

    #[test]
    fn a_path_works_only_as_it_was_given_and_not_for_ever() {
        let (namer, now) = (Namer::new(&key(), &key()), 1_800_000_000);
        let object = OldObject { first: generations("K")[0].id(), count: 4, term: 7 };
        let path = namer.path(object, now);
        assert_eq!(namer.object_at(&path, now + KEY_PERIOD_S), Some(object));
        assert_eq!(namer.object_at(&path, now + 2 * KEY_PERIOD_S), None);
        for other in ["/0-5-", "/4-4-", "/00-4-", "/0-04-"] {
            assert_eq!(namer.object_at(&path.replace("/0-4-", other), now), None);
        }
        let of_other_stream = Namer::new(&SigningKey::from_bytes(&[9; 32]), &key());
        assert_eq!(of_other_stream.object_at(&path, now), None);
    }
}
