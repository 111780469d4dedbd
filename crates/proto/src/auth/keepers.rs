//! Holds a ticket to its five networks across all trackers. See journal 1133.
//!
//! Each ticket has two *keepers* among the separate trackers, chosen by rendezvous hashing, so one of
//! them still has its count when any tracker comes or goes. Whoever sees a ticket at a new network
//! asks both, and holds its reply until they have answered. The origin takes no part in that,
//! unless the viewer has called the origin itself.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hasher;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::HolderKey;
use super::keeper_link::{KeeperLink, Note};
use super::sighting::Sighting;
use crate::wire::{Denial, Message, TrackerMessage};
use crate::{Instant, Net, TimeDelta};

const KEEPERS: usize = 2;
/// A question is repeated this often...
const REPEAT: TimeDelta = TimeDelta::millis(200);
/// ...for this long. A keeper that has said nothing in that time is not waited for, until it does.
const PATIENCE: TimeDelta = TimeDelta::secs(1);
/// Keepers are reminded of a network that is in use this often, and a refusal is remembered for as long.
const REMINDER: TimeDelta = TimeDelta::secs(25);
/// These bound the memory. Beyond them, each tracker goes by its own count.
const MOST_PENDING: usize = 1 << 15;
const MOST_KNOWN: usize = 1 << 20;
/// A caller that repeats its request has no more replies than this held for it.
const MOST_HELD: usize = 4;

/// The separate trackers that are alive, and the secret that they share with the origin.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeeperGroup {
    pub key: [u8; 32],
    /// A hash of each one's name, and its address.
    pub members: Vec<(u32, SocketAddr)>,
    /// The hash of our own name, if we are one.
    pub own: Option<u32>,
}

/// A ticket, a network, and whether the ticket is being exchanged there.
type Subject = ([u8; 8], u64, bool);

/// A caller whose replies are held.
#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub address: SocketAddr,
    /// What seals a refusal.
    pub key: Option<HolderKey>,
}

struct Question {
    sighting: Sighting,
    asked: Instant,
    repeated: Instant,
    /// The keepers that have yet to answer.
    awaited: Vec<SocketAddr>,
    /// One of those, which is asked only when the other has answered, or the question is repeated.
    second: Option<SocketAddr>,
    held: Vec<HeldReply>,
}

struct HeldReply {
    to: Waiter,
    bytes: Vec<u8>,
    /// The viewer's, for a refusal that takes its place.
    token: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// Replies wait for the answer to the question with this id.
    Pending(u64),
    Allowed,
    Refused {
        was_home: bool,
    },
}

pub(super) struct Keepers {
    group: KeeperGroup,
    pub link: KeeperLink,
    known: HashMap<Subject, (Standing, Instant)>,
    questions: BTreeMap<u64, Question>,
    last_id: u64,
    /// Since when each keeper has been asked and has said nothing.
    silent_since: BTreeMap<SocketAddr, Instant>,
    /// The caller that is being answered, if its replies are to be held for this question.
    waiter: Option<(Waiter, u64)>,
    next_review: Instant,
    next_sweep: Instant,
}

impl Keepers {
    pub fn new() -> Self {
        Self {
            group: KeeperGroup::default(),
            link: KeeperLink::new(),
            known: HashMap::new(),
            questions: BTreeMap::new(),
            last_id: 0,
            silent_since: BTreeMap::new(),
            waiter: None,
            next_review: Instant::LONG_AGO,
            next_sweep: Instant::LONG_AGO,
        }
    }

    /// Questions are numbered from `random` on, so that no answer to another tracker's fits ours.
    pub fn set_group(&mut self, now: Instant, group: KeeperGroup, random: u32) {
        self.last_id = self.last_id.max(u64::from(random) << 31);
        self.link.set_key(now, group.key);
        self.silent_since.retain(|address, _| group.members.iter().any(|it| it.1 == *address));
        self.group = group;
    }

    /// The keepers of `ticket`, in order.
    fn keepers_of(&self, ticket: [u8; 8]) -> Vec<(u32, SocketAddr)> {
        let mut members = self.group.members.clone();
        members.sort_by_cached_key(|&(name, _)| {
            let mut hasher = SipHasher13::new_with_keys(name.into(), 0);
            hasher.write(&ticket);
            hasher.finish()
        });
        members.truncate(KEEPERS);
        members
    }

    /// Whether no keeper of `ticket` comes before us.
    pub fn is_first(&self, ticket: [u8; 8]) -> bool {
        self.keepers_of(ticket).first().is_none_or(|&(name, _)| Some(name) == self.group.own)
    }

    /// Another request is about to be answered.
    pub fn end_request(&mut self) {
        self.waiter = None;
    }

    /// Whether the keepers have lately refused the like of `sighting`.
    pub fn has_refused(&self, now: Instant, sighting: &Sighting) -> bool {
        let refused = Standing::Refused { was_home: sighting.is_home() };
        let known = self.known.get(&sighting.subject());
        known.is_some_and(|&(standing, since)| standing == refused && now - since < REMINDER)
    }

    /// Tells the keepers of a sighting that our own count allows. If there is a `waiter`, and they
    /// have not allowed this lately, its replies are held until they do.
    pub fn ask(&mut self, now: Instant, sighting: Sighting, waiter: Option<Waiter>) {
        let awaited = self.put_question(now, sighting, waiter.is_some(), false);
        self.waiter = waiter.zip(awaited);
    }

    /// The same for a caller that will ask again. Returns whether the keepers have allowed it.
    pub fn ask_in_turn(&mut self, now: Instant, sighting: Sighting) -> bool {
        self.put_question(now, sighting, true, true).is_none()
    }

