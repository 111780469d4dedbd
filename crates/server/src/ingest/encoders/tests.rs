//! Two encoders of one camera whose pictures are numbered, under drawn delays and faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use swarmcast_media::ts::samples::{AAC, AUDIO_PID, H264, VIDEO_PID, pes, tables};
use swarmcast_media::ts::{self, PACKET_BYTES};
use swarmcast_media::{InputReader, MediaTime, TsHandling};
use swarmcast_proto::{Instant, TimeDelta, UNKNOWN_FEED_LAG};

use super::switcher::Switcher;
use crate::ingest::dating::time_between;
use crate::ingest::sessions::Joint;

const FRAME_MS: i64 = 40;
const GROUP: i64 = 50;
const END_MS: i64 = 70_000;
const SETS: &[u8] = b"\0\0\0\x01\x67\x42\xc0\x1e\xda\x02\x80\xf6\x40\0\0\0\x01\x68\xce\x0f\xc8";
const MAIN: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Backup {
    /// The main encoder's stream, by another path.
    Copy,
    /// Its frames follow the picture in size, as the main one's do.
    Like,
    Unlike,
}

/// What befalls the main encoder.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Leaves,
    Hangs,
    /// For 4 s, and then it catches up at once.
    Stalls,
    /// By 10 s, for good.
    FallsBehind,
    LosesPicture,
    /// It leaves out this many ms, and its timestamps skip on.
    Drops(i64),
    /// The same, while its sound goes on.
    DropsPictures(i64),
}

#[derive(Debug)]
struct Case {
    backup: Backup,
    fault: Fault,
    fault_ms: i64,
    delays_ms: [i64; 2],
    phases: [i64; 2],
}

/// One encoder's time on air.
struct Take {
    encoder: usize,
    joint: Option<Joint>,
    bytes: Vec<u8>,
}

/// And the streams that it saves of encoders that are not on air.
fn saving_switcher() -> (Switcher, Arc<Mutex<Vec<Vec<u8>>>>) {
    let (mut switcher, saved) = (Switcher::default(), Arc::<Mutex<Vec<Vec<u8>>>>::default());
    let streams = saved.clone();
    switcher.new_saver = Some(Box::new(move || {
        streams.lock().push(Vec::new());
        let (nth, streams) = (streams.lock().len() - 1, streams.clone());
        Box::new(move |bytes| streams.lock()[nth].extend(bytes))
    }));
    (switcher, saved)
}

fn at(ms: i64) -> Instant {
    Instant::ZERO + TimeDelta::millis(ms)
}

fn draw(seed: i64, nth: i64, below: i64) -> i64 {
    let hash = blake3::hash(&[seed, nth].map(i64::to_be_bytes).concat());
    i64::from(u32::from_be_bytes(*hash.as_bytes().first_chunk().unwrap())) % below
}

/// Each encoder's timestamps count from a start of their own.
fn ticks(encoder: usize, number: i64) -> i64 {
    (number + 1_000 + 77_777 * encoder as i64) * FRAME_MS * 90
}

impl Case {
    fn drawn(fault: Fault) -> impl Iterator<Item = Self> {
        let backups = [Backup::Copy, Backup::Like, Backup::Unlike].into_iter().cycle();
        (0..18).zip(backups).map(move |(seed, backup)| Self {
            backup,
            fault,
            fault_ms: 20_000 + draw(seed, 0, 4_000),
            delays_ms: [1, 2].map(|nth| draw(seed, nth, if seed % 2 == 0 { 100 } else { 5_000 })),
            phases: [0, if backup == Backup::Copy { 0 } else { draw(seed, 3, GROUP) }],
        })
    }

