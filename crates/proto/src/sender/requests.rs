//! Answering what a child asks for: lanes, pulls and manifests.

use super::pulls::Claim;
use super::{GenerationSource, Sender};
use crate::stream::cache::GenerationCache;
use crate::tuning::REPAIR;
use crate::wire::{Downstream, DownstreamBody, Pull, ReceiverReport};
use crate::{ConnectionId, Instant, Net, TimeDelta};

/// What a digest or a list of referrals costs a child's allowance, in packets.
const REQUEST_COST: f32 = 2.0;
/// The most replies to one child's reports between ticks. They go ahead of the stream, and one
/// small report can earn dozens.
const MAX_REPLIES: u8 = 8;
/// What it costs to be declined again and again.
const REJECT_PENALTY: f32 = 16.0;
/// The most messages of manifests that one child is sent on tuning in.
const MAX_TUNING_MESSAGES: usize = 16;
/// An origin with this many lanes, some fifteen streams, seeds a generation well enough with two thirds of them.
const AMPLE_ORIGIN_LANES: f32 = 500.0;

impl Sender {
    /// Charges a child for a small service, if it can pay.
    pub fn charge_request(&mut self, conn: ConnectionId) -> bool {
        let child =
            self.children.get_mut(conn).filter(|child| child.pull_tokens.level() >= REQUEST_COST);
        child.map(|child| child.pull_tokens.take(REQUEST_COST)).is_some()
    }

    pub(super) fn on_report(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        report: &ReceiverReport,
        source: &impl GenerationSource,
        net: &mut impl Net,
    ) {
        let cache = source.cache();
        let renegotiated = self.children.update(conn, report);
        if report.epoch != self.scheduler.status().epoch
            && let Some(newest) = cache.newest()
        {
            return self.reply(now, conn, DownstreamBody::Manifests(vec![newest.clone()]), net);
        }
        if renegotiated {
            self.reply(now, conn, DownstreamBody::Keepalive, net);
        }
        let mut manifests = Vec::new();
        for pull in report.pulls.iter().take(ReceiverReport::MAX_PULLS) {
            if pull.manifest && manifests.len() < Downstream::MAX_MANIFESTS {
                manifests
                    .extend(cache.widen(pull.seq).and_then(|seq| cache.manifest(seq)).cloned());
            }
            if pull.count > 0 {
                self.on_pull(now, conn, pull, source, net);
            }
        }
        manifests.truncate(Downstream::manifests_per_message(&manifests));
        if !manifests.is_empty() && self.charge_request(conn) {
            self.say(now, conn, DownstreamBody::Manifests(manifests), net);
        }
    }

    fn on_pull(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        pull: &Pull,
        source: &impl GenerationSource,
        net: &mut impl Net,
    ) {
        let claim = self.claim(pull, source);
        let Some(child) = self.children.get_mut(conn) else { return };
        if !claim.is_some_and(|claim| self.scheduler.accept(now, child, claim))
            && !child.is_over_quota()
        {
            // An honest child backs off when it is declined.
            child.pull_tokens.take(if child.replies >= MAX_REPLIES / 2 {
                REJECT_PENALTY
            } else {
                0.0
            });
            self.reply(now, conn, DownstreamBody::Reject(pull.request_id), net);
        }
    }

    /// `None` unless we hold the generation, or enough of it for a repair.
    fn claim<'p>(&self, pull: &'p Pull, source: &impl GenerationSource) -> Option<Claim<'p>> {
        let cache = source.cache();
        let seq = cache.widen(pull.seq)?;
        let Some(generation) = cache.generation(seq) else {
            let rank = source.partial(seq)?.rows.count_ones();
            let claim = Claim { pull, seq, is_overdue: false };
            return (pull.count <= REPAIR && rank >= REPAIR.into()).then_some(claim);
        };
        let age = cache.newest()?.time - generation.manifest().time;
        let is_overdue =
            age > self.children.allocator.timers.overdue_age && !pull.backlog && self.rescues();
        Some(Claim { pull, seq, is_overdue })
    }

    /// Whether the new can afford to wait for the overdue. It cannot where it travels by pulls as
    /// well, or at a small origin, whose pushes nobody else can make up for.
    fn rescues(&self) -> bool {
        self.scheduler.status().verify_first == 0
            && (!self.children.allocator.of_origin || self.capacity() > AMPLE_ORIGIN_LANES)
    }

    fn reply(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        body: DownstreamBody,
        net: &mut impl Net,
    ) {
        if let Some(child) = self.children.get_mut(conn).filter(|it| it.replies < MAX_REPLIES) {
            child.replies += 1;
            self.say(now, conn, body, net);
        }
    }

    pub(super) fn on_manifest_request(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        back: TimeDelta,
        cache: &GenerationCache,
        net: &mut impl Net,
    ) {
        let Some(since) = cache.newest().map(|newest| newest.time - back) else { return };
        let recent: Vec<_> = cache
            .manifests()
            .rev()
            .take_while(|manifest| manifest.time >= since)
            .cloned()
            .collect();
        for manifests in
            recent.chunks(Downstream::manifests_per_message(&recent)).take(MAX_TUNING_MESSAGES)
        {
            if self.charge_request(conn) {
                self.say(now, conn, DownstreamBody::Manifests(manifests.to_vec()), net);
            }
        }
    }
}
