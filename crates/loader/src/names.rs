//! What the origin calls a segment or a part. `docs/spec/hls.md` has the rule.

use std::ops::Range;

use sha2::{Digest, Sha256};

use crate::mirrors::{Mirror, host_of};

/// An HTTP address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub origin: String,
    pub path: String,
    /// With its `?`, if it has one.
    pub query: String,
}

pub(crate) fn hash_of(secret: &str) -> [u8; 16] {
    *Sha256::digest(secret).first_chunk().expect("it has 32 bytes")
}

/// A path from outside the root, or a query, may hold the origin's token, so it gives only a hash.
pub(crate) fn without_secrets(path: &str, query: &str) -> String {
    let hashed = |secret: &str| ["/", &hex::encode(hash_of(secret))].concat();
    match query.len() {
        2.. => hashed(&[path, query].concat()) + "?*",
        _ if path.starts_with('/') => hashed(path) + query,
        _ => [path, query].concat(),
    }
}

/// Whether the origin fetched it with a query that it keeps to itself, which may have chosen other video.
pub(crate) fn hides_query(name: &str) -> bool {
    name.split_once('?').is_some_and(|(_, after)| after.is_empty() || after.starts_with('#'))
}

impl Address {
    /// `url` is as the URL standard writes it. Every driver has a parser for that, and ours would double a page's download.
    pub fn parse(url: &str) -> Option<Self> {
        let scheme = ["http://", "https://"].into_iter().find(|it| url.starts_with(it))?;
        let rest = url[scheme.len()..].split('#').next()?;
        let (authority, rest) = rest.split_at(rest.find('/')?);
        let (path, query) = rest.split_at(rest.find('?').unwrap_or(rest.len()));
        let origin = [scheme, authority.rsplit('@').next()?].concat();
        Some(Self { origin, path: path.into(), query: query.into() })
    }

    /// The folder that it is in.
    pub fn folder(mut self) -> Self {
        self.path.truncate(self.path.rfind('/').map_or(0, |slash| slash + 1));
        Self { query: String::new(), ..self }
    }

    /// All the folders that it is in, the outermost first.
    pub fn folders(&self) -> impl Iterator<Item = Self> {
        let folder =
            |(slash, _)| Self { path: self.path[..=slash].into(), ..self.clone() }.folder();
        self.path.match_indices('/').map(folder)
    }

    /// Our root stands for the origin's, and says nothing of the same folder on another host.
    pub fn path_in(&self, root: &Self, mirrors: &[Mirror]) -> Option<&str> {
        let is_same_host = host_of(&root.origin, mirrors) == host_of(&self.origin, mirrors);
        self.path.strip_prefix(&root.path).filter(|_| is_same_host)
    }

    /// The names that it may have in the store, the more exact first.
    pub fn names(
        &self,
        range: Option<&Range<u64>>,
        root: Option<&Self>,
        mirrors: &[Mirror],
    ) -> Vec<String> {
        let path = root.and_then(|it| self.path_in(it, mirrors)).unwrap_or(&self.path);
        let range = range.map(|it| format!("#{}-{}", it.start, it.end)).unwrap_or_default();
        let own = Some(&*self.query).filter(|it| it.len() > 1);
        let name = |query| {
            [host_of(&self.origin, mirrors), " ", &without_secrets(path, query), &range].concat()
        };
        own.into_iter().chain(["", "?"]).map(name).collect()
    }

    /// Whether the query of the object with this `name` may not be ours. Having none is such a difference.
    pub fn may_be_other_video(&self, name: &str) -> bool {
        hides_query(name) || (!self.query.is_empty() && !name.contains('?'))
    }
}
