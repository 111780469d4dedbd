//! Joins two folders that got one encoder's stream through different muxers.

use std::fs;
use std::process::Command;

use crate::recording::record;
use crate::rig::*;

const OTHER_TS: &str = "mpegts -mpegts_pmt_start_pid 900 -pes_payload_size 0";

fn converted(rig: &Rig, input: &str, options: &str) -> Vec<u8> {
    let mut ffmpeg = Command::new("ffmpeg");
    ffmpeg.arg("-i").arg(rig.path(input)).args(options.split(' ')).arg("-");
    ffmpeg.output().unwrap().stdout
}

/// Of each decoded picture, and of each coded frame of sound.
fn checksums(rig: &Rig, name: &str) -> [Vec<String>; 2] {
    ["-map 0:v -fps_mode passthrough", "-map 0:a -c copy -bsf:a aac_adtstoasc"].map(|options| {
        let text =
            String::from_utf8(converted(rig, name, &format!("{options} -f framemd5"))).unwrap();
        let rows = text.lines().filter(|it| !it.starts_with('#'));
        rows.filter_map(|it| Some(it.split(',').nth(5)?.to_owned())).collect()
    })
}

/// The folder `a` ends within the second group of pictures, and `b` begins a little before that.
fn record_halves(rig: &Rig, muxers: [&str; 2]) -> [Vec<String>; 2] {
    record_parts(rig, "aac", muxers, [3.2, 2.5])
}

fn record_parts(
    rig: &Rig,
    codec: &str,
    muxers: [&str; 2],
    [end, start]: [f64; 2],
) -> [Vec<String>; 2] {
    let options = format!(
        "-f lavfi -i testsrc2=s=256x144 -f lavfi -i anoisesrc=seed=1 -t 8 \
        -c:v libx264 -threads 1 -g 50 -sc_threshold 0 -c:a {codec}"
    );
    Command::new("ffmpeg").args(options.split(' ')).arg(rig.path("in.ts")).output().unwrap();
    let first = converted(rig, "in.ts", &format!("-t {end} -c copy -f {}", muxers[0]));
    let rest = converted(rig, "in.ts", &format!("-ss {start} -c copy -copyinkf -f {}", muxers[1]));
    for (name, input) in [("a", &first[..first.len() - 1_000]), ("b", &rest)] {
        record(rig, input, "--key key --repackage");
        fs::rename(rig.path("data"), rig.path(name)).unwrap();
    }
    checksums(rig, "in.ts")
}

/// An MP4 goes on in a second file where the container changes.
fn exported(rig: &Rig, arguments: &str) -> [Vec<String>; 2] {
    let name = arguments.replace([' ', '-'], "");
    let format = arguments.rsplit(' ').next().unwrap();
    rig.output_of(&format!("export {arguments} --output {name}.{format}"));
    let files = ["", "-2"].map(|it| checksums(rig, &format!("{name}{it}.{format}")));
    [0, 1].map(|track| [&files[0][track][..], &files[1][track]].concat())
}

#[test]
fn a_group_that_came_in_halves_through_different_muxers_is_joined_whole() {
    for muxers in [["mpegts", OTHER_TS], ["flv", OTHER_TS], ["mpegts", "flv"], ["flv", "flv"]] {
        let rig = Rig::new();
        let [pictures, sound] = record_halves(&rig, muxers);
        assert_eq!(pictures.len(), 200);
        for arguments in
            ["a b --format ts", "b a --format ts", "a b --format mp4", "b a --format mp4"]
        {
            let [shown, heard] = exported(&rig, arguments);
            assert!(shown == pictures, "{muxers:?}, {arguments}: {} pictures", shown.len());
            assert!(
                heard == sound,
                "{muxers:?}, {arguments}: {} of {} sounds",
                heard.len(),
                sound.len()
            );
        }
    }
}

#[test]
fn no_sound_is_lost_where_two_muxers_put_it_on_different_sides_of_a_keyframe() {
    let pairs = [["mpegts", OTHER_TS], [OTHER_TS, "mpegts"], ["mpegts", "flv"], ["flv", "mpegts"]];
    let others =
        ["mp2 -b:a 64k", "ac3"].into_iter().flat_map(|it| [(it, pairs[0]), (it, pairs[1])]);
    for (codec, muxers) in pairs.map(|it| ("aac", it)).into_iter().chain(others) {
        // Either `b` has the group before the change, or `a` has the one after it.
        for cuts in [[4.2, 0.0], [5.5, 3.0]] {
            let rig = Rig::new();
            let [pictures, sound] = record_parts(&rig, codec, muxers, cuts);
            for arguments in ["a b --format ts", "a b --format mp4"] {
                let [shown, heard] = exported(&rig, arguments);
                let case = format!("{codec}, {muxers:?}, {cuts:?}, {arguments}");
                assert!(shown == pictures, "{case}: {} pictures", shown.len());
                assert!(heard == sound, "{case}: {} of {} sounds", heard.len(), sound.len());
            }
        }
    }
}

#[test]
fn a_log_fills_a_gap_in_what_the_other_origin_saved() {
    for (muxer, flags) in [("flv", ""), ("mpegts", ""), ("mpegts", " --repackage")] {
        let rig = Rig::new();
        let [pictures, sound] = record_halves(&rig, [muxer; 2]);
        ["a", "b"].iter().for_each(|it| fs::remove_dir_all(rig.path(it)).unwrap());
        for (name, runs) in [("a", &["-t 8"][..]), ("b", &["-t 3", "-ss 5.5"])] {
            for run in runs {
                let input = converted(&rig, "in.ts", &format!("{run} -c copy -f {muxer}"));
                record(&rig, &input, &format!("--key key{flags}"));
            }
            fs::rename(rig.path("data"), rig.path(name)).unwrap();
        }
        fs::remove_dir_all(rig.path("a/input")).unwrap();
        fs::remove_file(rig.path("a/input.ends")).unwrap();
        let is_carried = (muxer, flags) == ("mpegts", "");
        for arguments in
            ["a b --format ts", "b a --format mp4"].iter().take(2 - usize::from(is_carried))
        {
            let [shown, heard] = exported(&rig, arguments);
            let counts = [shown.len(), heard.len()];
            assert!(shown == pictures && heard == sound, "{muxer}{flags}, {arguments}: {counts:?}");
        }
    }
}
