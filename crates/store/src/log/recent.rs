//! The end of the log, from which a restarted origin goes on.

use std::path::Path;

use swarmcast_proto::{Generation, StreamKey, TimeDelta};

use super::disk::{Disk, Folder};
use super::folders::segments_in;
use super::frame::{Piece, pieces};

/// No viewer plays what is older than the delay bound, and few encoders' keyframes are further apart.
const RECENT: TimeDelta = TimeDelta::secs(12);

/// The last few seconds of the newest epoch in the folder `data`, oldest first, back to any damage.
pub fn recent(data: &Path, stream: &StreamKey) -> Vec<Generation> {
    let (disk, mut found) = (Folder::new(&segments_in(data)), Vec::<Generation>::new());
    'segments: for (number, _) in disk.list().unwrap_or_default().into_iter().rev() {
        let Ok(segment) = disk.read(number) else { break };
        for piece in Vec::from_iter(pieces(&segment)).into_iter().rev() {
            let Piece::Record(record) = piece else { break 'segments };
            let Some(generation) = Generation::from_record(record, stream) else { break 'segments };
            let (manifest, newest) = (generation.manifest(), found.first().unwrap_or(&generation));
            if manifest.id.epoch.run() != newest.id().epoch.run()
                || newest.manifest().time - manifest.time > RECENT
            {
                break 'segments;
            }
            found.push(generation);
        }
    }
    found.reverse();
    found
}
