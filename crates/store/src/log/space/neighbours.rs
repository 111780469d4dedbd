//! The other streams of a server. One that is not on air has nobody else to trim its log.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use swarmcast_proto::StreamUrl;

use super::recording::{Recording, Sweep};
use crate::log::folders::HELD;
use crate::log::segments_in;

/// After a search that has freed too little, so many calls are passed over: about 10 s.
const RESTING_CALLS: u32 = 20;

#[derive(Default)]
pub struct Neighbours {
    recordings: BTreeMap<PathBuf, Recording>,
    resting_calls: u32,
}

impl Neighbours {
    /// Deletes about `wanted` bytes of covered log from the folders beside `own`, oldest first.
    pub fn trim(&mut self, own: &Path, wanted: u64, sweep: &mut Sweep) {
        self.resting_calls = self.resting_calls.saturating_sub(1);
        if wanted == 0 || sweep.is_pending || self.resting_calls > 0 {
            return;
        }
        self.list(own);
        let goal = sweep.trimmed_bytes + wanted;
        let mut recordings = Vec::from_iter(&mut self.recordings);
        recordings.retain(|(_, recording)| recording.covered_bytes() > 0);
        recordings.sort_by_cached_key(|(_, recording)| recording.first_run());
        for (_, recording) in
            recordings.into_iter().filter(|(folder, _)| !HELD.lock().contains(*folder))
        {
            // One folder's fault must not keep the others from being trimmed.
            let _ = recording.trim(goal - sweep.trimmed_bytes, sweep);
            if sweep.is_pending || sweep.trimmed_bytes >= goal {
                return;
            }
        }
        self.resting_calls = RESTING_CALLS;
    }

    fn list(&mut self, own: &Path) {
        let stream_of = |folder: &Path| {
            let link = fs::read_to_string(folder.join("link")).ok()?;
            Some(link.trim().parse::<StreamUrl>().ok()?.stream)
        };
        let disk_of = |folder: &Path| segments_in(folder).metadata().ok().map(|it| it.dev());
        let entries = own.parent().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten();
        let folders = entries.flatten().map(|it| it.path());
        let all = BTreeMap::from_iter(folders.filter_map(|it| Some((it.clone(), stream_of(&it)?))));
        let is_alone =
            |stream| all.iter().filter(|it| it.1 == stream && !it.0.is_symlink()).count() == 1;
        // An alias, an operator's copy and a folder on another disk are not ours to trim.
        let is_ours = |folder: &Path, stream| {
            folder != own
                && !folder.is_symlink()
                && disk_of(folder) == disk_of(own)
                && is_alone(stream)
        };
        let ours =
            BTreeMap::from_iter(all.iter().filter(|&(folder, stream)| is_ours(folder, stream)));
        self.recordings.retain(|folder, recording| ours.get(folder) == Some(&&recording.stream));
        for (folder, &stream) in ours {
            self.recordings.entry(folder.clone()).or_insert_with(|| Recording::new(folder, stream));
        }
    }
}
