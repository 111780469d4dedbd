//! Recovering the origin's log from any damage.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use swarmcast_proto::{Generation, Instant};
use swarmcast_server::log::{DEFAULT_RETENTION_BYTES, DataFolder, Finding, Log, LogError, replay};

use crate::script::Script;

/// Two generations from each of four runs. The last run's are recorded after the damage.
static RUNS: LazyLock<[[Generation; 2]; 4]> = LazyLock::new(|| {
    [1, 2, 3, 4].map(|run| {
        let mut origin = crate::origin(run, run.into(), Instant::ZERO);
        origin.ingest(Instant::ZERO, &[run; 188], true);
        origin.finish(Instant::ZERO);
        [(); 2].map(|()| origin.poll_record().expect("one was cut, and one marks the end"))
    })
});

/// The segments that the first three runs leave, by their paths within the data folder.
static SEGMENTS: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let data = tempfile::tempdir().unwrap();
    RUNS[..3].iter().for_each(|run| open(data.path()).record(run).unwrap());
    let files = fs::read_dir(data.path().join("log")).unwrap().map(|entry| entry.unwrap().path());
    let mut segments: Vec<_> = files
        .map(|path| (path.strip_prefix(data.path()).unwrap().to_owned(), fs::read(&path).unwrap()))
        .collect();
    segments.sort();
    segments
});

fn open(data: &Path) -> Log {
    let folder = DataFolder::lock(data).unwrap();
    Log::open(folder, &crate::key().stream(), DEFAULT_RETENTION_BYTES).expect("it can be recovered")
}

fn intact(data: &Path) -> Vec<Generation> {
    let mut found = Vec::new();
    let note = |finding| {
        if let Finding::Intact(generation) = finding {
            found.push(generation);
        }
        Ok::<_, LogError>(())
    };
    replay(data, &crate::key().stream(), note).unwrap();
    found
}

fn damage(segment: &mut Vec<u8>, script: &mut Script) {
    let at = script.below(segment.len());
    match script.byte() % 5 {
        0 => segment.iter_mut().skip(at).zip(script.bytes()).for_each(|(it, mask)| *it ^= mask),
        1 => segment.truncate(at),
        2 => _ = segment.splice(at..at, script.bytes().iter().copied()),
        3 => _ = segment.drain(at..at + script.below(segment.len() - at)),
        _ => {
            let other = &SEGMENTS[script.below(SEGMENTS.len())].1;
            segment.extend(&other[script.below(other.len())..]);
        }
    }
}

/// The input is a list of injuries to a log. Nothing that was not recorded is ever read from it,
/// recovery loses nothing that is intact, and what is recorded afterwards can be read.
pub fn log(input: &[u8]) {
    let (data, mut segments, mut script) =
        (tempfile::tempdir().unwrap(), SEGMENTS.clone(), Script(input));
    for _ in 0..32 {
        if !script.is_over() {
            damage(&mut segments[script.below(SEGMENTS.len())].1, &mut script);
        }
    }
    fs::create_dir(data.path().join("log")).unwrap();
    segments.iter().for_each(|(name, bytes)| fs::write(data.path().join(name), bytes).unwrap());

    let before = intact(data.path());
    assert!(before.iter().all(|it| RUNS.as_flattened().contains(it)));
    assert!(before.is_sorted_by(|a, b| a.id() < b.id()));
    open(data.path()).record(&RUNS[3]).unwrap();
    assert_eq!(intact(data.path()), [&before[..], &RUNS[3]].concat());

    // No injury gets past a record's checksum, so its own parser is tried bare.
    let parsed = Generation::from_record(input, &crate::key().stream());
    assert!(parsed.is_none_or(|it| RUNS.as_flattened().contains(&it)));
}
