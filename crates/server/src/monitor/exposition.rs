//! A reading in the text format that Prometheus scrapes.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::{Figure, Reading};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Each of many streams has an origin's metrics, with a `stream` label. The server's own figures
/// then have other names, so that no sum counts a viewer twice.
pub fn write(reading: &Reading) -> String {
    let Some(streams) = &reading.streams else { return write_one(reading, "swarmcast") };
    let mut families = Families::default();
    let own = write_one(reading, "swarmcast_server");
    families.add(&own.replace("swarmcast_server_warning", "swarmcast_warning"), None);
    for stream in streams {
        let state = format!(
            "# HELP swarmcast_stream_state 1 for the state that each stream is in.\n\
             # TYPE swarmcast_stream_state gauge\nswarmcast_stream_state{{state=\"{}\"}} 1\n",
            stream.state
        );
        let figures = stream.reading.as_ref().map(|it| write_one(it, "swarmcast"));
        families.add(&(state + &figures.unwrap_or_default()), Some(&stream.name));
    }
    families.0.into_values().flat_map(|(head, samples)| [head, samples]).collect::<String>()
        + EOF
        + "\n"
}

const EOF: &str = "# EOF";

/// Each metric's description and its samples, which the format wants together.
#[derive(Default)]
struct Families(BTreeMap<String, (String, String)>);

impl Families {
    fn add(&mut self, exposition: &str, stream: Option<&str>) {
        for family in exposition.split("# HELP ").skip(1) {
            let mut lines = family.lines().filter(|&line| line != EOF);
            let (Some(help), Some(kind)) = (lines.next(), lines.next()) else { continue };
            let (head, samples) = self.0.entry(kind.into()).or_default();
            *head = format!("# HELP {help}\n{kind}\n");
            for line in lines {
                let (name, rest) = line.split_at(line.find(['{', ' ']).unwrap_or(0));
                let _ = match (stream, rest.strip_prefix('{')) {
                    (None, _) => writeln!(samples, "{line}"),
                    (Some(stream), Some(rest)) => {
                        writeln!(samples, "{name}{{stream=\"{stream}\",{rest}")
                    }
                    (Some(stream), None) => {
                        writeln!(samples, "{name}{{stream=\"{stream}\"}}{rest}")
                    }
                };
            }
        }
    }
}

/// A figure that is not known is left out, as Prometheus expects.
fn write_one(reading: &Reading, prefix: &str) -> String {
    let mut registry = Registry::with_prefix(prefix);
    let ready = ConstGauge::new(i64::from(reading.ready));
    registry.register("ready", "1 while it is doing its job", ready);
    for &Figure { name, help, value } in &reading.figures {
        match (name.strip_suffix("_total"), value) {
            (Some(name), Some(value)) => registry.register(name, help, ConstCounter::new(value)),
            (None, Some(value)) => registry.register(name, help, ConstGauge::new(value)),
            (_, None) => {}
        }
    }
    for (nth, Figure { name, help, .. }) in reading.renditions.iter().take(1).flatten().enumerate()
    {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (id, figures) in reading.renditions.iter().enumerate() {
            let Some(value) = figures.get(nth).and_then(|it| it.value) else { continue };
            family.get_or_create(&[("rendition", id.to_string())]).set(value);
        }
        registry.register(format!("rendition_{name}"), *help, family);
    }
    reading.screens.iter().for_each(|it| it.totals.clone().register(&mut registry));
    let warnings = Family::<_, Gauge<f64, AtomicU64>>::default();
    for warning in &reading.warnings {
        warnings.get_or_create(&[("code", warning.code)]).set(1.0);
    }
    registry.register("warning", "1 for each warning in force", warnings);
    let drops = Family::<_, Counter>::default();
    for (what, reason, count) in reading.drops.iter() {
        drops.get_or_create(&[("what", what), ("reason", reason)]).inc_by(count);
    }
    registry.register("dropped", "Packets, peers and viewers' requests dropped, by reason", drops);
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
