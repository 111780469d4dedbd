//! Postcards and signals in the bodies of HTTP exchanges, for a tab with no channel to a tracker.

use super::{TabSecret, is_signal};
use crate::Span;
use crate::link::postcard_in;
use crate::wire::{Message, Reader};

/// A tracker keeps a request waiting for mail no longer than this.
pub const LONGEST_HOLD: Span = Span::secs(1);
const HOLD_UNIT: Span = Span::millis(10);

/// Whether a datagram may go by mail: postcards and signals may, but nothing of a link.
pub fn is_letter(datagram: &[u8]) -> bool {
    is_signal(datagram) || postcard_in(datagram).is_some()
}

/// From a tab to a tracker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Who sends it.
    pub secret: TabSecret,
    /// How long to wait for mail, if there is none yet.
    pub hold: Span,
    /// At most [`Request::MAX_LETTERS`] datagrams.
    pub letters: Vec<Vec<u8>>,
}

/// From a tracker to a tab.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The datagrams that were waiting for it.
    pub letters: Vec<Vec<u8>>,
}

impl Request {
    /// Enough for an offer to each supplier that a viewer dials.
    pub const MAX_LETTERS: usize = 32;

    /// Parses a body.
    pub fn parse(body: &[u8]) -> Option<Self> {
        let from = &mut Reader(body);
        Some(Self {
            secret: from.array()?,
            hold: (HOLD_UNIT * i64::from(from.u8()?)).min(LONGEST_HOLD),
            letters: from.list(read_letter).filter(|all| all.len() <= Self::MAX_LETTERS)?,
        })
    }

    /// Writes the body.
    pub fn write(&self) -> Vec<u8> {
        let hold = self.hold.clamp(Span::ZERO, LONGEST_HOLD).as_micros() / HOLD_UNIT.as_micros();
        write_letters(Message::default().bytes(&self.secret).u8(hold as u8), &self.letters)
    }
}

impl Reply {
    /// Parses a body.
    pub fn parse(body: &[u8]) -> Option<Self> {
        Some(Self { letters: Reader(body).list(read_letter)? })
    }

    /// Writes the body.
    pub fn write(&self) -> Vec<u8> {
        write_letters(&[], &self.letters)
    }
}

fn read_letter(from: &mut Reader) -> Option<Vec<u8>> {
    let len = from.u16()?;
    from.bytes(len.into()).map(<[u8]>::to_vec)
}

fn write_letters(head: &[u8], letters: &[Vec<u8>]) -> Vec<u8> {
    letters.iter().fold(head.to_vec(), |mut body, letter| {
        body.extend((letter.len() as u16).to_be_bytes().iter().chain(letter));
        body
    })
}
