//! Holds leases for HLS players, which cannot ask for their own. See journal 1422.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use crate::auth::{CheckedTicket, TrackerAuthorizer};
use crate::edge::{EdgeServer, LiveRendition, Usage};
use crate::origin::exchange::{PlayerId, PlayerMove};
use crate::wire::{Denial, EdgeDecision, EdgeRequest, Place, Purpose, Server};
use crate::{Instant, Rate, Ticket, TimeDelta};

/// A cache may repeat an answer for this long, so a player is heard from about this often.
const ANSWER_LIFE: TimeDelta = TimeDelta::secs(10);
/// A player that is still playing has asked again by then.
const OVERDUE: TimeDelta = TimeDelta::secs(12);
/// A player that has asked for nothing for this long has gone.
pub(super) const SILENCE: TimeDelta = TimeDelta::secs(25);
/// The same for one that has had only the master playlist.
const FIRST_SILENCE: TimeDelta = TimeDelta::secs(8);
/// One that comes from another server and finds no room goes on for this long, in which that server
/// hands over its place, or is found to be lost.
const GRACE: TimeDelta = TimeDelta::secs(4);
const SWEEP: TimeDelta = TimeDelta::secs(1);
/// An address passes on no more unused leases while this many of its sessions have none.
const MAX_DISPLACED: usize = 16;
/// A player asks for a playlist and a segment about every two seconds.
const REQUESTS_PER_S: f64 = 1.0;
/// A player begins with three segments, and then takes each about a second after it is listed.
const BACKLOG: TimeDelta = TimeDelta::secs(5);
/// What MPEG-TS adds: a share for its headers, and a rate for tables and the stuffing after each frame.
const TS_OVERHEAD: (f64, Rate) = (1.02, Rate::kbps(90));
const MAX_PLAYERS: usize = 1 << 20;

/// An HLS player wants a playlist.
#[derive(Clone, Debug)]
pub struct PlayerRequest {
    /// Its own address, and not its cache's.
    pub address: IpAddr,
    /// Drawn at random with each master playlist.
    pub session: u64,
    /// How far it has got.
    pub stage: PlayerStage,
    /// Where it fetches from.
    pub server: Server,
    /// The rendition whose picture it wants, if any.
    pub rendition: Option<u8>,
    /// The one in its address.
    pub ticket: Option<Ticket>,
}

/// What is known of a player from its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlayerStage {
    /// It wants a master playlist.
    Joining,
    /// Some server let it in, at this rendition.
    Admitted(u8),
}

/// A player may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlayerGrant {
    /// The one that its lease is for.
    pub rendition: u8,
    /// A bit for each rendition that costs more than that.
    pub too_dear: u8,
    /// For how long it need not ask again.
    pub lasts: TimeDelta,
    /// Its lease is billed by the time. Otherwise each segment must be.
    pub is_billed: bool,
}

/// Why a player may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlayerRefusal {
    /// Its ticket will not do.
    Ticket(Denial),
    /// There is no room for it there.
    Full(Server),
    /// No video is coming.
    OffAir,
    /// Too many tickets are waiting to be checked, or the last run's viewers are still showing their places.
    Busy,
    /// Its ticket's keepers have yet to answer, so it should ask again in a moment.
    Uncounted,
}

struct Player {
    /// The port tells it from others at its address.
    lease: (SocketAddr, u32),
    server: Server,
    place: Option<Place>,
    /// That of its lease, and the one that it last asked for.
    leased: u8,
    played: u8,
    /// When its lease is to be renewed, and when it ends.
    term: (Instant, Instant),
    ticket: Option<CheckedTicket>,
    /// When it first asked here, and when it last did.
    came: Instant,
    seen: Instant,
    /// For how long since then this server has been paused, and so could not have heard it.
    unheard: TimeDelta,
    /// It was let in here, as a newcomer.
    has_joined: bool,
    has_played: bool,
    /// It was let in elsewhere or earlier, and its place is not known here.
    is_returning: bool,
    /// It has no lease here, and may go on without until then. That is [`Instant::NEVER`] from when its
    /// place goes to another server until it asks here again.
    grace_ends: Option<Instant>,
    /// What it is taken to have fetched, and up to when.
    bytes: u64,
    playing_time: TimeDelta,
    counted: Instant,
    /// The part of those bytes and that time which it probably did not play, unless it asks again.
    doubtful: (u64, TimeDelta),
}

