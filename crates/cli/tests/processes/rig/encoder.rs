//! ffmpeg, as the source of live video and as its judge.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use super::Process;

/// Noise makes a small, cheap picture use all of its bitrate: 2 Mbit/s with the sound and the mux.
const PICTURE: &str = "-f lavfi -i testsrc2=size=320x180:rate=25,noise=alls=40:allf=t";
const SOUND: &str = "-f lavfi -i sine";
const ENCODING: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 25 \
    -b:v 1800k -maxrate 1800k -bufsize 900k -c:a aac -b:a 96k -f mpegts -";

pub fn ffmpeg(arguments: &str) -> Command {
    run("ffmpeg", arguments)
}

/// One that can write multitrack RTMP and encrypted fragments, which Debian 12's cannot.
pub fn recent_ffmpeg(arguments: &str) -> Command {
    run(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/ffmpeg"), arguments)
}

fn run(program: &str, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(["-loglevel", "error"]).args(arguments.split_whitespace());
    command.env_remove("http_proxy").stdin(Stdio::null());
    command
}

/// This many seconds of H.264 and AAC, from its first program table on.
pub fn clip(seconds: u32) -> Vec<u8> {
    encoded(&format!("-t {seconds}"))
}

/// The same with other pictures.
pub fn other_clip(seconds: u32) -> Vec<u8> {
    encoded(&format!("-t {seconds} -vf negate"))
}

fn encoded(options: &str) -> Vec<u8> {
    let output = ffmpeg(&format!("{PICTURE} {SOUND} {options} {ENCODING}")).output().unwrap();
    let first_table = output.stdout.chunks(188).position(|packet| packet[1..3] == [0x40, 0]);
    output.stdout[first_table.unwrap() * 188..].to_vec()
}

/// Five minutes of the same, made once for all tests. Encoding it live would change its bitrate on
/// a busy machine, where ffmpeg falls behind and then catches up at twice the speed or more.
pub fn programme() -> PathBuf {
    encoded_once(&format!("{PICTURE} {SOUND} -t 300 {ENCODING}"), "ts")
}

/// What ffmpeg writes to its standard output by this `recipe`. It is kept for all tests and runs.
pub fn encoded_once(recipe: &str, extension: &str) -> PathBuf {
    let name = format!("clip-{:.8}.{extension}", blake3::hash(recipe.as_bytes()).to_hex());
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    let lock = File::create(path.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    if !path.exists() {
        let draft = path.with_extension("draft");
        assert!(ffmpeg(recipe).stdout(File::create(&draft).unwrap()).status().unwrap().success());
        fs::rename(draft, &path).unwrap();
    }
    path
}

/// Both picture and sound must be there, and decode without a complaint.
pub fn assert_decodes(stream: &[u8]) {
    let mut command = ffmpeg("-xerror -f mpegts -i - -map 0:v -map 0:a -f null -");
    let mut decoder = Process::spawn(command.stdin(Stdio::piped()));
    decoder.child.stdin.take().unwrap().write_all(stream).unwrap();
    decoder.succeeds();
    assert_eq!(decoder.said(), "");
}

/// A live source that never waits: what it makes while no origin listens is lost.
pub struct Encoder {
    ffmpeg: Process,
    tee: JoinHandle<Tape>,
    origin: Arc<Mutex<Box<dyn Write + Send>>>,
}

struct Tee([mpsc::Sender<Vec<u8>>; 2]);

impl Write for Tee {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.iter().for_each(|it| _ = it.send(bytes.to_vec()));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// All that an encoder made.
#[derive(Default)]
pub struct Tape {
    pub bytes: Vec<u8>,
    /// The tape's length after each read, and the Unix time of that read.
    lengths_at_ms: Vec<(usize, u64)>,
}

impl Encoder {
    pub fn start(origin: &mut Process) -> Self {
        Self::start_into(Box::new(origin.child.stdin.take().unwrap()))
    }

    /// The same bytes go to two origins, and one that stops reading does not hold the other up.
    pub fn start_both(origins: [&mut Process; 2]) -> Self {
        Self::start_into(Box::new(Tee(origins.map(|origin| {
            let (mut input, (queue, queued)) =
                (origin.child.stdin.take().unwrap(), mpsc::channel());
            thread::spawn(move || queued.iter().try_for_each(|it: Vec<u8>| input.write_all(&it)));
            queue
        }))))
    }

    fn start_into(input: Box<dyn Write + Send>) -> Self {
        let mut command = ffmpeg("-re -i");
        command.arg(programme()).args("-c copy -f mpegts -".split(' '));
        let mut ffmpeg = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
        let mut stream = ffmpeg.child.stdout.take().unwrap();
        let origin = Arc::new(Mutex::new(input));
        let listener = origin.clone();
        let tee = thread::spawn(move || {
            let (mut tape, mut buffer) = (Tape::default(), vec![0; 1 << 16]);
            while let len @ 1.. = stream.read(&mut buffer).unwrap() {
                let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
                let _ = listener.lock().unwrap().write_all(&buffer[..len]);
                tape.bytes.extend(&buffer[..len]);
                tape.lengths_at_ms.push((tape.bytes.len(), now_ms));
            }
            tape
        });
        Self { ffmpeg, tee, origin }
    }

    /// Carries on into another origin, from wherever the stream has got to.
    pub fn switch_to(&self, origin: &mut Process) {
        *self.origin.lock().unwrap() = Box::new(origin.child.stdin.take().unwrap());
    }

    /// Ends the stream, and so the broadcast.
    pub fn finish(mut self) -> Tape {
        self.ffmpeg.child.stdin.as_mut().unwrap().write_all(b"q").unwrap();
        self.ffmpeg.succeeds();
        self.tee.join().unwrap()
    }
}

impl Tape {
    /// The Unix time at which the first of these bytes was made. They must be on the tape.
    pub fn made_at_ms(&self, bytes: &[u8]) -> u64 {
        let mut starts = (0..self.bytes.len()).step_by(188);
        let start = starts.rfind(|&at| self.bytes[at..].starts_with(bytes)).expect("not the input");
        self.lengths_at_ms.iter().find(|&&(len, _)| len > start).unwrap().1
    }
}
