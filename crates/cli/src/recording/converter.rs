//! Has ffmpeg copy saved input into MPEG-TS, as the origin does with codecs that it cannot package.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use swarmcast_media::EnhancedFlv;
use swarmcast_proto::Instant;

const COPY: &str = "-v warning -i pipe:0 -map 0:V:0? -map 0:a? -c copy -f mpegts pipe:1";
/// ffmpeg only warns of a codec that MPEG-TS has no type for, though no player will find that track.
const UNPLAYABLE: &str = "muxed as a private data stream";

/// One ffmpeg, which is stopped when this is dropped.
pub struct Converter {
    enhanced: EnhancedFlv,
    ffmpeg: Child,
    warnings: File,
    reads: Receiver<Vec<u8>>,
}

impl Converter {
    pub fn start() -> io::Result<Self> {
        let mut command = Command::new("ffmpeg");
        command.args(COPY.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
        let warnings = tempfile::tempfile()?;
        command.stderr(warnings.try_clone()?);
        let (mut ffmpeg, (sender, reads)) = (command.spawn()?, mpsc::channel());
        let mut output = ffmpeg.stdout.take().expect("it was piped");
        thread::spawn(move || {
            loop {
                // Reads of one size make the same parts each time that a folder is read.
                let mut bytes = Vec::new();
                let len = (&mut output).take(8 << 10).read_to_end(&mut bytes).unwrap_or(0);
                if len == 0 || sender.send(bytes).is_err() {
                    return;
                }
            }
        });
        Ok(Self { enhanced: EnhancedFlv::default(), ffmpeg, warnings, reads })
    }

    /// Returns what has come out so far. `None` ends the input, and waits for the rest.
    pub fn push(&mut self, bytes: Option<&[u8]>) -> io::Result<Vec<Vec<u8>>> {
        let readable = match bytes {
            Some(bytes) => self.enhanced.push(Instant::ZERO, bytes.into()),
            None => self.enhanced.finish(),
        };
        if let Some((_, bytes)) = readable {
            self.ffmpeg.stdin.as_mut().expect("it has not ended").write_all(&bytes)?;
        }
        match bytes {
            Some(_) => Ok(self.reads.try_iter().collect()),
            None if self.ffmpeg.wait()?.success() && !self.has_lost_a_track()? => {
                Ok(self.reads.iter().collect())
            }
            None => Err(io::Error::other("it failed")),
        }
    }

    fn has_lost_a_track(&mut self) -> io::Result<bool> {
        let mut said = Vec::new();
        self.warnings.rewind().and_then(|()| self.warnings.read_to_end(&mut said))?;
        Ok(String::from_utf8_lossy(&said).contains(UNPLAYABLE))
    }
}

impl Drop for Converter {
    fn drop(&mut self) {
        let _ = self.ffmpeg.kill().and_then(|()| self.ffmpeg.wait());
    }
}
