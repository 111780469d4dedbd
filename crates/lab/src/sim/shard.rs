//! Some hundreds of hosts that one thread takes through a window.
//!
//! Each host handles all its packets and timers of the window together, so its state is fetched
//! from memory once a window and not once a packet.

use swarmcast_proto::Instant;

use super::bag::{Bag, Label, Place};
use super::post::Calendar;
use super::station::{Station, Surroundings};
use super::windows::Windows;
use crate::world::Action;

/// Sorts a host's packets into an order that does not depend on which threads carried them. One
/// sender's packets never overtake each other between threads, so `place` may settle its ties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    /// Those already through the downlink come first, since it keeps its order.
    turn: i64,
    from_ip: u32,
    place: Place,
}

/// A thread's scratch space: one list of arrivals for each of a shard's hosts.
#[derive(Default)]
pub struct Arrivals(Vec<Vec<Arrival>>);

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

    /// Runs the next window, which ends at `end`.
    pub fn run(
        &mut self,
        end: Instant,
        inbox: Bag,
        Arrivals(arrivals): &mut Arrivals,
        around: &mut Surroundings<'_, 'w>,
    ) {
        inbox.for_each(|_, label, datagram| self.calendar.file(&label, datagram));
        drop(inbox);
        let mut due = self.calendar.turn();
        arrivals.resize_with(arrivals.len().max(self.stations.len()), Vec::new);
        due.for_each(|place, label, _| {
            let turn = label.due_us - (i64::from(label.downloaded) << 62);
            arrivals[usize::from(label.slot)].push(Arrival { turn, from_ip: label.from_ip, place });
        });

        let stations = self.stations.iter_mut().zip(&mut self.next_events);
        for ((station, next_event), arrivals) in stations.zip(arrivals) {
            if arrivals.is_empty() && *next_event >= end {
                continue;
            }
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
            *next_event = station.next_event();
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
