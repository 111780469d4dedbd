//! Exports the folders of pairs whose histories are drawn from a seed: restarts, empty disks, holes in the feeds,
//! resends and jumps in the timestamps. Every picture and frame of sound holds its number, and the records
//! are written here, so no origin runs. `SEEDS=40..400` tries others.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::paired_folders::framed;
use crate::recording::record;
use crate::rig::*;

const SEEDS: Range<u64> = 0..40;
/// In these, the first file had a hole within a group that another input could fill.
const ONCE_WRONG: [u64; 3] = [105, 133, 302];
/// When the match began: in seconds since 1970, and to the minute.
const BEGAN_S: u64 = 1_800_000_000;
const BEGAN: &str = "2027-01-15T08:00";
const PICTURES: u32 = 1_500;
const GROUP: u32 = 50;
/// A baseline picture of 128 by 96, and stereo at 48 kHz.
const AVC_RECORD: &[u8] =
    b"\x01\x42\0\x0a\xff\xe1\0\x07\x67\x42\0\x0a\xf8\x41\xa2\x01\0\x04\x68\xce\x38\x80";
const AAC_RECORD: &[u8] = b"\x11\x90";

/// How the encoder's stream goes on when an origin has come back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    /// From a keyframe that the origin has had, all at once.
    Send,
    /// From the next keyframe.
    Srt,
    /// The same, with timestamps that begin again.
    Rtmp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Restart,
    EmptyDisk,
    /// The connection stays open.
    Hole,
}

#[derive(Debug)]
struct History {
    link: Link,
    /// From this picture on, the encoder's timestamps are so many milliseconds later.
    jump: (u32, i64),
    /// Each origin's, with the pictures that were made meanwhile.
    faults: [Vec<(Fault, Range<u32>)>; 2],
    /// Both had a whole group between any two faults.
    are_apart: bool,
    /// How far ahead the standby's clock is.
    skew_ms: i64,
    /// A picture that a clip by date is to have.
    moment: u32,
}

/// What one connection delivered, as framed records.
struct Session {
    records: Vec<u8>,
    /// Those that a player can decode.
    pictures: Vec<u32>,
    is_on_lost_disk: bool,
}

impl History {
    fn draw(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let link = [Link::Send, Link::Srt, Link::Rtmp][random.random_range(0..3)];
        let jumps = [0, 0, 3_600_000, -50_000, (1 << 32) - 130_000];
        let jump = (random.random_range(100..1_400), jumps[random.random_range(0..jumps.len())]);
        let (mut faults, are_apart) = (<[Vec<(Fault, Range<u32>)>; 2]>::default(), random.random());
        let mut at = random.random_range(110..400);
        while at < PICTURES - 400 {
            let kinds = if link == Link::Send { 2 } else { 3 };
            let fault =
                [Fault::Restart, Fault::EmptyDisk, Fault::Hole][random.random_range(0..kinds)];
            let (side, end) = (random.random_range(0..2), at + random.random_range(40..200));
            if faults[side].last().is_none_or(|(_, last)| last.end + 2 * GROUP <= at) {
                faults[side].push((fault, at..end));
            }
            at = if are_apart {
                end + random.random_range(160..300)
            } else {
                at + random.random_range(5..250)
            };
        }
        let skew_ms = [7, 7, 7, 400, -5_000, 1_000_000][random.random_range(0..6)];
        Self { link, jump, faults, are_apart, skew_ms, moment: random.random_range(0..PICTURES) }
    }

    fn sessions(&self, side: usize) -> Vec<Session> {
        let (mut sessions, mut span, mut since) = (Vec::<Session>::new(), 0..PICTURES, 0);
        for (fault, down) in self.faults[side].iter().filter(|it| it.0 != Fault::Hole) {
            sessions.push(self.session(side, sessions.len(), span.start..down.start, since));
            sessions.iter_mut().for_each(|it| it.is_on_lost_disk |= *fault == Fault::EmptyDisk);
            since = down.end;
            span.start = match self.link {
                Link::Send => (down.start - 50) / GROUP * GROUP,
                _ => down.end.next_multiple_of(GROUP),
            };
        }
        sessions.push(self.session(side, sessions.len(), span, since));
        sessions
    }

