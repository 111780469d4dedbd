//! The saved input, and what `export` and `verify` make of it.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::recording::{record, record_later};
use crate::rig::*;

/// The files of the saved input, oldest first.
pub fn input_files(data: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(data.join("input")).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|it| it.extension().unwrap() == "rec"));
    paths.sort();
    paths
}

fn remuxed(footage: &Footage, options: &str) -> Vec<u8> {
    ffmpeg(&format!("-i {} -c copy {options} -", footage.path.display())).output().unwrap().stdout
}

/// The pictures of an export that has sound, and decodes without a complaint.
fn exported_pictures(rig: &Rig, arguments: &str) -> Vec<String> {
    fs::write(rig.path("exported"), rig.output_of(&format!("export {arguments}"))).unwrap();
    let mut screen = Screen::playing(rig.path("exported").to_str().unwrap());
    screen.process.succeeds();
    assert_eq!(screen.process.said(), "");
    screen.pictures()
}

/// The milliseconds from each frame of an export's `stream` to the next.
fn exported_steps(rig: &Rig, arguments: &str, stream: &str) -> Vec<i64> {
    fs::write(rig.path("exported"), rig.output_of(&format!("export {arguments}"))).unwrap();
    let probe =
        format!("-select_streams {stream} -show_entries packet=dts_time -of default=nk=1:nw=1");
    let output = Command::new("ffprobe").args(probe.split(' ')).arg(rig.path("exported")).output();
    let text = String::from_utf8(output.unwrap().stdout).unwrap();
    let times = Vec::from_iter(text.lines().filter_map(|it| it.parse::<f64>().ok()));
    times.windows(2).map(|it| ((it[1] - it[0]) * 1e3).round() as i64).collect()
}

/// Where each begins in ffmpeg's MPEG-TS.
fn keyframes_in(ts: &[u8]) -> Vec<usize> {
    let is_keyframe =
        |it: &[u8]| it[1..3] == [0x41, 0] && it[3] & 0x20 != 0 && it[4] > 0 && it[5] & 0x40 != 0;
    (0..ts.len()).step_by(188).filter(|&at| is_keyframe(&ts[at..])).collect()
}

fn export_notes(rig: &Rig, arguments: &str) -> String {
    String::from_utf8(rig.command(&format!("export {arguments}")).output().unwrap().stderr).unwrap()
}

/// Leaves the folders `a` and `b` of one stream, whose runs had these inputs.
fn record_pair(rig: &Rig, a: &[&[u8]], b: &[&[u8]]) {
    for (name, runs) in [("a", a), ("b", b)] {
        runs.iter().for_each(|input| drop(record(rig, input, "--key key")));
        fs::rename(rig.path("data"), rig.path(name)).unwrap();
    }
}

