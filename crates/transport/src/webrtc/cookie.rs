//! The signals by which a native node proves its address to one that is to pass its offer on.

use super::signal::{Leg, SIGNAL, Signal};
use crate::cookies::Cookie;

/// The second bytes, which follow those of ordinary signals.
const ASKED: u8 = 6;
const SHOWN: u8 = 7;

/// These go only by UDP, and are never passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CookieSignal<'a> {
    /// Repeat the offer of this session, with this cookie.
    Asked(Cookie, u64),
    /// Here is the cookie, and then a whole signal.
    Shown(Cookie, &'a [u8]),
}

impl<'a> CookieSignal<'a> {
    /// `None` for any other datagram.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (&kind, rest) = datagram.strip_prefix(&[SIGNAL])?.split_first()?;
        let (&cookie, rest) = rest.split_first_chunk()?;
        match kind {
            ASKED => Some(Self::Asked(cookie, u64::from_be_bytes(*rest.first_chunk()?))),
            SHOWN => super::is_signal(rest).then_some(Self::Shown(cookie, rest)),
            _ => None,
        }
    }

    /// The datagram.
    pub fn write(self) -> Vec<u8> {
        match self {
            Self::Asked(cookie, session) => {
                [&[SIGNAL, ASKED][..], &cookie, &session.to_be_bytes()].concat()
            }
            Self::Shown(cookie, signal) => [&[SIGNAL, SHOWN][..], &cookie, signal].concat(),
        }
    }
}

/// The session of `datagram`, if it is an offer that its receiver is asked to pass on.
pub fn offer_to_pass_on(datagram: &[u8]) -> Option<u64> {
    let signal = Signal::parse(datagram)?;
    (matches!(signal.leg, Leg::To(_)) && !signal.is_answer).then_some(signal.session)
}
