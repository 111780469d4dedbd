//! Each kind of input, exported in both containers: all of its pictures and sound, or a word of what is missing.

use std::fs;
use std::process::Command;

use swarmcast_media::{HeaderKeeper, PictureReader};

use crate::drawn_exports::saved;
use crate::ingest::{go_live, listening};
use crate::recording::record;
use crate::rig::*;

const CAMERA: &str = "-f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine=sample_rate=44100 \
    -t 8 -g 25 -sc_threshold 0 -pix_fmt yuv420p";
const PICTURES: usize = 200;
const H264: &str = "-c:v libx264 -bf 2 -c:a aac";
const H265: &str = "-c:v libx265 -x265-params log-level=none:open-gop=0:scenecut=0 -c:a aac";
const SOUND: u8 = 8;
const VIDEO: u8 = 9;

fn encoded(options: &str) -> Vec<u8> {
    ffmpeg(&format!("{CAMERA} {options} -")).output().unwrap().stdout
}

/// FLV with each tag replaced by what `edit` makes of its type, milliseconds and body.
fn edited(flv: &[u8], edit: impl Fn(u8, u32, &[u8]) -> Vec<(u32, Vec<u8>)>) -> Vec<u8> {
    let (mut out, mut rest) = (flv[..13].to_vec(), &flv[13..]);
    while let [kind, a, b, c, d, e, f, ..] = *rest {
        let [len, ms] = [[0, a, b, c], [0, d, e, f]].map(u32::from_be_bytes);
        for (ms, body) in edit(kind, ms, &rest[11..][..len as usize]) {
            let head = [u32::from(kind) << 24 | body.len() as u32, ms.rotate_left(8)];
            out.extend([head.map(u32::to_be_bytes).as_flattened(), &[0; 3], &body].concat());
            out.extend((11 + body.len() as u32).to_be_bytes());
        }
        rest = &rest[15 + len as usize..];
    }
    out
}

/// What is in an export, and in the files that it goes on in.
#[derive(Debug, Default)]
struct Export {
    files: usize,
    pictures: usize,
    video_packets: usize,
    sounds: usize,
    seconds: f64,
    notes: String,
    has_failed: bool,
}

fn export(rig: &Rig, container: &str, flags: &str) -> Export {
    fs::create_dir(rig.path("out")).unwrap();
    let output = rig
        .command(&format!("export data --output out/match.{container} {flags}"))
        .output()
        .unwrap();
    let notes = String::from_utf8(output.stderr).unwrap();
    let mut found = Export { notes, has_failed: !output.status.success(), ..Export::default() };
    for file in fs::read_dir(rig.path("out")).unwrap() {
        let probe =
            "-v quiet -of csv -show_entries frame=media_type:packet=codec_type:format=duration";
        let said =
            Command::new("ffprobe").args(probe.split(' ')).arg(file.unwrap().path()).output();
        let said = String::from_utf8(said.unwrap().stdout).unwrap();
        found.files += 1;
        found.pictures += said.matches("frame,video").count();
        found.video_packets += said.matches("packet,video").count();
        found.sounds += said.matches("packet,audio").count();
        found.seconds += said.split_once("format,").unwrap().1.trim().parse::<f64>().unwrap();
    }
    fs::remove_dir_all(rig.path("out")).unwrap();
    found
}

fn in_both_containers(input: &[u8]) -> [Export; 2] {
    let rig = Rig::new();
    record(&rig, input, "");
    ["ts", "mp4"].map(|container| export(&rig, container, ""))
}

#[test]
fn every_kind_of_input_is_exported_in_both_containers_whole_and_as_a_clip() {
    for (options, flags) in [
        (format!("{H264} -f flv"), ""),
        (format!("{H264} -c:a libmp3lame -f flv"), ""),
        (format!("{H264} -f mpegts"), ""),
        (format!("{H264} -output_ts_offset 9000 -f mpegts"), "--repackage"),
        (format!("{H265} -f mpegts"), "--repackage"),
        (format!("{H264} -movflags frag_keyframe+empty_moov -f mp4"), ""),
    ] {
        let rig = Rig::new();
        record(&rig, &encoded(&options), flags);
        let sounds = 8 * 44_100 / if options.contains("mp3") { 1_152 } else { 1_024 };
        for container in ["ts", "mp4"] {
            let [whole, clip] = ["", "--from 4.5 --for 1s"].map(|it| export(&rig, container, it));
            let case = format!("{options} as {container}: {whole:?}, {clip:?}");
            assert!(
                whole.pictures == PICTURES && whole.sounds >= sounds && !whole.has_failed,
                "{case}"
            );
            assert!(!whole.notes.contains("left out"), "{case}");
            assert!(clip.pictures == 50 && clip.seconds < 2.6, "{case}");
        }
    }
}

