//! What a tracker must allow for in each kind of caller. See `journal/213-link-profiles.md`.
//!
//! A native viewer calls by UDP. A browser calls by HTTPS, and its links to other viewers take
//! seconds to open. The rest of the tracker reads a [`ClientProfile`], and does not ask which it is.

use std::net::SocketAddr;

use crate::TimeDelta;
use crate::tuning::PARENTS;
use crate::webrtc::{SOCKET_IDLE_TIMEOUT, is_tab};

pub(super) struct ClientProfile {
    /// Its transport has proved its address, so it can be answered before it has a cookie.
    pub is_proven: bool,
    /// What the driver sends to open a connection for it. One that is ignored opens another.
    pub handshake_bytes: usize,
    /// What the driver adds to each reply that reaches it alone, in headers and acknowledgements.
    pub reply_bytes: usize,
    /// If it holds a socket open at the tracker, how long that may be idle.
    pub socket_timeout: Option<TimeDelta>,
    /// Above this load on the tracker, it is queued.
    pub queue_load: f64,
    /// An overloaded tracker names it at least this many parents, unless an edge feeds it meanwhile.
    pub fewest_parents: u8,
    /// While it is queued in a small audience, it is named this many parents to measure its uplink by.
    pub early_parents: usize,
    /// Once admitted, it has this long to announce before it is taken to have gone.
    pub reservation: TimeDelta,
    /// The weights of parents at its own distance from the origin, and in the next band. Others weigh 1.
    pub nearness: [f32; 2],
    /// A table with fewer entries than this is searched for its parents, and not sampled.
    pub searches_below: usize,
    /// Given the choice it connects by IPv6, and so learns nothing of its NAT.
    pub prefers_ipv6: bool,
}

impl ClientProfile {
    const NATIVE: Self = Self {
        is_proven: false,
        handshake_bytes: 0,
        reply_bytes: 0,
        socket_timeout: None,
        queue_load: f64::INFINITY,
        fewest_parents: 0,
        early_parents: 2,
        reservation: TimeDelta::secs(3),
        nearness: [6.0, 3.0],
        searches_below: 0,
        prefers_ipv6: false,
    };

    const BROWSER: Self = Self {
        is_proven: true,
        handshake_bytes: 5_500,
        reply_bytes: 250,
        socket_timeout: Some(SOCKET_IDLE_TIMEOUT),
        // It is above 1, since a browser that has been heard has cost most of its join already.
        queue_load: 1.2,
        // A second round of connections would take it a second. See journal 96.
        fewest_parents: 7,
        early_parents: PARENTS,
        reservation: TimeDelta::secs(6),
        // A link takes several round trips to open, and a data channel carries less the longer they are.
        nearness: [150.0, 12.0],
        searches_below: 33,
        prefers_ipv6: true,
    };

    #[inline]
    pub fn of(address: SocketAddr) -> &'static Self {
        if is_tab(address) { &Self::BROWSER } else { &Self::NATIVE }
    }

    pub fn holds_socket(&self) -> bool {
        self.socket_timeout.is_some()
    }
}
