//! What `export` and `verify` make of the folders of a pair, which have each other's log and input.
//! The folders are put together from those of lone origins, so that each has an exact fault.

use std::fs;

use swarmcast_media::{Keyframe, PictureReader};
use swarmcast_proto::wire::{Term, manifest_fields, term_fields};
use swarmcast_proto::{Epoch, Generation, SigningKey};
use swarmcast_store::log::input::Session;
use swarmcast_store::log::{Finding, LogError, replay};

use crate::recording::{record, record_later};
use crate::rig::*;

fn key(rig: &Rig) -> SigningKey {
    let secret = hex::decode(fs::read_to_string(rig.path("key")).unwrap().trim()).unwrap();
    SigningKey::from_bytes(&secret.try_into().unwrap())
}

/// Records the `input` in the folder `name`, and returns its log.
fn recorded(rig: &Rig, name: &str, input: &[u8]) -> Vec<Generation> {
    record(rig, input, "--key key");
    let mut log = Vec::new();
    let visit = |finding| {
        log.extend(if let Finding::Intact(it) = finding { Some(it) } else { None });
        Ok::<_, LogError>(())
    };
    replay(&rig.path("data"), &key(rig).stream(), visit).unwrap();
    fs::rename(rig.path("data"), rig.path(name)).unwrap();
    log
}

/// The standby's `nth` term, which signs the `bytes` of these generations after `tail`.
fn term(rig: &Rig, nth: u64, tail: &Generation, bytes: &[Generation]) -> Vec<Generation> {
    let (epoch, mut previous) = (tail.id().epoch, tail.manifest().clone());
    let id = Epoch { count: epoch.count + nth, nonce: 1 << 63 | nth << 8, rendition: 0 };
    let (from, parent) = (previous.id.seq + 1, previous.term().check());
    let sign = |like: &Generation| {
        let mut manifest = like.manifest().clone();
        manifest.id = previous.id.next();
        let term = Term { id, from, parent, follows: previous.short_hash() };
        manifest.extensions.set(term_fields::TERM, &term);
        let signed = Generation::sign(manifest, like.bytes().into(), &key(rig));
        previous = signed.manifest().clone();
        signed
    };
    bytes.iter().map(sign).collect()
}

pub fn framed(record: &[u8]) -> Vec<u8> {
    let (len, hash) = (record.len() as u32, blake3::hash(record));
    [b"SWL1", &len.to_le_bytes(), &(!len).to_le_bytes(), &hash.as_bytes()[..8], record].concat()
}

/// Replaces the log of the folder `name`, which has then followed the other origin.
fn shelve(rig: &Rig, name: &str, log: &[Generation], backfill: &[Generation]) {
    for (shelf, generations) in [("log", log), ("backfill", backfill)] {
        let folder = rig.path(name).join(shelf);
        _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder).unwrap();
        let frames = generations.iter().flat_map(|it| framed(&it.to_record()));
        fs::write(folder.join("000000000000.seg"), Vec::from_iter(frames)).unwrap();
        fs::write(folder.with_extension("ends"), []).unwrap();
    }
}

/// Gives the folder `to` a copy of the input of the folder `from`, which that `server` saved.
fn copy_input(rig: &Rig, from: &str, to: &str, server: &str) {
    let copy = rig.path(to).join("copies").join(server);
    fs::create_dir_all(copy.join("input")).unwrap();
    fs::copy(rig.path(from).join("input.ends"), copy.join("input.ends")).unwrap();
    for file in crate::saved_input::input_files(&rig.path(from)) {
        fs::copy(&file, copy.join("input").join(file.file_name().unwrap())).unwrap();
    }
}

/// The framed records of a `segment`.
fn frames(mut segment: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = u32::from_le_bytes(*segment.get(4..)?.first_chunk()?) as usize;
        segment.split_off(..20 + len)
    })
}

