//! Some hundreds of hosts that one thread takes through a window.
//!
//! Each host handles all its packets and timers of the window together, so its state is fetched
//! from memory once a window and not once a packet.

use swarmcast_proto::Instant;

use super::batch::{BatchOffset, PacketBatch, PacketMeta};
use super::host::{Context, SimHost};
use super::routing::CalendarQueue;
use super::windows::Windows;
use crate::network::Action;
use crate::prefetch;

/// Sorts a host's packets into an order that does not depend on which threads carried them. One
/// sender's packets never overtake each other between threads, so `offset` may settle its ties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Arrival {
    /// Those already through the downlink come first, since it keeps its order.
    turn: i64,
    from: (u32, u16),
    offset: BatchOffset,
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
    pub sim_hosts: Vec<SimHost<'w>>,
    /// Each host's next event, so that idle ones need not be touched.
    next_events: Vec<Instant>,
    calendar: CalendarQueue,
}

impl<'w> Shard<'w> {
    pub fn new(sim_hosts: Vec<SimHost<'w>>, windows: Windows) -> Self {
        let next_events = vec![Instant::NEVER; sim_hosts.len()];
        Self { sim_hosts, next_events, calendar: CalendarQueue::new(windows) }
    }

    pub fn plan(&mut self, slot: usize, action: Action) {
        self.sim_hosts[slot].plan(action);
        self.next_events[slot] = self.next_events[slot].min(action.at);
    }

    /// Does what is due once a second.
    pub fn tick(&mut self, now: Instant, context: &mut Context<'_, 'w>) {
        for (sim_host, next_event) in self.sim_hosts.iter_mut().zip(&mut self.next_events) {
            sim_host.tick(now, context);
            *next_event = sim_host.next_event();
        }
    }

    /// Runs the next window, which ends at `end`.
    pub fn run(
        &mut self,
        end: Instant,
        inbox: PacketBatch,
        Scratch { arrivals, busy }: &mut Scratch,
        context: &mut Context<'_, 'w>,
    ) {
        inbox.for_each(|_, meta, datagram| self.calendar.file(&meta, datagram));
        drop(inbox);
        let mut due = self.calendar.turn();
        arrivals.resize_with(arrivals.len().max(self.sim_hosts.len()), Vec::new);
        due.for_each(|offset, meta, _| {
            let turn = meta.due_us - (i64::from(meta.downloaded) << 62);
            let from = (meta.from_ip, meta.from_port);
            arrivals[usize::from(meta.slot)].push(Arrival { turn, from, offset });
        });

        let is_busy = |slot: &usize| !arrivals[*slot].is_empty() || self.next_events[*slot] < end;
        busy.clear();
        busy.extend((0..self.sim_hosts.len()).filter(is_busy));
        for (turn, &slot) in busy.iter().enumerate() {
            if let Some(&next) = busy.get(turn + 1) {
                self.sim_hosts[next].prefetch();
                arrivals[next].iter().for_each(|arrival| due.prefetch(arrival.offset));
            }
            if let Some(&after_next) = busy.get(turn + 2) {
                prefetch::for_reading(&self.sim_hosts[after_next], size_of::<SimHost<'_>>());
            }
            let (sim_host, arrivals) = (&mut self.sim_hosts[slot], &mut arrivals[slot]);
            arrivals.sort_unstable();
            let mut latest = Instant::ZERO;
            for arrival in arrivals.drain(..) {
                let (meta, datagram) = due.get(arrival.offset);
                match download(sim_host, meta, latest) {
                    Some(meta) if meta.due() < end => {
                        latest = meta.due();
                        sim_host.receive(&meta, datagram, context);
                    }
                    Some(meta) if meta.due() < context.world.scenario.end() => {
                        self.calendar.file(&meta, datagram);
                    }
                    _ => {}
                }
            }
            sim_host.run_until(end, context);
            self.next_events[slot] = sim_host.next_event();
        }
    }
}

/// Says when a packet reaches the host, which has handled packets up to `latest` in this window.
#[inline]
fn download(sim_host: &mut SimHost<'_>, meta: PacketMeta, latest: Instant) -> Option<PacketMeta> {
    if meta.flags & PacketMeta::LAN != 0 {
        // It could overtake those in the downlink's queue, but a host's time must not run backwards.
        return Some(PacketMeta { due_us: meta.due().max(latest).as_micros(), ..meta });
    }
    if meta.downloaded != 0 {
        return Some(meta);
    }
    let due = sim_host.link().download(meta.due(), meta.ip_len.into())?;
    Some(PacketMeta { due_us: due.as_micros(), downloaded: 1, ..meta })
}
