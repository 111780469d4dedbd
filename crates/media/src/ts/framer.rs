//! Finds packet boundaries in a stream of bytes, and finds them again after damage.

use super::continuity::Continuity;
use super::duplicates::Duplicates;
use super::packet::{PACKET_BYTES, Packet, SYNC};
use super::{Damage, InputError};

/// Packets in a row that prove a boundary. Random bytes pass once in 13 billion tries.
const PROOF_PACKETS: usize = 4;
const PROOF_BYTES: usize = PROOF_PACKETS * PACKET_BYTES;
/// Input with no boundary this near its beginning is some other format.
const SEARCH_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Framer {
    pending: Vec<u8>,
    /// Where in the input `pending` begins.
    pub passed: u64,
    state: State,
    continuity: Continuity,
    duplicates: Duplicates,
    pub damage: Damage,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    NeverAligned,
    Aligned,
    Lost,
}

enum Step {
    Emit,
    Discard(usize),
    Wait,
}

impl Framer {
    /// `emit` is told each packet, and where in the input it begins.
    pub fn push(
        &mut self,
        bytes: &[u8],
        emit: impl FnMut(Packet<'_>, u64),
    ) -> Result<(), InputError> {
        self.pending.extend_from_slice(bytes);
        self.scan(false, emit)
    }

    pub fn finish(&mut self, emit: impl FnMut(Packet<'_>, u64)) -> Result<(), InputError> {
        self.scan(true, emit)?;
        match (self.state, self.damage.bytes) {
            (State::NeverAligned, 0) => Err(InputError::Empty),
            (State::NeverAligned, _) => Err(InputError::UnknownFormat),
            _ => Ok(()),
        }
    }

    fn scan(
        &mut self,
        ended: bool,
        mut emit: impl FnMut(Packet<'_>, u64),
    ) -> Result<(), InputError> {
        let mut at = 0;
        while at < self.pending.len() {
            let rest = &self.pending[at..];
            match next_step(rest, self.state == State::Aligned, ended) {
                Step::Wait => break,
                Step::Emit => {
                    let packet = rest.first_chunk().expect("only whole packets are emitted");
                    let packet = Packet(packet);
                    if !self.duplicates.has_had(packet) {
                        self.damage.places += u64::from(self.continuity.follows_a_loss(packet));
                        emit(packet, self.passed + at as u64);
                    }
                    self.state = State::Aligned;
                    at += PACKET_BYTES;
                }
                Step::Discard(bytes) => {
                    self.discard(bytes)?;
                    at += bytes;
                }
            }
        }
        self.pending.drain(..at);
        self.passed += at as u64;
        Ok(())
    }

    fn discard(&mut self, bytes: usize) -> Result<(), InputError> {
        self.damage.places += u64::from(self.state == State::Aligned || self.damage.bytes == 0);
        self.damage.bytes += bytes as u64;
        self.continuity.forget();
        match self.state {
            State::NeverAligned if self.damage.bytes > SEARCH_BYTES => {
                return Err(InputError::UnknownFormat);
            }
            State::NeverAligned => {}
            State::Aligned | State::Lost => self.state = State::Lost,
        }
        Ok(())
    }
}

fn next_step(bytes: &[u8], aligned: bool, ended: bool) -> Step {
    if bytes.len() < PACKET_BYTES {
        return if ended { Step::Discard(bytes.len()) } else { Step::Wait };
    }
    // A live writer pauses between packets, so the last one must not wait for a successor.
    if aligned && bytes[0] == SYNC && bytes.get(PACKET_BYTES).is_none_or(|&next| next == SYNC) {
        return Step::Emit;
    }
    if !ended && bytes.len() < PACKET_BYTES + PROOF_BYTES {
        return Step::Wait;
    }
    if aligned && bytes[0] == SYNC {
        // Either this packet was cut short by the next, or it is whole and rubbish follows it.
        let next = (1..PACKET_BYTES).find(|&at| is_boundary(&bytes[at..]));
        return next.map_or(Step::Emit, Step::Discard);
    }
    if is_boundary(bytes) { Step::Emit } else { Step::Discard(1) }
}

/// Near the end of the input fewer packets will do, provided that they reach it exactly.
fn is_boundary(bytes: &[u8]) -> bool {
    let (packets, rest) = bytes[..bytes.len().min(PROOF_BYTES)].as_chunks();
    rest.is_empty() && packets.iter().all(|packet| Packet(packet).is_plausible())
}
