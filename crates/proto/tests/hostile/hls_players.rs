//! HLS players on a full edge, whose cache asks about each at whichever server it can reach.

use std::net::SocketAddr;

use swarmcast_proto::edge::Server;
use swarmcast_proto::*;

use crate::rig::*;
use crate::trackers::{EDGE_BUDGET, TRACKER_CAP, good_key, secs, servers, ticket};

const OPENS_TWO_TRACKERS: Rate = Rate::kbps(200_000);

#[derive(Default)]
struct Cache {
    /// Each player that was let in, and until when its last answer holds.
    players: Vec<(PlayerRequest, Instant)>,
    out_of_reach: Vec<SocketAddr>,
    /// The time and the session of each that was refused in mid-play.
    lost: Vec<(Instant, u64)>,
}

fn newcomer(nth: u16) -> PlayerRequest {
    PlayerRequest {
        address: address(100 + nth, 1, 0).ip(),
        session: u64::from(nth) * 0x1_0001 + 1,
        stage: PlayerStage::Joining,
        server: Server::Edge,
        rendition: None,
        ticket: None,
    }
}

impl Cache {
    /// As nginx does, it tries the open trackers, each player's own first, and then the origins.
    fn ask(
        &self,
        swarm: &mut Swarm,
        request: &PlayerRequest,
    ) -> Result<PlayerGrant, PlayerRefusal> {
        let (now, mut answer) = (swarm.now, Err(PlayerRefusal::OffAir));
        let mut trackers = swarm.trackers.clone();
        trackers.rotate_left(request.session as usize % swarm.trackers.len().max(1));
        let all = trackers.iter().chain(&[ORIGIN, STANDBY]);
        for at in all.filter(|it| !self.out_of_reach.contains(it)) {
            match swarm.hosts.get_mut(at).map(|it| &mut it.program) {
                Some(Program::Tracker(node)) => {
                    let mut list =
                        node.role().tracker_list().into_iter().flat_map(|it| &it.trackers);
                    let is_open =
                        list.any(|it| it.weight > 0 && it.name.as_str() == at.to_string());
                    if is_open && let Ok(grant) = node.role_mut().admit_player(now, request) {
                        return Ok(grant);
                    }
                }
                Some(Program::Origin(node, _)) if answer == Err(PlayerRefusal::OffAir) => {
                    answer = node.role_mut().role.admit_player(now, request);
                }
                _ => {}
            }
        }
        answer
    }

    fn run(&mut self, swarm: &mut Swarm, span: TimeDelta) {
        swarm.run_with(span, |swarm| {
            let now = swarm.now;
            for (request, _) in Vec::from_iter(self.players.extract_if(.., |it| it.1 <= now)) {
                match self.ask(swarm, &request) {
                    Ok(grant) => self.players.push((request, now + grant.lasts)),
                    Err(_) => self.lost.push((now, request.session)),
                }
            }
        });
    }

    /// Returns whether it was let in.
    fn join(&mut self, swarm: &mut Swarm, nth: u16) -> bool {
        let is_let_in = self.ask(swarm, &newcomer(nth)).is_ok();
        let (stage, rendition) = (PlayerStage::Admitted(0), Some(0));
        let player = (PlayerRequest { stage, rendition, ..newcomer(nth) }, swarm.now);
        self.players.extend(is_let_in.then_some(player));
        is_let_in
    }

    /// Runs while a newcomer tries twice a second.
    fn run_in_a_rush(&mut self, swarm: &mut Swarm, seconds: u16) {
        for _ in 0..seconds * 2 {
            self.join(swarm, (self.players.len() + self.lost.len()) as u16);
            self.run(swarm, TimeDelta::millis(500));
        }
    }
}

fn full_edge(trackers: usize) -> (Swarm, Cache) {
    let (mut swarm, mut cache) = (servers(trackers, |it| it.has_standby = true), Cache::default());
    for at in [ORIGIN, STANDBY] {
        let origin = &mut swarm.origin_at(at).0.role;
        origin.set_edge_budget(Some(EDGE_BUDGET.scaled(3.0)));
        origin.set_cap(OPENS_TWO_TRACKERS);
    }
    swarm.run(secs(30));
    cache.run_in_a_rush(&mut swarm, 40);
    assert!((10..40).contains(&cache.players.len()), "{}", cache.players.len());
    (swarm, cache)
}

#[test]
fn a_player_that_has_left_is_not_in_the_audience_while_its_lease_is_kept() {
    for trackers in [0, 1] {
        let (mut swarm, mut cache) = (servers(trackers, |_| {}), Cache::default());
        swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET));
        swarm.run(secs(30));
        assert!(cache.join(&mut swarm, 0));
        let watching = |swarm: &mut Swarm| swarm.origin().0.role.audience().watching;
        cache.run(&mut swarm, secs(12));
        for _ in 0..25 {
            cache.run(&mut swarm, secs(1));
            assert_eq!(watching(&mut swarm), 1, "{trackers}");
        }
        swarm.run(secs(14));
        assert_eq!(
            (watching(&mut swarm), swarm.origin().0.role.hls_players()),
            (0, 1),
            "{trackers}"
        );
    }
}

