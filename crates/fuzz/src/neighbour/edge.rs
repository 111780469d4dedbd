//! The same swarm behind a hostile edge. One viewer can connect to nobody, and lives on that.

use swarmcast_proto::Instant;
use swarmcast_proto::edge::{Fetch, HttpSources, Lookup, ObjectName, Response};

use super::swarm::Swarm;
use super::wires::NODES;
use super::{Adversary, MAX_DEEDS, MAX_TIME};
use crate::script::Script;

/// Long enough for the viewer with no path to have given up on the swarm, and to be playing.
const WARM_UP_STEPS: usize = 600;
const STATUSES: [u16; 8] = [0, 200, 206, 304, 409, 410, 429, 502];

/// What an honest cache would answer. `None` while it would hold the request.
fn honest_response(swarm: &Swarm, fetch: &Fetch) -> Option<Response> {
    match (swarm.origin.objects().get(&fetch.name), &fetch.range) {
        (Lookup::Soon, _) => None,
        (Lookup::Found(object), None) => Some(Response { status: 200, body: object.to_vec() }),
        (Lookup::Found(object), Some(range)) => {
            let body = object.iter().take(range.end).skip(range.start).copied().collect();
            Some(Response { status: 206, body })
        }
        (other, _) => Some(Response { status: other.status(), body: other.body().into() }),
    }
}

/// Runs for so many `steps`. The `lie` says what is done to each response meanwhile.
fn serve(swarm: &mut Swarm, adversary: &mut Adversary, steps: usize, lie: &[u8]) {
    for _ in 0..steps {
        adversary.run(swarm, 1);
        for (node, fetch) in std::mem::take(&mut swarm.fetches) {
            match dishonest_response(swarm, fetch.clone(), Script(lie)) {
                Some(response) => swarm.viewers[node - 1].on_fetched(fetch.id, response),
                None => swarm.fetches.push((node, fetch)),
            }
        }
    }
}

fn dishonest_response(swarm: &Swarm, mut fetch: Fetch, mut lie: Script) -> Option<Response> {
    let mut response = honest_response(swarm, &fetch)?;
    while !lie.is_over() {
        let len = response.body.len();
        match lie.byte() % 8 {
            0 => return None,
            1 => response.status = STATUSES[lie.below(STATUSES.len())],
            2 => response.body.truncate(lie.below(len)),
            3 => response.body.extend(lie.bytes()),
            4 => {
                let number = fetch.name.number.wrapping_add_signed((lie.byte() as i8).into());
                (fetch.name, fetch.range) = (ObjectName { number, ..fetch.name }, None);
                response = honest_response(swarm, &fetch)?;
            }
            _ => {
                let rest = response.body.iter_mut().skip(lie.below(len));
                rest.zip(lie.bytes()).for_each(|(byte, mask)| *byte ^= mask);
            }
        }
    }
    Some(response)
}

/// The input is a list of lies in responses, and of all that [`neighbour`](super::neighbour) can
/// do, such as to forge grants. The viewers are held to the same promises.
pub fn edge(input: &[u8]) {
    let _stand_ins = crate::QUICK.enter();
    let (mut swarm, mut script) = (Swarm::new(HttpSources::Edge), Script(input));
    let mut adversary = Adversary { isolated: Some(NODES - 1), ..Adversary::default() };
    serve(&mut swarm, &mut adversary, WARM_UP_STEPS, &[]);
    assert!(swarm.played[NODES - 1].is_some(), "there is nothing to disturb yet");
    for _ in 0..MAX_DEEDS {
        if script.is_over() || swarm.wires.now - Instant::ZERO > MAX_TIME {
            break;
        }
        match script.byte() {
            0 => adversary.act(&mut swarm, &mut script),
            steps => serve(&mut swarm, &mut adversary, steps.into(), script.bytes()),
        }
    }
    serve(&mut swarm, &mut adversary, 30, &[]);
}