#[test]
fn a_ladders_input_is_exported_as_it_came_and_its_renditions_as_they_were_sent() {
    let (rig, clip) = (Rig::new(), clip(2));
    record(&rig, &clip, "--ladder 90p:200kbit");
    assert!(rig.output_of("export data") == clip);
    let rendition = rig.output_of("export data --rendition 0");
    assert!(rendition.len() < clip.len() / 2);
    assert_decodes(&rendition);
    assert_eq!(rig.path("data/input").metadata().unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_standby_that_never_took_over_has_the_whole_match() {
    let (_turn, rig, clip) = (take_turn(), Rig::new(), clip(2));
    let flags = "--listen 127.0.0.1:0 --cap 12Mbit --key key";
    drop(rig.origin(flags));
    let standby_address = rig.address();
    fs::remove_dir_all(rig.path("data")).unwrap();
    let mut origin = rig.origin(&format!("{flags} --standby {standby_address}"));
    let _encoder = Encoder::start(&mut origin);
    origin.wait_to_say("now broadcasting");
    let mut standby = rig.spawn(&format!(
        "origin --data b --listen {standby_address} --cap 12Mbit --key key --standby-for {}",
        rig.address().split('?').next().unwrap()
    ));
    standby.child.stdin.as_mut().unwrap().write_all(&clip).unwrap();
    wait_until("it is saved", || rig.command("export b").output().unwrap().stdout == clip);
    drop(standby);
    rig.output_of("verify b");
}

#[test]
fn two_folders_that_each_lack_a_part_are_joined_byte_for_byte() {
    let (rig, clip) = (Rig::new(), clip(12));
    let at = |tenths: usize| clip.len() * tenths / 10;
    record_pair(&rig, &[&clip[..at(4)], &clip[at(6)..]], &[&clip[at(2)..at(8)]]);
    for folders in ["a b", "b a"] {
        assert!(rig.output_of(&format!("export {folders}")) == clip, "{folders}");
        assert_eq!(export_notes(&rig, folders), "");
    }
    assert!(export_notes(&rig, "a a").contains("was not recorded"));
    record(&rig, &clip, "");
    rig.spawn("export a data").fails_with("different streams");
}

/// As with RTMP, whose timestamps begin again with each connection.
#[test]
fn folders_whose_timestamps_differ_are_joined_on_one_timeline() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    for (container, formats) in [("flv", &["ts", "mp4"][..]), ("mpegts", &["ts"])] {
        let first = remuxed(&footage, &format!("-t 2.5 -f {container}"));
        let second = remuxed(&footage, &format!("-output_ts_offset 77 -f {container}"));
        record_pair(&rig, &[&first], &[&second]);
        for arguments in formats.iter().map(|it| format!("a b --format {it}")) {
            assert_eq!(exported_pictures(&rig, &arguments), footage.pictures);
            assert_eq!(exported_steps(&rig, &arguments, "v"), [40; 99]);
            let sound = exported_steps(&rig, &arguments, "a");
            assert!(
                sound.len() > 160 && sound.iter().all(|it| (22..=25).contains(it)),
                "{sound:?}"
            );
        }
        ["a", "b"].iter().for_each(|it| fs::remove_dir_all(rig.path(it)).unwrap());
    }
}

#[test]
fn commentary_over_a_still_picture_is_joined_by_its_sound() {
    let source = "-f lavfi -i smptebars=size=160x90:rate=25 -f lavfi -i anoisesrc=seed=1 -t 12 \
        -pix_fmt yuv420p -c:v libx264 -qp 25 -g 25 -bf 0 -bsf:v filter_units=remove_types=6 -c:a aac";
    for flags in ["--key key", "--key key --repackage"] {
        let rig = Rig::new();
        let show = ffmpeg(&format!("{source} -f mpegts -")).output().unwrap().stdout;
        let third = show.len() / 188 / 3 * 188;
        for (name, input) in [("a", &show[..2 * third]), ("b", &show[third..]), ("all", &show)] {
            record(&rig, input, flags);
            fs::rename(rig.path("data"), rig.path(name)).unwrap();
        }
        for stream in ["v", "a"] {
            let [joined, whole] = ["a b", "all"]
                .map(|it| exported_steps(&rig, &format!("{it} --format mp4"), stream).len());
            assert_eq!(joined, whole, "{flags}");
        }
    }
}

#[test]
fn a_damaged_cover_is_found_and_its_run_is_still_exported_once() {
    let (rig, clip) = (Rig::new(), clip(1));
    record(&rig, &clip, "");
    let mut paths = fs::read_dir(rig.path("data/input")).unwrap().map(|it| it.unwrap().path());
    let cover = paths.find(|it| it.extension().unwrap() == "cover").unwrap();
    let mut bytes = fs::read(&cover).unwrap();
    bytes[30] ^= 1;
    fs::write(cover, bytes).unwrap();
    assert!(rig.output_of("export data") == clip);
    rig.spawn("verify data").fails_with("the saved input has flaws");
}

#[test]
fn a_folder_that_has_lost_its_covers_still_exports_each_run_once() {
    let (rig, piped, file) = (Rig::new(), clip(2), clip(1));
    fs::write(rig.path("file.ts"), &file).unwrap();
    record(&rig, &piped, "");
    rig.spawn("origin --data data --listen 127.0.0.1:0 --cap 12Mbit --input file.ts").succeeds();
    record(&rig, &piped, "");
    let paths = fs::read_dir(rig.path("data/input")).unwrap().map(|it| it.unwrap().path());
    let covers = Vec::from_iter(paths.filter(|it| it.extension().unwrap() == "cover"));
    assert_eq!(covers.len(), 2);
    covers.iter().for_each(|it| fs::remove_file(it).unwrap());
    assert!(rig.output_of("export data") == [&piped[..], &file, &piped].concat());
}

#[test]
fn a_file_that_was_played_beside_a_pipe_is_exported_from_the_log() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let input = remuxed(&footage, "-f mpegts");
    fs::write(rig.path("film.ts"), &input).unwrap();
    record(&rig, &input, "--repackage");
    let both = "origin --data data --listen 127.0.0.1:0 --cap 12Mbit --input film.ts --input -";
    let mut origin = Process::spawn(rig.command(both).stdin(Stdio::piped()));
    origin.wait_to_say("Watch with");
    origin.child.stdin.take().unwrap().write_all(&input).unwrap();
    origin.succeeds();
    record(&rig, &input, "--repackage");
    assert_eq!(exported_steps(&rig, "data", "v").len() + 1, 3 * footage.pictures.len());
    assert_eq!(exported_pictures(&rig, "data --input 1"), footage.pictures);
}

