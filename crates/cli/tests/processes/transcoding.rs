//! The origin's own ffmpeg: what happens when it fails, and to tracks that cannot pass through it.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::rig::*;

const ORIGIN: &str = "origin --data data --listen 127.0.0.1:0 --cap 12Mbit";
const CAMERA: &str = "-f lavfi -i testsrc2=size=160x90 -f lavfi -i sine";
const H264: &str = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -threads 1 -g 25";
const VP9: &str = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25";

/// The PIDs in what a native player is given.
const PICTURE: u16 = 0x100;
const SOUND: u16 = 0x101;

fn frames_in(stream: &[u8], pid: u16) -> usize {
    let start = (0x4000 | pid).to_be_bytes();
    stream.chunks(188).filter(|packet| packet.get(1..3) == Some(&start)).count()
}

fn record(rig: &Rig, options: &str, name: &str) {
    Process::spawn(ffmpeg(&format!("{CAMERA} {options}")).arg(rig.path(name))).succeeds();
}

/// An origin with these flags, and a live encoder that is piped into it.
fn piped(rig: &Rig, flags: &str, encoding: &str) -> (Process, Process) {
    let mut origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 12Mbit {flags}"));
    let mut encoder = ffmpeg(&format!("-re {CAMERA} -t 300 {encoding} -"));
    let encoder = Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap()));
    (origin, encoder)
}

fn transcoders(origin: &Process) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", origin.child.id())).unwrap().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let pids = lists.collect::<String>();
    pids.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// Signals the origin's ffmpeg, and requires that a viewer goes on with what another one makes.
fn assert_survives(rig: &Rig, origin: &Process, signal: Signal, warning: &str) {
    let viewers = rig.viewers(1);
    watch_on(&viewers, 5);
    let mut old = Vec::new();
    wait_until("ffmpeg is running", || {
        old = transcoders(origin);
        !old.is_empty()
    });
    kill_process(old[0], signal).unwrap();
    wait_until("another is", || transcoders(origin).iter().any(|it| !old.contains(it)));
    origin.wait_to_say(warning);
    watch_on(&viewers, 20);
}

#[test]
fn a_crashed_transcoder_is_replaced_in_each_container_and_the_broadcast_ends_with_its_pipe() {
    let fragments = "mp4 -movflags frag_keyframe+empty_moov -frag_duration 100000";
    std::thread::scope(|scope| {
        for container in ["mpegts", "flv", fragments] {
            scope.spawn(move || {
                let (rig, encoding) = (Rig::new(), format!("{H264} -c:a aac -f {container}"));
                let (mut origin, encoder) = piped(&rig, "--ladder 300kbit", &encoding);
                assert_survives(&rig, &origin, Signal::KILL, "(ffmpeg_restarted)");
                drop(encoder);
                origin.succeeds();
                assert!(origin.said().contains("The broadcast has ended"));
            });
        }
    });
}

#[test]
fn a_hung_transcoder_is_replaced_and_its_backlog_is_reported() {
    let rig = Rig::new();
    let (origin, _encoder) = piped(&rig, "--ladder 300kbit", &format!("{H264} -f mpegts"));
    assert_survives(&rig, &origin, Signal::STOP, "(backlog_dropped)");
}

#[test]
fn a_file_goes_on_after_its_transcoder_crashes() {
    let rig = Rig::new();
    record(&rig, &format!("-t 120 {H264}"), "match.mkv");
    let origin = rig.spawn(&format!("{ORIGIN} --input match.mkv --ladder 300kbit"));
    origin.wait_to_say("Watch with");
    assert_survives(&rig, &origin, Signal::KILL, "(ffmpeg_restarted)");
}

#[test]
fn a_transcoder_that_never_starts_is_an_error_and_not_an_end() {
    let rig = Rig::new();
    let script = "#!/bin/sh\necho libx264\necho '[fatal] Out of memory' >&2\nexit 1\n";
    fs::write(rig.path("ffmpeg"), script).unwrap();
    fs::set_permissions(rig.path("ffmpeg"), PermissionsExt::from_mode(0o755)).unwrap();
    let mut camera = ffmpeg(&format!("-re {CAMERA} -t 300 {H264} -f mpegts -"));
    let mut encoder = Process::spawn(camera.stdout(Stdio::piped()));
    let mut command = rig.command(&format!("{ORIGIN} --ladder 300kbit"));
    command.env("PATH", rig.path("")).stdin(encoder.child.stdout.take().unwrap());
    Process::spawn(&mut command).fails_with("ffmpeg says: Out of memory");
    assert!(rig.logged().is_empty());
}

