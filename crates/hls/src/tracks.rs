//! Finds out which tracks a rendition has had, by probing one piece for each change of them.

use std::collections::HashMap;

use swarmcast_media::hls::Description;

use super::cutter::Cutter;
use super::index::{Heading, Timeline};
use super::pieces::Piece;
use crate::log::Archive;

/// By [`Piece::tracks`].
#[derive(Default)]
pub(super) struct Descriptions(HashMap<u32, Description>);

impl Descriptions {
    /// Brings the `heading` of a `rendition` up to the end of its `timeline`. It may wait for the disk.
    pub fn follow(
        &mut self,
        heading: &mut Heading,
        rendition: usize,
        timeline: &Timeline,
        archive: &Archive,
    ) {
        let own = Vec::from_iter(timeline.pieces.iter().filter(|it| it.rendition() == rendition));
        let own = if own.is_empty() { Vec::from_iter(&timeline.pieces) } else { own };
        for alike in own.chunk_by(|one, next| one.tracks == next.tracks) {
            let mut held = alike.iter().rev().filter(|it| !it.is_lost).take(3);
            if let Some(description) = held.find_map(|it| self.of(it, archive)) {
                heading.languages.follow(&description, alike[0].date);
                heading.description = description;
            }
        }
    }

    fn of(&mut self, piece: &Piece, archive: &Archive) -> Option<Description> {
        if let Some(known) = self.0.get(&piece.tracks) {
            return Some(known.clone());
        }
        let (first, count) = piece.generations();
        let mut description =
            Cutter::after(&archive.read(first, count).ok()?).description()?.clone();
        // Captions show only while somebody speaks.
        description.captions = std::array::from_fn(|at| piece.captions >> at & 1 == 1);
        self.0.insert(piece.tracks, description.clone());
        Some(description)
    }
}
