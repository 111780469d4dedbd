//! The metrics work on ranges. Here the definitions are applied a frame at a time, to random
//! viewers of generations that are cut in the middle of frames, and the two must agree.

use std::ops::Range;

use proptest::prelude::*;
use swarmcast_lab::metrics::Metrics;
use swarmcast_lab::observation::{OriginObservation, ViewerObservation};

use crate::script::{Broadcast, END_MS, FRAME_LEN, id};

const MAX_DELAY_MS: i64 = 8_000;
const GROUP_LEN: u64 = 50 * FRAME_LEN;

#[derive(Clone, Debug)]
struct Story {
    asked_ms: i64,
    delay_ms: i64,
    /// Which generations it plays when it can.
    gets: Vec<bool>,
    cut_ms: Range<i64>,
    gone_ms: i64,
}

impl Story {
    fn spells(&self) -> [Range<i64>; 2] {
        [self.asked_ms..self.cut_ms.start, self.cut_ms.end..self.gone_ms]
    }

    fn played_ms(&self, broadcast: &Broadcast, index: usize) -> Option<i64> {
        let at = broadcast.time_ms(index) + self.delay_ms;
        (self.gets[index] && (self.asked_ms..self.gone_ms).contains(&at)).then_some(at)
    }

    fn tell(&self, broadcast: &mut Broadcast) {
        let plays = (0..broadcast.issued.len())
            .filter_map(|index| Some((self.played_ms(broadcast, index)?, broadcast.played(index))));
        let faults = [
            (self.cut_ms.start, ViewerObservation::Cut),
            (self.cut_ms.end, ViewerObservation::Back),
        ];
        let mut seen: Vec<_> = plays.chain(faults).collect();
        seen.sort_by_key(|&(at, _)| at);
        let viewer = broadcast.viewer(self.asked_ms);
        seen.into_iter()
            .fold(viewer, |viewer, (at, seen)| viewer.sees(at, seen))
            .leaves(self.gone_ms);
    }

    /// Whether each wanted frame was watchable.
    fn frames(&self, broadcast: &Broadcast) -> Vec<bool> {
        let mut unbroken = false;
        let judge = |frame: u64| {
            let holds = |part: &Range<u64>| {
                part.start < (frame + 1) * FRAME_LEN && part.end > frame * FRAME_LEN
            };
            let pieces =
                (0..broadcast.issued.len()).filter(|&index| holds(&broadcast.issued[index].1));
            let plays: Option<Vec<_>> =
                pieces.map(|index| self.played_ms(broadcast, index)).collect();
            let played = plays.and_then(|plays| plays.last().copied());
            unbroken = played.is_some() && (unbroken || frame.is_multiple_of(50));
            let time = frame as i64 * 40;
            let settled = played.unwrap_or(time + MAX_DELAY_MS);
            let within = |interval: &Range<i64>| {
                time >= keyframe_from(interval.start) && settled <= interval.end
            };
            (self.spells().iter().any(within) && !(20_000..24_000).contains(&time))
                .then_some(unbroken)
        };
        (0..1_300).filter_map(judge).collect()
    }

    /// Whether each owed generation was played.
    fn generations(&self, broadcast: &Broadcast) -> Vec<bool> {
        let [first, second] = self.spells();
        let spells = [first, keyframe_from(second.start)..second.end];
        let judge = |index| {
            let (time, played) = (broadcast.time_ms(index), self.played_ms(broadcast, index));
            let settled = played.unwrap_or(time + MAX_DELAY_MS);
            let connected =
                spells.iter().any(|interval| time >= interval.start && settled <= interval.end);
            (connected && time < END_MS - MAX_DELAY_MS).then_some(played.is_some())
        };
        let unplayed = |&index: &usize| self.played_ms(broadcast, index).is_none();
        (0..broadcast.issued.len()).skip_while(unplayed).filter_map(judge).collect()
    }
}

fn keyframe_from(at_ms: i64) -> i64 {
    (at_ms + 1_999) / 2_000 * 2_000
}

fn share(outcomes: &[bool]) -> Option<f64> {
    let good = outcomes.iter().filter(|&&good| good).count();
    (!outcomes.is_empty()).then(|| good as f64 / outcomes.len() as f64)
}

/// Generations of `packets` packets, with the origin down from 20 s to 23 s.
fn broadcast(packets: u64) -> Broadcast {
    let mut broadcast = Broadcast::silent();
    for (epoch, groups) in [(1, 0..10), (2, 12..30)] {
        let parts = groups.flat_map(|group| {
            let end = (group + 1) * GROUP_LEN;
            let starts = (group * GROUP_LEN..end).step_by(packets as usize * 188);
            starts.map(move |start| start..end.min(start + packets * 188))
        });
        for (part, seq) in parts.zip(0..) {
            let at_ms = (part.end / FRAME_LEN * 40) as i64;
            broadcast.issue(id(epoch, seq), part);
            broadcast.origin(at_ms, OriginObservation::Durable { id: id(epoch, seq) });
        }
        if epoch == 1 {
            broadcast.origin(20_000, OriginObservation::Crashed);
            broadcast.origin(23_000, OriginObservation::Restarted);
        }
    }
    broadcast
}

fn story() -> impl Strategy<Value = Story> {
    let gets = prop::collection::vec(prop::bool::weighted(0.97), 2_016);
    (prop::array::uniform4(0..=END_MS), 400..=MAX_DELAY_MS, gets).prop_map(
        |(mut moments, delay_ms, gets)| {
            moments.sort_unstable();
            let [asked_ms, cut, back, gone_ms] = moments;
            Story { asked_ms, delay_ms, gets, cut_ms: cut..back, gone_ms }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn served_and_on_time_match_their_definitions(packets in 7..90u64, story in story()) {
        let mut broadcast = broadcast(packets);
        story.tell(&mut broadcast);
        let figures = broadcast.report().audience;
        prop_assert_eq!(figures.served, share(&story.frames(&broadcast)));
        prop_assert_eq!(figures.on_time, share(&story.generations(&broadcast)));
    }

    #[test]
    fn the_report_is_the_same_however_viewers_are_shared_among_threads(
        stories in prop::collection::vec(story(), 4),
    ) {
        let mut broadcast = broadcast(37);
        stories.iter().for_each(|story| story.tell(&mut broadcast));
        let together = broadcast.report();
        let mut merged = Metrics::default();
        for story in stories.iter().rev() {
            broadcast.metrics = Metrics::default();
            story.tell(&mut broadcast);
            merged.merge(&broadcast.metrics);
        }
        broadcast.metrics = merged;
        prop_assert_eq!(broadcast.report(), together);
    }
}