#[test]
fn a_ladder_outlasts_the_wrap_of_the_timestamps() {
    let rig = Rig::new();
    // They wrap at 95,443.7 s, and the muxer adds 1.4.
    let encoding = format!("{H264} -c:a aac -output_ts_offset 95439 -f mpegts");
    let (origin, _encoder) = piped(&rig, "--ladder 300kbit", &encoding);
    let viewers = rig.viewers(1);
    wait_until("ten seconds have been played", || frames_in(&viewers[0].output(), PICTURE) > 250);
    assert!(!origin.said().contains("ffmpeg_restarted"));
}

#[test]
fn a_picture_that_cannot_be_carried_is_an_error_in_a_file_and_a_warning_in_mpeg_ts() {
    let rig = Rig::new();
    record(&rig, &format!("-t 2 {VP9} -c:a libopus"), "match.webm");
    rig.spawn(&format!("{ORIGIN} --input match.webm"))
        .fails_with("(video in vp9) cannot be carried");
    assert!(rig.logged().is_empty());
    rig.spawn(&format!("{ORIGIN} --input match.webm --ladder 300kbit")).succeeds();

    let rig = Rig::new();
    let (origin, _encoder) = piped(&rig, "", &format!("{VP9} -c:a aac -f mpegts"));
    origin.wait_to_say("(no_picture)");
}

#[test]
fn a_track_that_is_left_out_is_named_in_a_warning() {
    let rig = Rig::new();
    record(&rig, &format!("-t 60 -map 0 -map 0 -map 1 {H264} -c:a aac"), "match.mkv");
    let origin = rig.spawn(&format!("{ORIGIN} --input match.mkv"));
    origin.wait_to_say("does not reach viewers: track 1 (video in h264).");
}

#[test]
fn sound_before_a_files_first_picture_is_named_in_a_warning() {
    let rig = Rig::new();
    record(&rig, &format!("-t 60 {H264} -c:a aac"), "match.mkv");
    let whole = rig.path("match.mkv").display().to_string();
    let delayed = format!("-itsoffset 2 -i {whole} -i {whole} -map 0:v -map 1:a -c copy");
    let fragments = "-movflags empty_moov+default_base_moof -frag_duration 200000";
    let cases = [
        ("a.mkv", "", ""),
        ("b.ts", "", ""),
        ("c.mp4", fragments, ""),
        ("d.mkv", "", "--ladder 300kbit"),
    ];
    for (name, muxing, flags) in cases {
        let (rig, mut copy) = (Rig::new(), ffmpeg(&format!("{delayed} {muxing}")));
        assert!(copy.arg(rig.path(name)).status().unwrap().success());
        let origin = rig.spawn(&format!("{ORIGIN} --input {name} {flags}"));
        origin.wait_to_say("s of sound before the file's first keyframe");
    }
}

#[test]
fn marks_on_tracks_of_sound_are_named_in_a_warning() {
    for (name, first, second, flags) in [
        ("match.mkv", "0", "default", ""),
        ("match.mkv", "default", "comment", ""),
        ("match.ts", "visual_impaired", "0", "--repackage"),
    ] {
        let (rig, marks) =
            (Rig::new(), format!("-disposition:a:0 {first} -disposition:a:1 {second}"));
        let sound = format!("-map 1 -map 1 -c:a aac -metadata:s:a language=eng {marks}");
        record(&rig, &format!("-t 20 -map 0 {H264} {sound}"), name);
        let origin = rig.spawn(&format!("{ORIGIN} --input {name} {flags}"));
        origin.wait_to_say("does not reach viewers: the marks that tell its tracks of sound apart");
    }
}

