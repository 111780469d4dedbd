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
/// Lines that a file has in common with the start of another are a copy, and count once.
pub fn read(paths: &[PathBuf], mut visit: impl FnMut(Request<'_>)) -> Result<u64> {
    let (mut first_lines, mut damaged) = (Vec::new(), 0);
    for path in paths {
        let mut read_one = || {
            let mut lines = lines_of(path)?.peekable();
            let Some(first) = lines.peek().and_then(|it| it.as_ref().ok()).cloned() else {
                return Ok(lines.next().transpose().map(|_| 0)?);
            };
            let copies = first_lines.iter().filter(|(_, line)| *line == first);
            let copies =
                copies.map(|&(it, _): &(&Path, _)| lines_of(it)).collect::<io::Result<_>>()?;
            first_lines.push((path, first));
            read_lines(lines, copies, &mut visit)
        };
        damaged += read_one().with_context(|| path.display().to_string())?;
    }
    Ok(damaged)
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

fn read_lines(
    lines: impl Iterator<Item = Line>,
    mut copies: Vec<impl Iterator<Item = Line>>,
    visit: &mut impl FnMut(Request<'_>),
) -> Result<u64> {
    let (mut sound, mut damaged) = (0, 0);
    for line in lines {
        let line = line?;
        let text = String::from_utf8_lossy(&line);
        let requests = requests_in(&text);
        // A copy that was made while nginx wrote may end within the path.
        let is_alike = |other: &str| {
            let (theirs, figures) = (requests_in(other), |it: &Request| (it.unix_s, it.bytes));
            theirs.iter().map(figures).eq(requests.iter().map(figures))
                && (other.starts_with(&*text) || text.starts_with(other))
        };
        copies.retain_mut(
            |it| matches!(it.next(), Some(Ok(it)) if is_alike(&String::from_utf8_lossy(&it))),
        );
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
