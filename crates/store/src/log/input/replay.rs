//! Reads the saved input from end to end, checking everything. It is safe beside a running origin.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use super::mends::Mends;
use super::record::{Content, Record, SentAs};
use super::{reserves_of, segments_of};
use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};
use crate::log::walk::{Step, walk};
use crate::log::{Finding, Flaw, LogError};

/// The next thing in the saved input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InputFinding {
    /// A record that has not come before.
    Intact(Record),
    /// The log has the same video, in this run.
    SentAs(SentAs),
    /// The origin could not save the input that came at about this time, since 1970.
    Unsaved(Duration),
    /// Something about the files, as a log's might show. It is never a generation.
    Other(Finding),
}

/// The first record that can be read at the start of this `segment`, or of those that follow it.
pub fn first_record_from(input: &Folder, segment: u64) -> Option<Record> {
    let mut segments = (segment..).take_while(|&it| input.path_of(it).exists());
    segments.find_map(|it| input.first_in(it, Record::decode))
}

/// What the newest segment has of the last session of this `input`, from where a reader can begin, and
/// when the end of that came.
pub(super) fn last_saved(data: &Path, input: u8) -> Option<(Vec<u8>, Duration)> {
    let folder = segments_of(data);
    let segment = folder.read(folder.list().ok()?.last()?.0).ok()?;
    let records = pieces(&segment).filter_map(|it| match it {
        Piece::Record(record) => Record::decode(record),
        _ => None,
    });
    let records =
        Vec::from_iter(records.filter(|it| it.session.input == input && !it.bytes().is_empty()));
    let last = records.last()?;
    let mut session = records.iter().filter(|it| it.session == last.session);
    let mut stream = session.find_map(|it| match &it.content {
        Content::Bytes { headers: Some(headers), bytes } => Some([&headers[..], bytes].concat()),
        _ => None,
    })?;
    session.for_each(|it| stream.extend(it.bytes()));
    Some((stream, last.time))
}

/// Shows `visit` all the input that is saved in the folder `data`, oldest first, until it fails.
pub fn replay_input<E: From<LogError>>(
    data: &Path,
    visit: impl FnMut(InputFinding) -> Result<(), E>,
) -> Result<(), E> {
    replay_sessions(data, &segments_of(data), visit)
}

/// The same, for what encoders sent while they were not on air.
pub fn replay_reserves<E: From<LogError>>(
    data: &Path,
    visit: impl FnMut(InputFinding) -> Result<(), E>,
) -> Result<(), E> {
    replay_sessions(data, &reserves_of(data), visit)
}

fn replay_sessions<E: From<LogError>>(
    data: &Path,
    folder: &Folder,
    mut visit: impl FnMut(InputFinding) -> Result<(), E>,
) -> Result<(), E> {
    // Neither is made until it is needed.
    if !folder.path().exists() && !folder.path().with_extension("ends").exists() {
        return Ok(());
    }
    // How far each session has got, and whether a gap in it has been accounted for.
    let mut sessions = BTreeMap::<u64, (u64, bool)>::new();
    let mends = std::cell::LazyCell::new(|| Mends::of(data));
    walk(data, folder, 0..u64::MAX, |step| {
        let (record, place) = match step {
            Step::Record(record, place) => match SentAs::decode(record) {
                Some(sent) => return visit(InputFinding::SentAs(sent)),
                None => (Record::decode(record), place),
            },
            Step::Found(finding) => {
                sessions.values_mut().for_each(|(_, is_excused)| *is_excused = true);
                return visit(InputFinding::Other(finding));
            }
        };
        let flawed = |flaw| InputFinding::Other(place.flawed(flaw));
        let Some(record) = record else { return visit(flawed(Flaw::Unknown)) };
        let is_first = !sessions.contains_key(&record.session.id);
        let (reached, is_excused) = sessions.entry(record.session.id).or_insert((0, true));
        if record.offset > *reached {
            for mend in mends.within(record.session.id, *reached..record.offset, is_first) {
                if mend.offset > *reached && !*is_excused {
                    visit(flawed(Flaw::InputMissing(mend.offset - *reached)))?;
                }
                *reached = mend.end();
                visit(InputFinding::Intact(mend))?;
            }
        }
        if record.content == Content::Unsaved {
            if !std::mem::replace(is_excused, true) || is_first {
                visit(InputFinding::Unsaved(record.time))?;
            }
            return Ok(());
        } else if record.offset < *reached {
            return visit(flawed(Flaw::InputRepeated));
        } else if record.offset > *reached && !*is_excused {
            visit(flawed(Flaw::InputMissing(record.offset - *reached)))?;
        }
        (*reached, *is_excused) = (record.end(), false);
        visit(InputFinding::Intact(record))
    })
}