#[test]
fn a_ladder_warns_that_it_loses_the_emsg_cues_of_a_file() {
    let rig = Rig::new();
    record(&rig, &format!("-t 60 {H264} -movflags frag_keyframe+empty_moov"), "match.mp4");
    let mut file = fs::read(rig.path("match.mp4")).unwrap();
    let last_fragment = file.windows(4).rposition(|it| it == b"moof").unwrap() - 4;
    let cue = [b"\0\0\0\x20emsg\0\0\0\0a\0b\0".as_slice(), &[0, 0, 0, 1].repeat(4)].concat();
    file.splice(last_fragment..last_fragment, cue);
    fs::write(rig.path("match.mp4"), file).unwrap();
    let origin = rig.spawn(&format!("{ORIGIN} --input match.mp4 --ladder 300kbit"));
    origin.wait_to_say("does not reach viewers: a file's emsg cues");
}

#[test]
fn a_ladders_declared_rate_allows_for_each_further_language() {
    let (_turn, rig) = (take_turn(), Rig::new());
    record(&rig, &format!("-t 8 -map 0 -map 1 -map 1 -map 1 {H264} -c:a aac"), "match.mkv");
    let mut origin =
        rig.spawn(&format!("{ORIGIN} --input match.mkv --ladder 250kbit --log-format json"));
    origin.succeeds();
    let declared = format!("\"declared_bytes_per_second\":{}", (250 + 2 * 64) * 125);
    assert!(origin.said().contains(&declared));
}

#[test]
fn every_language_of_a_file_reaches_a_native_player_with_or_without_a_ladder() {
    for ladder in ["", "--ladder 300kbit"] {
        let rig = Rig::new();
        let languages = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra";
        record(
            &rig,
            &format!("-t 2 -map 0 -map 1 -map 1 {H264} -c:a aac {languages}"),
            "match.mkv",
        );
        rig.spawn(&format!("{ORIGIN} --input match.mkv {ladder}")).succeeds();
        for export in crate::recording::EXPORTS {
            std::fs::write(rig.path("aired.ts"), rig.output_of(export)).unwrap();
            let decode = "-map 0:m:language:eng -map 0:m:language:fra -f framecrc -";
            let output = ffmpeg(&format!("-i {} {decode}", rig.path("aired.ts").display()))
                .output()
                .unwrap();
            let frames = String::from_utf8(output.stdout).unwrap();
            for track in ["0,", "1,"] {
                assert!(frames.lines().filter(|it| it.starts_with(track)).count() > 70, "{frames}");
            }
        }
    }
}

#[test]
fn a_ladder_does_not_hold_the_picture_back_for_sound_that_has_stopped() {
    let rig = Rig::new();
    record(&rig, &format!("-t 6 {H264} -af atrim=end=1.5 -c:a aac"), "match.ts");
    assert_plays_while_the_pipe_is_open(&rig, "match.ts");
}

/// ffmpeg gives up what it holds at the end of its input, which would hide that it had waited.
fn assert_plays_while_the_pipe_is_open(rig: &Rig, file: &str) {
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 300kbit");
    let viewers = rig.viewers(1);
    origin.wait_to_say("to 1 directly");
    let pipe = origin.child.stdin.as_mut().unwrap();
    pipe.write_all(&fs::read(rig.path(file)).unwrap()).unwrap();
    // The file comes in a burst, and a viewer begins at the newest keyframe that it has heard of.
    wait_until("four seconds are on air, and have been played up to their end", || {
        let aired = rig.command("export data --rendition 0").output().unwrap().stdout;
        frames_in(&aired, PICTURE) > 100
            && frames_in(&viewers[0].output(), PICTURE) > 0
            && viewers[0].played().pop().is_some_and(|last| {
                let is_later = |it: &String| it.starts_with(&last.epoch) && *it > last.generation;
                !rig.logged().keys().any(is_later)
            })
    });
}

#[test]
fn a_ladder_takes_up_sound_that_begins_late() {
    for container in ["mpegts", "flv", FRAGMENTS] {
        let rig = Rig::new();
        record(&rig, &format!("-t 60 {H264} -af atrim=start=4 -c:a aac"), "match.mkv");
        let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 300kbit");
        let viewers = rig.viewers(1);
        let mux = format!("-c copy -max_interleave_delta 1 -f {container} -");
        let mut encoder = ffmpeg(&format!("-re -i {} {mux}", rig.path("match.mkv").display()));
        let _encoder = Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap()));
        wait_until("there is sound", || frames_in(&viewers[0].output(), SOUND) > 10);
    }
}

