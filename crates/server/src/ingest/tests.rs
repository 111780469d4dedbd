//! The thread that reads the input is held up, while the one that takes from it is not.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::task::Wake;

use std::thread;

use swarmcast_proto::TimeDelta;

use super::*;
use swarmcast_media::ts::{self, samples::clock_reading};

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
            sessions.send(Session::new(std::iter::empty(), String::new())).unwrap();
        }
        drop(sessions);
        builder
            .sender()
            .read_sessions(&SessionReceiver { admitted, is_away: Arc::default() }, None);
        builder.build().take_leap()
    };
    assert_eq!([1, 2].map(has_leapt), [false, true]);
}

/// A file of 12 s with keyframes 6 s apart, which ffmpeg writes with these `options`.
fn film(options: &str) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    let words = format!(
        "-v error -y -f lavfi -i testsrc2=size=320x180 -t 12 -c:v libx264 -preset ultrafast \
         -pix_fmt yuv420p -threads 1 -g 150 {options}"
    );
    let ffmpeg =
        std::process::Command::new("ffmpeg").args(words.split(' ')).arg(file.path()).status();
    assert!(ffmpeg.unwrap().success());
    file
}

#[test]
fn a_file_in_long_fragments_is_sent_in_short_parts_whether_it_is_named_or_open() {
    let file = film("-movflags frag_keyframe+empty_moov -f mp4");
    for is_named in [true, false] {
        let mut builder = Ingest::builder(Renditions::Tracks, Waker::noop().clone()).unwrap();
        match is_named {
            true => builder.play(file.path()).unwrap(),
            false => builder.read(file.reopen().unwrap(), IngestTimestamper::since(clock::now())),
        }
        let (part, _) = builder.build().reports.recv().unwrap().1.unwrap();
        assert!(part.unwrap().duration < Duration::from_secs(1));
    }
    let short = film("-movflags frag_keyframe+empty_moov -frag_duration 2000000 -f mp4");
    assert!(!file::has_unfit_fragments(short.as_file()));
}

#[test]
fn an_ffmpeg_that_hangs_while_it_reads_a_file_is_given_up_on() {
    // A pipe that stays open stands for a file whose reader is stuck.
    let (bytes, (reader, mut writer)) =
        (std::fs::read(film("-f flv")).unwrap(), io::pipe().unwrap());
    let recording = Recording::open(OwnedFd::from(reader).into());
    let mut ffmpeg = recording.convert(TimeDelta::ZERO, &[], &Operator::default()).unwrap();
    let (sender, failure) = mpsc::channel();
    thread::spawn(move || sender.send(ffmpeg.find_map(Result::err)));
    writer.write_all(&bytes).unwrap();
    let failure = failure.recv_timeout(Duration::from_secs(120));
    assert!(matches!(failure, Ok(Some(IngestError::FfmpegHung))), "{failure:?}");
}

#[test]
fn a_capture_that_begins_between_keyframes_is_resumed_by_what_has_been_played() {
    let file = film("-g 100 -f mpegts");
    let whole = std::fs::read(&file).unwrap();
    let pictures = Vec::from_iter(ts::frame_starts(&whole));
    std::fs::write(&file, &whole[pictures[5].place..]).unwrap();
    let start = FileStart::default();
    start.set(clock::now() - TimeDelta::millis(100));
    let mut live = Recording::at(file.path())
        .unwrap()
        .as_live(&start, true, &Operator::default())
        .unwrap()
        .unwrap();
    let (due, bytes) = live.next().unwrap().unwrap();
    assert_eq!(ts::frame_starts(&bytes).next().unwrap().time, pictures[200].time);
    assert!((3_700..4_300).contains(&(due - start.begin()).as_millis()));
}

#[test]
fn a_ladder_gives_each_picture_of_a_file_once() {
    let (file, ladder) = (film("-t 1 -f mp4"), [Rung::at(Rate::kbps(300))]);
    let ffmpeg =
        Recording::at(file.path()).unwrap().convert(TimeDelta::ZERO, &ladder, &Operator::default());
    let encoded = Vec::from_iter(ffmpeg.unwrap().flat_map(|read| read.unwrap().1));
    assert_eq!(ts::frame_starts(&encoded).count(), 25);
}

#[test]
fn a_ladder_puts_out_the_last_pictures_of_a_udp_sender_that_has_fallen_silent() {
    let ladder = Renditions::Ladder(vec![Rung::at(Rate::kbps(300))]);
    let mut builder = Ingest::builder(ladder, Waker::noop().clone()).unwrap();
    let bytes = std::fs::read(film("-t 1.6 -s 64x36 -f mpegts")).unwrap();
    let port = builder.listen(Protocol::Udp(vec![]), ([127, 0, 0, 1], 0).into(), None).unwrap();
    let (ingest, encoder) = (builder.build(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    bytes.chunks(1_316).for_each(|datagram| _ = encoder.send_to(datagram, port).unwrap());
    let mut pictures = 0;
    while pictures < 40 {
        let (_, report) =
            ingest.reports.recv_timeout(Duration::from_secs(60)).expect("all 40 come");
        pictures += report.unwrap().0.unwrap().frames;
    }
}

#[test]
fn the_broadcast_ends_if_any_input_does_whichever_closes_last() {
    for order in [[true, false], [false, true], [false, false]] {
        let mut builder = Ingest::builder(Renditions::Inputs, Waker::noop().clone()).unwrap();
        for (sender, ends_well) in [builder.sender(), builder.sender()].iter().zip(order) {
            sender.send(if ends_well {
                Ok(None)
            } else {
                Err(swarmcast_media::InputError::Empty.into())
            });
        }
        assert_eq!(builder.build().poll().ok(), order.contains(&true).then_some(Some(Input::End)));
    }
}
