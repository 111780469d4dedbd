//! How the driver, which can read video, has its cuts for HLS signed.

use crate::Manifest;

/// Decides where HLS is cut. Only the origin that signs asks it, so each cut is decided once.
pub trait HlsCutter: Send {
    /// Takes a generation that is about to be signed, and may add an `HLS_CUT` to its `manifest`.
    /// That has no length, hash or signature yet.
    fn add_cut(&mut self, manifest: &mut Manifest, bytes: &[u8]);
}