#[derive(Default)]
pub(super) struct Players {
    all: BTreeMap<PlayerId, Player>,
    /// What the other servers have yet to be told. See journal 3451.
    pub moves: Vec<PlayerMove>,
    /// It goes into each lease's number, so that a session cannot renew one that it has passed on.
    arrivals: u32,
    next_sweep: Instant,
}

impl Players {
    /// How many are playing.
    pub fn count(&self) -> usize {
        let swept = self.next_sweep - SWEEP;
        self.all.values().filter(|it| it.has_played && swept - it.seen < SILENCE).count()
    }

    /// The holders of leases that are only being kept for them. They are no part of the audience.
    pub fn absent(&self) -> impl Iterator<Item = SocketAddr> {
        let swept = self.next_sweep - SWEEP;
        let absent =
            self.all.values().filter(move |it| !it.has_played || swept - it.seen > OVERDUE);
        absent.map(|it| it.lease.0)
    }

    pub fn admit(
        &mut self,
        now: Instant,
        request: &PlayerRequest,
        authorizer: &mut TrackerAuthorizer,
        edge: &mut EdgeServer,
    ) -> Result<PlayerGrant, PlayerRefusal> {
        let key = (request.address, request.session);
        let known = self.all.get(&key).and_then(|it| it.ticket);
        let ticket = authorizer.check_player(now, request.address, request.ticket.as_ref(), known);
        // Its folder has that ticket in it, so it will never be let on again.
        if matches!(ticket, Some(Err(Denial::Expired)))
            && let Some(player) = self.all.remove(&key)
        {
            player.leave(now, edge);
        }
        let ticket = ticket.ok_or(PlayerRefusal::Busy)?.map_err(PlayerRefusal::Ticket)?;
        let ladder = edge.live_renditions(now);
        let mut player = match self.all.remove(&key) {
            Some(player) => player,
            None => self.let_in(now, request, edge, &ladder)?,
        };
        // Only one that there is room for takes any of its ticket's addresses.
        match ticket.map_or(Some(Ok(())), |it| authorizer.count_use(now, it.used)) {
            Some(Ok(())) => {}
            Some(Err(why)) => {
                player.leave(now, edge);
                return Err(PlayerRefusal::Ticket(why));
            }
            None => {
                self.all.insert(key, Player { ticket, ..player });
                return Err(PlayerRefusal::Uncounted);
            }
        }
        if player.grace_ends == Some(Instant::NEVER) {
            (player.came, player.grace_ends) = (now, Some(now + GRACE));
            self.moves.push(PlayerMove::Came(key));
        }
        if let Some(ends) = player.grace_ends.take().filter(|_| !player.renew(now, edge)) {
            let grant = PlayerGrant {
                rendition: player.leased,
                too_dear: 0,
                lasts: ends - now,
                is_billed: true,
            };
            let refusal = PlayerRefusal::Full(player.server);
            self.all.insert(key, Player { ticket, seen: now, grace_ends: Some(ends), ..player });
            return if now < ends { Ok(grant) } else { Err(refusal) };
        }
        let price = |id| ladder.iter().find(|it| it.id == id).map(|it| it.price);
        let dearer = request.rendition.filter(|&id| price(id) > price(player.leased));
        let outcome = dearer.map_or(Ok(()), |id| player.lease(now, id, edge));
        player.ticket = ticket;
        if outcome.is_ok() {
            (player.seen, player.played) = (now, request.rendition.unwrap_or(player.played));
            (player.doubtful, player.unheard) = ((0, TimeDelta::ZERO), TimeDelta::ZERO);
            if request.rendition.is_some() && !std::mem::replace(&mut player.has_played, true) {
                // One that comes from another run has played about as long on that run's last answer.
                player.counted = now - BACKLOG;
            }
        }
        let (rendition, server) = (player.leased, player.server);
        self.all.insert(key, player);
        outcome.map_err(|_| PlayerRefusal::Full(server))?;
        let too_dear = ladder.iter().filter(|it| Some(it.price) > price(rendition));
        Ok(PlayerGrant {
            rendition,
            too_dear: too_dear.map(|it| 1 << it.id).sum(),
            lasts: ticket.map_or(ANSWER_LIFE, |it| it.left.min(ANSWER_LIFE)),
            is_billed: true,
        })
    }

