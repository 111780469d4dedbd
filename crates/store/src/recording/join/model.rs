//! Joins folders that are drawn from a seed, with faults, clocks, encoders and rehearsals.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_media::MediaTime;
use swarmcast_proto::{Epoch, Instant};

use super::super::holes::open_holes;
use super::super::index::GroupId;
use super::super::slice::Take;
use super::super::twins::move_back;
use super::tests::pictures;
use super::*;

const SEEDS: u64 = 400;
/// Of 2 s each. A group's number in the match is the `nth` of its id.
const GROUPS: u32 = 80;
/// Added to the numbers of groups that are no part of the match.
const EARLIER: u32 = 1_000;
const LENGTH: TimeDelta = TimeDelta::secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Restart,
    /// It comes back with its clock so many seconds out.
    Reboot(i64),
    /// Nothing comes, though the connection stays open. A remuxer may hide that in the timestamps.
    LostSource {
        is_hidden: bool,
    },
    BackupEncoder,
    /// Whole packets go missing, and a remuxer hides that.
    LostDatagrams,
}

/// What one origin records.
struct Folder {
    number: usize,
    groups: Vec<Group>,
    encoder: u32,
    clock: TimeDelta,
    session: u64,
    /// The group that has the timestamp zero.
    zero: i64,
    /// Each connection's timestamps begin at zero, as RTMP's do.
    is_remuxed: bool,
}

impl Folder {
    fn new(number: usize, encoder: u32, clock: TimeDelta, is_remuxed: bool) -> Self {
        Self { number, groups: vec![], encoder, clock, session: number as u64, zero: 0, is_remuxed }
    }

    fn record(&mut self, numbers: Range<u32>) -> &mut [Group] {
        let (take, had) =
            (Take::Saved { session: self.session, gaps: 0, is_carried: false }, self.groups.len());
        for nth in numbers {
            let came = Instant::ZERO + TimeDelta::secs(100_000 + 2 * i64::from(nth)) + self.clock;
            self.groups.push(Group {
                picture: Some(u128::from(self.encoder << 16 | nth).to_le_bytes()),
                due: Some(MediaTime::from_ticks(180_000 * (i64::from(nth) - self.zero))),
                end: came + LENGTH,
                length: LENGTH,
                frames: 50,
                pictures: pictures(self.encoder << 16 | nth, 50),
                is_closed: true,
                ..Group::new(self.number, GroupId { take, came, nth })
            });
        }
        &mut self.groups[had..]
    }

    /// Half of the last group has come.
    fn break_off(&mut self) -> &mut Group {
        let last = self.groups.last_mut().unwrap();
        (last.length, last.frames) = (TimeDelta::secs(1), 25);
        last.pictures.truncate(25);
        last.end = last.start + last.length;
        last
    }

    fn reconnect(&mut self, at: u32) {
        self.break_off().is_closed = false;
        self.session += 2;
        self.zero = if self.is_remuxed { at.into() } else { 0 };
    }

    fn suffer(&mut self, fault: Fault, span: Range<u32>) {
        match fault {
            Fault::Restart => self.reconnect(span.end),
            Fault::Reboot(seconds) => {
                self.reconnect(span.end);
                self.clock += TimeDelta::secs(seconds);
            }
            Fault::LostSource { is_hidden } => {
                self.zero += if is_hidden { span.len() as i64 } else { 0 };
                let (last, wait) = (self.break_off(), TimeDelta::secs(1 + 2 * span.len() as i64));
                (last.longest_wait, last.has_jump) = ((last.end, wait), !is_hidden);
                last.end += wait;
            }
            Fault::BackupEncoder => {
                self.reconnect(span.start);
                self.record(span.clone())
                    .iter_mut()
                    .flat_map(|it| &mut it.picture)
                    .for_each(|it| it[9] = 1);
                self.reconnect(span.end);
            }
            Fault::LostDatagrams => {
                self.record(span).iter_mut().step_by(2).for_each(|it| it.pictures[9].bytes -= 188);
            }
        }
    }

    /// The same film, or a run that only the log has, which a takeover has dated too late.
    fn record_earlier(&mut self, count: u32, seconds_before: i64, run: Option<u64>) {
        let groups = self.record(0..count);
        move_back(groups, TimeDelta::secs(seconds_before));
        for group in groups {
            group.id.nth += EARLIER;
            if let Some(count) = run {
                group.id.take = Take::Sent(Epoch { count, ..Epoch::default() });
                (group.picture, group.due) = (None, None);
            }
        }
        self.reconnect(0);
    }
}

