//! Hashes coded pictures without their container, to tell whether one copy of a group has all of another.

use std::hash::{DefaultHasher, Hasher};

use crate::mp4::{self, Codec, Kind, Unit};
use crate::picture_reader::slices;
use crate::ts::{self, Packet};
use crate::{MediaTime, Part};

/// One coded picture, less all that a muxer may add to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PictureDigest {
    /// It holds within one process.
    pub hash: u64,
    /// How many bytes were hashed.
    pub bytes: usize,
}

impl PictureDigest {
    fn of(stream_type: Option<u8>, picture: &[u8]) -> Self {
        let (slices, mut hasher) = (slices(stream_type, picture), DefaultHasher::new());
        hasher.write(&slices);
        Self { hash: hasher.finish(), bytes: slices.len() }
    }
}

/// Follows the [`Part`]s of one group of pictures.
#[derive(Default)]
pub struct DigestReader {
    is_ts: Option<bool>,
    chunks: mp4::Framer,
    /// In MPEG-TS, the type and the PID of the video.
    leading: Option<(u8, u16)>,
    /// In MPEG-TS, the picture that has yet to end.
    open: Option<Vec<u8>>,
    digests: Vec<PictureDigest>,
    /// When each picture that has begun is decoded.
    times: Vec<MediaTime>,
}

impl DigestReader {
    /// A picture of MPEG-TS that never ends takes no more memory than this.
    const MAX_BYTES: usize = 32 << 20;

    /// Takes the next part. The first must be a keyframe.
    pub fn push(&mut self, part: &Part) {
        self.push_bytes(&part.bytes);
    }

    /// Takes whole packets of MPEG-TS, or else more of MP4.
    pub(crate) fn push_bytes(&mut self, bytes: &[u8]) {
        // A generation of MP4 may begin with any byte, so only the first bytes show the container.
        self.is_ts = self.is_ts.or(bytes.first().map(|&it| it == ts::SYNC));
        if self.is_ts != Some(true) {
            return self.push_chunks(bytes);
        }
        self.leading = self.leading.or_else(|| ts::leading_stream(bytes));
        let pid = self.leading.map(|(_, pid)| pid);
        for packet in bytes.as_chunks().0.iter().map(Packet).filter(|it| Some(it.pid()) == pid) {
            let payload = packet.payload();
            let header = payload.get(8).filter(|_| packet.starts_pes());
            if let Some((dts, _)) = packet.dts_and_pts() {
                self.end_picture();
                self.times.push(MediaTime::from_ticks(dts));
                self.open = Some(Vec::new());
            }
            let body = payload.get(header.map_or(0, |&it| 9 + usize::from(it))..);
            let open = self.open.as_mut().filter(|it| it.len() < Self::MAX_BYTES);
            open.into_iter().for_each(|it| it.extend(body.unwrap_or_default()));
        }
    }

    /// When each of the pictures so far is decoded.
    pub fn times(&self) -> &[MediaTime] {
        &self.times
    }

    /// All of the group's, in the order in which they came.
    pub fn finish(mut self) -> Vec<PictureDigest> {
        self.end_picture();
        self.digests
    }

    fn end_picture(&mut self) {
        let stream_type = self.leading.map(|(kind, _)| kind);
        self.digests.extend(self.open.take().map(|it| PictureDigest::of(stream_type, &it)));
    }

    fn push_chunks(&mut self, bytes: &[u8]) {
        self.chunks.push(bytes);
        while let Some(unit) = self.chunks.next_unit() {
            let (Unit::Chunk(chunk), Some(init)) = (unit, &self.chunks.init) else { continue };
            let (kind, codec) = (init.leading_kind(), init.track(Kind::Video).map(|it| &it.codec));
            for sample in chunk.samples.iter().filter(|it| it.kind == kind) {
                self.times.push(MediaTime::from_ticks(sample.dts));
                let sample = chunk.bytes.get(sample.data.clone()).unwrap_or_default();
                self.digests.push(match codec {
                    Some(Codec::H264(config)) => {
                        PictureDigest::of(Some(ts::H264_STREAM), &config.annex_b(sample, false))
                    }
                    _ => PictureDigest::of(None, sample),
                });
            }
        }
    }
}
