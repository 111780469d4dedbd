//! The storyline of logs that have been read whole, as for an export.

use swarmcast_proto::Manifest;

use super::index::Index;
use super::track::{Entry, Group, Source};

/// Verified manifests, from any folders and in any order.
#[derive(Default)]
pub struct Logs(Index);

impl Logs {
    /// One that it has already changes nothing.
    pub fn add(&mut self, manifest: &Manifest) {
        self.0.insert(manifest, Entry::new(manifest, (Source::Log, 0, 0), manifest.len.into()));
    }

    /// The groups that a replay of this `rendition` would play.
    pub fn storyline(mut self, rendition: u8) -> Vec<Group> {
        self.0.settle();
        self.0.end();
        self.0.storyline(rendition).groups().copied().collect()
    }
}
