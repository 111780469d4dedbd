//! Hands the segments of an HLS input to the writer. Each rendition is a session, with its number
//! for that of the input.

use std::collections::BTreeMap;
use std::sync::OnceLock;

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

/// A label for each input and track.
type Labels = BTreeMap<(u8, u8), Label>;

/// Its sessions end when it is dropped.
pub struct HlsTap {
    tap: InputTap,
    state: Mutex<State>,
    /// The last entries that earlier runs saved.
    earlier: OnceLock<Labels>,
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

    /// The last entry of this track that was saved whole, in this run or an earlier one.
    pub fn last_saved(&self, input: u8, track: u8) -> Option<Label> {
        let mut state = self.state.lock();
        if let Some(&last) = state.last.get(&(input, track)) {
            return Some(last);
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
    fn read_tail(&self) -> Labels {
        let (disk, mut len) = (segments_of(&self.tap.data), 0);
        let (mut labels, mut ends) = (Labels::new(), BTreeMap::new());
        for (number, _) in disk.list().unwrap_or_default().into_iter().rev() {
            let bytes = disk.read(number).unwrap_or_default();
            let records = Vec::from_iter(pieces(&bytes).filter_map(|piece| match piece {
                Piece::Record(record) => Record::decode(record),
                _ => None,
            }));
            for record in records.iter().rev() {
                let end = *ends.entry(record.session.id).or_insert(record.end());
                if let Some((label, &box_len)) = record.label().zip(record.bytes().first_chunk())
                    && label.kind != LabelKind::Missing
                    && u64::from(u32::from_be_bytes(box_len)) <= end.saturating_sub(record.offset)
                {
                    let last = labels.entry((record.session.input, label.track)).or_insert(label);
                    if is_ahead(&label, last) {
                        *last = label;
                    }
                }
            }
            len += bytes.len();
            if len >= TAIL_BYTES {
                break;
            }
        }
        labels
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
