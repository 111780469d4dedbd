//! Agrees on when the run begins. Wall clocks are often further apart than an emulated packet's
//! whole delay, so each machine sets its own by the quickest of many round trips to the first.

use std::io;

use serde::{Deserialize, Serialize};
use swarmcast_node::{Socket, Udp, clock};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, TimeDelta};

use super::deal::Round;
use super::{MachineList, RecordHeader, Share};

/// The asking stops this long before the run, to leave time for starting the servers.
const LAST_CALL: TimeDelta = TimeDelta::secs(1);
/// A machine that comes late still asks for this long.
const LEAST_ASKING: TimeDelta = TimeDelta::millis(300);
const ASK_EVERY: TimeDelta = TimeDelta::millis(100);
/// Others are asked in turn, this many at a time. That opens every path before it is needed, and
/// finds a running machine when the first is down or has itself come back.
const OTHERS_ASKED: u32 = 8;

/// What machines say to each other, after the run's tag.
#[derive(Serialize, Deserialize)]
pub enum ControlMessage {
    Ask {
        from: u32,
        asked_us: i64,
    },
    Tell {
        asked_us: i64,
        run_time_us: i64,
    },
    Parcels,
    /// To the dealer: how busy a machine is, and the first round that it lacks.
    Report {
        from: u32,
        busy: f32,
        lacks: usize,
    },
    Round {
        number: usize,
        round: Round,
    },
}

impl ControlMessage {
    pub fn write(&self, tag: u64) -> Vec<u8> {
        postcard::to_extend(self, tag.to_be_bytes().to_vec()).expect("a vector has room")
    }

    /// The control message and what follows it, if the datagram belongs to this run.
    pub fn read(tag: u64, datagram: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(datagram.strip_prefix(&tag.to_be_bytes())?).ok()
    }

    pub fn send(&self, tag: u64, to: u32, machine_list: &MachineList, udp: &mut Udp) {
        let datagram = &self.write(tag);
        udp.send(machine_list.address(to).map(|to| Transmit::new(to, datagram)).into_iter());
    }
}

/// What came of a rendezvous.
pub struct ClockSync {
    /// What this machine's clock reads as the run begins.
    pub zero: Instant,
    /// The most that this can be wrong by; `None` if nobody answered and the wall clock was used.
    pub error: Option<TimeDelta>,
}

/// Returns shortly before the run begins.
pub fn meet(
    udp: &mut Udp,
    share: &Share,
    header: &RecordHeader,
    is_interrupted: impl Fn() -> bool,
) -> io::Result<ClockSync> {
    let (came, tag, machine_list) = (clock::now(), header.tag(), &share.hosts);
    let zero = came + TimeDelta::from_secs_f64(share.start as f64 - clock::wall().as_secs_f64());
    let leads = share.host == 0 && (came < zero || machine_list.count() == 1);
    let mut clock_sync = ClockSync { zero, error: leads.then_some(TimeDelta::ZERO) };
    let mut others = (0..machine_list.count()).cycle().skip(share.host as usize + 1);
    let mut next_ask = came;
    while clock::now() < (clock_sync.zero - LAST_CALL).max(came + LEAST_ASKING) && !is_interrupted()
    {
        if next_ask <= clock::now() {
            next_ask = clock::now() + ASK_EVERY;
            for to in [0].into_iter().chain(others.by_ref().take(OTHERS_ASKED as usize)) {
                let asked_us = clock::now().as_micros();
                ControlMessage::Ask { from: share.host, asked_us }.send(tag, to, machine_list, udp);
            }
        }
        udp.wait(clock::until(next_ask))?;
        let mut askers = Vec::new();
        udp.receive(|_, datagram| match ControlMessage::read(tag, datagram) {
            Some((ControlMessage::Ask { from, asked_us }, _)) if leads => {
                askers.push((from, asked_us))
            }
            Some((ControlMessage::Tell { asked_us, run_time_us }, _)) => {
                clock_sync.hear(
                    Instant::from_micros(asked_us),
                    TimeDelta::micros(run_time_us),
                    clock::now(),
                );
            }
            _ => {}
        })?;
        for (from, asked_us) in askers {
            let run_time_us = (clock::now() - clock_sync.zero).as_micros();
            ControlMessage::Tell { asked_us, run_time_us }.send(tag, from, machine_list, udp);
        }
    }
    Ok(clock_sync)
}

impl ClockSync {
    fn hear(&mut self, asked: Instant, run_time: TimeDelta, now: Instant) {
        let error = (now - asked) / 2;
        if self.error.is_none_or(|best| error < best) {
            *self = Self { zero: now - error - run_time, error: Some(error) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_answer_sets_the_clock_whatever_the_wall_clock_said() {
        let ms = |millis| Instant::ZERO + TimeDelta::millis(millis);
        let mut clock_sync = ClockSync { zero: ms(9_000), error: None };
        // The run truly begins at 5,000, and the slow answers were held up on their way back.
        clock_sync.hear(ms(100), TimeDelta::millis(-4_899), ms(180));
        clock_sync.hear(ms(200), TimeDelta::millis(-4_799), ms(202));
        clock_sync.hear(ms(300), TimeDelta::millis(-4_699), ms(340));
        assert_eq!((clock_sync.zero, clock_sync.error), (ms(5_000), Some(TimeDelta::millis(1))));
    }
}
