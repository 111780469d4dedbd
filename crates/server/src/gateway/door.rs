//! Where tabs' datagrams pass between the threads that serve them and the driver's.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_node::{Class, Egress, SignalQuota, TabSockets, clock};
use swarmcast_proto::Preparer;
use swarmcast_proto::webrtc::{is_signal, with_distance};

use super::inbox::{Inbox, Sender};
use super::mailboxes::{Mailboxes, Tab};
use crate::tcp::Connection;

/// One stream's. Clones share it.
#[derive(Clone)]
pub(super) struct Door {
    pub mailboxes: Arc<Mailboxes>,
    inbox: Arc<Mutex<Inbox<Arc<Tab>>>>,
    /// Whose datagrams the driver is handling, once for each.
    in_turn: Arc<Mutex<Vec<Arc<Tab>>>>,
    preparer: Arc<Mutex<Option<Preparer>>>,
    driver: Waker,
    egress: Egress,
}

impl Door {
    pub fn new(driver: Waker, egress: Egress) -> Self {
        let (mailboxes, inbox, in_turn, preparer) = Default::default();
        Self { mailboxes, inbox, in_turn, preparer, driver, egress }
    }

    /// Queues the `datagrams` that have come from a `tab` on this `connection`, with no other's between them.
    pub fn give_to_driver(&self, tab: &Arc<Tab>, datagrams: Vec<Vec<u8>>, connection: &Connection) {
        if datagrams.is_empty() {
            return;
        }
        tab.prepare_once(|| {
            let preparer = self.preparer.lock().clone();
            preparer.is_some_and(|prepare| datagrams.iter().any(|it| prepare(it)))
        });
        let (now, rtt) = (clock::now(), *tab.rtt.get_or_init(|| connection.min_rtt()));
        let has_signals = datagrams.iter().any(|it| is_signal(it));
        let sender =
            if has_signals { Sender::Joining } else { tab.as_sender(now, datagrams.len()) };
        let datagrams =
            Vec::from_iter(datagrams.into_iter().map(|it| rtt.into_iter().fold(it, with_distance)));
        let mut inbox = self.inbox.lock();
        let must_wake = inbox.must_wake();
        for datagram in datagrams {
            if !inbox.push(now, sender, tab.clone(), datagram) {
                tab.on_handled();
            }
        }
        inbox.is_busy |= connection.need_for_batching() > 0.0;
        let delay = inbox.delay(now);
        drop(inbox);
        if must_wake {
            self.driver.wake_by_ref();
        }
        connection.admission().note_delay(delay);
    }

    /// What is written to a `tab` counts as this. A lease that could not be renewed would not be honoured for long.
    pub fn class_of(&self, tab: &Tab) -> Class {
        if self.egress.holds_lease(tab.address) { Class::Leased } else { Class::Signalling }
    }
}

impl TabSockets for Door {
    fn take_incoming(&self) -> Vec<(SocketAddr, Vec<u8>)> {
        self.mailboxes.sweep(clock::now());
        let (batch, mut in_turn) = (self.inbox.lock().take_batch(), self.in_turn.lock());
        let unwrap = |(tab, datagram): (Arc<Tab>, _)| {
            let address = tab.address;
            in_turn.push(tab);
            (address, datagram)
        };
        batch.into_iter().map(unwrap).collect()
    }

    fn on_turn_ended(&self) {
        self.in_turn.lock().drain(..).for_each(|tab| tab.on_handled());
    }

    fn longest_wait(&self) -> Duration {
        self.inbox.lock().longest_wait()
    }

    fn set_preparer(&self, preparer: Option<Preparer>) {
        *self.preparer.lock() = preparer;
    }

    fn caller(&self, tab: SocketAddr) -> Option<IpAddr> {
        self.mailboxes.get(tab).map(|it| it.caller)
    }

    fn with_quota(
        &self,
        tab: SocketAddr,
        action: &dyn Fn(&mut SignalQuota) -> bool,
    ) -> Option<bool> {
        self.mailboxes.get(tab).map(|it| action(&mut it.quota.lock()))
    }

    fn send(&self, tab: SocketAddr, datagram: &[u8], has_channel: bool) -> bool {
        let tab = self.mailboxes.get(tab).filter(|it| !has_channel || it.is_read());
        tab.inspect(|it| it.push(datagram)).is_some()
    }
}
