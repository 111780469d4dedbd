//! Keeps the input's dates with its bytes until those are whole packets.

use std::collections::VecDeque;

use swarmcast_proto::Instant;

use super::{Chunk, Reader};
use crate::{Damage, InputError};

/// Beyond this many reads held, the oldest share a date.
const MAX_DATES: usize = 1_024;

/// A [`Reader`] that dates each chunk by its first byte, which it may have held for any time.
#[derive(Default)]
pub struct TimestampedReader {
    reader: Reader,
    /// The date of each read that may not all have come out, and where in the input it ends.
    ends: VecDeque<(Instant, u64)>,
    taken: u64,
    /// Nothing before this place in the input is still to come out.
    given: u64,
    last_came: Option<Instant>,
}

impl TimestampedReader {
    pub fn push(
        &mut self,
        came: Instant,
        bytes: &[u8],
    ) -> Result<Vec<(Instant, Chunk)>, InputError> {
        self.taken += bytes.len() as u64;
        self.last_came = Some(came);
        self.ends.push_back((came, self.taken));
        let chunks = self.reader.push(bytes)?;
        Ok(self.date(chunks))
    }

    pub fn finish(&mut self) -> Result<Vec<(Instant, Chunk)>, InputError> {
        let chunks = self.reader.finish()?;
        let (mut dated, mut packets) = (self.date(chunks), Vec::new());
        self.reader.layouts.finish(&mut packets);
        let held = (!packets.is_empty()).then_some(Chunk { packets, keyframe: false });
        dated.extend(self.last_came.zip(held));
        Ok(dated)
    }

    pub fn damage(&self) -> Damage {
        self.reader.damage()
    }

    /// Whether it has AAC that nothing can decode, since its layout was given before the stream was joined.
    pub fn lacks_sound_layout(&self) -> bool {
        self.reader.layouts.is_missing
    }

    /// Damage among the chunks is not counted until after them, which makes their dates earlier.
    fn date(&mut self, chunks: Vec<Chunk>) -> Vec<(Instant, Chunk)> {
        let mut dated = Vec::new();
        for mut chunk in chunks {
            let (came, _) = *self.ends.front().expect("every byte was in a read");
            self.pass(self.given + chunk.packets.len() as u64);
            if chunk.keyframe {
                self.reader.preamble.complete(&mut chunk.packets);
            }
            self.reader.layouts.complete(&mut chunk.packets);
            dated.push((came, chunk));
        }
        self.pass(self.reader.held_from());
        // Endless damage behind a held packet must not grow the list.
        if self.ends.len() > MAX_DATES {
            self.ends[1].0 = self.ends[0].0;
            self.ends.pop_front();
        }
        dated
    }

    fn pass(&mut self, place: u64) {
        self.given = place;
        self.ends.drain(..self.ends.partition_point(|&(_, end)| end <= place));
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;
    use crate::ts::PACKET_BYTES;
    use crate::ts::samples::clock_reading;

    fn dates_s(reader: &mut TimestampedReader, came_s: i64, bytes: &[u8]) -> Vec<i64> {
        let chunks = reader.push(Instant::ZERO + TimeDelta::secs(came_s), bytes).unwrap();
        chunks.iter().map(|(came, _)| (*came - Instant::ZERO).as_millis() / 1_000).collect()
    }

    #[test]
    fn a_packet_that_waited_for_its_last_bytes_is_dated_by_its_first() {
        let (mut reader, stream) = (TimestampedReader::default(), clock_reading(0).repeat(8));
        let (first, rest) = stream.split_at(7 * PACKET_BYTES + 1);
        assert_eq!(dates_s(&mut reader, 1, first), [1]);
        assert_eq!(dates_s(&mut reader, 20, rest), [1]);
        assert_eq!(dates_s(&mut reader, 21, &stream), [21]);
    }

    #[test]
    fn damage_does_not_leave_dates_behind_for_good() {
        let (mut reader, stream) = (TimestampedReader::default(), clock_reading(0).repeat(8));
        dates_s(&mut reader, 1, &stream);
        (0..50).for_each(|_| _ = dates_s(&mut reader, 2, &[0; 777]));
        dates_s(&mut reader, 3, &stream);
        assert_eq!(dates_s(&mut reader, 4, &stream), [4]);
    }
}
