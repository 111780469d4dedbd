//! A page's first seconds, with a tracker and an edge that may say anything.

use std::sync::LazyLock;

use swarmcast_proto::connection::{unconnected_datagram, unconnected_payload};
use swarmcast_proto::edge::head_start;
use swarmcast_proto::wire::{EdgeDecision, TimeNonce, TrackerMessage};
use swarmcast_proto::{Event, Generation, Instant, Opening, Rate, Role, TimeDelta};

use crate::neighbour::wires::{Port, Wires, address};
use crate::script::{Script, flip};

const NONCE: TimeNonce = TimeNonce([0; 16]);
const STEP: TimeDelta = TimeDelta::millis(10);
const MAX_DEEDS: usize = 64;

/// What a real origin has told a page, and what it has broadcast.
struct Recording {
    asked: Instant,
    replies: Vec<(Instant, Vec<u8>)>,
    /// From where the page's first fetch begins.
    generations: Vec<Generation>,
    per_object: u32,
}

static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let (mut origin, mut wires) = (crate::origin(0, 100, Instant::ZERO), Wires::default());
    origin.set_edge_budget(Some(Rate::kbps(100_000)));
    let (mut generations, mut replies, mut cookie) = (Vec::new(), Vec::new(), 0);
    for step in 0..600 {
        let now = Instant::ZERO + STEP * step;
        origin.ingest(now, &[step as u8; 188], step % 60 == 0);
        while let Some(generation) = origin.poll_record() {
            origin.recorded(generation.id());
            generations.push(generation);
        }
        let request = match step {
            299 | 300 => {
                unconnected_payload(&head_start::request()).and_then(TrackerMessage::parse)
            }
            301 | 320 => Some(TrackerMessage::time_request(NONCE, cookie)),
            _ => None,
        };
        let net = &mut Port(&mut wires, 0);
        if let Some(mut request) = request {
            if let TrackerMessage::EdgeRequest(header, _) = &mut request {
                header.cookie = cookie;
            }
            origin.on_unconnected(now, address(1), &request.write(), net);
        }
        origin.on_timer(now, net);
        for packet in wires.fresh.drain(..) {
            match TrackerMessage::parse(&packet.bytes) {
                Some(TrackerMessage::Cookie { cookie: given, .. }) => cookie = given,
                _ => replies.push((now, unconnected_datagram(&packet.bytes))),
            }
        }
    }
    let response = replies.iter().find_map(|(_, it)| head_start::response(it)).expect("it asked");
    let EdgeDecision::Granted(grant) = response.decision else { panic!("there is no lease") };
    let per_object = grant.keys.span.generations();
    let skipped = if response.start_offset > 0 { 0 } else { grant.start % per_object };
    generations.retain(|it| it.id().seq >= grant.start - skipped);
    Recording { asked: Instant::ZERO + STEP * 300, replies, generations, per_object }
});

fn tamper(bytes: &mut Vec<u8>, script: &mut Script) {
    let (deed, at) = (script.byte(), script.below(bytes.len()));
    match deed % 4 {
        1 => flip(bytes, at, script.bytes()),
        2 => bytes.truncate(at),
        3 => _ = bytes.splice(at..at, script.bytes().iter().copied()),
        _ => {}
    }
}

/// The input says how each reply and each object is changed, and then what is repeated and when.
/// Nothing is played that is wrong, late or out of order.
pub fn opening(input: &[u8]) {
    let _stand_ins = crate::QUICK_SIGNATURES.enter();
    let (Recording { asked, replies, generations, per_object }, mut script) =
        (&*RECORDING, Script(input));
    let mut opening = Opening::new(crate::key().stream(), *asked, *asked, NONCE);
    let objects = generations.chunk_by(|_, next| next.id().seq % per_object != 0);
    let objects = Vec::from_iter(objects);
    let (mut now, mut played) = (*asked, None);
    // In their own order, these deeds are all that a page needs.
    let usual = (0..replies.len() as u8).map(|nth| nth * 8).chain([1, 9, 3]);
    for deed in usual.map(Some).chain([None; MAX_DEEDS]) {
        let Some(deed) = deed.or_else(|| (!script.is_over()).then(|| script.byte())) else { break };
        let nth = usize::from(deed / 8);
        match deed % 8 {
            0 => {
                let (sent, mut reply) = replies[nth % replies.len()].clone();
                tamper(&mut reply, &mut script);
                now = now.max(sent);
                head_start::response(&reply).inspect(|it| _ = head_start::objects(it));
                opening.on_datagram(now, &reply);
            }
            1 => {
                let object = objects[nth % objects.len()].iter();
                let mut bytes = Vec::from_iter(object.flat_map(Generation::to_record));
                tamper(&mut bytes, &mut script);
                bytes.chunks(1_000).for_each(|it| opening.on_bytes(now, nth, it));
            }
            2 => opening.on_fetched(now, nth, [0, 200, 206, 404][script.below(4)]),
            3 | 4 => now += STEP * 10 * (1 + nth as i64),
            5 => _ = opening.stop(),
            6 => _ = opening.hand_over(now, 1),
            _ => opening.use_ticket("a.b.c".parse().unwrap(), &[1; 32], nth % 2 == 1),
        }
        while let Some(Event::Play { generation, .. }) = opening.poll_event(now) {
            assert!(generations.contains(&generation), "wrong bytes");
            assert!(played.replace(generation.id()) < Some(generation.id()), "out of order");
            assert!(now - Instant::ZERO - generation.manifest().time <= crate::MAX_DELAY, "late");
        }
        assert!(std::iter::from_fn(|| opening.poll_fetch(now)).nth(8).is_none(), "it would spin");
        opening.poll_transmit(now);
    }
    assert!(played.is_some() || !input.is_empty(), "there is nothing to disturb");
}
