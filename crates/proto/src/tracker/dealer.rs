//! Holding browsers' cards, and dealing one from each end of a link to the other. See journal 5100.
//!
//! Anyone can show a deck, so it is only glanced at until the request after it has been served. A
//! card is kept no longer than its parent is on offer.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;

use super::peer_table::Entry;
use crate::webrtc::{drop_foreign_candidates, drop_local_candidates, is_tab};
use crate::wire::{Card, Deck, Description, Introduction, PackedCard, PackedDeck, StandingCard};
use crate::{Instant, TimeDelta};

/// A deck and its request come together, so few others' decks can come between them.
const MAX_SHOWN: usize = 64;
/// A request that comes later than this after a deck has none.
const SHOWN_TIME: TimeDelta = TimeDelta::secs(1);
/// Beyond so many tabs and native viewers on offer, the rest are called by signals.
const MAX_HANDS: usize = 1 << 13;
const MAX_STANDING: usize = 1 << 17;
/// A hand takes no more decks once it has this much, which is more than the most cards of any browser's.
const MAX_HAND_BYTES: usize = 6_000;
/// A card outlasts its announcement by this much, as the offer does.
const GRACE: TimeDelta = TimeDelta::millis(500);
/// An introduction has arrived, or been lost, within one to two of these.
const DELIVERY_TIME: TimeDelta = TimeDelta::secs(2);

/// One tab's cards for one purpose.
#[derive(Default)]
pub(super) struct Hand {
    /// The messages that they came in, lowest numbers first.
    decks: Vec<Box<[u8]>>,
    /// The tab shows a card again until it hears that it has been dealt.
    last_dealt: Option<u16>,
    /// See [`Deck::linked`].
    linked: Vec<u16>,
}

impl Hand {
    pub fn bytes(&self) -> usize {
        self.decks.iter().map(|it| it.len()).sum()
    }

    /// How many cards have yet to be dealt.
    pub fn len(&self) -> usize {
        let decks = self.decks.iter().filter_map(|it| PackedDeck::parse(it));
        decks.map(|it| it.count_after(self.last_dealt)).sum()
    }

    fn take_in(&mut self, deck: PackedDeck, payload: &[u8]) {
        if !deck.is_continued {
            self.decks.clear();
            self.linked =
                (!deck.is_for_children).then(|| deck.linked()).flatten().unwrap_or_default();
        }
        self.decks.extend((self.bytes() < MAX_HAND_BYTES).then(|| payload.into()));
    }

    /// The lowest that has not been dealt. Decks that are used up are dropped.
    fn next_card(&mut self) -> Option<(PackedDeck<'_>, PackedCard<'_>)> {
        fn next_in(payload: &[u8], dealt: Option<u16>) -> Option<(PackedDeck<'_>, PackedCard<'_>)> {
            PackedDeck::parse(payload).and_then(|deck| Some((deck, deck.card_after(dealt)?)))
        }
        while self.decks.len() > 1 && next_in(&self.decks[0], self.last_dealt).is_none() {
            self.decks.remove(0);
        }
        next_in(self.decks.first()?, self.last_dealt)
    }

    fn has_card(&mut self) -> bool {
        self.next_card().is_some()
    }

    /// A malformed card loses its tab the rest.
    fn peek(&mut self) -> Option<Card> {
        let card = self.next_card().and_then(|(deck, card)| deck.unpack(&card));
        if card.is_none() {
            self.decks.clear();
        }
        card
    }

    /// A card of the `parent`'s. One that is not where it says may still be called by signals, which a tab rations.
    fn deal_to_child(&mut self, parent: SocketAddr) -> Option<Card> {
        let mut card = self.peek()?;
        if drop_foreign_candidates(&mut card.description, parent) {
            self.decks.clear();
            return None;
        }
        self.last_dealt = Some(card.number);
        Some(card)
    }
}

struct Shown {
    tab: SocketAddr,
    is_for_children: bool,
    /// Only a deck with cards can say.
    changes_ports: Option<bool>,
    time: Instant,
    hand: Hand,
}

struct OnOffer<T> {
    cards: T,
    until: Instant,
}

/// What comes of naming a parent.
pub(super) enum Deal {
    /// The two have a call already.
    Linked,
    /// One of them has no card, so the child will send an offer.
    BySignals,
    /// What each is to be told.
    Pair { to_child: Box<Introduction>, to_parent: Box<Introduction> },
}

#[derive(Default)]
pub(super) struct Dealer {
    shown: VecDeque<Shown>,
    hands: HashMap<SocketAddr, OnOffer<Hand>>,
    standing: HashMap<SocketAddr, OnOffer<StandingCard>>,
    /// Each child's [`Hand::last_dealt`]: the recent ones, and those before.
    last_dealt: [HashMap<SocketAddr, u16>; 2],
    next_sweep: Instant,
}

