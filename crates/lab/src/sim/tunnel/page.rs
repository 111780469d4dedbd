//! What only a tab has: the shipped [`Posts`], and the requests and cards that those ask for.

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_proto::Instant;
use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::webrtc::{Mapping, Pairing, PostStep, Posts, Signalling, Situation, parts};
use swarmcast_proto::wire::TrackerMessage;

use super::gathering::{Gathering, Name};
use super::requests::Requests;
use crate::network::{HostId, World};
use crate::sim::https::Https;

/// What a tab's viewer says of trackers.
#[derive(Clone, Copy)]
pub struct TrackerChoice {
    /// The one that it calls, and the one that it would call next.
    pub trackers: [SocketAddr; 2],
    pub is_rush: bool,
}

/// What is left to the channels.
pub enum PageStep {
    Pair(Box<Pairing>),
    Send(SocketAddr, Vec<u8>),
}

pub struct Page {
    pub posts: Posts,
    pub requests: Requests,
    pub gathering: Gathering,
    pub choice: TrackerChoice,
    /// The id of each card that awaits a peer, and that by which checks name it.
    pub cards: Vec<(u32, u32)>,
    /// The trackers that it has connected to, and that the node has yet to be told of.
    pub connected: Vec<SocketAddr>,
    /// Its first POST stands for the one by which a real page asks an edge for a quick start.
    starts_quickly: bool,
    /// What is left of the last reply.
    inbox: VecDeque<(SocketAddr, Vec<u8>)>,
}

impl Page {
    pub fn new(world: &World, id: HostId) -> Self {
        let origin = world.server_address(HostId::ORIGIN);
        Self {
            posts: Posts::default(),
            requests: Requests::default(),
            gathering: Gathering::new(
                world.host(id).changes_ports,
                world.lan_address(id).is_some(),
            ),
            choice: TrackerChoice { trackers: [origin; 2], is_rush: false },
            cards: Vec::new(),
            connected: Vec::new(),
            starts_quickly: world.edge().is_some() && !world.scenario.origin.tickets,
            inbox: VecDeque::new(),
        }
    }

    /// A real core asks for the time only once the page's own first POST has been answered. Otherwise it
    /// would take the handshakes for its round trip, and never find that its line is full.
    pub fn send(&mut self, now: Instant, tracker: SocketAddr, datagram: &[u8]) {
        let is_first = self.starts_quickly && self.requests.seen_as.is_none();
        if !(is_first && unconnected_payload(datagram).is_some_and(TrackerMessage::is_time_request))
        {
            self.posts.send(now, tracker, datagram);
        }
    }

    /// The next datagram that a tracker's reply has brought.
    pub fn poll_datagram(
        &mut self,
        now: Instant,
        https: &mut Https,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        while self.inbox.is_empty() {
            let Some((id, body)) = self.requests.on_event(now, https.poll()?, https) else {
                continue;
            };
            let Some(datagrams) = body.as_deref().and_then(parts) else {
                self.posts.on_failure(now, id);
                continue;
            };
            if let Some(from) = self.posts.on_reply(now, id, &datagrams) {
                self.inbox.extend(datagrams.into_iter().map(|it| (from, it.to_vec())));
            }
        }
        self.inbox.pop_front()
    }

    /// Takes the steps of its POSTs, as far as the next that concerns a channel.
    #[inline]
    pub fn poll(
        &mut self,
        now: Instant,
        signalling: &Signalling,
        https: &mut Https,
    ) -> Option<PageStep> {
        let situation = Situation {
            signalling,
            tracker: self.choice.trackers[0],
            is_rush: self.choice.is_rush,
            // `Posts` knows by itself when the first reply has brought it.
            knows_rtp_policy: false,
            may_be_absent: self.gathering.search.mapping() == Mapping::Unknown,
        };
        while self.inbox.is_empty() {
            match self.posts.poll(now, situation)? {
                PostStep::MakeCard(id, _) => self.gathering.add(now, Name::Card(id)),
                PostStep::DropCard(id) => self.forget_card(id),
                PostStep::Pair(pairing) => {
                    self.forget_card(pairing.card);
                    return Some(PageStep::Pair(pairing));
                }
                PostStep::Send(to, datagram) => return Some(PageStep::Send(to, datagram)),
                PostStep::Post { id, tracker, hold, parts } => {
                    if self.requests.seen_as.is_none() {
                        self.gathering.find_address(now);
                    }
                    self.requests.post(now, (id, tracker), (hold, &parts), https);
                }
                PostStep::Abort(id) => self.requests.abort(id, https),
                PostStep::Connected(tracker) => self.connected.push(tracker),
                PostStep::Refused(_) => {}
            }
        }
        None
    }

    fn forget_card(&mut self, id: u32) {
        self.gathering.remove(Name::Card(id));
        self.cards.retain(|&(card, _)| card != id);
    }
}
