//! ffmpeg as a helper process, which unwraps and repacks streams and never re-encodes them.

use std::io::{self, BufRead, BufReader, Read};
use std::iter;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::thread::{self, JoinHandle};

use swarmcast_proto::Instant;

use super::pieces::{Pieces, Tap};
use super::{Arrivals, IngestError};
use crate::clock;

/// Writes the first picture and sound as MPEG-TS, each packet as soon as it is made.
pub const REPACK: &str = "-map 0:V:0? -map 0:a:0? -c copy -flush_packets 1 -f mpegts pipe:1";

/// Runs ffmpeg until its own input closes, as it does however we die. An orphan that waited for an
/// encoder would keep the port from the next origin.
const LEASH: &str = r#"ffmpeg "$@" </dev/null & exec >&- 2>&-; read -r _; kill -9 $!; wait"#;

/// Checks that ffmpeg is installed and can read `protocol`.
pub fn require(protocol: &str) -> Result<(), IngestError> {
    let listing = Command::new("ffmpeg").args(["-v", "quiet", "-protocols"]).output();
    let listing =
        listing.map_err(|error| IngestError::NoFfmpeg(format!("which fails ({error})")))?;
    if String::from_utf8_lossy(&listing.stdout).split_whitespace().any(|name| name == protocol) {
        return Ok(());
    }
    Err(IngestError::NoFfmpeg(format!("and this one was built without {protocol}")))
}

/// A running ffmpeg's output.
pub struct Ffmpeg {
    child: Child,
    output: ChildStdout,
    spawned: Instant,
    last_words: Option<JoinHandle<Option<String>>>,
}

impl Ffmpeg {
    /// One that reads what is written to the pipe returned, and ends when that closes.
    pub fn filter<'a>(
        arguments: impl IntoIterator<Item = &'a str>,
    ) -> io::Result<(ChildStdin, Self)> {
        let mut ffmpeg = Self::spawn(Command::new("ffmpeg"), arguments, |_| {})?;
        Ok((ffmpeg.child.stdin.take().expect("it was piped"), ffmpeg))
    }

    /// One that finds its own input. `hear` is told each of its complaints.
    pub fn source<'a>(
        arguments: impl IntoIterator<Item = &'a str>,
        hear: impl Fn(&str) + Send + 'static,
    ) -> io::Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", LEASH, "swarmcast-input"]);
        Self::spawn(shell, arguments, hear)
    }

    fn spawn<'a>(
        mut command: Command,
        arguments: impl IntoIterator<Item = &'a str>,
        hear: impl Fn(&str) + Send + 'static,
    ) -> io::Result<Self> {
        command.args(["-nostdin", "-loglevel", "error"]).args(arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let spawned = clock::now();
        // Ctrl-C is for the origin alone, which would otherwise see its input end.
        let mut child = command.process_group(0).spawn()?;
        let output = child.stdout.take().expect("it was piped");
        let lines = BufReader::new(child.stderr.take().expect("it was piped")).split(b'\n');
        let last_words = thread::spawn(move || {
            let lines = lines.map_while(Result::ok);
            lines.map(|line| String::from_utf8_lossy(&line).into()).fold(None, |_, line: String| {
                hear(&line);
                Some(line)
            })
        });
        Ok(Self { child, output, spawned, last_words: Some(last_words) })
    }

    /// What it writes.
    pub fn output(self) -> Tap<Self> {
        Tap { arrivals: Arrivals::since(self.spawned), input: self }
    }

    /// Waits for the first output. If there is none, the error holds ffmpeg's reason.
    pub fn started(self) -> io::Result<impl Pieces + use<>> {
        let mut output = self.output();
        if let Some(Ok(first)) = output.next() {
            return Ok(iter::once(Ok(first)).chain(output));
        }
        let reason = output.input.last_words.take().and_then(|words| words.join().ok()?);
        Err(io::Error::other(format!("ffmpeg says: {}", reason.as_deref().unwrap_or("nothing"))))
    }
}

impl Read for Ffmpeg {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.output.read(buffer)
    }
}

impl AsFd for Ffmpeg {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.output.as_fd()
    }
}

impl Drop for Ffmpeg {
    fn drop(&mut self) {
        // Waiting lets go of the leash, if there is one.
        if self.child.stdin.is_none() {
            let _ = self.child.kill();
        }
        let _ = self.child.wait();
    }
}
