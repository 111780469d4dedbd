//! What an app is told, in types that cross to other languages.

use swarmcast_client::{OffAir, Refusal, State, Stats};

/// Where a viewer stands.
#[derive(uniffi::Enum)]
pub enum ViewerState {
    /// Looking for the swarm, or paused.
    Connecting,
    /// The swarm has no room for it yet. It goes on asking.
    Waiting {
        /// The expected wait in seconds, if that is known.
        seconds: Option<u32>,
    },
    /// The connection is too slow for the stream. It tries again from time to time.
    ConnectionTooSlow,
    /// Receiving.
    Live,
    /// The broadcast is over.
    Ended,
    /// It has been turned away, and waiting will not help.
    Failed {
        /// What the user must do, such as get a new ticket or upgrade.
        remedy: String,
    },
}

impl From<State> for ViewerState {
    fn from(state: State) -> Self {
        match state {
            State::Connecting => Self::Connecting,
            State::Queued { estimate } => {
                Self::Waiting { seconds: estimate.map(|wait| wait.as_secs_f64().ceil() as u32) }
            }
            State::Refused(Refusal::DownlinkTooSlow | Refusal::NoRoomForPeers) => {
                Self::ConnectionTooSlow
            }
            State::Refused(_) => state
                .remedy()
                .map_or(Self::Waiting { seconds: None }, |remedy| Self::Failed { remedy }),
            State::Live => Self::Live,
            State::Ended => Self::Ended,
        }
    }
}

/// Why a match that is not over has no video.
#[derive(uniffi::Enum)]
pub enum OffAirCause {
    /// It has had none yet.
    NotBegun,
    /// Its encoder has gone, and may come back.
    Interrupted,
}

/// A snapshot of a viewer. The counts run from its start.
#[derive(uniffi::Record)]
pub struct ViewerStats {
    /// Where it stands.
    pub state: ViewerState,
    /// How far behind the origin the latest video was on arrival. The player's buffer adds to it.
    pub delay_ms: Option<u32>,
    /// Stream bytes received.
    pub received_bytes: u64,
    /// Stream bytes forwarded to other viewers.
    pub forwarded_bytes: u64,
    /// All bytes sent, requests and headers included.
    pub sent_bytes: u64,
    /// How often video had to be skipped.
    pub gaps: u64,
    /// Peers that it receives from.
    pub parents: u32,
    /// Peers that it sends to.
    pub children: u32,
    /// Why a match of `swarmcast serve` has no video, once its server has said.
    #[uniffi(default = None)]
    pub off_air: Option<OffAirCause>,
    /// With a playlist, the bytes of media that the player was given from the swarm.
    #[uniffi(default = 0)]
    pub swarm_bytes: u64,
    /// With a playlist, those that came from the CDN.
    #[uniffi(default = 0)]
    pub cdn_bytes: u64,
    /// With a playlist, the link has been found to be for other video, so only the CDN is used.
    #[uniffi(default = false)]
    pub mismatch: bool,
}

impl From<Stats> for ViewerStats {
    fn from(stats: Stats) -> Self {
        let proxy = stats.proxy.unwrap_or_default();
        Self {
            swarm_bytes: proxy.from_swarm,
            cdn_bytes: proxy.from_cdn,
            mismatch: proxy.has_mismatched,
            state: stats.state.into(),
            delay_ms: stats.delay.map(|delay| delay.as_millis() as u32),
            received_bytes: stats.received_bytes,
            forwarded_bytes: stats.forwarded_bytes,
            sent_bytes: stats.sent_bytes,
            gaps: stats.gaps,
            parents: stats.parents as u32,
            children: stats.children as u32,
            off_air: stats.off_air.map(|cause| match cause {
                OffAir::NotBegun => OffAirCause::NotBegun,
                OffAir::Interrupted => OffAirCause::Interrupted,
            }),
        }
    }
}
