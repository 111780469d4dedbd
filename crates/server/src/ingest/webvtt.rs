//! Reads WebVTT as people write it. Whatever cannot be understood is named, and never guessed at.

use std::io::{BufRead, Read};
use std::{iter, mem};

use swarmcast_proto::TimeDelta;

/// Every viewer receives every cue.
const MAX_TEXT_BYTES: usize = 2_048;
/// No more of a line than this is kept, whatever a pipe brings.
const MAX_LINE_BYTES: usize = 1 << 20;
const SIGNATURE: &str = "WEBVTT";
/// The first words of the blocks that are not cues.
const OTHER_BLOCKS: [&str; 4] = [SIGNATURE, "NOTE", "STYLE", "REGION"];

/// Its identifier and its settings are left out.
#[derive(Debug, PartialEq, Eq)]
pub struct Cue {
    pub start: TimeDelta,
    pub end: TimeDelta,
    pub text: String,
}

/// A line that is not understood. The rest of its block is passed over.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line} ({start:?}) {problem}")]
pub struct Misread {
    line: usize,
    start: String,
    problem: &'static str,
}

#[derive(Clone)]
struct Line {
    number: usize,
    text: String,
    is_utf8: bool,
}

impl Line {
    fn misread(&self, problem: &'static str) -> Misread {
        Misread { line: self.number, start: self.text.chars().take(40).collect(), problem }
    }
}

/// What the lines since the last empty one are.
#[derive(Default)]
enum Block {
    #[default]
    Empty,
    /// It is a cue's identifier if times come next.
    Unknown(Line),
    /// With its last line of text.
    Cue(Cue, Option<Line>),
    /// The header, a comment or a style sheet.
    Other {
        is_comment: bool,
    },
    Misread,
}

/// The cues of a whole file, in its order.
pub fn read_file(bytes: &[u8]) -> Result<Vec<Cue>, Misread> {
    let first = lines(bytes).find(|it| !it.text.is_empty());
    let first = first.unwrap_or(Line { number: 1, text: String::new(), is_utf8: true });
    if first.is_utf8 && !first.text.starts_with(SIGNATURE) {
        return Err(first.misread("is not WEBVTT; convert the file with: ffmpeg -i FILE FILE.vtt"));
    }
    read(bytes).collect()
}

/// Each cue, as soon as the line after its text has been read.
pub fn read(input: impl BufRead) -> impl Iterator<Item = Result<Cue, Misread>> {
    let mut block = Block::Empty;
    let end = Line { number: 0, text: String::new(), is_utf8: true };
    lines(input).chain([end]).flat_map(move |line| {
        let (ended, next) = mem::take(&mut block).follow(line);
        let (next, misread) =
            next.map_or_else(|it| (Block::Misread, Some(Err(it))), |it| (it, None));
        block = next;
        ended.into_iter().chain(misread)
    })
}

impl Block {
    /// Returns what the `line` ends, and what it is a part of.
    fn follow(self, line: Line) -> (Option<Result<Cue, Misread>>, Result<Self, Misread>) {
        let first_word = line.text.split_whitespace().next().unwrap_or_default();
        let is_comment = match &self {
            Self::Empty => first_word == "NOTE",
            block => matches!(block, Self::Other { is_comment: true }),
        };
        let cue =
            line.text.contains("-->").then(|| timed(&line)).filter(|it| it.is_ok() || !is_comment);
        let next = match (self, cue) {
            _ if !line.is_utf8 => Err(line.misread("is not UTF-8; save the file in that encoding")),
            (Self::Cue(_, Some(last)), Some(next))
                if last.text.bytes().all(|it| it.is_ascii_digit()) =>
            {
                let problem =
                    "may be text or the next cue's number; put an empty line between the cues";
                return (Some(Err(last.misread(problem))), next);
            }
            (Self::Cue(cue, _), Some(next)) => return (Some(Ok(cue)), next),
            (_, Some(next)) => next,
            (Self::Cue(cue, _), None) if line.text.is_empty() => {
                return (Some(Ok(cue)), Ok(Self::Empty));
            }
            (Self::Unknown(first), None) => {
                let problem = "is in no cue; a cue has times such as 00:01.000 --> 00:02.500, \
                    and then text with no empty line in it";
                let next = if line.text.is_empty() { Self::Empty } else { Self::Misread };
                return (Some(Err(first.misread(problem))), Ok(next));
            }
            _ if line.text.is_empty() => Ok(Self::Empty),
            (Self::Empty, None) if OTHER_BLOCKS.contains(&first_word) => {
                Ok(Self::Other { is_comment })
            }
            (Self::Empty, None) => Ok(Self::Unknown(line)),
            (Self::Cue(mut cue, last), None) => {
                cue.text.extend(last.map(|_| '\n'));
                cue.text.push_str(&line.text);
                match cue.text.len() {
                    ..=MAX_TEXT_BYTES => Ok(Self::Cue(cue, Some(line))),
                    _ => Err(line.misread("makes its cue longer than 2,048 bytes; split the cue")),
                }
            }
            (block @ (Self::Other { .. } | Self::Misread), None) => Ok(block),
        };
        (None, next)
    }
}

/// The cue that begins with this line of times.
fn timed(line: &Line) -> Result<Block, Misread> {
    let times = line.text.split_once("-->").and_then(|(start, rest)| {
        Some((timestamp(start.trim())?, timestamp(rest.split_whitespace().next()?)?))
    });
    match times {
        Some((start, end)) if end < start => Err(line.misread("ends before it begins")),
        Some((start, end)) => Ok(Block::Cue(Cue { start, end, text: String::new() }, None)),
        None => Err(line.misread("does not have two times such as 00:01.000 --> 00:02.500")),
    }
}

