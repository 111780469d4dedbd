//! Recovering the origin's log from any damage, and rewinding through it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use swarmcast_proto::{Generation, Instant, TimeDelta};
use swarmcast_store::log::{
    Archive, DEFAULT_RETENTION_BYTES, DataFolder, Finding, Log, LogError, replay,
};

use crate::script::{Script, flip};

/// Two generations from each of four runs. The last run's are recorded after the damage.
pub static RUNS: LazyLock<[[Generation; 2]; 4]> = LazyLock::new(|| {
    [1, 2, 3, 4].map(|run| {
        let mut origin = crate::origin(run, run.into(), Instant::ZERO);
        origin.ingest(Instant::ZERO, &[run; 188], true);
        origin.finish(Instant::ZERO);
        [(); 2].map(|()| origin.poll_record().expect("one was cut, and one marks the end"))
    })
});

/// The segments that the first three runs leave, by their paths within the data folder.
pub static SEGMENTS: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let data = tempfile::tempdir().unwrap();
    RUNS[..3].iter().for_each(|run| open(data.path()).record(run).unwrap());
    let files = fs::read_dir(data.path().join("log")).unwrap().map(|entry| entry.unwrap().path());
    let mut segments: Vec<_> = files
        .map(|path| (path.strip_prefix(data.path()).unwrap().to_owned(), fs::read(&path).unwrap()))
        .collect();
    segments.sort();
    segments
});

pub fn open(data: &Path) -> Log {
    let folder = DataFolder::lock(data).unwrap();
    Log::open(folder, &crate::key().stream(), DEFAULT_RETENTION_BYTES).expect("it can be recovered")
}

pub fn write_segments(data: &Path, segments: &[(PathBuf, Vec<u8>)]) {
    fs::create_dir(data.join("log")).unwrap();
    segments.iter().for_each(|(name, bytes)| fs::write(data.join(name), bytes).unwrap());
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
        0 => flip(segment, at, script.bytes()),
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
    write_segments(data.path(), &segments);

    let before = intact(data.path());
    assert!(before.iter().all(|it| RUNS.as_flattened().contains(it)));
    assert!(before.is_sorted_by(|a, b| a.id() < b.id()));
    open(data.path()).record(&RUNS[3]).unwrap();
    assert_eq!(intact(data.path()), [&before[..], &RUNS[3]].concat());

    // No injury gets past a record's checksum, so its own parser is tried bare.
    let parsed = Generation::from_record(input, &crate::key().stream());
    assert!(parsed.is_none_or(|it| RUNS.as_flattened().contains(&it)));
}

/// As the log frames a record, since a fuzzer cannot find a checksum.
pub fn frame(record: &[u8]) -> Vec<u8> {
    let (len, sum) = (record.len() as u32, blake3::hash(record));
    [b"SWL1", &len.to_le_bytes(), &(!len).to_le_bytes(), &sum.as_bytes()[..8], record].concat()
}

/// The table of contents of the segment that has a `run`.
fn contents_of(run: &[Generation]) -> Vec<u8> {
    let (mut table, mut offset) = (Vec::new(), 0);
    for generation in run {
        let (record, manifest_len) = (generation.to_record(), generation.manifest().encoded_len());
        table.extend(
            [offset, record.len(), manifest_len].map(|it| (it as u32).to_le_bytes()).concat(),
        );
        table.extend(&record[..manifest_len]);
        offset += frame(&record).len();
    }
    table
}

/// The input is a list of injuries to a log and to its tables of contents, whose checksums stay right.
/// Those who rewind are given nothing that was not recorded.
pub fn archive(input: &[u8]) {
    let (data, mut segments, mut script) =
        (tempfile::tempdir().unwrap(), SEGMENTS.clone(), Script(input));
    let mut tables = [&RUNS[0], &RUNS[1]].map(|run| contents_of(run));
    for _ in 0..32 {
        match script.below(8) {
            0 => {}
            nth @ 1..4 => damage(&mut segments[nth - 1].1, &mut script),
            nth => damage(&mut tables[nth % 2], &mut script),
        }
    }
    write_segments(data.path(), &segments);
    let contents = data.path().join("log.contents");
    fs::create_dir(&contents).unwrap();
    for ((name, segment), table) in segments.iter().zip(tables) {
        let (len, header) = (segment.len() as u64, &segment[..segment.len().min(20)]);
        let path = contents.join(name.file_name().unwrap()).with_extension("toc");
        fs::write(path, frame(&[&len.to_le_bytes(), header, &table].concat())).unwrap();
    }

    let archive = Archive::open(
        data.path(),
        crate::key().stream(),
        TimeDelta::secs(3_600),
        Default::default(),
    );
    while !archive.is_loaded() {
        std::thread::yield_now();
    }
    let groups = archive.groups(0);
    assert!(!groups.is_empty() || !input.is_empty(), "there is nothing to damage");
    for generation in groups.iter().flat_map(|it| archive.read(it.first, it.count)).flatten() {
        assert!(RUNS.as_flattened().contains(&generation));
    }
}
