//! The generations that some data folders hold, by number and whatever the order of their files.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use swarmcast_proto::{Epoch, Generation, GenerationId, Lineage, Manifest, StreamKey, Stretch};

use super::disk::{Disk, Folder};
use super::frame::HEADER_BYTES;
use super::replay::runs_in;
use super::walk::{Step, walk};
use super::{Finding, Flaw, LogError, generation_folders};

/// A verified generation, and where its bytes are.
#[derive(Clone)]
pub struct Held {
    /// Its signature has been checked.
    pub manifest: Manifest,
    /// The segment's file.
    pub file: Arc<Path>,
    /// The segment's number.
    pub segment: u64,
    blocks: Range<usize>,
}

/// Each generation once, by its place in the stream and its term.
#[derive(Default)]
pub struct Generations {
    held: BTreeMap<(GenerationId, Epoch), Held>,
    lineage: Lineage,
}

/// The runs that segments begin in, whichever origin signed them.
pub fn runs_held(data: &Path, stream: &StreamKey) -> Vec<Epoch> {
    let all =
        generation_folders(data).into_iter().flat_map(|it| runs_in(&Folder::new(&it), stream));
    all.filter_map(|(_, run)| run).collect()
}

impl Generations {
    /// Takes in these `segments` of one of the [`generation_folders`]. Returns all else that it finds there.
    pub fn add(
        &mut self,
        path: &Path,
        stream: &StreamKey,
        segments: Range<u64>,
    ) -> Result<Vec<Finding>, LogError> {
        let (folder, mut found) = (Folder::new(path), Vec::new());
        let (data, is_rewind) = (path.parent().unwrap_or(path), path.ends_with("rewind"));
        if !folder.path().try_exists().unwrap_or(true) && folder.ends().is_none() {
            return Ok(found);
        }
        let mut file = None::<(u64, Arc<Path>)>;
        walk(data, &folder, segments, |step| -> Result<(), LogError> {
            let (record, place) = match step {
                Step::Record(record, place) => (record, place),
                // The oldest copies for `--rewind` were deleted with no note.
                Step::Found(Finding::Flawed { flaw: Flaw::MissingSegments(_), .. })
                    if is_rewind && file.is_none() =>
                {
                    return Ok(());
                }
                Step::Found(finding) => {
                    let is_flaw = matches!(finding, Finding::Flawed { .. });
                    found.extend((is_flaw || !is_rewind).then_some(finding));
                    return Ok(());
                }
            };
            file.take_if(|it| it.0 != place.segment);
            let (segment, file) = file
                .get_or_insert_with(|| (place.segment, folder.path_of(place.segment).into()))
                .clone();
            match Generation::from_record(record, stream) {
                Some(generation) => {
                    let manifest = generation.manifest().clone();
                    let end = place.offset + HEADER_BYTES + record.len();
                    let blocks = end - generation.blocks().map_or(0, |it| it.1.len())..end;
                    self.lineage.add(&manifest);
                    let key = (manifest.id, manifest.term());
                    self.held.entry(key).or_insert(Held { manifest, file, segment, blocks });
                }
                None => found.push(place.flawed(Flaw::Unsigned)),
            }
            Ok(())
        })?;
        Ok(found)
    }

    /// In the order of their places in the stream.
    pub fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.held.values().map(|it| &it.manifest)
    }

    /// The broadcast in one `rendition`, epoch by epoch.
    pub fn chain(&self, rendition: u8) -> Vec<Vec<Held>> {
        let chain = self.lineage.chain(rendition);
        let epochs = chain.chunk_by(|one, next| one.epoch == next.epoch);
        epochs.map(|it| it.iter().flat_map(|it| self.within(it)).cloned().collect()).collect()
    }

    /// Each losing branch of one `rendition`. It comes with what leads up to it from a keyframe, since a
    /// term may begin between two.
    pub fn losers(&self, rendition: u8) -> impl Iterator<Item = (Stretch, Vec<Held>)> {
        self.lineage.losers(rendition).into_iter().map(|stretch| {
            let mut own = self.within(&stretch);
            let before =
                |next: &&Held| self.before(&next.manifest).filter(|_| !next.manifest.keyframe);
            let mut all = Vec::from_iter(std::iter::successors(own.next(), before).cloned());
            all.reverse();
            all.extend(own.cloned());
            (stretch, all)
        })
    }

    fn within(&self, stretch: &Stretch) -> impl Iterator<Item = &Held> + use<'_> {
        let Stretch { epoch, term, seqs, .. } = stretch.clone();
        let [start, end] = [seqs.start, seqs.end].map(|seq| (GenerationId { epoch, seq }, term));
        self.held.range(start..end).filter(move |(key, _)| key.1 == term).map(|(_, it)| it)
    }

    fn before(&self, next: &Manifest) -> Option<&Held> {
        let id = GenerationId { seq: next.id.seq.checked_sub(1)?, ..next.id };
        let rivals = self.held.range((id, Epoch::default())..(next.id, Epoch::default()));
        rivals.map(|(_, it)| it).find(|it| next.follows(&it.manifest))
    }
}

impl Held {
    /// `None` if it has been deleted or damaged since it was found.
    pub fn read(&self) -> Option<Generation> {
        let mut blocks = vec![0; self.blocks.len()];
        File::open(&self.file).ok()?.read_exact_at(&mut blocks, self.blocks.start as u64).ok()?;
        Generation::check(&self.manifest, blocks)
    }
}