    /// A player that is not known here, with a lease or a [`GRACE`].
    fn let_in(
        &mut self,
        now: Instant,
        request: &PlayerRequest,
        edge: &mut EdgeServer,
        ladder: &[LiveRendition],
    ) -> Result<Player, PlayerRefusal> {
        let server = if edge.budget.is_some() { request.server } else { Server::Origin };
        if self.all.len() >= MAX_PLAYERS {
            return Err(PlayerRefusal::Busy);
        }
        let best = ladder.iter().max_by_key(|it| it.price).map(|it| it.id);
        let leased = match request.stage {
            PlayerStage::Admitted(id) if ladder.iter().any(|it| it.id == id) => id,
            PlayerStage::Admitted(id) => best.unwrap_or(id),
            PlayerStage::Joining => best.ok_or(PlayerRefusal::OffAir)?,
        };
        let is_joining = request.stage == PlayerStage::Joining;
        self.arrivals = self.arrivals.wrapping_add(1);
        let mut player = Player {
            lease: (
                (request.address, request.session as u16).into(),
                (request.session >> 16) as u32 ^ self.arrivals,
            ),
            server,
            place: None,
            leased,
            played: leased,
            term: (now, now),
            ticket: None,
            came: now,
            seen: now,
            unheard: TimeDelta::ZERO,
            has_joined: is_joining,
            has_played: false,
            is_returning: !is_joining,
            grace_ends: None,
            bytes: 0,
            playing_time: TimeDelta::ZERO,
            counted: now,
            doubtful: (0, TimeDelta::ZERO),
        };
        let may_have_moved = !is_joining && edge.is_one_of_several();
        if may_have_moved && server == Server::Edge {
            self.moves.push(PlayerMove::Came((request.address, request.session)));
        }
        if player.renew(now, edge) {
            return Ok(player);
        }
        if may_have_moved {
            return Ok(Player { grace_ends: Some(now + GRACE), ..player });
        }
        if edge.holds_newcomers(now, server) {
            return Err(PlayerRefusal::Busy);
        }
        // Some players fetch the master playlist twice, and the second must not be refused for the first.
        let mut neighbours = self.all.range((request.address, 0)..=(request.address, u64::MAX));
        let displaced = neighbours.clone().filter(|(_, it)| it.grace_ends.is_some()).count();
        let is_unused = |it: &Player| it.has_joined && !it.has_played && it.grace_ends.is_none();
        let unused = neighbours.find(|(_, it)| is_joining && is_unused(it) && it.server == server);
        let unused = unused.map(|(&key, _)| key).filter(|_| displaced < MAX_DISPLACED);
        let unused =
            unused.and_then(|key| self.all.get_mut(&key)).ok_or(PlayerRefusal::Full(server))?;
        // The first session stays known, or its folder would pass for a place in the run before this.
        Ok(std::mem::replace(unused, Player { grace_ends: Some(now), ..player }))
    }

    /// Takes in what another server says of a player.
    pub fn on_move(&mut self, now: Instant, news: PlayerMove, edge: &mut EdgeServer) {
        let (PlayerMove::Came(id) | PlayerMove::Held(id, _)) = news;
        let Some(player) = self.all.get_mut(&id).filter(|it| it.server == Server::Edge) else {
            return;
        };
        let came_in_a_break = player.is_returning && player.grace_ends.is_none();
        match news {
            PlayerMove::Came(_) => {
                let place = player.place.filter(|_| !player.is_returning);
                self.moves.extend(place.map(|it| PlayerMove::Held(id, it)));
            }
            PlayerMove::Held(_, place) if player.is_in_grace(now) || came_in_a_break => {
                (player.place, player.is_returning) = (Some(place), false);
                if edge.live_renditions(now).iter().any(|it| it.id == place.rendition) {
                    player.leased = place.rendition;
                }
                if player.renew(now, edge) {
                    player.grace_ends = None;
                }
            }
            // There was room for it here, so it needs that place no more.
            PlayerMove::Held(_, place) if player.grace_ends.is_none() => {
                if now - player.came < GRACE {
                    edge.claimed_places.insert(place.seniority);
                }
            }
            PlayerMove::Held(..) => {}
        }
    }

