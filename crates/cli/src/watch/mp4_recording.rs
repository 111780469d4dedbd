//! `watch --output FILE.mp4`, which is written as an export is. See journal 1880.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use swarmcast_media::{Exported, Exporter, Format, ts};
use swarmcast_node::player::Sink;
use swarmcast_proto::Instant;

use crate::output;

/// Takes signed chunks, and puts them on one timeline that begins at zero.
pub struct Mp4Recording {
    asked: PathBuf,
    file: File,
    /// How many have been begun.
    files: usize,
    exporter: Exporter,
}

impl Mp4Recording {
    /// The `file` is the one that was `asked` for.
    pub fn new(asked: &Path, file: File) -> Self {
        Self { asked: asked.into(), file, files: 0, exporter: Exporter::new(Format::Mp4) }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.exporter.finish().iter().try_for_each(|it| self.write(it))
    }

    fn write(&mut self, exported: &Exported) -> io::Result<()> {
        self.files += usize::from(exported.begins_file.is_some());
        if let Some(container) = exported.begins_file.filter(|_| self.files > 1) {
            let path = output::numbered(&self.asked, self.files, container);
            self.file = output::create(&path, "--output").map_err(io::Error::other)?;
            let why = "The quality or the encoder's settings changed";
            let _ =
                writeln!(io::stderr(), "{why}, so the recording goes on in {}.", path.display());
        }
        self.file.write_all(&exported.bytes)
    }
}

impl Sink for Mp4Recording {
    fn offer(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<bool> {
        if !self.file.offer(&[], deadline)? {
            return Ok(false);
        }
        let tells_container = bytes.starts_with(&[ts::SYNC]) || bytes.get(4..8) == Some(b"ftyp");
        let exported = self.exporter.push_bytes(bytes, tells_container);
        exported.iter().try_for_each(|it| self.write(it)).map(|()| true)
    }
}