    /// The picture of this `number`, and its sound.
    fn frame(&self, encoder: usize, number: i64) -> Vec<u8> {
        let times = Some(ticks(encoder, number) as u64).map(|it| (it, it));
        let mut sound = pes(AUDIO_PID, false, times, &[]);
        sound[PACKET_BYTES - 16] = 0xc0;
        if (encoder, self.fault) == (MAIN, Fault::LosesPicture) && number * FRAME_MS > self.fault_ms
        {
            return sound;
        }
        let is_dropped = |ms| (0..ms).contains(&(number * FRAME_MS - self.fault_ms));
        match (encoder, self.fault) {
            (MAIN, Fault::Drops(ms)) if is_dropped(ms) => return Vec::new(),
            (MAIN, Fault::DropsPictures(ms)) if is_dropped(ms) => return sound,
            _ => {}
        }
        let is_keyframe = (number - self.phases[encoder]) % GROUP == 0;
        let coding = if self.backup == Backup::Copy { MAIN } else { encoder } as i64;
        let scene = if self.backup == Backup::Unlike { -coding } else { 0 };
        let sets = if number == self.phases[encoder] { SETS } else { &[] };
        let unit = [0, 0, 0, 1, if is_keyframe { 0x65 } else { 0x41 }, 0x88];
        let mut coded = [sets, &unit, format!("{coding} {number}").as_bytes()].concat();
        coded.resize((300 + draw(scene, number, 900) + draw(9 + coding, number, 99)) as usize, 7);
        let tables =
            if is_keyframe { tables(&[(H264, VIDEO_PID), (AAC, AUDIO_PID)]) } else { vec![] };
        [tables, pes(VIDEO_PID, is_keyframe, times, &coded), sound].concat()
    }

    fn arrival_ms(&self, encoder: usize, number: i64) -> Option<i64> {
        let made = number * FRAME_MS;
        let sent = match self.fault {
            _ if encoder != MAIN || made < self.fault_ms => made,
            Fault::Leaves | Fault::Hangs => return None,
            Fault::Stalls => made.max(self.fault_ms + 4_000),
            Fault::FallsBehind => made + (4_000 + 2 * (made - self.fault_ms)).min(10_000),
            Fault::LosesPicture | Fault::Drops(_) | Fault::DropsPictures(_) => made,
        };
        Some(sent + self.delays_ms[encoder]).filter(|&it| it < END_MS)
    }

    /// In datagrams of seven packets, which take no account of frames. An empty one is a hang-up.
    fn reads(&self, encoder: usize) -> Vec<(i64, usize, Vec<u8>)> {
        let (mut reads, mut unsent) = (Vec::new(), Vec::new());
        let arrivals =
            (self.phases[encoder]..).map_while(|it| Some((it, self.arrival_ms(encoder, it)?)));
        for (number, ms) in arrivals {
            unsent.extend(self.frame(encoder, number));
            while unsent.len() >= 7 * PACKET_BYTES {
                reads.push((ms, encoder, unsent.drain(..7 * PACKET_BYTES).collect()));
            }
        }
        if (encoder, self.fault) == (MAIN, Fault::Leaves) {
            reads.push((self.fault_ms + self.delays_ms[MAIN], MAIN, Vec::new()));
        }
        reads
    }

    fn takes(&self) -> Vec<Take> {
        let [on_air, _] = self.saved();
        on_air
    }

    /// What is saved on air, and off air.
    fn saved(&self) -> [Vec<Take>; 2] {
        let (takes, off_air, _) = self.switched();
        [takes, off_air]
    }

    /// The same, and each span of time that was said to be whole.
    fn switched(&self) -> (Vec<Take>, Vec<Take>, Vec<Range<Instant>>) {
        let ((mut switcher, off_air), mut wholes) = (saving_switcher(), Vec::new());
        let first_ms = [MAIN, 1].map(|it| self.arrival_ms(it, self.phases[it]).unwrap());
        let numbers = [MAIN, 1].map(|it| switcher.connect(at(first_ms[it]), it != MAIN));
        assert_eq!(switcher.begin(at(first_ms[MAIN]), numbers[MAIN]), Some(true));
        let mut has_backup = false;
        let mut takes = vec![Take { encoder: MAIN, joint: None, bytes: Vec::new() }];
        let send = |takes: &mut [Take], reads: Vec<(Instant, Vec<u8>)>| {
            takes.last_mut().unwrap().bytes.extend(reads.into_iter().flat_map(|(_, bytes)| bytes));
        };
        let mut reads = [self.reads(0), self.reads(1)].concat();
        reads.sort_by_key(|&(ms, ..)| ms);
        for (ms, encoder, bytes) in reads {
            if bytes.is_empty() {
                send(&mut takes, switcher.disconnect(numbers[encoder]).unwrap());
                continue;
            }
            if encoder != MAIN && !std::mem::replace(&mut has_backup, true) {
                assert_eq!(switcher.begin(at(ms), numbers[encoder]), Some(false), "{self:?}");
            }
            let turn = switcher.on_read(at(ms), numbers[encoder], (at(ms), bytes)).unwrap();
            // No decoder would make anything of these pictures.
            drop(switcher.take_comparison(numbers[encoder]));
            if let Some((rest, joint)) = turn.takeover {
                send(&mut takes, rest);
                takes.push(Take { encoder, joint: Some(joint), bytes: Vec::new() });
            }
            send(&mut takes, turn.reads);
            switcher.on_sent(at(ms), numbers[encoder]);
            wholes.push(switcher.whole());
        }
        let take = |bytes: Vec<u8>| {
            let is_mains = ts::frame_starts(&bytes).any(|it| it.time.ticks() < ticks(1, 0));
            Take { encoder: usize::from(!is_mains), joint: None, bytes }
        };
        let off_air = off_air.lock().drain(..).map(take).collect();
        (takes, off_air, wholes)
    }

