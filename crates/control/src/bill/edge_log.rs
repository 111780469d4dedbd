//! Reads the access logs that our nginx file writes. See journal 4250.
//!
//! A line is `TIME STATUS BYTES CACHE PATH`, with whatever an operator's tools have put around that.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// One that the edge has answered.
#[derive(Debug, PartialEq)]
pub struct Request<'a> {
    pub unix_s: u64,
    status: u16,
    /// Of the response, with its headers.
    pub bytes: u64,
    /// The first step of its path, which under `serve` names a stream.
    pub site: &'a str,
}

impl<'a> Request<'a> {
    /// The time may follow the stump of a line that was cut, with no space between.
    fn parse(words: &[&'a str]) -> Option<Self> {
        let &[time, status, bytes, _cache, ref rest @ ..] = words else { return None };
        let (seconds, _) = time.rsplit_once('.').filter(|(_, ms)| ms.len() == 3)?;
        let path = rest.first().and_then(|it| it.strip_prefix('/')).unwrap_or_default();
        Some(Self {
            unix_s: seconds.get(seconds.len().checked_sub(10)?..)?.parse().ok()?,
            status: status.parse().ok().filter(|_| status.len() == 3)?,
            bytes: bytes.parse().ok()?,
            site: path.split('/').next()?,
        })
    }
}

/// Gives `visit` each request in these files, and returns how many lines were too damaged to have one.
/// Where a file runs into the start of another, and they agree until either ends, those lines count once.
pub fn read(paths: &[PathBuf], mut visit: impl FnMut(Request<'_>)) -> Result<u64> {
    let named = |path: &Path| path.display().to_string();
    let mut logs = Vec::new();
    for path in paths {
        let first_line = lines_of(path).and_then(|mut it| it.next().transpose());
        let first_line = first_line.with_context(|| named(path))?;
        logs.extend(first_line.map(|first_line| Log { path, first_line }));
    }
    let read_one =
        |nth: usize| read_log(&logs, nth, &mut visit).with_context(|| named(logs[nth].path));
    (0..logs.len()).map(read_one).sum()
}

struct Log<'a> {
    path: &'a Path,
    first_line: Vec<u8>,
}

impl Log<'_> {
    /// Whether it begins with what `other` has from the line at this `place` on.
    fn overlaps(&self, other: &Self, place: usize) -> io::Result<bool> {
        // Two requests may have the same line, and a rotation may fall between them.
        let mut is_proven = place == 0;
        for (ours, theirs) in lines_of(self.path)?.zip(lines_of(other.path)?.skip(place)) {
            let (ours, theirs) = (ours?, theirs?);
            if !(ours.starts_with(&theirs) || theirs.starts_with(&ours)) {
                return Ok(false);
            }
            is_proven |= ours != self.first_line;
        }
        Ok(is_proven)
    }
}

type Line = io::Result<Vec<u8>>;

fn lines_of(path: &Path) -> io::Result<impl Iterator<Item = Line> + use<>> {
    let mut file = BufReader::new(File::open(path)?);
    let text: Box<dyn BufRead> = match file.fill_buf()?.starts_with(&GZIP_MAGIC) {
        true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        false => Box::new(file),
    };
    Ok(text.split(b'\n'))
}

/// A copy that was made while nginx wrote may end within the path.
fn are_alike(one: &[u8], other: &[u8]) -> bool {
    let figures = |line| {
        let text = String::from_utf8_lossy(line);
        Vec::from_iter(requests_in(&text).iter().map(|it| (it.unix_s, it.bytes)))
    };
    one == other
        || ((one.starts_with(other) || other.starts_with(one)) && figures(one) == figures(other))
}

