//! AAC's two framings: a header on each frame in MPEG-TS (ADTS), and one configuration in MP4 and FLV.
//! The configuration can say more than the header can. See journal 4200.

mod bits;
mod layout;

use self::bits::BitReader;
use self::layout::Layout;
pub use self::layout::ProgramConfig;
use crate::frame::TICKS_PER_S;

/// In ADTS, and in nearly all other AAC.
pub const SAMPLES_PER_FRAME: u32 = 1_024;
const SAMPLE_RATES: [u32; 13] = [
    96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8_000,
    7_350,
];
const LOW_COMPLEXITY: u8 = 2;
/// High-efficiency AAC, in its two versions. Each wraps a core of another type.
const HIGH_EFFICIENCY: u8 = 5;
const PARAMETRIC_STEREO: u8 = 29;
const LOW_DELAY: u8 = 23;
const ENHANCED_LOW_DELAY: u8 = 39;
const ADTS_HEADER_BYTES: usize = 7;
const MAX_ADTS_BYTES: usize = (1 << 13) - 1;
/// Short enough for one-byte lengths in MP4's descriptors.
const MAX_RECORD_BYTES: usize = 100;

/// An `AudioSpecificConfig`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    pub record: Vec<u8>,
    pub object_type: u8,
    core_type: u8,
    /// Of the core.
    sample_rate: u32,
    /// How many samples of the core each frame has.
    pub frame_samples: u32,
    /// Its `channelConfiguration`, which is 0 if a PCE begins at this bit of the record.
    layout_number: u8,
    program_config_at: usize,
}

impl Config {
    pub fn parse(record: &[u8]) -> Option<Self> {
        let bits = &mut BitReader { bytes: record, position: 0 };
        let read_type = |bits: &mut BitReader| match bits.read(5)? {
            31 => Some(32 + bits.read(6)? as u8),
            short => Some(short as u8),
        };
        let read_rate = |bits: &mut BitReader| match bits.read(4)? {
            15 => bits.read(24).filter(|&it| it > 0),
            index => SAMPLE_RATES.get(index as usize).copied(),
        };
        let (object_type, sample_rate) = (read_type(bits)?, read_rate(bits)?);
        let (layout_number, mut core_type) = (bits.read(4)? as u8, object_type);
        if matches!(object_type, HIGH_EFFICIENCY | PARAMETRIC_STEREO) {
            // Some encoders end the record here.
            core_type = read_rate(bits).and_then(|_| read_type(bits)).unwrap_or(LOW_COMPLEXITY);
        }
        let frame_samples = match core_type {
            1..=4 => SAMPLES_PER_FRAME,
            LOW_DELAY | ENHANCED_LOW_DELAY => SAMPLES_PER_FRAME / 2,
            _ => return None,
        };
        let is_short = bits.read(1) == Some(1);
        let core_delay_bits = if bits.read(1) == Some(1) { 14 } else { 0 };
        (record.len() <= MAX_RECORD_BYTES).then(|| Self {
            record: record.into(),
            object_type,
            core_type,
            sample_rate,
            frame_samples: if is_short { frame_samples / 16 * 15 } else { frame_samples },
            layout_number,
            program_config_at: bits.position + core_delay_bits + 1,
        })
    }

    /// Low complexity, at 48 kHz, in stereo.
    pub fn usual() -> Self {
        Self::parse(&[0x11, 0x90]).expect("it is valid")
    }

    pub fn sample_rate(&self) -> u32 {
        self.sample_rate
    }

    fn program_config(&self) -> Option<ProgramConfig> {
        let mut bits = BitReader { bytes: &self.record, position: self.program_config_at };
        self.has_program_config().then(|| ProgramConfig::read(&mut bits))?
    }

    /// Whether its layout is one that has no number.
    pub fn has_program_config(&self) -> bool {
        self.layout_number == 0
    }

    fn layout(&self) -> Option<Layout> {
        Layout::numbered(self.layout_number).or_else(|| Some(self.program_config()?.layout))
    }

    /// How many are heard, if that is known.
    pub fn channels(&self) -> Option<u8> {
        let is_made_stereo = self.object_type == PARAMETRIC_STEREO;
        Some(self.layout()?.channels().max(1 + u8::from(is_made_stereo)))
    }

    /// A raw frame of silence, unless it is of a kind for which we cannot make one.
    pub fn silent_frame(&self) -> Option<Vec<u8>> {
        self.layout().filter(|_| self.core_type < LOW_DELAY).map(|it| it.silent_frame())
    }