    /// Checks what is recorded and what is played, and returns the encoders in the order of their takes.
    fn run(&self) -> Vec<usize> {
        let (takes, mut recorded, mut played) = (self.takes(), Vec::new(), Vec::new());
        for take in &takes {
            let times = take.pictures(self);
            let number = |it: &MediaTime| (it.ticks() - ticks(take.encoder, 0)) / (FRAME_MS * 90);
            let mut live = &times[..];
            if let Some(joint @ Joint { first: (known, date), is_measured, .. }) = take.joint {
                // One that begins late has sent too little to be lined up by.
                if self.phases[1] < GROUP {
                    assert_eq!(is_measured, self.backup != Backup::Unlike, "{self:?}");
                }
                let sent = at(number(&known) * FRAME_MS + self.delays_ms[take.encoder]);
                assert!(date - sent < TimeDelta::millis(100), "dated too young: {self:?}");
                let left_out = number(&times[0]) - recorded.last().unwrap() - 1;
                match self.backup {
                    Backup::Copy if take.encoder == MAIN => assert_eq!(left_out, 0, "{self:?}"),
                    _ => assert!(left_out >= 0 || !is_measured, "recorded twice: {self:?}"),
                }
                let is_live =
                    |it| date + time_between(known, it) >= joint.live_from(UNKNOWN_FEED_LAG);
                let groups = times.chunks(GROUP as usize).take_while(|it| !is_live(it[0]));
                live = &times[groups.flatten().count()..];
            }
            recorded.extend(times.iter().map(number));
            played.extend(live.iter().map(number));
        }
        assert!(played.is_sorted_by(|earlier, later| earlier < later), "played twice: {self:?}");
        assert!(played.last() > Some(&((END_MS - 6_000) / FRAME_MS)), "it stopped: {self:?}");
        takes.iter().map(|it| it.encoder).collect()
    }
}

impl Take {
    /// From its first keyframe on, which must have its parameter sets.
    fn pictures(&self, case: &Case) -> Vec<MediaTime> {
        let mut reader = InputReader::new(TsHandling::Carry);
        let parts = [reader.push(at(0), &self.bytes).unwrap(), reader.finish().unwrap()].concat();
        let bytes =
            Vec::from_iter(parts.into_iter().skip_while(|it| !it.keyframe).map(|it| it.bytes));
        assert!(bytes[0].windows(5).any(|it| it == &SETS[..5]), "no parameter sets: {case:?}");
        ts::frame_starts(&bytes.concat()).filter(|it| it.is_video).map(|it| it.time).collect()
    }
}

#[test]
fn a_backup_repeats_nothing_that_a_lost_encoder_had_sent_whatever_its_delay() {
    for case in [Fault::Leaves, Fault::Hangs].into_iter().flat_map(Case::drawn) {
        assert_eq!(case.run(), [MAIN, 1], "{case:?}");
    }
}

