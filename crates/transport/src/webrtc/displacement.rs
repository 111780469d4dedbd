//! Which call gives up its place to a new one. See journal 564.

use std::net::SocketAddr;

use crate::Instant;
use crate::prefix::Principal;

/// Bounds the work of a choice. Only a server has more calls.
const MAX_COMPARED: usize = 128;

/// Whom an offer is said to be from, and who passed it on.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub peer: SocketAddr,
    pub via: SocketAddr,
}

/// The peer to hang up on, among these `calls`, each with when it was last heard from.
///
/// A go-between can invent peers, so the one that has brought most is found first, and then the
/// prefix that it has brought most from. A `newcomer` displaces a call only if that evens the
/// shares or its go-between has none, so that no flood has a browser build connections without end.
pub(super) fn choose(
    mut calls: Vec<(Caller, Instant)>,
    mut newcomer: Option<Caller>,
) -> Option<SocketAddr> {
    calls.truncate(MAX_COMPARED);
    for is_by_go_between in [true, false] {
        let end = |it: Caller| if is_by_go_between { it.via } else { it.peer };
        let parties: Vec<_> = calls.iter().map(|&(it, _)| Principal::of(end(it))).collect();
        let count = |party| parties.iter().filter(|&&it| it == party).count();
        let most = parties.iter().map(|&it| count(it)).max()?;
        let has_its_share = |had| had + 1 >= most && (had > 0 || !is_by_go_between);
        let own = newcomer.map(|it| Principal::of(end(it))).filter(|&it| has_its_share(count(it)));
        newcomer.take_if(|_| own.is_none());
        calls.retain(|&(it, _)| {
            let party = Principal::of(end(it));
            own.map_or_else(|| count(party) == most, |own| own == party)
        });
    }
    let oldest = calls.iter().min_by_key(|&&(_, heard)| heard)?;
    newcomer.is_none().then_some(oldest.0.peer)
}
