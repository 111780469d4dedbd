//! Hands the segments of an HLS input to the writer. Each rendition is a session, with its number
//! for that of the input.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_media::TsHandling;
use swarmcast_media::objects::{Label, LabelKind};

use super::record::{Content, Record, USUAL_BYTES};
use super::segments_of;
use super::tap::InputTap;
use crate::clock;
use crate::log::disk::Disk;
use crate::log::frame::{Piece, pieces};

/// The last entry of every track is within this much of the end of the saved input.
const TAIL_BYTES: usize = 64 << 20;
/// What was noted this long before a track's newest entry is not part of its backlog.
const MAX_BACKLOG: Duration = Duration::from_secs(600);

/// A label for each input and track.
type Labels = BTreeMap<(u8, u8), Label>;

/// How far a track has been saved.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The entry to go on after, or with if it is missing.
    pub last: Label,
    /// That of the newest entry that was noted.
    pub date: Duration,
}

/// Its sessions end when it is dropped.
pub struct HlsTap {
    tap: InputTap,
    state: Mutex<State>,
    /// That of earlier runs, for each input and track.
    earlier: OnceLock<BTreeMap<(u8, u8), Progress>>,
}

#[derive(Default)]
struct State {
    /// For each input, the record that would end its session now.
    ends: BTreeMap<u8, Record>,
    last: Labels,
}

impl HlsTap {
    /// It saves nothing yet.
    pub fn new(tap: InputTap) -> Self {
        Self { tap, state: Mutex::default(), earlier: OnceLock::new() }
    }

    /// Saves an entry with its initialisation section. It never waits for the disk.
    pub fn save(&self, input: u8, label: &Label, init: &[u8], bytes: &[u8]) {
        let (whole, mut state) = (label.write(init, bytes), self.state.lock());
        for (nth, bytes) in whole.chunks(USUAL_BYTES).enumerate() {
            self.push(&mut state, input, (nth == 0).then(|| Label::HEADERS.into()), bytes);
        }
        let last = state.last.get(&(input, label.track));
        if label.kind != LabelKind::Missing && !last.is_some_and(|it| is_ahead(it, label)) {
            state.last.insert((input, label.track), *label);
        }
    }

    /// That of this run, or else of an earlier one. A backlog which that left is still to be fetched.
    pub fn progress(&self, input: u8, track: u8) -> Option<Progress> {
        let mut state = self.state.lock();
        if let Some(&last) = state.last.get(&(input, track)) {
            return Some(Progress { last, date: last.date });
        }
        // The disk may take a while, and until a run has saved something it is exported from the log.
        if state.ends.is_empty() {
            self.push(&mut state, input, None, Label::HEADERS);
        }
        drop(state);
        self.earlier.get_or_init(|| self.read_tail()).get(&(input, track)).copied()
    }

    fn push(&self, state: &mut State, input: u8, headers: Option<Vec<u8>>, bytes: &[u8]) {
        let time = clock::wall();
        let end = state.ends.entry(input).or_insert_with(|| {
            let session = self.tap.new_session(input, TsHandling::Package);
            Record { session, offset: 0, time, content: Content::End }
        });
        end.time = time.max(end.time);
        let record = Record { content: Content::Bytes { headers, bytes: bytes.into() }, ..*end };
        end.offset = record.end();
        self.tap.shared.push(record, false);
    }

    /// Reads the records from the newest back. What cannot be read is taken not to be there.
    fn read_tail(&self) -> BTreeMap<(u8, u8), Progress> {
        let (disk, mut len) = (segments_of(&self.tap.data), 0);
        let (mut tracks, mut ends) = (BTreeMap::new(), BTreeMap::new());
        for (number, _) in disk.list().unwrap_or_default().into_iter().rev() {
            let bytes = disk.read(number).unwrap_or_default();
            let records = Vec::from_iter(pieces(&bytes).filter_map(|piece| match piece {
                Piece::Record(record) => Record::decode(record),
                _ => None,
            }));
            for record in records.iter().rev() {
                let end = *ends.entry(record.session.id).or_insert(record.end());
                if let Some((label, &box_len)) = record.label().zip(record.bytes().first_chunk())
                    && u64::from(u32::from_be_bytes(box_len)) <= end.saturating_sub(record.offset)
                {
                    let own = Progress { last: label, date: label.date };
                    let track = tracks.entry((record.session.input, label.track)).or_insert(own);
                    track.date = track.date.max(label.date);
                    // The last that was saved in its turn, or else the first that was noted.
                    if matches!(track.last.kind, LabelKind::Missing | LabelKind::Early)
                        && label.date + MAX_BACKLOG > track.date
                    {
                        track.last = label;
                    }
                }
            }
            len += bytes.len();
            if len >= TAIL_BYTES {
                break;
            }
        }
        tracks
    }
}

/// Whether an entry follows in its playlist one that was saved `later`.
fn is_ahead(label: &Label, later: &Label) -> bool {
    label.kind == LabelKind::Early && later.kind != LabelKind::Early && label.date > later.date
}

impl Drop for HlsTap {
    fn drop(&mut self) {
        let ends = std::mem::take(&mut self.state.get_mut().ends);
        ends.into_values().for_each(|end| self.tap.shared.push(end, false));
    }
}
