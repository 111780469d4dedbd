//! A node's links, and the [`Net`] through which its role works them.

use std::net::SocketAddr;

use super::NodeConfig;
use super::answers::Answers;
use super::cipher::Cipher;
use super::dials::Dials;
use super::egress::Egress;
use super::packet::{self, Handshake, Kind, Sealed};
use super::secrets::{Purpose, Secrets};
use super::table::{Order, Slot, Table};
use crate::{Contact, Instant, LinkId, LinkKey, MAX_MESSAGE, Net, Role};

/// Two, so that one loss does not leave the viewer without our address.
const PUNCHES: usize = 2;

/// All of a node but its role and its way out.
pub(super) struct Links<C: Cipher> {
    /// No handshake needs attention before this.
    pub due: Instant,
    table: Table<C>,
    setup: Box<Setup<C>>,
}

/// What ordinary messages never touch, kept out of their cache lines.
struct Setup<C: Cipher> {
    cipher: C,
    secrets: Secrets,
    dials: Dials<C>,
    answers: Answers,
}

impl<C: Cipher> Links<C> {
    pub fn new(config: &NodeConfig) -> Self {
        let mut secrets = Secrets::new(&config.seed);
        let cipher = C::new(secrets.draw(), config.stream);
        let answers = Answers::new(config.max_links, config.cap);
        let setup = Box::new(Setup { cipher, secrets, dials: Dials::new(), answers });
        Self { due: Instant::NEVER, table: Table::new(config.max_links), setup }
    }

    pub fn key(&self) -> LinkKey {
        self.setup.cipher.key()
    }

    pub fn set_in_tab(&mut self) {
        self.setup.dials.in_tab = true;
    }

    fn reschedule(&mut self) {
        self.due = self.setup.dials.next_timer().min(self.setup.answers.next_timer());
    }
}

/// A node's links for the length of one call.
pub(super) struct Endpoint<'a, C: Cipher> {
    pub links: &'a mut Links<C>,
    pub egress: Egress<'a>,
}

