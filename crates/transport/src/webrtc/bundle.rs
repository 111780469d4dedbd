//! Several signals in one WebSocket message, which costs a tracker about as much to read as one.

use swarmcast_wire::format::Reader;

use super::signal::SIGNAL;

const BUNDLE: [u8; 2] = [SIGNAL, 0x80];
/// So that one fits in a TCP segment, with TLS and WebSocket's headers.
const MOST_BYTES: usize = 1_360;

/// The datagrams in a `message`, which is usually just one.
pub fn unbundle(message: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut parts = message.strip_prefix(&BUNDLE).map(Reader::new);
    let single = parts.is_none().then_some(message);
    let next =
        move || parts.as_mut().and_then(|from| from.u16().and_then(|len| from.bytes(len.into())));
    single.into_iter().chain(std::iter::from_fn(next).take_while(|it| super::is_signal(it)))
}

/// Adds `signal` to `bundle`, which may be empty. If there is no room, returns the old and begins a new one.
pub(super) fn add(bundle: &mut Vec<u8>, signal: &[u8]) -> Option<Vec<u8>> {
    let full = (bundle.len() + 2 + signal.len() > MOST_BYTES).then(|| std::mem::take(bundle));
    if bundle.is_empty() {
        bundle.extend(BUNDLE);
    }
    bundle.extend((signal.len() as u16).to_be_bytes());
    bundle.extend(signal);
    full
}
