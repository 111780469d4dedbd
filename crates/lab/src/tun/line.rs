//! One device that hands each IPv4 packet back after a delay. Routes, loss and queues are the kernel's.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use mio::{Events, Poll, Token};
use serde::Serialize;
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;

use super::{BATCH, DelayQueue, open, receive};

/// The line itself is late once it holds a packet for this much too long.
const LATE: TimeDelta = TimeDelta::millis(20);
/// A signal that comes just before a wait is noticed within this.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// A delay line.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The device to make
    device: String,
    /// It is made when the device is ready, and gets a tally in JSON on SIGTERM
    file: PathBuf,
    /// Milliseconds one way, as JSON: a row for each source, with a column for each destination.
    /// An address's place is its third byte, modulo their number
    #[arg(value_parser = Delays::parse)]
    delays: Delays,
    /// Further milliseconds at each end, with addresses placed in the same way
    #[arg(long, value_name = "MS", value_delimiter = ',', default_value = "0")]
    access: Vec<f64>,
}

#[derive(Clone, Debug)]
struct Delays(Vec<Vec<f64>>);

impl Delays {
    fn parse(text: &str) -> Result<Self, &'static str> {
        let is_full = |rows: &Vec<Vec<f64>>| !rows.is_empty() && !rows.iter().any(Vec::is_empty);
        let rows = serde_json::from_str(text).ok().filter(is_full);
        rows.map(Self).ok_or("write rows of milliseconds, such as [[5, 40], [40, 5]]")
    }
}

impl Options {
    fn delay_of(&self, packet: &[u8]) -> Option<TimeDelta> {
        fn pick<T>(places: &[T], byte: u8) -> &T {
            &places[usize::from(byte) % places.len()]
        }
        let (from, to) = (*packet.get(14)?, *packet.get(18)?);
        let row: &Vec<f64> = pick(&self.delays.0, from);
        let millis = pick(row, to) + pick(&self.access, from) + pick(&self.access, to);
        Some(TimeDelta::millis(1).scaled(millis))
    }
}

#[derive(Default, Serialize)]
struct Tally {
    packets: u64,
    /// The most seconds for which a packet was held too long.
    worst_lag: f64,
    /// The share of the time for which the line was [`LATE`].
    late_share: f64,
}

/// Runs until SIGTERM.
pub fn run(options: &Options) -> io::Result<()> {
    let is_stopped = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGTERM, is_stopped.clone())?;
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
    let device = open(&options.device, &poll, Token(0))?;
    let file = std::fs::File::create(&options.file)?;
    let (mut held, mut tally) = (DelayQueue::<Vec<u8>>::default(), Tally::default());
    let began = clock::now();
    let (mut late, mut counted_until) = (TimeDelta::ZERO, began);
    while !is_stopped.load(Relaxed) {
        let now = clock::now();
        while let Some((due, packet)) = held.pop_due(now) {
            // A packet that cannot be sent is lost, as on any network.
            let _ = device.send(&packet);
            tally.packets += 1;
            tally.worst_lag = tally.worst_lag.max((now - due).as_secs_f64());
            if now > due + LATE {
                late += now - std::mem::replace(&mut counted_until, now).max(due + LATE);
            }
        }
        let (packets, now) = (receive(&device), clock::now());
        let is_drained = packets.len() < BATCH;
        for packet in packets {
            if let Some(delay) = options.delay_of(&packet) {
                held.push(now + delay, packet);
            }
        }
        if is_drained {
            // A signal is the only failure to expect.
            let _ =
                poll.poll(&mut events, Some(held.next_due().map_or(LONGEST_WAIT, clock::until)));
        }
    }
    tally.late_share = late.as_secs_f64() / (clock::now() - began).as_secs_f64();
    Ok(serde_json::to_writer(file, &tally)?)
}
