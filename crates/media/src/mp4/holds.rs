//! Compares two endings of a file by their frames, since one that stops early closes its last chunk early.

use std::collections::BTreeMap;

use super::{Framer, Kind, Unit};

/// Whether each track of the chunks `new` begins with all that it has in the chunks `old`. The file's
/// `start` has their initialisation segment.
pub fn holds_chunks(start: &[u8], old: &[u8], new: &[u8]) -> bool {
    let ((old, is_whole), (new, _)) = (tracks(start, old), tracks(start, new));
    is_whole && old.iter().all(|(id, data)| new.get(id).is_some_and(|it| it.starts_with(data)))
}

/// Each track's data, with the events under no id, and whether that is all that the `chunks` have.
fn tracks(start: &[u8], chunks: &[u8]) -> (BTreeMap<Option<u32>, Vec<u8>>, bool) {
    let (mut framer, mut tracks) = (Framer::default(), BTreeMap::<_, Vec<u8>>::new());
    let init = super::Init::parse(start.into(), 0).filter(|it| !it.has_unplayed_tracks);
    let Some(init) = init else { return (tracks, false) };
    framer.init = Some(init.clone());
    framer.push(chunks);
    while let Some(unit) = framer.next_unit() {
        let Unit::Chunk(chunk) = unit else { return (tracks, false) };
        let pictures = chunk.samples.iter().filter(|it| it.kind == Kind::Video).cloned();
        for sample in pictures.chain(chunk.samples_of(&init.audio)) {
            tracks.entry(Some(sample.track_id)).or_default().extend(&chunk.bytes[sample.data]);
        }
        tracks.entry(None).or_default().extend(chunk.event_boxes);
    }
    (tracks, framer.is_empty() && framer.damage.bytes == 0)
}
