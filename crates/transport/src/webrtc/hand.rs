//! The cards that a tab holds: peer connections that await a peer. See journal 5151.

use std::collections::VecDeque;

use super::post_step::{PostStep, Purpose};
use crate::wire::{Card, Deck, Description};
use crate::{Instant, TimeDelta};

/// A card that has not been described by now is not waited for.
const MAKING_TIME: TimeDelta = TimeDelta::millis(2_500);
/// A card is kept this long after it was last shown, which outlasts the longest pause between announcements.
const LIFETIME: TimeDelta = TimeDelta::secs(75);
/// The same for one that is meant for a parent and has asked for STUN. A browser asks again after
/// 10 s, and a waiting crowd's questions would swamp the tracker.
const ASKER_LIFETIME: TimeDelta = TimeDelta::secs(8);

/// How a browser knows the public address of a card.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mapping {
    /// Its NAT keeps ports, so the card has asked no server.
    Kept,
    /// Its NAT changes them, so the card has asked.
    Changed,
    /// No server has answered, so the card has only local addresses.
    Unknown,
}

struct Held {
    /// The driver's name for it.
    id: u32,
    /// The tracker's, which can change.
    number: u16,
    purpose: Purpose,
    ready: Option<(Description, Mapping)>,
    is_shown: bool,
    expires: Instant,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Hand {
    cards: Vec<Held>,
    next_id: u32,
    next_number: u16,
}

impl Hand {
    /// Notes a card that is being made. There is none once the numbers have run out.
    pub fn add(&mut self, now: Instant, purpose: Purpose) -> Option<u32> {
        let (id, number, expires) = (self.next_id, self.next_number, now + MAKING_TIME);
        (self.next_id, self.next_number) = (id + 1, number.checked_add(1)?);
        self.cards.push(Held { id, number, purpose, ready: None, is_shown: false, expires });
        Some(id)
    }

    /// Has cards made until there are `wanted` for this `purpose`.
    pub fn fill(
        &mut self,
        now: Instant,
        (purpose, wanted): (Purpose, usize),
        steps: &mut VecDeque<PostStep>,
    ) {
        // Its replacement may get an address.
        let is_poor = |it: &Held| it.is_shown && matches!(it.ready, Some((_, Mapping::Unknown)));
        self.drop_where(|it| it.purpose == purpose && is_poor(it), steps);
        for _ in self.cards.iter().filter(|it| it.purpose == purpose).count()..wanted {
            steps.extend(self.add(now, purpose).map(|id| PostStep::MakeCard(id, purpose)));
        }
    }

    pub fn on_described(&mut self, now: Instant, id: u32, ours: Option<(Description, Mapping)>) {
        let Some(card) = self.cards.iter_mut().find(|it| it.id == id) else { return };
        card.ready = ours.filter(|(description, _)| description.is_valid());
        card.expires = if card.ready.is_some() { now + ASKER_LIFETIME } else { Instant::LONG_AGO };
    }

    /// Whether a card has shown that new ones would need no STUN.
    pub fn keeps_ports(&self) -> bool {
        self.cards.iter().any(|it| matches!(it.ready, Some((_, Mapping::Kept))))
    }

    pub fn is_making(&self, purpose: Purpose) -> bool {
        self.cards.iter().any(|it| it.purpose == purpose && it.ready.is_none())
    }

    /// All that are ready for this `purpose` or, if the deck `is_continued`, those that are new.
    pub fn show(&mut self, now: Instant, purpose: Purpose, is_continued: bool) -> Deck {
        let mut deck =
            Deck { is_for_children: purpose == Purpose::Child, is_continued, ..Deck::default() };
        for card in self.cards.iter_mut().filter(|it| it.purpose == purpose) {
            let Some((description, mapping)) = &card.ready else { continue };
            deck.changes_ports |= *mapping == Mapping::Changed;
            let is_asker = *mapping == Mapping::Changed && purpose == Purpose::Parent;
            card.expires = now + if is_asker { ASKER_LIFETIME } else { LIFETIME };
            if !(std::mem::replace(&mut card.is_shown, true) && is_continued) {
                deck.cards.push(Card { number: card.number, description: description.clone() });
            }
        }
        deck
    }

    /// Gives up the card that a tracker has dealt, with its id.
    pub fn take(&mut self, number: u16, purpose: Purpose) -> Option<(u32, Description)> {
        let is_it = |it: &Held| (it.number, it.purpose) == (number, purpose) && it.ready.is_some();
        let card = self.cards.remove(self.cards.iter().position(is_it)?);
        Some((card.id, card.ready?.0))
    }

    /// A reply has been lost. A tracker deals no number twice, so any that it dealt then needs a new one.
    pub fn renumber(&mut self) {
        for card in &mut self.cards {
            (card.number, self.next_number) =
                (self.next_number, self.next_number.saturating_add(1));
        }
    }

    /// Keeps none of those that are ready beyond `time`.
    pub fn expire_by(&mut self, time: Instant) {
        let ready = self.cards.iter_mut().filter(|it| it.ready.is_some());
        ready.for_each(|it| it.expires = it.expires.min(time));
    }

    pub fn drop_expired(&mut self, now: Instant, steps: &mut VecDeque<PostStep>) {
        self.drop_where(|it| now >= it.expires, steps);
    }

    fn drop_where(&mut self, test: impl Fn(&Held) -> bool, steps: &mut VecDeque<PostStep>) {
        self.cards.retain(|card| {
            steps.extend(test(card).then_some(PostStep::DropCard(card.id)));
            !test(card)
        });
    }
}
