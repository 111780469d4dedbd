//! Small files that people copy between machines, or paste into an editor: keys, tokens and links.

use std::path::Path;
use std::{fs, io};

/// The text in a file, without a byte-order mark, blank lines, or spaces around any line.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    let text = fs::read_to_string(path)?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    Ok(Vec::from_iter(lines.filter(|it| !it.is_empty())).join("\n"))
}