impl<C: Cipher> Endpoint<'_, C> {
    #[inline]
    pub fn on_sealed(&mut self, from: SocketAddr, mut packet: Sealed, role: &mut impl Role) {
        let (now, id) = (self.egress.now, packet.link);
        let Some(link) = self.links.table.keyed(id) else { return };
        let Some(order) = link.open(&mut packet) else { return };
        let usual = packet.kind == Kind::Message && link.proven && link.is_at(from);
        if usual || self.on_unusual(from, &packet, order, role) {
            role.on_message(now, id, packet.body, self);
        }
    }

    /// Handles a control packet, a link's first message or one from a new address. Says whether
    /// the role should have it.
    #[cold]
    fn on_unusual(
        &mut self,
        from: SocketAddr,
        packet: &Sealed,
        order: Order,
        role: &mut impl Role,
    ) -> bool {
        let (now, id) = (self.egress.now, packet.link);
        let Links { table, setup, .. } = &mut *self.links;
        let Some(link) = table.keyed(id) else { return false };
        let cookie = <packet::Cookie>::try_from(&*packet.body);
        match (packet.kind, link.proven, cookie) {
            (Kind::Message, proven, _) => {
                if order == Order::Newest && !link.is_at(from) && link.take_challenge(now) {
                    let cookie = setup.secrets.cookie(now, from, Purpose::Move(id));
                    link.send_to(from, Kind::Challenge, &cookie, 0, &mut self.egress);
                }
                if !proven {
                    link.proven = true;
                    setup.answers.settle(id);
                    role.on_answered(now, id, self);
                }
                return self.links.table.proven(id).is_some();
            }
            (Kind::Close, true, _) => self.report_closed(id, role),
            (Kind::Close, false, _) => {
                setup.answers.settle(id);
                table.release(id);
            }
            (Kind::Challenge, true, Ok(cookie)) => {
                link.send(Kind::Response, &cookie, 0, &mut self.egress);
            }
            (Kind::Response, true, Ok(cookie)) => {
                if setup.secrets.proves(now, from, Purpose::Move(id), cookie) {
                    link.move_to(from);
                }
            }
            (Kind::Challenge | Kind::Response, ..) => {}
        }
        false
    }

    #[cold]
    pub fn on_handshake(&mut self, from: SocketAddr, packet: Handshake, role: &mut impl Role) {
        let Self { links: Links { table, setup, due }, egress } = self;
        let Setup { cipher, secrets, dials, answers } = &mut **setup;
        match packet {
            Handshake::Punch(key) => {
                dials.on_punch(Contact { address: from, key }, secrets, egress)
            }
            Handshake::Retry(token, cookie) => dials.on_retry(token, cookie, egress),
            Handshake::Hello(hello) => {
                if role.would_answer(from) && answers.admit(from, hello, secrets, egress) {
                    answers.answer(from, hello, cipher, secrets.draw(), table, egress);
                    *due = answers.next_timer().min(*due);
                }
            }
            Handshake::Answer(token, answer) => {
                if let Some((id, link, seen_as)) = dials.on_answer(token, answer) {
                    table.set(id, Slot::Keyed(link));
                    self.links.reschedule();
                    role.on_dialled(self.egress.now, id, seen_as, self);
                }
            }
        }
    }

    #[cold]
    pub fn on_timer(&mut self, role: &mut impl Role) {
        while let Some(id) = self.links.setup.dials.pop_failed(self.egress.now) {
            self.report_closed(id, role);
        }
        self.links.setup.dials.repeat_hellos(&mut self.egress);
        self.links.setup.answers.expire(self.egress.now, &mut self.links.table);
        self.links.reschedule();
    }

    pub fn close_all(&mut self) {
        self.links.table.ids().for_each(|id| self.close(id));
    }

    /// The id stays taken during the call, so a dial made in it cannot be mistaken for this link.
    fn report_closed(&mut self, id: LinkId, role: &mut impl Role) {
        self.links.table.set(id, Slot::Held(self.address(id)));
        role.on_closed(self.egress.now, id, self);
        self.links.table.release(id);
    }
}

impl<C: Cipher> Net for Endpoint<'_, C> {
    fn key(&self) -> LinkKey {
        self.links.key()
    }

    #[inline]
    fn sent(&self) -> u64 {
        self.egress.meter.sent()
    }

    fn dial(&mut self, contact: Contact) -> Option<LinkId> {
        let Links { table, setup, .. } = &mut *self.links;
        let id = table.hold(contact.address)?;
        let Some(begun) = setup.cipher.dial(setup.secrets.draw(), contact.key, id.0.to_be_bytes())
        else {
            table.release(id);
            return None;
        };
        setup.dials.start(id, contact, begun, &mut setup.secrets, &mut self.egress);
        self.links.reschedule();
        Some(id)
    }

    fn punch(&mut self, viewer: SocketAddr) {
        for _ in 0..PUNCHES {
            Handshake::Punch(self.key()).send(viewer, &mut self.egress);
        }
    }

    fn close(&mut self, id: LinkId) {
        if let Some(link) = self.links.table.proven(id) {
            link.send(Kind::Close, &[], 0, &mut self.egress);
            self.links.table.release(id);
        } else if self.links.setup.dials.cancel(id) {
            self.links.table.release(id);
            self.links.reschedule();
        }
    }

    fn address(&self, id: LinkId) -> SocketAddr {
        self.links.table.address(id)
    }

    #[inline]
    fn send(&mut self, id: LinkId, message: &[u8], omitted: usize) {
        debug_assert!(message.len() + omitted <= MAX_MESSAGE);
        if let Some(link) = self.links.table.proven(id) {
            link.send(Kind::Message, message, omitted, &mut self.egress);
        }
    }

    fn post(&mut self, to: SocketAddr, postcard: &[u8]) {
        packet::send_postcard(to, postcard, &mut self.egress);
    }
}
