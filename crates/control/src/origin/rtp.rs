//! The `--rtp` option.

use swarmcast_proto::webrtc::RtpPolicy;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Rtp {
    Off,
    Tested,
    All,
}

impl Rtp {
    pub fn users(self) -> &'static str {
        match self {
            Self::Off => "no browser",
            Self::Tested => "Chromium and Firefox on computers",
            Self::All => "every browser that can",
        }
    }
}

impl From<Rtp> for RtpPolicy {
    fn from(rtp: Rtp) -> Self {
        match rtp {
            Rtp::Off => Self::Off,
            Rtp::Tested => Self::Tested,
            Rtp::All => Self::All,
        }
    }
}