/// Removes the records of kind 4, which alone say that this `copy` of an input was on air.
fn keep_off_air(rig: &Rig, copy: &str) {
    let file = crate::saved_input::input_files(&rig.path(copy)).remove(0);
    let bytes = fs::read(&file).unwrap();
    fs::write(file, frames(&bytes).filter(|it| it[20] != 4).collect::<Vec<_>>().concat()).unwrap();
    fs::write(rig.path(copy).join("input.ends"), []).unwrap();
}

fn slate() -> Vec<u8> {
    let source = "-f lavfi -i smptebars=size=160x90:rate=25 -t 2 -pix_fmt yuv420p -g 25";
    ffmpeg(&format!("{source} -f mpegts -")).output().unwrap().stdout
}

fn notes(rig: &Rig, command: &str) -> String {
    let output = rig.command(command).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stderr).unwrap()
}

/// A place near the middle, between two keyframes.
fn mid_group(log: &[Generation]) -> usize {
    let is_plain = |it: &[Generation]| it.iter().all(|it| !it.manifest().keyframe);
    log.len() / 2 + 1 + log[log.len() / 2..].windows(3).position(is_plain).unwrap()
}

#[test]
fn a_log_is_read_by_its_numbers_and_links_whatever_the_order_of_its_files() {
    let (rig, clip) = (Rig::new(), clip(6));
    let log = recorded(&rig, "a", &clip);
    let at = mid_group(&log);
    let later = term(&rig, 1, &log[at - 1], &log[at..]);
    let backwards = Vec::from_iter(log[..at + 2].iter().rev().cloned());
    shelve(&rig, "a", &later, &backwards);
    assert!(rig.output_of("export a --rendition 0") == clip);
    // The first term signed two more, of the same pictures.
    let said = notes(&rig, "export a --rendition 0 --output match.ts");
    assert!(
        said.contains(&format!("2 generations that were broadcast, from {}", log[at].number()))
    );
    assert!(!rig.path("match-2.ts").exists(), "{said}");

    let verified = String::from_utf8(rig.output_of("verify a --list")).unwrap();
    let listed = verified.lines().filter(|it| it.split(' ').count() == 3);
    let numbers = log[..at + 2].iter().chain(&later).map(|it| it.number().to_string());
    assert!(listed.map(|it| it.split(' ').next().unwrap()).eq(numbers), "{verified}");
    assert!(verified.contains(&format!("A new term goes on from {}", later[0].number())));
    assert!(verified.contains("has replaced 2 generations") && !verified.contains("stops before"));
}

#[test]
fn a_losing_term_with_other_video_is_exported_beside_the_match() {
    let (rig, clip) = (Rig::new(), clip(6));
    let slate = slate();
    let (log, other) = (recorded(&rig, "a", &clip), recorded(&rig, "slate", &slate));
    let lost = term(&rig, 1, &log[2], &other[..other.len() - 1]);
    let at = mid_group(&log);
    let won = term(&rig, 2, &log[at - 1], &log[at..]);
    shelve(&rig, "a", &[&log[..at], &won].concat(), &lost);
    for (name, flags) in [("sent", "--rendition 0"), ("saved", "")] {
        let said = notes(&rig, &format!("export a {flags} --output {name}.ts"));
        assert!(fs::read(rig.path(format!("{name}.ts"))).unwrap() == clip, "{said}");
        let beside = fs::read(rig.path(format!("{name}-2.ts"))).unwrap();
        assert!(
            beside.len() > slate.len() * 9 / 10
                && slate.windows(beside.len()).any(|it| it == beside)
        );
        assert!(said.contains(&format!("around {}, is in", lost[0].number())), "{said}");
    }
    assert!(rig.output_of("export a --rendition 0") == clip);
    // It may be all that there is of a hole.
    shelve(&rig, "a", &[&log[..at - 6], &log[at - 3..at], &won].concat(), &lost);
    rig.spawn("export a --rendition 0 --output /dev/null").fails_with("needs a file of its own");
}

