//! The core's state machines, with a dishonest neighbour and a meddler on the way to the tracker.

mod control;
mod edge;
mod swarm;
pub mod wires;

use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::{Instant, Net, TimeDelta};

pub use self::control::control;
pub use self::edge::edge;
use self::swarm::{LIAR, ORIGIN, STEP, Swarm};
use self::wires::{Kind, NODES, Packet, Port};
use crate::script::Script;

/// Long enough for everyone to be playing.
const WARM_UP_STEPS: usize = 200;
/// Bounds on one input, which keep the search quick.
const MAX_DEEDS: usize = 64;
const MAX_TIME: TimeDelta = TimeDelta::secs(24);

/// A standing change to one kind of message.
#[derive(Clone, Copy)]
struct Habit {
    /// It applies to every tracker message, rather than to what the liar sends on links.
    payloads: bool,
    /// As [`short_kind`] gives it.
    kind: u8,
    /// It applies to one such message in this many.
    every: usize,
    at: usize,
    /// Added to the byte there. Zero drops the message.
    add: u8,
}

#[derive(Default)]
struct Adversary {
    habits: Vec<Habit>,
    /// All that the liar has sent or been sent on links.
    overheard: Vec<Vec<u8>>,
    seen: usize,
    /// A node that can make no connections.
    isolated: Option<usize>,
}

impl Adversary {
    /// Returns whether the packet is to go on.
    fn tamper(&mut self, packet: &mut Packet) -> bool {
        if packet.kind == Kind::Message && (packet.from == LIAR || packet.to == LIAR) {
            self.overheard.push(packet.bytes.clone());
        }
        let is_isolated = |node| self.isolated == Some(node);
        if packet.kind != Kind::TrackerMessage
            && (is_isolated(packet.from) || is_isolated(packet.to))
        {
            return false;
        }
        self.seen += 1;
        let (len, kind) = (packet.bytes.len(), short_kind(packet));
        for habit in &self.habits {
            let reaches = match packet.kind {
                Kind::TrackerMessage => habit.payloads,
                Kind::Message => !habit.payloads && packet.from == LIAR,
                _ => false,
            };
            if reaches && kind == Some(habit.kind) && self.seen.is_multiple_of(habit.every) {
                let byte = &mut packet.bytes[habit.at % len];
                *byte = byte.wrapping_add(habit.add);
                if habit.add == 0 {
                    return false;
                }
            }
        }
        true
    }

    fn run(&mut self, swarm: &mut Swarm, steps: usize) {
        for _ in 0..steps {
            swarm.step();
            for mut packet in std::mem::take(&mut swarm.wires.fresh) {
                if self.tamper(&mut packet) {
                    swarm.wires.flying[packet.to].push_back(packet);
                }
            }
        }
    }

    fn act(&mut self, swarm: &mut Swarm, script: &mut Script) {
        let deed = script.byte();
        match deed % 16 {
            0..4 => self.habits.push(Habit {
                payloads: deed % 16 == 3,
                kind: deed / 16,
                every: 1 + usize::from(script.byte() % 16),
                at: script.byte().into(),
                add: script.byte(),
            }),
            4 => _ = self.habits.pop(),
            5 | 6 => say(swarm, deed / 16, script.bytes()),
            7 | 8 => {
                let back = script.below(self.overheard.len());
                let mut message = self.overheard.iter().nth_back(back).cloned().unwrap_or_default();
                let rest = message.iter_mut().skip(script.byte().into());
                rest.zip(script.bytes()).for_each(|(byte, mask)| *byte ^= mask);
                say(swarm, deed / 16, &message);
            }
            9 => {
                let until = swarm.wires.now + STEP * 4 * i64::from(script.byte());
                swarm.paused_until[usize::from(deed / 16) % NODES] = until;
            }
            10 => swarm.restart(usize::from(deed / 16) % NODES, script.byte().into()),
            11 if swarm.wires.now >= swarm.paused_until[ORIGIN] => {
                swarm.origin.finish(swarm.wires.now)
            }
            _ => self.run(swarm, script.byte().into()),
        }
    }
}

/// A message's kind in four bits. On a connection, the highest says that it goes to a parent.
fn short_kind(packet: &Packet) -> Option<u8> {
    let first = *packet.bytes.first()?;
    Some(if packet.kind == Kind::Message { first >> 7 << 3 | first >> 2 & 7 } else { first & 15 })
}

/// The liar sends a message on one of its links.
fn say(swarm: &mut Swarm, which: u8, message: &[u8]) {
    let conns: Vec<_> = swarm.wires.links_of(LIAR).collect();
    if let Some(&conn) = conns.iter().cycle().nth(which.into()) {
        Port(&mut swarm.wires, LIAR).send(conn, message);
    }
}

/// The input is a list of lies, replays, pauses and restarts. Whatever they are, nobody panics or
/// spins, plays anything wrong, late or out of order, or bans an honest node.
pub fn neighbour(input: &[u8]) {
    let _stand_ins = crate::QUICK.enter();
    let (mut swarm, mut adversary, mut script) =
        (Swarm::new(HttpSources::None), Adversary::default(), Script(input));
    adversary.run(&mut swarm, WARM_UP_STEPS);
    assert!(swarm.played[LIAR..].iter().all(Option::is_some), "there is nothing to disturb yet");
    for _ in 0..MAX_DEEDS {
        if !script.is_over() && swarm.wires.now - Instant::ZERO < MAX_TIME {
            adversary.act(&mut swarm, &mut script);
        }
    }
    adversary.run(&mut swarm, 30);
}