#[test]
fn an_export_that_lacks_the_subtitles_says_where_they_are() {
    let rig = Rig::new();
    fs::write(rig.path("en.vtt"), "WEBVTT\n\n00:00.500 --> 00:02.000\nGoal\n").unwrap();
    record(&rig, &remuxed(&Footage::shoot(&rig, 1), "-f flv"), "--subtitles en=en.vtt");
    assert!(export_notes(&rig, "data").contains("--subtitles are in the log"));
    assert_eq!(export_notes(&rig, "data --rendition 0"), "");
}

#[test]
fn from_and_for_choose_the_groups_of_pictures_that_they_touch() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    record(&rig, &remuxed(&footage, "-f flv"), "");
    for (flags, pictures) in [
        ("--from 1 --for 2s", 25..75),
        ("--from 0:01.5 --for 1 --format mp4", 25..75),
        ("--from 3.2 --rendition 0", 75..100),
        ("--for 1", 0..25),
        ("--from 2001-01-01T00:00:00Z", 0..100),
    ] {
        assert_eq!(exported_pictures(&rig, &format!("data {flags}")), footage.pictures[pictures]);
    }
    for flags in ["--from 5", "--from 2001-01-01T00:00:00Z --for 1h", "--from 2999-01-01T00:00:00Z"]
    {
        rig.spawn(&format!("export data {flags}")).fails_with("there is 4 s of video");
    }
}

#[test]
fn a_flipped_bit_is_found_and_costs_only_its_group_in_every_container() {
    let footage_rig = Rig::new();
    let footage = Footage::shoot(&footage_rig, 1);
    let mp4 = "-movflags frag_keyframe+empty_moov -frag_duration 200000 -f mp4";
    for options in ["-f flv", mp4, "-f mpegts"] {
        let (rig, input) = (Rig::new(), remuxed(&footage, options));
        record(&rig, &input, "");
        assert!(rig.output_of("export data --raw") == input);
        let file = input_files(&rig.path("data")).remove(0);
        let mut bytes = fs::read(&file).unwrap();
        // The first record has the stream's headers.
        bytes[100] ^= 1;
        fs::write(&file, bytes).unwrap();
        rig.spawn("verify data").fails_with("the saved input has flaws");
        assert_eq!(exported_pictures(&rig, "data"), footage.pictures, "{options}");
        // The log has supplied that group.
        fs::remove_dir_all(rig.path("data/log")).unwrap();
        assert_eq!(exported_pictures(&rig, "data"), footage.pictures[25..], "{options}");
        assert!(export_notes(&rig, "data").contains("--rendition 0"));
        assert!(export_notes(&rig, "data --raw").contains("missing parts"));
    }
}

#[test]
fn verify_finds_saved_input_that_is_missing_or_cut_short() {
    let (rig, clip) = (Rig::new(), clip(1));
    (0..3).for_each(|_| drop(record(&rig, &clip, "")));
    let files = input_files(&rig.path("data"));
    for (nth, kept) in [(1, None), (1, Some(0)), (2, None), (2, Some(100_000))] {
        let whole = fs::read(&files[nth]).unwrap();
        fs::remove_file(&files[nth]).unwrap();
        kept.inspect(|&len| fs::write(&files[nth], &whole[..len]).unwrap());
        rig.spawn("verify data").fails_with("the saved input has flaws");
        assert!(export_notes(&rig, "data").contains("missing parts"));
        // The log stands in for a run that has no input left.
        assert_eq!(rig.output_of("export data") == clip.repeat(3), kept != Some(100_000));
        fs::write(&files[nth], whole).unwrap();
    }
    rig.output_of("verify data");
    fs::remove_file(rig.path("data/input.ends")).unwrap();
    rig.spawn("verify data").fails_with("copy that file too");
}

