//! HLS players that wait for this server's share of the budget to grow. They are let in as they came. See journal 1504.

use std::collections::VecDeque;

use swarmcast_proto::edge::Server;
use swarmcast_proto::{Instant, PlayerGrant, PlayerRefusal, PlayerRequest, PlayerStage, TimeDelta};
use tokio::sync::oneshot;

/// With separate trackers, a server that has refused someone is given more of the budget within this long, if there is any.
const SHARING_TIME: TimeDelta = TimeDelta::secs(1);
/// Shares change no more often than this.
const RETRY_INTERVAL: TimeDelta = TimeDelta::millis(100);
/// Any more are answered at once.
const MOST_WAITING: usize = 1_024;
pub(super) const FULL: Answer = Err(PlayerRefusal::Full(Server::Edge));

pub(super) type Answer = Result<PlayerGrant, PlayerRefusal>;

#[derive(Default)]
pub(super) struct Newcomers {
    /// Each with the time at which it is to be refused.
    queue: VecDeque<(Instant, PlayerRequest, oneshot::Sender<Answer>)>,
    next_try: Instant,
}

impl Newcomers {
    pub fn answer(
        &mut self,
        now: Instant,
        arrivals: Vec<(PlayerRequest, oneshot::Sender<Answer>)>,
        mut decide: impl FnMut(&PlayerRequest) -> Answer,
    ) {
        for (request, reply) in arrivals {
            let may_wait = request.stage == PlayerStage::Joining && self.queue.len() < MOST_WAITING;
            let answer = if may_wait && !self.queue.is_empty() { FULL } else { decide(&request) };
            if may_wait && answer == FULL {
                self.queue.push_back((now + SHARING_TIME, request, reply));
            } else {
                let _ = reply.send(answer);
            }
        }
        while now >= self.next_try
            && let Some((deadline, request, reply)) = self.queue.pop_front()
        {
            let answer = decide(&request);
            if answer == FULL && now < deadline {
                self.queue.push_front((deadline, request, reply));
                self.next_try = now + RETRY_INTERVAL;
            } else {
                let _ = reply.send(answer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_that_comes_a_moment_later_goes_to_those_who_asked_first() {
        const GRANT: Answer =
            Ok(PlayerGrant { rendition: 0, too_dear: 0, lasts: TimeDelta::ZERO, is_billed: true });
        let (mut newcomers, mut room, mut replies) = (Newcomers::default(), 0, Vec::new());
        for turn in 0..100 {
            room += if turn == 13 { 3 } else { 0 };
            let arrival = (turn < 20).then(|| {
                let request = PlayerRequest {
                    address: [192, 0, 2, 1].into(),
                    session: 0,
                    stage: PlayerStage::Joining,
                    server: Server::Edge,
                    rendition: None,
                    ticket: None,
                };
                let (reply, answer) = oneshot::channel();
                replies.push(answer);
                (request, reply)
            });
            let now = Instant::ZERO + TimeDelta::millis(20) * turn;
            newcomers.answer(now, Vec::from_iter(arrival), |_| {
                let answer = if room > 0 { GRANT } else { FULL };
                room -= i32::from(answer.is_ok());
                answer
            });
        }
        let answers = Vec::from_iter(replies.iter_mut().map(|it| it.try_recv().unwrap()));
        assert_eq!(answers, [&[GRANT; 3][..], &[FULL; 17]].concat());
    }
}
