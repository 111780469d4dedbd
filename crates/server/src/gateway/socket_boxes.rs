//! How any thread gives a datagram to the one that serves a browser's socket.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use swarmcast_node::SignalQuota;

use super::batching::Urgency;

/// Datagrams that wait for one tab. More are dropped, as a full socket would.
const MAX_WAITING: usize = 64;
/// The table is in so many parts that two threads seldom want the same.
const STRIPES: usize = 256;

/// One socket's.
pub(super) struct Mailbox {
    /// The tab's real address.
    pub caller: IpAddr,
    pub quota: Mutex<SignalQuota>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    datagrams: Vec<Vec<u8>>,
    urgency: Option<Urgency>,
    reader: Option<Waker>,
    is_replaced: bool,
}

impl Mailbox {
    /// The reader is woken only if that makes its next write more urgent.
    pub fn post(&self, datagram: Vec<u8>, urgency: Urgency) {
        let mut contents = self.contents.lock();
        if contents.datagrams.len() < MAX_WAITING {
            contents.datagrams.push(datagram);
        }
        let is_filling = contents.datagrams.len() >= MAX_WAITING / 2;
        let urgency = Some(if is_filling { Urgency::Immediate } else { urgency });
        if urgency > contents.urgency {
            contents.urgency = urgency;
            wake(contents);
        }
    }

    /// That of the most urgent datagram that waits, or `None` if a newer socket of the same tab has
    /// taken this one's place. Even if it is ready, the caller is woken when that changes.
    pub fn poll_urgency(&self, context: &Context<'_>) -> Poll<Option<Urgency>> {
        let mut contents = self.contents.lock();
        contents.reader.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        match contents.urgency {
            None if !contents.is_replaced => Poll::Pending,
            urgency => Poll::Ready(urgency),
        }
    }

    pub fn take(&self) -> Vec<Vec<u8>> {
        let mut contents = self.contents.lock();
        contents.urgency = None;
        std::mem::take(&mut contents.datagrams)
    }
}

fn wake(mut contents: MutexGuard<Contents>) {
    let reader = contents.reader.take();
    drop(contents);
    reader.into_iter().for_each(Waker::wake);
}

type Stripe = HashMap<SocketAddr, Arc<Mailbox>>;

/// Those of one stream's tabs, by their stand-in addresses.
pub(super) struct Mailboxes([Mutex<Stripe>; STRIPES]);

impl Default for Mailboxes {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Mailboxes {
    fn stripe(&self, tab: SocketAddr) -> MutexGuard<'_, Stripe> {
        // A tab's address ends in a hash.
        let IpAddr::V6(ip) = tab.ip() else { return self.0[0].lock() };
        self.0[ip.to_bits() as usize % STRIPES].lock()
    }

    pub fn get(&self, tab: SocketAddr) -> Option<Arc<Mailbox>> {
        self.stripe(tab).get(&tab).cloned()
    }

    pub fn open(&self, tab: SocketAddr, caller: IpAddr) -> OpenMailbox<'_> {
        let (quota, contents) = Default::default();
        let mailbox = Arc::new(Mailbox { caller, quota, contents });
        let older = self.stripe(tab).insert(tab, mailbox.clone());
        if let Some(older) = older {
            // Answers to offers that it made by the old socket are still expected.
            let quota = std::mem::take(&mut *older.quota.lock());
            *mailbox.quota.lock() = quota;
            let mut contents = older.contents.lock();
            contents.is_replaced = true;
            wake(contents);
        }
        OpenMailbox { all: self, tab, mailbox }
    }
}

/// A tab's entry in the table, for as long as its socket is served.
pub(super) struct OpenMailbox<'a> {
    all: &'a Mailboxes,
    pub tab: SocketAddr,
    pub mailbox: Arc<Mailbox>,
}

impl Drop for OpenMailbox<'_> {
    fn drop(&mut self) {
        let mut stripe = self.all.stripe(self.tab);
        // The tab may have opened another already.
        if stripe.get(&self.tab).is_some_and(|it| Arc::ptr_eq(it, &self.mailbox)) {
            stripe.remove(&self.tab);
        }
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::Instant;

    use super::*;

    #[test]
    fn a_flood_spends_no_other_tabs_quota_and_a_new_socket_does_not_renew_it() {
        let (all, host) = (Mailboxes::default(), |n| SocketAddr::from(([64, 0, n, 1], 1)));
        let open = |tab| all.open(host(tab), host(9).ip());
        let flood = |tab| {
            let mailbox = all.get(host(tab)).unwrap();
            (0..1_000).filter(|_| mailbox.quota.lock().admit(Instant::ZERO, host(7), None)).count()
        };
        let _sockets = [1, 2].map(open);
        assert_eq!([1, 2].map(flood), [48, 48]);
        let _again = open(1);
        assert_eq!(flood(1), 0);
    }
}