#[test]
fn a_write_that_a_crash_tore_is_no_flaw_and_the_next_run_goes_on() {
    let (rig, clip) = (Rig::new(), clip(1));
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    origin.child.stdin.as_mut().unwrap().write_all(&clip).unwrap();
    wait_until("it is saved", || rig.command("export data --raw").output().unwrap().stdout == clip);
    wait_until("its run is noted too", || {
        fs::read_dir(rig.path("data/input"))
            .unwrap()
            .filter(|it| it.as_ref().unwrap().metadata().unwrap().len() > 0)
            .count()
            > 1
    });
    drop(origin);
    let file = input_files(&rig.path("data")).remove(0);
    let bytes = fs::read(&file).unwrap();
    fs::write(&file, [&bytes[..], &bytes[..70]].concat()).unwrap();
    rig.output_of("verify data");
    record(&rig, &clip, "");
    rig.output_of("verify data");
    assert!(rig.output_of("export data") == clip.repeat(2));
}

#[test]
fn flv_with_sound_that_is_not_aac_is_exported_as_mpeg_ts() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    record(&rig, &remuxed(&footage, "-c:a libmp3lame -f flv"), "");
    assert_eq!(exported_pictures(&rig, "data"), footage.pictures);
    assert_eq!(exported_pictures(&rig, "data --from 2"), footage.pictures[50..]);
}

#[test]
fn a_ladders_input_that_mpeg_ts_cannot_hold_is_not_lost_in_silence() {
    let rig = Rig::new();
    record(&rig, &remuxed(&Footage::shoot(&rig, 1), "-c:v flv1 -f flv"), "--ladder 90p:200kbit");
    let notes = export_notes(&rig, "data");
    assert!(notes.contains("--raw") && notes.contains("--rendition 0"), "{notes}");
}

#[test]
fn sound_that_lags_behind_a_jump_in_the_timestamps_is_exported_whole_and_in_step() {
    let source = "-f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine=sample_rate=48000 -t 4 \
        -c:v libx264 -g 25 -bf 0 -c:a aac -pes_payload_size 0 -f mpegts -output_ts_offset";
    let starting_at =
        |seconds: u32| ffmpeg(&format!("{source} {seconds} -")).output().unwrap().stdout;
    let before = starting_at(100);
    let from_first_picture = before.chunks(188).skip_while(|it| it[1..3] != [0x41, 0]);
    let frames_of_sound = from_first_picture.filter(|it| it[1..3] == [0x41, 1]).count();
    for (start, after) in [92, 50, 400].map(|it| (it, starting_at(it))) {
        let count = before.len() / 188;
        let packets = before.chunks(188).zip(after.chunks(188)).enumerate();
        let input = packets.flat_map(|(nth, (before, after))| {
            let is_sound = before[1] & 31 == 1 && before[2] == 1;
            if nth < count * if is_sound { 45 } else { 35 } / 100 { before } else { after }
        });
        let rig = Rig::new();
        record(&rig, &Vec::from_iter(input.copied()), "--ladder 90p:200kbit");
        for arguments in ["data", "data --format mp4"] {
            assert_eq!(exported_steps(&rig, arguments, "v"), [40; 99], "{arguments}");
            let sound = exported_steps(&rig, arguments, "a");
            assert!(
                sound.len() + 1 == frames_of_sound && sound.iter().all(|it| (21..=22).contains(it)),
                "{arguments}, to {start}: {sound:?}"
            );
        }
    }
}

#[test]
fn slides_with_no_sound_keep_their_times() {
    let slides = "-f lavfi -i testsrc2=size=160x90:rate=1/12 -frames 4 -c:v libx264 -g 1 -bf 0";
    for (container, flags) in [("mpegts", "--ladder 90p:200kbit"), ("flv", "")] {
        let rig = Rig::new();
        record(
            &rig,
            &ffmpeg(&format!("{slides} -f {container} -")).output().unwrap().stdout,
            flags,
        );
        for format in ["ts", "mp4"] {
            assert_eq!(exported_steps(&rig, &format!("data --format {format}"), "v"), [12_000; 3]);
        }
    }
}

