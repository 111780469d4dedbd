//! Keeps generations in order from one session to the next.
//!
//! A new session knows nothing of the last, and may start at a keyframe that has been played already.

use swarmcast_node::player::Cause;
use swarmcast_proto::{GenerationId, SkipReason};

use crate::PlayerCommand;

#[derive(Default)]
pub(crate) struct Continuity {
    /// Every generation before this one has been played or reported as skipped.
    next: Option<GenerationId>,
}

impl Continuity {
    /// What players are told in place of `command`: nothing twice, and every gap.
    pub fn admit(
        &mut self,
        mut command: PlayerCommand,
    ) -> impl Iterator<Item = PlayerCommand> + use<> {
        let span = match &command {
            PlayerCommand::Play { generation, .. } => generation.id()..generation.id().next(),
            PlayerCommand::Skip(span, _) => span.clone(),
        };
        let next = self.next.unwrap_or(span.start);
        self.next = Some(next.max(span.end));
        if let PlayerCommand::Skip(span, _) = &mut command {
            span.start = span.start.max(next);
        }
        let gap = PlayerCommand::Skip(next..span.start, Cause::Swarm(SkipReason::Outage));
        (next < span.start).then_some(gap).into_iter().chain((next < span.end).then_some(command))
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Epoch;

    use super::*;

    #[test]
    fn a_new_session_repeats_nothing_and_what_lies_between_two_is_reported() {
        let id = |seq| GenerationId { epoch: Epoch::default(), seq };
        let mut continuity = Continuity::default();
        let told: Vec<_> = [5..7, 4..5, 6..8, 8..9, 12..13]
            .map(|seqs| PlayerCommand::Skip(id(seqs.start)..id(seqs.end), Cause::SlowPlayer))
            .into_iter()
            .flat_map(|command| continuity.admit(command))
            .map(|command| match command {
                PlayerCommand::Skip(span, _) => span.start.seq..span.end.seq,
                PlayerCommand::Play { .. } => unreachable!(),
            })
            .collect();
        assert_eq!(told, [5..7, 7..8, 8..9, 9..12, 12..13]);
    }
}
