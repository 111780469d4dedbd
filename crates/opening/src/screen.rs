//! Telling the page what to play and show.

use swarmcast_media::{Assembler, CaptionPair, Container, Segment, TimedEvent};
use swarmcast_proto::wire::manifest_fields::REWIND_FROM_S;
use swarmcast_proto::wire::{Denial, VersionMismatch};
use swarmcast_proto::{
    Event, Generation, GenerationId, Heights, Instant, Manifest, Refusal, State, TimeDelta,
};

use crate::Display;
use crate::gaps::Gaps;

/// Outlives any one viewer, so that play stays in order when a tab starts afresh.
pub struct Screen {
    /// That of the last generation played.
    pub last: Option<Manifest>,
    assembler: Assembler,
    gaps: Gaps,
    /// As of the last one played.
    pub heights: Heights,
}

impl Default for Screen {
    fn default() -> Self {
        Self {
            last: None,
            assembler: Assembler::for_browser(),
            gaps: Gaps::default(),
            heights: Default::default(),
        }
    }
}

impl Screen {
    /// Plays the sound track with this index and `language`, as [`Assembler::choose_audio`] finds it.
    pub fn choose_audio(&mut self, index: usize, language: &str) {
        self.assembler.choose_audio(index, language);
    }

    /// Passes `event` on, unless it is a play that would be late or out of order.
    pub fn show(&mut self, now: Instant, event: Event, max_delay: TimeDelta, host: &Display) {
        match event {
            Event::Play { generation, delay, deadline } => {
                let (id, time) = (generation.id(), generation.manifest().time);
                if !self.is_in_order(id, time) {
                    return;
                }
                if now > deadline {
                    return self.gaps.on_skip();
                }
                if generation.manifest().extensions.has(REWIND_FROM_S) {
                    keep(&generation, host);
                }
                let missed = self.gaps.on_play(now - delay);
                self.present(&generation, missed, host);
                host.play(delay.as_secs_f64(), max_delay.as_secs_f64());
            }
            Event::Skip { .. } => self.gaps.on_skip(),
            Event::State(state @ State::Queued { estimate }) => {
                host.set_state(name(state), estimate.map(|wait| wait.as_secs_f64()));
            }
            Event::State(state) => host.set_state(name(state), None),
            _ => {}
        }
    }

    /// Appends `generation`, whatever its age. If it is of another epoch, about so many were `missed` before it.
    pub fn present(&mut self, generation: &Generation, missed: u32, host: &Display) {
        let id = generation.id();
        let skipped = match self.last.replace(generation.manifest().clone()).map(|it| it.id) {
            Some(last) if last.epoch != id.epoch => Some(missed),
            Some(last) if last.seq + 1 < id.seq => Some(id.seq - last.seq - 1),
            _ => None,
        };
        if let Some(generations) = skipped {
            self.assembler.await_keyframe();
            host.skip(generations);
        }
        self.heights = Heights::of(generation.manifest());
        self.append(generation, host);
    }

    /// The rendition that was last played.
    pub fn rendition(&self) -> Option<u8> {
        self.last.as_ref().map(|it| it.id.epoch.rendition)
    }

    /// Renditions share a clock, but not their numbers.
    fn is_in_order(&self, id: GenerationId, time: TimeDelta) -> bool {
        self.last.as_ref().is_none_or(|last| match id.epoch == last.id.epoch {
            true => id.seq > last.id.seq,
            false => (id.epoch.run(), time) >= (last.id.epoch.run(), last.time),
        })
    }

    fn append(&mut self, generation: &Generation, host: &Display) {
        if self.assembler.push(generation) == Some(Container::Ts) {
            host.append_ts(generation.bytes(), generation.manifest().keyframe);
        }
        for segment in self.assembler.segments() {
            match segment {
                Segment::Init { bytes, media_type, key_ids, languages } => {
                    host.set_languages(&languages.join(" "));
                    host.append_init(&bytes, &media_type, key_ids.as_flattened());
                }
                Segment::Chunk {
                    bytes,
                    keyframe,
                    offset_s,
                    is_seamless,
                    first_frame_s,
                    last_frame_s,
                } => {
                    host.append_chunk(
                        &bytes,
                        keyframe,
                        offset_s,
                        is_seamless,
                        first_frame_s,
                        last_frame_s,
                    );
                }
                Segment::Captions { pairs, until_s } => {
                    for CaptionPair { pts, field, bytes: [first, second] } in pairs {
                        host.add_caption_pair(seconds(pts), field, first, second);
                    }
                    host.flush_captions(until_s);
                }
                Segment::Event(TimedEvent { scheme, value, id, time, duration, data }) => {
                    let (time, duration) =
                        (seconds(time.ticks()), duration.map(|it| seconds(it.into())));
                    host.add_event(&scheme, &value, id, time, duration, &data);
                }
            }
        }
    }
}

/// Gives the page a generation to play again later.
pub fn keep(generation: &Generation, host: &Display) {
    let (manifest, GenerationId { epoch, seq }) = (generation.manifest(), generation.id());
    host.keep(
        &generation.to_record(),
        &format!("{}-{:016x}/{}", epoch.count, epoch.nonce, epoch.rendition),
        seq,
        manifest.time.as_secs_f64(),
        manifest.clock_zero_s().map(|it| it as f64),
        manifest.extensions.value(REWIND_FROM_S).unwrap_or(0),
    );
}

fn seconds(ticks: i64) -> f64 {
    ticks as f64 / 90_000.0
}

/// The key under which the page has words for a state.
fn name(state: State) -> &'static str {
    match state {
        State::Connecting => "connecting",
        State::Queued { .. } => "queued",
        State::Refused(Refusal::DownlinkTooSlow | Refusal::NoRoomForPeers) => "too-slow",
        State::Live => "live",
        State::Ended => "ended",
        State::Refused(Refusal::Full | Refusal::Underfed) => "full",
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
