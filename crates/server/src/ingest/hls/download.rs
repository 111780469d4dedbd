//! Downloads the media of one track's entries.

use std::thread;
use std::time::Duration;

use swarmcast_media::objects::{Object, Reading};
use swarmcast_media::ts::{PACKET_BYTES, SYNC};

use super::playlist::{Entry, Map};
use super::timing::{MAX_POLL_INTERVAL, POLLS_PER_ENTRY};
use super::upstream::{Answer, FetchError, Upstream};

/// An entry is given up after twice its duration, or this long if that is longer.
const MIN_MEDIA_TIMEOUT: Duration = Duration::from_secs(2);
/// Real initialisation sections have about 1 kB, or a few with DRM.
const MAX_INIT_BYTES: usize = 16 << 10;
/// This much of a segment is compared with its last part.
const ENDING_BYTES: usize = 1_024;

pub struct Downloader {
    upstream: Upstream,
    /// The last initialisation section, its id, and its bytes, which are empty until they can be had.
    init: Option<(Map, [u8; 8], Vec<u8>)>,
}

impl Downloader {
    pub fn new(upstream: Upstream) -> Self {
        Self { upstream, init: None }
    }

    /// The entry's own bytes, unless they are more than `limit`.
    pub fn bytes_of(&self, entry: &Entry, limit: usize) -> Result<Vec<u8>, FetchError> {
        let get =
            || self.upstream.media(&entry.url, entry.range.as_ref(), limit, timeout_of(entry));
        with_retry(get, entry.duration)
    }

    /// The same, but they are taken to be the `likely` ones if the server's have that length and that ending.
    pub fn bytes_if_not(
        &self,
        likely: Vec<u8>,
        entry: &Entry,
        limit: usize,
    ) -> Result<Vec<u8>, FetchError> {
        let (len, ending) =
            (likely.len() as u64, &likely[likely.len().saturating_sub(ENDING_BYTES)..]);
        let range = match &entry.range {
            Some(own) if own.end - own.start != len => return self.bytes_of(entry, limit),
            Some(own) => own.end - ending.len() as u64..own.end,
            // One byte more shows whether the file is longer.
            None => len - ending.len() as u64..len + 1,
        };
        match self.upstream.range_or_all(&entry.url, &range, limit, timeout_of(entry)) {
            Ok(Answer::Range(bytes)) if bytes == ending => Ok(likely),
            Ok(Answer::All(bytes)) if entry.range.is_none() => Ok(bytes),
            _ => self.bytes_of(entry, limit),
        }
    }

    /// Those `bytes` with their initialisation section.
    pub fn object_of(&mut self, name: String, entry: &Entry, bytes: Vec<u8>) -> Object {
        let digest = digest_of(&bytes);
        Object { name, digest, duration: entry.duration, bytes, init: self.init_of(entry, digest) }
    }

    /// Players fetch their own, so the entry is sent even if this cannot be had.
    /// A section's id is the `digest` of the first entry that has it, which is known in any case.
    fn init_of(&mut self, entry: &Entry, digest: [u8; 8]) -> Option<([u8; 8], Vec<u8>)> {
        let map @ (url, range) = entry.map.as_ref()?;
        self.init.take_if(|(last, ..)| entry.follows_break || last != map);
        let (_, id, bytes) = self.init.get_or_insert_with(|| (map.clone(), digest, Vec::new()));
        if bytes.is_empty() {
            let get =
                || self.upstream.media(url, range.as_ref(), MAX_INIT_BYTES, MIN_MEDIA_TIMEOUT);
            *bytes = with_retry(get, entry.duration).unwrap_or_default();
        }
        Some((*id, bytes.clone()))
    }
}

/// Whether a whole segment's `bytes` seem not to be all of it, as when a server answers too soon.
pub fn is_doubtful(entry: &Entry, bytes: &[u8], reading: Reading) -> bool {
    const AES_BLOCK_BYTES: usize = 16;
    match reading {
        _ if entry.is_encrypted => bytes.is_empty() || !bytes.len().is_multiple_of(AES_BLOCK_BYTES),
        _ if bytes.starts_with(&[SYNC]) && !bytes.len().is_multiple_of(PACKET_BYTES) => true,
        Reading::Timed(span) => span.is_shorter_than(entry.duration),
        Reading::Untimed => false,
        Reading::Unknown => true,
    }
}

fn timeout_of(entry: &Entry) -> Duration {
    (2 * entry.duration).max(MIN_MEDIA_TIMEOUT)
}

/// A cache may have the playlist a moment before the media, or have closed our connection.
fn with_retry(
    get: impl Fn() -> Result<Vec<u8>, FetchError>,
    duration: Duration,
) -> Result<Vec<u8>, FetchError> {
    get().or_else(|error| match error {
        FetchError::Status(_) | FetchError::Connection(_) => {
            thread::sleep(MAX_POLL_INTERVAL.min(duration / POLLS_PER_ENTRY));
            get()
        }
        other => Err(other),
    })
}

pub fn digest_of(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
