//! Has ffmpeg copy saved input into MPEG-TS, as the origin does with codecs that it cannot package.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};

use swarmcast_media::EnhancedFlv;
use swarmcast_proto::Instant;

/// It looks for tracks throughout the first group of pictures, and gives each frame a packet, to be counted.
const COPY: &str = "-v warning -probesize 40M -i pipe:0 -map 0:V:0? -map 0:a? -c copy \
    -pes_payload_size 0 -f mpegts pipe:1";
/// ffmpeg only warns of a codec that MPEG-TS has no type for, though no player will find that track.
const UNPLAYABLE: &str = "muxed as a private data stream";

/// One ffmpeg, which is stopped when this is dropped.
pub struct Converter {
    enhanced: EnhancedFlv,
    ffmpeg: Child,
    /// Reads its warnings to their end.
    has_lost_a_track: Option<JoinHandle<bool>>,
    reads: Receiver<Vec<u8>>,
}

impl Converter {
    pub fn start() -> io::Result<Self> {
        let mut command = Command::new("ffmpeg");
        command.args(COPY.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(Stdio::piped());
        let (mut ffmpeg, (sender, reads)) = (command.spawn()?, mpsc::channel());
        let warnings = BufReader::new(ffmpeg.stderr.take().expect("it was piped")).split(b'\n');
        let has_lost_a_track = Some(thread::spawn(move || {
            let lines = warnings.map_while(Result::ok);
            lines.filter(|it| String::from_utf8_lossy(it).contains(UNPLAYABLE)).count() > 0
        }));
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
        Ok(Self { enhanced: EnhancedFlv::default(), ffmpeg, has_lost_a_track, reads })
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
            None if self.ffmpeg.wait()?.success() && !self.has_lost_a_track() => {
                Ok(self.reads.iter().collect())
            }
            None => Err(io::Error::other("it failed")),
        }
    }

    fn has_lost_a_track(&mut self) -> bool {
        self.has_lost_a_track.take().is_some_and(|it| it.join().expect("it does not panic"))
    }
}

impl Drop for Converter {
    fn drop(&mut self) {
        let _ = self.ffmpeg.kill().and_then(|()| self.ffmpeg.wait());
    }
}