const FRAGMENTS: &str = "mp4 -movflags frag_keyframe+empty_moov+frag_discont -frag_duration 100000";

/// Encodes 10 s with these `options`, and pipes that to a ladder in real time. Requires that all 250 pictures
/// come out, and each track's sound. An encoder's start or end may add or take a frame of that.
fn assert_ladder_is_whole(options: &str, container: &str) {
    let (_turn, rig) = (take_turn(), Rig::new());
    let source = "-f lavfi -i testsrc2=size=160x90 -f lavfi -i sine=r=48000 -t 10";
    let file = rig.path("match.mkv");
    Process::spawn(ffmpeg(&format!("{source} {H264} -bf 2 -c:a aac {options}")).arg(&file))
        .succeeds();
    let mux = format!("-i {} -map 0 -c copy -max_interleave_delta 1 -f", file.display());
    let sent = ffmpeg(&format!("{mux} mpegts -pes_payload_size 0 -")).output().unwrap().stdout;

    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 300kbit");
    let mut encoder = ffmpeg(&format!("-re {mux} {container} -"));
    Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap())).succeeds();
    drop(encoder);
    origin.succeeds();
    assert_eq!(frames_in(&rig.output_of("export data"), PICTURE), 250, "{container}");
    let aired = rig.output_of("export data --rendition 0");
    let [sent, aired] =
        [sent, aired].map(|it| [PICTURE, SOUND, SOUND + 1].map(|pid| frames_in(&it, pid)));
    let is_whole = sent.iter().zip(aired).all(|(sent, aired)| sent.abs_diff(aired) <= 2);
    assert!(aired[0] == 250 && is_whole, "{container}: {aired:?} of {sent:?}");
}

#[test]
fn a_ladder_takes_up_late_sound_between_keyframes_and_loses_no_picture() {
    // The sound begins 3.5 s before a keyframe.
    for container in ["mpegts -pes_payload_size 0", "flv", FRAGMENTS] {
        assert_ladder_is_whole("-g 100 -af atrim=start=4.5", container);
    }
}

#[test]
fn late_sound_is_taken_up_at_once_however_long_ago_the_keyframe_was() {
    for container in ["mpegts -pes_payload_size 0", "flv", FRAGMENTS] {
        assert_ladder_is_whole("-g 250 -af atrim=start=6", container);
    }
}

#[test]
fn late_sound_costs_intra_refresh_no_picture() {
    for container in ["mpegts -pes_payload_size 0", "flv", FRAGMENTS] {
        assert_ladder_is_whole("-g 75 -intra-refresh 1 -af atrim=start=6.1", container);
    }
}

#[test]
fn a_late_language_costs_a_ladder_nothing_of_the_first_nor_of_the_picture() {
    let options = "-g 150 -map 0 -map 1 -map 1 -filter:a:1 atrim=start=7";
    assert_ladder_is_whole(
        options,
        &FRAGMENTS.replace("frag_discont", "frag_discont+negative_cts_offsets"),
    );
}

#[test]
fn a_language_that_follows_another_closely_is_whole_too() {
    let late = "-filter:a:0 atrim=start=5 -filter:a:1 atrim=start=5.6";
    assert_ladder_is_whole(&format!("-g 100 -map 0 -map 1 -map 1 {late}"), FRAGMENTS);
}

/// A ladder whose input has English and then French, of which track `late` begins after 4 s.
/// Returns once a viewer has both.
fn with_late_language(rig: &Rig, late: usize, container: &str) -> (Process, Process, Vec<Viewer>) {
    let languages =
        "-map 0 -map 1 -map 1 -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra";
    let sound = format!("{languages} -filter:a:{late} atrim=start=4 -c:a aac");
    record(rig, &format!("-t 120 {H264} {sound}"), "match.mkv");
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 300kbit");
    let viewers = rig.viewers(1);
    let mux = format!("-map 0 -c copy -max_interleave_delta 1 -f {container} -");
    let mut encoder = ffmpeg(&format!("-re -i {} {mux}", rig.path("match.mkv").display()));
    let encoder = Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap()));
    wait_until("there is a second sound", || frames_in(&viewers[0].output(), SOUND + 1) > 10);
    (origin, encoder, viewers)
}

