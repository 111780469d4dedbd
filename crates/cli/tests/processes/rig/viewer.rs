//! A `swarmcast watch` process, and what it reported.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde::Deserialize;
use tempfile::NamedTempFile;

use super::encoder::Tape;
use super::logs::Log;
use super::{Process, swarmcast};

pub struct Viewer {
    pub process: Process,
    events: Log,
    output: NamedTempFile,
}

#[derive(Debug, Deserialize)]
pub struct Event {
    pub event: String,
    pub generation: String,
    pub epoch: String,
    pub rendition: Option<u8>,
    pub hash: Option<String>,
    pub bytes: Option<usize>,
    pub keyframe: Option<bool>,
    pub delay_ms: Option<u64>,
    pub unix_ms: u64,
    pub reason: Option<String>,
}

impl Viewer {
    /// Its standard output is a file.
    pub fn recording(link: &str, flags: &str) -> Self {
        Self::recording_with(swarmcast(), link, flags)
    }

    /// The same, from a `command` that runs `swarmcast`.
    pub fn recording_with(command: Command, link: &str, flags: &str) -> Self {
        Self::start(command, link, flags, |file| file.reopen().unwrap().into())
    }

    /// Its standard output is a pipe, which nobody reads yet.
    pub fn piped(link: &str) -> Self {
        Self::start(swarmcast(), link, "", |_| Stdio::piped())
    }

    fn start(
        mut command: Command,
        link: &str,
        flags: &str,
        stdout: impl FnOnce(&NamedTempFile) -> Stdio,
    ) -> Self {
        let (events, output) = (Log::create("events").0, NamedTempFile::new().unwrap());
        command.args(["watch", link, "--output", "-", "--events"]).arg(events.path());
        command.args(flags.split_whitespace()).stdout(stdout(&output));
        Self { process: Process::spawn(&mut command), events, output }
    }

    pub fn output(&self) -> Vec<u8> {
        fs::read(self.output.path()).unwrap()
    }

    pub fn events(&self) -> Vec<Event> {
        let text = fs::read_to_string(self.events.path()).unwrap();
        let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn played(&self) -> Vec<Event> {
        self.events().into_iter().filter(|event| event.event == "played").collect()
    }

    pub fn has_reported(&self, name: &str) -> bool {
        self.events().iter().any(|event| event.event == name)
    }

    pub fn url(&self) -> String {
        self.process.wait_to_say("/stream.ts");
        self.process.said().split(' ').find(|word| word.starts_with("http://")).unwrap().to_owned()
    }

    /// The body of the stream over HTTP/1.0, which has no framing.
    pub fn fetch(&self) -> BufReader<TcpStream> {
        let mut stream = TcpStream::connect(self.url().split('/').nth(2).unwrap()).unwrap();
        stream.write_all(b"GET /stream.ts HTTP/1.0\r\n\r\n").unwrap();
        let mut body = BufReader::new(stream);
        let lines = body.by_ref().lines().map(Result::unwrap);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        assert_eq!(head[0], "HTTP/1.1 200 OK");
        body
    }

    /// `output` must be just what it says it played: the tape's bytes, in order and on time.
    #[track_caller]
    pub fn assert_kept_its_promises(&self, mut output: &[u8], tape: &Tape) {
        assert!(!self.has_reported("late"), "a write ended beyond the limit on delay");
        let played = self.played();
        assert_eq!(played[0].keyframe, Some(true));
        let place = |it: &Event| format!("{}{}", it.epoch, &it.generation[it.epoch.len()..]);
        assert!(played.is_sorted_by(|a, b| place(a) < place(b)), "out of order");
        for event in played {
            let bytes = output.split_off(..event.bytes.unwrap()).expect("output is missing");
            assert_eq!(Some(blake3::hash(bytes).to_string()), event.hash);
            let made_ms = if bytes.is_empty() { event.unix_ms } else { tape.made_at_ms(bytes) };
            let age_ms = event.unix_ms.saturating_sub(made_ms);
            assert!(age_ms <= 8_000, "played {age_ms} ms after it was made: {event:?}");
        }
        assert_eq!(output.len(), 0, "output that no event accounts for");
    }
}
