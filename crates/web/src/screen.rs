//! Telling the page what to play and show.

use swarmcast_proto::wire::{Denial, VersionMismatch};
use swarmcast_proto::{Event, GenerationId, Instant, Refusal, State};

use crate::Host;

/// Outlives any one viewer, so that play stays in order when a tab starts afresh.
#[derive(Default)]
pub struct Screen {
    last: Option<GenerationId>,
}

impl Screen {
    pub fn show(&mut self, now: Instant, event: Event, host: &Host) {
        match event {
            Event::Play { generation, delay, deadline } => {
                let id = generation.id();
                if self.last.is_some_and(|last| id <= last) || now > deadline {
                    return;
                }
                match self.last.replace(id) {
                    Some(last) if last.epoch != id.epoch => host.skip(0),
                    Some(last) if last.seq + 1 < id.seq => host.skip(id.seq - last.seq - 1),
                    _ => {}
                }
                host.play(generation.bytes(), generation.manifest().keyframe, delay.as_secs_f64());
            }
            Event::State(state @ State::Queued { estimate }) => {
                host.set_state(name(state), estimate.map(|wait| wait.as_secs_f64()));
            }
            Event::State(state) => host.set_state(name(state), None),
            _ => {}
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
