//! Lets HLS players in to a replay, when no origin runs to hold leases for them. See journal 1424.

use std::sync::atomic::Ordering::Relaxed;

use swarmcast_proto::edge::Server;
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{GenerationId, PlayerGrant, PlayerRefusal, PlayerRequest, TimeDelta};

use super::holds::Holder;
use super::mirror::Mirror;
use super::{Refusal, Rewind};
use crate::clock;

/// A player fetches a finished playlist only once, so nothing says when it leaves. It is taken to
/// watch the whole replay, or this much of it.
const LONGEST_VISIT: TimeDelta = TimeDelta::secs(900);
/// What MPEG-TS and HTTP add.
const OVERHEAD: f64 = 1.2;
const ANSWER_LIFE: TimeDelta = TimeDelta::secs(10);
const SEGMENT_TIME: TimeDelta = TimeDelta::secs(2);

impl Rewind {
    /// The log must have been indexed.
    pub(crate) fn admit_player(
        &self,
        request: &PlayerRequest,
    ) -> Result<PlayerGrant, PlayerRefusal> {
        let ticket = self.check_players_ticket(request).map_err(PlayerRefusal::Ticket)?;
        self.0.mirror.iter().for_each(Mirror::keep_running);
        let index = self.0.archive.index();
        let span = index.span().ok_or(PlayerRefusal::OffAir)?;
        let mut ladder =
            Vec::from_iter(index.renditions().map(|(id, rate, _)| (rate.scaled(OVERHEAD), id)));
        drop(index);
        ladder.sort_unstable_by(|a, b| b.cmp(a));

        let server = if self.0.budget.has_edge() { request.server } else { Server::Origin };
        let is_direct = server == Server::Origin;
        let holder =
            Holder { stream: self.0.key.stream().0, address: request.address, ticket, is_direct };
        let (visit, mut too_dear) = ((span.end - span.start).min(LONGEST_VISIT), 0);
        for (rate, rendition) in ladder {
            if let Some(added) = self.0.budget.hold(clock::now(), holder, rate, visit) {
                let share = if is_direct { 0.0 } else { added.ratio(rate) };
                self.0.edge_bytes.fetch_add(rate.scaled(share / OVERHEAD).bytes_in(visit), Relaxed);
                let requests = share * visit.as_secs_f64() / SEGMENT_TIME.as_secs_f64();
                self.0.edge_requests.fetch_add(requests as u64, Relaxed);
                return Ok(PlayerGrant { rendition, too_dear, lasts: ANSWER_LIFE });
            }
            if request.rendition == Some(rendition) {
                break;
            }
            too_dear |= 1 << rendition;
        }
        self.0.refusals.fetch_add(1, Relaxed);
        Err(PlayerRefusal::Full(server))
    }

    /// Returns the ticket's hash, or zeros on a free stream.
    fn check_players_ticket(&self, request: &PlayerRequest) -> Result<[u8; 32], Denial> {
        let policy = self.0.tickets.lock().clone();
        if !policy.required {
            return Ok([0; 32]);
        }
        let ticket = request.ticket.as_ref().ok_or(Denial::Missing)?;
        let own = [&[self.0.key.stream()], &policy.groups[..]].concat();
        ticket.check_any(&own, &policy.issuers, clock::calendar_s())?;
        let hash = blake3::hash(ticket.as_str().as_bytes()).into();
        self.0.ticket_uses.lock().note(clock::now(), hash, request.address).map(|()| hash)
    }

    /// How long a segment of so many generations must wait for its turn.
    pub(crate) fn pace_segment(
        &self,
        first: GenerationId,
        count: u32,
    ) -> Result<TimeDelta, Refusal> {
        let entries = self.0.archive.index().entries(first, count).ok_or(Refusal::NotHere)?;
        let bytes = entries.iter().map(|it| u64::from(it.len)).sum();
        let wait = self.0.budget.pace(clock::now(), bytes).ok_or(Refusal::Busy)?;
        self.0.sent_bytes.fetch_add(bytes, Relaxed);
        Ok(wait)
    }
}
