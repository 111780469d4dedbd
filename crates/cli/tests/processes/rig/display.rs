//! Real media players on a virtual X display, and the number of the frame that is on it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use tempfile::TempDir;

use super::encoder::{encoded_once, ffmpeg};
use super::footage::publisher;
use super::sound_card::SoundCard;
use super::{Process, Rig};

pub const FRAMES_PER_S: u32 = 25;
/// A frame shows its number in binary, as vertical bars, between a white bar and a black one.
const BITS: u64 = 14;
const BAR_WIDTH: u64 = 20;
const WIDTH: u64 = (BITS + 2) * BAR_WIDTH;
const HEIGHT: u64 = 180;

/// What each player needs to run with no sound card and no window manager. VLC will not run as
/// root, so it gets a user namespace in which it is an ordinary user.
const WRAPPERS: [(&str, &str); 3] = [
    ("ffplay", "ffplay -v error -noborder -left 0 -top 0 -af aformat=s16:48000:stereo"),
    ("mpv", "mpv --quiet --vo=x11 --ao=null --geometry=+0+0 --no-osc"),
    (
        "vlc",
        "unshare --map-user=1000 --map-group=1000 vlc -q -I dummy -V xcb_x11 -A adummy --no-osd",
    ),
];

/// H.264 and AAC as OBS makes them, whose frames are numbered from `first`.
pub struct NumberedClip {
    pub path: String,
    pub first: u32,
}

impl NumberedClip {
    pub fn encode(rig: &Rig, first: u32, seconds: u32) -> Self {
        let path = rig.path(format!("from-{first}.mkv")).to_str().unwrap().to_owned();
        fs::copy(Self::encoded(first, seconds), &path).unwrap();
        Self { path, first }
    }

    /// Makes those that the timed tests use, so that no encoder runs beside one.
    pub(super) fn encode_ahead() {
        thread::scope(|scope| {
            for (first, seconds) in [(0, 60), (4_000, 60), (8_000, 60), (0, 120), (0, 200)] {
                scope.spawn(move || Self::encoded(first, seconds));
            }
        });
    }

    fn encoded(first: u32, seconds: u32) -> PathBuf {
        let bars = format!(
            "color=size={}x2:rate={FRAMES_PER_S},format=gray,\
             geq=255*mod(floor((2*(N+{first})+1)/2^X)\\,2),scale={WIDTH}:{HEIGHT}:flags=neighbor,\
             setsar=1",
            BITS + 2
        );
        let encoding = "-pix_fmt yuv420p -c:v libx264 -preset veryfast -threads 1 -g 50 \
            -sc_threshold 0 -b:v 600k -maxrate 600k -bufsize 600k -nal-hrd cbr -c:a aac";
        let recipe = format!("-f lavfi -i {bars} -f lavfi -i sine -t {seconds} {encoding}");
        encoded_once(&format!("{recipe} -f matroska -"), "mkv")
    }

    /// The same frames at a lower rate, in another profile and height, and with other sound.
    pub fn with_other_settings(&self) -> Self {
        let path = self.path.replace(".mkv", "-other.mkv");
        let encoding = "-vf scale=iw:ih-8,setsar=1 -c:v libx264 -preset ultrafast -threads 1 -g 50 \
            -b:v 200k -maxrate 200k -bufsize 200k -nal-hrd cbr -c:a aac -ar 48000 -ac 2";
        Process::spawn(&mut ffmpeg(&format!("-i {} {encoding} {path}", self.path))).succeeds();
        Self { path, first: self.first }
    }

    pub fn publisher(&self, url: &str) -> Command {
        publisher(&self.path, url)
    }

    pub fn cue(&self, url: &str) -> CuedEncoder {
        let format = if url.starts_with("rtmp:") { "flv" } else { "mpegts" };
        let mut command = ffmpeg(&format!("-re -i pipe:0 -c copy -f {format} {url}"));
        let process = Process::spawn(command.stdin(Stdio::piped()));
        CuedEncoder { process, clip: File::open(&self.path).unwrap() }
    }
}

/// An encoder that has been loaded, which takes a busy machine a while, and has yet to read or call anything.
pub struct CuedEncoder {
    process: Process,
    clip: File,
}

impl CuedEncoder {
    pub fn start(mut self) -> Process {
        let mut input = self.process.child.stdin.take().unwrap();
        thread::spawn(move || io::copy(&mut self.clip, &mut input));
        self.process
    }
}

/// An X server that keeps its screen in a file, and is just the size of the picture.
pub struct Display {
    server: Process,
    number: String,
    sound_card: SoundCard,
    folder: TempDir,
}

impl Display {
    pub fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        for (name, command) in WRAPPERS {
            let path = folder.path().join(name);
            let script = format!("#!/bin/sh\nPATH=${{PATH#*:}}\nexec {command} \"$@\"\n");
            fs::write(&path, script).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        let flags = format!("-displayfd 1 -nocursor -screen 0 {WIDTH}x{HEIGHT}x24 -fbdir");
        let mut command = Command::new("Xvfb");
        command.args(flags.split(' ')).arg(folder.path()).stdout(Stdio::piped());
        let (mut server, mut number) = (Process::spawn(&mut command), String::new());
        BufReader::new(server.child.stdout.take().unwrap()).read_line(&mut number).unwrap();
        let sound_card = SoundCard::start(folder.path());
        Self { server, number: format!(":{}", number.trim()), sound_card, folder }
    }

    /// Makes any player that `command` runs appear here.
    pub fn attach(&self, mut command: Command) -> Command {
        let path = format!("{}:{}", self.folder.path().display(), std::env::var("PATH").unwrap());
        command.env("DISPLAY", &self.number).env("PATH", path).env("HOME", self.folder.path());
        self.sound_card.attach(&mut command);
        command.env("SDL_RENDER_DRIVER", "software");
        command.env("SDL_FRAMEBUFFER_ACCELERATION", "0").env_remove("http_proxy");
        command
    }

    /// The number of the frame on the screen, if there is one. Two looks must agree, since one may
    /// catch a frame half drawn.
    pub fn frame(&self) -> Option<u32> {
        loop {
            let first = self.look();
            thread::sleep(Duration::from_millis(3));
            if self.look() == first {
                return first;
            }
        }
    }

    fn look(&self) -> Option<u32> {
        let screen = File::open(self.folder.path().join("Xvfb_screen0")).unwrap();
        let mut row = [0; 4 * WIDTH as usize];
        let middle = screen.metadata().unwrap().len() - 4 * WIDTH * (HEIGHT / 2);
        screen.read_exact_at(&mut row, middle).unwrap();
        let is_white = |bar: u64| row[(4 * (bar * BAR_WIDTH + BAR_WIDTH / 2) + 1) as usize] > 128;
        let number = (0..BITS).map(|bit| u32::from(is_white(bit + 1)) << bit).sum();
        (is_white(0) && !is_white(BITS + 1)).then_some(number)
    }
}

impl Drop for Display {
    /// Asked politely, it removes its socket.
    fn drop(&mut self) {
        self.server.signal(rustix::process::Signal::TERM);
        let _ = self.server.child.wait();
    }
}
