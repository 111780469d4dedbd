//! What kind of machine a viewer runs on, and what follows from that.
//!
//! It is chosen once, in the viewer's configuration. The rest of the core asks only what the machine
//! can do. What its links can do is in `link.rs`.

/// What kind of machine a viewer runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    /// A program or an app with a UDP socket.
    #[default]
    Native,
    /// A page. Every connection is made by WebRTC, and its player has a buffer of its own.
    Browser,
    /// A server with no screen. Once the origin has accepted its relay's ticket, its upload limit is
    /// taken for the rate of its uplink.
    Relay,
}

impl Profile {
    /// Whether anybody is watching. If not, it is there to carry every rendition for others.
    pub fn has_screen(self) -> bool {
        self != Self::Relay
    }

    /// Whether its player buffers and keeps time, so that a generation is handed over as soon as it
    /// is ready. Such a player freezes for seconds if it runs dry.
    pub fn player_keeps_time(self) -> bool {
        self == Self::Browser
    }

    /// Whether HTTP reaches it much sooner and more cheaply than peers do. If so, it falls back to
    /// an edge alone when its line has no room for peers.
    pub fn prefers_http(self) -> bool {
        self == Self::Browser
    }
}
