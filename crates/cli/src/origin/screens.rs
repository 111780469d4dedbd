//! What people see: its part of the origin's reading, and when it warns.

use swarmcast_proto::wire::Viewing;
use swarmcast_proto::{Sample, Start};
use swarmcast_server::monitor::{Figure, Reading, ScreenFigures, ScreenTotals, Warning};

/// Liars must hold more than these shares of the prefixes to raise a warning.
const FROZEN_SHARE: f64 = 0.05;
const FAILED_SHARE: f64 = 0.1;
/// People give up for reasons of their own, so one or two failures mean nothing.
const LEAST_FAILURES: f64 = 3.0;

pub fn read(totals: &ScreenTotals, sample: &Sample, reading: &mut Reading) {
    let figures = ScreenFigures::of(&sample.respondents);
    reading.figures.extend(figures.list());
    let help = "The share of IP prefixes that the sample takes";
    reading.figures.push(Figure::new("sample_ratio", help, sample.ratio));
    reading.screens = Some(totals.add(sample));

    let all = || sample.respondents.iter();
    if let Some(frozen) = figures.frozen.filter(|&it| it > FROZEN_SHARE) {
        let why = advice(all().filter(|it| it.frozen > 0.0).map(|it| it.report.viewing));
        let text = format!("Pictures are frozen {:.0}% of the time. {why}", 100.0 * frozen);
        reading.warnings.push(Warning { code: "frozen", text });
    }
    if let (starts, Some(failed)) = figures.starts
        && failed > FAILED_SHARE
        && (failed * starts as f64).round() >= LEAST_FAILURES
    {
        let why = advice(all().filter_map(|it| match it.start? {
            Start::Failed(why) => Some(why),
            Start::Shown(_) => None,
        }));
        let text = format!("{:.0}% of attempts to watch gave no picture. {why}", 100.0 * failed);
        reading.warnings.push(Warning { code: "failed_starts", text });
    }
}

/// What to do about the commonest of these `states`.
fn advice(states: impl Iterator<Item = Viewing>) -> &'static str {
    let states: Vec<_> = states.filter(|&it| it != Viewing::Playing).collect();
    let count = |state: &&Viewing| states.iter().filter(|it| it == state).count();
    match Viewing::ALL.iter().max_by_key(count).filter(|_| !states.is_empty()) {
        None | Some(Viewing::Playing | Viewing::NoData | Viewing::Other) => {
            "Video is not reaching them in time: check the input, then the swarm's upload."
        }
        Some(Viewing::Connecting) => "Most found no parent: run swarmcast check from outside.",
        Some(Viewing::PlayerStalled) => {
            "Video reaches them, but players do not show it: check the encoder's output."
        }
        Some(Viewing::NeedsTap) => "Most never tapped the page, which their browsers require.",
        Some(Viewing::Undecodable) => "Players cannot decode it: check the codec, and any DRM key.",
        Some(Viewing::Queued) => "Most are in the queue: add a relay or an edge.",
        Some(Viewing::NoPath) => "Most are behind strict NATs: add a relay or an edge.",
        Some(Viewing::SlowLine) => "Their lines are too slow: add a lower rendition.",
        Some(Viewing::Ticket) => "Most had their tickets refused: check --ticket-issuer.",
    }
}
