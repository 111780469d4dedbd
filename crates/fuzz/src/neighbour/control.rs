//! What servers tell each other: a stolen tracker, and a meddler with all that has no connection.

use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::*;

use super::swarm::{LIAR, ORIGIN, STEP, turn, viewer_config};
use super::wires::{Kind, Packet, Port, Wires, address};
use crate::script::{Script, flip};

/// An honest tracker, or else the standby.
const OTHER: usize = 2;
const VIEWER: usize = 3;
const TODAY_S: u64 = 1_800_000_000;
const WARM_UP_STEPS: usize = 250;
const MAX_DEEDS: usize = 48;
const MAX_TIME: TimeDelta = TimeDelta::secs(16);

struct Servers {
    wires: Wires,
    /// Each with its node.
    origins: Vec<(usize, Origin)>,
    trackers: Vec<(usize, SeparateTracker)>,
    viewer: Viewer,
    recorded: Vec<Generation>,
    played: Option<GenerationId>,
    /// All that the adversary could have written.
    overheard: Vec<Packet>,
    /// Each is the length of the packets that it changes, the place, and the bits to flip there.
    habits: Vec<(usize, usize, Vec<u8>)>,
}

impl Servers {
    fn new(is_paid: bool, has_standby: bool) -> Self {
        let (key, now, params) = (crate::key(), Instant::ZERO, &Params::DEFAULT);
        let (stream, budget) = (key.stream(), Rate::kbps(50_000));
        let origin = |node: usize| {
            let partner = Partner { address: address(OTHER - node), we_are_standby: node == OTHER };
            let config = OriginConfig {
                partner: has_standby.then_some(partner),
                tickets: TicketPolicy { required: is_paid, ..TicketPolicy::default() },
                cap: budget,
                ..crate::origin_config(node as u8, TODAY_S)
            };
            let mut origin = Origin::new(config, now);
            origin.set_edge_budget(Some(budget));
            (node, origin)
        };
        let tracker = |node: usize| {
            let (seed, paid, wall_clock) = ([node as u8; 32], is_paid, TODAY_S);
            let config = TrackerConfig { stream, budget, paid, wall_clock, seed, params };
            let its_key = Some(TrackerKey::mint(&key, "*", node as u32, u64::MAX));
            let mut tracker = SeparateTracker::new(config, address(node).to_string(), its_key, now);
            tracker.set_origin(false, vec![address(ORIGIN)]);
            tracker.set_origin(true, Vec::from_iter(has_standby.then_some(address(OTHER))));
            (node, tracker)
        };
        let claims = Claims { expires_s: TODAY_S + 600, subject: None, relay: false };
        let viewer = ViewerConfig {
            standby: has_standby.then_some(address(OTHER)),
            trackers: vec![address(LIAR)],
            ticket: Ticket::mint(&claims, &stream, &key).ok().filter(|_| is_paid),
            ..viewer_config(VIEWER, 0, HttpSources::None)
        };
        let (origins, trackers) = match has_standby {
            true => (vec![origin(ORIGIN), origin(OTHER)], vec![tracker(LIAR)]),
            false => (vec![origin(ORIGIN)], vec![tracker(LIAR), tracker(OTHER)]),
        };
        let (viewer, (wires, recorded, played, overheard, habits)) =
            (Viewer::new(viewer, now), Default::default());
        Self { wires, origins, trackers, viewer, recorded, played, overheard, habits }
    }

    fn step(&mut self) {
        let now = self.wires.now;
        let step = now.as_micros() / STEP.as_micros();
        for (node, origin) in &mut self.origins {
            origin.ingest(now, &[step as u8; 188], step % 60 == 0);
            while let Some(generation) = origin.poll_record() {
                origin.recorded(generation.id());
                self.recorded.push(generation);
            }
            turn(*node, origin, &mut self.wires);
            // A server reads these for its dashboard and its budgets.
            if step % 10 == 0 {
                let _ = (origin.stats(), origin.audience(), origin.renditions(), origin.trackers());
                let _ = (origin.poll_screens(now), origin.edge_stats(edge::Server::Edge));
                let waiting = origin.awaiting_leases(now);
                let _ = (origin.demand_on_cap(), origin.demand_on_edge(now, waiting));
                let _ = (origin.hls_players(), origin.stranger_budget(), origin.edge_allowance());
            }
        }
        self.trackers.iter_mut().for_each(|(node, it)| turn(*node, it, &mut self.wires));
        turn(VIEWER, &mut self.viewer, &mut self.wires);
        while let Some(event) = self.viewer.poll_event() {
            if let Event::Play { generation, .. } = event {
                assert!(self.recorded.iter().rev().any(|it| *it == generation), "wrong bytes");
                assert!(self.played.replace(generation.id()) < Some(generation.id()), "disorder");
            }
        }
        for mut packet in std::mem::take(&mut self.wires.fresh) {
            let is_liars = packet.kind == Kind::Message && packet.from == LIAR;
            if is_liars || packet.kind == Kind::TrackerMessage {
                self.overheard.push(packet.clone());
                let len = packet.bytes.len();
                for (_, at, mask) in self.habits.iter().filter(|(its, ..)| *its == len) {
                    flip(&mut packet.bytes, *at, mask);
                }
            }
            self.wires.flying[packet.to].push_back(packet);
        }
        self.wires.now += STEP;
    }

    fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    fn act(&mut self, script: &mut Script) {
        let deed = script.byte();
        let back = 1 + script.below(self.overheard.len());
        let mut packet = self.overheard[self.overheard.len() - back].clone();
        let at = script.below(packet.bytes.len());
        match deed % 8 {
            0 => return self.habits.push((packet.bytes.len(), at, script.bytes().into())),
            1 | 2 => flip(&mut packet.bytes, at, script.bytes()),
            // Numbers there take as many bytes as they need.
            3 | 4 => {
                let replaced = at..packet.bytes.len().min(at + usize::from(deed / 8));
                packet.bytes.splice(replaced, script.bytes().iter().copied());
            }
            5 => {
                let conns = Vec::from_iter(self.wires.links_of(LIAR));
                let (message, mut port) = (script.bytes(), Port(&mut self.wires, LIAR));
                return conns.into_iter().for_each(|conn| port.send(conn, message));
            }
            _ => return self.run(usize::from(deed / 8) * 5),
        }
        packet.bytes.truncate(MAX_MESSAGE);
        self.wires.flying[packet.to].push_back(packet);
    }
}

/// The first byte says whether the stream is paid and has a standby. The rest is a list of lies and
/// replays. Whatever they are, nobody panics or spins, and the viewer plays nothing wrong.
pub fn control(input: &[u8]) {
    let (_stand_ins, mut script) = (crate::QUICK.enter(), Script(input));
    let layout = script.byte();
    let mut servers = Servers::new(layout & 1 == 1, layout & 2 == 2);
    servers.run(WARM_UP_STEPS);
    let is_ready = servers.played.is_some() && servers.trackers[0].1.is_serving();
    assert!(is_ready, "there is nothing to disturb yet");
    for _ in 0..MAX_DEEDS {
        if !script.is_over() && servers.wires.now - Instant::ZERO < MAX_TIME {
            servers.act(&mut script);
        }
    }
    servers.run(110);
}
