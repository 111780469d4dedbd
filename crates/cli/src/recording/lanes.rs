//! Sorts the sessions of encoders that were off air at once, whose records alternate. See journal 3770.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use swarmcast_server::log::input::{Content, InputFinding, Session, replay_input};

/// The ids of sessions that follow one another, and so can be read in one pass.
pub type Lane = BTreeSet<u64>;

/// Each session of that `input` takes the first lane that is free, so it keeps its lane as the folder grows.
pub fn lanes(data: &Path, input: u8) -> Result<Vec<Lane>> {
    // Each with its session that has not ended.
    let mut lanes = Vec::<(Lane, Option<Session>)>::new();
    replay_input(data, |finding| -> Result<()> {
        let InputFinding::Intact(record) = finding else { return Ok(()) };
        let session = record.session;
        if session.input != input {
            return Ok(());
        }
        let is_over = |open: Session| open.log_segment != session.log_segment;
        let own = lanes.iter().position(|(lane, _)| lane.contains(&session.id));
        let free = || lanes.iter().position(|(_, open)| open.is_none_or(is_over));
        let nth = own.or_else(free).unwrap_or(lanes.len());
        lanes.resize_with(lanes.len().max(nth + 1), Default::default);
        let (lane, open) = &mut lanes[nth];
        lane.insert(session.id);
        *open = (record.content != Content::End).then_some(session);
        Ok(())
    })?;
    Ok(lanes.into_iter().map(|(lane, _)| lane).collect())
}
