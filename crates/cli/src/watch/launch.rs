//! `--player`: opens a media player on the stream, and keeps it near the live edge.

use std::fs::File;
use std::io::{ErrorKind, Write};
#[cfg(unix)]
use std::os::fd::OwnedFd;
#[cfg(windows)]
use std::os::windows::io::OwnedHandle as OwnedFd;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::ValueEnum;
use swarmcast_media::Format;
use swarmcast_node::clock;
use swarmcast_node::player::{self, CatchUp, CatchUpBy, PlayerCommand, Queue};

use super::mpv::Mpv;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Choice {
    /// The first of the others that is installed
    Any,
    Mpv,
    Vlc,
    Ffplay,
}

struct Program {
    choice: Choice,
    path: &'static str,
    /// They make it start at once, buffer little, and leave at the end.
    flags: &'static str,
    /// What sets its speed, on its standard input. If nothing does, the video goes there instead.
    speed_command: Option<&'static str>,
}

const VLC: Program = Program {
    choice: Choice::Vlc,
    path: "vlc",
    flags: "--play-and-exit --network-caching=300 --clock-jitter=0 --extraintf=rc",
    speed_command: Some("rate"),
};

/// In order of preference.
const PROGRAMS: [Program; 5] = [
    Program {
        choice: Choice::Mpv,
        path: "mpv",
        flags: "--force-window=immediate --keep-open=no --network-timeout=0 \
            --cache-pause=no --demuxer-lavf-analyzeduration=0.5 --input-ipc-client=fd://0",
        speed_command: Some("no-osd set speed"),
    },
    VLC,
    Program { path: "/Applications/VLC.app/Contents/MacOS/VLC", ..VLC },
    Program { path: r"C:\Program Files\VideoLAN\VLC\vlc.exe", ..VLC },
    Program {
        choice: Choice::Ffplay,
        path: "ffplay",
        flags: "-autoexit -window_title Swarmcast -analyzeduration 1M -scan_all_pmts 0 -fpsprobesize 0",
        speed_command: None,
    },
];

/// A player of ours, which is closed when this is dropped.
pub struct Launched {
    child: Child,
    program: &'static str,
    catch_up: CatchUp,
    /// What it says that it has in hand, if it can.
    levels: Option<Receiver<Duration>>,
    input: Input,
}

/// The way to a thread that writes the player's standard input, which may block.
enum Input {
    Speeds(SyncSender<f64>),
    Video(Queue),
    Closed,
}

impl Launched {
    pub fn start(choice: Choice, url: &str) -> Result<Self> {
        let wanted = PROGRAMS.iter().filter(|it| choice == Choice::Any || choice == it.choice);
        for &Program { choice, path: program, flags, speed_command } in wanted {
            let mut command = Command::new(program);
            command.args(flags.split(' ')).arg(if speed_command.is_some() {
                url
            } else {
                "pipe:0"
            });
            // A proxy would fetch its own 127.0.0.1, and the terminal belongs to the status line.
            command.env_remove("http_proxy").stdout(Stdio::null()).stderr(Stdio::null());
            let (mpv, stdin) = (choice == Choice::Mpv).then(Mpv::open).flatten().unzip();
            let mut child = match command.stdin(stdin.unwrap_or_else(Stdio::piped)).spawn() {
                Ok(child) => child,
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                Err(error) => bail!("cannot run {program}: {error}; choose another with --player"),
            };
            let (commands, levels) = mpv.map(|it| (it.commands, it.levels)).unzip();
            let mut stdin = || child.stdin.take().expect("it was piped");
            let (method, input) = match speed_command {
                Some(command) => {
                    let commands = commands.unwrap_or_else(|| Box::new(stdin()));
                    (CatchUpBy::Speed, write_speeds(commands, command))
                }
                None => (CatchUpBy::Skipping, write_video(stdin())),
            };
            return Ok(Self { child, program, catch_up: CatchUp::new(method), levels, input });
        }
        bail!("found no such player; install mpv, VLC or ffplay, or leave out --player")
    }

    /// Never blocks.
    pub fn push(&mut self, command: &PlayerCommand) {
        let PlayerCommand::Play { generation, .. } = command else { return };
        let speed = self.catch_up.speed();
        if let Some(level) = self.levels.as_ref().and_then(|it| it.try_iter().last()) {
            self.catch_up.observe(level);
        }
        let is_admitted = self.catch_up.admit(clock::now(), generation);
        match &mut self.input {
            Input::Video(queue) if is_admitted => _ = queue.push(command.clone()),
            Input::Speeds(speeds) if self.catch_up.speed() != speed => {
                let _ = speeds.try_send(self.catch_up.speed());
            }
            _ => {}
        }
    }

    /// About how long it takes to show what it is given.
    pub fn buffer_level(&self) -> Duration {
        self.catch_up.level()
    }

    /// There is no more video. Commands stay open, since a player quits when they end.
    pub fn end_video(&mut self) {
        if matches!(self.input, Input::Video(_)) {
            self.input = Input::Closed;
        }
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

fn write_speeds(mut stdin: Box<dyn Write + Send>, command: &'static str) -> Input {
    let (sender, speeds) = mpsc::sync_channel(16);
    thread::spawn(move || {
        // In one write, since another thread may be asking a question.
        speeds
            .iter()
            .try_for_each(|speed| stdin.write_all(format!("{command} {speed}\n").as_bytes()))
    });
    Input::Speeds(sender)
}

fn write_video(stdin: ChildStdin) -> Input {
    let (queue, writer) = player::queue();
    thread::spawn(move || writer.run(Format::Ts, &mut File::from(OwnedFd::from(stdin)), |_| {}));
    Input::Video(queue)
}
