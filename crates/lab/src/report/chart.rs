//! A run's charts, each a self-contained SVG image with the faults marked.

use std::error::Error;

use plotters::prelude::*;
use swarmcast_proto::Instant;

use super::{Second, Series};
use crate::scenario::{Fault, FaultKind, Harm, Pick, Quota, Scenario};

const WIDTH: u32 = 900;
const FONT: (&str, u32) = ("sans-serif", 15);
/// Told apart with any common kind of colour blindness.
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];
const FAULT_COLOUR: RGBColor = RGBColor(213, 94, 0);

type Drawn<T> = Result<T, Box<dyn Error>>;
type Line<'a> = (&'a str, &'a dyn Fn(&Second) -> Option<f64>);

/// One picture of a run.
#[derive(Clone, Debug)]
pub struct Chart {
    /// A word for it, fit for a file name.
    pub name: &'static str,
    /// The image.
    pub svg: String,
}

/// The fault plan, audience, queue, served, delay, origin egress and waste, on one time axis.
pub fn charts(scenario: &Scenario, series: &Series) -> Drawn<Vec<Chart>> {
    let chart = |name, title, lines: &[Line]| -> Drawn<Chart> {
        Ok(Chart { name, svg: draw_lines(title, lines, scenario, series)? })
    };
    let cap_mbps = scenario.origin.cap.as_kbps() as f64 / 1e3;
    let mut charts = vec![
        chart(
            "audience",
            "Audience (viewers)",
            &[
                ("connected", &|second| Some(second.connected as f64)),
                ("playing", &|second| Some(second.playing as f64)),
            ],
        )?,
        chart(
            "queue",
            "Queue (viewers)",
            &[("waiting or refused", &|second| Some(second.queued as f64))],
        )?,
        chart(
            "served",
            "Served (%)",
            &[
                ("wanted frames watchable", &|second| Some(second.served? * 100.0)),
                ("owed generations played", &|second| Some(second.on_time? * 100.0)),
            ],
        )?,
        chart(
            "delay",
            "Delay behind the origin (s)",
            &[
                ("played p50", &|second| second.delay_p50_s),
                ("played p99", &|second| second.delay_p99_s),
                ("verified p50", &|second| second.ready_p50_s),
                ("verified p99", &|second| second.ready_p99_s),
            ],
        )?,
        chart(
            "egress",
            "Origin egress (Mbit/s)",
            &[("sent", &|second| Some(second.origin_kbps / 1e3)), ("cap", &|_| Some(cap_mbps))],
        )?,
        chart(
            "waste",
            "Waste (% of payload)",
            &[("wasted", &|second| Some(second.wasted? * 100.0))],
        )?,
    ];
    if !scenario.faults.is_empty() {
        charts.insert(0, Chart { name: "faults", svg: draw_faults(scenario)? });
    }
    Ok(charts)
}

fn draw_lines(title: &str, lines: &[Line], scenario: &Scenario, series: &Series) -> Drawn<String> {
    let values = || lines.iter().flat_map(|(_, value)| series.0.iter().filter_map(value));
    let (least, most) = (values().fold(f64::MAX, f64::min), values().fold(0.0, f64::max));
    let most = if most > 0.0 { most } else { 1.0 };
    // A share that stays near 100% shows nothing on an axis from 0.
    let floor = if least > 0.8 * most && least < most { least - (most - least) * 0.2 } else { 0.0 };
    let top = most + (most - floor) * 0.05;
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (WIDTH, 230)).into_drawing_area();
        area.fill(&WHITE)?;
        area.draw(&Text::new(
            title,
            (70, 8),
            FONT.into_font().resize(18.0).style(FontStyle::Bold),
        ))?;
        let mut chart =
            frame(&area).build_cartesian_2d(0.0..scenario.duration.as_secs_f64(), floor..top)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_labels(6)
            .label_style(FONT)
            .x_label_formatter(&|seconds| format!("{seconds} s"))
            .y_label_formatter(&|value| ((value * 1e4).round() / 1e4).to_string())
            .draw()?;
        let edges = scenario.faults.iter().flat_map(|fault| [fault.during.low, fault.during.high]);
        chart.draw_series(edges.filter(|&at| at < scenario.end()).map(|at| {
            PathElement::new([(seconds(at), floor), (seconds(at), top)], FAULT_COLOUR.mix(0.3))
        }))?;
        let mut legend_x = 340;
        for (&(label, value), colour) in lines.iter().zip(COLOURS) {
            let points: Vec<_> = series
                .0
                .iter()
                .map(|second| Some((second.time_s as f64, value(second)?)))
                .collect();
            chart.draw_series(points.split(Option::is_none).map(|unbroken| {
                PathElement::new(
                    unbroken.iter().flatten().copied().collect::<Vec<_>>(),
                    colour.stroke_width(2),
                )
            }))?;
            area.draw(&PathElement::new(
                [(legend_x, 15), (legend_x + 16, 15)],
                colour.stroke_width(3),
            ))?;
            area.draw(&Text::new(label, (legend_x + 21, 10), FONT))?;
            legend_x += 45 + 7 * label.len() as i32;
        }
        area.present()?;
    }
    Ok(svg)
}

