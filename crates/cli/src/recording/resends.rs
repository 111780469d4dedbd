//! Keeps one copy of what `swarmcast send` sent again to an origin that had restarted. See journal 4651.

use std::collections::BTreeMap;

use swarmcast_server::log::input::Session;

use super::index::Group;
use super::slice::Take;

/// One folder's `groups`, with only the first whole copy of each that one feed delivered twice.
pub fn without_resends(mut groups: Vec<Group>) -> Vec<Group> {
    let name = |group: &Group| match group.id.take {
        Take::Saved { session, .. } => {
            Some((Session::feed_of(session), group.due?.ticks(), group.picture))
        }
        _ => None,
    };
    let wholeness = |it: &Group| if it.is_closed { usize::MAX } else { it.bytes };
    let (mut best, mut spare) = (BTreeMap::new(), Vec::new());
    for nth in 0..groups.len() {
        let Some(name) = name(&groups[nth]) else { continue };
        let earlier = best.entry(name).or_insert(nth);
        // An encoder's own timestamps may repeat, as when it plays a loop.
        if groups[*earlier].is_of_session(&groups[nth]) {
            *earlier = nth;
            continue;
        }
        let twin = (groups[*earlier].id.take, 0);
        groups[nth].twins.push(twin);
        let is_better = wholeness(&groups[nth]) > wholeness(&groups[*earlier]);
        let worse = if is_better { std::mem::replace(earlier, nth) } else { nth };
        spare.push(groups[worse].id);
    }
    groups.retain(|it| !spare.contains(&it.id));
    groups
}
