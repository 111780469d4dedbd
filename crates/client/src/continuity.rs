//! Keeps the stream in order from one session to the next.
//!
//! A new session knows nothing of the last, and may start at a keyframe that has been played already.

use swarmcast_node::player::Cause;
use swarmcast_proto::{GenerationId, Manifest, SkipReason, TimeDelta};

use crate::PlayerCommand;

#[derive(Default)]
pub(crate) struct Continuity {
    /// The first generation that has been neither played nor reported as skipped.
    next: Option<GenerationId>,
    /// When the origin had the last one played. Renditions share a clock, but not their numbers.
    last_time: TimeDelta,
    /// Its manifest, for the next session to show to an origin that has gone back to an earlier epoch.
    pub last_played: Option<Manifest>,
    is_resuming: bool,
}

impl Continuity {
    /// A session has ended, and the commands that follow are another's.
    pub fn interrupt(&mut self) {
        self.is_resuming = true;
    }

    /// What players are told in place of `command`: nothing twice, and every gap.
    pub fn admit(&mut self, command: PlayerCommand) -> [Option<PlayerCommand>; 2] {
        let resume_at = self.next.filter(|_| self.is_resuming);
        let manifest = match &command {
            PlayerCommand::Play { generation, .. } => generation.manifest(),
            // The gap before the first generation admitted will cover it.
            PlayerCommand::Skip(..) if resume_at.is_some() => return [None, None],
            PlayerCommand::Skip(span, _) => {
                self.next = Some(span.end);
                return [None, Some(command)];
            }
        };
        let (id, time) = (manifest.id, manifest.time);
        if resume_at.is_some_and(|next| !self.can_follow(next, id, time, manifest.keyframe)) {
            return [None, None];
        }
        let last_played = Some(manifest.clone());
        *self = Self { next: Some(id.next()), last_time: time, last_played, is_resuming: false };
        let gap = resume_at.filter(|&next| next != id);
        [
            gap.map(|next| PlayerCommand::Skip(next..id, Cause::Swarm(SkipReason::Outage))),
            Some(command),
        ]
    }

    fn can_follow(
        &self,
        next: GenerationId,
        id: GenerationId,
        time: TimeDelta,
        keyframe: bool,
    ) -> bool {
        if id.epoch == next.epoch {
            id.seq >= next.seq
        } else {
            keyframe && (id.epoch.run(), time) > (next.epoch.run(), self.last_time)
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;

    #[test]
    fn a_new_session_goes_on_only_from_later_video_whatever_its_rendition() {
        let id = |count, rendition, seq| GenerationId {
            epoch: Epoch { count, rendition, nonce: 7 },
            seq,
        };
        let continuity = Continuity { last_time: TimeDelta::secs(10), ..Continuity::default() };
        let follows = |then, secs, keyframe| {
            continuity.can_follow(id(5, 1, 50), then, TimeDelta::secs(secs), keyframe)
        };
        assert!(follows(id(5, 1, 50), 10, false) && !follows(id(5, 1, 49), 10, true));
        assert!(follows(id(5, 0, 3), 11, true) && !follows(id(5, 0, 3), 11, false));
        assert!(!follows(id(5, 2, 99), 9, true));
        assert!(follows(id(6, 0, 0), 0, true) && !follows(id(4, 1, 99), 99, true));
    }
}
