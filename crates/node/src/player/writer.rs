//! One player's queue, and the rule for what it is given after falling behind.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use swarmcast_media::{Format, Remuxer};
use swarmcast_proto::{GenerationId, Instant, TimeDelta, WRITE_SLACK};

use super::{Cause, Outcome, PlayerCommand, Sink};
use crate::clock;

/// Commands that may wait for one player: 10 MB at most, and shared with the other players.
const BACKLOG: usize = 256;
/// A player that has missed something rejoins at a keyframe no older than this, and so at the live
/// edge. From the head of its queue it would run along the deadline, and soon miss again.
const REJOIN_WITHIN: TimeDelta = TimeDelta::millis(1_000);
/// With nothing to write for this long, the writer looks whether its player is still there.
const IDLE_CHECK: Duration = Duration::from_secs(2);

/// A new player's two ends.
pub fn queue() -> (Queue, PlayerWriter) {
    let (sender, receiver) = mpsc::channel();
    (Queue { sender, permits: Arc::default(), overflow: None }, PlayerWriter(receiver))
}

/// The network thread's end. Dropping it lets the writer finish.
pub struct Queue {
    sender: Sender<Entry>,
    /// Every waiting entry holds a clone, so the count of references is the queue's length.
    permits: Arc<()>,
    overflow: Option<Range<GenerationId>>,
}

struct Entry {
    command: PlayerCommand,
    queued: Instant,
    _permit: Arc<()>,
}

impl Queue {
    /// Never blocks. Returns `false` once the writer has ended.
    pub fn push(&mut self, command: PlayerCommand) -> bool {
        if Arc::strong_count(&self.permits) > BACKLOG {
            let missed = command.generations();
            self.overflow.get_or_insert(missed.clone()).end = missed.end;
            return true;
        }
        self.report_overflow();
        self.send(command)
    }

    fn report_overflow(&mut self) {
        if let Some(missed) = self.overflow.take() {
            self.send(PlayerCommand::Skip(missed, Cause::SlowPlayer));
        }
    }

    fn send(&self, command: PlayerCommand) -> bool {
        self.sender
            .send(Entry { command, queued: clock::now(), _permit: self.permits.clone() })
            .is_ok()
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.report_overflow();
    }
}

/// The player's end.
pub struct PlayerWriter(Receiver<Entry>);

impl PlayerWriter {
    /// Plays from the first keyframe until the queue is dropped or the player goes away.
    pub fn run(
        self,
        format: Format,
        sink: &mut impl Sink,
        mut report: impl FnMut(Outcome),
    ) -> io::Result<()> {
        let (mut needs_keyframe, mut fell_behind) = (true, false);
        let mut remuxer = Remuxer::new(format);
        while let Some(Entry { command, queued, .. }) = self.next(sink)? {
            let outcome = match command {
                PlayerCommand::Skip(range, cause) => Outcome::Skipped(range, cause),
                PlayerCommand::Play { generation, ingest_time, deadline } => {
                    let begin_by =
                        if fell_behind { deadline.min(queued + REJOIN_WITHIN) } else { deadline };
                    let wanted = !needs_keyframe || generation.manifest().keyframe;
                    if wanted && sink.offer(&remuxer.push(&generation).bytes, begin_by)? {
                        let written = clock::now();
                        if is_too_old(ingest_time, deadline, written) {
                            Outcome::Late { generation, delay: written - ingest_time }
                        } else {
                            Outcome::Played { generation, ingest_time, written }
                        }
                    } else {
                        Outcome::Dropped(generation)
                    }
                }
            };
            match outcome {
                Outcome::Played { .. } => (needs_keyframe, fell_behind) = (false, false),
                Outcome::Skipped(_, Cause::Swarm(_)) => {}
                _ => {
                    (needs_keyframe, fell_behind) = (true, true);
                    remuxer.restart();
                }
            }
            report(outcome);
        }
        Ok(())
    }

    fn next(&self, sink: &mut impl Sink) -> io::Result<Option<Entry>> {
        loop {
            match self.0.recv_timeout(IDLE_CHECK) {
                Err(RecvTimeoutError::Timeout) if !sink.has_left()? => {}
                received => return Ok(received.ok()),
            }
        }
    }
}

