//! Letters between the gateway's thread and the driver's.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_proto::webrtc::Request;
use swarmcast_proto::{Instant, TimeDelta};
use tokio::sync::Notify;

use crate::clock;

/// Mail is kept this long after a tab's last request. By then a dial would have been given up.
const BOX_LIFE: TimeDelta = TimeDelta::secs(4);
const MOST_BOXES: usize = 1 << 17;
/// Letters that the driver has yet to collect. More are dropped, as a full socket would.
const MOST_INCOMING: usize = 1 << 14;

/// A handle on every tab's mailbox.
#[derive(Clone)]
pub(crate) struct Mailroom {
    shelves: Arc<Mutex<Shelves>>,
    driver: Waker,
}

#[derive(Default)]
struct Shelves {
    incoming: Vec<(SocketAddr, Vec<u8>)>,
    boxes: HashMap<SocketAddr, Mailbox>,
    next_sweep: Instant,
}

#[derive(Default)]
struct Mailbox {
    datagrams: Vec<Vec<u8>>,
    /// Each waiting request holds a clone.
    bell: Arc<Notify>,
    expires: Instant,
}

impl Mailroom {
    pub(super) fn new(driver: Waker) -> Self {
        Self { shelves: Arc::default(), driver }
    }

    /// What tabs have sent since the last call.
    pub fn collect(&self) -> Vec<(SocketAddr, Vec<u8>)> {
        std::mem::take(&mut self.shelves.lock().incoming)
    }

    /// Whether a request from `tab` is open.
    pub fn is_waiting(&self, tab: SocketAddr) -> bool {
        self.shelves.lock().boxes.get(&tab).is_some_and(|it| Arc::strong_count(&it.bell) > 1)
    }

    /// Leaves a letter for a tab, if it has a mailbox with room.
    pub fn leave(&self, tab: SocketAddr, letter: &[u8]) {
        if let Some(mailbox) = self.shelves.lock().boxes.get_mut(&tab)
            && mailbox.datagrams.len() < Request::MAX_DATAGRAMS
            && !mailbox.datagrams.iter().any(|it| it == letter)
        {
            mailbox.datagrams.push(letter.to_vec());
            mailbox.bell.notify_one();
        }
    }

    /// Hands a request's letters to the driver, and returns the tab's mail as soon as it has any.
    pub(super) async fn exchange(&self, tab: SocketAddr, request: Request) -> Vec<Vec<u8>> {
        let hold = Duration::from_micros(request.hold.as_micros() as u64);
        let Some(bell) = self.accept(tab, request.datagrams) else { return Vec::new() };
        let wait = async {
            while self.shelves.lock().boxes.get(&tab).is_some_and(|it| it.datagrams.is_empty()) {
                bell.notified().await;
            }
            // Letters come in bunches, and each exchange costs several packets.
            tokio::time::sleep(Duration::from_millis(2)).await;
        };
        let _ = tokio::time::timeout(hold, wait).await;
        let mut shelves = self.shelves.lock();
        shelves.boxes.get_mut(&tab).map_or_else(Vec::new, |it| std::mem::take(&mut it.datagrams))
    }

    fn accept(&self, tab: SocketAddr, datagrams: Vec<Vec<u8>>) -> Option<Arc<Notify>> {
        let (now, mut shelves) = (clock::now(), self.shelves.lock());
        if now >= shelves.next_sweep {
            shelves.boxes.retain(|_, mailbox| mailbox.expires > now);
            shelves.next_sweep = now + BOX_LIFE / 4;
        }
        if shelves.boxes.len() >= MOST_BOXES || shelves.incoming.len() >= MOST_INCOMING {
            return None;
        }
        shelves.incoming.extend(datagrams.into_iter().map(|letter| (tab, letter)));
        self.driver.wake_by_ref();
        let mailbox = shelves.boxes.entry(tab).or_default();
        mailbox.expires = now + BOX_LIFE;
        Some(mailbox.bell.clone())
    }
}
