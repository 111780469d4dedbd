//! Cards: peer connections that are described ahead of need, so that a tracker can join two with no
//! offer and no answer. See journal 5100.

use std::net::SocketAddr;

use super::description::{Candidate, Description};
use crate::format::{Field, MAX_MESSAGE, Message, Reader, wire_struct};

/// The kind of the tracker message.
pub(super) const DECK: u8 = 45;
/// A deck's kind, flags, fingerprint and two counts.
const DECK_HEAD_LEN: usize = 36;

/// A tab's peer connection that awaits a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Card {
    /// Higher than that of any card that the tab made before it.
    pub number: u16,
    /// As in an offer.
    pub description: Description,
}

/// The cards that a tab has ready. They replace any that it has shown for the same purpose.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Deck {
    /// They serve while the next announcement is on offer, and not for the next request for parents.
    pub is_for_children: bool,
    /// The tab's NAT gave its first card another port, so each card has asked for STUN.
    pub changes_ports: bool,
    /// They replace nothing, but are the rest of a deck that did not fit one message.
    pub is_continued: bool,
    /// At most [`Deck::MAX_CARDS`], lowest number first. All have the same fingerprint.
    pub cards: Vec<Card>,
    /// The [tags](Deck::tag) of up to [`Deck::MAX_LINKED`] peers that need no card, since the tab has a
    /// call with them.
    pub linked: Vec<u16>,
}

impl Deck {
    /// The most that a tracker keeps of a tab's, for one purpose.
    pub const MAX_CARDS: usize = 32;
    /// A tab has no more calls than this.
    pub const MAX_LINKED: usize = 96;

    /// The last two bytes of a `peer`'s address, and its port, in one number. Where two peers have
    /// the same, the second is only called by signals.
    pub fn tag(peer: SocketAddr) -> u16 {
        let end = match peer {
            SocketAddr::V4(it) => it.ip().to_bits() as u16,
            SocketAddr::V6(it) => it.ip().to_bits() as u16,
        };
        end ^ peer.port()
    }

    /// The same cards, in decks that each fit a message.
    pub fn split(mut self) -> Vec<Self> {
        self.linked.truncate(Self::MAX_LINKED);
        let (cards, mut decks) = (std::mem::take(&mut self.cards), Vec::new());
        let mut len = DECK_HEAD_LEN + 2 * self.linked.len();
        for card in cards.into_iter().take(Self::MAX_CARDS) {
            let card_len = |before| write_card(&mut Message::default(), &card, before).len();
            len += card_len(self.cards.last());
            if len > MAX_MESSAGE {
                len = DECK_HEAD_LEN + card_len(None);
                let rest = Self { is_continued: true, cards: vec![], linked: vec![], ..self };
                decks.push(std::mem::replace(&mut self, rest));
            }
            self.cards.push(card);
        }
        decks.push(self);
        decks
    }
}

fn host_at(card: Option<&Card>, place: usize) -> Option<&String> {
    Some(&card?.description.candidates.get(place)?.host)
}

fn write_card<'m>(to: &'m mut Message, card: &Card, before: Option<&Card>) -> &'m mut Message {
    let Description { ufrag, password, candidates, .. } = &card.description;
    to.field(&card.number).field(ufrag).field(password).u8(candidates.len() as u8);
    for (place, Candidate { host, port }) in candidates.iter().enumerate() {
        if host_at(before, place) == Some(host) { to.u8(0) } else { to.field(host) }.field(port);
    }
    to
}

/// A [`Deck`] as it came. A tracker deals few of the cards that it is shown, and unpacks no others.
#[derive(Clone, Copy)]
pub struct PackedDeck<'a> {
    /// See [`Deck::is_for_children`].
    pub is_for_children: bool,
    /// See [`Deck::changes_ports`].
    pub changes_ports: bool,
    /// See [`Deck::is_continued`].
    pub is_continued: bool,
    fingerprint: [u8; 32],
    count: usize,
    /// The cards, and all that follows them.
    rest: &'a [u8],
}

