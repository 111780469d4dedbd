//! Dropping SYNs while callers come faster than they can even be refused. See journal 1081.
//!
//! A full accept queue drops everyone's alike. So before it is full, the listener's filter drops a
//! share of them, and spares the addresses that are fetching video.

/// Each level lets through this share of what the one below does.
const STEP: f64 = 0.8;
/// About one SYN in a hundred gets through here.
const HIGHEST_LEVEL: i32 = 20;
/// The level falls after this many ticks in which the queue was nearly empty.
const CALM_TICKS: u32 = 3;

pub(super) struct SynShedder {
    backlog: usize,
    level: i32,
    calm_ticks: u32,
}

impl SynShedder {
    /// For an accept queue that holds `backlog` connections.
    pub fn new(backlog: usize) -> Self {
        Self { backlog, level: 0, calm_ticks: 0 }
    }

    /// Takes in how many connections are `waiting` to be accepted.
    pub fn tick(&mut self, waiting: usize) {
        self.calm_ticks = if waiting < self.backlog / 8 { self.calm_ticks + 1 } else { 0 };
        if waiting > self.backlog / 2 {
            self.level = HIGHEST_LEVEL.min(self.level + 1);
        } else if self.calm_ticks == CALM_TICKS {
            (self.level, self.calm_ticks) = (0.max(self.level - 1), 0);
        }
    }

    /// The share of SYNs to let through, if not all.
    pub fn pass_share(&self) -> Option<f64> {
        (self.level > 0).then(|| STEP.powi(self.level))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_queue_stays_short_of_full_and_nothing_is_dropped_once_the_rush_is_over() {
        let (mut shedder, mut waiting) = (SynShedder::new(4_096), 0_usize);
        for tick in 0..1_000 {
            let syns = if tick < 900 { 1_000.0 } else { 100.0 };
            let passed = (syns * shedder.pass_share().unwrap_or(1.0)) as usize;
            waiting = (waiting + passed).saturating_sub(200).min(4_096);
            assert!(tick < 20 || waiting < 4_096, "{tick}");
            shedder.tick(waiting);
        }
        assert_eq!(shedder.pass_share(), None);
    }
}
