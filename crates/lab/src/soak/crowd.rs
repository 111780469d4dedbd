//! Scenarios for promise 4: a crowd that uploads little comes after the others, and the swarm may then
//! run short. Each is judged against the same seed without its crowd.

use crate::network::{Rng, RngStream};
use crate::report::Report;

/// The group of those who come later is on the one line that has this.
const CROWD: &str = "name = 'crowd'";
/// What a crowd may cost an earlier group: this share of its generations...
const MOST_LOST: f64 = 0.01;
/// ...and this much of its quality.
const MOST_SOFTENED: f64 = 0.03;

fn one_of<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.below(choices.len())]
}

/// The scenario of `seed`, as the text of a file.
pub(super) fn scenario(seed: u64) -> String {
    let rng = &mut Rng::new(seed, RngStream::Mix, 0);
    let bitrate = one_of(rng, &[1000, 2000, 2000]);
    let (swing, declared) = (one_of(rng, &[0.0, 0.1, 0.21, 0.3]), rng.chance(0.6));
    let (cap, trackers) = (bitrate * (6 + rng.below(7)), one_of(rng, &[0, 0, 1]));
    let standby = rng.chance(0.3);
    let edge = one_of(rng, &[0, 0, 0, 3, 15]) * bitrate;
    let edge =
        if edge > 0 { format!("edge = {{ budget_kbps = {edge} }}\n") } else { String::new() };
    let relays = one_of(rng, &[0, 0, 2]);
    let mut group = |name, count: usize, join_s: [usize; 2], [least, most]: [usize; 2]| {
        let transport = one_of(rng, &["udp", "udp", "webrtc"]);
        let (nat, count) = (one_of(rng, &["none", "cone"]), count + rng.below(count));
        format!(
            "  {{ name = '{name}', count = {count}, join_s = {join_s:?}, upload_kbps = [{least}, {most}], \
             cross_traffic = 0.5, transport = '{transport}', nat = '{nat}' }},\n"
        )
    };
    let early = group("early", 20, [0, 10], [bitrate / 2, bitrate * 10]);
    let crowd = group("crowd", 40, [25, 35], [bitrate / 4, bitrate / 2]);
    let fault = match rng.below(4) {
        _ if relays > 0 => "kind = 'crash', during_s = [55, 55], share = 0.5, group = 'relays'",
        0 => "kind = 'throttle', during_s = [55, 60], share = 0.4, factor = 0.5",
        1 => {
            "kind = 'leave', during_s = [55, 55], share = 0.1, pick = 'top_uploaders', group = 'early'"
        }
        2 => {
            "kind = 'crash', during_s = [15, 90], rate_per_min = 0.3, back_after_s = [2, 10], group = 'crowd'"
        }
        _ => "",
    };
    let relays = match relays {
        0 => String::new(),
        count => {
            format!(
                "relays = [{{ name = 'relays', count = {count}, cap_kbps = {} }}]\n",
                bitrate * 15
            )
        }
    };
    let faults =
        if fault.is_empty() { String::new() } else { format!("faults = [{{ {fault} }}]\n") };
    format!(
        "seed = {seed}\nduration_s = 100\n\
         stream = {{ bitrate_kbps = {bitrate}, swing = {swing:?}, declared = {declared} }}\n\
         origin = {{ cap_kbps = {cap}, region = 'near', trackers = {trackers}, standby = {standby} }}\n\
         network = {{ loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }}\n\
         {edge}{relays}viewers = [\n{early}{crowd}]\n{faults}"
    )
}

/// The same scenario without its crowd, if it has one.
pub(super) fn control(text: &str) -> Option<String> {
    let is_of_crowd = |line: &&str| line.contains(CROWD) || line.contains("group = 'crowd'");
    text.contains(CROWD).then(|| text.split_inclusive('\n').filter(|it| !is_of_crowd(it)).collect())
}

/// How the earlier groups fared worse in a `crowded` run than in its control, in which they were `alone`.
pub(super) fn harms(crowded: &Report, alone: &Report) -> Vec<String> {
    let mut harms = Vec::new();
    for name in alone.groups.keys() {
        let limits = [
            ("on_time", -1.0, MOST_LOST),
            ("quality", -1.0, MOST_SOFTENED),
            ("viewers.shed", 1.0, 0.0),
        ];
        for (figure, worse, most) in limits {
            let key = format!("groups.{name}.{figure}");
            let [seen, control] =
                [crowded, alone].map(|it| it.figure(&key).flatten().unwrap_or(0.0));
            if (seen - control) * worse > most {
                harms.push(format!("{key} is {seen:.4}, and {control:.4} without the crowd"));
            }
        }
    }
    harms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn every_scenario_and_its_control_are_valid_and_differ_by_one_group() {
        for text in (0..1000).map(scenario) {
            let groups = [text.clone(), control(&text).unwrap()].map(|text| {
                text.parse::<Scenario>()
                    .unwrap_or_else(|error| panic!("{error}\n{text}"))
                    .groups
                    .len()
            });
            assert_eq!(groups[0], groups[1] + 1);
        }
    }
}