#[test]
fn a_main_encoder_that_returns_repeats_nothing_of_its_backup() {
    let runs = Vec::from_iter(Case::drawn(Fault::Stalls).map(|it| it.run()));
    // A backup that is further behind than the stall is long has nothing to add.
    assert!(runs.iter().all(|it| it == &[MAIN, 1, MAIN] || it == &[MAIN]), "{runs:?}");
    assert!(runs.iter().filter(|it| it.len() == 3).count() > runs.len() / 2, "{runs:?}");
}

#[test]
fn a_main_encoder_that_has_fallen_behind_does_not_return() {
    for case in
        Case::drawn(Fault::FallsBehind).filter(|it| it.delays_ms[1] < it.delays_ms[0] + 1_000)
    {
        assert_eq!(case.run(), [MAIN, 1], "{case:?}");
    }
}

#[test]
fn a_main_encoder_that_sends_only_sound_gives_way_for_good() {
    for case in Case::drawn(Fault::LosesPicture) {
        assert_eq!(case.run(), [MAIN, 1], "{case:?}");
    }
}

#[test]
fn a_delayed_backup_that_connects_only_after_the_main_encoder_is_lost_repeats_nothing() {
    for mut case in [Fault::Leaves, Fault::Hangs].into_iter().flat_map(Case::drawn) {
        case.delays_ms = [0, 5_000];
        case.phases[1] += (case.fault_ms / FRAME_MS / GROUP - 1) * GROUP;
        assert_eq!(case.run(), [MAIN, 1], "{case:?}");
    }
}

#[test]
fn nothing_that_a_lost_encoder_had_sent_is_sent_again() {
    let case = Case::drawn(Fault::Hangs).next().unwrap();
    // Whether the backup has taken over `after_ms` from the main encoder's last picture, and at which.
    let first_picture = |after_ms: i64, has_left: bool| {
        let (mut switcher, last) = (Switcher::default(), 12 * GROUP - 1);
        let [main, backup] = [false, true].map(|it| switcher.connect(at(0), it));
        assert_eq!([main, backup].map(|it| switcher.begin(at(0), it)), [Some(true), Some(false)]);
        let read = |switcher: &mut Switcher, connection, ms, number| {
            let turn = switcher.on_read(at(ms), connection, (at(ms), case.frame(MAIN, number)));
            switcher.on_sent(at(ms), connection);
            turn.unwrap().takeover.map(|(_, joint)| joint.first.0.ticks())
        };
        for (number, connection) in (0..=last).flat_map(|it| [(it, main), (it, backup)]) {
            assert_eq!(read(&mut switcher, connection, number * FRAME_MS, number), None);
        }
        if has_left {
            switcher.disconnect(main);
        }
        let mut later =
            (FRAME_MS..after_ms).step_by(FRAME_MS as usize).chain([after_ms]).zip(last + 1..);
        later.find_map(|(ms, number)| read(&mut switcher, backup, last * FRAME_MS + ms, number))
    };
    let next = Some(ticks(MAIN, 12 * GROUP));
    assert_eq!(first_picture(1_400, false), None);
    assert_eq!(first_picture(1_600, false), next);
    assert_eq!(first_picture(10, true), next);
}

#[test]
fn a_late_encoder_stays_on_air_until_it_has_sent_all_that_its_successor_lacks() {
    for joins_at in [0, 10 * GROUP, 30 * GROUP] {
        relieve_a_late_encoder(joins_at, 0);
    }
}

#[test]
fn a_late_encoder_whose_link_stalls_keeps_the_backlog_that_its_successor_lacks() {
    for stall_ms in [2_000, 9_000] {
        relieve_a_late_encoder(10 * GROUP, stall_ms);
        relieve_a_late_encoder(15 * GROUP, stall_ms);
    }
}

