//! Sorts the sessions of encoders that were off air at once, whose records alternate. See journal 3770.

use std::collections::BTreeSet;
use std::path::Path;

use crate::log::Finding;
use crate::log::input::{Content, InputFinding, Session, replay_input, replay_reserves};
use anyhow::Result;

/// The ids of sessions that follow one another, and so can be read in one pass.
pub type Lane = BTreeSet<u64>;

/// Shows `visit` the records of the reserves of that `input`, which has 128 added, and any damage in
/// their own folder. Release 0.6 saved them among the input.
pub fn replay_off_air(
    data: &Path,
    input: u8,
    mut visit: impl FnMut(InputFinding) -> Result<()>,
) -> Result<()> {
    let is_wanted =
        |it: &InputFinding| matches!(it, InputFinding::Intact(it) if it.session.input == input);
    replay_input(data, |it| if is_wanted(&it) { visit(it) } else { Ok(()) })?;
    replay_reserves(data, |it| {
        let is_damage = matches!(it, InputFinding::Other(Finding::Flawed { .. }));
        if is_wanted(&it) || is_damage { visit(it) } else { Ok(()) }
    })
}

/// Each session of that `input` takes the first lane that is free, so it keeps its lane as the folder grows.
pub fn lanes(data: &Path, input: u8) -> Result<Vec<Lane>> {
    // Each with its session that has not ended.
    let mut lanes = Vec::<(Lane, Option<Session>)>::new();
    replay_off_air(data, input, |finding| {
        let InputFinding::Intact(record) = finding else { return Ok(()) };
        let session = record.session;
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
