//! Turns `tracing` events into lines: text for people, or one JSON object each for log collectors.

use std::cell::OnceCell;
use std::fmt::{Debug, Write};
use std::sync::OnceLock;
use std::time::SystemTime;

use clap::{ArgMatches, ValueEnum};
use serde_json::{Map, Value, json};
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// Holds a level such as `debug`, or a list such as `info,swarmcast_proto=trace`.
const FILTER_VARIABLE: &str = "SWARMCAST_LOG";

static FORMAT: OnceLock<Format> = OnceLock::new();

thread_local! {
    static STREAM: OnceCell<String> = const { OnceCell::new() };
}

// A doc comment here would become part of `--help`.
#[allow(missing_docs)]
#[derive(clap::Args, Clone, Copy)]
#[group(id = "log_args")]
pub struct Args {
    /// How to write to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: Format,
}

/// How lines are written.
#[derive(Clone, Copy, Default, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// For people
    #[default]
    Text,
    /// One object a line, with the figures in each status
    Json,
}

impl Format {
    /// The format that a command was given, if it takes one.
    pub fn chosen(matches: &ArgMatches) -> Self {
        let chosen = matches.subcommand().and_then(|(_, it)| it.try_get_one("log_format").ok()?);
        chosen.copied().unwrap_or_default()
    }
}

/// The format that events are being written in.
pub fn format() -> Format {
    FORMAT.get().copied().unwrap_or_default()
}

/// All that this thread logs is about the stream with this `name`.
pub fn set_stream(name: String) {
    STREAM.with(|stream| _ = stream.set(name));
}

/// From now on, `write` is given a line for each event that the filter passes. It must not block.
pub fn subscribe(format: Format, write: impl Fn(String) + Send + Sync + 'static) {
    let _ = FORMAT.set(format);
    let chosen = std::env::var(FILTER_VARIABLE).ok().filter(|text| !text.is_empty());
    let chosen = chosen.map(|text| text.parse::<Targets>());
    let usual = || Targets::new().with_target("swarmcast", Level::INFO);
    let is_malformed = matches!(chosen, Some(Err(_)));
    let filter = chosen.and_then(Result::ok).unwrap_or_else(usual);
    let subscriber = tracing_subscriber::registry().with(Lines { format, write }).with(filter);
    let _ = tracing::subscriber::set_global_default(subscriber);
    if is_malformed {
        tracing::warn!("Ignoring {FILTER_VARIABLE}, which should hold a level such as debug.");
    }
}

/// One JSON line, without its end. The members of `details` are added to the usual four.
pub fn line(level: &str, event: &str, message: &str, details: Value) -> String {
    let mut line = json!({ "time": time(), "level": level, "event": event, "message": message });
    if let (Value::Object(line), Value::Object(details)) = (&mut line, details) {
        line.extend(details);
    }
    line.to_string()
}

fn time() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

struct Lines<W> {
    format: Format,
    write: W,
}

impl<S: Subscriber, W: Fn(String) + 'static> Layer<S> for Lines<W> {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut fields, level) = (Fields::default(), *event.metadata().level());
        event.record(&mut fields);
        let Fields { mut message, mut others } = fields;
        if let Ok(Some(stream)) = STREAM.try_with(|it| it.get().cloned()) {
            match self.format {
                Format::Json => _ = others.insert("stream".into(), stream.into()),
                Format::Text => message = format!("{stream}: {message}"),
            }
        }
        (self.write)(match self.format {
            Format::Json => line(&level.as_str().to_lowercase(), "note", &message, others.into()),
            // Such a message is a whole sentence, for whoever is watching.
            Format::Text if level <= Level::INFO => message,
            Format::Text => {
                let mut text = format!("{} {level} {message}", time());
                others.remove("event");
                others.iter().for_each(|(name, value)| _ = write!(text, " {name}={value}"));
                text
            }
        });
    }
}

#[derive(Default)]
struct Fields {
    message: String,
    others: Map<String, Value>,
}

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        match field.name() {
            "message" => self.message = value.into(),
            name => _ = self.others.insert(name.into(), value.into()),
        }
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.others.insert(field.name().into(), value.into());
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
