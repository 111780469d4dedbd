//! ffmpeg as a helper process, which turns other containers into MPEG-TS, and encodes a ladder.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::iter;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, Signal, kill_process_group};
use swarmcast_proto::Instant;

use super::source::{PipeReader, Source};
use super::{IngestError, IngestTimestamper, Rung, ladder};
use crate::clock;

const COPY: &str = "-map 0:V:0? -map 0:a:0? -c copy";
/// Each packet as soon as it is made, and each frame with its length, so that its end is known.
pub const WRITE_TS: &str = "-flush_packets 1 -omit_video_pes_length 0 -f mpegts pipe:1";
/// A live stream with no sound is waited for this long, and not for up to 90 s.
const READ_PIPE: &str = "-analyzeduration 1000000 -i pipe:0";

/// Gives ffmpeg the lines of its input up to an empty one, and runs it until that input closes, as
/// it does however we die. One that waits for an encoder writes nothing, so it would never notice.
const WATCHDOG_SCRIPT: &str = r#"
    while read -r line && [ -n "$line" ]; do text="$text$line
"; done
    printf %s "$text" | ffmpeg "$@" &
    exec >&- 2>&-; read -r _; kill -9 $!; wait"#;

/// Checks that ffmpeg is installed and has `feature`, which is a protocol or an encoder.
pub fn require(feature: &str) -> Result<(), IngestError> {
    for list in ["-protocols", "-encoders"] {
        let listing = Command::new("ffmpeg").args(["-v", "quiet", list]).output();
        let listing =
            listing.map_err(|error| IngestError::NoFfmpeg(format!("which fails ({error})")))?;
        if String::from_utf8_lossy(&listing.stdout).split_whitespace().any(|name| name == feature) {
            return Ok(());
        }
    }
    Err(IngestError::NoFfmpeg(format!("and this one was built without {feature}")))
}

/// Options, between spaces, that encode a ladder, or with none copy the first picture and sound.
pub fn output_options(rungs: &[Rung]) -> String {
    format!("{} {WRITE_TS}", if rungs.is_empty() { COPY.into() } else { ladder::options(rungs) })
}

/// MPEG-TS that ffmpeg makes of a stream.
pub fn convert<S: Source>(input: S, rungs: &[Rung]) -> Result<impl Source + use<S>, IngestError> {
    let options = format!("{READ_PIPE} {}", output_options(rungs));
    let (mut pipe, ffmpeg) = Ffmpeg::spawn(Command::new("ffmpeg"), options.split(' '))
        .map_err(|error| IngestError::NoFfmpeg(format!("which fails ({error})")))?;
    thread::spawn(move || input.map_while(Result::ok).try_for_each(|it| pipe.write_all(&it.1)));
    Ok(ffmpeg.started()?)
}

/// A running ffmpeg's output.
pub struct Ffmpeg {
    child: Child,
    output: ChildStdout,
    spawned: Instant,
    last_error: Option<JoinHandle<Option<String>>>,
}

impl Ffmpeg {
    /// One that finds its own input, or is told it by a `script` of whole lines. It is killed when
    /// the pipe returned closes.
    pub fn source<'a>(
        arguments: impl IntoIterator<Item = &'a str>,
        script: &str,
    ) -> io::Result<(ChildStdin, Self)> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", WATCHDOG_SCRIPT, "swarmcast-input"]);
        let (mut watchdog, ffmpeg) = Self::spawn(shell, arguments)?;
        writeln!(watchdog, "{script}")?;
        Ok((watchdog, ffmpeg))
    }

    fn spawn<'a>(
        mut command: Command,
        arguments: impl IntoIterator<Item = &'a str>,
    ) -> io::Result<(ChildStdin, Self)> {
        command.args(["-nostdin", "-loglevel", "error"]).args(arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let spawned = clock::now();
        // Ctrl-C is for the origin alone, which would otherwise see its input end.
        let mut child = command.process_group(0).spawn()?;
        let output = child.stdout.take().expect("it was piped");
        let lines = BufReader::new(child.stderr.take().expect("it was piped")).split(b'\n');
        let last_error = thread::spawn(move || {
            lines.map_while(Result::ok).last().map(|line| String::from_utf8_lossy(&line).into())
        });
        let input = child.stdin.take().expect("it was piped");
        Ok((input, Self { child, output, spawned, last_error: Some(last_error) }))
    }

    fn output(self) -> PipeReader<Self> {
        PipeReader { timestamper: IngestTimestamper::since(self.spawned), input: self }
    }

    /// Waits for the first output. If there is none, the error holds ffmpeg's reason.
    pub fn started(self) -> io::Result<impl Source + use<>> {
        let mut output = self.output();
        if let Some(Ok(first)) = output.next() {
            return Ok(iter::once(Ok(first)).chain(output));
        }
        let reason = output.input.last_error.take().and_then(|words| words.join().ok()?);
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
        // The whole group, since the child may be the shell that runs it.
        let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        let _ = self.child.wait();
    }
}
