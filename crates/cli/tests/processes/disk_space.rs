//! The origin's disk fills, or holds up the saving of its input.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::recording::record;
use crate::rig::internet::Internet;
use crate::rig::*;
use crate::saved_input::input_files;

const FLAGS: &str = "--listen 127.0.0.1:0 --cap 12Mbit";

/// Runs `test` with the folder `data` on a disk of 32 MiB.
fn on_small_disk(test: impl FnOnce(&Rig)) {
    Internet::run(0, |_| {
        let rig = Rig::new();
        let script = "ip link set lo up && mkdir data && mount -n -t tmpfs -o size=32m,nr_inodes=1000 none data";
        Process::spawn(Command::new("sh").args(["-c", script]).current_dir(rig.path("")))
            .succeeds();
        test(&rig);
    });
}

/// How many times `verify` and `export` say that recording stopped. Neither may find damage.
fn stops_reported(rig: &Rig) -> [usize; 2] {
    let said = [rig.output_of("verify data"), rig.command("export data").output().unwrap().stderr];
    said.map(|it| String::from_utf8(it).unwrap().matches("NOT recorded").count())
}

#[test]
fn as_the_disk_fills_only_the_log_that_saved_input_covers_is_deleted() {
    on_small_disk(|rig| {
        // A file's run has only its log.
        let (first, clip) = (clip(1), clip(4));
        fs::write(rig.path("first.ts"), &first).unwrap();
        rig.spawn(&format!("origin --data data {FLAGS} --input first.ts")).succeeds();
        let half = clip.repeat(11_000_000 / clip.len());
        record(rig, &half, "");
        let said = record(rig, &half, "").said();
        assert!(said.contains("there is room to record for about"), "{said}");
        assert!(rig.output_of("export data") == [&first[..], &half, &half].concat());
        assert!(String::from_utf8(rig.output_of("verify data")).unwrap().contains("disk filled"));

        // Far more than fits, and then a start on the disk as that has left it.
        (0..2).for_each(|_| drop(record(rig, &half.repeat(2), "")));
        let exported = rig.output_of("export data");
        assert!(exported.starts_with(&[&first[..], &half, &half, &clip].concat()));
        assert!(!stops_reported(rig).contains(&0));
    });
}

/// Records `input` as a run whose log begins at segment `first`. Until that segment is trimmed, neither the log
/// nor the saved input is let far ahead: either could fill so small a disk before any of the log was covered.
fn record_in_step(rig: &Rig, input: &[u8], first: usize) {
    const SEGMENT_BYTES: usize = (32 << 20) / 64;
    let saved_bytes = || -> usize {
        input_files(&rig.path("data")).iter().map(|it| it.metadata().unwrap().len() as usize).sum()
    };
    let has_segment = |number: usize| rig.path(format!("data/log/{number:012}.seg")).exists();
    let (mut origin, saved_before) = (rig.origin(FLAGS), saved_bytes());
    let (mut pipe, mut fed) = (origin.child.stdin.take().unwrap(), 0);
    for piece in input.chunks(2 * SEGMENT_BYTES) {
        pipe.write_all(piece).unwrap();
        fed += piece.len();
        wait_until("the origin has caught up, or has trimmed the log", || {
            let newest = first + fed / SEGMENT_BYTES - 1;
            let is_logged = (newest..newest + input.len() / SEGMENT_BYTES).any(has_segment);
            is_logged && (!has_segment(first) || saved_bytes() >= saved_before + fed)
        });
    }
    drop(pipe);
    origin.succeeds();
}

#[test]
fn the_log_is_not_trimmed_where_the_saved_input_has_been_damaged() {
    spares_the_log_of_damaged_input(record_in_step);
}

#[test]
fn nor_is_it_for_a_pipe_with_no_pacing() {
    spares_the_log_of_damaged_input(|rig, input, _| drop(record(rig, input, "")));
}

/// The second run is recorded by `record_more`, whose log begins at the segment that it is given.
fn spares_the_log_of_damaged_input(record_more: fn(&Rig, &[u8], usize)) {
    on_small_disk(|rig| {
        let clip = clip(4);
        let half = clip.repeat(10_000_000 / clip.len());
        record(rig, &half, "");
        let (log, damaged) = (rig.segments(), input_files(&rig.path("data")).remove(0));
        let next = rig.path(format!("data/log/{:012}.seg", log.len()));
        let written = damaged.metadata().unwrap().modified().unwrap();
        let mut bytes = fs::read(&damaged).unwrap();
        bytes[1_000] ^= 1;
        fs::write(&damaged, bytes).unwrap();
        fs::File::open(&damaged).unwrap().set_modified(written).unwrap();
        record_more(rig, &half, log.len());
        assert!(!next.exists(), "nothing was trimmed");
        assert!(log.iter().all(|it| it.exists()));
        assert!(rig.output_of("export data --rendition 0").starts_with(&clip[..100_000]));
    });
}

#[test]
fn a_disk_that_another_program_fills_stops_the_recording_and_not_the_broadcast() {
    outlasts(|filler| assert!(fs::write(filler.join("large"), vec![1; 40 << 20]).is_err()));
}

#[test]
fn so_does_one_whose_inodes_it_uses_up() {
    outlasts(|filler| {
        assert!((0..1_000).any(|it| fs::write(filler.join(it.to_string()), []).is_err()))
    });
}

