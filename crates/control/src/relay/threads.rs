//! One stream on several threads. Each has a port and a share of the cap, and to the swarm it is a
//! relay of its own. See journal 1114.

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use swarmcast_proto::Rate;
use swarmcast_server::monitor::Reading;

/// What one thread is given to send, if there are cores enough.
const THREAD_RATE: Rate = Rate::kbps(1_000_000);
const TURN: Duration = Duration::from_millis(100);

/// Takes any new reading of one thread's, and says whether that thread is to go on.
pub type Progress<'a> = &'a dyn Fn(Option<Reading>) -> bool;

pub fn usual_count(cap: Rate) -> u16 {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    cap.ratio(THREAD_RATE).ceil().clamp(1.0, cores as f64) as u16
}

/// Where so many threads listen: on consecutive ports, or each on any if the first is 0.
pub fn addresses(first: SocketAddr, count: u16) -> Result<Vec<SocketAddr>> {
    let step = u16::from(first.port() != 0);
    let nth = |nth| Some(SocketAddr::new(first.ip(), first.port().checked_add(nth * step)?));
    let all: Option<_> = (0..count).map(nth).collect();
    all.with_context(|| format!("{count} threads need a port each; give --listen a lower one"))
}

/// Calls `relay` on a thread for each of `addresses`, until all have ended or one has failed.
/// Meanwhile it gives their latest readings to `report`.
pub fn run(
    addresses: &[SocketAddr],
    relay: impl Fn(SocketAddr, Progress) -> Result<()> + Sync,
    mut report: impl FnMut(Vec<Reading>),
) -> Result<()> {
    let (readings, has_failed) = (Mutex::new(vec![None; addresses.len()]), AtomicBool::new(false));
    let work = |nth: usize| {
        let progress = |reading: Option<Reading>| {
            if reading.is_some() {
                readings.lock()[nth] = reading;
            }
            !has_failed.load(Relaxed)
        };
        relay(addresses[nth], &progress).inspect_err(|_| has_failed.store(true, Relaxed))
    };
    thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..addresses.len()).map(|nth| scope.spawn(move || work(nth))));
        while !threads.iter().all(|it| it.is_finished()) {
            let latest = readings.lock().iter().flatten().cloned().collect();
            report(latest);
            thread::sleep(TURN);
        }
        threads.into_iter().try_for_each(|it| it.join().ok().context("a thread has panicked")?)
    })
}

/// Fills in the figures and the drops of `whole` from the readings of its `parts`.
pub fn combine(mut whole: Reading, parts: &[Reading]) -> Reading {
    for figure in &mut whole.figures {
        let values = parts.iter().filter_map(|it| it.figure(figure.name));
        let is_time = figure.name.ends_with("_seconds");
        figure.value = values.reduce(|all, one| if is_time { all.max(one) } else { all + one });
    }
    parts.iter().for_each(|it| whole.drops.merge(&it.drops));
    whole
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_take_consecutive_ports_while_there_are_any() {
        let ports = |first| {
            let all = addresses(([0; 4], first).into(), 3).ok()?;
            Some(Vec::from_iter(all.iter().map(SocketAddr::port)))
        };
        assert_eq!(
            [7353, 0, 65_534].map(ports),
            [Some(vec![7353, 7354, 7355]), Some(vec![0; 3]), None]
        );
    }
}
