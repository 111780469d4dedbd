//! Recordings whose every picture can be recognised, and ffmpeg as their publisher and player.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::NamedTempFile;

use super::encoder::ffmpeg;
use super::{Process, Rig, wait_until};

/// With B-frames, as OBS makes it.
const ENCODING: &str = "-t 4 -c:v libx264 -preset veryfast -threads 1 -g 25 -sc_threshold 0 \
    -b:v 900k -maxrate 900k -bufsize 900k -c:a aac -b:a 96k";
const HASH_PICTURES: &str = "-map 0:v -vsync passthrough -flush_packets 1 -f framemd5 -";

/// Four seconds of MP4. Anything re-encoded from it would have other pictures.
pub struct Footage {
    pub path: PathBuf,
    pub pictures: Vec<String>,
}

impl Footage {
    /// Each `take` shares no picture with another.
    pub fn shoot(rig: &Rig, take: u32) -> Self {
        let path = rig.path(format!("take-{take}.mp4"));
        let picture = format!("testsrc2=size=320x180:rate=25,noise=alls=30:allf=t:all_seed={take}");
        let mut camera = ffmpeg(&format!("-f lavfi -i {picture} -f lavfi -i sine {ENCODING}"));
        Process::spawn(camera.arg("-y").arg(&path)).succeeds();
        let mut screen = Screen::playing(path.to_str().unwrap());
        screen.process.succeeds();
        Self { path, pictures: screen.pictures() }
    }

    /// Sends it round and round to `url`, for ten minutes at most.
    pub fn publisher(&self, url: &str) -> Command {
        publisher(self.path.to_str().unwrap(), url)
    }
}

pub fn publisher(path: &str, url: &str) -> Command {
    let format = if url.starts_with("rtmp:") { "flv" } else { "mpegts" };
    ffmpeg(&format!("-re -stream_loop 150 -i {path} -t 600 -c copy -f {format} {url}"))
}

/// A hash of each packet of AAC in a file, whatever its container.
pub fn sound_in(file: &Path) -> Vec<String> {
    let options = "-map 0:a -c copy -bsf:a aac_adtstoasc -f framemd5 -";
    let mut reader = Screen::run(ffmpeg(&format!("-i {} {options}", file.display())));
    reader.process.succeeds();
    let text = fs::read_to_string(reader.shown.path()).unwrap();
    let rows = text.lines().filter(|line| !line.starts_with('#'));
    rows.map(|row| row.split(',').nth(5).unwrap().to_owned()).collect()
}

/// ffmpeg, decoding pictures and sound, and noting what it shows.
pub struct Screen {
    pub process: Process,
    shown: NamedTempFile,
}

impl Screen {
    pub fn playing(url: &str) -> Self {
        Self::run(Self::command(url))
    }

    pub fn command(url: &str) -> Command {
        ffmpeg(&format!("-analyzeduration 1000000 -i {url} {HASH_PICTURES} -map 0:a -f null -"))
    }

    pub fn run(mut command: Command) -> Self {
        let shown = NamedTempFile::new().unwrap();
        Self { process: Process::spawn(command.stdout(shown.reopen().unwrap())), shown }
    }

    pub fn pictures(&self) -> Vec<String> {
        let text = fs::read_to_string(self.shown.path()).unwrap();
        let rows = text.lines().filter(|line| !line.starts_with('#'));
        rows.filter_map(|row| Some(row.rsplit_once(' ')?.1.to_owned())).collect()
    }

    /// Waits until it has shown two seconds' worth of `footage`'s own pictures.
    #[track_caller]
    pub fn wait_to_show(&self, footage: &Footage) {
        wait_until("the footage is on the screen", || {
            let shown = BTreeSet::from_iter(self.pictures());
            footage.pictures.iter().filter(|&picture| shown.contains(picture)).count() >= 50
        });
    }
}
