//! A run's charts, each a self-contained SVG image with the faults marked.

mod faults;
mod lines;

use std::error::Error;

use plotters::prelude::*;
use swarmcast_proto::Instant;

use self::lines::Line;
use super::{Second, Series};
use crate::scenario::Scenario;

const WIDTH: u32 = 900;
const FONT: (&str, u32) = ("sans-serif", 15);
const FAULT_COLOUR: RGBColor = RGBColor(213, 94, 0);

type Drawn<T> = Result<T, Box<dyn Error>>;
type Canvas<'a> = DrawingArea<SVGBackend<'a>, plotters::coord::Shift>;

/// One picture of a run.
#[derive(Clone, Debug)]
pub struct Chart {
    /// A word for it, fit for a file name.
    pub name: &'static str,
    /// The image.
    pub svg: String,
}

/// The fault plan, audience, queue, served, delay, origin egress, unused capacity and waste, on one time axis.
pub fn charts(scenario: &Scenario, series: &Series) -> Drawn<Vec<Chart>> {
    let cap_mbps = scenario.origin.cap.as_kbps() as f64 / 1e3;
    let audience: &[Line] = &[
        ("connected", &|second| Some(second.connected as f64)),
        ("playing", &|second| Some(second.playing as f64)),
    ];
    let queue: &[Line] = &[("waiting or refused", &|second| Some(second.queued as f64))];
    let served: &[Line] = &[
        ("wanted frames watchable", &|second| Some(second.served? * 100.0)),
        ("owed generations played", &|second| Some(second.on_time? * 100.0)),
    ];
    let delay: &[Line] = &[
        ("played p50", &|second| second.delay_p50_s),
        ("played p99", &|second| second.delay_p99_s),
        ("verified p50", &|second| second.ready_p50_s),
        ("verified p99", &|second| second.ready_p99_s),
    ];
    let egress: &[Line] =
        &[("sent", &|second| Some(second.origin_kbps / 1e3)), ("cap", &|_| Some(cap_mbps))];
    let while_short =
        |second: &Second, kbps: Option<f64>| Some(kbps.filter(|_| second.unserved > 0.0)? / 1e3);
    let idle: &[Line] = &[
        ("cap", &|second| while_short(second, Some(second.unused_cap_kbps))),
        ("edge budget", &|second| while_short(second, second.unused_budget_kbps)),
        ("relays", &|second| while_short(second, second.unused_relay_kbps)),
    ];
    let upload: &[Line] =
        &[("viewers' upload", &|second| while_short(second, second.unused_upload_kbps))];
    let waste: &[Line] = &[("wasted", &|second| Some(second.wasted? * 100.0))];

    let mut charts = Vec::new();
    if !scenario.faults.is_empty() {
        charts.push(Chart { name: "faults", svg: faults::draw(scenario)? });
    }
    for (name, title, lines) in [
        ("audience", "Audience (viewers)", audience),
        ("queue", "Queue (viewers)", queue),
        ("served", "Served (%)", served),
        ("delay", "Delay behind the origin (s)", delay),
        ("egress", "Origin egress (Mbit/s)", egress),
        ("idle", "Idle while unserved (Mbit/s)", idle),
        ("idle-upload", "Idle while unserved (Mbit/s)", upload),
        ("waste", "Waste (% of payload)", waste),
    ] {
        charts.push(Chart { name, svg: lines::draw(title, lines, scenario, series)? });
    }
    Ok(charts)
}

/// A titled image, on which `paint` draws the rest.
fn picture(title: &str, height: u32, paint: impl FnOnce(&Canvas) -> Drawn<()>) -> Drawn<String> {
    let mut svg = String::new();
    let canvas = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
    canvas.fill(&WHITE)?;
    canvas.draw(&Text::new(
        title,
        (70, 8),
        FONT.into_font().resize(18.0).style(FontStyle::Bold),
    ))?;
    paint(&canvas)?;
    canvas.present()?;
    drop(canvas);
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