    /// If `place` is a player's, stops renewing and billing its lease, which another server has taken on.
    pub fn on_place_claimed(&mut self, now: Instant, place: u64, edge: &mut EdgeServer) {
        let Some(lease) = edge.holder_of(place) else { return };
        let mut neighbours = self.all.range_mut((lease.0.ip(), 0)..=(lease.0.ip(), u64::MAX));
        let Some((_, player)) = neighbours.find(|(_, it)| it.lease == lease) else { return };
        let requests = requests_in(player.playing_time).into();
        edge.stop_billing(now, lease, Usage { bytes: player.bytes, requests });
        player.refund(edge);
        (player.term, player.has_played) = ((now, now), false);
        (player.grace_ends, player.doubtful) = (Some(Instant::NEVER), (0, TimeDelta::ZERO));
    }

    /// Renews the leases of those who are still there, and gives back the rest.
    pub fn tick(&mut self, now: Instant, is_passive: bool, edge: &mut EdgeServer) {
        if now < self.next_sweep || self.all.is_empty() {
            return;
        }
        // Where there are separate trackers, the players of a server that is paused go to the others.
        let was_paused = now - self.next_sweep > SWEEP && !edge.is_one_of_several();
        let paused_at = if was_paused { self.next_sweep } else { now };
        self.next_sweep = now + SWEEP;
        let ladder = edge.live_renditions(now);
        self.all.retain(|&id, player| {
            // Its lease may be at another server, so it takes one here only when it asks or is handed over.
            if player.grace_ends.is_some() {
                if player.is_in_grace(now) && player.server == Server::Edge {
                    self.moves.push(PlayerMove::Came(id));
                }
                return now - player.seen < SILENCE;
            }
            let rate = ladder.iter().find(|it| it.id == player.played).map(|it| it.recent_rate);
            player
                .count(now, rate.map_or(Rate::ZERO, |it| it.scaled(TS_OVERHEAD.0) + TS_OVERHEAD.1));
            player.unheard += (now - paused_at.max(player.seen)).max(TimeDelta::ZERO);
            let silence = match (player.has_played, player.server) {
                (false, _) => FIRST_SILENCE,
                // Those of an origin that stands by have gone to the other. See journal 3742.
                _ if is_passive => SILENCE,
                // It may have gone on asking its cache for as long as the last answer held.
                (true, Server::Edge) => ANSWER_LIFE + SILENCE + player.unheard,
                (true, Server::Origin) => SILENCE + player.unheard,
            };
            let stays =
                now - player.seen < silence && (now < player.term.0 || player.renew(now, edge));
            if !stays {
                player.leave(now, edge);
            }
            stays
        });
    }
}

impl Player {
    fn is_in_grace(&self, now: Instant) -> bool {
        self.grace_ends.is_some_and(|ends| now < ends && ends != Instant::NEVER)
    }

    fn leave(&self, now: Instant, edge: &mut EdgeServer) {
        self.ask(now, None, self.leased, edge);
        self.place.inspect(|it| edge.forget_place(now, it, self.seen));
        self.refund(edge);
    }

    fn refund(&self, edge: &mut EdgeServer) {
        let (bytes, time) = self.doubtful;
        edge.refund(self.server, Usage { bytes, requests: requests_in(time).into() });
    }

    /// Only the cache knows what it fetches. It is taken to play for as long as its last answer holds,
    /// and then until it would ask again. If it never does, it is taken to have left half way.
    fn count(&mut self, now: Instant, rate: Rate) {
        let until = now.min(self.seen + OVERDUE);
        let time = (until - std::mem::replace(&mut self.counted, now)).max(TimeDelta::ZERO);
        if self.has_played {
            self.bytes += rate.bytes_in(time);
            self.playing_time += time;
            let late = (until - (self.seen + ANSWER_LIFE / 2)).clamp(TimeDelta::ZERO, time);
            self.doubtful = (self.doubtful.0 + rate.bytes_in(late), self.doubtful.1 + late);
        }
    }