    /// None of it came before the picture `since` was made.
    fn session(&self, side: usize, nth: usize, span: Range<u32>, since: u32) -> Session {
        let own = (2 * nth + side + 1) as u64;
        let id = if self.link == Link::Send { 1 << 32 | own } else { own << 32 };
        let is_lost = |number| {
            self.faults[side].iter().any(|it| it.0 == Fault::Hole && it.1.contains(&number))
        };
        let mut bytes = [
            &b"FLV\x01\x05\0\0\0\x09\0\0\0\0"[..],
            &tag(9, 0, &[b"\x17\0\0\0\0", AVC_RECORD]),
            &tag(8, 0, &[b"\xaf\0", AAC_RECORD]),
        ]
        .concat();
        let (mut records, mut pictures, mut offset) = (Vec::new(), Vec::new(), 0);
        let shift = |number| 100_000 + if number >= self.jump.0 { self.jump.1 } else { 0 };
        let zero = if self.link == Link::Rtmp {
            40 * i64::from(span.start) + shift(span.start)
        } else {
            0
        };
        for number in span.clone().filter(|&it| !is_lost(it)) {
            let ms = |ms: u32| (i64::from(ms) + shift(number) - zero) as u32;
            let is_keyframe = number.is_multiple_of(GROUP);
            let [first, unit] = if is_keyframe { [0x17, 0x65] } else { [0x27, 0x41] };
            let slice = [&[unit, 0x80][..], &numbered(b"PICTURE", number, 300)].concat();
            bytes.extend(tag(
                9,
                ms(40 * number),
                &[&[first, 1, 0, 0, 0], &(slice.len() as u32).to_be_bytes(), &slice],
            ));
            for sound in (number * 15).div_ceil(8)..(number * 15 + 15).div_ceil(8) {
                bytes.extend(tag(
                    8,
                    ms(sound * 64 / 3),
                    &[b"\xaf\x01", &numbered(b"SOUND", sound, 40)],
                ));
            }
            pictures.extend(
                (is_keyframe || pictures.last() == Some(&number.wrapping_sub(1))).then_some(number),
            );
            let came_ms = 40 * i64::from(number.max(since)) + self.skew_ms * side as i64;
            records.extend(saved((id, nth as u64), offset, came_ms, &bytes));
            offset += std::mem::take(&mut bytes).len() as u64;
        }
        Session { records, pictures, is_on_lost_disk: false }
    }
}

/// A framed record of the session with this id and segment of the log, which came so long after the match began.
pub fn saved((id, segment): (u64, u64), offset: u64, came_ms: i64, bytes: &[u8]) -> Vec<u8> {
    let micros = (BEGAN_S * 1_000).wrapping_add_signed(came_ms) * 1_000;
    let numbers = [id, segment, offset, micros, 0].map(u64::to_le_bytes);
    framed(&[&[u8::from(offset == 0), 0, 1], numbers.as_flattened(), bytes].concat())
}

fn tag(kind: u8, ms: u32, body: &[&[u8]]) -> Vec<u8> {
    let body = body.concat();
    let head = [u32::from(kind) << 24 | body.len() as u32, ms.rotate_left(8)].map(u32::to_be_bytes);
    [head.as_flattened(), &[0; 3], &body, &(11 + body.len() as u32).to_be_bytes()].concat()
}

/// It has no zeros, which would make start codes.
fn numbered(mark: &[u8], number: u32, len: usize) -> Vec<u8> {
    let mut noise = vec![0; len];
    ChaCha8Rng::seed_from_u64(number.into()).fill_bytes(&mut noise);
    [mark, format!("{number:05}").as_bytes()]
        .concat()
        .into_iter()
        .chain(noise.iter().map(|it| *it.max(&1)))
        .collect()
}

/// The numbers that follow this `mark` in a `file`.
fn numbers(file: &[u8], mark: &[u8]) -> Vec<u32> {
    let packets = file.as_chunks::<188>().0.iter();
    let payloads =
        packets.flat_map(|it| &it[if it[3] & 0x20 == 0 { 4 } else { 5 + usize::from(it[4]) }..]);
    let file = if file[0] == 0x47 { &Vec::from_iter(payloads.copied()) } else { file };
    let found = file.windows(mark.len() + 5).filter_map(|it| it.strip_prefix(mark));
    found.filter_map(|it| str::from_utf8(it).ok()?.parse().ok()).collect()
}

/// Writes the folders `a` and `b` in `place`, each with all that the two origins have saved.
fn shelve(rig: &Rig, place: &str, sessions: &[Vec<Session>; 2]) {
    for (own, name) in ["a", "b"].into_iter().enumerate() {
        let data = rig.path(place).join(name);
        for (side, copy) in ["copies/origin", "copies/standby"].into_iter().enumerate() {
            let (lost, kept) =
                sessions[side].iter().partition::<Vec<_>, _>(|it| it.is_on_lost_disk);
            // An origin sends its own input before its copies.
            let shelves = if side == own {
                vec![("", kept), (copy, lost)]
            } else {
                vec![(copy, [kept, lost].concat())]
            };
            for (shelf, sessions) in shelves.into_iter().filter(|it| !it.1.is_empty()) {
                let input = data.join(shelf).join("input");
                fs::create_dir_all(&input).unwrap();
                let records = Vec::from_iter(sessions.iter().map(|it| &it.records[..])).concat();
                fs::write(input.join("000000000000.rec"), records).unwrap();
                fs::write(input.with_extension("ends"), []).unwrap();
            }
        }
        fs::copy(rig.path("data/link"), data.join("link")).unwrap();
    }
}

