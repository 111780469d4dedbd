//! Standard error as one JSON object a line, for log collectors.

use std::time::SystemTime;

use clap::{ArgMatches, ValueEnum};
use serde_json::{Value, json};

#[derive(clap::Args, Clone, Copy)]
#[group(id = "log_args")]
pub struct Args {
    /// How to write to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: Format,
}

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

/// One line, without its end. The members of `details` are added to the usual four.
pub fn line(level: &str, event: &str, message: &str, details: Value) -> String {
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let mut line = json!({ "time": time, "level": level, "event": event, "message": message });
    if let (Value::Object(line), Value::Object(details)) = (&mut line, details) {
        line.extend(details);
    }
    line.to_string()
}