#[test]
fn either_folder_or_both_give_the_whole_match_though_each_origin_saved_only_a_part() {
    let (rig, clip) = (Rig::new(), clip(12));
    let log = recorded(&rig, "whole", &clip);
    let at = |tenths: usize| clip.len() * tenths / 10;
    recorded(&rig, "a", &clip[..at(6)]);
    recorded(&rig, "b", &clip[at(3)..]);
    copy_input(&rig, "a", "b", "origin");
    copy_input(&rig, "b", "a", "standby");
    ["a", "b"].iter().for_each(|it| shelve(&rig, it, &log[9..], &log[..9]));
    for folders in ["a", "b", "a b", "b a"] {
        assert!(rig.output_of(&format!("export {folders}")) == clip, "{folders}");
        assert_eq!(notes(&rig, &format!("export {folders}")), "");
    }
    let file = crate::saved_input::input_files(&rig.path("b/copies/origin")).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    bytes[at(1)] ^= 1;
    fs::write(file, bytes).unwrap();
    rig.spawn("verify b").fails_with("the saved input has flaws");
    assert!(rig.output_of("export b") == clip);
}

#[test]
fn another_encoder_that_was_never_on_air_has_a_file_of_its_own_and_fails_no_pipe() {
    let (rig, clip) = (Rig::new(), clip(2));
    recorded(&rig, "a", &clip);
    recorded(&rig, "b", &slate());
    copy_input(&rig, "b", "a", "standby");
    rig.spawn("export a --output /dev/null").fails_with("needs a file of its own");
    keep_off_air(&rig, "a/copies/standby");
    assert!(rig.output_of("export a") == clip);
    rig.output_of("export a --output match.ts");
    assert!(rig.path("match-2.ts").exists());
}

/// As after an upgrade from release 0.4, which saved no input.
#[test]
fn a_run_that_only_the_log_has_goes_before_input_that_a_ladder_has_changed() {
    let (rig, old, new) = (Rig::new(), clip(2), other_clip(4));
    record(&rig, &old, "");
    fs::remove_dir_all(rig.path("data/input")).unwrap();
    fs::remove_file(rig.path("data/input.ends")).unwrap();
    record_later(&rig, &new, "--ladder 90p:200kbit");
    let of_lone_origin = rig.output_of("export data");
    assert!(of_lone_origin.starts_with(&old) && of_lone_origin.len() == old.len() + new.len());
    fs::write(rig.path("data/log/followed"), []).unwrap();
    assert!(rig.output_of("export data") == of_lone_origin);
}

#[test]
fn a_pipe_fails_if_it_lacks_a_run_of_the_log_that_has_no_sure_place() {
    let (rig, clip, slate) = (Rig::new(), clip(2), slate());
    recorded(&rig, "a", &clip);
    fs::remove_dir_all(rig.path("a/input")).unwrap();
    fs::remove_file(rig.path("a/input.ends")).unwrap();
    recorded(&rig, "b", &slate);
    copy_input(&rig, "b", "a", "standby");
    keep_off_air(&rig, "a/copies/standby");
    rig.spawn("export a --output /dev/null").fails_with("needs a file of its own");
    rig.output_of("export a --output match.ts");
    assert!(fs::read(rig.path("match-2.ts")).unwrap() == clip);
}

#[test]
fn a_break_in_one_of_several_files_is_not_called_lost_video() {
    let (rig, other) = (Rig::new(), other_clip(1));
    record(&rig, &clip(1), "--key key");
    recorded(&rig, "a", &clip(2));
    record(&rig, &other, "--key key");
    recorded(&rig, "b", &other);
    copy_input(&rig, "b", "a", "standby");
    let said = notes(&rig, "export a --output match.ts");
    assert!(said.contains("is missing from this file"), "{said}");
    assert!(said.contains("this has a break") && !said.contains("not recorded"), "{said}");
}

