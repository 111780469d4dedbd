//! One step of a broadcast's ladder.

use crate::wire::SignedExtensions;
use crate::{MAX_RENDITIONS, Manifest, Rate};

/// One encoding of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    const TAG: u8 = 1;

    /// Those that `manifest` carries.
    pub fn of(manifest: &Manifest) -> Self {
        let (mut heights, field) = (Self::default(), manifest.extensions.get(Self::TAG));
        for (height, bytes) in heights.0.iter_mut().zip(field.unwrap_or_default().as_chunks().0) {
            *height = u16::from_be_bytes(*bytes);
        }
        heights
    }

    /// The fields to sign. A lone rendition needs no name, and so costs no bytes.
    pub fn to_extensions(self) -> SignedExtensions {
        let count = self.0.iter().rposition(|&height| height > 0).map_or(0, |last| last + 1);
        let field: Vec<_> = self.0[..count].iter().flat_map(|it| it.to_be_bytes()).collect();
        let extensions = SignedExtensions::default().with(Self::TAG, &field);
        extensions.filter(|_| count > 1).unwrap_or_default()
    }
}
