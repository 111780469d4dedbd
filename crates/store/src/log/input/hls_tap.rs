//! Hands the segments of an HLS input to the writer. Each rendition is a session, with its number
//! for that of the input.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use swarmcast_media::TsHandling;
use swarmcast_media::objects::Label;

use super::record::{Content, Record, USUAL_BYTES};
use super::tap::InputTap;
use crate::clock;

/// Its sessions end when it is dropped.
pub struct HlsTap {
    tap: InputTap,
    /// For each input, the record that would end its session now.
    ends: Mutex<BTreeMap<u8, Record>>,
}

impl HlsTap {
    /// It saves nothing yet.
    pub fn new(tap: InputTap) -> Self {
        Self { tap, ends: Mutex::default() }
    }

    /// Saves an entry with its initialisation section. It never waits for the disk.
    pub fn save(&self, input: u8, label: &Label, init: &[u8], bytes: &[u8]) {
        let (whole, mut ends, time) = (label.write(init, bytes), self.ends.lock(), clock::wall());
        let end = ends.entry(input).or_insert_with(|| {
            let session = self.tap.new_session(input, TsHandling::Package);
            Record { session, offset: 0, time, content: Content::End }
        });
        end.time = time.max(end.time);
        for (nth, bytes) in whole.chunks(USUAL_BYTES).enumerate() {
            let headers = (nth == 0).then(|| Label::HEADERS.into());
            let record =
                Record { content: Content::Bytes { headers, bytes: bytes.into() }, ..*end };
            end.offset = record.end();
            self.tap.shared.push(record, false);
        }
    }
}

impl Drop for HlsTap {
    fn drop(&mut self) {
        let ends = std::mem::take(self.ends.get_mut());
        ends.into_values().for_each(|end| self.tap.shared.push(end, false));
    }
}
