//! How any thread gives a datagram to the one that serves a browser's socket.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use swarmcast_node::SignalQuota;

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
    reader: Option<Waker>,
    is_replaced: bool,
}

impl Mailbox {
    pub fn post(&self, datagram: Vec<u8>) {
        let mut contents = self.contents.lock();
        if contents.datagrams.len() < MAX_WAITING {
            contents.datagrams.push(datagram);
        }
        wake(contents);
    }

    /// All that waits, or `None` if a newer socket of the same tab has taken this one's place.
    pub fn poll_take(&self, context: &Context<'_>) -> Poll<Option<Vec<Vec<u8>>>> {
        let mut contents = self.contents.lock();
        if contents.datagrams.is_empty() && !contents.is_replaced {
            contents
                .reader
                .get_or_insert_with(|| context.waker().clone())
                .clone_from(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(Some(std::mem::take(&mut contents.datagrams)).filter(|it| !it.is_empty()))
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