#[test]
fn an_ffmpeg_for_late_sound_that_crashes_or_hangs_is_replaced_with_a_warning() {
    for (signal, container) in [(Signal::KILL, FRAGMENTS), (Signal::STOP, "mpegts")] {
        let rig = Rig::new();
        let (origin, _encoder, viewers) = with_late_language(&rig, 1, container);
        let is_for_sound = |pid: &Pid| {
            let command = fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero()));
            !command.unwrap().contains("libx264")
        };
        kill_process(transcoders(&origin).into_iter().find(is_for_sound).unwrap(), signal).unwrap();
        origin.wait_to_say("(ffmpeg_restarted)");
        let heard = || frames_in(&viewers[0].output(), SOUND + 1);
        let before = heard();
        wait_until("the second sound goes on", || heard() > before + 150);
    }
}

#[test]
fn a_backlog_is_dropped_from_late_sound_as_it_is_from_the_rest() {
    let rig = Rig::new();
    let (origin, _encoder, viewers) = with_late_language(&rig, 1, "mpegts -pes_payload_size 0");
    // The second began this many frames after the first.
    const LATE_BY: usize = 4 * 48_000 / 1_024;
    origin.signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(9));
    origin.signal(Signal::CONT);
    origin.wait_to_say("(backlog_dropped)");
    watch_on(&viewers, 20);
    let aired = rig.output_of("export data --rendition 0");
    let [first, second] = [SOUND, SOUND + 1].map(|pid| frames_in(&aired, pid));
    // The backlog has 420 frames.
    assert!(second + LATE_BY < first + 200, "{first} and {second}");
}

#[test]
fn a_first_language_that_begins_late_is_listed_first_and_leaves_the_other_its_pid() {
    for container in ["mpegts", FRAGMENTS] {
        let rig = Rig::new();
        let _running = with_late_language(&rig, 0, container);
        let aired = rig.output_of("export data --rendition 0");
        let map = aired.chunks(188).rfind(|it| it[1..3] == [0x50, 0]).unwrap();
        // Each entry has its PID, four bytes more, and its language.
        let entries = map.windows(9).filter(|it| it[2..6] == [0xf0, 6, 0x0a, 4]);
        let listed = entries.map(|it| (u16::from_be_bytes([it[0] & 31, it[1]]), &it[6..]));
        let expected = [(SOUND + 1, &b"eng"[..]), (SOUND, &b"fra"[..])];
        assert_eq!(Vec::from_iter(listed), expected, "{container}");
    }
}

#[test]
fn a_ladder_keeps_every_picture_and_its_bitrate_when_the_frame_rate_rises() {
    let rig = Rig::new();
    let slate = "-vf noise=alls=60:allf=t,select=gte(t\\,2)+not(mod(n\\,5)) -vsync vfr";
    record(&rig, &format!("-t 5 {slate} {H264} -c:a aac"), "match.ts");
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 300kbit");
    let mut encoder =
        ffmpeg(&format!("-re -i {} -c copy -f mpegts -", rig.path("match.ts").display()));
    Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap())).succeeds();
    drop(encoder);
    origin.succeeds();
    for export in crate::recording::EXPORTS {
        assert_eq!(frames_in(&rig.output_of(export), PICTURE), 2 * 5 + 3 * 25, "{export}");
    }
    let bytes = rig.output_of("export data --rendition 0 --format mp4").len();
    assert!(bytes < 6 * 300_000 / 8, "{bytes}");
}

#[test]
fn a_file_whose_aac_has_a_program_config_element_is_broadcast() {
    let rig = Rig::new();
    record(&rig, &format!("-t 2 {H264} -c:a aac -aac_pce 1"), "match.mp4");
    rig.spawn(&format!("{ORIGIN} --input match.mp4")).succeeds();
    for export in crate::recording::EXPORTS {
        assert_eq!(frames_in(&rig.output_of(export), PICTURE), 50, "{export}");
    }
}

