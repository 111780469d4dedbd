//! A sound card for ffplay, which plays at the speed at which its sound is taken.
//!
//! SDL's dummy driver has no clock: it sleeps after each buffer, so every late wake is lost for good, and on a busy
//! machine ffplay runs a tenth slow. Here SDL writes to a pipe, which is emptied by the clock. See journal 5600.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags};

/// 16-bit stereo at 48 kHz, which ffplay must be told to make.
const BYTES_PER_MS: u64 = 192;
/// 0.17 s. mpv's stand-in for a sound card holds 0.2 s.
const BUFFER_BYTES: usize = 32 << 10;
const PERIOD: Duration = Duration::from_millis(10);

/// It plays until it is dropped.
pub struct SoundCard {
    path: PathBuf,
    _running: Sender<()>,
}

impl SoundCard {
    pub fn start(folder: &Path) -> Self {
        let path = folder.join("sound");
        rustix::fs::mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let buffer = File::from(rustix::fs::open(&path, flags, Mode::empty()).unwrap());
        rustix::pipe::fcntl_setpipe_size(&buffer, BUFFER_BYTES).unwrap();
        let (_running, stopped) = mpsc::channel();
        thread::spawn(move || {
            let (began, mut played) = (Instant::now(), 0);
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                let due = began.elapsed().as_millis() as u64 * BYTES_PER_MS;
                // What is missing is played as silence, so a player never makes up a stall by this.
                let _ = io::copy(&mut (&buffer).take(due - played), &mut io::sink());
                played = due;
            }
        });
        Self { path, _running }
    }

    pub fn attach(&self, command: &mut Command) {
        command.env("SDL_AUDIODRIVER", "disk").env("SDL_DISKAUDIOFILE", &self.path);
        command.env("SDL_DISKAUDIODELAY", "0");
    }
}
