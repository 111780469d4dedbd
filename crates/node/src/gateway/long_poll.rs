//! Long polling: carries browsers' datagrams between HTTP requests and the driver's thread.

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

/// A queue is kept this long after a tab's last request. By then any connection attempt has failed.
const QUEUE_LIFETIME: TimeDelta = TimeDelta::secs(4);
const MAX_QUEUES: usize = 1 << 17;
/// Datagrams that the driver has yet to take. More are dropped, as a full socket would.
const MAX_INCOMING: usize = 1 << 14;

/// A handle on the queues of datagrams that wait for each tab's next request.
#[derive(Clone)]
pub(crate) struct LongPollServer {
    state: Arc<Mutex<State>>,
    driver: Waker,
}

#[derive(Default)]
struct State {
    incoming: Vec<(SocketAddr, Vec<u8>)>,
    queues: HashMap<SocketAddr, ClientQueue>,
    next_sweep: Instant,
}

#[derive(Default)]
struct ClientQueue {
    datagrams: Vec<Vec<u8>>,
    /// Each waiting request holds a clone.
    arrived: Arc<Notify>,
    expires: Instant,
}

impl LongPollServer {
    pub(super) fn new(driver: Waker) -> Self {
        Self { state: Arc::default(), driver }
    }

    /// What tabs have sent since the last call.
    pub fn take_incoming(&self) -> Vec<(SocketAddr, Vec<u8>)> {
        std::mem::take(&mut self.state.lock().incoming)
    }

    /// Whether a request from `tab` is open.
    pub fn is_waiting(&self, tab: SocketAddr) -> bool {
        self.state.lock().queues.get(&tab).is_some_and(|it| Arc::strong_count(&it.arrived) > 1)
    }

    /// Queues a datagram for a tab that has polled lately, if there is room.
    pub fn enqueue(&self, tab: SocketAddr, datagram: &[u8]) {
        if let Some(queue) = self.state.lock().queues.get_mut(&tab)
            && queue.datagrams.len() < Request::MAX_DATAGRAMS
            && !queue.datagrams.iter().any(|it| it == datagram)
        {
            queue.datagrams.push(datagram.to_vec());
            queue.arrived.notify_one();
        }
    }

    /// Hands a request's datagrams to the driver, and returns those for the tab as soon as it has any.
    pub(super) async fn exchange(&self, tab: SocketAddr, request: Request) -> Vec<Vec<u8>> {
        let hold = Duration::from_micros(request.hold.as_micros() as u64);
        let Some(arrived) = self.accept(tab, request.datagrams) else { return Vec::new() };
        let wait = async {
            while self.state.lock().queues.get(&tab).is_some_and(|it| it.datagrams.is_empty()) {
                arrived.notified().await;
            }
            // Datagrams come in bursts, and each exchange costs several packets.
            tokio::time::sleep(Duration::from_millis(2)).await;
        };
        let _ = tokio::time::timeout(hold, wait).await;
        let mut state = self.state.lock();
        state.queues.get_mut(&tab).map_or_else(Vec::new, |it| std::mem::take(&mut it.datagrams))
    }

    fn accept(&self, tab: SocketAddr, datagrams: Vec<Vec<u8>>) -> Option<Arc<Notify>> {
        let (now, mut state) = (clock::now(), self.state.lock());
        if now >= state.next_sweep {
            state.queues.retain(|_, queue| queue.expires > now);
            state.next_sweep = now + QUEUE_LIFETIME / 4;
        }
        if state.queues.len() >= MAX_QUEUES || state.incoming.len() >= MAX_INCOMING {
            return None;
        }
        state.incoming.extend(datagrams.into_iter().map(|datagram| (tab, datagram)));
        self.driver.wake_by_ref();
        let queue = state.queues.entry(tab).or_default();
        queue.expires = now + QUEUE_LIFETIME;
        Some(queue.arrived.clone())
    }
}