impl Dealer {
    /// The `deck` is in this `payload`.
    pub fn on_deck(&mut self, now: Instant, tab: SocketAddr, deck: PackedDeck, payload: &[u8]) {
        let changes_ports = (!deck.is_empty()).then_some(deck.changes_ports);
        let is_for_children = deck.is_for_children;
        let is_same = |it: &Shown| (it.tab, it.is_for_children) == (tab, is_for_children);
        let earlier = self.shown.iter().rposition(is_same).and_then(|it| self.shown.remove(it));
        let mut hand = earlier.map(|it| it.hand).unwrap_or_default();
        match self.hands.get_mut(&tab).filter(|_| is_for_children) {
            Some(on_offer) => on_offer.cards.take_in(deck, payload),
            None => hand.take_in(deck, payload),
        }
        self.shown.drain(..self.shown.len().saturating_sub(MAX_SHOWN - 1));
        self.shown.push_back(Shown { tab, is_for_children, changes_ports, time: now, hand });
    }

    /// What the deck that a `tab` has just shown says of its NAT.
    pub fn changes_ports(&self, tab: SocketAddr) -> Option<bool> {
        self.shown.iter().rfind(|it| it.tab == tab)?.changes_ports
    }

    fn shown_by(&mut self, now: Instant, purpose: (SocketAddr, bool)) -> Option<&mut Hand> {
        let shown = self.shown.iter_mut().rfind(|it| (it.tab, it.is_for_children) == purpose)?;
        (now - shown.time < SHOWN_TIME).then_some(&mut shown.hand)
    }

    /// The viewer at `address` has announced, and is on offer for so long. A native one may have a `card`.
    pub fn on_offer(
        &mut self,
        now: Instant,
        (address, card): (SocketAddr, Option<StandingCard>),
        time: TimeDelta,
    ) {
        let until = now + time + GRACE;
        if !is_tab(address) {
            match card.filter(|_| self.standing.len() < MAX_STANDING) {
                Some(cards) => _ = self.standing.insert(address, OnOffer { cards, until }),
                None => _ = self.standing.remove(&address),
            }
            return;
        }
        let shown = self.shown_by(now, (address, true)).map(std::mem::take);
        match (self.hands.remove(&address), shown) {
            (Some(OnOffer { cards, .. }), Some(_)) | (None, Some(cards))
                if self.hands.len() < MAX_HANDS =>
            {
                self.hands.insert(address, OnOffer { cards, until });
            }
            _ => {}
        }
    }

    /// The cards that came with a request for parents from `child`, if a deck did.
    pub fn take_hand(&mut self, now: Instant, child: SocketAddr) -> Option<Hand> {
        let hand = std::mem::take(is_tab(child).then(|| self.shown_by(now, (child, false)))??);
        let last_dealt = self.last_dealt.iter().find_map(|it| it.get(&child)).copied();
        Some(Hand { last_dealt, ..hand })
    }

    /// The request has been answered.
    pub fn put_away(&mut self, child: SocketAddr, hand: &Hand) {
        self.last_dealt[0].extend(hand.last_dealt.map(|number| (child, number)));
    }

    /// Whether the tab at `parent` announced with a deck. If so, it listens only for as long as it is told.
    pub fn has_deck(&self, parent: SocketAddr) -> bool {
        is_tab(parent) && self.hands.contains_key(&parent)
    }

    pub fn is_out_of_cards(&mut self, parent: SocketAddr) -> bool {
        self.hands.get_mut(&parent).is_some_and(|it| !it.cards.has_card())
    }

    /// Pairs a card in the `child`'s `hand` with one of the `parent`'s.
    pub fn deal(&mut self, (child, hand): (SocketAddr, &mut Hand), parent: &Entry) -> Deal {
        if hand.linked.contains(&Deck::tag(parent.contact.address)) {
            return Deal::Linked;
        }
        self.pair((child, hand), parent).unwrap_or(Deal::BySignals)
    }

    fn pair(&mut self, (child, hand): (SocketAddr, &mut Hand), parent: &Entry) -> Option<Deal> {
        let address = parent.contact.address;
        let Card { number, description: mut childs } = hand.peek()?;
        let (parents, proof) = if is_tab(address) {
            (self.hands.get_mut(&address)?.cards.deal_to_child(address)?, 0)
        } else {
            let standing = self.standing.get(&address)?.cards;
            let mut description = standing.for_tab(child, number);
            let others = parent.paths.addresses().filter(|&it| it != address);
            description.candidates.splice(..0, others.map(Into::into));
            (Card { number, description }, standing.proof(child, number))
        };
        hand.last_dealt = Some(number);
        drop_foreign_candidates(&mut childs, child);
        let introduction = |is_parent, card, mut theirs: Description, proof| {
            let (peer, receiver) = if is_parent { (address, child) } else { (child, address) };
            drop_local_candidates(&mut theirs, peer, receiver);
            Box::new(Introduction { is_parent, card, peer, theirs, proof })
        };
        Some(Deal::Pair {
            to_parent: introduction(false, parents.number, childs, proof),
            to_child: introduction(true, number, parents.description, 0),
        })
    }

    pub fn tick(&mut self, now: Instant) {
        self.hands.retain(|_, it| now < it.until);
        if now >= self.next_sweep {
            self.next_sweep = now + DELIVERY_TIME;
            self.standing.retain(|_, it| now < it.until);
            self.last_dealt.swap(0, 1);
            self.last_dealt[0].clear();
        }
    }
}
