//! Who gets in and who is shed, in simulated swarms of the shipped core.

use tempfile::NamedTempFile;

use crate::gate::{Draw, Figures, judge};

const STREAM: &str = "stream = { bitrate_kbps = 2000 }";
const REGULARS: &str =
    "{ name = 'regulars', count = 80, join_s = [0, 5], upload_kbps = [500, 20_000] }";

fn simulate(draw: Draw, duration_s: u32, rtt_ms: u32, tables: &str) -> Figures {
    let scenario = format!(
        "duration_s = {duration_s}
        origin = {{ cap_kbps = 20_000, region = 'here' }}
        network = {{ loss = 0.05, regions = ['here'], rtt_ms = [[{rtt_ms}]] }}
        {tables}"
    );
    draw.figures(&scenario)
}

/// A crowd with these keys arrives among the regulars.
fn with_crowd(draw: Draw, keys: &str) -> Figures {
    let crowd = format!("{{ name = 'crowd', join_s = [15, 25], {keys} }}");
    simulate(draw, 45, 80, &format!("{STREAM}\nviewers = [{REGULARS}, {crowd}]"))
}

#[test]
fn nobody_is_shed_when_the_encoder_sends_five_times_its_rate_for_three_seconds() {
    let frame = |index| {
        let (is_keyframe, rate) = (index % 50 == 0, if index < 425 { 1 } else { 5 });
        format!("{},{}\n", rate * if is_keyframe { 75_000 } else { 8_673 }, u8::from(is_keyframe))
    };
    let frames = NamedTempFile::new().unwrap();
    std::fs::write(&frames, (0..500).map(frame).collect::<String>()).unwrap();
    let stream =
        format!("stream = {{ bitrate_kbps = 3200, frames = '{}' }}", frames.path().display());
    // Thirty uplinks, spread evenly on a log scale, carry 1.9 times the mean rate between them.
    let viewer = |index| {
        let kbps = (500.0 * 40f64.powf((f64::from(index) + 0.5) / 30.0)).round();
        format!(
            "{{ name = 'v{index}', count = 1, join_s = [0, 7], upload_kbps = [{kbps}, {kbps}] }},"
        )
    };
    let viewers: String = (0..30).map(viewer).collect();
    judge("encoder_burst", |draw| {
        simulate(draw, 70, 2, &format!("{stream}\nviewers = [{viewers}]"))
    });
}

#[test]
fn nobody_in_a_full_swarm_is_shed_for_a_hiccup_or_a_pause_of_the_origin() {
    let viewers = REGULARS.replace("[500, 20_000]", "[500, 7_000]");
    for (name, kind) in [("full_swarm_hiccup", "hiccup"), ("full_swarm_pause", "origin_pause")] {
        let fault = format!("{{ kind = '{kind}', during_s = [20, 20], back_after_s = [2, 2] }}");
        let tables = format!("{STREAM}\nviewers = [{viewers}]\nfaults = [{fault}]");
        judge(name, |draw| simulate(draw, 50, 80, &tables));
    }
}

#[test]
fn however_many_upload_nothing_those_watching_keep_watching() {
    for (name, transport) in [("freeloading_apps", "udp"), ("freeloading_tabs", "webrtc")] {
        let keys = format!(
            "count = 250, upload_kbps = [5000, 5000], behaviour = 'freeload', transport = '{transport}'"
        );
        judge(name, |draw| with_crowd(draw, &keys));
    }
}

#[test]
fn a_weak_crowd_behind_one_carriers_prefix_gets_the_room_that_there_is() {
    let keys =
        "count = 200, upload_kbps = [300, 1000], nat = 'cone', per_address = 20, per_prefix = 200";
    judge("carriers_crowd", |draw| with_crowd(draw, keys));
}

#[test]
fn one_prefix_in_ten_that_lies_disturbs_nobody_and_keeps_nobody_out() {
    for (name, behaviour) in [
        ("squatters", "squat"),
        ("false_capacity", "lie_capacity"),
        ("false_feedback", "lie_feedback"),
        ("random_lies", "lie_random"),
    ] {
        let liars = format!(
            "{{ name = 'liars', count = 10, join_s = [0, 3], upload_kbps = [5000, 20_000], behaviour = '{behaviour}' }}"
        );
        let late = "{ name = 'late', count = 10, join_s = [20, 22], upload_kbps = [500, 1000] }";
        let tables = format!("{STREAM}\nviewers = [{REGULARS}, {liars}, {late}]");
        judge(name, |draw| simulate(draw, 40, 80, &tables));
    }
}

#[test]
fn a_weak_crowd_that_comes_before_the_first_long_busy_scene_takes_nothing_from_those_watching() {
    let text = "
        duration_s = 110
        stream = { bitrate_kbps = 2000, swing = 0.3 }
        origin = { cap_kbps = 14_000, region = 'near' }
        network = { loss = 0.05, jitter_ms = 10, regions = ['near'], rtt_ms = [[60]] }
        viewers = [
            { name = 'homes', count = 18, join_s = [0, 10], upload_kbps = [3000, 10_000] },
            { name = 'crowd', count = 30, join_s = [60, 63], upload_kbps = [400, 400] },
        ]";
    // In the row's seeds, such a scene follows the crowd.
    judge("crowd_before_a_scene", |draw| draw.figures(text));
}
