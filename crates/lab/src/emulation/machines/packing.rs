//! Lays viewers' sessions out in columns that compress to about a byte for each generation played.
//!
//! Nearly all that a viewer is seen to do is to verify and play the same generations as the others,
//! a steady time after them. Nothing that a checker reads is dropped, and times only ever err late.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Epoch, GenerationId, Instant};

use crate::emulation::record::{SessionRecord, Sessions};
use crate::observation::{Fingerprint, Stamped, ViewerObservation};

/// Times are rounded up to this.
const TICK_US: i64 = 10_000;
/// Running totals are kept this many ticks apart, and at the end.
const TICKS_BETWEEN_TOTALS: i64 = 1_000;

type Seen = Stamped<ViewerObservation>;

/// Every session of a record. A *common* observation is a verification or a play.
#[derive(Default, Serialize, Deserialize)]
pub struct Columns {
    /// Each distinct common observation, and a tick at which somebody made it.
    common: Vec<(ViewerObservation, i64)>,
    outlines: Vec<Outline>,
    rare: Vec<(i64, ViewerObservation)>,
    verifications: Track,
    plays: Track,
}

#[derive(Serialize, Deserialize)]
struct Outline {
    key: (u32, u32),
    asked_us: i64,
    ended_us: i64,
    /// How many rare observations, verifications and plays are its own.
    lens: [usize; 3],
}

/// For each observation, the change since the last in its place among the common ones, and in how
/// many ticks it came after that one's tick.
#[derive(Default, Serialize, Deserialize)]
struct Track {
    places: Vec<i64>,
    lags: Vec<i64>,
}

/// Sorts the verifications before the plays, and each by generation.
type Key = (bool, GenerationId, Option<(Epoch, Fingerprint, bool)>);

fn key_of(seen: &ViewerObservation) -> Option<Key> {
    match *seen {
        ViewerObservation::Verified { id } => Some((false, id, None)),
        ViewerObservation::Played { id, term, bytes, interrupted } => {
            Some((true, id, Some((term, bytes, interrupted))))
        }
        _ => None,
    }
}

fn tick_of(seen: &Seen) -> i64 {
    (seen.at_us + TICK_US - 1).div_euclid(TICK_US)
}

pub fn pack(sessions: &Sessions) -> Columns {
    let mut common = BTreeMap::new();
    for seen in sessions.values().flat_map(|session| &session.seen) {
        if let Some(key) = key_of(&seen.seen) {
            common.entry(key).or_insert((seen.seen, tick_of(seen)));
        }
    }
    let places: BTreeMap<Key, usize> = common.keys().copied().zip(0..).collect();
    let mut columns = Columns { common: common.into_values().collect(), ..Columns::default() };
    for (&key, session) in sessions {
        let rare = worth_keeping(&session.seen);
        let mut lens = [rare.len(), 0, 0];
        columns.rare.extend(rare);
        for (is_play, track) in [(false, &mut columns.verifications), (true, &mut columns.plays)] {
            let (mut last_place, mut last_lag) = (0, 0);
            for seen in &session.seen {
                let Some(key) = key_of(&seen.seen).filter(|key| key.0 == is_play) else { continue };
                let place = places[&key];
                let lag = tick_of(seen) - columns.common[place].1;
                track.places.push(place as i64 - std::mem::replace(&mut last_place, place as i64));
                track.lags.push(lag - std::mem::replace(&mut last_lag, lag));
                lens[1 + usize::from(is_play)] += 1;
            }
        }
        let (asked_us, ended_us) = (session.asked.as_micros(), session.ended.as_micros());
        columns.outlines.push(Outline { key, asked_us, ended_us, lens });
    }
    columns
}

/// The rare observations, less those samples that say little or nothing new.
fn worth_keeping(all: &[Seen]) -> Vec<(i64, ViewerObservation)> {
    let last_total =
        all.iter().rposition(|seen| matches!(seen.seen, ViewerObservation::ReceiveCounters(_)));
    let (mut uplink, mut next_total) = (None, i64::MIN);
    let kept = all.iter().enumerate().filter(|(index, seen)| match seen.seen {
        ViewerObservation::Uplink { .. } => uplink.replace(seen.seen) != Some(seen.seen),
        ViewerObservation::ReceiveCounters(_) if tick_of(seen) >= next_total => {
            next_total = tick_of(seen) + TICKS_BETWEEN_TOTALS;
            true
        }
        ViewerObservation::ReceiveCounters(_) => Some(*index) == last_total,
        other => key_of(&other).is_none(),
    });
    kept.map(|(_, seen)| (tick_of(seen), seen.seen)).collect()
}

/// Within a tick, a skip or a verification comes before a play. `None` if the columns disagree.
pub fn unpack(columns: Columns) -> Option<Sessions> {
    let stamp = |(tick, seen)| Stamped { at_us: tick * TICK_US, seen };
    let mut rare = columns.rare.into_iter();
    let mut tracks = [columns.verifications, columns.plays]
        .map(|track| track.places.into_iter().zip(track.lags));
    let mut sessions = Sessions::new();
    for Outline { key, asked_us, ended_us, lens } in columns.outlines {
        let mut seen: Vec<Seen> = rare.by_ref().take(lens[0]).map(stamp).collect();
        for (track, &len) in tracks.iter_mut().zip(&lens[1..]) {
            let (mut place, mut lag) = (0, 0);
            for (step, slip) in track.take(len) {
                (place, lag) = (place + step, lag + slip);
                let (common, tick) = *columns.common.get(place as usize)?;
                seen.push(stamp((tick + lag, common)));
            }
        }
        let [asked, ended] = [asked_us, ended_us].map(Instant::from_micros);
        sessions.insert(key, SessionRecord { asked, ended, seen });
    }
    Some(sessions)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn observation((kind, seq, bytes): (u8, u32, u8)) -> ViewerObservation {
        let id = GenerationId { epoch: Epoch { count: 1, nonce: 2, rendition: 0 }, seq };
        match kind {
            0 => ViewerObservation::Verified { id },
            1 => ViewerObservation::Skipped { from: id, until: id },
            _ => ViewerObservation::Played {
                id,
                term: id.epoch,
                bytes: Fingerprint::of(&[bytes]),
                interrupted: kind == 2,
            },
        }
    }

    proptest! {
        #[test]
        fn wrong_repeated_and_misordered_plays_survive_and_never_seem_earlier(
            stories in prop::collection::vec(
                prop::collection::vec((0..30_000i64, (0..5u8, 0..9u32, 0..2u8)), 0..40), 1..5)
        ) {
            let session = |story: &Vec<_>| {
                let seen = story.iter().scan(0, |at_us, &(wait_us, what)| {
                    *at_us += wait_us;
                    Some(Stamped { at_us: *at_us, seen: observation(what) })
                });
                SessionRecord { seen: seen.collect(), ..SessionRecord::UNKNOWN }
            };
            let sessions: Sessions = (0..).map(|host| (host, 0)).zip(stories.iter().map(session)).collect();
            let unpacked = unpack(pack(&sessions)).unwrap();
            for (key, session) in &sessions {
                let mut expected = session.seen.clone();
                expected.sort_by_key(|seen| key_of(&seen.seen).map(|key| key.0));
                prop_assert_eq!(unpacked[key].seen.len(), expected.len());
                for (got, was) in unpacked[key].seen.iter().zip(expected) {
                    prop_assert_eq!(got.seen, was.seen);
                    prop_assert!((0..TICK_US).contains(&(got.at_us - was.at_us)));
                }
            }
        }
    }
}
