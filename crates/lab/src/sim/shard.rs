//! Some hundreds of hosts that one thread takes through a window.
//!
//! Each host handles all its packets and timers of the window together, so its state is fetched
//! from memory once a window and not once a packet.

use swarmcast_proto::Instant;

use super::bag::{Bag, Label, Place};
use super::post::Calendar;
use super::station::{Station, Surroundings};
use super::windows::Windows;
use crate::prefetch;
use crate::world::Action;

/// Sorts a host's packets into an order that does not depend on which threads carried them. One
/// sender's packets never overtake each other between threads, so `place` may settle its ties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    /// Those already through the downlink come first, since it keeps its order.
    turn: i64,
    from: (u32, u16),
    place: Place,
}

/// A thread's lists for the shard in hand, kept for their memory.
#[derive(Default)]
pub struct Scratch {
    /// By slot.
    arrivals: Vec<Vec<Arrival>>,
    /// The slots that have anything to do.
    busy: Vec<usize>,
}

pub struct Shard<'w> {
    pub stations: Vec<Station<'w>>,
    /// Each station's next event, so that idle ones need not be touched.
    next_events: Vec<Instant>,
    calendar: Calendar,
}

impl<'w> Shard<'w> {
    pub fn new(stations: Vec<Station<'w>>, windows: Windows) -> Self {
        let next_events = vec![Instant::NEVER; stations.len()];
        Self { stations, next_events, calendar: Calendar::new(windows) }
    }

    pub fn plan(&mut self, slot: usize, action: Action) {
        self.stations[slot].plan(action);
        self.next_events[slot] = self.next_events[slot].min(action.at);
    }

    /// Does what is due once a second.
    pub fn tick(&mut self, now: Instant, around: &mut Surroundings<'_, 'w>) {
        for (station, next_event) in self.stations.iter_mut().zip(&mut self.next_events) {
            station.tick(now, around);
            *next_event = station.next_event();
        }
    }

    /// Runs the next window, which ends at `end`.
    pub fn run(
        &mut self,
        end: Instant,
        inbox: Bag,
        Scratch { arrivals, busy }: &mut Scratch,
        around: &mut Surroundings<'_, 'w>,
    ) {
        inbox.for_each(|_, label, datagram| self.calendar.file(&label, datagram));
        drop(inbox);
        let mut due = self.calendar.turn();
        arrivals.resize_with(arrivals.len().max(self.stations.len()), Vec::new);
        due.for_each(|place, label, _| {
            let turn = label.due_us - (i64::from(label.downloaded) << 62);
            let from = (label.from_ip, label.from_port);
            arrivals[usize::from(label.slot)].push(Arrival { turn, from, place });
        });

        let is_busy = |slot: &usize| !arrivals[*slot].is_empty() || self.next_events[*slot] < end;
        busy.clear();
        busy.extend((0..self.stations.len()).filter(is_busy));
        for (turn, &slot) in busy.iter().enumerate() {
            if let Some(&next) = busy.get(turn + 1) {
                self.stations[next].prefetch();
                arrivals[next].iter().for_each(|arrival| due.prefetch(arrival.place));
            }
            if let Some(&after_next) = busy.get(turn + 2) {
                prefetch::for_reading(&self.stations[after_next], size_of::<Station<'_>>());
            }
            let (station, arrivals) = (&mut self.stations[slot], &mut arrivals[slot]);
            arrivals.sort_unstable();
            for arrival in arrivals.drain(..) {
                let (label, datagram) = due.get(arrival.place);
                match download(station, label) {
                    Some(label) if label.due() < end => station.receive(&label, datagram, around),
                    Some(label) if label.due() < around.world.scenario.end() => {
                        self.calendar.file(&label, datagram);
                    }
                    _ => {}
                }
            }
            station.run_until(end, around);
            self.next_events[slot] = station.next_event();
        }
    }
}

#[inline]
fn download(station: &mut Station<'_>, label: Label) -> Option<Label> {
    if label.downloaded != 0 {
        return Some(label);
    }
    let due = station.line().download(label.due(), label.ip_len.into())?;
    Some(Label { due_us: due.as_micros(), downloaded: 1, ..label })
}
