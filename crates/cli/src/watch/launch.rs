//! `--player`: opens a media player on the stream.

use std::io::ErrorKind;
use std::process::{Child, Command, Stdio};

use anyhow::{Result, bail};
use clap::ValueEnum;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Choice {
    /// The first of the others that is installed
    Any,
    Mpv,
    Vlc,
    Ffplay,
}

const VLC_FLAGS: &str = "--play-and-exit --network-caching=500";

/// Programs in order of preference, with the flags that make each start at once and leave at the end.
const PROGRAMS: [(Choice, &str, &str); 4] = [
    (Choice::Mpv, "mpv", "--force-window=immediate --keep-open=no --network-timeout=0"),
    (Choice::Vlc, "vlc", VLC_FLAGS),
    (Choice::Vlc, "/Applications/VLC.app/Contents/MacOS/VLC", VLC_FLAGS),
    (Choice::Ffplay, "ffplay", "-autoexit -window_title Swarmcast -analyzeduration 1000000"),
];

/// A player of ours, which is closed when this is dropped.
pub struct Launched {
    child: Child,
    program: &'static str,
}

impl Launched {
    pub fn start(choice: Choice, url: &str) -> Result<Self> {
        let wanted = PROGRAMS.iter().filter(|it| choice == Choice::Any || choice == it.0);
        for &(_, program, flags) in wanted {
            let mut command = Command::new(program);
            // A proxy would fetch its own 127.0.0.1, and the terminal belongs to the status line.
            command.args(flags.split(' ')).arg(url).env_remove("http_proxy");
            match command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn() {
                Ok(child) => return Ok(Self { child, program }),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => bail!("cannot run {program}: {error}; choose another with --player"),
            }
        }
        bail!("found no such player; install mpv, VLC or ffplay, or leave out --player")
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// Fails if the player gave up. Being closed or interrupted is no failure.
    pub fn check(&mut self) -> Result<()> {
        if let Ok(Some(status)) = self.child.try_wait()
            && matches!(status.code(), Some(1 | 2))
        {
            bail!("{} failed; run it by hand on the address above to see why", self.program);
        }
        Ok(())
    }
}

impl Drop for Launched {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