#[test]
fn nor_is_one_that_a_reserve_may_fill() {
    let rig = Rig::new();
    recorded(&rig, "backup", &other_clip(2));
    record(&rig, &clip(1), "--key key");
    recorded(&rig, "a", &clip(2));
    let saved = fs::read(&crate::saved_input::input_files(&rig.path("backup"))[0]).unwrap();
    let records = frames(&saved).filter(|it| it[20] != 4);
    let off_air = records.flat_map(|it| framed(&[&[it[20], Session::OFF_AIR], &it[22..]].concat()));
    fs::create_dir_all(rig.path("a/reserve")).unwrap();
    fs::write(rig.path("a/reserve/000000000000.rec"), Vec::from_iter(off_air)).unwrap();
    let said = notes(&rig, "export a a --output match.ts");
    assert!(said.contains("match.off-air.ts") && said.contains("missing from this file"), "{said}");
    assert!(!said.contains("not recorded"), "{said}");
}

#[test]
fn copies_from_two_disks_of_one_origin_are_whole_in_whatever_order_they_were_fetched() {
    let (rig, old, new) = (Rig::new(), clip(2), other_clip(2));
    recorded(&rig, "old", &old);
    recorded(&rig, "new", &new);
    recorded(&rig, "a", &slate());
    copy_input(&rig, "new", "a", "standby");
    fs::write(rig.path("a/copies/standby/input.ends"), []).unwrap();
    let segment = |name| crate::saved_input::input_files(&rig.path(name)).remove(0);
    let saved = ["old", "new"].map(|it| fs::read(segment(it)).unwrap());
    let [older, newer] = saved.each_ref().map(|it| Vec::from_iter(frames(it)));
    let in_turns = (0..older.len().max(newer.len())).flat_map(|it| [newer.get(it), older.get(it)]);
    let orders = [[&newer[..], &older].concat(), in_turns.flatten().copied().collect()];
    for (nth, records) in orders.iter().enumerate() {
        fs::write(segment("a/copies/standby"), records.concat()).unwrap();
        rig.output_of(&format!("export a --output match{nth}.ts"));
        let names = ["", "-2", "-3"].map(|it| rig.path(format!("match{nth}{it}.ts")));
        let files = names.map(|it| fs::read(it).unwrap_or_default());
        assert!(files.contains(&old) && files.contains(&new), "order {nth}");
    }
}

#[test]
fn the_log_supplies_what_a_dead_origin_had_not_copied_of_its_input() {
    let (rig, clip) = (Rig::new(), clip(12));
    let log = recorded(&rig, "whole", &clip);
    recorded(&rig, "a", &clip[..clip.len() * 3 / 10]);
    recorded(&rig, "b", &clip[clip.len() * 7 / 10..]);
    copy_input(&rig, "a", "b", "origin");
    shelve(&rig, "b", &log, &[]);
    assert_eq!(notes(&rig, "export b --output match.ts"), "");
    assert!(fs::read(rig.path("match.ts")).unwrap() == clip);
}

#[test]
fn a_session_that_an_old_disk_has_the_start_of_goes_on_in_the_copy() {
    let (rig, clip) = (Rig::new(), clip(6));
    recorded(&rig, "a", &clip);
    copy_input(&rig, "a", "a", "origin");
    shelve(&rig, "a", &[], &[]);
    let [own, copy] =
        ["a", "a/copies/origin"].map(|it| crate::saved_input::input_files(&rig.path(it)).remove(0));
    let bytes = fs::read(&own).unwrap();
    let cut = frames(&bytes).take(frames(&bytes).count() * 5 / 12).map(<[u8]>::len).sum();
    fs::write(own, &bytes[..cut]).unwrap();
    fs::write(copy, &bytes[cut..]).unwrap();
    ["a/input.ends", "a/copies/origin/input.ends"]
        .iter()
        .for_each(|it| fs::write(rig.path(it), []).unwrap());
    assert!(rig.output_of("export a") == clip);
}