/// A [`Card`] whose text has yet to be checked.
#[derive(Clone, Copy, Default)]
pub struct PackedCard<'a> {
    /// See [`Card::number`].
    pub number: u16,
    ufrag: &'a [u8],
    password: &'a [u8],
    count: usize,
    candidates: [(&'a [u8], u16); Description::MAX_CANDIDATES],
}

impl<'a> PackedCard<'a> {
    /// Reads the card that follows this one, in its place.
    fn advance(&mut self, from: &mut Reader<'a>) -> Option<()> {
        let text = |from: &mut Reader<'a>| from.u8().and_then(|len| from.bytes(len.into()));
        (self.number, self.ufrag, self.password) = (from.u16()?, text(from)?, text(from)?);
        let before = std::mem::replace(&mut self.count, from.u8()?.into());
        for (place, (host, port)) in self.candidates.get_mut(..self.count)?.iter_mut().enumerate() {
            *host =
                text(from).map(|it| if it.is_empty() && place < before { *host } else { it })?;
            *port = from.u16()?;
        }
        Some(())
    }
}

impl<'a> PackedDeck<'a> {
    /// `None` unless `payload` is a tracker message that begins as a deck does.
    pub fn parse(payload: &'a [u8]) -> Option<Self> {
        Self::read_head(&mut Reader::new(payload.strip_prefix(&[DECK])?))
    }

    fn read_head(from: &mut Reader<'a>) -> Option<Self> {
        Some(Self {
            is_for_children: from.field()?,
            changes_ports: from.field()?,
            is_continued: from.field()?,
            fingerprint: from.array()?,
            count: from.u8().map(usize::from).filter(|&it| it <= Deck::MAX_CARDS)?,
            rest: from.rest(),
        })
    }

    /// Whether it has no cards.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The first card whose number is higher than `dealt`.
    pub fn card_after(&self, dealt: Option<u16>) -> Option<PackedCard<'a>> {
        let (mut card, from) = (PackedCard::default(), &mut Reader::new(self.rest));
        for _ in 0..self.count {
            card.advance(from)?;
            if Some(card.number) > dealt {
                return Some(card);
            }
        }
        None
    }

    /// How many of its cards have numbers higher than `dealt`.
    pub fn count_after(&self, dealt: Option<u16>) -> usize {
        let mut count = 0;
        self.read_rest(|card| {
            count += usize::from(Some(card.number) > dealt);
            Some(())
        });
        count
    }

    /// One of its cards, unless that is malformed.
    pub fn unpack(&self, card: &PackedCard) -> Option<Card> {
        let text = |bytes| str::from_utf8(bytes).ok().map(String::from);
        let mut candidates = Vec::with_capacity(card.count);
        for &(host, port) in &card.candidates[..card.count] {
            candidates.push(Candidate { host: text(host)?, port });
        }
        let (ufrag, password) = (text(card.ufrag)?, text(card.password)?);
        let description =
            Description { ufrag, password, fingerprint: self.fingerprint, candidates };
        description.is_valid().then_some(Card { number: card.number, description })
    }

    /// Shows each card to `visit`, and returns [`Deck::linked`] and whatever follows it.
    fn read_rest(
        &self,
        mut visit: impl FnMut(&PackedCard) -> Option<()>,
    ) -> Option<(Vec<u16>, Reader<'a>)> {
        let (mut card, mut from) = (PackedCard::default(), Reader::new(self.rest));
        (0..self.count).try_for_each(|_| card.advance(&mut from).and_then(|()| visit(&card)))?;
        let linked = from.field().filter(|it: &Vec<u16>| it.len() <= Deck::MAX_LINKED)?;
        Some((linked, from))
    }

    /// See [`Deck::linked`].
    pub fn linked(&self) -> Option<Vec<u16>> {
        self.read_rest(|_| Some(())).map(|(linked, _)| linked)
    }
}

/// Three bits: for children, changes ports, continued. Then the fingerprint (32), and a count (1) of
/// up to 32 cards. Each is its number (2), and the rest of a `Description`. An empty host stands for
/// the host at that place in the card before. Last comes a list of up to 96 tags (2).
impl Field<'_> for Deck {
    fn read(from: &mut Reader) -> Option<Self> {
        let (packed, mut cards) = (PackedDeck::read_head(from)?, Vec::new());
        let linked;
        (linked, *from) = packed.read_rest(|it| packed.unpack(it).map(|card| cards.push(card)))?;
        let PackedDeck { is_for_children, changes_ports, is_continued, .. } = packed;
        Some(Self { is_for_children, changes_ports, is_continued, cards, linked })
    }

    fn write(&self, to: &mut Message) {
        let fingerprint = self.cards.first().map_or([0; 32], |it| it.description.fingerprint);
        to.field(&self.is_for_children).field(&self.changes_ports).field(&self.is_continued);
        to.bytes(&fingerprint).u8(self.cards.len() as u8);
        let mut before = None;
        for card in &self.cards {
            write_card(to, card, before.replace(card));
        }
        to.field(&self.linked);
    }
}