#[test]
fn an_origin_says_that_recording_has_stopped_though_its_input_has_ended_by_then() {
    on_small_disk(|rig| {
        // The replay keeps it running until the disk is full.
        let mut origin = rig.origin(&format!("{FLAGS} --rewind 1h"));
        origin.child.stdin.take().unwrap().write_all(&clip(1)).unwrap();
        origin.wait_to_say("now plays the replay");
        assert!(fs::write(rig.path("data/filler"), vec![1; 40 << 20]).is_err());
        origin.signal(rustix::process::Signal::TERM);
        origin.succeeds();
        assert!(origin.said().contains("Recording has stopped"), "{}", origin.said());
    });
}

/// Another program has a folder to `fill`, until that is deleted.
fn outlasts(fill: impl FnOnce(&Path)) {
    on_small_disk(|rig| {
        let mut origin = rig.origin(FLAGS);
        let encoder = Encoder::start(&mut origin);
        let mut viewers = rig.viewers(1);
        origin.wait_to_say("Warning (disk_filling)");
        let saved = rig.output_of("export data --raw");

        fs::create_dir(rig.path("data/filler")).unwrap();
        fill(&rig.path("data/filler"));
        origin.wait_to_say("Warning (not_recording)");
        // More than the room that the origin had put by.
        watch_on(&viewers, 80);
        assert_eq!(stops_reported(rig), [1, 1]);
        fs::remove_dir_all(rig.path("data/filler")).unwrap();
        origin.wait_to_say("The warning not_recording has passed");
        let tape = encoder.finish();
        origin.succeeds();
        viewers[0].process.succeeds();
        viewers[0].assert_kept_its_promises(&viewers[0].output(), &tape);
        let all = rig.output_of("export data --raw");
        assert!(all.starts_with(&saved) && tape.bytes.ends_with(&all[all.len() - 200_000..]));
        assert_eq!(stops_reported(rig), [1, 1]);
    });
}

#[test]
fn a_run_that_began_and_ended_on_a_full_disk_is_reported_as_not_recorded() {
    on_small_disk(|rig| {
        let clip = clip(1);
        record(rig, &clip, "");
        fs::write(rig.path("data/filler"), vec![1; 28 << 20]).unwrap();
        record(rig, &clip, "");
        fs::remove_file(rig.path("data/filler")).unwrap();
        record(rig, &clip, "");
        assert_eq!(stops_reported(rig), [1, 1]);
        assert!(rig.output_of("export data") == clip.repeat(3), "its short log stands in");
    });
}

#[test]
fn viewers_play_on_while_the_saving_of_the_input_hangs_and_none_of_it_is_lost() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let file = rig.path("").canonicalize().unwrap().join("data/input/000000000000.rec");
    let hang = "-D -f --seccomp-bpf -o /dev/null -e trace=fdatasync \
        -e inject=fdatasync:delay_enter=20s:when=1 -P";
    let mut strace = Command::new("strace");
    strace.args(hang.split(' ')).arg(&file).arg(swarmcast().get_program());
    strace.args(format!("origin --data data {FLAGS}").split(' ')).current_dir(rig.path(""));
    let mut origin = Process::spawn(strace.stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    let viewers = rig.viewers(1);
    let encoder = Encoder::start(&mut origin);
    wait_until("a viewer is four seconds ahead of the saved input", || {
        file.metadata().is_ok_and(|it| viewers[0].output().len() as u64 > it.len() + 1_000_000)
    });
    let tape = encoder.finish();
    origin.succeeds();
    assert!(rig.output_of("export data --raw") == tape.bytes);
}

#[test]
fn retain_bounds_the_input_and_the_log_together_and_says_what_it_deletes() {
    let (rig, clip) = (Rig::new(), clip(10));
    let origin = record(&rig, &clip, "--retain 2MB");
    assert!(origin.said().contains("--retain keeps about the last"));
    let files = [rig.segments(), input_files(&rig.path("data"))].concat();
    let size: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((1_400_000..=2_000_000).contains(&size), "{size} bytes");
    let export = rig.command("export data").output().unwrap();
    assert!(clip.ends_with(&export.stdout) && export.stdout.len() > 400_000);
    assert!(String::from_utf8_lossy(&export.stderr).contains("beginning of the saved input"));
    assert_decodes(&export.stdout);
    // Release 0.4's configuration file asks for this, and the log is now the shorter of the two.
    let of_log = rig.command("export data --rendition 0").output().unwrap();
    assert!(String::from_utf8_lossy(&of_log.stderr).contains("with no --rendition"));
    rig.output_of("verify data");
}

#[test]
fn under_retain_a_lost_cover_repeats_no_video() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin(&format!("{FLAGS} --retain 1MB"));
    let encoder = Encoder::start(&mut origin);
    wait_until("the first input has gone", || rig.path("data/input/oldest.trimmed").exists());
    encoder.finish();
    origin.succeeds();
    let whole = rig.output_of("export data");
    let files = fs::read_dir(rig.path("data/input")).unwrap().map(|it| it.unwrap().path());
    let covers = files.filter(|it| it.extension().unwrap() == "cover");
    assert_eq!(covers.filter(|it| fs::remove_file(it).is_ok()).count(), 1);
    assert!(rig.output_of("export data") == whole);
}
