//! The data folder: its link, its log, `verify` and `export`.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use crate::rig::internet::Internet;
use crate::rig::*;
use crate::saved_input::input_files;

const ORIGIN: &str = "origin --data data --listen 127.0.0.1:0 --cap 1Mbit";

/// The commands that export the saved input, and the log.
pub const EXPORTS: [&str; 2] = ["export data", "export data --rendition 0"];

#[track_caller]
fn assert_both_export(rig: &Rig, expected: &[u8]) {
    for export in EXPORTS {
        assert!(rig.output_of(export) == expected, "{export}");
    }
}

/// Broadcasts `input` to nobody, as fast as the origin takes it.
pub fn record(rig: &Rig, input: &[u8], flags: &str) -> Process {
    let mut origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 12Mbit {flags}"));
    origin.child.stdin.take().unwrap().write_all(input).unwrap();
    origin.succeeds();
    origin
}

/// The same, but surely dated after any earlier run, and on air before all of its `input` has come.
pub fn record_later(rig: &Rig, input: &[u8], flags: &str) {
    // The log's dates are in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let mut origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 12Mbit {flags}"));
    let (mut pipe, (most, rest)) =
        (origin.child.stdin.take().unwrap(), input.split_at(input.len() / 4 * 3));
    pipe.write_all(most).unwrap();
    wait_until("it is on air", || {
        let files = fs::read_dir(rig.path("data/input")).into_iter().flatten().flatten();
        files.map(|it| it.path()).any(|it| it.extension().unwrap() == "cover")
    });
    pipe.write_all(rest).unwrap();
    drop(pipe);
    origin.succeeds();
}

#[test]
fn given_the_choice_an_origin_takes_no_port_that_an_outgoing_connection_might() {
    // Linux gives those the even ports, and listeners the odd ones.
    Internet::run(0, |_| {
        for _ in 0..12 {
            let rig = Rig::new();
            let _origin = rig.origin("--listen 0.0.0.0:0 --cap 1Mbit");
            assert_eq!(rig.address().parse::<SocketAddr>().unwrap().port() % 2, 1);
        }
    });
}

#[test]
fn the_link_names_a_real_address_and_survives_a_restart_and_the_key_stays_private() {
    // In a network of its own, the origin sets no rule in the machine's firewall.
    Internet::run(0, |_| {
        let rig = Rig::new();
        let origin = rig.origin("--listen 0.0.0.0:0 --cap 1Mbit");
        let (link, address) = (rig.link(), rig.address().parse::<SocketAddr>().unwrap());
        assert!(!address.ip().is_unspecified() && address.port() != 0);
        let key = rig.path("data/key");
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(!origin.said().contains(fs::read_to_string(key).unwrap().trim()));

        drop(origin);
        drop(rig.origin("--listen 0.0.0.0:0 --cap 1Mbit"));
        assert_eq!(rig.link(), link);

        drop(
            rig.origin(
                "--listen 0.0.0.0:0 --cap 1Mbit --advertise tv.example --tracker t.example:9",
            ),
        );
        assert!(rig.link().ends_with(&format!("@tv.example:{},t.example:9", address.port())));
    });
}

#[test]
fn damage_in_the_input_is_counted_and_the_rest_is_recorded_exactly() {
    let (rig, clip) = (Rig::new(), clip(3));
    let (before, after) = clip.split_at(1_000 * 188);
    let origin = record(&rig, &[before, &[0; 777], after].concat(), "");
    assert!(origin.said().contains("777 damaged input bytes"));
    assert_both_export(&rig, &clip);
}

#[test]
fn an_export_is_written_though_nobody_reads_its_notes() {
    let (rig, clip) = (Rig::new(), clip(1));
    // Of two runs it says where each stops.
    (0..2).for_each(|_| drop(record(&rig, &clip, "")));
    let (_, unread) = std::io::pipe().unwrap();
    let export = rig.command("export data --output match.ts").stderr(unread).status();
    assert!(export.unwrap().success());
    assert!(fs::read(rig.path("match.ts")).unwrap() == clip.repeat(2));
}

