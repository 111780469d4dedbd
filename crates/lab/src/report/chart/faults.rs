//! The fault plan as a chart.

use plotters::prelude::*;

use super::{Drawn, FAULT_COLOUR, FONT, frame, picture, seconds};
use crate::scenario::{Fault, FaultKind, Nodes, Pick, Quota, Scenario, ViewerFault};

/// A bar for each fault's window, paler while its victims may still be away.
pub fn draw(scenario: &Scenario) -> Drawn<String> {
    let (rows, end) = (scenario.faults.len() as f64, scenario.duration.as_secs_f64());
    picture("Faults", 60 + 28 * rows as u32, |canvas| {
        let mut chart = frame(canvas).build_cartesian_2d(0.0..end, -rows..0.0)?;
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
        Ok(())
    })
}

fn describe(fault: &Fault, scenario: &Scenario) -> String {
    let percent = |share: f64| format!("{}%", (share * 1e4).round() / 1e2);
    let region = |index: usize| &scenario.network.regions[index];
    match fault.kind {
        FaultKind::Viewers { effect, victims } => {
            let effect = match effect {
                ViewerFault::Throttle { factor } => format!("throttle to {}", percent(factor)),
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
                "{effect}: {quota}{pick}{}{}",
                group.unwrap_or_default(),
                place.unwrap_or_default()
            )
        }
        FaultKind::Stall { nodes, stolen } => {
            let nodes = match nodes {
                Nodes::Viewers(_) => "viewers".to_owned(),
                Nodes::Servers(servers) => format!("{servers:?}").to_lowercase(),
            };
            format!("stalls: {} of the time, {nodes}", percent(stolen))
        }
        FaultKind::OriginThrottle { factor } => format!("origin throttle to {}", percent(factor)),
        FaultKind::Partition { region: index } => format!("partition: {}", region(index)),
        FaultKind::OriginCrash { disk } => format!("origin crash: {disk:?} disk").to_lowercase(),
        FaultKind::OriginLost => "origin lost".to_owned(),
        FaultKind::OriginPause => "origin pause".to_owned(),
        FaultKind::Hiccup { region: None } => "hiccup".to_owned(),
        FaultKind::Hiccup { region: Some(index) } => format!("hiccup: {}", region(index)),
        FaultKind::EdgeOutage => "edge outage".to_owned(),
        FaultKind::TrackerCrash { share } => format!("tracker crash: {}", percent(share)),
    }
}
