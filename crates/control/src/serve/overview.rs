//! The whole server's reading, made of its streams'.

use std::collections::BTreeMap;

use swarmcast_server::monitor::{Figure, Reading, StreamReading, Warning};

use super::catalogue::StreamId;
use super::host::Host;
use super::removed_bills;
use super::state::State;
use super::streams::Streams;
use crate::bill::summary::Summary;
use crate::directory::Labels;
use crate::reporter::{BurstyRate, rate};

/// What is carried from one reading to the next.
pub struct Memory {
    /// Each match's last. Those that have been removed stay, since what they played and saved does.
    summaries: BTreeMap<StreamId, Summary>,
    /// What each that is not running has lately sent of its old video.
    idle_rates: BTreeMap<StreamId, BurstyRate>,
}

impl Memory {
    /// With the matches that were removed before this run.
    pub fn load(host: &Host) -> Self {
        let list = host.store.read();
        let removed = removed_bills::all_in(&host.args.server.data, &list)
            .inspect_err(|error| tracing::warn!("The totals leave out removed matches: {error:#}"));
        let summaries = removed.into_iter().flatten().map(|(id, bill)| (id.clone(), bill.total()));
        Self { summaries: summaries.collect(), idle_rates: BTreeMap::new() }
    }
}

pub fn reading(streams: &Streams, Memory { summaries, idle_rates }: &mut Memory) -> Reading {
    idle_rates.retain(|id, _| streams.get(id).is_some_and(|it| it.reading().is_none()));
    let prices = streams.host.args.server.dashboard.prices;
    let labels = Labels::among(streams.listed().map(|(id, it)| it.record.label(id)));
    let rows = Vec::from_iter(streams.listed().map(|(id, stream)| {
        let (reading, (viewers, egress)) = (stream.reading(), stream.survey());
        let egress = idle_rates.entry(id.clone()).or_default().add(egress);
        let figure =
            |name, idle: f64| reading.as_ref().and_then(|it| it.figure(name)).unwrap_or(idle);
        StreamReading {
            name: labels.choose(stream.record.label(id), &id.name),
            title: stream.title(id).into(),
            state: stream.state().name(),
            summary: stream.summary().to_json(prices.price_per_gb),
            viewers: figure("viewers", viewers as f64),
            egress_bytes_per_second: figure(
                "egress_bytes_per_second",
                egress.as_bytes_per_sec() as f64,
            ),
            reading,
        }
    }));
    let running = || rows.iter().filter_map(|it| it.reading.as_ref());
    let sum = |name, help| {
        Figure::new(
            name,
            help,
            running().filter_map(|it| it.figure(name)).fold(0.0, |sum, it| sum + it),
        )
    };
    let judged = running().filter_map(|it| it.figure("viewers").zip(it.figure("on_time_ratio")));
    let (viewers, on_time) = judged.fold((0.0, 0.0), |(all, on_time), (viewers, share)| {
        (all + viewers, on_time + viewers * share)
    });
    let live = rows.iter().filter(|it| it.state == State::Live.name()).count();
    let booked = streams.host.budget.booked();
    let mut figures = vec![
        rate(
            "cap_booked_bytes_per_second",
            "What streams ask of the cap for their viewers",
            booked,
        ),
        Figure::new("stream_count", "Streams that have not been removed", rows.len() as f64),
        Figure::new("live_streams", "Those on air", live as f64),
        Figure::new(
            "viewers",
            "An estimate of the viewers of all streams",
            rows.iter().fold(0.0, |sum, it| sum + it.viewers),
        ),
        sum("queued_viewers", "Viewers waiting to be admitted"),
        Figure::new(
            "on_time_ratio",
            "Generations played, of those due",
            (viewers > 0.0).then(|| on_time / viewers),
        ),
    ];
    if let Some(budget) = streams.host.budget.edge_budget() {
        figures.extend([
            rate("edge_budget_bytes_per_second", "The most that viewers may draw", budget),
            sum("edge_granted_bytes_per_second", "The most that their leases allow"),
            sum("edge_bytes_per_second", "An estimate of what they draw, old video included"),
        ]);
    }
    figures.extend(streams.are_folders_level().map(|is_level| {
        let help = "1 if each server has every recording that the other has";
        Figure::new("folders_level", help, f64::from(u8::from(is_level)))
    }));
    summaries.extend(streams.listed().map(|(id, it)| (id.clone(), it.summary())));
    figures.extend(Summary::figures_of_all(&Vec::from_iter(summaries.values().copied()), prices));
    // Much of a booking is not sent in a quiet passage, so the traffic alone would not show this.
    let has_queue = running().any(|it| it.figure("queued_viewers") > Some(0.0));
    let cap_booked = (has_queue && booked >= streams.host.budget.cap()).then(|| Warning {
        code: "cap_booked",
        text: "The matches have booked all of the cap, and viewers are waiting. Raise --cap."
            .into(),
    });
    let warnings = Vec::from_iter(
        [streams.warning(), streams.copy_warning(), cap_booked].into_iter().flatten(),
    );
    Reading {
        state: "serving",
        ready: true,
        figures,
        warnings,
        streams: Some(rows),
        ..Reading::default()
    }
}

/// That of a server which waits for the other one.
pub fn catching_up() -> Reading {
    Reading { state: "catching up", streams: Some(Vec::new()), ..Reading::default() }
}

pub fn status_line(reading: &Reading) -> String {
    let [streams, live, watching, queued, out] =
        ["stream_count", "live_streams", "viewers", "queued_viewers", "egress_bytes_per_second"]
            .map(|name| reading.figure(name).unwrap_or(0.0));
    format!(
        "{}: {live} of {streams} streams live, {watching} watching, {queued} queued, out {:.1} Mbit/s",
        reading.state,
        out / 125e3
    )
}