    /// Returns the id of the question, if a caller that `waits` must wait for it.
    fn put_question(
        &mut self,
        now: Instant,
        sighting: Sighting,
        waits: bool,
        is_in_turn: bool,
    ) -> Option<u64> {
        let known = self.known.get(&sighting.subject()).copied();
        match known {
            _ if self.group.members.is_empty() => return None,
            Some((Standing::Pending(id), _)) => return Some(id),
            Some((Standing::Allowed, since)) if now - since < REMINDER => return None,
            _ if self.questions.len() >= MOST_PENDING || self.known.len() >= MOST_KNOWN => {
                return None;
            }
            _ => self.last_id += 1,
        }
        let others =
            self.keepers_of(sighting.ticket).into_iter().filter(|it| Some(it.0) != self.group.own);
        let (id, mut awaited, mut second) = (self.last_id, Vec::new(), None);
        for (_, keeper) in others {
            let is_lost = self.silent_since.get(&keeper).is_some_and(|&it| now - it >= PATIENCE);
            if is_in_turn && !awaited.is_empty() && !is_lost {
                second = Some(keeper);
            } else {
                self.link.send(now, keeper, &Note::Ask(id, sighting));
                self.silent_since.entry(keeper).or_insert(now);
            }
            awaited.extend((!is_lost).then_some(keeper));
        }
        let is_reminder = matches!(known, Some((Standing::Allowed, _)));
        let pending = (waits && !is_reminder && !awaited.is_empty()).then_some(id);
        self.known.insert(
            sighting.subject(),
            (pending.map_or(Standing::Allowed, Standing::Pending), now),
        );
        if !awaited.is_empty() {
            let held = Vec::new();
            self.questions.insert(
                id,
                Question { sighting, asked: now, repeated: now, awaited, second, held },
            );
        }
        pending
    }

    /// Keeps the `bytes` of a reply that bears `token`, if they must wait. Returns whether they must.
    pub fn holds(&mut self, to: SocketAddr, bytes: &Message, token: u64) -> bool {
        let waiter = self.waiter.as_ref().filter(|(it, _)| it.address == to);
        let Some((waiter, id)) = waiter else { return false };
        let Some(question) = self.questions.get_mut(id) else { return false };
        if question.held.len() < MOST_HELD {
            question.held.push(HeldReply { to: *waiter, bytes: bytes.to_vec(), token });
        }
        true
    }

    /// Whether the reply to the request that is being served, which is this `caller`'s, awaits a keeper.
    pub fn is_awaited_by(&self, caller: SocketAddr) -> bool {
        self.waiter.as_ref().is_some_and(|(it, _)| it.address == caller)
    }

    /// Takes a keeper's answer. Returns the sighting if that has been refused.
    pub fn on_answer(
        &mut self,
        now: Instant,
        (name, id): (u32, u64),
        is_allowed: bool,
        net: &mut impl Net,
    ) -> Option<Sighting> {
        let &(_, keeper) = self.group.members.iter().find(|it| it.0 == name)?;
        self.silent_since.remove(&keeper);
        let Question { awaited, second, sighting, .. } = self.questions.get_mut(&id)?;
        awaited.retain(|&it| it != keeper);
        if is_allowed && !awaited.is_empty() {
            if let Some(second) = second.take() {
                self.link.send(now, second, &Note::Ask(id, *sighting));
                self.silent_since.entry(second).or_insert(now);
            }
            return None;
        }
        self.settle(now, id, is_allowed, net).filter(|_| !is_allowed)
    }

    pub fn answer(
        &mut self,
        now: Instant,
        asker: (SocketAddr, Option<[u8; 32]>),
        id: u64,
        is_allowed: bool,
    ) {
        if let Some(keeper) = self.group.own {
            self.link.send_under(now, asker, &Note::Answer { keeper, id, is_allowed });
        }
    }

    fn settle(
        &mut self,
        now: Instant,
        id: u64,
        is_allowed: bool,
        net: &mut impl Net,
    ) -> Option<Sighting> {
        let Question { sighting, held, .. } = self.questions.remove(&id)?;
        let refused = Standing::Refused { was_home: sighting.is_home() };
        self.known.insert(
            sighting.subject(),
            (if is_allowed { Standing::Allowed } else { refused }, now),
        );
        for HeldReply { to: Waiter { address: to, key }, bytes, token } in held {
            if is_allowed {
                net.send_unconnected(to, &bytes);
            } else {
                let denial = TrackerMessage::Denied(token, Denial::Shared);
                net.send_unconnected(to, &key.map(|it| it.seal(&denial)).unwrap_or(denial).write());
            }
        }
        Some(sighting)
    }

    /// Repeats questions, gives up on keepers that do not answer, and sends what is due.
    pub fn on_timer(&mut self, now: Instant, unix_s: u64, net: &mut impl Net) {
        if now >= self.next_review {
            self.next_review = now + REPEAT / 4;
            while let Some((&id, it)) = self.questions.first_key_value()
                && now - it.asked >= PATIENCE
            {
                self.settle(now, id, true, net);
            }
            for (&id, it) in self.questions.iter_mut().filter(|(_, it)| now - it.repeated >= REPEAT)
            {
                it.repeated = now;
                it.awaited
                    .iter()
                    .for_each(|&to| self.link.send(now, to, &Note::Ask(id, it.sighting)));
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + REMINDER;
            self.known.retain(|_, &mut (_, since)| now - since < REMINDER * 2);
        }
        self.link.flush(now, unix_s, net);
    }
}
