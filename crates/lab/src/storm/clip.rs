//! The video that a storm's origins broadcast.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use swarmcast_proto::TimeDelta;

use crate::process::{self, Process};

/// What the origin is told. With MPEG-TS's headers the clip comes to about this.
pub const BITRATE: &str = "2Mbit";
/// At that rate an origin closes a generation about this often.
const GENERATION_MS: i64 = 150;

/// Noise makes the encoder use its whole rate, and a small picture is cheap for browsers to decode.
const ENCODING: &str = "-f lavfi -i testsrc2=s=640x360:r=30,noise=alls=20:allf=t -t 10 -c:v libx264 \
    -preset ultrafast -tune zerolatency -g 60 -b:v 1900k -maxrate 1900k -bufsize 500k";

fn ffmpeg() -> Command {
    let mut command = Command::new("ffmpeg");
    command.args(["-v", "error"]).stdin(Stdio::null());
    command
}

pub fn encode(path: &Path) -> Result<()> {
    process::run(ffmpeg().args(ENCODING.split(' ')).arg(path))
}

/// Plays the clip over and over, in real time, to its standard output.
pub fn play(path: &Path) -> Result<Process> {
    let mut command = ffmpeg();
    command.args(["-re", "-stream_loop", "-1", "-i"]).arg(path);
    command.args("-c copy -flush_packets 1 -f mpegts -".split(' '));
    // It complains when its origin is killed.
    Process::start(command.stdout(Stdio::piped()).stderr(Stdio::null()))
}

/// About how many generations the origin makes of the clip in this `time`.
pub fn generations_in(time: TimeDelta) -> u64 {
    (time.as_millis() / GENERATION_MS).max(0) as u64
}
