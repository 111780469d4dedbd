//! The proxy's own addresses. Each holds the CDN's under a MAC, so it fetches only what a playlist has named. See journal 7411.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};
use url::Url;

use crate::player::request::PROXIED;

const ENTRY_NAME: &str = "stream.m3u8";
const PARAMETER: &str = "to=";
const MAC_CHARACTERS: usize = 43;
/// Ours is a third longer than the address that it carries, and ffmpeg takes 4,096 bytes. Longer ones are kept in a table.
const MAX_CARRIED_BYTES: usize = 1_500;
/// A player may still ask for what an earlier load of its playlist had.
const GRACE: TimeDelta = TimeDelta::secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its addresses must be changed.
    Playlist,
    /// A segment, a key or anything else that passes as it is.
    File,
}

/// An address that is too long to carry.
struct Long {
    content: Vec<u8>,
    /// The playlist that has it, unless it is to be kept for ever.
    namer: Option<Url>,
    named_at: Instant,
}

pub struct Links {
    key: [u8; 32],
    /// By their MACs.
    long: Mutex<BTreeMap<[u8; 32], Long>>,
}

impl Links {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, long: Mutex::default() }
    }

    /// The path of the playlist that the proxy was given.
    pub fn entry(&self) -> String {
        format!("{PROXIED}{}/{ENTRY_NAME}", BASE64.encode(self.mac(&[]).as_bytes()))
    }

    /// `path` is what follows [`PROXIED`].
    pub fn is_entry(&self, path: &str) -> bool {
        path.split_once('/').is_some_and(|(mac, name)| name == ENTRY_NAME && self.is_mac(mac, &[]))
    }

    /// The path is only the file's own name, from which some players tell its format. hls.js stops if a
    /// segment's path changes between two loads of its playlist, as a token or a host may. So the rest is the query.
    ///
    /// A long address works for as long as the playlist at `namer` has it, or with none for ever.
    pub fn target_of(&self, now: Instant, kind: Kind, url: &Url, namer: Option<&Url>) -> String {
        let mut content = [&[kind as u8], url.as_str().as_bytes()].concat();
        let mac = self.mac(&content);
        if content.len() > MAX_CARRIED_BYTES {
            let (content, namer) = (std::mem::take(&mut content), namer.cloned());
            let mut long = self.long.lock();
            let entry = long.entry(*mac.as_bytes());
            let entry = entry.or_insert(Long { content, namer: namer.clone(), named_at: now });
            (entry.named_at, entry.namer) = (now, entry.namer.take().and(namer));
        }
        let name = url.path().rsplit('/').next().unwrap_or_default();
        let [mac, content] = [mac.as_bytes(), &content[..]].map(|it| BASE64.encode(it));
        format!("{PROXIED}{name}?{PARAMETER}{mac}_{content}")
    }

    /// Forgets the long addresses that the playlist at `namer`, which has just been loaded, no longer has.
    pub fn forget_dropped(&self, now: Instant, namer: &Url) {
        let is_dropped = |it: &Long| it.namer.as_ref() == Some(namer) && now - it.named_at > GRACE;
        self.long.lock().retain(|_, it| !is_dropped(it));
    }

    /// What a `query` stands for, if we made it. A player may have added to it.
    pub fn open(&self, query: &str) -> Option<(Kind, Url)> {
        let ours = query.split('&').find_map(|it| it.strip_prefix(PARAMETER))?;
        let (mac, carried) = ours.split_at_checked(MAC_CHARACTERS)?;
        let content = match carried.strip_prefix('_')? {
            "" => self.long.lock().get(&BASE64.decode(mac).ok()?[..])?.content.clone(),
            carried => BASE64.decode(carried).ok()?,
        };
        let (&kind, url) = content.split_first().filter(|_| self.is_mac(mac, &content))?;
        let kind = if kind == Kind::Playlist as u8 { Kind::Playlist } else { Kind::File };
        Some((kind, str::from_utf8(url).ok()?.parse().ok()?))
    }

    fn mac(&self, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.key, content)
    }

    /// Hashes are compared in constant time.
    fn is_mac(&self, shown: &str, content: &[u8]) -> bool {
        BASE64.decode(shown).is_ok_and(|shown| self.mac(content) == shown[..])
    }
}
