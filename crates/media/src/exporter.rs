//! Turns a log's generations into files. A file has one timeline, so jumps in CMAF's timestamps are
//! closed in MP4 too. It also has one container and one initialisation segment, so a change of
//! either begins another file. Sound that changed its layout between keyframes has files of its own.

use crate::assembler::Placed;
use crate::mp4_file::Mp4File;
use crate::remuxer::remuxable;
use crate::sound_repeats::SoundRepeats;
use crate::{Assembler, Container, Format, ts};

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
    ts_file: TsFile,
    /// Of the file that is being written.
    container: Option<Container>,
    mp4_file: Mp4File,
    repeats: SoundRepeats,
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

    /// The next MPEG-TS has nothing to do with the last.
    pub(crate) fn change_clock(&mut self) {
        self.ts_file.was_muxed.take_if(|was_muxed| !*was_muxed);
    }

    /// The next MPEG-TS is to stay as it came.
    pub(crate) fn keep_bytes(&mut self) {
        (self.ts_file.restamper, self.ts_file.was_muxed) = (ts::Restamper::default(), Some(false));
    }

    /// The recording has ended: returns the files that were still held.
    pub fn finish(&mut self) -> Vec<Exported> {
        self.mp4_file.release().into_iter().chain(self.mp4_file.take_sound_files()).collect()
    }

    /// Takes the next generation or part. After a gap, that must be a keyframe.
    pub fn push_bytes(&mut self, bytes: &[u8], keyframe: bool) -> Vec<Exported> {
        let carried = self.assembler.push_bytes(bytes, keyframe, true);
        self.export(carried, bytes)
    }

    fn export(&mut self, carried: Option<Container>, bytes: &[u8]) -> Vec<Exported> {
        if carried == Some(Container::Ts) {
            let packets = self.ts_file.write(bytes.to_vec(), false, &mut self.container);
            return self.finish().into_iter().chain([packets]).collect();
        }
        let mut exported = Vec::new();
        while let Some(Placed { chunk, init, is_new_init, offset }) = self.assembler.next_chunk() {
            let chunk = self.repeats.drop_from(chunk, init, offset);
            if is_new_init {
                exported.extend(self.mp4_file.release());
            }
            let earlier = exported.len();
            if chunk.keyframe {
                exported.extend(self.mp4_file.take_sound_files());
            }
            let needs_init = is_new_init || exported.len() > earlier;
            if let Some(video) = remuxable(init).filter(|_| self.format == Format::Ts) {
                let mut packets = Vec::new();
                self.muxer.write(&chunk, video, init, offset, &mut packets);
                exported.push(self.ts_file.write(packets, true, &mut self.container));
                continue;
            }
            self.container = Some(Container::Mp4);
            exported.extend(self.mp4_file.push(chunk, init, offset, needs_init));
        }
        exported
    }
}

/// Keeps MPEG-TS on one timeline, whether it came so or was muxed here.
#[derive(Default)]
struct TsFile {
    restamper: ts::Restamper,
    /// Of the last packets, unless the next are on another clock in any case.
    was_muxed: Option<bool>,
    /// The type and the PID of its picture, or else of its sound. Players keep to the first that they find.
    leading: Option<(u8, u16)>,
}

impl TsFile {
    fn write(
        &mut self,
        mut bytes: Vec<u8>,
        is_muxed: bool,
        container: &mut Option<Container>,
    ) -> Exported {
        let mut is_new = container.replace(Container::Ts) != Some(Container::Ts);
        if is_new {
            *self = Self::default();
        }
        if self.was_muxed.replace(is_muxed) != Some(is_muxed) {
            self.restamper.splice();
        }
        self.restamper.apply(&mut bytes);
        if let Some(leading) = ts::leading_stream(&bytes) {
            is_new |= self.leading.replace(leading).is_some_and(|old| old != leading);
        }
        Exported { bytes, begins_file: container.filter(|_| is_new) }
    }
}