/// `01:02:03.456`, in which the hours and the fraction may be left out, and the point may be a comma.
fn timestamp(text: &str) -> Option<TimeDelta> {
    let number = |it: &str| it.parse::<u32>().ok().filter(|_| !it.starts_with('+')).map(i64::from);
    let (clock, fraction) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    let seconds = match *Option::<Vec<_>>::from_iter(clock.split(':').map(number))? {
        [minutes @ ..60_000, seconds @ ..60] => minutes * 60 + seconds,
        [hours @ ..1_000, minutes @ ..60, seconds @ ..60] => (hours * 60 + minutes) * 60 + seconds,
        _ => return None,
    };
    let millis = number(fraction)? * 1_000 / 10_i64.checked_pow(fraction.len() as u32)?;
    Some(TimeDelta::secs(seconds) + TimeDelta::millis(millis))
}

/// Each ends at CR, LF or both, and loses any space and byte-order mark at its ends.
fn lines(input: impl BufRead) -> impl Iterator<Item = Line> {
    let (mut bytes, mut last) = (Read::bytes(input).map_while(Result::ok), 0);
    let mut bytes =
        iter::from_fn(move || bytes.find(|&it| [mem::replace(&mut last, it), it] != *b"\r\n"))
            .peekable();
    (1..).map_while(move |number| {
        bytes.peek()?;
        let line = bytes.by_ref().take_while(|it| !b"\r\n".contains(it));
        let line = Vec::from_iter(line.take(MAX_LINE_BYTES));
        let text = String::from_utf8_lossy(&line);
        let text = text.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}').into();
        Some(Line { number, text, is_utf8: str::from_utf8(&line).is_ok() && !line.contains(&0) })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "WEBVTT\n\n00:00:01.000 --> 00:00:02.500\nGoal\n\n00:00:03.500 --> 00:00:05.000\nHors-jeu déjà\n";

    fn cues(text: &str) -> Vec<(i64, i64, String)> {
        let cues = read_file(text.as_bytes()).unwrap().into_iter();
        cues.map(|it| (it.start.as_millis(), it.end.as_millis(), it.text)).collect()
    }

    #[test]
    fn cues_are_read_whatever_lies_between_them() {
        let text = "WEBVTT\n\nNOTE a --> b\n\nfirst\n00:01.500 --> 01:00:02.000 line:0\r\n<i>One</i>\r\ntwo\r\n\r\n\
            00:03.000 --> 00:04.000\nLast";
        assert_eq!(
            cues(text),
            [(1_500, 3_602_000, "<i>One</i>\ntwo".into()), (3_000, 4_000, "Last".into())]
        );
    }

    #[test]
    fn a_file_as_people_save_or_type_it_gives_the_clean_files_cues() {
        assert_eq!(
            cues(CLEAN),
            [(1_000, 2_500, "Goal".into()), (3_500, 5_000, "Hors-jeu déjà".into())]
        );
        for (clean, typed) in [
            ("\n", "\r"),
            ("\n", "\r\n"),
            ("\n", " \t\n"),
            ("\n\n", "\n"),
            ("\n\n", "\n\n\n7\n"),
            (".", ","),
            (".500", ".5"),
            (".500", ".5000"),
            (".000", ""),
            ("00:00:0", "0:"),
            (" --> ", "-->"),
            ("WEBVTT", "\u{feff}\nWEBVTT - a title\nKind: captions\n\nSTYLE\n::cue { color: red }"),
            ("Goal\n", "Goal\n\n\u{feff}WEBVTT\n\nNOTE\ntwo\nlines\n"),
        ] {
            assert_eq!(cues(&CLEAN.replace(clean, typed)), cues(CLEAN), "{typed:?}");
        }
    }

    #[test]
    fn what_cannot_be_understood_is_named_by_its_line() {
        for (clean, typed, line, problem) in [
            ("WEBVTT", "1", 1, "not WEBVTT"),
            ("03.500 -->", "03.500 ->", 6, "in no cue"),
            ("03.500 -->", "03.500 –>", 6, "in no cue"),
            ("03.500", "03:12", 6, "two times"),
            ("03.500", "73.500", 6, "two times"),
            ("03.500", "O3.500", 6, "two times"),
            ("03.500", "06.500", 6, "ends before"),
            ("Goal", "\nGoal", 5, "in no cue"),
            ("Goal\n\n", "Goal\n2\n", 5, "next cue's number"),
            ("Goal", &"Goal".repeat(600), 4, "longer"),
        ] {
            let error = read_file(CLEAN.replace(clean, typed).as_bytes()).unwrap_err();
            assert!(error.line == line && error.problem.contains(problem), "{typed}: {error}");
        }
        let latin1 = Vec::from_iter(CLEAN.chars().map(|it| it as u8));
        let utf16 = Vec::from_iter(CLEAN.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [latin1, utf16] {
            assert!(read_file(&bytes).unwrap_err().problem.contains("UTF-8"));
        }
    }

    #[test]
    fn a_pipe_gives_each_cue_at_its_empty_line_and_goes_on_after_a_mistake() {
        struct Open;
        impl Read for Open {
            fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
                panic!("it waited for more")
            }
        }
        let written = &b"0:00 --> soon\rLost\r\r0:00 --> 0:02\rGoal\r\r"[..];
        let mut cues = read(std::io::BufReader::new(written.chain(Open)));
        assert_eq!(cues.next().unwrap().unwrap_err().line, 1);
        assert_eq!(cues.next().unwrap().unwrap().text, "Goal");
    }
}