#[test]
fn all_of_flvs_sound_is_exported_whatever_its_timestamps_do() {
    let flv = encoded(&format!("{H264} -f flv"));
    let shifts: [fn(u8, u32) -> u32; 3] = [
        |kind, ms| 36_000_000 * u32::from(kind == VIDEO && [2_200, 5_200].contains(&ms)),
        |kind, ms| 60_000 * u32::from(ms >= if kind == VIDEO { 3_000 } else { 5_000 }),
        |kind, _| 20_000 * u32::from(kind == VIDEO),
    ];
    for shift in shifts {
        let input = edited(&flv, |kind, ms, body| vec![(ms + shift(kind, ms), body.into())]);
        for found in in_both_containers(&input) {
            assert!(found.pictures == PICTURES && found.sounds >= 344, "{found:?}");
        }
    }
}

#[test]
fn a_track_that_begins_late_is_exported() {
    for (codec, late, pictures, sounds) in
        [("libmp3lame", SOUND, 200, 170), ("aac", VIDEO, 100, 340)]
    {
        let input =
            edited(&encoded(&format!("{H264} -c:a {codec} -f flv")), |kind, ms, body| {
                match (kind, body[1]) {
                    (VIDEO, 0) if late == VIDEO => vec![(ms, body.into())],
                    _ => Vec::from_iter((kind != late || ms > 3_500).then(|| (ms, body.into()))),
                }
            });
        for found in in_both_containers(&input) {
            assert!(found.pictures == pictures && found.sounds >= sounds, "{codec}: {found:?}");
            assert!(!found.has_failed, "{codec}: {found:?}");
        }
    }
}

#[test]
fn flv_that_begins_between_keyframes_is_exported_as_one_file_from_the_next() {
    let flv = encoded(&format!("{H264} -g 100 -f flv"));
    for from_ms in [500, 3_000, 3_900] {
        let input = edited(&flv, |_, ms, body| {
            Vec::from_iter((ms > from_ms || body[1] == 0).then(|| (ms, body.into())))
        });
        for found in in_both_containers(&input) {
            assert!(
                (found.files, found.pictures, found.has_failed) == (1, 100, false),
                "{found:?}"
            );
        }
    }
}

#[test]
fn sound_before_the_first_picture_neither_takes_the_matchs_name_nor_cuts_it_in_two() {
    let input = edited(&encoded(&format!("{H264} -f flv")), |kind, ms, body| {
        Vec::from_iter((kind == SOUND || body[1] == 0 || ms >= 4_000).then(|| (ms, body.into())))
    });
    let rig = Rig::new();
    record(&rig, &input, "");
    record(&rig, &input, "");
    for container in ["ts", "mp4"] {
        let [whole, clip] = ["", "--from 1.5 --for 1s"].map(|it| export(&rig, container, it));
        assert!(
            (whole.files, whole.pictures, clip.pictures) == (2, 200, 50),
            "{whole:?}, {clip:?}"
        );
        assert!(
            whole.notes.contains("before any picture is in") && whole.notes.contains("match-2.ts")
        );
        assert!(
            rig.command(&format!("export data --format {container}"))
                .output()
                .unwrap()
                .status
                .success()
        );
    }
}

#[test]
fn h265_that_goes_on_at_an_open_group_is_shown_in_order() {
    let input = encoded(&format!("{} -f mpegts", H265.replace("open-gop=0", "open-gop=1")));
    let (rig, tenth) = (Rig::new(), input.len() / 1_880 * 188);
    for take in [&input[..tenth], &input[8 * tenth..], &input[3 * tenth..6 * tenth]] {
        record(&rig, take, "--repackage");
    }
    let times = shown_times(&rig, "", "match.ts");
    assert!(times.len() > 60 && times.is_sorted(), "{times:?}");
}