/// The ladder's ffmpeg puts out no picture until it has five, or its input ends.
#[test]
fn a_ladder_keeps_the_sound_that_comes_long_before_it_puts_out_its_first_slide() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let make = |options: &str| ffmpeg(options).current_dir(rig.path("")).output().unwrap().stdout;
    make("-f lavfi -i sine=sample_rate=48000 -frames:a 900 -c:a aac -b:a 64k short.aac");
    fs::write(rig.path("long.aac"), fs::read(rig.path("short.aac")).unwrap().repeat(100)).unwrap();
    let show = make(
        "-f lavfi -i testsrc2=size=160x90:rate=1/384:duration=768 -i long.aac -frames:a 90000 \
         -c:v libx264 -g 1 -bf 0 -c:a copy -max_interleave_delta 0 -pes_payload_size 0 -f mpegts -",
    );
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 90p:200kbit");
    origin.child.stdin.as_mut().unwrap().write_all(&show).unwrap();
    wait_until("it is saved", || rig.command("export data --raw").output().unwrap().stdout == show);
    drop(origin);
    for arguments in ["data", "data --format mp4"] {
        let frames = ["v", "a"].map(|it| exported_steps(&rig, arguments, it).len() + 1);
        assert_eq!(frames, [2, 90_000], "{arguments}");
    }
}

#[test]
fn a_folder_of_release_0_4_exports_whole_before_and_after_more_is_recorded_in_it() {
    let (rig, clip) = (Rig::new(), clip(1));
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folder-0.4");
    let mut copy = Command::new("cp");
    Process::spawn(copy.arg("-R").arg(old.join("data")).arg(rig.path("")).stdin(Stdio::null()))
        .succeeds();
    fs::set_permissions(rig.path("data/key"), fs::Permissions::from_mode(0o600)).unwrap();
    let (logged, before) = (rig.logged(), rig.output_of("export data"));
    assert!(before.starts_with(&fs::read(old.join("first-run.mpegts")).unwrap()));
    assert_eq!(exported_steps(&rig, "data", "v").len() + 1, 100);

    record(&rig, &clip, "");
    assert!(rig.output_of("export data") == [before, clip].concat());
    assert_eq!(exported_pictures(&rig, "data --rendition 1").len(), 50);
    rig.output_of("verify data");
    assert!(rig.logged().into_iter().take(logged.len()).eq(logged));
}

#[test]
fn a_group_that_each_origin_has_a_part_of_is_joined_whole() {
    let (rig, clip) = (Rig::new(), clip(6));
    let keyframes = keyframes_in(&clip);
    let at = |quarters: usize| keyframes[1] + (keyframes[2] - keyframes[1]) * quarters / 4;
    record_pair(&rig, &[&clip[..at(3)]], &[&clip[at(2)..]]);
    for folders in ["a b", "b a"] {
        assert!(rig.output_of(&format!("export {folders}")) == clip, "{folders}");
        assert_eq!(export_notes(&rig, folders), "");
    }
}

#[test]
fn what_two_parted_origins_both_broadcast_from_a_file_is_exported_once() {
    let (rig, clip) = (Rig::new(), clip(15));
    fs::write(rig.path("file.ts"), &clip).unwrap();
    let flags = "--listen 127.0.0.1:0 --cap 12Mbit --key key";
    drop(rig.origin(flags));
    let deaf = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let origins = [("a", "--standby"), ("b", "--standby-for")].map(|(name, role)| {
        let other = deaf.local_addr().unwrap();
        rig.spawn(&format!("origin --data {name} {flags} {role} {other} --input file.ts"))
    });
    origins.into_iter().for_each(|mut it| it.succeeds());
    assert_eq!(exported_steps(&rig, "a b", "v"), exported_steps(&rig, "a", "v"));
    assert_eq!(export_notes(&rig, "a b"), "");
}