#[test]
fn a_file_is_broadcast_at_its_own_pace() {
    let (rig, clip) = (Rig::new(), clip(3));
    fs::write(rig.path("clip.ts"), &clip).unwrap();
    let mut origin =
        rig.spawn("origin --data data --listen 127.0.0.1:0 --cap 9Mbit --input clip.ts");
    origin.succeeds();
    assert!(rig.output_of("export data") == clip);
    let written = |name| rig.path(name).metadata().unwrap().modified().unwrap();
    let took = written(rig.segments().remove(0)).duration_since(written("data/link".into()));
    assert!(took.unwrap().as_secs_f64() > 2.5);
}

#[test]
fn a_log_cut_by_retention_still_exports_playable_video() {
    let (rig, clip) = (Rig::new(), clip(10));
    record(&rig, &clip, "--retain 2MB");
    let size: u64 = rig.segments().iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((700_000..=1_000_000).contains(&size), "{size} bytes");
    for exported in EXPORTS.map(|it| rig.output_of(it)) {
        assert!(clip.ends_with(&exported));
        assert_decodes(&exported);
    }
}

#[test]
fn verify_finds_a_flipped_bit_and_export_goes_on_from_the_next_keyframe() {
    let (rig, clip) = (Rig::new(), clip(4));
    record(&rig, &clip, "");
    let segment = rig.segments().remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[clip.len() * 3 / 8] ^= 1;
    fs::write(&segment, bytes).unwrap();

    rig.spawn("verify data").fails_with("swarmcast export");
    assert!(rig.output_of("export data") == clip);
    let exported = rig.output_of("export data --rendition 0");
    let same = exported.iter().zip(&clip).take_while(|(a, b)| a == b).count() / 188 * 188;
    assert!(same > clip.len() / 4 && exported.len() - same > clip.len() / 4);
    assert!(clip.ends_with(&exported[same..]));
    assert_decodes(&exported[same..]);
}

#[test]
fn an_export_of_a_log_that_breaks_off_has_no_half_picture() {
    let (rig, clip) = (Rig::new(), clip(4));
    record(&rig, &clip, "");
    let segment = rig.segments().remove(0);
    let (log, mut cuts) = (fs::read(&segment).unwrap(), 0);
    let pid = |packet: &[u8]| [packet[1] & 0x1f, packet[2]];
    for twentieths in 2..20 {
        fs::write(&segment, &log[..log.len() * twentieths / 20]).unwrap();
        // Each replaces the one before, so it must hold all of that.
        let export = rig.command("export data --rendition 0 --output sent.ts").output().unwrap();
        let exported = fs::read(rig.path("sent.ts")).unwrap();
        assert!(export.status.success() && clip.starts_with(&exported), "{twentieths}");
        assert!(exported.len() + clip.len() / 8 > clip.len() * twentieths / 20, "{twentieths}");
        let next_video = clip[exported.len()..].chunks(188).find(|it| pid(it) == [1, 0]);
        assert!(next_video.unwrap()[1] & 0x40 != 0, "it ends within a picture: {twentieths}");
        cuts += usize::from(String::from_utf8_lossy(&export.stderr).contains("within a picture"));
    }
    assert!(cuts > 0);
}

#[test]
fn verify_finds_segments_that_are_missing_or_repeated() {
    let rig = Rig::new();
    record(&rig, &clip(2), "--retain 2MB");
    let segments = rig.segments();
    let complaint = || String::from_utf8(rig.command("verify data").output().unwrap().stdout);
    fs::remove_file(&segments[1]).unwrap();
    assert!(complaint().unwrap().contains("missing"));
    fs::copy(&segments[0], &segments[1]).unwrap();
    assert!(complaint().unwrap().contains("repeated"));
}