#[test]
fn h265_that_goes_on_at_an_open_group_in_the_log_is_shown_in_order() {
    let input = encoded(&format!("{} -f mpegts", H265.replace("open-gop=0", "open-gop=1")));
    let (rig, tenth) = (Rig::new(), input.len() / 1_880 * 188);
    // The log keeps the input's timestamps, so these only go forward.
    for take in [&input[..tenth], &input[8 * tenth..]] {
        record(&rig, take, "--repackage");
    }
    std::fs::remove_dir_all(rig.path("data/input")).unwrap();
    std::fs::remove_file(rig.path("data/input.ends")).unwrap();
    let times = shown_times(&rig, "", "match.ts");
    assert!(times.len() > 40 && times.is_sorted(), "{times:?}");
}

#[test]
fn h264_that_goes_on_at_an_open_group_begins_another_file() {
    for (is_open, muxer) in [(1, "flv"), (1, "mpegts"), (0, "flv")] {
        let rig = Rig::new();
        let whole = encoded(&format!(
            "{H264} -x264-params open-gop={is_open}:repeat-headers=1 -f matroska"
        ));
        fs::write(rig.path("in.mkv"), whole).unwrap();
        for span in ["-t 1.5", "-ss 2.5"] {
            let take = format!("-i {} {span} -c copy -f {muxer} -", rig.path("in.mkv").display());
            record(&rig, &ffmpeg(&take).output().unwrap().stdout, "--repackage");
        }
        for (container, flags) in [("mp4", ""), ("ts", ""), ("mp4", "--rendition 0")] {
            let export = export(&rig, container, flags);
            assert_eq!(export.files, 1 + is_open, "{muxer} to {container} {flags}: {export:?}");
        }
    }
}

/// The timestamps of an export's pictures, in the order in which a decoder shows them.
fn shown_times(rig: &Rig, options: &str, name: &str) -> Vec<i64> {
    rig.output_of(&format!("export data --output {name}{options}"));
    let probe = "-v quiet -select_streams v -of default=nw=1:nk=1 -show_entries frame=pts";
    let said = Command::new("ffprobe").args(probe.split(' ')).arg(rig.path(name)).output();
    let said = String::from_utf8(said.unwrap().stdout).unwrap();
    said.lines().filter_map(|it| it.parse().ok()).collect()
}

#[test]
fn sound_that_is_left_out_is_counted() {
    let input = edited(&encoded(&format!("{H264} -f flv")), |kind, ms, body| {
        let second = (kind == SOUND && (1_000..1_230).contains(&ms))
            .then(|| b"\x95\x01mp4a\x01sound".into());
        [Some(body.into()), second].into_iter().flatten().map(|it| (ms, it)).collect()
    });
    for found in in_both_containers(&input) {
        assert!(found.notes.contains("10 frames of sound had to be left out"), "{found:?}");
        assert!(found.notes.contains("further sound tracks") && !found.has_failed, "{found:?}");
    }
}

#[test]
fn a_loss_with_no_known_cause_fails_the_export_and_leaves_the_rest() {
    let input = edited(&encoded(&format!("{H264} -f flv")), |kind, ms, body| {
        let is_sounds_header = (kind, body[1]) == (SOUND, 0);
        Vec::from_iter((!is_sounds_header).then(|| (ms, body.into())))
    });
    for found in in_both_containers(&input) {
        assert!(found.has_failed && found.notes.contains("frames of sound"), "{found:?}");
        assert_eq!(found.pictures, PICTURES);
    }
}

#[test]
fn a_message_with_no_slice_is_not_exported_as_a_picture() {
    let input = edited(&encoded(&format!("{H264} -f flv")), |kind, ms, body| {
        let sei = ((kind, body[1]) == (VIDEO, 1))
            .then(|| [&body[..5], b"\0\0\0\x05\x06\xc8\x01\x07\x80"].concat());
        [sei, Some(body.into())].into_iter().flatten().map(|it| (ms, it)).collect()
    });
    for found in in_both_containers(&input) {
        assert!(
            [found.pictures, found.video_packets] == [PICTURES; 2] && !found.has_failed,
            "{found:?}"
        );
    }
}