    /// What it has that ADTS cannot say, named for the broadcaster.
    pub fn beyond_adts(&self) -> Option<&'static str> {
        if self.core_type >= LOW_DELAY {
            Some("low-delay AAC")
        } else if self.frame_samples != SAMPLES_PER_FRAME {
            Some("AAC with frames of 960 samples")
        } else if !SAMPLE_RATES.contains(&self.sample_rate) {
            Some("AAC at an unusual sample rate")
        } else if !(1..=7).contains(&self.layout_number) && self.program_config().is_none() {
            Some("AAC in this layout of channels")
        } else {
            None
        }
    }

    /// What it has that many browsers refuse, named for the broadcaster.
    pub fn beyond_browsers(&self) -> Option<&'static str> {
        match self.core_type {
            LOW_DELAY.. => Some("low-delay AAC"),
            LOW_COMPLEXITY if self.has_program_config() => Some(UNUSUAL_LAYOUT),
            LOW_COMPLEXITY => self.beyond_adts().filter(|_| self.layout_number > 7),
            _ => Some("AAC in the profiles Main, SSR and LTP"),
        }
    }

    /// A raw `frame` with its PCE if there is one, so that a decoder need not have had that before.
    pub fn with_layout(&self, frame: &[u8]) -> Vec<u8> {
        let missing = self.program_config().filter(|_| !ProgramConfig::begins(frame));
        [&missing.map(|it| it.in_frame()).unwrap_or_default(), frame].concat()
    }

    /// A raw frame with its ADTS header. `None` if it is too long for one, or [beyond it](Self::beyond_adts).
    pub fn adts(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let frame = self.beyond_adts().is_none().then(|| self.with_layout(frame))?;
        let len = Some(ADTS_HEADER_BYTES + frame.len()).filter(|&len| len <= MAX_ADTS_BYTES)?;
        let rate_index = SAMPLE_RATES.iter().position(|&it| it == self.sample_rate)? as u8;
        let header = [
            0xff,
            0xf1,
            (self.core_type - 1) << 6 | rate_index << 2 | self.layout_number >> 2,
            self.layout_number << 6 | (len >> 11) as u8,
            (len >> 3) as u8,
            (len << 5) as u8 | 0x1f,
            0xfc,
        ];
        Some([&header[..], &frame].concat())
    }
}

/// What a broadcaster is told that a PCE is.
pub const UNUSUAL_LAYOUT: &str =
    "AAC whose layout is in a program config element, as 2.1, quad and 5.1(side) are";

/// The header of an ADTS frame.
#[derive(Clone, Copy)]
pub struct AdtsHeader([u8; ADTS_HEADER_BYTES]);

impl AdtsHeader {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let header: [u8; ADTS_HEADER_BYTES] = *bytes.first_chunk()?;
        (header[0] == 0xff && header[1] & 0xf6 == 0xf0).then_some(Self(header))
    }

    /// With its checksum, if it has one.
    pub fn len(self) -> usize {
        ADTS_HEADER_BYTES + if self.0[1] & 1 == 0 { 2 } else { 0 }
    }

    /// With the header.
    pub fn frame_len(self) -> usize {
        usize::from(self.0[3] & 3) << 11 | usize::from(self.0[4]) << 3 | usize::from(self.0[5] >> 5)
    }

    /// Whether it leaves the layout to a PCE.
    pub fn lacks_layout(self) -> bool {
        self.0[2] & 1 == 0 && self.0[3] >> 6 == 0
    }

    /// How long its frame lasts.
    pub fn ticks(self) -> Option<i64> {
        let rate = SAMPLE_RATES.get(usize::from(self.0[2] >> 2 & 15))?;
        Some(i64::from(SAMPLES_PER_FRAME) * TICKS_PER_S / i64::from(*rate))
    }

    /// The first two bytes of its [`Config`]. `None` if several frames share it, which we cannot part.
    fn record(self) -> Option<[u8; 2]> {
        let [_, _, a, b, _, _, last] = self.0.map(u16::from);
        let record = ((a >> 6) + 1) << 11 | (a >> 2 & 15) << 7 | ((a & 1) << 2 | b >> 6) << 3;
        (last & 3 == 0).then_some(record.to_be_bytes())
    }

    /// The [`Config`] of a frame that has this header, under this PCE.
    pub fn config(self, program_config: Option<&ProgramConfig>) -> Option<Config> {
        let rest = if self.lacks_layout() { program_config?.in_record() } else { Vec::new() };
        Config::parse(&[&self.record()?[..], &rest].concat())
    }

    /// The same, with the number of the usual layout that has about so many `channels`.
    pub fn numbered(self, channels: u8) -> [u8; ADTS_HEADER_BYTES] {
        let (mut header, number) = (self.0, channels.min(7));
        header[2] |= number >> 2;
        header[3] |= number << 6;
        header
    }
}

/// Follows one track of ADTS.
#[derive(Default)]
pub struct AdtsReader {
    /// The last that came.
    pub program_config: Option<ProgramConfig>,
}

impl AdtsReader {
    /// Takes a whole frame from the front of `input`, or leaves that as it is. A PCE that gives its
    /// layout goes into its [`Config`], and those of the frames after it.
    pub fn take<'a>(&mut self, input: &mut &'a [u8]) -> Option<(Option<Config>, &'a [u8])> {
        let header = AdtsHeader::parse(input)?;
        let mut frame = input.get(header.len()..header.frame_len())?;
        *input = &input[header.frame_len()..];
        if let Some((config, rest)) =
            header.lacks_layout().then(|| ProgramConfig::split(frame)).flatten()
        {
            (self.program_config, frame) = (Some(config), rest);
        }
        Some((header.config(self.program_config.as_ref()), frame))
    }
}

/// [The same](AdtsReader::take) for a frame by itself.
pub fn take_adts<'a>(input: &mut &'a [u8]) -> Option<(Option<Config>, &'a [u8])> {
    AdtsReader::default().take(input)
}
