//! What a running command says on standard error. A thread does the writing, so a terminal on hold
//! or a pipe that nobody reads cannot stall the network.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use swarmcast_node::clock;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::log::{self, Format};

const TERMINAL_INTERVAL: TimeDelta = TimeDelta::secs(1);
const LOG_INTERVAL: TimeDelta = TimeDelta::secs(5);
/// How long an exit waits for the last lines to be written.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

/// A status line, redrawn on a terminal and repeated in a log, with notes above it.
pub struct Status {
    lines: SyncSender<Line>,
    /// Disconnects when the thread ends.
    flushed: Receiver<()>,
    interval: TimeDelta,
    shown: Instant,
    format: Format,
    /// The figures to put in a status that is written as JSON.
    figures: Value,
}

enum Line {
    Note(String),
    Status(String),
    End,
}

impl Status {
    /// Starts one that writes text.
    pub fn start() -> Self {
        Self::start_as(Format::Text)
    }

    /// Starts the thread that writes, and sends it the `tracing` events of the whole program.
    pub fn start_as(format: Format) -> Self {
        let terminal = format == Format::Text && io::stderr().is_terminal();
        let (lines, receiver) = mpsc::sync_channel(1_024);
        let (running, flushed) = mpsc::channel();
        thread::spawn(move || {
            print(receiver, io::stderr(), terminal);
            drop(running);
        });
        let notes = lines.clone();
        log::subscribe(format, move |text| _ = notes.try_send(Line::Note(text)));
        let interval = if terminal { TERMINAL_INTERVAL } else { LOG_INTERVAL };
        Self { lines, flushed, interval, shown: clock::now(), format, figures: Value::Null }
    }

    /// For one of many streams, whose notes go out through the server's own.
    pub fn without_line() -> Self {
        let (lines, flushed) = (mpsc::sync_channel(0).0, mpsc::channel().1);
        Self {
            lines,
            flushed,
            interval: LOG_INTERVAL,
            shown: clock::now(),
            format: log::format(),
            figures: Value::Null,
        }
    }

    /// Says something that stays on the screen.
    pub fn note(&self, text: impl Into<String>) {
        tracing::info!("{}", text.into());
    }

    /// Says that a warning has been `raised`, or has passed.
    pub fn warn(&self, code: &str, text: &str, raised: bool) {
        match (raised, self.format) {
            (true, Format::Text) => tracing::warn!("Warning ({code}): {text}"),
            (true, Format::Json) => tracing::warn!(event = "warning", code, "{text}"),
            (false, _) => tracing::info!(event = "cleared", code, "The warning {code} has passed."),
        }
    }

    /// Sets the figures that go with the next status.
    pub fn attach(&mut self, figures: &impl serde::Serialize) {
        if self.format == Format::Json {
            self.figures = serde_json::json!(figures);
        }
    }

    /// Shows a new status line if one is due. `describe` is told how old the last one is.
    pub fn update(&mut self, describe: impl FnOnce(TimeDelta) -> String) {
        let now = clock::now();
        if now - self.shown >= self.interval {
            let (text, figures) = (describe(now - self.shown), self.figures.take());
            let _ = self.lines.try_send(Line::Status(match self.format {
                Format::Text => text,
                Format::Json => log::line("info", "status", &text, figures),
            }));
            self.shown = now;
        }
    }
}

impl Drop for Status {
    fn drop(&mut self) {
        let _ = self.lines.try_send(Line::End);
        let _ = self.flushed.recv_timeout(FLUSH_PATIENCE);
    }
}

/// A line that cannot be written is dropped, since a disk that is full may have room for the next.
fn print(lines: Receiver<Line>, mut out: impl Write, terminal: bool) {
    let mut is_cut_short = false;
    let erase = if terminal { "\r\x1b[K" } else { "" };
    for line in lines {
        let text = match line {
            Line::End => break,
            // Wrapping is turned off for it, because a wrapped line cannot be redrawn.
            Line::Status(text) if terminal => format!("{erase}\x1b[?7l{text}\x1b[?7h"),
            Line::Status(text) | Line::Note(text) => format!("{erase}{text}\n"),
        };
        let text = if is_cut_short { format!("\n{text}") } else { text };
        is_cut_short = out.write_all(text.as_bytes()).is_err();
    }
    let _ = out.write_all(erase.as_bytes());
}

/// Turns a growing count of bytes into a rate.
#[derive(Default)]
pub struct Meter(u64);

impl Meter {
    /// The rate since the last reading, which was `elapsed` ago.
    pub fn read(&mut self, total_bytes: u64, elapsed: TimeDelta) -> Rate {
        Rate::of(total_bytes - std::mem::replace(&mut self.0, total_bytes), elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Disk(Vec<u8>);

    impl Write for Disk {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            match bytes[0] {
                b'!' => Err(io::ErrorKind::StorageFull.into()),
                _ => self.0.write(&bytes[..1]),
            }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn after_a_failed_write_the_log_goes_on_with_a_line_of_its_own() {
        let ((lines, receiver), mut disk) = (mpsc::channel(), Disk(Vec::new()));
        ["cut!short", "next"].into_iter().for_each(|it| lines.send(Line::Note(it.into())).unwrap());
        drop(lines);
        print(receiver, &mut disk, false);
        assert_eq!(disk.0, b"cut\nnext\n");
    }
}
