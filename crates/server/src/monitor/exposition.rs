//! A reading in the text format that Prometheus scrapes.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::{Figure, Reading};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A figure that is not known is left out, as Prometheus expects.
pub fn write(reading: &Reading) -> String {
    let mut registry = Registry::with_prefix("swarmcast");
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
