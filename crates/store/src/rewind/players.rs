//! Lets HLS players in to a replay, when no origin runs to hold leases for them. See journal 1910.

use std::sync::atomic::Ordering::Relaxed;

use swarmcast_proto::edge::Server;
use swarmcast_proto::wire::Denial;
use swarmcast_proto::{
    GenerationId, PlayerGrant, PlayerRefusal, PlayerRequest, PlayerStage, TicketUse, TimeDelta,
};

use super::holds::Holder;
use super::partner::Partner;
use super::tickets::Question;
use super::{Refusal, Rewind};
use crate::clock;

/// A player keeps its place for this long after it last asked.
const SILENCE: TimeDelta = TimeDelta::secs(30);
/// What MPEG-TS and HTTP add.
const OVERHEAD: f64 = 1.2;

impl Rewind {
    /// The log must have been indexed.
    pub fn admit_player(&self, request: &PlayerRequest) -> Result<PlayerGrant, PlayerRefusal> {
        let ticket = self.check_players_ticket(request).map_err(PlayerRefusal::Ticket)?;
        self.0.partner.iter().for_each(Partner::keep_asking);
        let index = self.0.archive.index();
        index.span().ok_or(PlayerRefusal::OffAir)?;
        let mut ladder =
            Vec::from_iter(index.renditions().map(|(id, rate, _)| (rate.scaled(OVERHEAD), id)));
        drop(index);
        ladder.sort_unstable_by(|a, b| b.cmp(a));

        let server = if self.0.budget.has_edge() { request.server } else { Server::Origin };
        let is_direct = server == Server::Origin;
        let PlayerRequest { address, session, .. } = *request;
        let holder = Holder { stream: self.0.key.stream().0, address, session, is_direct };
        let (now, mut too_dear) = (clock::now(), 0);
        let was_let_in = request.stage != PlayerStage::Joining;
        // One that held more than it was let in for would take another's place.
        if let PlayerStage::Admitted(leased) = request.stage {
            let is_its = |&(_, id): &(_, u8)| id == leased || Some(id) == request.rendition;
            ladder.drain(..ladder.iter().position(is_its).unwrap_or(0));
        }
        for (rate, rendition) in ladder {
            if self.0.budget.hold(now, holder, (rate, SILENCE), was_let_in) {
                // Only one that there is room for takes any of its ticket's addresses.
                return match ticket.map_or(Some(Ok(())), |it| self.ticket_counter().count(now, it))
                {
                    // No answer may be repeated, since each segment is billed as it is asked about.
                    Some(Ok(())) => {
                        if request.rendition.is_some() {
                            self.0.watchers.lock().note_player(now, address, session);
                        }
                        Ok(PlayerGrant {
                            rendition,
                            too_dear,
                            lasts: TimeDelta::ZERO,
                            is_billed: false,
                        })
                    }
                    Some(Err(why)) => {
                        self.0.budget.release(holder);
                        Err(PlayerRefusal::Ticket(why))
                    }
                    None => Err(PlayerRefusal::Uncounted),
                };
            }
            if request.rendition == Some(rendition) {
                break;
            }
            too_dear |= 1 << rendition;
        }
        self.0.refusals.fetch_add(1, Relaxed);
        Err(PlayerRefusal::Full(server))
    }

    /// There is nothing to count on a free stream.
    fn check_players_ticket(&self, request: &PlayerRequest) -> Result<Option<Question>, Denial> {
        let policy = self.tickets().clone();
        if !policy.required {
            return Ok(None);
        }
        let ticket = request.ticket.as_ref().ok_or(Denial::Missing)?;
        let question = self.question_for(policy, |policy| {
            let claims = policy.check(ticket, &self.0.key.stream(), clock::calendar_s())?;
            Ok(TicketUse::new(ticket, claims.expires_s, request.address))
        });
        question.map(Some)
    }

    /// A player is about to fetch from the edge a segment that has this `share` of so many generations.
    pub fn note_segment_at_edge(&self, generations: (GenerationId, u32), share: f64) {
        self.0.edge_bytes.fetch_add(self.bytes_of(generations, share).unwrap_or(0), Relaxed);
        self.0.edge_requests.fetch_add(1, Relaxed);
    }

    fn bytes_of(&self, (first, count): (GenerationId, u32), share: f64) -> Option<u64> {
        let entries = self.0.archive.index().entries(first, count)?;
        Some((share * entries.iter().map(|it| f64::from(it.len)).sum::<f64>()) as u64)
    }

    /// How long a segment that has this `share` of so many generations must wait for its turn.
    pub fn pace_segment(
        &self,
        generations: (GenerationId, u32),
        share: f64,
    ) -> Result<TimeDelta, Refusal> {
        self.check_offered()?;
        let bytes = self.bytes_of(generations, share).ok_or(Refusal::NotHere)?;
        self.0.budget.pace(clock::now(), bytes).ok_or(Refusal::Busy)
    }
}
