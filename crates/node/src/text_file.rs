//! Small files that people copy between machines, or paste into an editor: keys, certificates, tokens and links.

use std::path::Path;
use std::{fs, io};

/// The text in a file, without byte-order marks, blank lines, or spaces around any line.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    decode(&fs::read(path)?)
}

/// The same for its `bytes`.
pub fn decode(bytes: &[u8]) -> io::Result<String> {
    if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
        let why = "it is in UTF-16, and must be saved as UTF-8";
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    // Only a comment can rightly have anything but ASCII, and whoever parses the rest will object.
    let text = String::from_utf8_lossy(bytes).replace('\u{feff}', "");
    let lines = text.split(['\r', '\n']).map(str::trim);
    Ok(Vec::from_iter(lines.filter(|it| !it.is_empty())).join("\n"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_file_reads_as_a_clean_one_or_says_why_not() {
        assert_eq!(
            super::decode("\u{feff}a \r\n\r\n\u{feff}\tb\rc".as_bytes()).unwrap(),
            "a\nb\nc"
        );
        assert!(super::decode(b"\xff\xfea\0").unwrap_err().to_string().contains("UTF-16"));
    }
}