    /// Returns whether it may go on, if need be at a lower rendition.
    fn renew(&mut self, now: Instant, edge: &mut EdgeServer) -> bool {
        match self.lease(now, self.leased, edge) {
            Ok(()) => true,
            Err(Some(lower)) if lower != self.leased && self.lease(now, lower, edge).is_ok() => {
                true
            }
            Err(_) => now < self.term.1,
        }
    }

    /// On a refusal it returns the best rendition that there may be room for.
    fn lease(
        &mut self,
        now: Instant,
        rendition: u8,
        edge: &mut EdgeServer,
    ) -> Result<(), Option<u8>> {
        if self.is_returning {
            self.place = edge.former_place(now, self.server, rendition);
        }
        let response = self.ask(now, Some(Purpose::NoPath), rendition, edge);
        match response.decision {
            EdgeDecision::Granted(grant) if grant.server == self.server => {
                self.term = (now + grant.terms.duration / 2, now + grant.terms.duration);
                (self.leased, self.place, self.is_returning) = (rendition, response.place, false);
                Ok(())
            }
            // It is offered the origin's own port, where it cannot go.
            EdgeDecision::Granted(_) => {
                edge.note_refusal(now);
                self.ask(now, None, rendition, edge);
                self.term = (now, now);
                Err(edge.live_renditions(now).iter().min_by_key(|it| it.price).map(|it| it.id))
            }
            // With no new video there is nothing to pay for.
            EdgeDecision::NoStream => Ok(()),
            _ => {
                self.term.1 = if response.revoked.is_some() { now } else { self.term.1 };
                Err(response.best)
            }
        }
    }

    fn ask(
        &self,
        now: Instant,
        purpose: Option<Purpose>,
        rendition: u8,
        edge: &mut EdgeServer,
    ) -> crate::wire::EdgeResponse {
        let request = EdgeRequest {
            holder: self.lease.1,
            server: self.server,
            drawn: self.bytes,
            unbilled_bytes: 0,
            unbilled_requests: 0,
            lost_bytes: 0,
            whole_stream: true,
            is_behind: false,
            purpose,
            waited: 0,
            place: self.place,
            is_served: false,
            requests: requests_in(self.playing_time),
        };
        edge.on_request(now, (self.lease.0, TOKEN), rendition, request)
    }
}

fn requests_in(time: TimeDelta) -> u32 {
    (time.as_secs_f64() * REQUESTS_PER_S) as u32
}

/// Marks players' leases, so that no datagram is sent to tell them of anything.
pub(super) const TOKEN: u64 = u64::MAX - 1;

#[cfg(test)]
mod bill_tests {
    use super::*;
    use crate::auth::CredentialVerifier;
    use crate::edge::{ObjectMaker, Price};
    use crate::fixtures::*;
    use crate::params::EdgeParams;

    /// For how many seconds of video a player is billed, if it asks at these times and then leaves.
    fn seconds_billed(questions_s: &[u32]) -> f64 {
        let mut edge = EdgeServer::new(&EdgeParams::DEFAULT, &key(), MAX_DELAY, at(0));
        edge.budget = Some(Rate::kbps(100_000));
        let verifier = CredentialVerifier { stream: key().stream(), wall_clock: (0, at(0)) };
        let mut authorizer = TrackerAuthorizer::new(verifier, false, at(0));
        let (mut objects, mut players) = (ObjectMaker::new(&key(), MAX_DELAY), Players::default());
        let request = PlayerRequest {
            address: address(1).ip(),
            session: 1,
            stage: PlayerStage::Joining,
            server: Server::Edge,
            rendition: Some(0),
            ticket: None,
        };
        for second in 0..80 {
            let now = at(i64::from(second) * 1_000);
            let price = Price { rate: BITRATE, excess: 0.0, least: BITRATE };
            for seq in second * 10..second * 10 + 10 {
                edge.push(objects.push(&generation(EPOCH, seq, 100), price));
            }
            edge.tick(now, Rate::ZERO, Rate::ZERO);
            if questions_s.contains(&second) {
                players.admit(now, &request, &mut authorizer, &mut edge).unwrap();
            }
            players.tick(now, false, &mut edge);
        }
        let rate = BITRATE.scaled(TS_OVERHEAD.0) + TS_OVERHEAD.1;
        rate.time_for(edge.stats(Server::Edge).usage.bytes).as_secs_f64()
    }

