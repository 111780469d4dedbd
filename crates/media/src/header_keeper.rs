//! Keeps the headers that a reader needs if it is to begin in the middle of a stream, as the reader
//! of a recording must whose beginning has been deleted.

use std::collections::BTreeMap;
use std::mem;

use swarmcast_proto::Instant;

use crate::frame::Elementary;
use crate::input::SIGNATURE_BYTES;
use crate::{Container, flv, mp4, ts};

/// Follows FLV, MPEG-TS or fragmented MP4.
pub struct HeaderKeeper(State);

enum State {
    Unknown(Vec<u8>),
    Ts(Box<ts::PreambleKeeper>),
    Flv(FlvHeaders),
    Mp4(Box<mp4::Framer>),
}

#[derive(Default)]
struct FlvHeaders {
    framer: flv::Framer,
    /// The bytes that have come and are in no whole tag, the file's header among them.
    untagged: usize,
    /// The latest sequence header of each video track, and under `None` that of the sound.
    configs: BTreeMap<Option<u8>, Vec<u8>>,
}

impl Default for HeaderKeeper {
    fn default() -> Self {
        Self(State::Unknown(Vec::new()))
    }
}

impl HeaderKeeper {
    /// Returns the last place in `bytes` from which a reader could go on after [`Self::headers`].
    /// It is 0 for MP4, and for MPEG-TS that needs none, whose readers find the next chunk or packet.
    pub fn push(&mut self, bytes: &[u8]) -> Option<usize> {
        match &mut self.0 {
            State::Unknown(start) => {
                start.extend_from_slice(bytes);
                if start.len() >= SIGNATURE_BYTES {
                    let start = mem::take(start);
                    self.0 = match Container::of(&start) {
                        Container::Mp4 => State::Mp4(Box::default()),
                        _ if start.starts_with(flv::SIGNATURE) => State::Flv(FlvHeaders::default()),
                        Container::Ts => State::Ts(Box::default()),
                    };
                    self.push(&start);
                }
                None
            }
            State::Ts(ts) => ts.push(bytes),
            State::Flv(flv) => flv.push(bytes),
            State::Mp4(framer) => {
                framer.push(bytes);
                let mut is_same_init = true;
                while let Some(unit) = framer.next_of_encoder() {
                    is_same_init &= matches!(unit, mp4::Unit::Chunk(_));
                }
                (is_same_init && framer.init.is_some()).then_some(0)
            }
        }
    }

    /// Makes the MPEG-TS of a keyframe that comes next stand alone, if it lacks its parameter sets.
    pub fn complete(&self, keyframe: &mut Vec<u8>) {
        if let State::Ts(ts) = &self.0 {
            ts.complete(keyframe);
        }
    }

    /// As they stand after the last bytes.
    pub fn headers(&self) -> Vec<u8> {
        match &self.0 {
            State::Unknown(_) => Vec::new(),
            State::Ts(ts) => ts.preamble(),
            State::Flv(flv) => {
                flv::HEADER.iter().chain(flv.configs.values().flatten()).copied().collect()
            }
            State::Mp4(framer) => framer.init.iter().flat_map(|it| it.bytes.clone()).collect(),
        }
    }
}

impl FlvHeaders {
    fn push(&mut self, bytes: &[u8]) -> Option<usize> {
        self.untagged += bytes.len();
        self.framer.push(Instant::ZERO, bytes, |tag| {
            self.untagged -= tag.whole.len();
            let mut items = Vec::new();
            match tag.role() {
                flv::Role::Config => {
                    self.configs.insert(tag.is_video().then_some(0), tag.whole.into());
                }
                flv::Role::FurtherTrack => tag.demux(&mut items),
                _ => {}
            }
            for item in items {
                if let Elementary::VideoConfig(track, _) = item {
                    self.configs.insert(Some(track), tag.whole.into());
                }
            }
        });
        bytes.len().checked_sub(self.untagged.checked_sub(flv::HEADER.len())?)
    }
}