/// Reads the `nth` of the `logs`, less the lines that it leaves to another.
fn read_log(logs: &[Log], nth: usize, visit: &mut impl FnMut(Request<'_>)) -> Result<u64> {
    let (own, mut copies) = (&logs[nth], Vec::new());
    let (mut sound, mut damaged) = (0, 0);
    for (place, line) in lines_of(own.path)?.enumerate() {
        let line = line?;
        for (rank, other) in logs.iter().enumerate().filter(|(_, it)| it.first_line == line) {
            let goes_first = line != own.first_line || (place == 0 && rank < nth);
            if goes_first && other.overlaps(own, place)? {
                copies.push(lines_of(other.path)?);
            }
        }
        copies.retain_mut(|it| matches!(it.next(), Some(Ok(it)) if are_alike(&it, &line)));
        let text = String::from_utf8_lossy(&line);
        let requests = requests_in(&text);
        sound += requests.len();
        damaged += u64::from(requests.is_empty() && !text.trim().is_empty());
        requests.into_iter().filter(|_| copies.is_empty()).for_each(&mut *visit);
    }
    ensure!(
        sound > 0 || damaged == 0,
        "this is not the edge's log; name nginx's swarmcast.log, as it is or in gzip"
    );
    Ok(damaged)
}

/// There are two where nginx has gone on after a line that was cut.
fn requests_in(line: &str) -> Vec<Request<'_>> {
    let words = Vec::from_iter(line.split_ascii_whitespace());
    let mut requests =
        Vec::from_iter((0..words.len()).filter_map(|at| Request::parse(&words[at..])));
    // The path of a refused request is whatever a stranger wrote, which may look like another line.
    let refused = requests.iter().position(|it| it.status >= 400);
    requests.truncate(refused.map_or(usize::MAX, |it| it + 1));
    requests
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const LINES: &str = "1800000000.001 200 1 HIT /cup/a\n1800000001.001 200 20 MISS /derby/b\n";
    const MORE: &str = "1800000002.001 404 300 - /\n";

    fn gzip(text: &str) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    }

    /// The bytes in these files, and their damaged lines.
    fn total(files: &[impl AsRef<[u8]>]) -> Result<(u64, u64)> {
        let (folder, mut bytes) = (tempfile::tempdir().unwrap(), 0);
        let paths = Vec::from_iter((0..files.len()).map(|it| folder.path().join(it.to_string())));
        paths.iter().zip(files).for_each(|(path, it)| std::fs::write(path, it).unwrap());
        let damaged = read(&paths, |it| bytes += it.bytes)?;
        Ok((bytes, damaged))
    }

    #[test]
    fn rotated_and_compressed_logs_add_up() {
        assert_eq!(total(&[gzip(LINES), MORE.into(), Vec::new(), gzip("")]).unwrap(), (321, 0));
        assert_eq!(total(&[[gzip(LINES), gzip(MORE)].concat()]).unwrap(), (321, 0));
    }

    #[test]
    fn a_copy_that_was_made_at_any_moment_counts_once() {
        let whole = [LINES, MORE].concat();
        for end in LINES.find('\n').unwrap()..=whole.len() {
            let (early, late) = (whole[..end].into(), gzip(&whole));
            assert_eq!(total(&[&early, &late, &late]).unwrap().0, 321, "{end}");
            assert_eq!(total(&[&late, &early]).unwrap().0, 321, "{end}");
        }
    }

    #[test]
    fn logs_that_overlap_count_once_but_two_requests_with_one_line_count_twice() {
        let lines = [1, 2, 4, 8, 8, 16, 32].map(|it| format!("1800000000.001 200 {it} HIT /a\n"));
        let (early, late) = (lines[..5].concat(), lines[2..].concat());
        let within = lines[1..4].concat();
        assert_eq!(total(&[&early, &late]).unwrap().0, 71);
        assert_eq!(total(&[&late, &within, &early, &late]).unwrap().0, 71);
        assert_eq!(total(&[lines[..4].concat(), lines[4..].concat()]).unwrap().0, 71);
        let other_edge = [&lines[0][..], &lines[6]].concat();
        assert_eq!(total(&[lines.concat(), other_edge]).unwrap().0, 71 + 33);
    }

    #[test]
    fn a_cut_line_never_spoils_the_next_and_is_counted_or_reported() {
        let line = "1800000000.001 200 5000 HIT /cup/edge/1.bin";
        for end in 1..line.len() {
            let (bytes, _) = total(&[[&line[..end], LINES].concat()]).unwrap();
            assert!(bytes == 5_021 || (bytes == 21 && end < "1800000000.001 200 5000 ".len()));
            let last = total(&[[LINES, &line[..end]].concat()]).unwrap();
            assert!([(5_021, 0), (21, 1)].contains(&last), "{end}");
        }
    }

    #[test]
    fn what_tools_put_around_a_line_changes_nothing() {
        for (before, after) in [("\0\0\0", ""), ("\u{feff}", "\r"), ("edge-1  | ", " 10.0.0.1\n")] {
            let text = String::from_iter(LINES.lines().map(|it| format!("{before}{it}{after}\n")));
            assert_eq!(total(&[text]).unwrap(), (21, 0));
        }
    }

    #[test]
    fn a_refused_path_cannot_pass_for_a_line() {
        assert_eq!(total(&[format!("1800000000.001 404 7 - /x {MORE}")]).unwrap(), (7, 0));
    }

    #[test]
    fn another_log_or_a_cut_archive_is_refused() {
        let other = r#"10.0.0.1 - - [10/Jan/2027:01:00:00 +0000] "GET / HTTP/1.1" 200 612 "-" "-""#;
        assert!(total(&[other]).is_err());
        assert!([12, 40].iter().all(|&end| total(&[&gzip(LINES)[..end]]).is_err()));
    }
}
