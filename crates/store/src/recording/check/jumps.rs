//! Finds and measures the jumps in time that a source has.

use swarmcast_proto::{Instant, TimeDelta};

use super::census::{LONGEST_PAUSE, Maker, Stretch};

/// Dates and timestamps agree within this.
const JITTER: TimeDelta = TimeDelta::secs(2);
/// Dates cannot show a shorter gap.
const LEAST_BY_DATES: TimeDelta = TimeDelta::millis(500);

/// What lies before a stretch.
pub struct Jump {
    pub since: Instant,
    by_timestamps: Option<TimeDelta>,
    by_dates: TimeDelta,
    maker: Maker,
}

impl Jump {
    pub fn before(stretch: &Stretch) -> Option<Self> {
        let joint = stretch.joint?;
        let by_dates = stretch.date(joint.at) - joint.since;
        let is_jump = match joint.jump {
            // Slides are far apart too.
            Some(jump) => {
                jump < TimeDelta::ZERO || stretch.first_step.is_some_and(|it| it * 3 < jump)
            }
            None => by_dates >= LEAST_BY_DATES,
        };
        let (since, by_timestamps, maker) = (joint.since, joint.jump, stretch.source.maker);
        is_jump.then_some(Self { since, by_timestamps, by_dates, maker })
    }

    /// A sentence, if it is at this `place`.
    pub fn describe(&self, place: &str) -> String {
        let (source, by_dates) = (name(self.maker), self.by_dates.as_secs_f64());
        let Some(jump) = self.by_timestamps else {
            let what = if let Maker::Log { .. } = self.maker { "run" } else { "connection" };
            return format!(
                "At {place}, {source} goes on with another {what}, about {by_dates:.1} s later."
            );
        };
        let (seconds, way) =
            (jump.as_secs_f64().abs(), if jump < TimeDelta::ZERO { "back" } else { "ahead" });
        let is_pause = (TimeDelta::ZERO..=LONGEST_PAUSE).contains(&jump);
        if jump > TimeDelta::ZERO && self.by_dates >= jump.scaled(0.5) {
            format!("At {place}, {seconds:.1} s is missing from {source}.")
        } else if self.by_dates > JITTER && !is_pause {
            format!(
                "At {place}, about {by_dates:.1} s is missing from {source}, and the timestamps jump {seconds:.1} s {way}."
            )
        } else if is_pause {
            format!(
                "At {place}, the timestamps in {source} skip {seconds:.1} s, though less time passed."
            )
        } else {
            format!("At {place}, the timestamps in {source} jump {seconds:.1} s {way}.")
        }
    }
}

pub fn name(maker: Maker) -> &'static str {
    match maker {
        Maker::Input { is_copy: false, .. } => "the saved input",
        Maker::Input { is_copy: true, .. } => "the copy of the other origin's input",
        Maker::Log { .. } | Maker::Export { .. } => "the log",
    }
}