wire_struct! {
    /// A tracker's word to one end of a link that it has chosen.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Introduction {
        /// The peer is to be the receiver's parent, and not its child.
        pub is_parent: bool,
        /// The number of the receiver's card. A native node is told that of the tab's.
        pub card: u16,
        /// The address by which the protocol knows the peer.
        pub peer: SocketAddr,
        /// The peer's card.
        pub theirs: Description,
        /// For a native node: [`StandingCard::proof`].
        pub proof: u64 = 1,
    }
}

wire_struct! {
    /// What a native node shows a tracker in place of a deck. A card for any tab follows from it, and
    /// the node knows that card again by the user name in the tab's first check.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct StandingCard {
        /// The SHA-256 of its DTLS certificate.
        pub fingerprint: [u8; 32],
        /// Whoever knows it can open channels to the node.
        pub secret: [u8; 16],
    }
}

impl StandingCard {
    /// A user name is the last 14 bytes of the tab's address and its card's number, in hexadecimal.
    const UFRAG_LEN: usize = 32;

    fn call(tab: SocketAddr, card: u16) -> u128 {
        let SocketAddr::V6(tab) = tab else { return card.into() };
        tab.ip().to_bits() << 16 | u128::from(card)
    }

    fn key(&self, call: u128) -> [u8; 32] {
        let material = [self.secret, call.to_be_bytes()];
        blake3::derive_key("swarmcast standing card 1", material.as_flattened())
    }

    /// The node's end of its link to that `card` of the `tab`'s. It has no address.
    pub fn for_tab(&self, tab: SocketAddr, card: u16) -> Description {
        let call = Self::call(tab, card);
        let key = self.key(call);
        let (password, ssrc) =
            (blake3::Hash::from(key).to_hex(), [12, 13, 14, 15].map(|at| key[at]));
        Description {
            ufrag: format!("{call:032x}"),
            password: password[..24].into(),
            fingerprint: self.fingerprint,
            candidates: Vec::new(),
        }
        .with_rtp_streams(&[u32::from_be_bytes(ssrc)])
    }

    /// Shows that an introduction of that `card` of the `tab`'s is a tracker's. The tab does not learn it.
    pub fn proof(&self, tab: SocketAddr, card: u16) -> u64 {
        let key = self.key(Self::call(tab, card));
        u64::from_be_bytes(*key.last_chunk().expect("a key has 32 bytes"))
    }

    /// The last 14 bytes of the tab's address, and the card, that a user name of [`Self::for_tab`] is for.
    pub fn caller(ufrag: &str) -> Option<(u128, u16)> {
        let call =
            u128::from_str_radix(ufrag, 16).ok().filter(|_| ufrag.len() == Self::UFRAG_LEN)?;
        Some((call >> 16, call as u16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::TrackerMessage;

    #[test]
    fn the_longest_deck_splits_into_messages_that_hold_all_its_cards() {
        let card = |number: u16| {
            let word = |place| format!("{:064}", number * 9 + place);
            let candidates = (0..4).map(|it| Candidate { host: word(it), port: 1 }).collect();
            let description =
                Description { ufrag: word(5), password: word(6), fingerprint: [1; 32], candidates };
            Card { number, description }
        };
        let cards = Vec::from_iter((0..Deck::MAX_CARDS as u16).map(card));
        let decks = Deck { cards: cards.clone(), linked: vec![1; 96], ..Deck::default() }.split();
        assert!(decks.iter().enumerate().all(|(nth, it)| it.is_continued == (nth > 0)));
        let carried = decks.into_iter().flat_map(|it| {
            match TrackerMessage::parse(&TrackerMessage::Deck(it.into()).write()) {
                Some(TrackerMessage::Deck(deck)) => deck.cards,
                other => panic!("{other:?}"),
            }
        });
        assert_eq!(Vec::from_iter(carried), cards);
    }
}
