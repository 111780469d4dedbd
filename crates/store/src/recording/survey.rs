//! What a folder of saved input holds, by its numbers alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use crate::log::Finding;
use crate::log::input::{Content, InputFinding, SentAs, Session, replay_input, replay_reserves};
use anyhow::Result;
use swarmcast_proto::Epoch;

use super::lanes::Layout;

#[derive(Default)]
pub struct Survey {
    pub layout: Layout,
    /// The unbroken stretches of each session's bytes, with those of the reserves.
    sessions: BTreeMap<u64, Vec<Range<u64>>>,
    /// The sessions that were saved to their ends.
    ended: BTreeSet<u64>,
    /// Which inputs were saved after each start, by the number that the log's next segment then had.
    starts: BTreeMap<u64, BTreeSet<u8>>,
    /// The terms in which any of it was broadcast, each with the start that it came after.
    terms: BTreeMap<Epoch, (SentAs, u64)>,
    /// Some of it is segments of HLS.
    pub has_segments: bool,
    /// Some of it could not be saved, or is damaged.
    pub has_loss: bool,
}

impl Survey {
    pub fn of(path: &Path) -> Result<Self> {
        let (mut survey, mut start) = (Self::default(), 0);
        let mut visit = |finding| -> Result<()> {
            match finding {
                InputFinding::Intact(record) => {
                    let (session, end) = (record.session, record.end());
                    start = session.log_segment;
                    survey.layout.push(&record);
                    survey.has_segments |= record.label().is_some();
                    survey.starts.entry(start).or_default().insert(session.input);
                    survey.ended.extend((record.content == Content::End).then_some(session.id));
                    let stretches = survey.sessions.entry(session.id).or_default();
                    match stretches.last_mut().filter(|it| it.end == record.offset) {
                        Some(last) => last.end = end,
                        None => stretches.push(record.offset..end),
                    }
                }
                InputFinding::SentAs(sent) => _ = survey.terms.insert(sent.run, (sent, start)),
                InputFinding::Unsaved(_) | InputFinding::Other(Finding::Flawed { .. }) => {
                    survey.has_loss = true
                }
                InputFinding::Other(_) => {}
            }
            Ok(())
        };
        replay_input(path, &mut visit)?;
        replay_reserves(path, &mut visit)?;
        Ok(survey)
    }

    pub fn is_empty(&self) -> bool {
        self.sessions.values().flatten().all(Range::is_empty)
    }

    pub fn has(&self, input: u8) -> bool {
        !self.is_empty() && self.starts.values().any(|it| it.contains(&input))
    }

    /// Whether it has every byte of the `other`, which is then a copy.
    pub fn holds(&self, other: &Self) -> bool {
        other.sessions.iter().all(|(id, stretches)| {
            let own = self.sessions.get(id).map_or(&[][..], Vec::as_slice);
            stretches
                .iter()
                .all(|it| own.iter().any(|own| own.start <= it.start && it.end <= own.end))
        })
    }

    /// Whether a session has a gap or stops before its end, as when its origin died or the copy was behind.
    pub fn may_lack_some(&self) -> bool {
        self.has_loss
            || self
                .sessions
                .iter()
                .any(|(id, stretches)| stretches.len() > 1 || !self.ended.contains(id))
    }

    /// Whether any of its sessions is of one feed with another session of `all`.
    pub fn has_resends(&self, all: &[Self]) -> bool {
        let ids = || all.iter().flat_map(|it| it.sessions.keys().copied());
        let is_kin = |own, other| own != other && Session::feed_of(own) == Session::feed_of(other);
        self.sessions.keys().any(|&own| ids().any(|it| is_kin(own, it)))
    }

    pub fn terms(&self) -> impl Iterator<Item = SentAs> {
        self.terms.values().map(|it| it.0)
    }

    /// Whether only other inputs were saved beside this `term`. Ours may have been a file, which is in the log.
    pub fn lacks_in(&self, term: Epoch, input: u8) -> bool {
        let saved = self.terms.get(&term).and_then(|(_, start)| self.starts.get(start));
        !saved.map_or(self.has(input), |it| it.contains(&input))
    }
}
