//! Telling the page what to play and show.

use swarmcast_media::{Assembler, Container, Segment};
use swarmcast_proto::wire::{Denial, VersionMismatch};
use swarmcast_proto::{Event, Generation, GenerationId, Instant, Refusal, State};

use crate::Host;

/// Outlives any one viewer, so that play stays in order when a tab starts afresh.
#[derive(Default)]
pub struct Screen {
    last: Option<GenerationId>,
    assembler: Assembler,
}

impl Screen {
    pub fn show(&mut self, now: Instant, event: Event, host: &Host) {
        match event {
            Event::Play { generation, delay, deadline } => {
                let id = generation.id();
                if self.last.is_some_and(|last| id <= last) || now > deadline {
                    return;
                }
                let skipped = match self.last.replace(id) {
                    Some(last) if last.epoch != id.epoch => Some(0),
                    Some(last) if last.seq + 1 < id.seq => Some(id.seq - last.seq - 1),
                    _ => None,
                };
                if let Some(generations) = skipped {
                    self.assembler.await_keyframe();
                    host.skip(generations);
                }
                self.append(&generation, host);
                host.play(delay.as_secs_f64());
            }
            Event::State(state @ State::Queued { estimate }) => {
                host.set_state(name(state), estimate.map(|wait| wait.as_secs_f64()));
            }
            Event::State(state) => host.set_state(name(state), None),
            _ => {}
        }
    }

    fn append(&mut self, generation: &Generation, host: &Host) {
        if self.assembler.push(generation) == Some(Container::Ts) {
            host.append_ts(generation.bytes(), generation.manifest().keyframe);
        }
        for segment in self.assembler.segments() {
            match segment {
                Segment::Init { bytes, media_type, key_ids } => {
                    host.append_init(&bytes, &media_type, key_ids.as_flattened());
                }
                Segment::Chunk { bytes, keyframe, offset_s, is_seamless } => {
                    host.append_chunk(&bytes, keyframe, offset_s, is_seamless);
                }
            }
        }
    }
}

/// The key under which the page has words for a state.
fn name(state: State) -> &'static str {
    match state {
        State::Connecting => "connecting",
        State::Queued { .. } => "queued",
        State::Refused(Refusal::DownlinkTooSlow) => "too-slow",
        State::Live => "live",
        State::Ended => "ended",
        State::Refused(Refusal::Full) => "full",
        State::Refused(Refusal::NoPath) => "no-path",
        State::Refused(Refusal::Shed) => "shed",
        State::Refused(Refusal::Version(VersionMismatch::TooOld)) => "version-too-old",
        State::Refused(Refusal::Version(VersionMismatch::TooNew)) => "version-too-new",
        State::Refused(Refusal::Ticket(Denial::Missing)) => "ticket-missing",
        State::Refused(Refusal::Ticket(Denial::Invalid)) => "ticket-invalid",
        State::Refused(Refusal::Ticket(Denial::Expired)) => "ticket-expired",
        State::Refused(Refusal::Ticket(Denial::Shared)) => "ticket-shared",
    }
}