    #[test]
    fn a_player_is_billed_for_its_backlog_and_for_half_of_its_last_answer() {
        assert_eq!(seconds_billed(&[5, 15, 25, 35]).round(), 5.0 + 30.0 + 5.0);
    }
}

#[cfg(test)]
mod ticket_tests {
    use super::*;
    use crate::Claims;
    use crate::auth::{CredentialIssuer, CredentialVerifier, TicketPolicy};
    use crate::fixtures::*;
    use crate::params::EdgeParams;

    #[test]
    fn a_player_is_not_counted_once_it_has_been_told_that_its_ticket_has_expired() {
        let mut edge = EdgeServer::new(&EdgeParams::DEFAULT, &key(), MAX_DELAY, at(0));
        let verifier = CredentialVerifier { stream: key().stream(), wall_clock: (0, at(0)) };
        let mut authorizer = TrackerAuthorizer::new(verifier, true, at(0));
        let policy = TicketPolicy { required: true, ..Default::default() };
        authorizer.issuer = Some(CredentialIssuer::new(key(), policy));
        let claims = Claims { expires_s: 10, subject: None, relay: false };
        let request = PlayerRequest {
            address: address(1).ip(),
            session: 1,
            stage: PlayerStage::Admitted(0),
            server: Server::Origin,
            rendition: Some(0),
            ticket: Some(Ticket::mint(&claims, &key().stream(), &key()).unwrap()),
        };
        let mut players = Players::default();
        let outcomes = [9_000, 10_000].map(|ms| {
            (players.admit(at(ms), &request, &mut authorizer, &mut edge).err(), players.count())
        });
        assert_eq!(outcomes, [(None, 1), (Some(PlayerRefusal::Ticket(Denial::Expired)), 0)]);
    }
}

#[cfg(test)]
mod place_tests {
    use super::*;
    use crate::auth::CredentialVerifier;
    use crate::edge::{ObjectMaker, Price};
    use crate::fixtures::*;
    use crate::params::EdgeParams;

    /// An origin whose edge has room for a few players.
    struct Rig {
        edge: EdgeServer,
        authorizer: TrackerAuthorizer,
        objects: ObjectMaker,
        players: Players,
        now: Instant,
        seq: u32,
        is_passive: bool,
    }

    impl Rig {
        fn at_age(seconds: u32) -> Self {
            let verifier = CredentialVerifier { stream: key().stream(), wall_clock: (0, at(0)) };
            let mut rig = Self {
                edge: EdgeServer::new(&EdgeParams::DEFAULT, &key(), MAX_DELAY, at(0)),
                authorizer: TrackerAuthorizer::new(verifier, false, at(0)),
                objects: ObjectMaker::new(&key(), MAX_DELAY),
                players: Players::default(),
                now: at(0),
                seq: 0,
                is_passive: false,
            };
            rig.edge.budget = Some(BITRATE.scaled(10.0));
            rig.run(seconds);
            rig
        }

        /// Session 1 is among those that have filled it, and is at host 1.
        fn full() -> Self {
            let mut rig = Self::at_age(40);
            assert!(rig.plays(1, 1));
            rig.run_in_a_rush(3);
            assert!(rig.plays(1, 1) && !rig.plays(99, 99));
            rig
        }

        fn run(&mut self, seconds: u32) {
            for _ in 0..seconds {
                let price = Price { rate: BITRATE, excess: 0.0, least: BITRATE };
                for seq in self.seq..self.seq + 10 {
                    self.edge.push(self.objects.push(&generation(EPOCH, seq, 100), price));
                }
                (self.now, self.seq) = (self.now + SWEEP, self.seq + 10);
                self.edge.tick(self.now, Rate::ZERO, Rate::ZERO);
                self.players.tick(self.now, self.is_passive, &mut self.edge);
            }
        }

        fn run_in_a_rush(&mut self, seconds: u32) {
            for _ in 0..seconds {
                self.run(1);
                (10..30).for_each(|it| _ = self.plays(it, it.into()));
            }
        }

        fn asks(&mut self, host: u8, session: u64, stage: PlayerStage) -> bool {
            self.refusal(host, session, stage).is_none()
        }

