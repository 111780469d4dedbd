//! One step of a broadcast's ladder.

use crate::wire::SignedExtensions;
use crate::wire::manifest_fields::HEIGHTS;
use crate::{MAX_RENDITIONS, Manifest, Rate};

/// One encoding of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rendition {
    /// Its number, which says nothing of its rank.
    pub id: u8,
    /// Its mean rate.
    pub bitrate: Rate,
}

/// The shorter side of each rendition's picture, by id, or 0 where that is not known. The origin
/// signs them into its manifests, so that a player can name renditions that it has not played.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heights(pub [u16; MAX_RENDITIONS]);

impl Heights {
    /// Those that `manifest` carries.
    pub fn of(manifest: &Manifest) -> Self {
        let stated = manifest.extensions.value(HEIGHTS).unwrap_or_default();
        Self(std::array::from_fn(|id| stated.get(id).copied().unwrap_or(0)))
    }

    /// The fields to sign. A lone rendition needs no name, and so costs no bytes.
    pub fn to_extensions(self) -> SignedExtensions {
        let count = self.0.iter().rposition(|&height| height > 0).map_or(0, |last| last + 1);
        let mut extensions = SignedExtensions::default();
        if count > 1 {
            extensions.set(HEIGHTS, &self.0[..count].to_vec());
        }
        extensions
    }
}
