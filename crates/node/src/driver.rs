//! The loop that joins a role to a socket and the clock.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use swarmcast_proto::connection::{Node, NodeConfig, Outbox, is_handshake_init};
use swarmcast_proto::diagnostics::{Diagnostic, DropCounters};
use swarmcast_proto::{Instant, Role, TimeDelta};

use crate::{Socket, clock};

/// Timeouts stand still while the machine sleeps, so the clock is looked at this often regardless.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// A host with a processor free wakes a thread sooner than this.
const LATE_WAKE: TimeDelta = TimeDelta::millis(10);

thread_local! {
    /// It is empty between calls, so a thread's drivers share one, which stays in its cache.
    static OUTBOX: Cell<Outbox> = Cell::default();
}

/// Randomness from the operating system, for a key or a role's seed.
pub fn fresh_seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

/// What a stranger can cause with one datagram goes to the lowest level, so `debug` survives a flood.
fn trace(event: &Diagnostic) {
    const TARGET: &str = "swarmcast_proto";
    match event {
        Diagnostic::PacketDropped { .. }
        | Diagnostic::FieldsSkipped { .. }
        | Diagnostic::ViewerRefused { .. } => {
            tracing::trace!(target: TARGET, event = event.name(), "{event:?}");
        }
        _ => tracing::debug!(target: TARGET, event = event.name(), "{event:?}"),
    }
}

/// Runs one role over one socket.
///
/// Call [`Self::turn`] in a loop, on a thread for each driver; or call [`Self::poll`] on many
/// drivers from one thread, and do the waiting yourself.
pub struct Driver<R: Role, S> {
    node: Node<R>,
    socket: S,
    drops: DropCounters,
    /// When the last turn stopped waiting.
    woke: Instant,
    /// The last turn received something.
    is_active: bool,
}

impl<R: Role, S: Socket> Driver<R, S> {
    /// Nothing is sent before the first turn.
    pub fn new(role: R, config: NodeConfig, socket: S) -> Self {
        Self {
            node: Node::new(role, config, clock::now()),
            socket,
            drops: DropCounters::default(),
            woke: clock::now(),
            is_active: false,
        }
    }

    /// Waits for a datagram, the role's timer, a wake-up or `latest`, and then [polls](Self::poll).
    pub fn turn(&mut self, latest: Instant, drain: impl FnMut(&mut R, Instant)) -> io::Result<()> {
        let (began, due) = (clock::now(), self.next_timer().min(latest));
        // A datagram does not say how long it has waited to be read, so only a timeout can be seen to overrun.
        let due =
            if std::mem::take(&mut self.is_active) { due.min(began + LATE_WAKE) } else { due };
        self.socket.wait(clock::until(due).min(LONGEST_WAIT))?;
        let now = clock::now();
        // A wait that overran was a wait for a processor.
        let idle = if now - due.max(began) > LATE_WAKE { TimeDelta::ZERO } else { now - began };
        let busy = now - std::mem::replace(&mut self.woke, now) - idle;
        self.node.role_mut().on_busy(busy);
        self.poll(drain)
    }

    /// Handles a batch of datagrams, and the timer if it is due, without blocking.
    ///
    /// `drain` follows every call into the role, with that call's time, to collect its events.
    /// Each call gets a new reading of the clock, since the process can be paused at any point.
    pub fn poll(&mut self, mut drain: impl FnMut(&mut R, Instant)) -> io::Result<()> {
        let (Self { node, socket, is_active, .. }, mut outbox) = (&mut *self, OUTBOX.take());
        let mut introductions = Vec::new();
        socket.receive(|from, datagram| {
            let (now, queued) = (clock::now(), outbox.iter().len());
            node.handle_datagram(now, from, datagram, &mut outbox);
            *is_active = true;
            let dials = outbox.iter().skip(queued).filter(|it| is_handshake_init(it.datagram));
            introductions.extend(dials.map(|hello| (hello.to, from)));
            drain(node.role_mut(), now);
        })?;
        introductions.into_iter().for_each(|(peer, by)| socket.introduce(peer, by));
        let now = clock::now();
        if node.next_timer() <= now {
            node.handle_timer(now, &mut outbox);
            drain(node.role_mut(), now);
        }
        self.flush(outbox);
        Ok(())
    }

    /// Says goodbye to every neighbour, so that none has to wait for a timeout.
    pub fn shut_down(&mut self) {
        let mut outbox = OUTBOX.take();
        self.node.shut_down(clock::now(), &mut outbox);
        self.flush(outbox);
    }

    /// Starts afresh on the same socket, with a new role and a new key.
    pub fn restart(&mut self, role: R, config: NodeConfig) {
        self.node = Node::new(role, config, clock::now());
    }

    fn flush(&mut self, mut outbox: Outbox) {
        self.socket.send(outbox.iter());
        for event in outbox.drain_diagnostics() {
            self.drops.count(&event);
            trace(&event);
        }
        outbox.clear();
        OUTBOX.set(outbox);
        self.node.charge(self.socket.take_overhead());
    }

    /// When [`Self::poll`] is next needed, if no datagram comes first.
    pub fn next_timer(&self) -> Instant {
        self.node.next_timer()
    }

    /// IP bytes sent so far.
    pub fn sent(&self) -> u64 {
        self.node.sent()
    }

    /// How often a packet, a peer or a viewer has been dropped, and why.
    pub fn drops(&self) -> &DropCounters {
        &self.drops
    }

    /// The role.
    pub fn role(&self) -> &R {
        self.node.role()
    }

    /// The role, to feed between turns.
    pub fn role_mut(&mut self) -> &mut R {
        self.node.role_mut()
    }

    /// The socket.
    pub fn socket_mut(&mut self) -> &mut S {
        &mut self.socket
    }
}
