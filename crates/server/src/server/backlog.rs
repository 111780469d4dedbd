//! Holds input while the log's disk stands still. Live input is saved as it is read, so to stop
//! reading would lose it from the recording too. See journal 1704.

use std::collections::VecDeque;

use swarmcast_proto::MAX_RENDITIONS;

use crate::{IngestError, Input};

/// As much as may wait to be saved.
const MOST_BYTES: usize = 128_000_000;

/// What one poll of the inputs gave.
pub struct Polled {
    pub input: Result<Option<Input>, IngestError>,
    /// An encoder's timestamps had leapt by then.
    pub has_leapt: bool,
}

#[derive(Default)]
pub struct Backlog {
    held: VecDeque<Polled>,
    bytes: usize,
    /// By rendition: a part has been dropped, so the rest of its group of pictures must be.
    awaits_keyframe: [bool; MAX_RENDITIONS],
    /// A leap came with a part that has been dropped.
    has_leapt: bool,
}

impl Backlog {
    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    /// Whether it holds the input's end or its failure, after which there is nothing to poll.
    pub fn has_end(&self) -> bool {
        self.held.back().is_some_and(|it| matches!(it.input, Err(_) | Ok(Some(Input::End))))
    }

    /// If it is full, the oldest video makes way. Returns whether that has just begun.
    pub fn push(&mut self, polled: Polled) -> bool {
        let has_begun = self.is_full() && !self.awaits_keyframe.contains(&true);
        while self.is_full() {
            if let Some(Ok(Some(Input::Media(part)))) = self.take_oldest() {
                self.awaits_keyframe[usize::from(part.rendition)] = true;
            }
        }
        self.bytes += bytes_of(&polled);
        self.held.push_back(polled);
        has_begun
    }

    pub fn pop(&mut self) -> Option<Polled> {
        loop {
            let input = self.take_oldest()?;
            if let Ok(Some(Input::Media(part))) = &input {
                let awaits_keyframe = &mut self.awaits_keyframe[usize::from(part.rendition)];
                *awaits_keyframe &= !part.keyframe;
                if *awaits_keyframe {
                    continue;
                }
            }
            return Some(Polled { input, has_leapt: std::mem::take(&mut self.has_leapt) });
        }
    }

    fn take_oldest(&mut self) -> Option<Result<Option<Input>, IngestError>> {
        let polled = self.held.pop_front()?;
        self.bytes -= bytes_of(&polled);
        self.has_leapt |= polled.has_leapt;
        Some(polled.input)
    }
}

fn bytes_of(polled: &Polled) -> usize {
    if let Ok(Some(Input::Media(part))) = &polled.input { part.bytes.len() } else { 0 }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use swarmcast_media::{MediaTime, Part};
    use swarmcast_proto::Instant;

    use super::*;

    /// Holds so many parts, of which a hundred fill it and every tenth is a keyframe. The first
    /// comes with a leap. Returns the numbers of those that come out, and how often it told of a loss.
    fn hold(count: u32) -> (Vec<u32>, usize) {
        let mut backlog = Backlog::default();
        let push = |&number: &u32| {
            let part = Part {
                rendition: 0,
                came: Instant::ZERO,
                time: MediaTime::from_ticks(0),
                bytes: vec![0; MOST_BYTES / 100],
                keyframe: number % 10 == 0,
                frames: number,
                start: Duration::ZERO,
                duration: Duration::ZERO,
            };
            backlog.push(Polled { input: Ok(Some(Input::Media(part))), has_leapt: number == 0 })
        };
        let (losses, mut numbers) = ((0..count).filter(push).count(), Vec::new());
        while let Some(Polled { input: Ok(Some(Input::Media(part))), has_leapt }) = backlog.pop() {
            assert_eq!(has_leapt, numbers.is_empty());
            numbers.push(part.frames);
        }
        (numbers, losses)
    }

    #[test]
    fn it_loses_nothing_until_it_is_full_and_then_the_oldest_up_to_a_keyframe() {
        assert_eq!(hold(100), (Vec::from_iter(0..100), 0));
        assert_eq!(hold(115), (Vec::from_iter(20..115), 1));
    }
}
