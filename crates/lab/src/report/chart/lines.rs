//! Figures second by second, as lines over the moments at which faults begin and end.

use plotters::prelude::*;

use super::{Canvas, Drawn, FAULT_COLOUR, FONT, frame, picture, seconds};
use crate::report::{Second, Series};
use crate::scenario::Scenario;

/// Told apart with any common kind of colour blindness.
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];

/// A label, and the figure that goes with it.
pub type Line<'a> = (&'a str, &'a dyn Fn(&Second) -> Option<f64>);

pub fn draw(title: &str, lines: &[Line], scenario: &Scenario, series: &Series) -> Drawn<String> {
    let (floor, top) = axis(lines, series);
    picture(title, 230, |canvas| {
        let mut chart =
            frame(canvas).build_cartesian_2d(0.0..scenario.duration.as_secs_f64(), floor..top)?;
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

        for (&(_, value), colour) in lines.iter().zip(COLOURS) {
            let point = |second: &Second| Some((second.time_s as f64, value(second)?));
            let points: Vec<_> = series.0.iter().map(point).collect();
            chart.draw_series(points.split(Option::is_none).map(|unbroken| {
                let mut path: Vec<_> = unbroken.iter().flatten().copied().collect();
                if let [(time, value)] = path[..] {
                    // A line needs two points, and a second on its own would not show.
                    path.push((time + 1.0, value));
                }
                PathElement::new(path, colour.stroke_width(2))
            }))?;
        }
        legend(lines, canvas)
    })
}

/// The least and the greatest value that the chart has room for.
fn axis(lines: &[Line], series: &Series) -> (f64, f64) {
    let values = || lines.iter().flat_map(|(_, value)| series.0.iter().filter_map(value));
    let (least, most) = (values().fold(f64::MAX, f64::min), values().fold(0.0, f64::max));
    let most = if most > 0.0 { most } else { 1.0 };
    // A share that stays near 100% shows nothing on an axis from 0.
    let floor = if least > 0.8 * most && least < most { least - (most - least) * 0.2 } else { 0.0 };
    (floor, most + (most - floor) * 0.05)
}

fn legend(lines: &[Line], canvas: &Canvas) -> Drawn<()> {
    let mut x = 340;
    for (&(label, _), colour) in lines.iter().zip(COLOURS) {
        canvas.draw(&PathElement::new([(x, 15), (x + 16, 15)], colour.stroke_width(3)))?;
        canvas.draw(&Text::new(label, (x + 21, 10), FONT))?;
        x += 45 + 7 * label.len() as i32;
    }
    Ok(())
}
