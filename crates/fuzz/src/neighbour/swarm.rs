//! An origin and three viewers, and the promises that the honest two are held to.

use std::collections::BTreeMap;

use swarmcast_proto::edge::{Fetch, HttpSources};
use swarmcast_proto::*;

use super::wires::{NODES, Port, Wires, address};
use crate::MAX_DELAY;

pub const ORIGIN: usize = 0;
pub const LIAR: usize = 1;
pub const STEP: TimeDelta = TimeDelta::millis(10);
const EDGE_BUDGET: Rate = Rate::kbps(20_000);
const KEYFRAME_STEPS: i64 = 60;
/// About 1 Mbit/s.
const STEP_BYTES: usize = 7 * 188;

pub struct Swarm {
    pub wires: Wires,
    pub origin: Origin,
    pub viewers: [Viewer; NODES - 1],
    http: HttpSources,
    /// Each with the node that awaits its response.
    pub fetches: Vec<(usize, Fetch)>,
    pub paused_until: [Instant; NODES],
    recorded: BTreeMap<GenerationId, Generation>,
    pub played: [Option<GenerationId>; NODES],
    starts: u8,
}

fn viewer(node: usize, start: u8, http: HttpSources, now: Instant) -> Viewer {
    Viewer::new(viewer_config(node, start, http), now)
}

pub fn viewer_config(node: usize, start: u8, http: HttpSources) -> ViewerConfig {
    ViewerConfig {
        standby: None,
        http,
        profile: Profile::Native,
        stream: crate::key().stream(),
        origin: address(ORIGIN),
        trackers: Vec::new(),
        local: address(node),
        player_buffer: TimeDelta::ZERO,
        wall_clock: None,
        ticket: None,
        max_upload: Some(Rate::kbps(4_000)),
        seed: std::array::from_fn(|at| [node as u8, start][at % 2]),
        params: &Params::DEFAULT,
    }
}

pub fn turn(node: usize, role: &mut impl Role, wires: &mut Wires) {
    wires.deliver(node, role);
    for calls in 0.. {
        if role.next_timer() > wires.now {
            break;
        }
        assert!(calls < 100, "node {node} would spin");
        role.on_timer(wires.now, &mut Port(wires, node));
    }
}

impl Swarm {
    pub fn new(http: HttpSources) -> Self {
        Self {
            wires: Wires::default(),
            origin: crate::origin(0, 100, Instant::ZERO),
            viewers: std::array::from_fn(|index| viewer(index + 1, 0, http, Instant::ZERO)),
            http,
            fetches: Vec::new(),
            paused_until: Default::default(),
            recorded: BTreeMap::new(),
            played: Default::default(),
            starts: 0,
        }
    }

    pub fn restart(&mut self, node: usize, wall_clock: u64) {
        self.starts += 1;
        self.wires.reset(node);
        self.played[node] = None;
        match node {
            ORIGIN => self.origin = crate::origin(self.starts, wall_clock, self.wires.now),
            _ => self.viewers[node - 1] = viewer(node, self.starts, self.http, self.wires.now),
        }
    }

    pub fn step(&mut self) {
        let now = self.wires.now;
        if now >= self.paused_until[ORIGIN] {
            self.origin.set_edge_budget((self.http == HttpSources::Edge).then_some(EDGE_BUDGET));
            self.film(now);
            turn(ORIGIN, &mut self.origin, &mut self.wires);
        }
        for node in 1..NODES {
            if now >= self.paused_until[node] {
                turn(node, &mut self.viewers[node - 1], &mut self.wires);
            }
            while let Some(event) = self.viewers[node - 1].poll_event() {
                self.check(node, event);
            }
        }
        self.wires.now += STEP;
    }

    /// The input is the number of the step, over and over.
    fn film(&mut self, now: Instant) {
        let step = now.as_micros() / STEP.as_micros();
        let input = (step as u16).to_be_bytes().repeat(STEP_BYTES / 2);
        self.origin.ingest(now, &input, step % KEYFRAME_STEPS == 0);
        while let Some(generation) = self.origin.poll_record() {
            self.origin.recorded(generation.id());
            assert_eq!(self.recorded.insert(generation.id(), generation), None, "a reissue");
        }
    }

    fn check(&mut self, node: usize, event: Event) {
        match event {
            Event::Play { generation, .. } => {
                let id = generation.id();
                assert_eq!(Some(&generation), self.recorded.get(&id), "wrong bytes");
                assert!(self.played[node].replace(id) < Some(id), "out of order");
                let step = u16::from_be_bytes([generation.bytes()[0], generation.bytes()[1]]);
                let made = Instant::ZERO + STEP * i64::from(step);
                assert!(self.wires.now - made <= MAX_DELAY, "played late");
            }
            Event::Fetch(fetch) => self.fetches.push((node, fetch)),
            Event::Banned(who) => assert_eq!(who, address(LIAR), "an honest node was banned"),
            _ => {}
        }
    }
}