#[test]
fn the_next_encoder_goes_on_in_the_same_tracks_and_time_whatever_its_muxer() {
    let other_pids = "mpegts -mpegts_start_pid 65 -mpegts_pmt_start_pid 256";
    let [flv, ts, other] =
        ["flv", "mpegts", other_pids].map(|it| encoded(&format!("{H264} -f {it}")));
    for takes in [[&ts, &other], [&ts, &flv], [&flv, &ts], [&other, &flv]] {
        let rig = Rig::new();
        takes.iter().for_each(|it| drop(record(&rig, it, "--repackage")));
        let found = export(&rig, "ts", "");
        assert!(found.files == 1 && (16.0..17.0).contains(&found.seconds), "{found:?}");
        rig.output_of("export data --output match.ts");
        let decode = format!(
            "-i {} -map 0:v:0 -vsync passthrough -f framemd5 -",
            rig.path("match.ts").display()
        );
        let mut screen = Screen::run(ffmpeg(&decode));
        screen.process.succeeds();
        assert_eq!(screen.pictures().len(), 2 * PICTURES);
    }
}

#[test]
fn from_counts_the_pauses_between_encoders() {
    let (rig, take) = (Rig::new(), encoded(&format!("{H264} -t 2 -f mpegts")));
    (0..5).for_each(|_| drop(record(&rig, &take, "--repackage")));
    let end = export(&rig, "ts", "").seconds;
    assert_eq!(export(&rig, "ts", &format!("--from {}", end - 1.5)).pictures, 50);
}

#[test]
fn an_export_replaces_one_that_stopped_within_a_chunk() {
    let (rig, flv) = (Rig::new(), encoded(&format!("{H264} -f flv")));
    for (end_ms, is_longer) in
        [(4_050, true), (4_090, true), (4_130, true), (8_000, true), (7_950, false)]
    {
        let input =
            edited(&flv, |_, ms, body| Vec::from_iter((ms < end_ms).then(|| (ms, body.into()))));
        record(&rig, &input, "");
        let output = rig.command("export data --output match.mp4").output().unwrap();
        assert_eq!(output.status.success(), is_longer, "{end_ms}");
        fs::remove_dir_all(rig.path("data")).unwrap();
    }
}

#[test]
fn an_export_needs_no_temporary_folder() {
    let rig = Rig::new();
    record(&rig, &encoded(&format!("{H264} -c:a libmp3lame -f flv")), "");
    assert_decodes(&rig.command("export data").env("TMPDIR", "/nowhere").output().unwrap().stdout);
}

/// The values that ffprobe shows of these `entries` in one `stream` of a file.
fn probed(rig: &Rig, file: &str, stream: &str, entries: &str) -> Vec<f64> {
    let probe =
        format!("-v quiet -select_streams {stream} -show_entries {entries} -of default=nk=1:nw=1");
    let said = Command::new("ffprobe").args(probe.split(' ')).arg(rig.path(file)).output().unwrap();
    String::from_utf8(said.stdout).unwrap().lines().filter_map(|it| it.parse().ok()).collect()
}

#[test]
fn half_a_picture_at_an_encoders_end_is_neither_sent_nor_put_in_an_mp4() {
    let (rig, ts) = (Rig::new(), encoded(&format!("{H264} -bf 0 -b:v 1M -f mpegts")));
    let mut starts = (0..ts.len()).step_by(188).filter(|&at| ts[at + 1..at + 3] == [0x41, 0]);
    record(&rig, &ts[..starts.nth(110).unwrap() + 2 * 188], "--repackage");
    let [saved, sent] = ["", "--rendition 0"].map(|it| export(&rig, "mp4", it));
    assert_eq!([saved.video_packets, sent.video_packets], [110; 2]);
    assert!(saved.notes.contains("the last picture had to be left out") && !saved.has_failed);
}

#[test]
fn each_language_is_back_on_its_pid_after_an_encoder_that_lacked_the_first() {
    let labels = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra";
    let both = encoded(&format!("-map 0 -map 1 -map 1 {H264} -ac:a:1 2 {labels} -f mpegts"));
    let french = encoded(&format!("{H264} -ac 2 -metadata:s:a:0 language=fra -f mpegts"));
    let rig = Rig::new();
    [&both, &french, &both].iter().for_each(|it| drop(record(&rig, it, "--repackage")));
    for (file, flags) in [("saved.ts", ""), ("sent.ts", "--rendition 0")] {
        rig.output_of(&format!("export data --output {file} {flags}"));
        let mut channels = probed(&rig, file, "i:257", "frame=channels");
        channels.dedup();
        assert_eq!(channels, [1.0, 2.0, 1.0], "{file}");
    }
}

