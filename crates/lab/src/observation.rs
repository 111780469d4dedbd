//! What the simulator and the real-socket runner see, and all that a report is worked out from.
//!
//! Every observation is made at a moment on the lab's clock. They serialise, so a node's process
//! can write them down as [`Stamped`] lines for the runner to replay.

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Epoch, Event, Generation, GenerationId, Instant, ReceiveCounters, State};

/// An observation and when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamped<T> {
    /// Microseconds since the run began.
    pub at_us: i64,
    /// What was seen.
    pub seen: T,
}

impl<T> Stamped<T> {
    /// `seen`, at `at`.
    pub fn new(at: Instant, seen: T) -> Self {
        Self { at_us: at.as_micros(), seen }
    }

    /// When it was seen.
    pub fn at(&self) -> Instant {
        Instant::from_micros(self.at_us)
    }
}

/// Stands for some bytes. Its hash is not the protocol's, so the two cannot share a mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// The fingerprint of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(bytes))
    }
}

/// Something that one viewer did, or that was done to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewerObservation {
    /// It put a generation out.
    Played {
        /// The number that it claimed.
        #[serde(with = "IdFields")]
        id: GenerationId,
        /// The term of that number.
        #[serde(with = "EpochFields")]
        term: Epoch,
        /// What it put out.
        bytes: Fingerprint,
        /// The write was under way when a pause began.
        interrupted: bool,
    },
    /// It reported that it will not play `from..until`.
    Skipped {
        /// The first one skipped.
        #[serde(with = "IdFields")]
        from: GenerationId,
        /// The first one not skipped.
        #[serde(with = "IdFields")]
        until: GenerationId,
    },
    /// Its decoder verified a generation.
    Verified {
        /// Its number.
        #[serde(with = "IdFields")]
        id: GenerationId,
    },
    /// Its decoder gave a generation up.
    Abandoned {
        /// Its number.
        #[serde(with = "IdFields")]
        id: GenerationId,
        /// Payload bytes that had raised its rank.
        held: u32,
    },
    /// It told its user where it stands.
    Told(AdmissionState),
    /// Its decoder's running totals. Take them every few seconds, and last thing in its session.
    ReceiveCounters(#[serde(with = "IntakeFields")] ReceiveCounters),
    /// Its uplink from now on, after cross traffic and throttling. It is 0 until first observed.
    Uplink {
        /// The rate.
        bytes_per_sec: u64,
    },
    /// A fault froze it. Faults may overlap: each needs its own [`Self::Back`].
    Paused,
    /// A cut or a partition began, or was in force when it asked to watch.
    Cut,
    /// One pause, cut or partition ended.
    Back,
    /// For the first time. Only a trace reads this.
    Heard(Contact),
}

/// What a newcomer waits for, before it has a whole generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    /// A packet from any server.
    Server,
    /// A packet from another viewer.
    Viewer,
    /// Part of a generation.
    Video,
}

impl ViewerObservation {
    /// What the lab takes from an event, if anything. A play counts as written at once.
    pub fn of(event: &Event) -> Option<Self> {
        Some(match *event {
            Event::Play { ref generation, .. } => Self::Played {
                id: generation.id(),
                term: generation.number().term,
                bytes: Fingerprint::of(generation.bytes()),
                interrupted: false,
            },
            Event::Skip { from, until, .. } => Self::Skipped { from, until },
            Event::Verified { id, .. } => Self::Verified { id },
            Event::Abandoned { id, held } => Self::Abandoned { id, held },
            Event::State(State::Connecting | State::Queued { .. }) => {
                Self::Told(AdmissionState::Waiting)
            }
            Event::State(State::Refused(_)) => Self::Told(AdmissionState::Refused),
            Event::State(State::Live | State::Ended) => Self::Told(AdmissionState::Admitted),
            Event::Banned(_) | Event::Fetch(_) => return None,
        })
    }
}

/// What a viewer last told its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmissionState {
    /// Connecting or queued.
    Waiting,
    /// Turned away.
    Refused,
    /// Let in.
    Admitted,
}

/// Something that the origin did, or that was done to it. It is up when the run begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OriginObservation {
    /// It handed a generation to its disk, which either origin may have signed.
    Issued {
        /// Its number.
        #[serde(with = "IdFields")]
        id: GenerationId,
        /// The term of that number.
        #[serde(with = "EpochFields")]
        term: Epoch,
        /// Its length in stream bytes.
        len: u32,
        /// Its bytes, as a viewer should put them out.
        bytes: Fingerprint,
    },
    /// The disk has synced everything issued up to and including this generation.
    Durable {
        /// Its number.
        #[serde(with = "IdFields")]
        id: GenerationId,
    },
    /// It sent part of a generation, or its manifest. Only the first for each need be observed.
    Released {
        /// The term's tag, as on the wire.
        tag: u8,
        /// The low bits of the generation's place in its epoch, as on the wire.
        seq: u16,
    },
    /// Its host sent a packet, or several at one moment.
    Sent {
        /// Their size with IP and UDP headers.
        ip_bytes: u32,
    },
    /// Its gateway found packets that had left since it last looked.
    SentSince {
        /// Their size with all headers.
        ip_bytes: u32,
        /// How long ago that was, in microseconds.
        age_us: u32,
    },
    /// It died. Frames from this moment on are lost.
    Crashed,
    /// It is back, and is given the frames from this moment on.
    Restarted,
    /// Its machine was frozen or cut off. It counts as down from this moment on.
    Away,
    /// That fault ended.
    Back,
    /// It left the source unread for too long, and carries on at the next keyframe.
    Missed,
}

impl OriginObservation {
    /// The origin handed `generation` to its disk.
    pub fn issued(generation: &Generation) -> Self {
        Self::Issued {
            id: generation.id(),
            term: generation.number().term,
            len: generation.manifest().len.into(),
            bytes: Fingerprint::of(generation.bytes()),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Epoch")]
struct EpochFields {
    count: u64,
    nonce: u64,
    rendition: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "GenerationId")]
struct IdFields {
    #[serde(with = "EpochFields")]
    epoch: Epoch,
    seq: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReceiveCounters")]
struct IntakeFields {
    received: u64,
    dependent: u64,
    overshoot: u64,
    late: u64,
    polluted: u64,
    padding: u64,
}
