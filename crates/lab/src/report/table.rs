//! The short account of a run for a terminal.

use std::fmt;

use super::{Idle, Percentiles, Report};
use crate::scenario::Expectation;

/// A report with its expectations judged. Its last line holds all the main figures.
#[derive(Clone, Copy, Debug)]
pub struct Table<'a> {
    /// What happened.
    pub report: &'a Report,
    /// What should have.
    pub expectations: &'a [Expectation],
}

/// One expectation, judged.
pub(super) struct Verdict<'a> {
    pub expectation: &'a Expectation,
    pub figure: String,
    pub holds: bool,
}

impl Table<'_> {
    pub(super) fn verdicts(&self) -> impl Iterator<Item = Verdict<'_>> {
        self.expectations.iter().map(|expectation| {
            let figure = self.report.figure(&expectation.key).flatten();
            Verdict {
                expectation,
                figure: shown(figure, 5),
                holds: expectation.bound.admits(figure),
            }
        })
    }

    /// Each figure's name and what to say about it.
    pub(super) fn rows(&self) -> Vec<(String, String)> {
        let Report { audience: all, diagnosis: lost, waste, run, .. } = self.report;
        let report = self.report;
        let served = shares(all.served, &[("p1", all.served_p1)]);
        let causes = [
            ("before first play", lost.before_first_play),
            ("after return", lost.after_return),
            ("mid-stream", lost.mid_stream),
        ];
        let worst = [("p1", all.on_time_p1), ("worst 10 s", report.on_time_worst_10s)];
        let wastes = [
            ("dependent", waste.dependent),
            ("overshoot", waste.overshoot),
            ("late", waste.late),
            ("polluted", waste.polluted),
            ("padding", waste.padding),
            ("unplayed", waste.unplayed),
        ];
        let cost =
            format!("{:.0} s, {:.0} CPU s, {:.0} MB", run.wall_s, run.cpu_s, run.peak_rss_mb);
        let rows = [
            ("served", served),
            ("unserved", shares(all.served.map(|served| 1.0 - served), &causes)),
            ("idle", idle(&report.idle)),
            ("on_time", shares(all.on_time, &worst)),
            ("stalled", shown(all.stalled, 4)),
            ("quality", shares(all.quality, &[("switches a minute", all.switches_per_min)])),
            ("join_s", spread(&all.join_s, 2)),
            ("ready_s", spread(&report.ready_s, 2)),
            ("delay_s", spread(&report.delay_s, 2)),
            ("steady_delay_s", spread(&report.steady_delay_s, 2)),
            ("overrun", spread(&all.overrun, 2)),
            (
                "tcp_share",
                named(&[("up", report.tcp_share.up), ("down", report.tcp_share.down)], 3),
            ),
            ("uplink_queue_ms", spread(&report.uplink_queue_ms, 0)),
            ("wasted", shares(report.wasted, &wastes)),
            ("wire_cost", shown(report.wire_cost, 3)),
            (
                "offload",
                format!(
                    "{}  at the peak {}",
                    shown(report.offload, 4),
                    shown(report.offload_peak, 4)
                ),
            ),
            ("origin_peak", shown(Some(report.origin_peak), 3)),
            ("supply", shown(report.supply, 2)),
            ("viewers", counts(&all.viewers)),
            ("violations", counts(&report.violations)),
            ("servers", servers(run)),
            ("run", format!("{}, seed {}, {cost}; payloads: {}", run.mode, run.seed, run.payloads)),
        ];
        let groups = report.groups.iter().filter(|(_, group)| group.viewers.asked > 0);
        let groups = groups.map(|(name, group)| {
            let (served, on_time) = (shown(group.served, 4), shown(group.on_time, 4));
            let join = pair(&group.join_s);
            let (stalled, overrun) = (shown(group.stalled, 4), pair(&group.overrun));
            let figures = format!(
                "served {served}  on_time {on_time}  join_s {join}  stalled {stalled}  \
                 overrun {overrun}  quality {}  shed {}",
                shown(group.quality, 3),
                group.viewers.shed
            );
            let copies_in = group.copies_in.map(|copies| format!("  copies_in {copies:.1}"));
            (format!("group {name}"), figures + &copies_in.unwrap_or_default())
        });
        let warnings = run.warnings.iter().map(|warning| ("WARNING".to_owned(), warning.clone()));
        let rows = rows.into_iter().map(|(name, text)| (name.to_owned(), text));
        let edge = report.edge.map(|bill| {
            let figures = format!(
                "peak {}  {:.2} GB in {} requests, costing {:.2}; 1,000 viewer-hours cost {} \
                 ({:.2} with no swarm); an hour costs at most {:.2}",
                shown(report.edge_peak, 3),
                bill.gigabytes,
                bill.requests,
                bill.cost,
                shown(bill.cost_per_1000_viewer_hours, 2),
                bill.without_swarm_per_1000_viewer_hours,
                bill.ceiling_per_hour,
            );
            ("edge".to_owned(), figures)
        });
        rows.chain(edge).chain(groups).chain(warnings).collect()
    }

    fn last_line(&self) -> String {
        let Report { audience: all, .. } = self.report;
        let report = self.report;
        let met = self.verdicts().filter(|verdict| verdict.holds).count();
        let figures = [
            ("served", shown(all.served, 4)),
            ("served_p1", shown(all.served_p1, 3)),
            ("on_time", shown(all.on_time, 4)),
            ("on_time_p1", shown(all.on_time_p1, 3)),
            ("worst_10s", shown(report.on_time_worst_10s, 3)),
            ("join", pair(&all.join_s)),
            ("ready", pair(&report.ready_s)),
            ("delay", pair(&report.delay_s)),
            ("stalled", shown(all.stalled, 4)),
            ("wasted", shown(report.wasted, 3)),
            ("wire", shown(report.wire_cost, 3)),
            ("queue_p99", shown(report.uplink_queue_ms.p99, 0)),
            ("peak", shown(Some(report.origin_peak), 2)),
            ("supply", shown(report.supply, 2)),
            ("violations", report.violations.total().to_string()),
            ("met", format!("{met}/{}", self.expectations.len())),
        ];
        figures.map(|(name, figure)| format!("{name}={figure}")).join(" ")
    }
}

