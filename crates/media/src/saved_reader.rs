//! Reads saved input. Unlike a live one, its MPEG-TS has its jumps closed before it is packaged, since
//! the packager drops sound that lags behind a leap of the picture's as too old to play.

use swarmcast_proto::Instant;

use crate::ts::{self, Retimer};
use crate::{Container, Damage, InputError, InputReader, Part, TsHandling};

/// Turns one unbroken stretch of saved bytes into [`Part`]s.
pub struct SavedReader {
    reader: InputReader,
    /// `None` if MPEG-TS is to stay so.
    packager: Option<InputReader>,
    is_ts: bool,
    retimer: Retimer,
    /// Without sound, a leap may be a slide's length, which is for the exporter to judge.
    has_sound: bool,
}

impl SavedReader {
    /// For a stream of which nothing has been read.
    pub fn new(handling: TsHandling) -> Self {
        Self {
            reader: InputReader::new(TsHandling::Carry),
            packager: (handling != TsHandling::Carry).then(|| InputReader::new(handling)),
            is_ts: false,
            retimer: Retimer::new(),
            has_sound: false,
        }
    }

    /// Takes bytes with when they came, or `None` at the end.
    pub fn push(&mut self, read: Option<(Instant, &[u8])>) -> Result<Vec<Part>, InputError> {
        let parts = match read {
            Some((came, bytes)) => self.reader.push(came, bytes)?,
            None => self.reader.finish()?,
        };
        self.is_ts |= parts.iter().any(|it| it.container() == Container::Ts);
        let Some(packager) = self.packager.as_mut().filter(|_| self.is_ts) else {
            return Ok(parts);
        };
        let mut packaged = Vec::new();
        for Part { came, mut bytes, keyframe, .. } in parts {
            self.has_sound |= keyframe
                && ts::program_map(&bytes).is_some_and(|it| it.sound_streams().count() > 0);
            if self.has_sound {
                self.retimer.apply(came, &mut bytes, keyframe);
            }
            packaged.extend(packager.push(came, &bytes)?);
        }
        if read.is_none() {
            packaged.extend(packager.finish()?);
        }
        Ok(packaged)
    }

    /// The damage so far.
    pub fn damage(&self) -> Damage {
        self.reader.damage()
    }
}
