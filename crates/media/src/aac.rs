//! AAC's two framings: a header on each frame in MPEG-TS (ADTS), and one configuration in MP4 and FLV.

pub const SAMPLES_PER_FRAME: u32 = 1_024;
const SAMPLE_RATES: [u32; 13] = [
    96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8_000,
    7_350,
];
const LOW_COMPLEXITY: u8 = 2;
/// High-efficiency AAC, in its two versions. Its core is of low complexity.
const HIGH_EFFICIENCY: [u8; 2] = [5, 29];
const ADTS_HEADER_BYTES: usize = 7;
const MAX_ADTS_BYTES: usize = (1 << 13) - 1;
/// Short enough for one-byte lengths in MP4's descriptors.
const MAX_RECORD_BYTES: usize = 64;

/// An `AudioSpecificConfig` that ADTS can express too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    pub record: Vec<u8>,
    pub object_type: u8,
    rate_index: u8,
    pub channels: u8,
}

impl Config {
    pub fn parse(record: &[u8]) -> Option<Self> {
        let bits = u16::from_be_bytes(*record.first_chunk()?);
        let [object_type, rate_index, channels] =
            [bits >> 11, bits >> 7 & 15, bits >> 3 & 15].map(|field| field as u8);
        let is_usable = (matches!(object_type, 1..=4) || HIGH_EFFICIENCY.contains(&object_type))
            && usize::from(rate_index) < SAMPLE_RATES.len()
            && matches!(channels, 1..=7)
            && record.len() <= MAX_RECORD_BYTES;
        is_usable.then(|| Self { record: record.into(), object_type, rate_index, channels })
    }

    pub fn sample_rate(&self) -> u32 {
        SAMPLE_RATES[usize::from(self.rate_index)]
    }

    /// A raw frame of silence: each element that its layout calls for, with no band in any channel.
    pub fn silent_frame(&self) -> Vec<u8> {
        // Each element's type, and how many bits follow that. All of those are zero but for its number.
        const SINGLE: (u8, usize) = (0, 26);
        const PAIR: (u8, usize) = (1, 49);
        const LOW_FREQUENCY: (u8, usize) = (3, 26);
        const END: (u8, usize) = (7, 0);
        let elements: &[_] = match self.channels {
            1 => &[SINGLE, END],
            2 => &[PAIR, END],
            3 => &[SINGLE, PAIR, END],
            4 => &[SINGLE, PAIR, SINGLE, END],
            5 => &[SINGLE, PAIR, PAIR, END],
            6 => &[SINGLE, PAIR, PAIR, LOW_FREQUENCY, END],
            _ => &[SINGLE, PAIR, PAIR, PAIR, LOW_FREQUENCY, END],
        };
        let mut bits = Vec::new();
        for (nth, element @ &(kind, len)) in elements.iter().enumerate() {
            let number = elements[..nth].iter().filter(|&it| it == element).count() as u8;
            let end = bits.len() + 3 + len;
            bits.extend((0..7).rev().map(|shift| (kind << 4 | number) >> shift & 1));
            bits.resize(end, 0);
        }
        bits.resize(bits.len().next_multiple_of(8), 0);
        bits.chunks(8).map(|byte| byte.iter().fold(0, |high, bit| high << 1 | bit)).collect()
    }

    /// A raw frame with its ADTS header, unless it is too long for one.
    pub fn adts(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let len = Some(ADTS_HEADER_BYTES + frame.len()).filter(|&len| len <= MAX_ADTS_BYTES)?;
        let is_extended = HIGH_EFFICIENCY.contains(&self.object_type);
        let profile = if is_extended { LOW_COMPLEXITY } else { self.object_type } - 1;
        let header = [
            0xff,
            0xf1,
            profile << 6 | self.rate_index << 2 | self.channels >> 2,
            self.channels << 6 | (len >> 11) as u8,
            (len >> 3) as u8,
            (len << 5) as u8 | 0x1f,
            0xfc,
        ];
        Some([&header, frame].concat())
    }
}

/// Takes a whole ADTS frame from the front of `input`, or leaves that as it is.
pub fn take_adts<'a>(input: &mut &'a [u8]) -> Option<(Option<Config>, &'a [u8])> {
    let &[0xff, flags @ 0xf0..=0xff, a, b, c, d, _] = input.first_chunk()? else { return None };
    let len = usize::from(b & 3) << 11 | usize::from(c) << 3 | usize::from(d >> 5);
    let crc_bytes = if flags & 1 == 0 { 2 } else { 0 };
    let frame = input.get(ADTS_HEADER_BYTES + crc_bytes..len)?;
    *input = &input[len..];
    let [object_type, rate_index, channels] =
        [(a >> 6) + 1, a >> 2 & 15, (a & 1) << 2 | b >> 6].map(u16::from);
    let record = object_type << 11 | rate_index << 7 | channels << 3;
    Some((Config::parse(&record.to_be_bytes()), frame))
}