/// A second one `joins_at` that picture. The first's link stalls after 29 s.
fn relieve_a_late_encoder(joins_at: i64, stall_ms: i64) {
    let case = Case::drawn(Fault::Hangs).next().unwrap();
    let mut switcher = Switcher::default();
    switcher.limits.only_recorded = Some(TimeDelta::millis(6_400));
    let [late, prompt] = [0, joins_at].map(|it| switcher.connect(at(it * FRAME_MS), false));
    assert_eq!([late, prompt].map(|it| switcher.begin(at(0), it)), [Some(true), Some(false)]);
    // Its link carries half of its rate.
    let mut reads = Vec::from_iter((0..2_000).map(|it| (2 * it * FRAME_MS, late, it)));
    reads.iter_mut().filter(|it| it.0 > 29_000).for_each(|it| it.0 += stall_ms);
    reads.extend((joins_at..4_000).map(|it| (it * FRAME_MS, prompt, it)));
    reads.sort_unstable();
    let (mut recorded, mut is_hung_up_on) = (Vec::new(), false);
    for (ms, connection, number) in reads {
        if ms >= 20_000 {
            switcher.give_up_on(late, TimeDelta::ZERO);
        }
        let read = (at(ms), case.frame(MAIN, number));
        let Some(turn) = switcher.on_read(at(ms), connection, read) else {
            is_hung_up_on = true;
            continue;
        };
        let reads = turn.takeover.into_iter().flat_map(|(rest, _)| rest).chain(turn.reads);
        recorded.extend(reads.flat_map(|(_, bytes)| bytes));
        switcher.on_sent(at(ms), connection);
    }
    let times = ts::frame_starts(&recorded).filter(|it| it.is_video).map(|it| it.time.ticks());
    assert_eq!(BTreeSet::from_iter(times).len(), 4_000, "{joins_at}");
    assert!(is_hung_up_on);
}

/// The first encoder needs `slowness` times as long as its video lasts. Its link dies at picture 1,000's time,
/// and times out 10 s later. Each of the `others` sends its pictures, with so many packets of `padding`, and
/// leaves. Returns how many of their pictures have not been given out when the input ends, at picture `end`.
fn lost_beside_a_dead_link(
    slowness: i64,
    others: &[&Range<i64>],
    padding: usize,
    end: i64,
) -> usize {
    let [on_air, _] = missing_beside_a_dead_link(slowness, others, padding, end);
    on_air
}

/// The same, of what is given out on air, and of what is given out off air.
fn missing_beside_a_dead_link(
    slowness: i64,
    others: &[&Range<i64>],
    padding: usize,
    end: i64,
) -> [usize; 2] {
    let case = Case { backup: Backup::Unlike, ..Case::drawn(Fault::Hangs).next().unwrap() };
    let padding =
        [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; PACKET_BYTES - 4]].concat().repeat(padding);
    let (mut switcher, off_air) = saving_switcher();
    switcher.limits.only_recorded = Some(TimeDelta::millis(6_400));
    let first = switcher.connect(at(0), false);
    assert_eq!(switcher.begin(at(0), first), Some(true));
    let mut recorded = Vec::new();
    for number in 0..end {
        let now = at(number * FRAME_MS);
        if number < 1_000 && number % slowness == 0 {
            switcher.on_read(now, first, (now, case.frame(MAIN, number / slowness)));
            switcher.on_sent(now, first);
        } else if number == 1_250 {
            switcher.disconnect(first);
        }
        // The latest is asked first.
        for (nth, pictures) in others.iter().enumerate().rev().filter(|it| number >= it.1.start) {
            let connection = first + 1 + nth as u64;
            if number == pictures.start {
                assert_eq!(switcher.connect(now, false), connection);
                assert_eq!(switcher.begin(now, connection), Some(false));
            }
            let turn = if number < pictures.end {
                let bytes = [&case.frame(1, number)[..], &padding].concat();
                Poll::Ready(switcher.on_read(now, connection, (now, bytes)))
            } else {
                switcher.poll_last_turn(now, connection)
            };
            match turn {
                Poll::Ready(Some(turn)) => recorded.extend(turn.reads),
                Poll::Ready(None) => {
                    recorded.extend(switcher.disconnect(connection).unwrap_or_default())
                }
                Poll::Pending => {}
            }
            switcher.on_sent(now, connection);
        }
    }
    recorded.extend(switcher.hang_up());
    let recorded = Vec::from_iter(recorded.into_iter().flat_map(|(_, bytes)| bytes));
    [recorded, off_air.lock().concat()].map(|bytes| {
        let times = ts::frame_starts(&bytes).filter(|it| it.is_video).map(|it| it.time.ticks());
        let times = BTreeSet::from_iter(times);
        let sent = others.iter().flat_map(|&it| it.clone());
        sent.filter(|&it| !times.contains(&ticks(1, it))).count()
    })
}

