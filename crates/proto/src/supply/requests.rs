//! Answering what a child asks for: lanes, pulls and manifests.

use super::pulls::Claim;
use super::{Stock, Supply};
use crate::tuning::REPAIR;
use crate::window::Window;
use crate::wire::{Down, DownBody, Pull, Report};
use crate::{Instant, LinkId, Net, Span};

/// What a digest or a list of referrals costs a child's allowance, in packets.
const FAVOUR: f32 = 2.0;
/// The most replies to one child's reports between upkeeps. They go ahead of the stream, and one
/// small report can earn dozens.
const MAX_REPLIES: u8 = 8;
/// What it costs to be declined again and again.
const NAGGING: f32 = 16.0;
/// The most messages of manifests that one child is sent on tuning in.
const MAX_TUNING_MESSAGES: usize = 16;
/// An origin with this many lanes, some fifteen streams, seeds a generation well enough with two thirds of them.
const AMPLE_ORIGIN_LANES: f32 = 500.0;

impl Supply {
    /// Charges a child for a small service, if it can pay.
    pub fn grant_favour(&mut self, link: LinkId) -> bool {
        let child = self.children.get_mut(link).filter(|child| child.allowance.level() >= FAVOUR);
        child.map(|child| child.allowance.take(FAVOUR)).is_some()
    }

    pub(super) fn on_report(
        &mut self,
        now: Instant,
        link: LinkId,
        report: &Report,
        stock: &impl Stock,
        net: &mut impl Net,
    ) {
        let window = stock.window();
        let renegotiated = self.children.update(link, report);
        if report.epoch != self.outflow.status().epoch
            && let Some(newest) = window.newest()
        {
            return self.reply(now, link, DownBody::Manifests(vec![newest.clone()]), net);
        }
        if renegotiated {
            self.reply(now, link, DownBody::Bare, net);
        }
        let mut manifests = Vec::new();
        for pull in report.pulls.iter().take(Report::MAX_PULLS) {
            if pull.manifest && manifests.len() < Down::MAX_MANIFESTS {
                manifests
                    .extend(window.widen(pull.seq).and_then(|seq| window.manifest(seq)).cloned());
            }
            if pull.count > 0 {
                self.on_pull(now, link, pull, stock, net);
            }
        }
        if !manifests.is_empty() && self.grant_favour(link) {
            self.say(now, link, DownBody::Manifests(manifests), net);
        }
    }

    fn on_pull(
        &mut self,
        now: Instant,
        link: LinkId,
        pull: &Pull,
        stock: &impl Stock,
        net: &mut impl Net,
    ) {
        let claim = self.claim(pull, stock);
        let Some(child) = self.children.get_mut(link) else { return };
        if !claim.is_some_and(|claim| self.outflow.accept(now, child, claim)) && !child.is_greedy()
        {
            // An honest child backs off when it is declined.
            child.allowance.take(if child.replies >= MAX_REPLIES / 2 { NAGGING } else { 0.0 });
            self.reply(now, link, DownBody::Declined(pull.ticket), net);
        }
    }

    /// `None` unless we hold the generation, or enough of it for a repair.
    fn claim<'p>(&self, pull: &'p Pull, stock: &impl Stock) -> Option<Claim<'p>> {
        let window = stock.window();
        let seq = window.widen(pull.seq)?;
        let Some(generation) = window.generation(seq) else {
            let rank = stock.partial(seq)?.rows.count_ones();
            let claim = Claim { pull, seq, is_overdue: false };
            return (pull.count <= REPAIR && rank >= REPAIR.into()).then_some(claim);
        };
        let age = window.newest()?.time - generation.manifest().time;
        let is_overdue =
            age > self.children.ledger.cadence.arrears && !pull.backlog && self.rescues();
        Some(Claim { pull, seq, is_overdue })
    }

    /// Whether the new can afford to wait for the overdue. It cannot where it travels by pulls as
    /// well, or at a small origin, whose pushes nobody else can make up for.
    fn rescues(&self) -> bool {
        self.outflow.status().wary == 0
            && (!self.children.ledger.of_origin || self.capacity() > AMPLE_ORIGIN_LANES)
    }

    fn reply(&mut self, now: Instant, link: LinkId, body: DownBody, net: &mut impl Net) {
        if let Some(child) = self.children.get_mut(link).filter(|it| it.replies < MAX_REPLIES) {
            child.replies += 1;
            self.say(now, link, body, net);
        }
    }

    pub(super) fn on_tune(
        &mut self,
        now: Instant,
        link: LinkId,
        back: Span,
        window: &Window,
        net: &mut impl Net,
    ) {
        let Some(since) = window.newest().map(|newest| newest.time - back) else { return };
        let recent: Vec<_> = window
            .manifests()
            .rev()
            .take_while(|manifest| manifest.time >= since)
            .cloned()
            .collect();
        for manifests in recent.chunks(Down::MAX_MANIFESTS).take(MAX_TUNING_MESSAGES) {
            if self.grant_favour(link) {
                self.say(now, link, DownBody::Manifests(manifests.to_vec()), net);
            }
        }
    }
}