/// A bar for each fault's window, paler while its victims may still be away.
fn draw_faults(scenario: &Scenario) -> Drawn<String> {
    let (rows, end) = (scenario.faults.len() as f64, scenario.duration.as_secs_f64());
    let mut svg = String::new();
    {
        let area =
            SVGBackend::with_string(&mut svg, (WIDTH, 60 + 28 * rows as u32)).into_drawing_area();
        area.fill(&WHITE)?;
        area.draw(&Text::new(
            "Faults",
            (70, 8),
            FONT.into_font().resize(18.0).style(FontStyle::Bold),
        ))?;
        let mut chart = frame(&area).build_cartesian_2d(0.0..end, -rows..0.0)?;
        chart
            .configure_mesh()
            .disable_mesh()
            .disable_y_axis()
            .label_style(FONT)
            .x_label_formatter(&|seconds| format!("{seconds} s"))
            .draw()?;
        for (row, fault) in scenario.faults.iter().enumerate() {
            let y = -(row as f64);
            let from = seconds(fault.during.low);
            let until = seconds(fault.during.high).max(from + end / 300.0);
            let away = fault.back_after.map_or(end, |after| after.high.as_secs_f64());
            let bar = |until: f64, shade| {
                Rectangle::new(
                    [(from, y - 0.6), (until.min(end), y - 0.85)],
                    FAULT_COLOUR.mix(shade).filled(),
                )
            };
            chart.draw_series([bar(until + away, 0.2), bar(until, 0.9)])?;
            let label_at = (from.min(end * 0.8), y - 0.1);
            chart.draw_series([Text::new(describe(fault, scenario), label_at, FONT)])?;
        }
        area.present()?;
    }
    Ok(svg)
}

/// The margins that line every chart's time axis up.
fn frame<'a, 'b, B: DrawingBackend>(
    area: &'a DrawingArea<B, plotters::coord::Shift>,
) -> ChartBuilder<'a, 'b, B> {
    let mut builder = ChartBuilder::on(area);
    builder.margin_top(32).margin_right(24).x_label_area_size(28).y_label_area_size(70);
    builder
}

fn seconds(at: Instant) -> f64 {
    (at - Instant::ZERO).as_secs_f64()
}

fn describe(fault: &Fault, scenario: &Scenario) -> String {
    let percent = |share: f64| format!("{}%", (share * 1e4).round() / 1e2);
    let region = |index: usize| &scenario.network.regions[index];
    match fault.kind {
        FaultKind::Viewers { harm, victims } => {
            let harm = match harm {
                Harm::Throttle { factor } => format!("throttle to {}", percent(factor)),
                other => format!("{other:?}").to_lowercase(),
            };
            let quota = match victims.quota {
                Quota::Share(share) => percent(share),
                Quota::PerMinute(share) => format!("{} a minute", percent(share)),
            };
            let pick = match victims.pick {
                Pick::Random => "",
                Pick::TopUploaders => ", top uploaders",
                Pick::OriginNeighbours => " of the origin's neighbours",
            };
            let group = victims.group.map(|index| format!(", {}", scenario.groups[index].name));
            let place = victims.region.map(|index| format!(", in {}", region(index)));
            format!(
                "{harm}: {quota}{pick}{}{}",
                group.unwrap_or_default(),
                place.unwrap_or_default()
            )
        }
        FaultKind::Partition { region: index } => format!("partition: {}", region(index)),
        FaultKind::OriginCrash { disk } => format!("origin crash: {disk:?} disk").to_lowercase(),
        FaultKind::TrackerCrash { share } => format!("tracker crash: {}", percent(share)),
    }
}