#[test]
fn an_encoder_that_leaves_while_a_dead_link_is_waited_for_is_recorded() {
    assert_eq!(lost_beside_a_dead_link(2, &[&(900..1_150)], 0, 1_500), 0);
    assert_eq!(lost_beside_a_dead_link(2, &[&(900..1_100), &(1_150..1_220)], 0, 1_500), 0);
    assert_eq!(lost_beside_a_dead_link(2, &[&(900..1_150), &(1_200..1_450)], 0, 1_500), 0);
}

#[test]
fn an_encoder_that_leaves_while_it_is_being_lined_up_is_recorded() {
    // It is needed from picture 1,000, and is given out from three before that keyframe.
    assert_eq!(lost_beside_a_dead_link(1, &[&(500..1_090)], 0, 1_500), 497);
}

#[test]
fn a_reserve_has_room_for_the_wait_for_a_dead_link_at_16_mbit_s() {
    assert_eq!(lost_beside_a_dead_link(2, &[&(700..1_300)], 425, 1_500), 0);
}

#[test]
fn an_encoder_that_waits_for_its_turn_is_recorded_when_the_input_is_ended() {
    assert_eq!(missing_beside_a_dead_link(2, &[&(900..1_150)], 0, 1_150), [250, 0]);
}

#[test]
fn an_encoder_that_leaves_while_a_late_one_delivers_is_recorded() {
    assert_eq!(missing_beside_a_dead_link(2, &[&(700..900)], 0, 1_500), [200, 0]);
}

#[test]
fn an_encoder_beside_a_prompt_one_is_saved_only_in_reserve() {
    assert_eq!(missing_beside_a_dead_link(1, &[&(100..900)], 0, 950), [800, 0]);
}

#[test]
#[should_panic = "known issue"]
fn viewers_skip_little_at_a_change_to_a_level_encoder_that_nothing_lines_up() {
    let case = Case::drawn(Fault::Leaves).find(|it| it.backup == Backup::Unlike).unwrap();
    let joint = Case { delays_ms: [0; 2], ..case }.takes()[1].joint.unwrap();
    let skip = joint.live_from(UNKNOWN_FEED_LAG) - joint.aired_until;
    assert!(skip <= TimeDelta::secs(8));
    assert!(skip <= TimeDelta::secs(2), "known issue: they skip the most that its delay may be");
}

#[test]
fn what_a_prompt_encoder_delivers_after_a_stall_is_recorded_if_its_successor_lacks_it() {
    let case = Case::drawn(Fault::Stalls).next().unwrap();
    // The second one starts 2 s into the first's stall.
    let case = Case { fault_ms: 20_000, delays_ms: [0; 2], phases: [0, 11 * GROUP], ..case };
    let numbers = |take: Take| {
        let times = take.pictures(&case).into_iter();
        times.map(move |it| (it.ticks() - ticks(take.encoder, 0)) / (FRAME_MS * 90))
    };
    let recorded = BTreeSet::from_iter(case.saved().into_iter().flatten().flat_map(numbers));
    let lost = (0..20 * GROUP).filter(|it| !recorded.contains(it)).count() as i64;
    assert_eq!(lost, 0);
}

#[test]
fn all_that_either_encoder_delivers_is_saved_whatever_the_fault_and_its_delay() {
    let drops =
        [0, 400, 800, 4_000].map(|ms| [Fault::Drops(ms), Fault::DropsPictures(ms)]).concat();
    let faults = [Fault::Leaves, Fault::Hangs, Fault::Stalls, Fault::LosesPicture];
    for case in faults.into_iter().chain(drops).flat_map(Case::drawn) {
        let takes = case.saved().into_iter().flatten();
        let saved =
            BTreeSet::from_iter(takes.flat_map(|it| it.pictures(&case)).map(|it| it.ticks()));
        for encoder in [MAIN, 1] {
            let sent = Vec::from_iter(case.reads(encoder).into_iter().flat_map(|(.., it)| it));
            let sent = ts::frame_starts(&sent).filter(|it| it.is_video).map(|it| it.time.ticks());
            let lost = Vec::from_iter(sent.filter(|it| !saved.contains(it)));
            assert!(lost.is_empty(), "{encoder}: {lost:?}: {case:?}");
        }
    }
}

