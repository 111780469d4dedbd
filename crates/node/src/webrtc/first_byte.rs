//! First bytes, as RFC 7983 shares them out. A signal's lies just beyond ours.

use std::ops::RangeInclusive;

pub(super) const STUN: RangeInclusive<u8> = 0..=3;
pub(super) const OURS: RangeInclusive<u8> = 4..=14;
pub(super) const DTLS: RangeInclusive<u8> = 20..=63;
pub(super) const RTP: RangeInclusive<u8> = 128..=191;