        fn refusal(&mut self, host: u8, session: u64, stage: PlayerStage) -> Option<PlayerRefusal> {
            let request = PlayerRequest {
                address: [12, 0, host, 1].into(),
                session,
                stage,
                server: Server::Edge,
                rendition: (stage != PlayerStage::Joining).then_some(0),
                ticket: None,
            };
            self.players.admit(self.now, &request, &mut self.authorizer, &mut self.edge).err()
        }

        fn plays(&mut self, host: u8, session: u64) -> bool {
            self.asks(host, session, PlayerStage::Admitted(0))
        }
    }

    #[test]
    fn a_player_that_only_the_origins_own_port_has_room_for_counts_as_refused() {
        let mut rig = Rig::at_age(40);
        rig.edge.set_admission(rig.now, Default::default());
        rig.edge.tick(rig.now, BITRATE.scaled(100.0), BITRATE.scaled(100.0));
        assert!(!rig.asks(1, 1, PlayerStage::Joining));
        assert!(rig.edge.lease_use(rig.now).is_refusing);
    }

    #[test]
    fn a_newcomer_that_waits_for_the_last_runs_players_is_not_told_that_the_edge_is_full() {
        let mut rig = Rig::at_age(1);
        rig.edge.expect_places();
        assert_eq!(rig.refusal(1, 1, PlayerStage::Joining), Some(PlayerRefusal::Busy));
        rig.run(4);
        assert_eq!(rig.refusal(1, 1, PlayerStage::Joining), None);
    }

    #[test]
    fn no_more_get_into_a_new_run_by_joining_together_than_one_by_one() {
        let (mut singly, mut together) = (Rig::at_age(8), Rig::at_age(8));
        let room =
            (0..40).filter(|&it| singly.asks(1, it, PlayerStage::Joining) && singly.plays(1, it));
        let joined =
            Vec::from_iter((0..40).filter(|&it| together.asks(1, it, PlayerStage::Joining)));
        let playing = joined.iter().filter(|&&it| together.plays(1, it)).count();
        assert_eq!((playing, joined.len()), (room.count(), playing + 16));
    }

    #[test]
    fn a_player_that_joins_twice_gets_the_last_place_and_only_that() {
        let mut rig = Rig::at_age(40);
        let last =
            (1..40).take_while(|&it| rig.asks(it, it.into(), PlayerStage::Joining)).last().unwrap();
        assert!(rig.asks(last, 99, PlayerStage::Joining));
        assert_eq!([last.into(), 99].map(|it| rig.plays(last, it)), [false, true]);
    }

    #[test]
    fn a_place_is_kept_for_25_s_after_the_caches_last_answer_has_run_out() {
        for (seconds, is_kept) in [(34, true), (60, false)] {
            let mut rig = Rig::full();
            rig.run_in_a_rush(seconds);
            assert_eq!(rig.players.all.keys().any(|it| it.1 == 1), is_kept);
            assert_eq!(rig.plays(1, 1), is_kept);
        }
    }

    #[test]
    fn a_silent_player_is_counted_for_25_s_and_kept_no_longer_by_an_origin_that_stands_by() {
        for is_passive in [false, true] {
            let mut rig = Rig::at_age(40);
            assert!(rig.plays(1, 1));
            rig.is_passive = is_passive;
            rig.run(24);
            assert_eq!(rig.players.count(), 1);
            rig.run(1);
            assert_eq!((rig.players.count(), rig.players.all.is_empty()), (0, is_passive));
        }
    }

    #[test]
    fn no_room_is_kept_for_players_that_a_paused_origin_has_forgotten() {
        let mut rig = Rig::full();
        (rig.now, rig.is_passive) = (rig.now + TimeDelta::secs(60), true);
        rig.edge.tick(rig.now, Rate::ZERO, Rate::ZERO);
        rig.players.tick(rig.now, true, &mut rig.edge);
        assert!(rig.players.all.is_empty());
        rig.run(4);
        assert!(rig.plays(1, 1));
    }

    #[test]
    fn the_origins_own_pause_is_not_a_players_silence() {
        let mut rig = Rig::full();
        rig.now += TimeDelta::secs(60);
        rig.run_in_a_rush(20);
        assert!(rig.plays(1, 1));
    }
}
