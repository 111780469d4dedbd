//! Turns a log's generations into files. A file has one timeline, so jumps in CMAF's timestamps are
//! closed in MP4 too. It also has one container and one initialisation segment, so a change of
//! either begins another file. Sound that changed its layout between keyframes has files of its own.

use crate::assembler::Placed;
use crate::remuxer::remuxable;
use crate::{Assembler, Container, Format, mp4, ts};

/// The next bytes of a recording.
pub struct Exported {
    /// Whole packets, or a whole chunk.
    pub bytes: Vec<u8>,
    /// They are the first of a file, which is in this container.
    pub begins_file: Option<Container>,
}

/// One rendition's recording.
#[derive(Default)]
pub struct Exporter {
    format: Format,
    assembler: Assembler,
    muxer: ts::Muxer,
    /// Of the file that is being written.
    container: Option<Container>,
    /// The assembler's offset as that file began. Until it changes, chunks stay as they were signed.
    first_offset: i64,
    /// They follow the file that is being written, which ends at the next keyframe.
    sound_files: mp4::SoundFiles,
}

impl Exporter {
    /// For a recording of which nothing has been written yet.
    pub fn new(format: Format) -> Self {
        Self { format, ..Self::default() }
    }

    /// The next picture is to keep its distance from the last, however long, by a clock that is
    /// `lead` ticks ahead of that one's.
    pub(crate) fn keep_clock(&mut self, lead: i64) {
        self.assembler.keep_clock(lead);
    }

    /// The recording has ended: returns the files that were still held.
    pub fn finish(&mut self) -> Vec<Exported> {
        self.sound_files.take().map(Exported::in_own_file).collect()
    }

    /// Takes the next generation or part. After a gap, that must be a keyframe.
    pub fn push_bytes(&mut self, bytes: &[u8], keyframe: bool) -> Vec<Exported> {
        let carried = self.assembler.push_bytes(bytes, keyframe, true);
        self.export(carried, bytes)
    }

    fn export(&mut self, carried: Option<Container>, bytes: &[u8]) -> Vec<Exported> {
        if carried == Some(Container::Ts) {
            let packets = Exported::in_ts(bytes.to_vec(), &mut self.container);
            return self.finish().into_iter().chain([packets]).collect();
        }
        let mut exported = Vec::new();
        while let Some(Placed { chunk, init, is_new_init, offset }) = self.assembler.next_chunk() {
            let earlier = exported.len();
            if chunk.keyframe {
                exported.extend(self.sound_files.take().map(Exported::in_own_file));
            }
            let needs_init = is_new_init || exported.len() > earlier;
            if let Some(video) = remuxable(init).filter(|_| self.format == Format::Ts) {
                let mut packets = Vec::new();
                self.muxer.write(&chunk, video, init, offset, &mut packets);
                exported.push(Exported::in_ts(packets, &mut self.container));
                continue;
            }
            self.container = Some(Container::Mp4);
            let signed = [&chunk.event_boxes[..], &chunk.bytes].concat();
            let shifted = mp4::shifted(&signed, init, offset - self.first_offset);
            exported.push(match shifted.filter(|_| !needs_init) {
                Some(bytes) => Exported { bytes, begins_file: None },
                None => {
                    self.first_offset = offset;
                    let bytes = [&init.bytes[..], &signed].concat();
                    Exported { bytes, begins_file: self.container }
                }
            });
            self.sound_files.push(&chunk, init, offset - self.first_offset);
        }
        exported
    }
}

impl Exported {
    fn in_own_file(bytes: Vec<u8>) -> Self {
        Self { bytes, begins_file: Some(Container::Mp4) }
    }

    fn in_ts(bytes: Vec<u8>, container: &mut Option<Container>) -> Self {
        let is_change = container.replace(Container::Ts) != Some(Container::Ts);
        Self { bytes, begins_file: container.filter(|_| is_change) }
    }
}
