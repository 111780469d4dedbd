//! `cargo bench -p swarmcast-codec`: nanoseconds a packet, beside two other RLNC crates at the size
//! of a real generation, and alone at the simulator's size. Contenders take turns in each round,
//! so that a change in the machine's load falls on all of them.

mod ours;
mod rivals;

use std::time::{Duration, Instant};

use swarmcast_codec::Shape;

const ROUNDS: usize = 5;
const TURN: Duration = Duration::from_millis(150);

const REAL: Shape = Shape::new(32, 1152).unwrap();
/// Rows of this length straddle cache lines.
const RAGGED: Shape = Shape::new(32, 1175).unwrap();
const SIMULATED: Shape = Shape::new(32, 8).unwrap();

/// Does some work, and returns how many packets that was.
type Work = Box<dyn FnMut() -> usize>;

fn main() {
    println!("ns a packet: the median, then each round");
    race([
        ("encode 32x1152 swarmcast", ours::encoding(REAL)),
        ("encode 32x1152 rlnc-simdx", rivals::simdx_encoding(REAL)),
        ("encode 32x1152 rlnc", rivals::rlnc_encoding(REAL)),
        ("recode 32x1152 swarmcast", ours::recoding(REAL)),
        ("recode 32x1152 rlnc-simdx", rivals::simdx_recoding(REAL)),
        ("recode 32x1152 rlnc", rivals::rlnc_recoding(REAL)),
        ("decode 32x1152 swarmcast", ours::decoding(REAL)),
        ("decode 32x1152 rlnc-simdx", rivals::simdx_decoding(REAL)),
        ("decode 32x1152 rlnc", rivals::rlnc_decoding(REAL)),
        ("encode 32x1175", ours::encoding(RAGGED)),
        ("recode 32x1175", ours::recoding(RAGGED)),
        ("decode 32x1175", ours::decoding(RAGGED)),
        ("digest 32x1175", ours::digesting(RAGGED)),
        ("encode 32x8", ours::encoding(SIMULATED)),
        ("recode 32x8", ours::recoding(SIMULATED)),
        ("decode 32x8", ours::decoding(SIMULATED)),
        ("absorb 32x8, 64 decoders", ours::absorbing_in_crowd(SIMULATED, 64)),
        ("recode 32x8, 64 decoders", ours::recoding_in_crowd(SIMULATED, 64)),
        ("absorb 32x8, 2^19 decoders", ours::absorbing_in_crowd(SIMULATED, 1 << 19)),
        ("recode 32x8, 2^19 decoders", ours::recoding_in_crowd(SIMULATED, 1 << 19)),
    ]);
}

fn race<const N: usize>(mut contenders: [(&str, Work); N]) {
    let mut times_ns = [[0.0; ROUNDS]; N];
    for round in 0..ROUNDS {
        for ((_, work), times_ns) in contenders.iter_mut().zip(&mut times_ns) {
            times_ns[round] = ns_a_packet(work);
        }
    }
    for ((name, _), rounds) in contenders.iter().zip(times_ns) {
        let mut sorted = rounds;
        sorted.sort_by(f64::total_cmp);
        println!("{name:27}{:6.0}  {rounds:.0?}", sorted[ROUNDS / 2]);
    }
}

fn ns_a_packet(work: &mut Work) -> f64 {
    let (start, mut packets) = (Instant::now(), 0);
    while start.elapsed() < TURN {
        packets += (0..64).map(|_| work()).sum::<usize>();
    }
    start.elapsed().as_secs_f64() * 1e9 / packets as f64
}
