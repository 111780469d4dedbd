//! What kind of machine a viewer runs on. It is chosen once, in its configuration.

use crate::TimeDelta;

/// How long a data channel may take to open. That is up to seven round trips, and a download beside us
/// can make each take most of a second. See journal 95.
pub const CHANNEL_SETUP_TIME: TimeDelta = TimeDelta::secs(7);

/// What kind of machine a viewer runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    /// A program or an app with a UDP socket.
    #[default]
    Native,
    /// A page. Every connection is a data channel, and its player has a buffer of its own.
    Browser,
    /// A server with no screen. Once the origin has accepted its relay's ticket, its upload limit is
    /// taken for the rate of its uplink.
    Relay,
}

impl Profile {
    /// Whether this is [`Self::Browser`].
    #[inline]
    pub fn is_browser(self) -> bool {
        self == Self::Browser
    }
}
