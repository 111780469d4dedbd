//! Mends a group of which one origin saved the beginning, and the other the rest. See journal 1879.
//!
//! A feed begins between keyframes if it is a copy of bytes that were already flowing. So the second
//! folder's first bytes are sought at the end of the first's, and what follows them is lent to that.
//! If another muxer made them, the same is done with their frames. See journal 2602.

use std::collections::BTreeSet;

use crate::log::input::{Content, InputFinding, Record};
use anyhow::Result;
use swarmcast_media::{Graft, graft};
use swarmcast_proto::{Instant, TimeDelta};

use super::folder::Folder;
use super::index::Group;
use super::slice::Take;
use super::splices::LEAST_VALUES;

/// The first group of each take that no other folder has, after the nearest end of another folder's take.
pub fn loose_ends(lists: &[Vec<Group>]) -> Vec<[&Group; 2]> {
    let takes = lists.iter().flat_map(|it| it.chunk_by(|one, next| one.id.take == next.id.take));
    let takes = takes.filter(|it| it[0].is_saved());
    let starts = takes.clone().map(|it| &it[0]).filter(|it| it.twins.is_empty());
    let joints = starts.filter_map(|start| {
        let ends = takes.clone().filter_map(<[Group]>::last).filter(|it| it.folder != start.folder);
        Some([ends.min_by_key(|it| (start.start - it.end).as_micros().abs())?, start])
    });
    joints.collect()
}

/// Tries each of the `joints`, which are [`loose_ends`]. Returns whether any was mended.
pub fn lend(folders: &mut [Folder], input: u8, joints: &[[&Group; 2]]) -> Result<bool> {
    let mut records = vec![[Vec::new(), Vec::new()]; joints.len()];
    for (nth, folder) in
        folders.iter().enumerate().filter(|it| it.1.has_input && !joints.is_empty())
    {
        folder.replay(input, |finding| {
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
    let mut has_lent = false;
    for ([end, _], [tail, head]) in joints.iter().zip(&records) {
        // Segments of HLS are saved whole, so there is nothing to mend.
        let is_hls = tail.iter().chain(head).any(|it| it.label().is_some());
        if !is_hls && let Some(sequel) = same_bytes(tail, head).or_else(|| same_frames(tail, head))
        {
            folders[end.folder].loans.amend(tail, sequel);
            has_lent = true;
        }
    }
    Ok(has_lent)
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
    let (last, first) = (tail.last()?, head.first()?);
    // An old disk has the start of a session, and the copy that came back has the rest.
    let from = if last.session.id == first.session.id && last.end() == first.offset {
        first.offset
    } else {
        let shared = (0..ours.len()).map(|at| &ours[at..]).find(|it| theirs.starts_with(it));
        let shared = shared.filter(|it| BTreeSet::from_iter(*it).len() >= LEAST_VALUES)?;
        first.offset + shared.len() as u64
    };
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