#[test]
fn a_reserve_is_spare_only_well_away_from_any_hole_in_what_went_on_air() {
    let faults = [Fault::Leaves, Fault::Hangs, Fault::LosesPicture, Fault::Drops(800)];
    for case in faults.into_iter().chain([Fault::DropsPictures(800)]).flat_map(Case::drawn) {
        // When the backup delivers the picture at which the fault begins.
        let copy = at(case.fault_ms + case.delays_ms[1]);
        let near = copy - TimeDelta::secs(2)..copy + TimeDelta::secs(2);
        let wholes = case.switched().2;
        assert!(
            wholes.iter().all(|it| it.is_empty() || it.end < near.start || it.start > near.end),
            "{case:?}"
        );
    }
    for case in Case::drawn(Fault::Drops(0)) {
        let whole = case.switched().2.pop().unwrap();
        assert!(whole.start < at(20_000) && whole.end > at(END_MS - 10_000), "{case:?}");
    }
}

#[test]
fn an_encoder_that_is_a_little_ahead_is_recorded_when_the_input_is_ended() {
    // The first is 3 s behind by then.
    assert_eq!(missing_beside_a_dead_link(2, &[&(100..150)], 0, 150), [50, 0]);
}

#[test]
fn an_encoder_that_is_under_a_second_ahead_is_recorded_when_the_input_is_ended() {
    // The first is 0.8 s behind by then.
    let lost = |end: i64| missing_beside_a_dead_link(2, &[&(0..end)], 0, end)[1];
    assert_eq!(lost(60), 0);
    assert_eq!(lost(40), 0);
}

#[test]
fn three_backups_at_a_high_rate_are_saved_byte_for_byte_whenever_they_connect() {
    let case = Case::drawn(Fault::Hangs).next().unwrap();
    let null = [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; PACKET_BYTES - 4]].concat();
    let padding = null.repeat(40 * 125 * FRAME_MS as usize / PACKET_BYTES);
    let ((mut switcher, off_air), mut sent) = (saving_switcher(), vec![Vec::<u8>::new(); 3]);
    let main = switcher.connect(at(0), false);
    assert_eq!(switcher.begin(at(0), main), Some(true));
    for number in 0..330 {
        let now = at(number * FRAME_MS);
        switcher.on_read(now, main, (now, case.frame(MAIN, number)));
        switcher.on_sent(now, main);
        for (nth, sent) in (1..).zip(&mut sent).filter(|&(nth, _)| number >= nth * 13) {
            if number == nth * 13 {
                let connection = switcher.connect(now, true);
                assert_eq!(switcher.begin(now, connection), Some(false));
            }
            let read = [&case.frame(1, number)[..], &padding].concat();
            sent.extend(&read);
            switcher.on_read(now, main + nth as u64, (now, read)).unwrap();
        }
    }
    assert!(*off_air.lock() == sent);
}

#[test]
fn after_a_restart_another_encoder_waits_for_the_one_that_was_on_air_and_then_repeats_nothing() {
    let case = Case::drawn(Fault::Stalls).next().unwrap();
    for main_returns in [true, false] {
        let (mut switcher, end_ms) = (Switcher::default(), 1_000);
        let backup = switcher.connect(at(0), true);
        switcher.follow_earlier_run(backup, at(end_ms));
        assert_eq!(switcher.begin(at(end_ms), backup), Some(false));
        let mut joints = Vec::new();
        for (nth, (ms, _, bytes)) in case.reads(1).into_iter().enumerate().take(250) {
            if nth == 20 && main_returns {
                let main = switcher.connect(at(ms), false);
                assert_eq!(switcher.begin(at(ms), main), Some(true));
                break;
            }
            let turn = switcher.on_read(at(ms), backup, (at(ms), bytes)).unwrap();
            joints.extend(turn.takeover.map(|(_, it)| it.live_from(UNKNOWN_FEED_LAG)));
            switcher.on_sent(at(ms), backup);
        }
        assert_eq!(joints, Vec::from_iter((!main_returns).then_some(at(end_ms + 8_000))));
    }
}