#[test]
fn a_ladder_does_not_wait_for_sound_that_fragmented_mp4_only_declares() {
    let rig = Rig::new();
    record(&rig, &format!("-t 10 {H264} -af atrim=start=9 -c:a aac"), "match.mkv");
    let mux = "-t 6 -c copy -movflags frag_keyframe+empty_moov -frag_duration 100000";
    let mut muxer = ffmpeg(&format!("-i {} {mux}", rig.path("match.mkv").display()));
    Process::spawn(muxer.arg(rig.path("match.mp4"))).succeeds();
    assert_plays_while_the_pipe_is_open(&rig, "match.mp4");
}

#[test]
fn a_ladder_takes_up_sound_that_begins_late_in_a_file_of_mpeg_ts() {
    let rig = Rig::new();
    let late = "-map 0 -map 1 -map 1 -filter:a:1 atrim=start=12";
    record(&rig, &format!("-t 60 {late} {H264} -c:a aac"), "match.ts");
    let origin = rig.spawn(&format!("{ORIGIN} --input match.ts --ladder 300kbit"));
    origin.wait_to_say("Watch with");
    let viewers = rig.viewers(1);
    wait_until("there is a second sound", || frames_in(&viewers[0].output(), SOUND + 1) > 10);
}

/// What a viewer has played, once that is so many `pictures`, of a minute's clip that a ladder is given
/// in real time. An ffmpeg that paced it would hold pictures back itself.
fn through_ladder(rig: &Rig, options: &str, pictures: usize) -> Vec<u8> {
    record(rig, &format!("-t 60 {options} -c:a mp2"), "feed.ts");
    let clip = fs::read(rig.path("feed.ts")).unwrap();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 90p:300kbit");
    let viewers = rig.viewers(1);
    origin.wait_to_say("to 1 directly");
    let (began, mut sent) = (std::time::Instant::now(), 0);
    wait_until("they have been played", || {
        let due = clip.len() * began.elapsed().as_millis().min(60_000) as usize / 60_000;
        origin.child.stdin.as_mut().unwrap().write_all(&clip[sent..due]).unwrap();
        sent = due;
        frames_in(&viewers[0].output(), PICTURE) >= pictures
    });
    viewers[0].output()
}

#[test]
fn a_ladder_encodes_slides_from_a_file_and_from_a_pipe() {
    let rig = Rig::new();
    record(&rig, &format!("-t 5 -vf fps=1 {H264} -c:a aac"), "slides.ts");
    let mut origin = rig.spawn(&format!("{ORIGIN} --input slides.ts --ladder 90p:300kbit"));
    origin.succeeds();
    assert_eq!(frames_in(&rig.output_of("export data"), PICTURE), 5);
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit --ladder 90p:300kbit");
    let slides = fs::read(rig.path("slides.ts")).unwrap();
    origin.child.stdin.take().unwrap().write_all(&slides).unwrap();
    origin.succeeds();
    assert_eq!(frames_in(&rig.output_of("export data --rendition 0"), PICTURE), 10);
}

#[test]
fn a_ladder_deinterlaces_and_makes_pixels_square() {
    let rig = Rig::new();
    // One field is white and the other black, so that the two together would be grey.
    let fields = "scale=160:180,format=gray,geq=255*mod(Y+1\\,2),setsar=2,setfield=tff";
    let options =
        format!("-vf trim=end_frame=1,{fields},loop=-1:1,setpts=N/25/TB {H264} -flags +ildct+ilme");
    fs::write(rig.path("played.ts"), through_ladder(&rig, &options, 5)).unwrap();
    let mut decoder = ffmpeg("-i played.ts -frames:v 1 -pix_fmt gray -f rawvideo first.raw");
    Process::spawn(decoder.current_dir(rig.path(""))).succeeds();
    let picture = fs::read(rig.path("first.raw")).unwrap();
    assert!(picture.len() == 160 * 90 && picture.iter().all(|&it| it > 220));
}

#[test]
fn a_ladder_does_not_wait_to_make_sure_of_smpte_302m() {
    let rig = Rig::new();
    record(&rig, &format!("-t 6 {H264} -c:a s302m -strict -2 -ar 48000 -ac 2"), "feed.ts");
    assert_plays_while_the_pipe_is_open(&rig, "feed.ts");
}
