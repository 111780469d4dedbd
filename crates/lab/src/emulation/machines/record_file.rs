//! A machine's record on its disk: gzip members end to end, each a part of the record.
//!
//! A part is synced as it is added, and its checksum shows if a loss of power tore it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::packing::{self, Columns};
use crate::emulation::record::Record;

/// Which run a record is of, and from which machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    /// From [`Self::digest`].
    pub scenario: u64,
    pub start: u64,
    pub machines: u32,
    pub machine: u32,
    /// Whether viewers went to the machines that had time for them.
    pub is_dealt: bool,
}

impl RecordHeader {
    /// Stands for a scenario and its seed. Comments, and so expectations, are free to change.
    pub fn digest(text: &str, seed: u64) -> u64 {
        let lines = text.lines().map(str::trim).filter(|line| !line.starts_with('#'));
        xxh3_64_with_seed(lines.collect::<String>().as_bytes(), seed)
    }

    /// The same on every machine of one run, and on no other.
    pub fn tag(&self) -> u64 {
        let run = [self.start, self.machines.into(), self.is_dealt.into()].map(u64::to_be_bytes);
        xxh3_64_with_seed(run.as_flattened(), self.scenario)
    }
}

pub struct RecordFile {
    path: PathBuf,
    file: File,
    header: RecordHeader,
    whole: Record,
}

impl RecordFile {
    /// What these files' names end in.
    pub const EXTENSION: &str = "record";

    /// Carries on from what is there, if that is of the same run.
    pub fn open(folder: &Path, name: &str, header: RecordHeader) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join(name).with_extension(Self::EXTENSION);
        let whole = match path.try_exists()?.then(|| Self::read(&path)).transpose()? {
            None => Record::default(),
            Some((found, whole)) if found == header => whole,
            Some(_) => {
                return Err(io::Error::other(format!("{} is of another run", path.display())));
            }
        };
        Ok(Self { file: rewrite(&path, header, &whole)?, path, header, whole })
    }

    /// Every part up to the first that is torn.
    pub fn read(path: &Path) -> io::Result<(RecordHeader, Record)> {
        let bytes = fs::read(path)?;
        let mut rest = &bytes[..];
        let (header, mut whole) = decode(&mut rest).ok_or_else(not_a_record)?;
        while let Some((_, part)) = decode(&mut rest) {
            whole.append(part);
        }
        Ok((header, whole))
    }

    /// Whose it is, without unpacking it.
    pub fn header(path: &Path) -> io::Result<RecordHeader> {
        let part = inflate(&mut &fs::read(path)?[..]);
        part.and_then(|part| postcard::from_bytes(&part).ok()).ok_or_else(not_a_record)
    }

    /// All that is in it.
    pub fn whole(&self) -> &Record {
        &self.whole
    }

    /// Returns once `part` is on the disk.
    pub fn append(&mut self, part: Record) -> io::Result<()> {
        self.file.write_all(&encode(self.header, &part)?)?;
        self.whole.append(part);
        self.file.sync_data()
    }

    /// Makes one part of them all, which is many times smaller.
    pub fn close(self) -> io::Result<()> {
        rewrite(&self.path, self.header, &self.whole).map(drop)
    }
}

fn rewrite(path: &Path, header: RecordHeader, whole: &Record) -> io::Result<File> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&encode(header, whole)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it was joined to a folder"))?.sync_all()?;
    Ok(file)
}

fn encode(header: RecordHeader, record: &Record) -> io::Result<Vec<u8>> {
    let part = postcard::to_stdvec(&(header, record, packing::pack(&record.sessions)));
    let mut gzip = GzEncoder::new(Vec::new(), Compression::default());
    gzip.write_all(&part.map_err(io::Error::other)?)?;
    gzip.finish()
}

fn not_a_record() -> io::Error {
    io::Error::other("it is not a record that this version wrote")
}

fn inflate(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let mut part = Vec::new();
    GzDecoder::new(bytes).read_to_end(&mut part).ok()?;
    Some(part)
}

fn decode(bytes: &mut &[u8]) -> Option<(RecordHeader, Record)> {
    let part = inflate(bytes)?;
    let (header, record, columns): (_, Record, Columns) = postcard::from_bytes(&part).ok()?;
    Some((header, Record { sessions: packing::unpack(columns)?, ..record }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::observation::{OriginObservation, Stamped};

    const HEADER: RecordHeader =
        RecordHeader { scenario: 1, start: 2, machines: 3, machine: 0, is_dealt: false };

    fn part(at_us: i64) -> Record {
        let origin = vec![Stamped { at_us, seen: OriginObservation::Crashed }];
        Record { origin, ..Record::default() }
    }

    #[test]
    fn a_part_torn_anywhere_is_dropped_and_the_record_carries_on_after_the_last_whole_one() {
        let folder = tempfile::tempdir().unwrap();
        let open = |header| RecordFile::open(folder.path(), "host", header);
        let mut file = open(HEADER).unwrap();
        file.append(part(1)).unwrap();
        let (path, whole_len) = (file.path.clone(), file.file.metadata().unwrap().len() as usize);
        file.append(part(2)).unwrap();
        let bytes = fs::read(&path).unwrap();
        for len in (whole_len..bytes.len()).step_by(7) {
            fs::write(&path, &bytes[..len]).unwrap();
            open(HEADER).unwrap().append(part(3)).unwrap();
            let origin = RecordFile::read(&path).unwrap().1.origin;
            assert_eq!(origin.iter().map(|seen| seen.at_us).collect::<Vec<_>>(), [1, 3]);
        }
        assert!(open(RecordHeader { start: 9, ..HEADER }).is_err());
    }
}