impl fmt::Display for Table<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(why) = &self.report.run.why {
            writeln!(f, "{why}")?;
        }
        for (name, text) in self.rows() {
            writeln!(f, "{name:<17} {text}")?;
        }
        writeln!(f)?;
        for Verdict { expectation: Expectation { key, bound, .. }, figure, holds } in
            self.verdicts()
        {
            writeln!(f, "{:<5} {key} = {figure} ({bound})", if holds { "ok" } else { "SHORT" })?;
        }
        writeln!(f, "{}", self.last_line())
    }
}

fn shown(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or_else(|| "-".to_owned(), |figure| format!("{figure:.decimals$}"))
}

fn named(figures: &[(&str, Option<f64>)], decimals: usize) -> String {
    let each = figures.iter().map(|(name, figure)| format!("{name} {}", shown(*figure, decimals)));
    each.collect::<Vec<_>>().join("  ")
}

fn shares(main: Option<f64>, others: &[(&str, Option<f64>)]) -> String {
    format!("{}  {}", shown(main, 4), named(others, 4))
}

fn spread(&Percentiles { p50, p90, p99, p999, max }: &Percentiles, decimals: usize) -> String {
    named(&[("p50", p50), ("p90", p90), ("p99", p99), ("p99.9", p999), ("max", max)], decimals)
}

/// What the servers' work cost.
fn servers(run: &super::Run) -> String {
    match run.details.get("servers") {
        None => {
            let costs = run.details.get("server_costs").and_then(|it| it.as_object());
            let cpu_s = |cost: &serde_json::Value| cost["cpu_s"].as_f64().unwrap_or(0.0);
            let each =
                costs.into_iter().flatten().map(|(name, it)| format!("  {name} {:.1}", cpu_s(it)));
            format!("shipped; CPU s:{}", each.collect::<String>())
        }
        Some(serde_json::Value::Object(usage)) => {
            let rounded = |it: &serde_json::Value| (it.as_f64().unwrap_or(0.0) * 1e2).round() / 1e2;
            let figures = usage.iter().map(|(name, it)| format!("{name} {}", rounded(it)));
            figures.collect::<Vec<_>>().join("  ")
        }
        Some(_) => {
            "free: with no `origin.cores`, their processors and sockets have no limit".into()
        }
    }
}

fn idle(idle: &Idle) -> String {
    if idle.seconds == 0 {
        return "nobody went without".to_owned();
    }
    let unused = [
        ("cap", idle.mean.cap_kbps),
        ("budget", idle.mean.budget_kbps),
        ("relays", idle.mean.relay_kbps),
        ("upload", idle.mean.upload_kbps),
    ];
    format!(
        "{:.0} viewer-seconds unserved in {} s, beside unused kbit/s: {}; \
         the broadcaster had room for {} of them, and with the viewers {}",
        idle.unserved_s,
        idle.seconds,
        named(&unused, 0),
        shown(idle.broadcaster_could_serve, 2),
        shown(idle.anyone_could_serve, 2),
    )
}

fn pair(percentiles: &Percentiles) -> String {
    format!("{}/{}", shown(percentiles.p50, 2), shown(percentiles.p99, 2))
}

/// The fields of `counts` that are not 0.
fn counts(counts: &impl serde::Serialize) -> String {
    let fields = serde_json::to_value(counts).unwrap_or_default();
    let each = fields.as_object().into_iter().flatten().filter(|(_, count)| **count != 0);
    let each: Vec<_> = each.map(|(name, count)| format!("{name} {count}")).collect();
    if each.is_empty() { "none".to_owned() } else { each.join("  ") }
}
