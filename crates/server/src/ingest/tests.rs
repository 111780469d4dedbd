//! The thread that reads the input is held up, while the one that takes from it is not.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::task::Wake;

use std::thread;

use swarmcast_proto::TimeDelta;

use super::*;
use swarmcast_media::ts::samples::clock_reading;

/// Holds the input thread, which calls it after each chunk, until its sender is dropped.
struct Brake(Mutex<Receiver<()>>);

impl Wake for Brake {
    fn wake(self: Arc<Self>) {
        let _ = self.0.lock().unwrap().recv();
    }
}

fn brake() -> (Sender<()>, Waker) {
    let (hold, held) = mpsc::channel();
    (hold, Arc::new(Brake(Mutex::new(held))).into())
}

fn start(input: File, timestamper: IngestTimestamper, waker: Waker) -> Ingest {
    let mut builder = Ingest::builder(Renditions::Tracks, waker).unwrap();
    builder.read(input, timestamper);
    builder.build()
}

fn next_date(ingest: &mut Ingest) -> Instant {
    loop {
        match ingest.poll().unwrap() {
            Some(Input::Media(part)) => return part.came,
            Some(Input::End) => panic!("the input has ended"),
            None => thread::sleep(Duration::from_millis(1)),
        }
    }
}

/// The input thread is held up a moment longer, and the other goes on looking.
fn release(hold: Sender<()>, ingest: &mut Ingest) {
    for _ in 0..20 {
        assert_eq!(ingest.poll().unwrap(), None);
        thread::sleep(Duration::from_millis(5));
    }
    drop(hold);
}

#[test]
fn what_lay_in_the_pipe_while_its_reader_was_starved_is_dated_before_it_was_written() {
    let ((reader, mut writer), (hold, waker)) = (io::pipe().unwrap(), brake());
    let timestamper = IngestTimestamper::since(clock::now());
    let mut ingest = start(OwnedFd::from(reader).into(), timestamper, waker);
    let packets = clock_reading(0).repeat(8);
    writer.write_all(&packets).unwrap();
    next_date(&mut ingest);

    let written = clock::now();
    writer.write_all(&packets).unwrap();
    release(hold, &mut ingest);
    assert!(next_date(&mut ingest) <= written);
}

#[test]
fn a_file_is_dated_by_its_schedule_however_late_it_is_read() {
    let (mut file, (hold, waker)) = (tempfile::NamedTempFile::new().unwrap(), brake());
    file.write_all(&clock_reading(0).repeat(source::READ_BYTES / 188)).unwrap();
    file.write_all(&clock_reading(90 * 20).repeat(8)).unwrap();
    let mut ingest = start(file.reopen().unwrap(), IngestTimestamper::since(clock::now()), waker);
    let first = next_date(&mut ingest);
    release(hold, &mut ingest);
    assert_eq!(next_date(&mut ingest) - first, TimeDelta::millis(20));
}

#[test]
fn an_encoder_that_connects_again_may_have_outlasted_a_freeze() {
    let has_leapt = |connections| {
        let mut builder = Ingest::builder(Renditions::Tracks, Waker::noop().clone()).unwrap();
        let (sessions, admitted) = mpsc::channel();
        for _ in 0..connections {
            let stream = Box::new(std::iter::empty());
            sessions.send(Session { stream, route: String::new(), joint: None }).unwrap();
        }
        drop(sessions);
        builder.sender().read_sessions(&admitted, None);
        builder.build().take_leap()
    };
    assert_eq!([1, 2].map(has_leapt), [false, true]);
}
