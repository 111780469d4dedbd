//! The `swarmcast` command. On Windows it has no servers.
//!
//! It is a library only so that the fuzz targets can call it.

mod check;
mod config;
mod manual;
mod send;
mod stream;
mod watch;

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser};
use clap_complete::Shell;
#[cfg(unix)]
use swarmcast_control::commands::{
    Settings, origin, relay, report, serve, ticket, tracker, tracker_key,
};
use swarmcast_node::text_file;
#[cfg(unix)]
use swarmcast_store::recording;
use swarmcast_terminal::{address, api, link_file, log, output, quantity, signals, status};

/// Live video that viewers forward to each other.
#[derive(Parser)]
#[command(name = "swarmcast", version)]
enum Command {
    /// Broadcast one live stream
    #[command(after_help = origin::EXAMPLE)]
    #[cfg(unix)]
    Origin(Box<origin::Args>),
    /// Broadcast many streams on one port, each made and ended by an HTTP API
    #[command(after_help = serve::EXAMPLE, alias = "server")]
    #[cfg(unix)]
    Serve(Box<serve::Args>),
    /// Add, list, end and remove the streams of `swarmcast serve`
    #[command(after_help = stream::EXAMPLE)]
    Stream(stream::Args),
    /// Take one stream from OBS or a pipe, and feed it to one origin or two
    #[command(after_help = send::EXAMPLE)]
    Send(send::Args),
    /// Watch a broadcast, and help to carry it
    #[command(after_help = watch::EXAMPLE)]
    Watch(watch::Args),
    /// Find out why a broadcast cannot be watched, or whether it is ready
    #[command(after_help = check::EXAMPLE)]
    Check(check::Args),
    /// Admit a broadcast's viewers and introduce them to each other, to spare its origin the work
    #[cfg(unix)]
    Tracker(tracker::Args),
    /// Print a key that lets trackers join a broadcast, or withdraw one
    #[command(after_help = tracker_key::EXAMPLE)]
    #[cfg(unix)]
    TrackerKey(tracker_key::Args),
    /// Lend a broadcast the upload of a rented machine
    #[command(after_help = relay::EXAMPLE)]
    #[cfg(unix)]
    Relay(relay::Args),
    /// Print a link with a signed ticket: for a viewer of a paid stream, or for relays
    #[command(after_help = ticket::EXAMPLE)]
    #[cfg(unix)]
    Ticket(ticket::Args),
    /// Check every checksum, signature and number in an origin's recording
    #[cfg(unix)]
    Verify(recording::VerifyArgs),
    /// Write out an origin's recording, as MP4 or MPEG-TS
    #[cfg(unix)]
    Export(recording::ExportArgs),
    /// Print a match's bill: viewer-hours, bytes by source, offload and cost
    #[command(after_help = report::EXAMPLE)]
    #[cfg(unix)]
    Report(report::Args),
    /// Print a config file that has every option, with its default and a comment
    Config,
    /// Print the manual page, in roff
    Manual,
    /// Print a script that lets a shell complete commands and options
    Completions {
        /// The shell to write it for
        shell: Shell,
    },
}

fn program() -> clap::Command {
    Command::command().arg(config::flag())
}

/// Runs a command line, whose first word is the program's name.
pub fn run(arguments: Vec<OsString>) -> ExitCode {
    let arguments = match config::expand(&program(), arguments) {
        Ok(arguments) => arguments,
        Err(error) => return fail(&format!("{error:#}"), 2),
    };
    let matches = program().try_get_matches_from(&arguments);
    let format = matches.as_ref().map(log::Format::chosen).unwrap_or_default();
    let command = match matches.and_then(|matches| Command::from_arg_matches(&matches)) {
        Ok(command) => command,
        Err(error) => return bad_usage(&error),
    };
    let outcome = match command {
        #[cfg(unix)]
        Command::Origin(args) => origin::run(&args, arguments, reread),
        #[cfg(unix)]
        Command::Serve(args) => serve::run(args.into(), arguments, reread),
        Command::Stream(args) => stream::run(&args),
        Command::Send(args) => send::run(&args),
        Command::Watch(args) => watch::run(&args),
        Command::Check(args) => check::run(&args),
        #[cfg(unix)]
        Command::Tracker(args) => tracker::run(&args),
        #[cfg(unix)]
        Command::TrackerKey(args) => tracker_key::run(&args),
        #[cfg(unix)]
        Command::Relay(args) => relay::run(&args),
        #[cfg(unix)]
        Command::Ticket(args) => ticket::run(&args),
        #[cfg(unix)]
        Command::Verify(args) => recording::verify(&args),
        #[cfg(unix)]
        Command::Export(args) => recording::export(&args),
        #[cfg(unix)]
        Command::Report(args) => report::run(&args),
        Command::Config => print(config::COMMENTED.as_bytes()),
        Command::Manual => manual::render(program()).map_err(Into::into).and_then(|it| print(&it)),
        Command::Completions { shell } => print(&completions(shell)),
    };
    match outcome.map_err(|error| format!("{error:#}")) {
        Ok(()) => ExitCode::SUCCESS,
        Err(message) if format == log::Format::Json => {
            let line = log::line("error", "exit", &message, serde_json::Value::Null);
            let _ = writeln!(io::stderr(), "{line}");
            ExitCode::FAILURE
        }
        Err(message) => fail(&message, 1),
    }
}

/// A running server's settings, as its command line and config file have them now.
#[cfg(unix)]
fn reread() -> anyhow::Result<Settings> {
    let arguments = config::expand(&program(), std::env::args_os().collect())?;
    let matches = program().try_get_matches_from(&arguments);
    match matches.and_then(|it| Command::from_arg_matches(&it)) {
        Ok(Command::Origin(args)) => args.settings(arguments),
        Ok(Command::Serve(args)) => args.settings(arguments),
        Ok(_) => unreachable!("a config file cannot change the command"),
        Err(error) => Err(anyhow::anyhow!(usage_error(&error))),
    }
}

fn completions(shell: Shell) -> Vec<u8> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut program(), "swarmcast", &mut script);
    script
}

fn print(text: &[u8]) -> anyhow::Result<()> {
    Ok(io::stdout().write_all(text)?)
}

fn bad_usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    fail(&format!("{}; see --help", usage_error(error)), 2)
}

/// Folds clap's paragraphs into the one line that every other error is.
fn usage_error(error: &clap::Error) -> String {
    let text = error.to_string();
    let paragraphs = text.trim_start_matches("error: ").split("\n\n");
    let said: Vec<_> = paragraphs
        .take_while(|text| !text.starts_with("Usage:") && !text.starts_with("For more"))
        .map(|text| text.split_whitespace().collect::<Vec<_>>().join(" "))
        .collect();
    said.join("; ")
}

fn fail(message: &str, code: u8) -> ExitCode {
    let _ = writeln!(io::stderr(), "error: {message}");
    ExitCode::from(code)
}
