//! The storyline of logs that have been read whole, as for an export.

use std::collections::BTreeMap;

use swarmcast_proto::{Epoch, Manifest};

use super::runs::{Runs, Tracks};
use super::storyline::Storyline;
use super::track::{Entry, Group, Source, Track};

/// Verified manifests, from any folders and in any order.
#[derive(Default)]
pub struct Logs(BTreeMap<Epoch, LoggedTrack>);

#[derive(Default)]
struct LoggedTrack {
    first_keyframe: Option<Manifest>,
    entries: BTreeMap<u32, Entry>,
}

impl Logs {
    /// One that it has already changes nothing.
    pub fn add(&mut self, manifest: &Manifest) {
        let (track, seq) = (self.0.entry(manifest.id.epoch).or_default(), manifest.id.seq);
        track.entries.insert(seq, Entry::new(manifest, (Source::Log, 0, 0), manifest.len.into()));
        if manifest.keyframe && track.first_keyframe.as_ref().is_none_or(|it| seq < it.id.seq) {
            track.first_keyframe = Some(manifest.clone());
        }
    }

    /// The groups that a replay of this `rendition` would play.
    pub fn storyline(self, rendition: u8) -> Vec<Group> {
        let tracks = Tracks::from_iter(self.0.into_iter().filter_map(|(epoch, mut logged)| {
            let first = logged.first_keyframe?;
            let mut entries = logged.entries.split_off(&first.id.seq).into_values();
            let mut track = Track::begin(&first, entries.next()?)?;
            track.entries.extend(entries);
            Some(((epoch.run(), epoch.rendition), track))
        }));
        Storyline::new(&tracks, &Runs::of(&tracks), rendition, true).groups().copied().collect()
    }
}