fn decodable(sessions: &[Vec<Session>; 2]) -> BTreeSet<u32> {
    sessions.iter().flatten().flat_map(|it| &it.pictures).copied().collect()
}

/// What is wrong with the export of these `folders`.
fn judge(
    rig: &Rig,
    folders: &str,
    extension: &str,
    owed: &BTreeSet<u32>,
    is_one_file: bool,
) -> Option<String> {
    let out = tempfile::tempdir_in(rig.path("")).unwrap();
    let path = |name: &str| out.path().join(format!("match{name}.{extension}"));
    let output =
        rig.command(&format!("export {folders} --output {}", path("").display())).output().unwrap();
    let names = [String::new()].into_iter().chain((2..).map(|it| format!("-{it}")));
    let files = Vec::from_iter(names.map_while(|it| fs::read(path(&it)).ok()));
    let [pictures, sounds] = [&b"PICTURE"[..], b"SOUND"]
        .map(|mark| Vec::from_iter(files.iter().map(|it| numbers(it, mark))));
    let searched = pictures.iter().take(if is_one_file { 1 } else { usize::MAX });
    let flaws = [
        (!output.status.success(), "it failed"),
        (!pictures.iter().all(|it| it.is_sorted_by(u32::lt)), "pictures go back"),
        (!sounds.iter().all(|it| it.is_sorted_by(u32::lt)), "sound goes back"),
        (!owed.is_subset(&searched.flatten().copied().collect()), "pictures are missing"),
    ];
    let flaws = Vec::from_iter(flaws.iter().filter(|it| it.0).map(|it| it.1));
    let runs = |file: &Vec<u32>| {
        Vec::from_iter(
            file.chunk_by(|one, next| one + 1 == *next).map(|it| it[0]..=it[it.len() - 1]),
        )
    };
    let (runs, said) =
        (Vec::from_iter(pictures.iter().map(runs)), String::from_utf8_lossy(&output.stderr));
    (!flaws.is_empty()).then(|| format!("{folders} as {extension}: {flaws:?} in {runs:?}\n{said}"))
}

#[test]
fn either_folder_and_both_export_each_picture_once_and_in_order_after_any_history() {
    let (rig, mut wrong) = (Rig::new(), Vec::new());
    record(&rig, &clip(1), "");
    let parse = |text: String| {
        text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap())
    };
    for seed in std::env::var("SEEDS").ok().and_then(parse).unwrap_or(SEEDS).chain(ONCE_WRONG) {
        let history = History::draw(seed);
        let sessions = [0, 1].map(|side| history.sessions(side));
        let owed = decodable(&sessions);
        shelve(&rig, "pair", &sessions);
        let orders = ["pair/a", "pair/b", "pair/a pair/b", "pair/b pair/a"].into_iter();
        let mut trials = orders.zip(["mp4", "ts"].into_iter().cycle().skip(seed as usize % 2));
        let flaw = trials.find_map(|(folders, extension)| {
            judge(&rig, folders, extension, &owed, history.are_apart)
        });
        let flaw = flaw.or_else(|| {
            let moment =
                Some(history.moment).filter(|it| owed.contains(it) && history.skew_ms == 7)?;
            let clip = format!("pair/a --from {BEGAN}:{:05.2}Z --for 1s", f64::from(moment) / 25.0);
            judge(&rig, &clip, "mp4", &BTreeSet::from([moment]), false)
        });
        match flaw {
            Some(_) => fs::rename(rig.path("pair"), rig.path(format!("seed-{seed}"))).unwrap(),
            None => fs::remove_dir_all(rig.path("pair")).unwrap(),
        }
        wrong.extend(flaw.map(|it| format!("seed {seed}, {history:?}\n{it}")));
    }
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
#[should_panic = "known issue"]
fn a_jump_as_long_as_the_clocks_differ_is_not_taken_for_a_second_showing() {
    use Fault::*;
    let rig = Rig::new();
    record(&rig, &clip(1), "");
    let origins = vec![
        (Restart, 158..320),
        (Restart, 456..513),
        (EmptyDisk, 853..915),
        (Restart, 1_032..1_169),
    ];
    let faults = [origins, vec![(EmptyDisk, 586..635), (EmptyDisk, 953..1_072)]];
    let (link, jump, skew_ms) = (Link::Send, (644, 3_600_000), 3_600_000);
    let history = History { link, jump, faults, are_apart: false, skew_ms, moment: 0 };
    let sessions = [0, 1].map(|side| history.sessions(side));
    shelve(&rig, "pair", &sessions);
    let flaw = judge(&rig, "pair/b", "ts", &decodable(&sessions), false);
    assert!(
        flaw.as_ref().is_none_or(|it| it.contains("the picture repeats")),
        "the check missed it: {flaw:?}"
    );
    assert!(flaw.is_none(), "known issue: {flaw:?}");
}
