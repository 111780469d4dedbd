//! The proxy's own paths. Each holds the CDN's address under a MAC, so it fetches only what a playlist has named, and needs no table.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use url::Url;

use crate::player::request::PROXIED;

const ENTRY_NAME: &str = "stream.m3u8";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its addresses must be changed.
    Playlist,
    /// A segment, a key or anything else that passes as it is.
    File,
}

pub struct Links {
    key: [u8; 32],
}

impl Links {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key }
    }

    /// The path of the playlist that the proxy was given.
    pub fn entry(&self) -> String {
        format!("{PROXIED}{}/{ENTRY_NAME}", BASE64.encode(self.mac(&[]).as_bytes()))
    }

    /// `path` is what follows [`PROXIED`].
    pub fn is_entry(&self, path: &str) -> bool {
        path.split_once('/').is_some_and(|(mac, name)| name == ENTRY_NAME && self.is_mac(mac, &[]))
    }

    /// It ends with the file's own name, from which some players tell its format.
    pub fn path_of(&self, kind: Kind, url: &Url) -> String {
        let content = [&[kind as u8], url.as_str().as_bytes()].concat();
        let name = url.path().rsplit('/').next().unwrap_or_default();
        format!(
            "{PROXIED}{}/{}/{name}",
            BASE64.encode(self.mac(&content).as_bytes()),
            BASE64.encode(&content)
        )
    }

    /// What a `path` stands for, if we made it.
    pub fn open(&self, path: &str) -> Option<(Kind, Url)> {
        let mut parts = path.split('/');
        let (mac, content) = (parts.next()?, BASE64.decode(parts.next()?).ok()?);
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
