//! Telling a caller's new parents of it, and it of them: with cards, or by a request to punch.

use std::net::SocketAddr;

use super::Tracker;
use super::client_profile::ClientProfile;
use super::dealer::{Deal, Hand};
use super::peer_table::Entry;
use super::reachability::Route;
use super::request::Request;
use crate::webrtc::is_tab;
use crate::wire::{AdmissionDecision, Nat, PeerResponse, TrackerMessage};
use crate::{LinkProfile, Net, TimeDelta, UDP_OVERHEAD};

/// A native parent's NAT stays shut if its introduction is lost, and nobody asks for another.
const COPIES_BY_UDP: usize = 2;

/// A tab that goes on announcing has other requests to make, which wait while its reply is held.
const LONGEST_BRIEF_OFFER: TimeDelta = TimeDelta::millis(300);

/// A viewer with a public address takes itself for open, though a firewall may be in front of it. That is
/// rare, so it is told to expect only a caller that has been here for this many seconds. See journal 5300.
const FIREWALL_DOUBT_S: u16 = 2;

impl Tracker {
    /// Keeps the cards of a caller whose announcement has this `answer`, for as long as it is on offer.
    ///
    /// A tab that listens makes a request for every child or two. So in a crowd's rush even those
    /// that go on announcing are named only while their replies are held.
    pub(super) fn take_cards(
        &mut self,
        request: &Request,
        answer: &PeerResponse,
        net: &mut impl Net,
    ) {
        let Request { now, from, ref header, .. } = *request;
        let handler = &mut self.handlers[usize::from(header.rendition)];
        let table = if request.is_relay() { &handler.relays.table } else { &handler.table };
        if (header.card.is_none() && !is_tab(from)) || !table.is_on_offer(from) {
            return;
        }
        self.dealer.on_offer(now, (from, header.card), answer.retry_after);
        let goes_on = answer.decision == AdmissionDecision::AnnounceAck && !header.fed_by_origin;
        if let Some(time) = handler.offer_time_in_crowd()
            && goes_on
            && self.dealer.has_deck(from)
        {
            let time = time.min(LONGEST_BRIEF_OFFER);
            handler.table.end_offer_at(from, now + time);
            if self.dealer.is_out_of_cards(from) {
                handler.table.stop_offering(from);
            }
            self.send_to_tab(from, &TrackerMessage::BriefOffer(time), net);
        }
    }

    /// Sends whatever must go before the `answer` that names these `parents`.
    pub(super) fn introduce(
        &mut self,
        (request, mut hand): (&Request, Option<&mut Hand>),
        answer: PeerResponse,
        parents: Vec<(Entry, Route)>,
        net: &mut impl Net,
    ) -> PeerResponse {
        let (child, rendition) = (request.from, usize::from(request.header.rendition));
        let is_rush = hand.is_some() && self.handlers[rendition].rush.is_on();
        let has_waited = request.header.age_s >= FIREWALL_DOUBT_S;
        // What goes to tabs is paid for by the driver.
        let (mut own_bytes, mut drivers_bytes) = (0, 0);
        for (parent, route) in parents {
            let address = parent.contact.address;
            let deal = hand.as_deref_mut().map(|it| self.dealer.deal((child, it), &parent));
            match deal.unwrap_or(Deal::BySignals) {
                Deal::Linked => {}
                Deal::BySignals => {
                    drivers_bytes += LinkProfile::between(&[child, address]).signalling_bytes;
                    let may_filter = has_waited && !is_tab(child) && !is_tab(address);
                    if route.needs_punch || may_filter || self.dealer.has_deck(address) {
                        let (token, viewers) = (parent.token, vec![route.child]);
                        let punch = TrackerMessage::PunchRequest { token, viewers };
                        own_bytes += self.send_unconnected(address, &punch, net);
                    }
                }
                Deal::Pair { to_child, to_parent } => {
                    let [to_child, to_parent] =
                        [to_child, to_parent].map(TrackerMessage::Introduction);
                    drivers_bytes += self.send_to_tab(child, &to_child, net);
                    if is_tab(address) {
                        drivers_bytes += self.send_to_tab(address, &to_parent, net)
                            + ClientProfile::of(address).reply_bytes;
                    } else if parent.paths.reach.nat != Nat::Open || parent.paths.reach.ipv6 {
                        for _ in 0..COPIES_BY_UDP {
                            own_bytes += self.send_unconnected(address, &to_parent, net);
                        }
                    }
                }
            }
            // Signals would cost the tracker more than all the rest of the join.
            if (is_rush || request.load.is_overloaded()) && self.dealer.is_out_of_cards(address) {
                self.handlers[rendition].table.stop_offering(address);
            }
        }
        hand.into_iter().for_each(|it| self.dealer.put_away(child, it));
        self.shedder.attribute(child, request.priority, own_bytes, drivers_bytes);
        PeerResponse { is_rush, ..answer }
    }

    pub(super) fn send_to_tab(
        &mut self,
        tab: SocketAddr,
        message: &TrackerMessage,
        net: &mut impl Net,
    ) -> usize {
        let message = message.write();
        net.send_unconnected(tab, &message);
        let bytes = message.len() + 1 + UDP_OVERHEAD;
        self.shedder.note_overhead(bytes as u64);
        bytes
    }
}