/// Takes this share of the records from the middle of the input that the folder `name` has saved.
fn lose_input(rig: &Rig, name: &str, tenths: std::ops::Range<usize>) {
    let file = crate::saved_input::input_files(&rig.path(name)).remove(0);
    let mut bytes = fs::read(&file).unwrap();
    let len = bytes.len();
    bytes[len * tenths.start / 10..len * tenths.end / 10].fill(1);
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_lone_origins_log_fills_a_hole_in_its_input() {
    let (rig, clip) = (Rig::new(), clip(12));
    recorded(&rig, "a", &clip);
    lose_input(&rig, "a", 3..6);
    assert!(rig.output_of("export a") == clip);
}

#[test]
fn an_epoch_that_begins_before_the_last_has_stopped_repeats_nothing() {
    let (rig, clip) = (Rig::new(), clip(12));
    let [first, second] =
        [("a", &clip[..clip.len() * 7 / 10]), ("b", &clip[clip.len() * 4 / 10..])].map(
            |(name, input)| {
                // The origins of a pair name each keyframe. This clip's differ in their timestamps.
                let name_keyframe = |it: &Generation| {
                    let mut manifest = it.manifest().clone();
                    if let Some(keyframe) =
                        manifest.keyframe.then(|| Keyframe::of(it.bytes())).flatten()
                    {
                        manifest
                            .extensions
                            .set(manifest_fields::PICTURE_ID, &(keyframe.due.ticks() as u32));
                    }
                    Generation::sign(manifest, it.bytes().into(), &key(&rig))
                };
                Vec::from_iter(recorded(&rig, name, input).iter().map(name_keyframe))
            },
        );
    // The standby went on with the first epoch, and the origin came back and began another.
    let later = term(&rig, 1, &first[4], &first[5..first.len() - 1]);
    shelve(&rig, "a", &[&first[..5], &second].concat(), &later);
    let pictures =
        |ts: &[u8]| Vec::from_iter(PictureReader::default().push(ts).iter().map(|it| it.name));
    assert_eq!(pictures(&rig.output_of("export a --rendition 0")), pictures(&clip));
}

#[test]
fn a_run_that_only_the_log_had_is_not_lost_in_silence() {
    for is_paired in [false, true] {
        let rig = Rig::new();
        record(&rig, &clip(1), "");
        fs::remove_dir_all(rig.path("data/input")).unwrap();
        fs::remove_file(rig.path("data/input.ends")).unwrap();
        record_later(&rig, &other_clip(1), "");
        is_paired.then(|| fs::write(rig.path("data/log/followed"), []).unwrap());
        assert!(!notes(&rig, "export data --output whole.ts").contains("Damaged or missing"));
        fs::remove_file(&rig.segments()[0]).unwrap();
        assert!(notes(&rig, "export data --output short.ts").contains("Damaged or missing"));
    }
}

#[test]
fn a_jump_in_the_timestamps_is_named_with_its_length_by_export_and_by_verify() {
    let rig = Rig::new();
    let source = "-f lavfi -i testsrc2=size=160x90:rate=25 -t 9 -pix_fmt yuv420p -g 25 -bf 0 -sc_threshold 0";
    let holed =
        format!("{source} -vf select=lt(n\\,50)+gte(n\\,150) -fps_mode passthrough -f mpegts -");
    record(&rig, &ffmpeg(&holed).output().unwrap().stdout, "");
    for flags in ["", "--rendition 0"] {
        let said = notes(&rig, &format!("export data {flags}"));
        assert!(said.starts_with("At 2 s, ") && said.contains(" 4.0 s"), "{said}");
    }
    let verified = String::from_utf8(rig.output_of("verify data")).unwrap();
    assert_eq!(verified.matches(" 4.0 s").count(), 2, "{verified}");
}
