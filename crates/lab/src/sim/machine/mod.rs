//! A server's machine, in a scenario with `origin.cores`: its processor, its sockets and its cap.
//!
//! Callers' segments wait for the processor. The stream's datagrams never do, as on a real server, but
//! they take its time. Who is refused, and whose bytes fit the cap, is left to the code that real
//! servers run. See `journal/1213-servers-that-cost-something.md`.

mod costs;
mod processor;

use std::collections::VecDeque;
use std::net::SocketAddr;

use swarmcast_node::{Class, ServerPolicy};
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use self::processor::Processor;
use super::https::{Https, PacketKind};
use super::objects::Objects;
use super::served_page::ServedPage;
use super::tunnel::is_stun;
use crate::metrics::ServerUsage;

/// As on a real server's listener.
const TICK: TimeDelta = TimeDelta::millis(10);

/// What a packet is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Service {
    Stream,
    Stun,
    Signalling,
    Objects,
    Page,
}

impl Service {
    fn of(packet: &[u8]) -> Self {
        match packet {
            _ if is_stun(packet) => Self::Stun,
            _ if Https::owns(packet) => Self::Signalling,
            _ if Objects::owns(packet) => Self::Objects,
            _ if ServedPage::owns(packet) => Self::Page,
            _ => Self::Stream,
        }
    }

    /// Splits a TCP packet into the mark that says whose it is, and its segment.
    fn split(self, packet: &[u8]) -> (&[u8], &[u8]) {
        packet.split_at(usize::from(self != Self::Signalling))
    }
}

/// What becomes of a packet that has arrived.
pub enum Intake {
    Read,
    /// [`Machine::poll`] will return it.
    Queued,
    /// It opens a connection that is refused, and this is to be sent back.
    Reset(Vec<u8>),
}

/// A server's connections of all kinds.
#[derive(Clone, Copy, Default)]
struct Connections {
    open: usize,
    /// In and out, since it started.
    messages: u64,
}

pub struct Machine {
    pub policy: ServerPolicy,
    all_cores: Processor,
    /// Work that is charged to this is charged to `all_cores` too.
    role_thread: Processor,
    /// Each with when it came, and from whom.
    queue: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    connections: Connections,
    usage: ServerUsage,
    next_tick: Instant,
}

impl Machine {
    pub fn new(cap: Rate, cores: usize, now: Instant) -> Self {
        Self {
            policy: ServerPolicy::new(cap, cores, now),
            all_cores: Processor::new(cores),
            role_thread: Processor::new(1),
            queue: VecDeque::new(),
            connections: Connections::default(),
            usage: ServerUsage::default(),
            next_tick: now,
        }
    }

