use std::io::Write;
use std::process::{Command, Stdio};

use super::*;

const X264: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -level 13 \
    -enc_time_base:v 1/90000 -x264-params force-cfr=0 -fps_mode passthrough -mpegts_copyts 1 -f mpegts -";

fn ffmpeg(options: &str, input: Vec<u8>) -> Vec<u8> {
    let mut command = Command::new("ffmpeg");
    command.args(options.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    std::thread::spawn(move || stdin.write_all(&input));
    child.wait_with_output().unwrap().stdout
}

/// Four seconds of one rung, with a keyframe every `group` pictures, on a clock that begins at `start_s`.
/// Each of the input's keyframes has the `name` that goes with its second.
fn rung(group: u32, start_s: i64, name: fn(i64) -> u64) -> Vec<Part> {
    let options = format!(
        "-f lavfi -i testsrc2=s=160x90 -f lavfi -i sine=r=48000 -t 4 -g {group} -pix_fmt yuv420p \
         -c:a aac -pes_payload_size 0 -output_ts_offset {start_s} {X264}"
    );
    let mut reader = InputReader::new(TsHandling::Repackage);
    let mut parts = reader.push(Instant::ZERO, &ffmpeg(&options, Vec::new())).unwrap();
    parts.extend(reader.finish().unwrap());
    for part in parts.iter_mut().filter(|it| it.keyframe) {
        let second = part.time.ticks() / TICKS_PER_S;
        let time = MediaTime::from_ticks(second * TICKS_PER_S);
        InputMark { run: 1, name: name(second - start_s), time }.add_to(part);
    }
    parts
}

/// The times of the pictures, and of the frames of sound, less `start_s`.
fn times(parts: &[Part], start_s: i64, reader: &mut OwnRung) -> [Vec<i64>; 2] {
    let mut samples = Vec::new();
    for part in parts {
        reader.push(part);
        samples.extend(reader.kept.back().unwrap().samples.clone());
    }
    [Kind::Video, Kind::Audio].map(|kind| {
        let of_kind = samples.iter().filter(|it| it.kind == kind);
        of_kind.map(|it| it.dts - start_s * TICKS_PER_S).collect()
    })
}

/// The log has these `whole` parts, and some `bytes` of the next.
fn logged(parts: &[Part], whole: usize, bytes: usize) -> LoggedRung {
    let mut log = LoggedRung::default();
    parts[..whole].iter().for_each(|it| log.push(&it.bytes, it.keyframe, true));
    if bytes > 0 {
        log.push(&parts[whole].bytes[..bytes], parts[whole].keyframe, true);
    }
    log
}

#[test]
fn a_sequel_has_each_picture_and_frame_of_sound_that_the_log_lacks_and_no_other() {
    let theirs = rung(25, 10, |second| second as u64);
    for (start_s, whole, bytes) in [(10, 9, 0), (10, 12, 500), (10, 14, 0), (70, 10, 0)] {
        let (ours, mut own) = (rung(33, start_s, |second| second as u64), OwnRung::default());
        let mut ours = ours.into_iter();
        ours.by_ref().take(whole + 2).for_each(|it| _ = own.push(&it));
        let (mut sequel, mut parts) =
            (own.sequel_to(&logged(&theirs, whole, bytes)).unwrap(), Vec::new());
        while !sequel.is_over(&own) {
            if let Some(Recoding { stream, ticks, .. }) = sequel.recoding(&own) {
                let [from, to] = [ticks.start(), ticks.end()].map(|&it| it as f64 / 90_000.0);
                let options =
                    format!("-copyts -i - -an -vf select='between(t,{from},{to})' -g 33 {X264}");
                assert!(sequel.accept(&own, &ticks, &ffmpeg(&options, stream)));
            } else {
                own.push(&ours.next().unwrap());
            }
            parts.extend(sequel.take_parts(&own));
        }
        assert!(parts[0].keyframe || (start_s, bytes) == (10, 0), "players must begin afresh");
        parts.extend(ours);

        let mut player = OwnRung::default();
        let [mut pictures, mut sounds] = times(&theirs[..whole], 10, &mut player);
        let [later_pictures, later_sounds] = times(&parts, start_s, &mut player);
        pictures.extend(later_pictures);
        sounds.extend(later_sounds);
        assert_eq!(pictures, Vec::from_iter((0..100).map(|nth| nth * 3_600)));
        assert!(sounds.windows(2).all(|it| (it[1] - it[0] - 1_920).abs() <= 2), "{sounds:?}");
    }
}

#[test]
fn there_is_none_for_another_input_or_a_slate_or_a_feed_that_is_behind() {
    let has_sequel = |theirs: fn(i64) -> u64, ours: fn(i64) -> u64, parts: usize| {
        let mut own = OwnRung::default();
        rung(25, 10, ours).iter().take(parts).for_each(|it| _ = own.push(it));
        own.sequel_to(&logged(&rung(25, 10, theirs), 17, 0)).is_some()
    };
    let moving = |second| second as u64;
    assert!(has_sequel(moving, moving, 17));
    assert!(!has_sequel(moving, moving, 15));
    assert!(!has_sequel(moving, |second| second as u64 + 100, 20));
    assert!(!has_sequel(|_| 7, |_| 7, 20));
}
