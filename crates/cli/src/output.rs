//! Opening the files that a command is told to write.

use std::fs::File;
use std::io::{self, IsTerminal};
#[cfg(unix)]
use std::os::fd::AsFd;
#[cfg(windows)]
use std::os::windows::io::AsHandle;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use swarmcast_media::Format;

/// A file that discards what is written to it.
pub const NOWHERE: &str = if cfg!(windows) { "NUL" } else { "/dev/null" };

/// Opens an `--output`, which must not be a screen.
pub fn open(path: &Path) -> Result<File> {
    let file = match path.to_str() {
        #[cfg(unix)]
        Some("-") => io::stdout().as_fd().try_clone_to_owned()?.into(),
        #[cfg(windows)]
        Some("-") => io::stdout().as_handle().try_clone_to_owned()?.into(),
        Some(NOWHERE) => File::options().write(true).open(NOWHERE)?,
        _ => create(path, "--output")?,
    };
    ensure!(!file.is_terminal(), "the output is a terminal; add `> FILE.ts`, or use --player");
    Ok(file)
}

/// Creates the file that `flag` names.
pub fn create(path: &Path, flag: &str) -> Result<File> {
    File::create(path)
        .map_err(|error| anyhow!("cannot write {}: {error}; check {flag}", path.display()))
}

/// `--format`: what to make of a stream that the swarm carries as CMAF.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FormatChoice {
    /// MPEG-TS, in which players can follow a change of quality or encoder
    Ts,
    /// The fragmented MP4 that the origin signed. An export closes the jumps in its timestamps
    Mp4,
}

/// With no choice made, a file's name decides.
pub fn format(choice: Option<FormatChoice>, path: &Path) -> Format {
    match choice {
        Some(FormatChoice::Mp4) => Format::Mp4,
        None if path.extension().is_some_and(|it| it == "mp4") => Format::Mp4,
        _ => Format::Ts,
    }
}
