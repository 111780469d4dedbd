//! Why an origin will not take a publisher that has the right key. It travels as RTMP's `onStatus`,
//! whose description ffmpeg and OBS log.

use crate::amf;

/// A reason is cut to this many characters.
const MAX_REASON_CHARS: usize = 400;

/// What a publisher should do about a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Nothing: the same stream would be refused again.
    Stop,
    /// Call again, with all that the origin lacks.
    Retry,
    /// Call again at the present, since its backlog is not wanted.
    Skip,
}

impl Remedy {
    const ALL: [Self; 3] = [Self::Stop, Self::Retry, Self::Skip];

    pub(crate) fn code(self) -> &'static str {
        match self {
            Self::Stop => "NetStream.Publish.Rejected",
            Self::Retry => "NetStream.Failed",
            Self::Skip => "NetStream.Publish.Late",
        }
    }
}

/// What a publisher is told before it is hung up on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// For a program.
    pub remedy: Remedy,
    /// For a person.
    pub reason: String,
}

impl Refusal {
    /// The `reason` is made fit for one line of a log.
    pub fn new(remedy: Remedy, reason: &str) -> Self {
        let printable = reason.chars().map(|it| if it.is_control() { ' ' } else { it });
        Self { remedy, reason: printable.take(MAX_REASON_CHARS).collect() }
    }

    /// From the values of an `onStatus`.
    pub(crate) fn parse(values: &[u8]) -> Option<Self> {
        let code = amf::find_string(values, "code")?;
        let remedy = Remedy::ALL.into_iter().find(|it| it.code().as_bytes() == code)?;
        Some(Self::new(remedy, &String::from_utf8_lossy(amf::find_string(values, "description")?)))
    }
}
