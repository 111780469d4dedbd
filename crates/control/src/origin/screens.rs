//! What people see: its part of the origin's reading, and when it warns.

use swarmcast_proto::wire::Viewing;
use swarmcast_proto::{Respondent, Sample, Start};
use swarmcast_server::monitor::{Figure, Reading, ScreenFigures, ScreenTotals, Warning};

/// Liars must hold more than these shares of the prefixes to raise a warning.
const FROZEN_SHARE: f64 = 0.05;
const FAILED_SHARE: f64 = 0.1;
/// People give up for reasons of their own, so one or two failures mean nothing.
const LEAST_FAILURES: usize = 3;

pub fn read(totals: &ScreenTotals, sample: &Sample, reading: &mut Reading) {
    let figures = ScreenFigures::of(&sample.respondents);
    reading.figures.extend(figures.list());
    let help = "The share of IP prefixes that the sample takes";
    reading.figures.push(Figure::new("sample_ratio", help, sample.ratio));
    reading.screens = Some(totals.add(sample));

    let all = &sample.respondents[..];
    if let Some(frozen) = figures.frozen.filter(|&it| it > FROZEN_SHARE) {
        let why = advice(all, |it| (it.frozen > 0.0).then_some(it.report.viewing));
        let text = format!("Pictures are frozen {:.0}% of the time. {why}", 100.0 * frozen);
        reading.warnings.push(Warning { code: "frozen", text });
    }
    if let (_, Some(failed)) = figures.starts
        && failed > FAILED_SHARE
        && all.iter().filter_map(failure).count() >= LEAST_FAILURES
    {
        let why = advice(all, failure);
        let text = format!("{:.0}% of attempts to watch gave no picture. {why}", 100.0 * failed);
        reading.warnings.push(Warning { code: "failed_starts", text });
    }
}

/// The state in which its start failed, if it did.
fn failure(respondent: &Respondent) -> Option<Viewing> {
    match respondent.start? {
        Start::Failed(why) => Some(why),
        Start::Shown(_) => None,
    }
}

/// What to do about the `trouble` that has the most votes.
fn advice(all: &[Respondent], trouble: fn(&Respondent) -> Option<Viewing>) -> &'static str {
    let is_fault = |state| !matches!(state, Viewing::Playing | Viewing::Paused);
    let votes = Respondent::votes(all, |it| trouble(it).is_some_and(is_fault));
    let votes_for = |state: Viewing| -> f64 {
        votes.iter().filter(|(it, _)| trouble(it) == Some(state)).map(|(_, vote)| vote).sum()
    };
    let commonest = Viewing::ALL.iter().max_by(|&&a, &&b| votes_for(a).total_cmp(&votes_for(b)));
    match commonest.filter(|_| !votes.is_empty()) {
        None | Some(Viewing::Playing | Viewing::Paused | Viewing::NoData | Viewing::Other) => {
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
