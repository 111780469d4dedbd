//! All that has been read of one rendition of one epoch, in any order and of any term.

use std::collections::BTreeMap;

use swarmcast_proto::wire::HlsCut;
use swarmcast_proto::wire::hls_fields::HLS_CUT;
use swarmcast_proto::{Manifest, Stretch, TimeDelta};

use super::track::{Entry, Track};

/// A manifest that is dated further than this from the one before is believed only if it is signed.
const LONGEST_USUAL_STEP: TimeDelta = TimeDelta::secs(2);

/// What is not in a [`Track`], or is needed to make that again.
#[derive(Default)]
pub(super) struct Records {
    first_keyframe: Option<Manifest>,
    pub last_keyframe: Option<Manifest>,
    /// The last that was added.
    latest: Option<Entry>,
    /// Those of losing terms, second copies, and those that no keyframe comes before.
    pub aside: Vec<Entry>,
    /// With the entries that signed them, by number and term. They outlast damage to the video.
    pub cuts: BTreeMap<(u32, u32), (Entry, HlsCut)>,
}

impl Records {
    /// Whether `manifest` is just what would come next. To verify every one would take 50 times as long.
    pub fn expects(&self, manifest: &Manifest) -> bool {
        self.latest.is_some_and(|last| {
            manifest.id.seq.checked_sub(1) == Some(last.seq)
                && manifest.term().check() == last.term
                && (last.time..=last.time + LONGEST_USUAL_STEP).contains(&manifest.time)
                && !(manifest.last || manifest.extensions.has(HLS_CUT))
        })
    }

    /// Takes what `manifest` says. Its `entry` is the caller's to place.
    pub fn note(&mut self, manifest: &Manifest, entry: Entry) {
        self.latest = Some(entry);
        if manifest.keyframe && self.first_keyframe.as_ref().is_none_or(|it| entry.seq < it.id.seq)
        {
            self.first_keyframe = Some(manifest.clone());
        }
        if manifest.keyframe && self.last_keyframe.as_ref().is_none_or(|it| entry.seq > it.id.seq) {
            self.last_keyframe = Some(manifest.clone());
        }
        if let Some(cut) = manifest.extensions.value(HLS_CUT) {
            self.cuts.insert((entry.seq, entry.term), (entry, cut));
        }
    }

    /// Sorts all entries, those of the `old` track too, into the track along this `chain` and the rest.
    pub fn settle(&mut self, old: Option<Track>, chain: &[Stretch]) -> Option<Track> {
        let mut track = old.unwrap_or_default();
        let mut all = Vec::from_iter(track.entries.drain(..).chain(self.aside.drain(..)));
        all.sort_by_key(|it| it.seq);
        for entry in all {
            let is_next = track.entries.back().map_or(entry.is_keyframe, |it| it.seq < entry.seq);
            if is_next && is_in(chain, &entry) {
                track.entries.push_back(entry);
            } else {
                self.aside.push(entry);
            }
        }
        track.begin_as(self.first_keyframe.as_ref()?);
        Some(track).filter(|it| !it.entries.is_empty())
    }
}

/// Whether `entry` is in the `chain`. One is left out before each stretch that may not go on from it.
pub(super) fn is_in(chain: &[Stretch], entry: &Entry) -> bool {
    chain.iter().any(|it| it.term.check() == entry.term && it.seqs.contains(&entry.seq))
        && !chain.iter().any(|it| !it.is_linked && it.seqs.start.checked_sub(1) == Some(entry.seq))
}
