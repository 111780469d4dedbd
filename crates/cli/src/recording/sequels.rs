//! Mends a group of which one origin saved the beginning, and the other the rest. See journal 1879.
//!
//! A feed begins between keyframes if it is a copy of bytes that were already flowing. So the second
//! folder's first bytes are sought at the end of the first's, and what follows them is lent to that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::log::CopiedRun;
use swarmcast_server::log::input::{Content, InputFinding, Record, replay_input};

use super::index::Group;
use super::slice::Take;

/// Bytes with fewer different values than this may be padding, which is alike everywhere.
const LEAST_VALUES: usize = 128;

/// A data folder, with what the other can add to it.
pub struct Folder {
    pub path: PathBuf,
    /// If it stands for this alone.
    pub copied: Option<CopiedRun>,
    /// By the session and the offset from which they go on.
    sequels: BTreeMap<(u64, u64), Vec<Record>>,
}

impl Folder {
    pub fn new(path: &Path, copied: Option<CopiedRun>) -> Self {
        Self { path: path.into(), copied, sequels: BTreeMap::new() }
    }

    /// What would have been saved after this `record`, if it is the last of its session.
    pub fn sequel_of(&self, record: &Record) -> &[Record] {
        let sequel = self.sequels.get(&(record.session.id, record.end()));
        sequel.filter(|_| !record.bytes().is_empty()).map_or(&[], Vec::as_slice)
    }
}

/// Tries each place where the `plan` goes on with the first keyframe that the other folder has.
/// `ends` are the last groups of all takes. Returns whether any was mended.
pub fn lend(folders: &mut [Folder], plan: &[Group], ends: &[Group]) -> Result<bool> {
    let joints = Vec::from_iter(plan.windows(2).filter_map(|pair| {
        let is_open =
            pair[0].folder != pair[1].folder && pair[1].is_first && pair[1].twin.is_none();
        Some([ends.iter().find(|it| is_open && it.id.take == pair[0].id.take)?, &pair[1]])
            .filter(|groups| groups.iter().all(|it| it.is_saved()))
    }));
    let mut records = vec![[Vec::new(), Vec::new()]; joints.len()];
    for (nth, folder) in folders.iter().enumerate().filter(|_| !joints.is_empty()) {
        replay_input(&folder.path, |finding| -> Result<()> {
            let InputFinding::Intact(record) = finding else { return Ok(()) };
            let came = Instant::ZERO + TimeDelta::micros(record.time.as_micros() as i64);
            let is_of = |it: &Group| {
                it.folder == nth
                    && matches!(it.id.take, Take::Saved { session, .. } if session == record.session.id)
            };
            for ([end, start], [tail, head]) in joints.iter().zip(&mut records) {
                if is_of(end) && (end.id.came..=last_came(end)).contains(&came) {
                    tail.push(record.clone());
                } else if is_of(start) && came <= last_came(start) {
                    head.extend(follows(head, &record).then(|| record.clone()));
                }
            }
            Ok(())
        })?;
    }
    for ([end, _], [tail, head]) in joints.iter().zip(&records) {
        let sequel = sequel(tail, head).map(|it| ((it[0].session.id, it[0].offset), it));
        folders[end.folder].sequels.extend(sequel);
    }
    Ok(folders.iter().any(|it| !it.sequels.is_empty()))
}

/// A time on its own folder's clock by which all of a group had come, with any stub after it.
fn last_came(group: &Group) -> Instant {
    group.id.came + (group.end - group.start) + TimeDelta::secs(1)
}

fn follows(records: &[Record], next: &Record) -> bool {
    records.last().is_none_or(|it| it.end() == next.offset)
}

/// What `head` has beyond the end of `tail`, as that one's origin would have saved it. It is not empty.
fn sequel(tail: &[Record], head: &[Record]) -> Option<Vec<Record>> {
    let [ours, theirs] =
        [tail, head].map(|it| Vec::from_iter(it.iter().flat_map(Record::bytes).copied()));
    let shared = (0..ours.len()).map(|at| &ours[at..]).find(|it| theirs.starts_with(it))?;
    if BTreeSet::from_iter(shared).len() < LEAST_VALUES {
        return None;
    }
    let (last, from) =
        (tail.iter().rfind(|it| !it.bytes().is_empty())?, head[0].offset + shared.len() as u64);
    let rest = &head[head.iter().position(|it| it.end() > from)?..];
    Some(Vec::from_iter(rest.iter().map(|record| {
        let bytes = record.bytes()[from.saturating_sub(record.offset) as usize..].into();
        Record {
            session: last.session,
            offset: last.end() + record.offset.saturating_sub(from),
            time: last.time + record.time.saturating_sub(rest[0].time),
            content: Content::Bytes { headers: None, bytes },
        }
    })))
}