/// The key of another stream, in the file `other`.
fn make_other_key(rig: &Rig) {
    drop(rig.origin("--listen 127.0.0.1:0 --cap 1Mbit --key other"));
    fs::remove_dir_all(rig.path("data")).unwrap();
}

#[test]
fn a_log_is_never_continued_with_another_key() {
    let rig = Rig::new();
    make_other_key(&rig);
    record(&rig, &clip(1), "");
    let link = rig.link();
    rig.spawn(&format!("{ORIGIN} --key other")).fails_with("use that key");
    rig.spawn(&format!("{ORIGIN} --key missing")).fails_with("name it with --key");
    assert_eq!(rig.link(), link);
    fs::remove_file(rig.path("data/link")).unwrap();
    rig.spawn(&format!("{ORIGIN} --key other")).fails_with("use that key");
    rig.spawn(&format!("{ORIGIN} --key missing")).fails_with("name it with --key");
}

#[test]
fn a_link_that_was_handed_out_is_kept_though_nothing_has_been_recorded() {
    let rig = Rig::new();
    make_other_key(&rig);
    drop(rig.origin("--listen 127.0.0.1:0 --cap 1Mbit"));
    let link = rig.link();
    for (key, remedy) in [("missing", "name it with --key"), ("other", "use that key")] {
        let mut origin = rig.spawn(&format!("{ORIGIN} --key {key}"));
        drop(origin.child.stdin.take());
        origin.fails_with(remedy);
    }
    assert!(rig.link() == link && !rig.path("missing").exists());
}

#[test]
fn verify_and_export_tell_of_a_run_that_is_missing_or_cut_short() {
    let (rig, clip) = (Rig::new(), clip(1));
    (0..3).for_each(|_| drop(record(&rig, &clip, "")));
    let segments = rig.segments();
    let warning =
        || String::from_utf8(rig.command("export data --rendition 0").output().unwrap().stderr);
    let whole = fs::read(&segments[2]).unwrap();
    fs::File::options().write(true).open(&segments[2]).unwrap().set_len(100_000).unwrap();
    rig.spawn("verify data").fails_with("has flaws");
    let listing = String::from_utf8(rig.command("verify data").output().unwrap().stdout).unwrap();
    for said in [listing, warning().unwrap()] {
        assert_eq!(
            ["ends with the end", "stops before"].map(|it| said.matches(it).count()),
            [2, 1]
        );
    }
    fs::write(&segments[2], whole).unwrap();
    rig.output_of("verify data");
    for lose in [|path| fs::write(path, ""), fs::remove_file] {
        lose(&segments[1]).unwrap();
        rig.spawn("verify data").fails_with("has flaws");
        assert!(warning().unwrap().contains("missing parts"));
    }
}

/// The count in a number is the time in seconds, so only its random part keeps such starts apart.
#[test]
fn two_starts_on_empty_disks_never_share_a_number() {
    let (rig, clip) = (Rig::new(), clip(1));
    let [first, second] = [(); 2].map(|()| {
        record(&rig, &clip, "--key key");
        let number = rig.logged().pop_first().unwrap().0;
        fs::remove_dir_all(rig.path("data")).unwrap();
        number.split('-').nth(1).unwrap().to_owned()
    });
    assert_ne!(first, second);
}

#[test]
fn a_start_neither_deletes_nor_hides_a_damaged_last_record() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    let segment = rig.segments().remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&segment, &bytes).unwrap();
    record(&rig, &clip, "");
    assert!(fs::read(&segment).unwrap() == bytes);
    rig.spawn("verify data").fails_with("has flaws");
}