/// Whether a write has ended beyond the limit on delay, of which the `deadline` leaves it a last share.
fn is_too_old(ingest_time: Instant, deadline: Instant, written: Instant) -> bool {
    written > deadline && (written - ingest_time).scaled(1.0 - WRITE_SLACK) > deadline - ingest_time
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::{Generation, SkipReason};

    use super::*;
    use crate::samples::generations;

    /// A player that is ready for one offer after another as scripted, and notes the deadlines.
    struct Scripted<I>(I, Vec<Instant>);

    impl<I: Iterator<Item = bool>> Sink for Scripted<I> {
        fn offer(&mut self, _: &[u8], deadline: Instant) -> io::Result<bool> {
            self.1.push(deadline);
            Ok(self.0.next().unwrap_or(true))
        }
    }

    fn play(generation: Generation) -> PlayerCommand {
        PlayerCommand::Play { generation, ingest_time: Instant::ZERO, deadline: Instant::NEVER }
    }

    /// Queues every command before the player reads any.
    fn run(
        commands: impl IntoIterator<Item = PlayerCommand>,
        ready: &[bool],
    ) -> (Vec<Outcome>, Vec<Instant>) {
        let (mut queue, writer) = queue();
        commands.into_iter().for_each(|command| assert!(queue.push(command)));
        drop(queue);
        let (mut sink, mut outcomes) = (Scripted(ready.iter().copied(), Vec::new()), Vec::new());
        writer.run(Format::Ts, &mut sink, |outcome| outcomes.push(outcome)).unwrap();
        (outcomes, sink.1)
    }

    fn played(outcomes: &[Outcome]) -> String {
        outcomes
            .iter()
            .map(|it| if matches!(it, Outcome::Played { .. }) { '+' } else { '-' })
            .collect()
    }

    #[test]
    fn the_cores_deadline_reaches_the_write() {
        let (generation, deadline) =
            (generations("K").remove(0), clock::now() + TimeDelta::secs(7));
        let event = swarmcast_proto::Event::Play { generation, delay: TimeDelta::ZERO, deadline };
        assert_eq!(run(PlayerCommand::of(event, clock::now()), &[]).1, [deadline]);
    }

    #[test]
    fn a_player_that_misses_one_generation_rejoins_only_at_a_fresh_keyframe() {
        let commands = generations("KppKpKp").into_iter().map(play);
        let (outcomes, deadlines) = run(commands, &[true, false, false]);
        assert_eq!(played(&outcomes), "+----++");
        let hurried = deadlines.iter().map(|&deadline| deadline <= clock::now() + REJOIN_WITHIN);
        assert!(hurried.eq([false, false, true, true, false]));
    }

    #[test]
    fn a_write_that_ends_beyond_the_limit_is_reported_as_late_and_not_as_played() {
        let mut commands: Vec<_> = generations("KppK").into_iter().map(play).collect();
        // This player takes whatever it is offered, as if the write had been held up.
        let PlayerCommand::Play { ingest_time, deadline, .. } = &mut commands[1] else { panic!() };
        *ingest_time = clock::now() - TimeDelta::millis(8_001);
        *deadline = *ingest_time + TimeDelta::millis(7_500);
        let written_in_the_slack = *ingest_time + TimeDelta::millis(7_999);
        assert!(!is_too_old(*ingest_time, *deadline, written_in_the_slack));
        let (outcomes, _) = run(commands, &[]);
        assert!(matches!(outcomes[1], Outcome::Late { .. }));
        assert_eq!(played(&outcomes), "+--+");
    }

    #[test]
    fn a_gap_in_the_swarm_costs_the_player_nothing_more() {
        let mut commands: Vec<_> = generations("Kpp").into_iter().map(play).collect();
        commands[1] =
            PlayerCommand::Skip(commands[1].generations(), Cause::Swarm(SkipReason::Late));
        assert_eq!(played(&run(commands, &[]).0), "+-+");
    }

    #[test]
    fn a_queue_that_nobody_reads_is_bounded_and_reports_what_it_left_out() {
        let all = generations(&"K".repeat(BACKLOG + 10));
        let left_out = all[BACKLOG].id()..GenerationId { seq: all.len() as u32, ..all[0].id() };
        let (outcomes, _) = run(all.into_iter().map(play), &[]);
        assert_eq!(outcomes[BACKLOG..], [Outcome::Skipped(left_out, Cause::SlowPlayer)]);
    }
}
