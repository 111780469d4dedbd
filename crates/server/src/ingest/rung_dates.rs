//! Gives each picture one date in every rung of a ladder. See journal 1102.
//!
//! ffmpeg's output is dated as it comes, so a rung whose copy of a picture follows another rung's
//! next slide would get that slide's date. Viewers switch by dates, and would see both again.

use std::collections::VecDeque;

use swarmcast_media::MediaTime;
use swarmcast_proto::{Instant, MAX_RENDITIONS};

/// Rungs leave ffmpeg within this many pictures of each other.
const REMEMBERED: usize = 64;

#[derive(Default)]
pub struct RungDates {
    /// The date of the first copy of each recent picture.
    pictures: VecDeque<(MediaTime, Instant)>,
    /// Dates never go back within a rung.
    latest: [Option<Instant>; MAX_RENDITIONS],
}

impl RungDates {
    /// The date for a part of `rung` that `came` then, and begins with this `picture` if any.
    pub fn date(&mut self, rung: u8, picture: Option<MediaTime>, came: Instant) -> Instant {
        let first_copy = self.pictures.iter().rfind(|it| Some(it.0) == picture).map(|it| it.1);
        if let (Some(picture), None) = (picture, first_copy) {
            if self.pictures.len() == REMEMBERED {
                self.pictures.pop_front();
            }
            self.pictures.push_back((picture, came));
        }
        let date = first_copy.map_or(came, |it| it.min(came));
        let latest = self.latest[usize::from(rung)].get_or_insert(date);
        *latest = date.max(*latest);
        *latest
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn a_picture_that_leaves_with_the_next_slide_keeps_its_own_date_in_every_rung() {
        let mut dates = RungDates::default();
        let parts = [(0, 236, 9), (0, 286, 11), (1, 236, 11), (1, 286, 11)];
        let dated = parts.map(|(rung, picture, came)| {
            let came = Instant::ZERO + TimeDelta::secs(came);
            let date = dates.date(rung, Some(MediaTime::from_ticks(picture * 3_600)), came);
            (date - Instant::ZERO).as_millis() / 1_000
        });
        assert_eq!(dated, [9, 11, 9, 11]);
    }
}