#[test]
fn a_picture_has_one_name_whatever_a_muxer_puts_before_it() {
    for codec in [H264, H265] {
        let rig = Rig::new();
        fs::write(rig.path("in.mkv"), encoded(&format!("{codec} -t 2 -f matroska"))).unwrap();
        let [plain, padded] = ["", "-bsf:v filter_units=remove_types=6|39"].map(|filter| {
            let remux = format!("-i {} -c copy {filter} -f mpegts -", rig.path("in.mkv").display());
            ffmpeg(&remux).output().unwrap().stdout
        });
        let names =
            |ts: &[u8]| Vec::from_iter(PictureReader::default().push(ts).iter().map(|it| it.name));
        assert!(plain != padded && names(&plain).len() > 40);
        assert_eq!(names(&plain), names(&padded));
    }
}

#[test]
fn a_viewers_mp4_runs_on_through_a_reconnection_and_ends_where_the_settings_change() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input rtmp://127.0.0.1:0 --input-key the-stream-key");
    let url = url.replace("KEY", "the-stream-key");
    let viewer = rig.spawn(&format!("watch {} --no-port-mapping --output match.mp4", rig.link()));
    let times = |file| probed(&rig, file, "v", "packet=dts_time");
    for (size, file) in [("160x90", "match.mp4"), ("160x90", "match.mp4"), ("96x54", "match-2.mp4")]
    {
        let had = times(file).len();
        let publisher = format!("-re {CAMERA} {H264} -s {size} -t 300 -f flv {url}");
        let _encoder = go_live(&origin, || ffmpeg(&publisher));
        wait_until("more is recorded", || times(file).len() > had + 75);
    }
    viewer.wait_to_say("goes on in match-2.mp4");
    for times in ["match.mp4", "match-2.mp4"].map(times) {
        assert!(times[0] < 0.2 && times.is_sorted(), "{times:?}");
    }
}

#[test]
fn sound_that_comes_after_a_clips_first_pictures_keeps_its_time() {
    let rig = Rig::new();
    record(&rig, &encoded(&format!("{H264} -bf 0 -b:a 64k -f mpegts")), "--repackage");
    for second in 0..8 {
        let file = format!("{second}.mp4");
        rig.output_of(&format!("export data --from {second} --for 1s --output {file}"));
        let times = probed(&rig, &file, "a", "packet=pts_time");
        let is_even = times.windows(2).all(|it| (0.022..0.025).contains(&(it[1] - it[0])));
        assert!(is_even && times.len() > 20 && times[0] < 0.4, "{second}: {times:?}");
    }
}

#[test]
fn what_send_sent_again_is_exported_once_in_any_codec_and_after_any_jump() {
    let flv = encoded(&format!("{H264} -f flv"));
    let jumped = |by: u32| {
        edited(&flv, |_, ms, body| vec![(ms + if ms < 1_500 { 60_000 } else { by }, body.into())])
    };
    let mp3 = encoded(&format!("{H264} -c:a libmp3lame -f flv"));
    let h265 = encoded(&format!("{H265} -f mpegts"));
    for (nth, feed) in [jumped(0), jumped(3_600_000), mp3, h265].into_iter().enumerate() {
        let (rig, mut keeper) = (Rig::new(), HeaderKeeper::default());
        record(&rig, &feed, "");
        let whole = export(&rig, "ts", "");
        // The origin died three quarters of the way through, and was sent all from a third of the way.
        let third = feed.len() / 3 / 188 * 188;
        keeper.push(&feed[..third]);
        let mut reads = (third..).step_by(188).zip(feed[third..].chunks(188));
        let entry = reads.find_map(|(at, bytes)| Some(at + keeper.push(bytes)?)).unwrap();
        let again = [&keeper.headers()[..], &feed[entry..]].concat();
        let records =
            [saved((1, 0), 0, 0, &feed[..feed.len() * 3 / 4]), saved((2, 1), 0, 7_000, &again)];
        fs::write(rig.path("data/input/000000000000.rec"), records.concat()).unwrap();
        fs::write(rig.path("data/input.ends"), []).unwrap();
        fs::remove_dir_all(rig.path("data/log")).unwrap();
        fs::remove_file(rig.path("data/log.ends")).unwrap();
        let found = export(&rig, "ts", "");
        assert!(!found.has_failed && !found.notes.contains("not recorded"), "{nth}: {found:?}");
        assert_eq!(
            (found.files, found.video_packets, found.sounds),
            (1, PICTURES, whole.sounds),
            "{nth}"
        );
    }
}
