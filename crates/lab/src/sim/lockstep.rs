//! Runs shards in rounds on many threads: no shard starts a round until all have ended the last.
//!
//! A round waits for its shards, not for its threads. Each thread starts on shards of its own,
//! which are still in its cache, and then takes what others have not reached, so a thread that the
//! operating system has put aside holds up nobody unless it was in the middle of a shard.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::{Condvar, Mutex};
use swarmcast_proto::simulation::Fidelity;

/// How long an idle thread offers its core to others before it sleeps. Waking takes about as long.
const PATIENCE: Duration = Duration::from_micros(200);
const ENDED: u64 = u64::MAX;

/// One thread's part in the rounds.
pub trait Worker {
    /// Takes one shard through one round.
    fn run(&mut self, shard: usize, round: u64);
    /// Publishes what it has done. The round does not end before this returns.
    fn flush(&mut self);
}

/// Runs rounds from 0 until `before`, which is called alone before each, breaks off.
/// `worker` is given the thread's number.
pub fn run<W: Worker>(
    threads: usize,
    shards: usize,
    worker: impl Fn(usize) -> W + Sync,
    mut before: impl FnMut(u64) -> ControlFlow<()> + Send,
) {
    if before(0).is_break() {
        return;
    }
    let home = |thread: usize| Home {
        shards: (thread * shards).div_ceil(threads)..((thread + 1) * shards).div_ceil(threads),
        claimed: AtomicU64::new(0),
    };
    let rounds = Rounds {
        homes: (0..threads).map(home).map(CachePadded::new).collect(),
        shards,
        done: CachePadded::default(),
        current: CachePadded::default(),
        sleepers: (Mutex::new(()), Condvar::new()),
    };
    let before = Mutex::new(before);
    let fidelity = Fidelity::current();
    thread::scope(|scope| {
        for thread in 0..threads {
            let (rounds, worker, before) = (&rounds, &worker, &before);
            scope.spawn(move || {
                let _end = EndOnExit(rounds);
                let _stand_ins = fidelity.enter();
                rounds.work(thread, worker(thread), |round| before.lock()(round));
            });
        }
    });
}

struct Rounds {
    homes: Vec<CachePadded<Home>>,
    shards: usize,
    done: CachePadded<AtomicUsize>,
    current: CachePadded<AtomicU64>,
    sleepers: (Mutex<()>, Condvar),
}

/// The shards on which one thread starts.
struct Home {
    shards: Range<usize>,
    /// Counts on through all rounds, so a thread that wakes late cannot claim for a past one.
    claimed: AtomicU64,
}

impl Home {
    fn claim(&self, round: u64) -> Option<usize> {
        let len = self.shards.len() as u64;
        let next = |claimed| (claimed < (round + 1) * len).then_some(claimed + 1);
        let claimed = self.claimed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, next).ok()?;
        Some(self.shards.start + (claimed - round * len) as usize)
    }
}

impl Rounds {
    fn work(
        &self,
        thread: usize,
        mut worker: impl Worker,
        before: impl Fn(u64) -> ControlFlow<()>,
    ) {
        let mut round = 0;
        while round != ENDED {
            let mut ran = 0;
            for home in self.homes[thread..].iter().chain(&self.homes[..thread]) {
                while let Some(shard) = home.claim(round) {
                    worker.run(shard, round);
                    ran += 1;
                }
            }
            if ran > 0 {
                worker.flush();
                if self.done.fetch_add(ran, Ordering::AcqRel) + ran == self.shards {
                    self.done.store(0, Ordering::Relaxed);
                    self.open(if before(round + 1).is_break() { ENDED } else { round + 1 });
                }
            }
            round = self.wait_past(round);
        }
    }

    fn open(&self, round: u64) {
        self.current.fetch_max(round, Ordering::AcqRel);
        drop(self.sleepers.0.lock());
        self.sleepers.1.notify_all();
    }

    fn wait_past(&self, round: u64) -> u64 {
        let current = || self.current.load(Ordering::Acquire);
        let idle_since = Instant::now();
        while current() == round {
            if idle_since.elapsed() < PATIENCE {
                thread::yield_now();
            } else {
                self.sleepers.1.wait_while(&mut self.sleepers.0.lock(), |()| current() == round);
            }
        }
        current()
    }
}

/// Lets the other threads go when one panics.
struct EndOnExit<'a>(&'a Rounds);

impl Drop for EndOnExit<'_> {
    fn drop(&mut self) {
        self.0.open(ENDED);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts each shard's rounds, and tells nobody until it is flushed.
    struct Counter<'a> {
        rounds: &'a [AtomicU64],
        unflushed: Vec<usize>,
        fails_in: u64,
    }

    impl Worker for Counter<'_> {
        fn run(&mut self, shard: usize, round: u64) {
            assert!(shard != 0 || round != self.fails_in, "a bug in a node");
            self.unflushed.push(shard);
        }

        fn flush(&mut self) {
            for shard in self.unflushed.drain(..) {
                self.rounds[shard].fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn count(threads: usize, shards: usize, fails_in: u64) -> u64 {
        let rounds: Vec<_> = (0..shards).map(|_| AtomicU64::new(0)).collect();
        let worker = |_| Counter { rounds: &rounds, unflushed: Vec::new(), fails_in };
        run(threads, shards, worker, |round| {
            assert!(rounds.iter().all(|shard| shard.load(Ordering::Relaxed) == round));
            if round < 500 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        rounds[0].load(Ordering::Relaxed)
    }

    #[test]
    fn every_shard_runs_once_in_every_round() {
        for (threads, shards) in [(1, 5), (4, 37), (8, 3)] {
            assert_eq!(count(threads, shards, ENDED), 500);
        }
    }

    #[test]
    #[should_panic(expected = "a scoped thread panicked")]
    fn a_panic_ends_the_run_instead_of_hanging_it() {
        count(4, 16, 100);
    }
}
