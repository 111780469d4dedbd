//! What the origin that writes a stream has decided of its HLS. See `docs/spec/hls-output.md`.

use crate::format::{Appended, Bits, Micros, wire_struct};
use crate::{Epoch, TimeDelta};

wire_struct! {
    /// One piece of a rendition's playlists: some earlier generations in a row, and the numbers that they are given.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct HlsCut {
        /// Its timestamps do not go on from those of the piece before it.
        pub follows_break: bool,
        /// Players may have had other numbers before it, which do not lead up to its own.
        pub follows_jump: bool,
        /// The next piece goes on from the same keyframe.
        pub is_continued: bool,
        /// Its run stopped with it, perhaps within a picture.
        pub is_cut_short: bool,
        /// A bit for each of the captions CC1 to CC4 that has been seen.
        pub captions: u8 as Bits<4>,
        /// Its generations' epoch, unless that is the manifest's.
        pub epoch: Option<Epoch>,
        /// The sequence number of the first.
        pub first: u32,
        /// How many there are.
        pub count: u16,
        /// The last keyframe is so many generations before the first.
        pub lead_in: u16,
        /// How BLAKE3 of their video begins, which leaves out subtitles.
        pub digest: u64,
        /// The link of its rendition's piece before it, or 0.
        pub previous: u64,
        /// Another rendition's pieces, which have the numbers between that one's and its own.
        pub stand_ins: Option<HlsStandIns>,
        /// Its segment's media sequence number, for each target duration. The first is its own number.
        pub numbers: Vec<u32>,
        /// Its discontinuity sequence number.
        pub breaks: u32,
        /// Since 1970.
        pub date: TimeDelta as Micros<56>,
        /// By its timestamps.
        pub duration: TimeDelta as Micros<40>,
        /// About its length as MPEG-TS.
        pub bytes: u32,
        /// Its pictures.
        pub frames: u16,
        /// It differs whenever the rendition's tracks do.
        pub tracks: u32,
        /// The sum of the checksums of the subtitles' cues, from the last keyframe before it to its end.
        pub cues: u32,
        /// The sum of `cues` over all that `previous` leads back to.
        pub earlier_cues: u32,
        /// The breaks that have come before it. Release 0.7 ends the cut before this, and does not read it.
        pub idle: HlsIdle as Appended,
    }
}

wire_struct! {
    /// How long a stream has had no video, for the playlists that must grow meanwhile.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct HlsIdle {
        /// When the piece was cut, in seconds since 2020.
        pub cut_s: u32,
        /// How many empty segments those playlists have had before it.
        pub fillers: u32,
        /// How far dates have leapt before it, in seconds.
        pub skipped_s: u32,
    }
}

wire_struct! {
    /// The pieces that fill a gap in another rendition's playlists.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct HlsStandIns {
        /// Their own.
        pub rendition: u8 as Bits<3>,
        /// The number that the last has there.
        pub last: u32,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Field, Message, Reader};

    #[test]
    fn a_cut_of_release_0_7_is_read() {
        let cut = HlsCut { count: 7, numbers: vec![9; 5], earlier_cues: 3, ..HlsCut::default() };
        let mut bytes = Message::default();
        cut.write_value(&mut bytes);
        let without_idle = &bytes[..bytes.len() - 12];
        assert_eq!(HlsCut::read_value(&mut Reader::new(without_idle)), Some(cut));
    }
}
