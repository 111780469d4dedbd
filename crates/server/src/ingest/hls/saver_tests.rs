//! What is saved of a track whose server refuses some of its segments.

use std::ops::Range;

use swarmcast_media::objects::{Label, LabelKind};
use tempfile::TempDir;

use super::backlog::Listing;
use super::download::Downloader;
use super::tests::{Files, serve};
use super::*;
use crate::log::input::{InputFinding, replay_input};
use crate::log::{DEFAULT_RETENTION_BYTES, DataFolder, Log, LogError};
use crate::samples::key;

/// The fields are dropped in this order.
struct Run {
    saver: Saver,
    tap: Arc<HlsTap>,
    _log: Log,
}

struct Site {
    host: String,
    files: Files,
    data: TempDir,
}

impl Site {
    fn new() -> Self {
        let (host, files) = serve();
        Self { host, files, data: tempfile::tempdir().unwrap() }
    }

    fn url(&self) -> Url {
        format!("{}/live.m3u8", self.host).parse().unwrap()
    }

    fn upstream(&self) -> Upstream {
        Upstream::new(ScopedResolver::new(&self.url()), Egress::new(None))
    }

    fn start(&self) -> Run {
        let folder = DataFolder::lock(self.data.path()).unwrap();
        let mut log = Log::open(folder, &key().stream(), DEFAULT_RETENTION_BYTES).unwrap();
        let tap = Arc::new(HlsTap::new(log.save_input()));
        Run { saver: self.saver(&tap, Packager::Same), tap, _log: log }
    }

    fn saver(&self, tap: &Arc<HlsTap>, packager: Packager) -> Saver {
        Saver::start(&Plan::new(Playlist::default(), self.url()), packager, 0, self.upstream(), tap)
    }

    fn put(&self, rendition: &str, numbers: Range<u64>) {
        for path in numbers.map(|it| format!("/{rendition}-{it}.ts")) {
            self.files.lock().insert(path.clone(), ("200 OK".into(), path.into()));
        }
    }

    /// Does what a track does when the playlist's newest segment is `last`.
    fn list(&self, run: &Run, rendition: &str, last: u64) {
        let lines = (0..=last).map(|it| format!("#EXTINF:0.1,\n{rendition}-{it}.ts\n"));
        let text = String::from_iter(["#EXTM3U\n".into()].into_iter().chain(lines));
        let entries = Playlist::parse(&text, &self.url(), &Variables::new()).unwrap().entries;
        let (newest, mut downloader) = (entries.last().unwrap(), Downloader::new(self.upstream()));
        let bytes = downloader.bytes_of(newest, 1_000).ok();
        let object = bytes.map(|it| downloader.object_of(String::new(), newest, it));
        let keys = Cursor::new(&self.url()).keys(&entries);
        let date = Duration::from_millis(1_000_000 + 100 * last);
        run.saver.save(Listing::new(&keys, &entries, false, date).followed_by(last + 1), object);
    }

    fn labels(&self) -> Vec<Label> {
        let mut labels = Vec::new();
        let visit = |finding| {
            if let InputFinding::Intact(record) = finding {
                labels.extend(record.label());
            }
            Ok::<_, LogError>(())
        };
        replay_input(self.data.path(), visit).unwrap();
        labels
    }

    /// Waits for the segment `last` to be saved as this `kind`, and returns all that have been.
    fn saved_until(&self, kind: LabelKind, last: u64) -> Vec<u64> {
        let began = clock::now();
        loop {
            let labels = self.labels().into_iter().filter(|it| it.kind == kind);
            let numbers = Vec::from_iter(labels.map(|it| it.sequence));
            if numbers.contains(&last) {
                return numbers;
            }
            assert!(seconds_since(began) < 60.0, "it never happened: {numbers:?}");
            thread::sleep(TICK);
        }
    }
}

#[test]
fn a_segment_that_is_still_refused_when_later_ones_are_served_is_tried_again() {
    let site = Site::new();
    let run = site.start();
    site.put("a", 0..1);
    site.put("a", 2..4);
    site.list(&run, "a", 0);
    site.list(&run, "a", 3);
    site.saved_until(LabelKind::Early, 2);
    site.put("a", 1..2);
    assert_eq!(site.saved_until(LabelKind::Fetched, 3), [0, 1, 2, 3]);
}

#[test]
fn the_first_and_the_last_segments_of_a_playlist_are_tried_again() {
    let site = Site::new();
    let run = site.start();
    (0..3).for_each(|last| site.list(&run, "a", last));
    site.put("a", 0..3);
    assert_eq!(site.saved_until(LabelKind::Fetched, 2), [0, 1, 2]);
}

#[test]
fn a_run_takes_up_the_last_ones_backlog_and_begins_with_it_though_its_first_fetch_fails() {
    let site = Site::new();
    let run = site.start();
    let date = Duration::from_secs(1_000);
    for (kind, sequence) in [(LabelKind::Fetched, 0), (LabelKind::Early, 2)] {
        run.tap.save(0, &Label { kind, sequence, date, ..Label::default() }, &[], &[1]);
    }
    drop(run);
    let run = site.start();
    site.list(&run, "a", 4);
    assert_eq!(site.saved_until(LabelKind::Missing, 4)[..4], [1, 2, 3, 4]);
    site.put("a", 0..6);
    site.list(&run, "a", 5);
    assert_eq!(site.saved_until(LabelKind::Fetched, 5), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_new_ladder_does_not_save_again_what_was_saved_of_another_rendition() {
    let site = Site::new();
    let mut run = site.start();
    site.put("high", 0..6);
    site.put("low", 0..7);
    site.list(&run, "high", 5);
    site.saved_until(LabelKind::Fetched, 5);
    run.saver = site.saver(&run.tap, Packager::Same);
    (4..7).for_each(|last| site.list(&run, "low", last));
    assert_eq!(site.saved_until(LabelKind::Fetched, 6), [5, 6]);
}

#[test]
fn nothing_is_passed_over_of_a_packager_that_may_be_numbered_behind() {
    let site = Site::new();
    let mut run = site.start();
    site.put("a", 0..6);
    site.put("b", 0..7);
    site.list(&run, "a", 5);
    site.saved_until(LabelKind::Fetched, 5);
    run.saver = site.saver(&run.tap, Packager::Other);
    (4..7).for_each(|last| site.list(&run, "b", last));
    assert_eq!(site.saved_until(LabelKind::Fetched, 6), [5, 4, 5, 6]);
}