/// A folder in a segment's place has a length, and fails every read.
#[test]
fn a_segment_that_cannot_be_read_stops_neither_an_export_nor_a_start() {
    let (rig, clip) = (Rig::new(), clip(1));
    (0..2).for_each(|_| drop(record(&rig, &clip, "")));
    let unreadable = rig.segments().remove(0);
    fs::remove_file(&unreadable).unwrap();
    fs::create_dir_all(unreadable.join("filler")).unwrap();
    assert!(rig.output_of("export data --rendition 0") == clip);
    assert!(rig.output_of("export data") == clip.repeat(2));
    rig.spawn("verify data").fails_with("has flaws");

    fs::rename(&unreadable, rig.path("data/log/000000000002.seg")).unwrap();
    assert!(record(&rig, &clip, "").said().contains("cannot be read"));
    assert!(
        rig.output_of("export data --rendition 0") == clip.repeat(2) && rig.segments().len() == 3
    );
    assert!(rig.output_of("export data") == clip.repeat(3));
}

#[test]
fn an_export_destroys_nothing_that_it_cannot_replace() {
    let (rig, clip) = (Rig::new(), clip(3));
    record(&rig, &clip, "--retain 8MB");
    rig.output_of("export data --output final.ts");
    rig.output_of("export data --output final.ts");
    fs::copy(rig.path("data/key"), rig.path("spare-key")).unwrap();

    rig.spawn("export data --rendition 1 --output final.ts").fails_with("no playable recording");
    for name in ["data/key", "data/lock", "data/log/000000000099.seg", "spare-key"] {
        let before = fs::read(rig.path(name)).ok();
        rig.spawn(&format!("export data --output {name}")).fails_with("check --output");
        assert_eq!(fs::read(rig.path(name)).ok(), before);
    }
    fs::remove_file(rig.segments().remove(0)).unwrap();
    fs::remove_file(input_files(&rig.path("data")).remove(0)).unwrap();
    record(&rig, &clip, "");
    rig.spawn("export data --output final.ts").fails_with("choose another --output");
    assert!(fs::read(rig.path("final.ts")).unwrap() == clip);
    assert_eq!(fs::read_dir(rig.path("")).unwrap().count(), 3, "a draft was left behind");
}

#[test]
fn an_export_as_mp4_has_one_timeline_and_goes_on_in_another_file_if_it_must() {
    EXPORTS.into_iter().for_each(assert_one_timeline);
}

fn assert_one_timeline(export: &str) {
    let rig = Rig::new();
    let (footage, clip) = (Footage::shoot(&rig, 1), clip(1));
    let remux = format!("-i {} -c copy -f mpegts -", footage.path.display());
    let take = ffmpeg(&remux).stdout(Stdio::piped()).output().unwrap().stdout;
    (0..2).for_each(|_| drop(record(&rig, &take, "--repackage")));
    record(&rig, &clip, "");
    rig.output_of(&format!("{export} --output aired.mp4"));

    // Left to itself, ffmpeg drops pictures that are dated before one that it has shown.
    let decode = format!("-i {} -an -f framemd5 -", rig.path("aired.mp4").display());
    let mut screen = Screen::run(ffmpeg(&decode));
    screen.process.succeeds();
    let mut shown = screen.pictures();
    shown.dedup();
    assert_eq!(shown, [&footage.pictures[..]; 2].concat());
    assert!(fs::read(rig.path("aired-2.ts")).unwrap() == clip);
    let piped = rig.command(&format!("{export} --format mp4")).output().unwrap();
    assert!(String::from_utf8_lossy(&piped.stderr).contains("--output") && !piped.status.success());
}

#[test]
fn an_export_replaces_only_a_file_that_it_holds_the_whole_of() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    rig.output_of("export data --rendition 0 --output final.ts");
    record(&rig, &clip, "--retain 8MB");
    // The zeros that a power cut can leave at the end have taken nothing away.
    let mut newest = fs::File::options().append(true).open(rig.segments().remove(1)).unwrap();
    newest.write_all(&[0; 4_096]).unwrap();
    rig.output_of("export data --rendition 0 --output final.ts");
    assert!(fs::read(rig.path("final.ts")).unwrap() == clip.repeat(2));

    // A log that has lost its last run shows no flaw.
    fs::remove_file(rig.segments().remove(1)).unwrap();
    rig.spawn("export data --rendition 0 --output final.ts").fails_with("choose another --output");
    assert!(fs::read(rig.path("final.ts")).unwrap() == clip.repeat(2));
}

