//! What another folder has added to the end of a session, so that its last group is whole.

use std::collections::BTreeMap;
use std::slice;
use std::time::Duration;

use crate::log::input::{Content, Record};
use swarmcast_media::Graft;

/// What stands for the record that has this session and offset.
#[derive(Default)]
pub struct Loans(BTreeMap<(u64, u64), Vec<Record>>);

impl Loans {
    /// What stands for this `record`, which is itself unless its session has been given a sequel.
    pub fn amended<'a>(&'a self, record: &'a Record) -> &'a [Record] {
        let amended = self.0.get(&(record.session.id, record.offset));
        amended
            .filter(|_| !record.bytes().is_empty())
            .map_or(slice::from_ref(record), Vec::as_slice)
    }

    /// Changes the end of a session, of which `tail` has the last records.
    pub fn amend(&mut self, tail: &[Record], Graft { kept, reads }: Graft) {
        let (last, cut) = (&tail[tail.len() - 1], tail[0].offset + kept as u64);
        for record in tail.iter().filter(|it| it.end() >= cut) {
            let mut shorter = record.clone();
            if let Content::Bytes { bytes, .. } = &mut shorter.content {
                bytes.truncate(cut.saturating_sub(record.offset) as usize);
            }
            let rest = Some(shorter).filter(|it| !it.bytes().is_empty());
            self.0.insert((last.session.id, record.offset), Vec::from_iter(rest));
        }
        let (sequel, mut offset) = (self.0.entry((last.session.id, last.offset)).or_default(), cut);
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
