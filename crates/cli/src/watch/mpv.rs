//! Asks a launched mpv how much video it has in hand. See journal 7427.

use std::io::Write;
use std::process::Stdio;
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// Our end of a socket that is mpv's standard input.
pub struct Mpv {
    pub commands: Box<dyn Write + Send>,
    pub levels: Receiver<Duration>,
}

impl Mpv {
    /// With mpv's end. Its threads stop when mpv does.
    #[cfg(unix)]
    pub fn open() -> Option<(Self, Stdio)> {
        use std::io::{BufRead, BufReader};
        use std::thread;

        const QUESTION: &[u8] = b"{\"command\":[\"get_property\",\"demuxer-cache-duration\"]}\n";
        const INTERVAL: Duration = Duration::from_millis(500);

        let (ours, its) = std::os::unix::net::UnixStream::pair().ok()?;
        let (mut questions, answers) = (ours.try_clone().ok()?, ours.try_clone().ok()?);
        let (sender, levels) = std::sync::mpsc::sync_channel(4);
        thread::spawn(move || {
            while questions.write_all(QUESTION).is_ok() {
                thread::sleep(INTERVAL);
            }
        });
        thread::spawn(move || {
            let level_in = |line: String| {
                let answer: serde_json::Value = serde_json::from_str(&line).ok()?;
                Duration::try_from_secs_f64(answer["data"].as_f64()?).ok()
            };
            let lines = BufReader::new(answers).lines().map_while(Result::ok);
            lines.filter_map(level_in).for_each(|it| _ = sender.try_send(it));
        });
        Some((Self { commands: Box::new(ours), levels }, std::os::fd::OwnedFd::from(its).into()))
    }

    /// Here it is given a pipe, and cannot answer.
    #[cfg(not(unix))]
    pub fn open() -> Option<(Self, Stdio)> {
        None
    }
}
