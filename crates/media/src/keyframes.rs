//! Picks out each keyframe's coded picture, by which two origins tell that they have the same one.
//!
//! Timestamps and the container's counters are left out, since they depend on when each origin's
//! connection to the encoder began.

use swarmcast_proto::Instant;

use crate::bytes::take_uint;
use crate::mp4::{Chunk, Codec, Init, Sample};
use crate::ts::{self, MapFinder, Packet};
use crate::{Container, MediaTime, Part, h264};

/// This much of a picture stands for it. It has come before the keyframe's first generation is full.
const MAX_BYTES: usize = 16 << 10;

/// What a keyframe's first part shows of it. It does so in the log too, where parts have no times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keyframe {
    /// When it is decoded.
    pub due: MediaTime,
    /// It is H.264 or H.265 but no IDR picture, so a decoder numbers it on from the pictures before.
    pub is_open: bool,
}

impl Keyframe {
    /// The one that `part` begins.
    pub fn at(part: &Part) -> Option<Self> {
        part.keyframe.then(|| Self::of(&part.bytes))?
    }

    /// The one that these `bytes` are known to begin with. In MP4 its chunk must be whole.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        if bytes.first() != Some(&ts::SYNC) {
            let (init, sample, picture) = first_sample(bytes)?;
            let is_open = match &init.track(sample.kind)?.codec {
                Codec::H264(config) => h264::is_open(config.units(&picture)),
                Codec::Other(name) => {
                    matches!(name, b"hvc1" | b"hev1") && is_open_h265(prefixed(&picture))
                }
                Codec::Aac(_) => false,
            };
            return Some(Self { due: MediaTime::from_ticks(sample.dts), is_open });
        }
        let (codec, pid) = ts::leading_stream(bytes)?;
        let packets = bytes.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == pid);
        let mut packets = packets.skip_while(|it| it.dts_and_pts().is_none()).peekable();
        let due = MediaTime::from_ticks(packets.peek()?.dts_and_pts()?.0);
        let pes = Vec::from_iter(packets.flat_map(Packet::payload).take(MAX_BYTES).copied());
        let units = h264::split_annex_b(pes.get(9 + usize::from(*pes.get(8)?)..)?).into_iter();
        let is_open = match codec {
            ts::H264_STREAM => h264::is_open(units),
            codec => codec == ts::H265_STREAM && is_open_h265(units),
        };
        Some(Self { due, is_open })
    }
}

/// Whether the first slice among these `units` is of a clean random access picture.
fn is_open_h265<'a>(units: impl Iterator<Item = &'a [u8]>) -> bool {
    units.filter_map(|it| Some(it.first()? >> 1)).find(|&it| it < 32) == Some(21)
}

/// The units of a `picture` in MP4, of which the last may be cut short.
fn prefixed(mut picture: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = (take_uint(&mut picture, 4)? as usize).min(picture.len());
        picture.split_off(..len)
    })
}

/// Follows one rendition's [`Part`]s.
#[derive(Default)]
pub struct KeyframeReader {
    /// In MPEG-TS, the keyframe that has yet to end: its stream, its date, and its bytes so far.
    open: Option<(u16, Instant, Vec<u8>)>,
}

impl KeyframeReader {
    /// The start of a keyframe's picture, if `part` completes one, and when it began to come.
    pub fn push(&mut self, part: &Part) -> Option<(Instant, Vec<u8>)> {
        if part.keyframe && Container::of(&part.bytes) == Container::Mp4 {
            self.open = None;
            return first_sample(&part.bytes).map(|(.., picture)| (part.came, picture));
        }
        let (mut ended, mut leading, mut maps) = (None, None, MapFinder::default());
        for packet in part.bytes.as_chunks().0.iter().map(Packet) {
            if part.keyframe {
                leading = leading.or_else(|| maps.push(packet)?.leading_pid().map(Some));
            }
            match &mut self.open {
                Some((pid, ..)) if *pid != packet.pid() => {}
                Some((_, _, picture)) if !packet.starts_pes() => {
                    picture.extend(packet.payload().iter().take(MAX_BYTES - picture.len()));
                    if picture.len() == MAX_BYTES {
                        ended = self.close();
                    }
                }
                _ => ended = self.close().or(ended),
            }
            if leading == Some(Some(packet.pid())) && packet.starts_pes() {
                let pes = packet.payload();
                let body = pes.get(8).and_then(|&header| pes.get(9 + usize::from(header)..));
                self.open = Some((packet.pid(), part.came, body.unwrap_or_default().to_vec()));
                leading = Some(None);
            }
        }
        ended
    }

    /// What H.264 in any container has in common with this start of a picture in that `container`.
    pub fn unframed(container: Container, whole: &[u8]) -> Vec<u8> {
        let units = match container {
            Container::Ts => h264::split_annex_b(whole),
            Container::Mp4 => prefixed(whole).collect(),
        };
        let first_slice =
            units.iter().position(|it| it.first().is_some_and(|&it| h264::is_slice(it)));
        // The rest is room for what comes before the slices.
        first_slice.map_or(whole.into(), |nth| {
            // A timecode, which tells stills apart, stays. Parameter sets and delimiters do not.
            let before = units[..nth]
                .iter()
                .filter(|it| !matches!(it.first().map(|it| it & 0x9f), Some(7..=9)));
            Vec::from_iter(before.chain(&units[nth..]).copied())
                .concat()
                .into_iter()
                .take(MAX_BYTES - 2_048)
                .collect()
        })
    }

    fn close(&mut self) -> Option<(Instant, Vec<u8>)> {
        self.open.take().map(|(_, came, picture)| (came, picture))
    }
}

/// `bytes` are an initialisation segment, perhaps events, and a chunk.
fn first_sample(bytes: &[u8]) -> Option<(Init, Sample, Vec<u8>)> {
    let moof = crate::mp4::boxes::find(bytes, &[b"moof"])?;
    let (header, chunk) = bytes.split_at(crate::mp4::boxes::type_offset(bytes, moof)? - 4);
    let init = Init::parse(header.to_vec(), 0)?;
    let chunk = Chunk::parse(chunk.to_vec(), &init)?;
    let first = chunk.samples.iter().find(|it| it.kind == init.leading_kind())?;
    let picture = chunk.bytes.get(first.data.clone())?;
    Some((init, first.clone(), picture[..picture.len().min(MAX_BYTES)].to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stills_that_differ_only_in_their_timecodes_are_told_apart() {
        // MPEG-2's header of a group, and H.264's SEI.
        for header in [0xb8, 6] {
            let still = |timecode| [0, 0, 1, header, timecode, 0, 0, 1, 1, 0x55];
            let [one, other] = [1, 2].map(|it| KeyframeReader::unframed(Container::Ts, &still(it)));
            assert_ne!(one, other);
        }
    }
}