    pub fn take_in(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) -> Intake {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.queue.front().inspect(|(came, ..)| self.policy.admission.note_delay(now - *came));
            self.policy.tick(now);
        }
        match Service::of(packet) {
            Service::Stream => self.charge_role(now, costs::DATAGRAM),
            Service::Stun => self.charge_stun(now),
            service => {
                let (mark, segment) = service.split(packet);
                match Https::kind_of(segment) {
                    PacketKind::Syn if !self.accepts(now, from) => {
                        return Intake::Reset([mark, &Https::reset_for(segment)].concat());
                    }
                    // The kernel sees to these.
                    PacketKind::Syn | PacketKind::BareAck => {}
                    PacketKind::Other => {
                        self.queue.push_back((now, from, packet.to_vec()));
                        return Intake::Queued;
                    }
                }
            }
        }
        Intake::Read
    }

    /// The next queued packet, if the processor is free for it.
    pub fn poll(&mut self, now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
        let (came, from, packet) = (self.next_timer() <= now).then(|| self.queue.pop_front())??;
        self.policy.admission.note_delay(now - came);
        self.policy.admission.remember(from.ip());
        self.usage.longest_wait_ms = self.usage.longest_wait_ms.max((now - came).as_millis());
        Some((from, packet))
    }

    pub fn next_timer(&self) -> Instant {
        let free = self.all_cores.free_at().max(self.role_thread.free_at());
        self.queue.front().map_or(Instant::NEVER, |(came, ..)| free.max(*came))
    }

    /// Whether the cap has room for a packet. If so, it is charged.
    pub fn may_send(&mut self, now: Instant, transmit: &Transmit<'_>) -> bool {
        let (service, to, bytes) = (Service::of(transmit.datagram), transmit.to, transmit.ip_len());
        let is_allowed = match service {
            Service::Stream | Service::Objects => self.policy.allows_stream(now, bytes),
            Service::Stun => self.policy.allows_reply(now, Class::Stun, to, bytes),
            Service::Signalling => self.policy.allows_reply(now, Class::Signalling, to, bytes),
            Service::Page => self.policy.allows_reply(now, Class::Download, to, bytes),
        };
        match service {
            Service::Stream if is_allowed => self.charge_role(now, costs::DATAGRAM),
            Service::Objects | Service::Page if is_allowed => {
                self.all_cores.charge(now, bytes as u64 * costs::DOWNLOAD_BYTE);
            }
            _ => {}
        }
        is_allowed
    }

    /// Charges for the messages that its `listeners` have read and written since the last call.
    pub fn follow<'a>(&mut self, now: Instant, listeners: impl Iterator<Item = &'a Https>) {
        let present = listeners.fold(Connections::default(), |sum, https| Connections {
            open: sum.open + https.open_connections(),
            messages: sum.messages + https.messages,
        });
        let new = present.messages - std::mem::replace(&mut self.connections, present).messages;
        if new > 0 {
            self.all_cores.charge(now, new * (costs::MESSAGE - costs::MESSAGE_IN_ROLE));
            self.charge_role(now, new * costs::MESSAGE_IN_ROLE);
        }
        self.usage.messages += new;
        self.usage.most_sockets = self.usage.most_sockets.max(present.open);
    }

    /// What it has used since the last call, which is to be a second ago.
    pub fn take_usage(&mut self) -> ServerUsage {
        let used = std::mem::take(&mut self.all_cores.used_ns);
        ServerUsage {
            processor_ns: used,
            busiest_second_ns: used,
            ..std::mem::take(&mut self.usage)
        }
    }

    fn accepts(&mut self, now: Instant, from: SocketAddr) -> bool {
        let is_accepted = self.connections.open < costs::SOCKETS
            && self.policy.admission.admits_connection(now, from.ip());
        let (count, cost) = match is_accepted {
            true => (&mut self.usage.handshakes, costs::HANDSHAKE),
            false => (&mut self.usage.refusals, costs::REFUSAL),
        };
        *count += 1;
        self.all_cores.charge(now, cost);
        is_accepted
    }

    fn charge_role(&mut self, now: Instant, cost_ns: u64) {
        self.role_thread.charge(now, cost_ns);
        self.all_cores.charge(now, cost_ns);
    }

    fn charge_stun(&mut self, now: Instant) {
        self.usage.stun_requests += costs::STUN_PACKETS_EACH;
        self.all_cores.charge(now, costs::STUN_PACKETS_EACH * costs::STUN_PACKET);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// The tenth second of a rush on one core, of callers whose handshakes would take so many `cores`.
    fn rush(cores: f64) -> ServerUsage {
        let mut machine = Machine::new(Rate::kbps(1_000_000), 1, Instant::ZERO);
        let (mut client, mut syn) = (Https::default(), Vec::new());
        client.connect(Instant::ZERO, (Ipv4Addr::LOCALHOST, 443).into());
        client.flush(Instant::ZERO, |_, packet, _| {
            syn = packet.to_vec();
            true
        });
        let (per_sec, mut usage) =
            ((cores * 1e9) as u64 / costs::HANDSHAKE, ServerUsage::default());
        for caller in 1..=10 * per_sec {
            let now = Instant::ZERO + TimeDelta::micros((caller * 1_000_000 / per_sec) as i64);
            let from = (Ipv4Addr::from_bits((0x20_0000 + caller as u32) << 8), 1).into();
            while machine.poll(now).is_some() {}
            if let Intake::Read = machine.take_in(now, from, &syn) {
                machine.take_in(now, from, &Https::reset_for(&syn));
            }
            if caller % per_sec == 0 {
                usage = machine.take_usage();
            }
        }
        usage
    }

    #[test]
    fn callers_are_refused_only_when_the_processor_falls_behind_and_then_it_keeps_up() {
        assert_eq!(rush(0.5).refusals, 0);
        let overloaded = rush(2.0);
        assert!(overloaded.refusals > overloaded.handshakes, "{overloaded:?}");
        assert!(overloaded.handshakes > 100 && overloaded.longest_wait_ms < 300, "{overloaded:?}");
    }
}
