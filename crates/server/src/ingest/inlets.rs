//! What outlasts a broadcast's input, so that an encoder which comes after the end can begin the next.

use std::fs::Metadata;

use super::encoders::Encoders;
use super::operator::Operator;
use super::subtitles::Subtitles;
use super::udp::Datagrams;

/// One listener. Between broadcasts it keeps whoever calls waiting, and loses nothing that they send.
#[derive(Clone)]
pub(super) enum Inlet {
    Keyed(Encoders),
    Udp(Datagrams),
}

/// The listeners of an origin that has no other kind of input.
pub struct Inlets {
    pub(super) all: Vec<Inlet>,
    pub(super) operator: Operator,
    /// A pipe of cues must stay open, or its writer would be killed.
    pub(super) subtitles: Subtitles,
    pub(super) subtitles_file: Option<Metadata>,
}

impl Inlets {
    /// Whether an encoder is waiting for a broadcast to begin.
    pub fn has_caller(&self) -> bool {
        self.all.iter().any(|inlet| match inlet {
            Inlet::Keyed(encoders) => encoders.is_awaited(),
            Inlet::Udp(datagrams) => datagrams.is_awaited(),
        })
    }

    /// News of encoders that have been refused, while there is no [`Ingest`](super::Ingest) to give it.
    pub fn take_notices(&self) -> Vec<String> {
        self.operator.take_notices()
    }
}
