//! Several of a page's signals in one WebSocket message. See journal 1342.
//!
//! A browser sends each message in a segment of its own, which the server must wake for, acknowledge
//! and decrypt. So a busy server asks pages to let their signals gather.

use std::time::Duration;

/// How a bundle begins. Each signal follows two bytes that give its length.
pub const START: [u8; 2] = [15, 8];
/// That of any message.
pub const MAX_BYTES: usize = super::frames::MAX_MESSAGE_BYTES;
/// A browser makes as many offers as fit a bundle in this time.
const LONGEST_WAIT_MS: f64 = 100.0;
/// In less it makes only one.
const LEAST_WAIT_MS: f64 = 20.0;

/// The text message by which a thread with this `need` for batching asks for bundles, if it does.
pub fn request(need: f64) -> Option<String> {
    let wait_ms = LONGEST_WAIT_MS * need;
    (wait_ms >= LEAST_WAIT_MS).then(|| format!("bundle {wait_ms:.0}"))
}

/// How long signals are to gather, if `text` is such a [`request`].
pub fn wait_asked_for(text: &str) -> Option<Duration> {
    text.strip_prefix("bundle ")?.parse().ok().map(Duration::from_millis)
}

/// Adds a `signal` to a `bundle`, which may be empty. Returns whether there was room.
pub fn add(bundle: &mut Vec<u8>, signal: &[u8]) -> bool {
    let has_room = bundle.len().max(START.len()) + 2 + signal.len() <= MAX_BYTES;
    if has_room {
        let start = if bundle.is_empty() { &START[..] } else { &[] };
        bundle.extend([start, &(signal.len() as u16).to_be_bytes(), signal].concat());
    }
    has_room
}

/// Takes the next signal off what follows [`START`]. `None` if that is cut short, or is no signal.
pub(super) fn take<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u16::from_be_bytes(rest.split_off(..2)?.try_into().ok()?);
    rest.split_off(..usize::from(len)).filter(|it| swarmcast_proto::webrtc::is_signal(it))
}