#[test]
fn the_copies_of_the_other_origins_log_are_exported_and_verified() {
    let (rig, first) = (Rig::new(), clip(2));
    let second = remuxed(&Footage::shoot(&rig, 1), "-vf negate -c:v libx264 -f mpegts");
    let second = &second[second.chunks(188).position(|it| it[1..3] == [0x40, 0]).unwrap() * 188..];
    record(&rig, &first, "--key key");
    fs::rename(rig.path("data"), rig.path("a")).unwrap();
    record_later(&rig, second, "--key key");
    fs::rename(rig.path("data"), rig.path("b")).unwrap();
    let sent = ["a", "b"].map(|it| rig.output_of(&format!("export {it} --rendition 0")));
    fs::rename(rig.path("a/log"), rig.path("b/rewind")).unwrap();
    let whole = [&sent[0], second].concat();
    assert!(rig.output_of("export b") == whole);
    rig.output_of("export b --output match.ts");
    assert!(fs::read(rig.path("match.ts")).unwrap() == whole);
    assert!(rig.output_of("export b --rendition 0") == sent.concat());

    fs::create_dir(rig.path("c")).unwrap();
    for name in ["link", "rewind"] {
        fs::rename(rig.path("b").join(name), rig.path("c").join(name)).unwrap();
    }
    for flags in ["", "--rendition 0"] {
        assert!(rig.output_of(&format!("export c {flags}")) == sent[0]);
    }
    rig.output_of("verify c");
    let files = fs::read_dir(rig.path("c/rewind")).unwrap().map(|it| it.unwrap().path());
    let segment = files.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[1_000] ^= 1;
    fs::write(segment, bytes).unwrap();
    rig.spawn("verify c").fails_with("has flaws");
}

#[test]
fn a_join_at_a_folders_first_keyframe_has_each_frame_of_sound_once() {
    let rig = Rig::new();
    let show = remuxed(&Footage::shoot(&rig, 1), "-pes_payload_size 0 -f mpegts");
    let keyframes = keyframes_in(&show);
    // The tables come just before a keyframe.
    let (end, start) = (keyframes[1].midpoint(keyframes[2]), keyframes[1] - 2 * 188);
    for (name, input) in [("a", &show[..end]), ("b", &show[start..]), ("all", &show)] {
        record(&rig, input, "--key key --repackage");
        fs::rename(rig.path("data"), rig.path(name)).unwrap();
    }
    for stream in ["v", "a"] {
        let [joined, whole] =
            ["a b", "all"].map(|it| exported_steps(&rig, &format!("{it} --format mp4"), stream));
        assert_eq!(joined, whole);
    }
}

/// The note of how far the input is saved is written up to half a second after the log.
#[test]
fn an_end_that_has_just_been_logged_is_not_taken_for_video_that_the_input_lacks() {
    let rig = Rig::new();
    let flags = "--input rtmp://127.0.0.1:0 --input-key the-stream-key --end-after 8";
    let (mut origin, url) = crate::ingest::listening(&rig, flags);
    let url = url.replace("KEY", "the-stream-key");
    let publisher = format!("-i {} -c copy -f flv {url}", Footage::shoot(&rig, 1).path.display());
    Process::spawn(&mut ffmpeg(&publisher)).succeeds();
    std::thread::sleep(std::time::Duration::from_secs(5));
    let mut paths = fs::read_dir(rig.path("data/input")).unwrap().map(|it| it.unwrap().path());
    let cover = paths.find(|it| it.extension().unwrap() == "cover").unwrap();
    let earlier = fs::read(&cover).unwrap();
    origin.succeeds();
    fs::write(cover, earlier).unwrap();
    assert_eq!(export_notes(&rig, "data"), "");
}

/// How many pictures are in each file of an export of the folders `a` and `b`.
fn pictures_by_file(rig: &Rig) -> Vec<usize> {
    rig.output_of("export a b --output match.ts");
    let files = ["match.ts", "match-2.ts", "match-3.ts"].map(|it| rig.path(it));
    let count = |path: PathBuf| {
        let probe = "-select_streams v -show_entries packet=size -of csv";
        let output = Command::new("ffprobe").args(probe.split(' ')).arg(path).output();
        String::from_utf8(output.unwrap().stdout).unwrap().matches("packet,").count()
    };
    files.into_iter().filter(|it| it.exists()).map(count).collect()
}

#[test]
fn two_encoders_are_each_exported_whole_and_a_pipe_is_told_that_it_lacks_one() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let first = remuxed(&footage, "-frames:v 50 -f mpegts");
    record_pair(&rig, &[&first], &[&remuxed(&footage, "-c:v libx264 -g 25 -f mpegts")]);
    assert_eq!(pictures_by_file(&rig), [50, 100]);
    let piped = rig.command("export b a").output().unwrap();
    assert!(piped.stdout == rig.output_of("export a") && piped.status.code() == Some(1));
}

#[test]
fn the_same_pictures_with_another_commentary_are_no_copy() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let [one, other] =
        ["", "-c:a aac -af volume=0.5 "].map(|it| remuxed(&footage, &format!("{it}-f mpegts")));
    record_pair(&rig, &[&one], &[&other]);
    assert_eq!(pictures_by_file(&rig), [100, 100]);
}