#[test]
fn a_refused_player_counts_as_waiting_so_its_match_asks_for_enough_of_the_edge_to_let_it_in() {
    for trackers in [0, 1] {
        let (mut swarm, mut cache) = (servers(trackers, |_| {}), Cache::default());
        swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET));
        swarm.origin().0.role.set_edge_part(Rate::ZERO);
        swarm.run(secs(30));
        assert!(!cache.join(&mut swarm, 0));
        swarm.run_with(secs(10), |swarm| {
            let (now, origin) = (swarm.now, &mut swarm.origin().0.role);
            let waiting = origin.awaiting_leases(now);
            origin.set_edge_part(origin.demand_on_edge(now, waiting).needed);
        });
        assert!(cache.join(&mut swarm, 0), "{trackers}");
        cache.run(&mut swarm, secs(20));
        let now = swarm.now;
        assert_eq!(swarm.origin().0.role.awaiting_leases(now), 0);
    }
}

#[test]
fn players_keep_their_places_on_a_full_edge_while_it_cannot_reach_a_tracker_and_afterwards() {
    for seconds in [3, 12, 40] {
        let (mut swarm, mut cache) = full_edge(2);
        let before = cache.players.len();
        cache.out_of_reach = vec![swarm.trackers[0]];
        cache.run_in_a_rush(&mut swarm, seconds);
        cache.out_of_reach.clear();
        cache.run_in_a_rush(&mut swarm, 50);
        assert_eq!(cache.lost, [], "{seconds} s");
        assert!(cache.players.len() <= before + 1, "{} after {before}", cache.players.len());
        assert_eq!(swarm.origin().0.role.hls_players(), cache.players.len());
    }
}

#[test]
fn players_keep_their_places_on_a_full_edge_while_trackers_keep_dying_and_coming_back() {
    for (trackers, wait_s) in [(2, 0), (2, 2), (2, 4), (2, 6), (2, 8), (1, 0)] {
        let (mut swarm, mut cache) = full_edge(trackers);
        cache.run(&mut swarm, secs(wait_s));
        for (at, dead_s) in swarm.trackers.repeat(2).into_iter().zip([14, 14, 35, 35]) {
            swarm.hosts.remove(&at);
            cache.run(&mut swarm, secs(dead_s));
            swarm.run_tracker(at, TRACKER_CAP, good_key());
            cache.run(&mut swarm, secs(30));
        }
        assert_eq!(cache.lost, [], "{trackers} trackers, from {wait_s} s");
    }
}

#[test]
fn no_place_at_a_tracker_is_revoked_when_other_matches_take_all_that_is_not_in_use() {
    let (mut swarm, mut cache) = full_edge(1);
    for tenth in 0..600 {
        let (now, origin) = (swarm.now, &mut swarm.origin().0.role);
        let spare = Rate::kbps(100 * (tenth % 2));
        // Prices move a little between one division and the next.
        origin.set_edge_part(origin.demand_on_edge(now, 0).in_use.scaled(0.99) + spare);
        cache.run(&mut swarm, TimeDelta::millis(100));
    }
    assert_eq!(cache.lost, []);
    assert_eq!(swarm.origin().0.role.hls_players(), cache.players.len());
}

#[test]
fn a_match_with_trackers_asks_for_no_more_of_the_edge_for_one_who_waits_than_one_without() {
    let [alone, tracked] = [0, 2].map(|trackers| {
        let mut swarm = servers(trackers, |_| {});
        swarm.origin().0.role.set_edge_budget(Some(EDGE_BUDGET.scaled(3.0)));
        swarm.run(secs(30));
        let now = swarm.now;
        swarm.origin().0.role.demand_on_edge(now, 1).needed
    });
    assert!(alone > Rate::ZERO && tracked < alone.scaled(1.1), "{tracked:?} against {alone:?}");
}

#[test]
fn a_ticket_gains_no_addresses_at_the_standby_after_the_origin_dies_in_a_break() {
    let mut swarm = servers(2, |it| (it.has_standby, it.paid) = (true, true));
    // In a break, players are let in to the window on this count alone.
    let gets_in = |swarm: &mut Swarm, at: SocketAddr, nth: u16| {
        let used = TicketUse::new(&ticket(0).unwrap(), WALL_CLOCK * 2, newcomer(nth).address);
        let answer = (0..30).find_map(|_| {
            swarm.run(TimeDelta::millis(100));
            let now = swarm.now;
            swarm.origin_at(at).0.role.count_use(now, used)
        });
        answer.expect("no server waits so long for keepers").is_ok()
    };
    assert!((0..5).all(|nth| gets_in(&mut swarm, ORIGIN, nth)));
    for at in [ORIGIN, STANDBY] {
        swarm.origin_at(at).1.camera_off = true;
    }
    swarm.run(secs(5));
    assert!(!gets_in(&mut swarm, STANDBY, 6), "trackers still follow the origin");
    assert!(!swarm.origin_at(STANDBY).0.role.have_trackers_lost_partner());
    swarm.hosts.remove(&ORIGIN);
    swarm.run(secs(5));
    let standby = &swarm.origin_at(STANDBY).0.role;
    assert!(standby.have_trackers_lost_partner() && !standby.is_active());
    assert!(!gets_in(&mut swarm, STANDBY, 5));
    assert!(gets_in(&mut swarm, STANDBY, 0));
}
