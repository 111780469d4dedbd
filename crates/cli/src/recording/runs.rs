//! The runs of the origin that a log holds. Nothing in a log shows that a standby broadcast
//! between two runs, so its reader is told where each one stops.

use std::time::{Duration, UNIX_EPOCH};

use swarmcast_proto::{Generation, Manifest};

/// The first and the last generation of each run, in any rendition.
#[derive(Default)]
pub struct Runs(Vec<(Manifest, Manifest)>);

impl Runs {
    pub fn push(&mut self, generation: &Generation) {
        let next = generation.manifest();
        let run_of = |it: &Manifest| (it.id.epoch.count, it.id.epoch.nonce);
        match self.0.last_mut() {
            Some((first, last)) if run_of(first) == run_of(next) => *last = next.clone(),
            _ => self.0.push((next.clone(), next.clone())),
        }
    }

    /// Whether they are one run, which goes on to the end of the broadcast.
    pub fn is_one_whole(&self) -> bool {
        matches!(&self.0[..], [(_, last)] if last.last)
    }

    /// Whether the last of them goes on to the end of the broadcast.
    pub fn reach_the_end(&self) -> bool {
        self.0.last().is_some_and(|(_, last)| last.last)
    }

    /// A sentence for each.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(first, last)| {
            let began = UNIX_EPOCH + Duration::from_secs(first.id.epoch.count);
            format!(
                "The run of {} has {:.0} s here, and {}.",
                humantime::format_rfc3339_seconds(began),
                (last.time - first.time).as_secs_f64(),
                match last.last {
                    true => "ends with the end of the broadcast",
                    false => "stops before the end of the broadcast",
                }
            )
        })
    }
}