/// Has the origins record the match. They suffer `faults` in turn, so one always has each group whole.
fn play(random: &mut ChaCha8Rng, folders: &mut [Folder; 2], faults: &[Fault]) -> String {
    let (mut at, mut story) = (random.random_range(0..8), String::new());
    folders[random.random_range(0..2)].record(0..at);
    while at < GROUPS - 25 {
        let start = at + random.random_range(3..10);
        let (span, side) = (start..start + random.random_range(1..12), random.random_range(0..2));
        let fault = faults[random.random_range(0..faults.len())];
        story.push_str(&format!("{fault:?} of {side} in {span:?}; "));
        folders[side].record(at..start);
        folders[side].suffer(fault, span.clone());
        folders[1 - side].record(std::mem::replace(&mut at, span.end)..span.end);
    }
    for folder in folders {
        folder.record(at..GROUPS).last_mut().unwrap().is_closed = false;
        open_holes(&mut folder.groups);
    }
    story
}

fn in_either_order(folders: &[Folder; 2]) -> [Joined; 2] {
    [[0, 1], [1, 0]].map(|[first, second]| {
        let named = |nth: usize, folder| {
            Vec::from_iter(folders[nth].groups.iter().map(|it| Group { folder, ..it.clone() }))
        };
        join([&mut named(first, 0), &mut named(second, 1)], first)
    })
}

#[test]
fn one_encoders_match_is_joined_whole_and_once_after_whatever_came_before_it() {
    use Fault::*;
    let [shown, hidden] = [false, true].map(|is_hidden| LostSource { is_hidden });
    let faults =
        [Restart, shown, hidden, BackupEncoder, LostDatagrams, Reboot(30), Reboot(-47), Reboot(4)];
    // In the last, small steps of one clock add up to a large one.
    for seed in (0..SEEDS).chain([9_464]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Only the clocks can tell a rehearsal from the match, or date a run of the log.
        let earlier = if random.random() { random.random_range(3..40) } else { 0 };
        let clocks = &[0, 300, -700, 5_000, -30_000, 3_600_000][..if earlier > 0 { 3 } else { 6 }];
        let clock = TimeDelta::millis(clocks[random.random_range(0..clocks.len())]);
        let is_remuxed = random.random();
        let mut folders = [(0, TimeDelta::ZERO), (1, clock)]
            .map(|(nth, clock)| Folder::new(nth, 0, clock, is_remuxed));
        match (earlier, random.random()) {
            (0, _) => {}
            (count, true) => folders[0].record_earlier(
                count,
                2 * i64::from(count) + random.random_range(12..60),
                None,
            ),
            (count, false) => {
                folders[0].record_earlier(count, random.random_range(-20..90), Some(1))
            }
        }
        let story = play(&mut random, &mut folders, &faults[..if earlier > 0 { 5 } else { 8 }]);
        // A rehearsal of no more than its origin then missed is just what a step of that one's clock leaves.
        let [start, resumed] = [0, earlier as usize].map(|it| &folders[0].groups[it]);
        let may_be_the_match = earlier > 0 && start.is_saved() && resumed.id.nth >= earlier;
        let earlier = if may_be_the_match { 0 } else { earlier };
        for Joined { main: mut joined, apart } in in_either_order(&folders) {
            // Nothing sure places a run of the log before what only the other origin has.
            let (run, copies) =
                apart.concat().into_iter().partition::<Vec<_>, _>(|it| !it.is_saved());
            joined.splice(..0, run);
            let is_unlike =
                |it: &Group| it.picture.unwrap()[9] == 1 || it.pictures[9].bytes < 1_000;
            assert!(copies.iter().all(is_unlike), "{seed}: {story}");
            joined.iter_mut().filter(|_| may_be_the_match).for_each(|it| it.id.nth %= EARLIER);
            let expected = Vec::from_iter((EARLIER..EARLIER + earlier).chain(0..GROUPS));
            assert_eq!(
                Vec::from_iter(joined.iter().map(|it| it.id.nth)),
                expected,
                "{seed}: {story}"
            );
            let film = &joined[earlier as usize..];
            assert!(
                film.iter().all(|it| it.pictures == pictures(it.id.nth, 50)),
                "{seed}: {story}"
            );
            assert!(film.windows(2).all(|it| it[0].lead_of(&it[1]).is_some()), "{seed}: {story}");
        }
    }
}

#[test]
fn each_of_two_encoders_has_a_file_with_all_of_its_groups() {
    let [shown, hidden] = [false, true].map(|is_hidden| Fault::LostSource { is_hidden });
    for seed in 0..SEEDS {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let clocks = [TimeDelta::ZERO, TimeDelta::millis(random.random_range(-90..90))];
        let mut folders = [0, 1].map(|nth| Folder::new(nth, nth as u32, clocks[nth], true));
        let story = play(&mut random, &mut folders, &[Fault::Restart, shown, hidden]);
        for Joined { main, apart } in in_either_order(&folders) {
            for (file, folder) in [main, apart.concat()].iter().zip(&folders) {
                assert!(
                    file.iter().map(|it| it.id).eq(folder.groups.iter().map(|it| it.id)),
                    "{seed}: {story}"
                );
            }
        }
    }
}
