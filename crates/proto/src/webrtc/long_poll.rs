//! Tracker messages and signals in the bodies of HTTP exchanges, for a tab with no channel to a tracker.

use super::{TabSecret, is_signal};
use crate::TimeDelta;
use crate::connection::unconnected_payload;
use crate::wire::{Message, Reader};

/// A tracker keeps a request waiting for mail no longer than this.
pub const MAX_POLL_WAIT: TimeDelta = TimeDelta::secs(1);
const HOLD_UNIT: TimeDelta = TimeDelta::millis(10);

/// Whether a datagram may go by mail: tracker messages and signals may, but nothing of a connection.
pub fn may_go_by_http(datagram: &[u8]) -> bool {
    is_signal(datagram) || unconnected_payload(datagram).is_some()
}

/// From a tab to a tracker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Who sends it.
    pub secret: TabSecret,
    /// How long to wait for mail, if there is none yet.
    pub hold: TimeDelta,
    /// At most [`Request::MAX_DATAGRAMS`] datagrams.
    pub datagrams: Vec<Vec<u8>>,
}

/// From a tracker to a tab.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The datagrams that were waiting for it.
    pub datagrams: Vec<Vec<u8>>,
}

impl Request {
    /// Enough for an offer to each parent that a viewer dials.
    pub const MAX_DATAGRAMS: usize = 32;

    /// Parses a body.
    pub fn parse(body: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(body);
        Some(Self {
            secret: from.array()?,
            hold: (HOLD_UNIT * i64::from(from.u8()?)).min(MAX_POLL_WAIT),
            datagrams: from.list(read_datagram).filter(|all| all.len() <= Self::MAX_DATAGRAMS)?,
        })
    }

    /// Writes the body.
    pub fn write(&self) -> Vec<u8> {
        let hold =
            self.hold.clamp(TimeDelta::ZERO, MAX_POLL_WAIT).as_micros() / HOLD_UNIT.as_micros();
        write_datagrams(Message::default().bytes(&self.secret).u8(hold as u8), &self.datagrams)
    }
}

impl Reply {
    /// Parses a body.
    pub fn parse(body: &[u8]) -> Option<Self> {
        Some(Self { datagrams: Reader::new(body).list(read_datagram)? })
    }

    /// Writes the body.
    pub fn write(&self) -> Vec<u8> {
        write_datagrams(&[], &self.datagrams)
    }
}

fn read_datagram(from: &mut Reader) -> Option<Vec<u8>> {
    let len = from.u16()?;
    from.bytes(len.into()).map(<[u8]>::to_vec)
}

fn write_datagrams(head: &[u8], datagrams: &[Vec<u8>]) -> Vec<u8> {
    datagrams.iter().fold(head.to_vec(), |mut body, datagram| {
        body.extend((datagram.len() as u16).to_be_bytes().iter().chain(datagram));
        body
    })
}