#[test]
fn the_second_part_of_an_export_does_not_replace_another_video_of_that_name() {
    let (rig, other) = (Rig::new(), clip(2));
    let remux = format!("-i {} -c copy -f mpegts -", Footage::shoot(&rig, 1).path.display());
    record(&rig, &ffmpeg(&remux).stdout(Stdio::piped()).output().unwrap().stdout, "--repackage");
    record(&rig, &clip(1), "");
    fs::write(rig.path("match-2.ts"), &other).unwrap();
    rig.spawn("export data --output match.mp4").fails_with("match-2.ts");
    assert!(fs::read(rig.path("match-2.ts")).unwrap() == other);
    (0..2).for_each(|_| drop(rig.output_of("export data --output aired.mp4")));
}

/// A link that leads to itself fails as a file does whose entry lies in a bad sector.
#[test]
fn a_segment_whose_length_cannot_be_read_stops_neither_an_export_nor_a_start() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    let unreadable = rig.path("data/log/000000000001.seg");
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    assert_both_export(&rig, &clip);
    assert!(record(&rig, &clip, "").said().contains("cannot be read"));
    assert_both_export(&rig, &clip.repeat(2));
    assert!(unreadable.is_symlink());
    rig.spawn("verify data").fails_with("has flaws");
}

/// As when a start could not read the run before it, and its clock was behind.
#[test]
fn a_run_that_is_numbered_below_the_one_before_it_is_exported_and_a_repeated_one_is_not() {
    let (rig, clips) = (Rig::new(), [clip(1), clip(2)]);
    clips.iter().for_each(|clip| drop(record(&rig, clip, "")));
    let segment = |number: u8| rig.path(format!("data/log/{number:012}.seg"));
    fs::copy(segment(0), segment(3)).unwrap();
    fs::rename(segment(0), segment(2)).unwrap();
    rig.spawn("verify data").fails_with("has flaws");
    assert!(rig.output_of("export data --rendition 0") == [&clips[1][..], &clips[0]].concat());
    assert!(rig.output_of("export data") == clips.concat());
}

#[test]
fn watching_again_keeps_the_files_of_the_time_before() {
    let rig = Rig::new();
    drop(rig.origin("--listen 127.0.0.1:0 --cap 1Mbit"));
    for (take, kept) in [("first", "1"), ("second", "2")] {
        ["match.ts", "events"].iter().for_each(|name| fs::write(rig.path(name), take).unwrap());
        let flags = "--output match.ts --events events --http 127.0.0.1:0 --no-port-mapping";
        rig.spawn(&format!("watch data/link {flags}")).wait_to_say("stream.ts");
        for name in ["match.ts", "events"] {
            assert_eq!(fs::read_to_string(rig.path(format!("{name}.{kept}"))).unwrap(), take);
        }
        assert!(fs::read(rig.path("match.ts")).unwrap().is_empty());
    }
}

/// As with `--output /dev/stdout >> season.ts`. Containers often link a file's name to `/dev/stdout`.
#[test]
fn a_file_that_the_caller_opened_is_added_to_and_never_emptied() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    std::os::unix::fs::symlink("/dev/stdout", rig.path("linked")).unwrap();
    std::os::unix::fs::symlink("/dev/fd", rig.path("descriptors")).unwrap();
    let season = rig.path("season.ts");
    let append = || fs::File::options().append(true).open(&season).unwrap();
    for name in ["/dev/stdout", "/dev/fd/1", "linked", "descriptors/1"] {
        fs::write(&season, "earlier").unwrap();
        let watch = format!("watch data/link --output {name} --http 127.0.0.1:0 --no-port-mapping");
        Process::spawn(rig.command(&watch).stdout(append())).wait_to_say("stream.ts");
        assert_eq!(fs::read_to_string(&season).unwrap(), "earlier", "{name}");
        let export = format!("export data --output {name}");
        Process::spawn(rig.command(&export).stdout(append())).succeeds();
        assert!(fs::read(&season).unwrap() == [b"earlier", &clip[..]].concat(), "{name}");
    }
}

