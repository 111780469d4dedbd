//! Mends a group of which one origin saved the beginning, and the other the rest. See journal 1879.
//!
//! A feed begins between keyframes if it is a copy of bytes that were already flowing. So the second
//! folder's first bytes are sought at the end of the first's, and what follows them is lent to that.
//! If another muxer made them, the same is done with their frames. See journal 2602.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::slice;
use std::time::Duration;

use anyhow::Result;
use swarmcast_media::{Graft, graft};
use swarmcast_proto::{Instant, TimeDelta};
use swarmcast_server::log::CopiedRun;
use swarmcast_server::log::input::{Content, InputFinding, Record, replay_input};

use super::index::Group;
use super::lanes::Lane;
use super::slice::Take;

/// Bytes with fewer different values than this may be padding, which is alike everywhere.
const LEAST_VALUES: usize = 128;

/// A data folder, with what the other can add to it.
pub struct Folder {
    pub path: PathBuf,
    /// If it stands for this alone.
    pub copied: Option<CopiedRun>,
    /// If only these sessions are to be read.
    pub lane: Option<Lane>,
    /// What stands for the record that has this session and offset.
    amended: BTreeMap<(u64, u64), Vec<Record>>,
}

impl Folder {
    pub fn new(path: &Path, copied: Option<CopiedRun>) -> Self {
        Self { path: path.into(), copied, lane: None, amended: BTreeMap::new() }
    }

    pub fn of_lane(path: &Path, lane: Lane) -> Self {
        Self { lane: Some(lane), ..Self::new(path, None) }
    }

    /// Or else it stands for a copied run, or for a lane of reserves.
    pub fn is_whole(&self) -> bool {
        self.copied.is_none() && self.lane.is_none()
    }

    pub fn undo_loans(&mut self) {
        self.amended.clear();
    }

    /// What stands for this `record`, which is itself unless its session has been given a sequel.
    pub fn amended<'a>(&'a self, record: &'a Record) -> &'a [Record] {
        let amended = self.amended.get(&(record.session.id, record.offset));
        amended
            .filter(|_| !record.bytes().is_empty())
            .map_or(slice::from_ref(record), Vec::as_slice)
    }

    /// Changes the end of a session, of which `tail` has the last records.
    fn amend(&mut self, tail: &[Record], Graft { kept, reads }: Graft) {
        let (last, cut) = (&tail[tail.len() - 1], tail[0].offset + kept as u64);
        for record in tail.iter().filter(|it| it.end() >= cut) {
            let mut shorter = record.clone();
            if let Content::Bytes { bytes, .. } = &mut shorter.content {
                bytes.truncate(cut.saturating_sub(record.offset) as usize);
            }
            let rest = Some(shorter).filter(|it| !it.bytes().is_empty());
            self.amended.insert((last.session.id, record.offset), Vec::from_iter(rest));
        }
        let (sequel, mut offset) =
            (self.amended.entry((last.session.id, last.offset)).or_default(), cut);
        for (after, bytes) in reads {
            let time = last.time + Duration::from_micros(after.as_micros() as u64);
            let record = Record {
                session: last.session,
                offset,
                time,
                content: Content::Bytes { headers: None, bytes },
            };
            offset = record.end();
            sequel.push(record);
        }
    }
}

/// The first group of each take that no other folder has, after the nearest end of another folder's take.
pub fn loose_ends(lists: &[Vec<Group>]) -> Vec<[&Group; 2]> {
    let takes = lists.iter().flat_map(|it| it.chunk_by(|one, next| one.id.take == next.id.take));
    let takes = takes.filter(|it| it[0].is_saved());
    let starts = takes.clone().map(|it| &it[0]).filter(|it| it.twin.is_none());
    let joints = starts.filter_map(|start| {
        let ends = takes.clone().filter_map(<[Group]>::last).filter(|it| it.folder != start.folder);
        Some([ends.min_by_key(|it| (start.start - it.end).as_micros().abs())?, start])
    });
    joints.collect()
}

/// Tries each of the `joints`, which are [`loose_ends`]. Returns whether any was mended.
pub fn lend(folders: &mut [Folder], joints: &[[&Group; 2]]) -> Result<bool> {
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
                if is_of(end) && came <= last_came(end) {
                    if came < end.id.came && headers(&record).is_some() {
                        tail.clear();
                    }
                    gather(tail, &record, came <= end.id.came);
                } else if is_of(start) && came <= last_came(start) {
                    gather(head, &record, came <= start.id.came);
                }
            }
            Ok(())
        })?;
    }
    for ([end, _], [tail, head]) in joints.iter().zip(&records) {
        // Segments of HLS are saved whole, so there is nothing to mend.
        let is_hls = tail.iter().chain(head).any(|it| it.label().is_some());
        if !is_hls && let Some(sequel) = same_bytes(tail, head).or_else(|| same_frames(tail, head))
        {
            folders[end.folder].amend(tail, sequel);
        }
    }
    Ok(folders.iter().any(|it| !it.amended.is_empty()))
}

/// A time on its own folder's clock by which all of a group had come, with any stub after it.
fn last_came(group: &Group) -> Instant {
    group.id.came + (group.end - group.start) + TimeDelta::secs(1)
}

fn headers(record: &Record) -> Option<&[u8]> {
    if let Content::Bytes { headers, .. } = &record.content { headers.as_deref() } else { None }
}

/// Keeps `records` unbroken. If the `next` follows a gap, they begin again with it, provided it `is_early`.
fn gather(records: &mut Vec<Record>, next: &Record, is_early: bool) {
    let follows = records.last().is_none_or(|it| it.end() == next.offset);
    if !next.bytes().is_empty() && (follows || is_early) {
        records.retain(|_| follows);
        records.push(next.clone());
    }
}

fn bytes_of(records: &[Record]) -> Vec<u8> {
    records.iter().flat_map(Record::bytes).copied().collect()
}

/// What `head` has beyond the end of `tail`, if both are of one muxer.
fn same_bytes(tail: &[Record], head: &[Record]) -> Option<Graft> {
    let [ours, theirs] = [tail, head].map(bytes_of);
    let shared = (0..ours.len()).map(|at| &ours[at..]).find(|it| theirs.starts_with(it))?;
    if BTreeSet::from_iter(shared).len() < LEAST_VALUES {
        return None;
    }
    let from = head[0].offset + shared.len() as u64;
    let rest = &head[head.iter().position(|it| it.end() > from)?..];
    let reads = rest.iter().map(|record| {
        let after = TimeDelta::micros(record.time.saturating_sub(rest[0].time).as_micros() as i64);
        (after, record.bytes()[from.saturating_sub(record.offset) as usize..].into())
    });
    Some(Graft { kept: ours.len(), reads: reads.collect() })
}

/// The same, if both are of one encoder.
fn same_frames(tail: &[Record], head: &[Record]) -> Option<Graft> {
    let [own, others] = [tail.first()?, head.first()?].map(|it| headers(it).unwrap_or_default());
    let grafted = graft(&[own, &bytes_of(tail)].concat(), &[others, &bytes_of(head)].concat())?;
    Some(Graft { kept: grafted.kept.checked_sub(own.len())?, ..grafted })
}