#[test]
fn an_export_follows_a_link_to_a_file_that_is_not_there_yet() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    std::os::unix::fs::symlink("archive/final.ts", rig.path("final.ts")).unwrap();
    rig.spawn("export data --output final.ts").fails_with("check --output");
    fs::create_dir(rig.path("archive")).unwrap();
    rig.output_of("export data --output final.ts");
    assert!(fs::read(rig.path("archive/final.ts")).unwrap() == clip);
    assert!(rig.path("final.ts").is_symlink());
}

#[test]
fn verify_fails_a_log_that_has_lost_its_newest_file() {
    let rig = Rig::new();
    record(&rig, &clip(2), "--retain 2MB");
    fs::remove_file(rig.segments().pop().unwrap()).unwrap();
    let verify = rig.command("verify data").output().unwrap();
    assert!(String::from_utf8_lossy(&verify.stdout).contains("stops before the end"));
    assert!(!verify.status.success());

    record(&rig, &clip(1), "");
    rig.spawn("verify data").fails_with("has flaws");
}

#[test]
fn verify_tells_a_run_that_was_killed_from_one_that_was_cut_between_two_records() {
    let rig = Rig::new();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    origin.child.stdin.as_mut().unwrap().write_all(&clip(2)).unwrap();
    wait_until("some of it is recorded", || rig.logged().len() > 3);
    let segment = rig.segments().remove(0);
    let early = fs::read(&segment).unwrap();
    // Twice, so that the note is newer than those bytes.
    for _ in 0..2 {
        let recorded = rig.logged().len();
        origin.child.stdin.as_mut().unwrap().write_all(&clip(2)).unwrap();
        let noted = fs::read(rig.path("data/log.ends")).unwrap();
        wait_until("more is recorded", || {
            rig.logged().len() > recorded && fs::read(rig.path("data/log.ends")).unwrap() != noted
        });
    }
    drop(origin);
    rig.output_of("verify data");

    let ends = rig.path("data/log.ends");
    fs::rename(&ends, rig.path("aside")).unwrap();
    rig.spawn("verify data").fails_with("copy that file too");
    fs::rename(rig.path("aside"), &ends).unwrap();

    fs::write(&segment, early).unwrap();
    rig.spawn("verify data").fails_with("has flaws");
    record(&rig, &clip(1), "");
    rig.spawn("verify data").fails_with("has flaws");
}

#[test]
fn an_export_does_not_replace_a_file_that_a_viewer_is_writing() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    let viewer =
        rig.spawn("watch data/link --output match.ts --http 127.0.0.1:0 --no-port-mapping");
    viewer.wait_to_say("stream.ts");
    rig.spawn("export data --output match.ts").fails_with("another program is writing");
    drop(viewer);
    rig.output_of("export data --output match.ts");
}

#[test]
fn events_can_go_to_standard_output_but_not_into_the_video() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let _encoder = Encoder::start(&mut origin);
    let watch = "watch data/link --events - --http 127.0.0.1:0 --no-port-mapping";
    let said = rig.path("said");
    let _viewer = Process::spawn(rig.command(watch).stdout(fs::File::create(&said).unwrap()));
    wait_until("an event is printed", || {
        assert!(!rig.path("-").exists());
        fs::read_to_string(&said).unwrap().contains("\"event\":")
    });
    rig.spawn(&format!("{watch} --output -")).fails_with("change one");
}
