//! One port for many streams. One thread reads it, and each stream has a bounded queue, so a flood
//! of one fills only its own. Streams send by themselves. See journal 1230.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;

use parking_lot::Mutex;
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::{Instant, TimeDelta};

use crate::{StreamTag, clock};

/// Datagrams that may wait for one stream. More are dropped, as a full socket would.
const MAX_QUEUED: usize = 4_096;
/// Datagrams that a stream takes in one turn.
pub(super) const BATCH: usize = 64;
/// A browser checks its path every few seconds, and gives it up after 30.
const PATH_LIFE: TimeDelta = TimeDelta::secs(60);
/// The streams that one browser's address may have channels to. None displaces another, so a check
/// from a forged address diverts nothing.
const STREAMS_PER_PATH: usize = 4;

pub(super) struct Arrival {
    pub from: SocketAddr,
    /// The address that it was sent to, unless the kernel would answer from that anyway.
    pub called: Option<IpAddr>,
    pub datagram: Vec<u8>,
}

/// Whom a datagram is for.
pub(crate) enum Addressee {
    Stream(StreamTag),
    /// The streams that have answered a browser's check from the same address.
    ByPath,
    /// Every stream would give the same answer.
    Any,
}

struct Inbox {
    queue: Mutex<VecDeque<Arrival>>,
    waker: Waker,
}

impl Inbox {
    fn push(&self, arrival: Arrival) {
        let mut queue = self.queue.lock();
        let was_empty = queue.is_empty();
        if queue.len() < MAX_QUEUED {
            queue.push_back(arrival);
        }
        drop(queue);
        if was_empty {
            self.waker.wake_by_ref();
        }
    }
}

#[derive(Default)]
struct Routes {
    inboxes: BTreeMap<StreamTag, Arc<Inbox>>,
    /// When each stream last answered a check from each address.
    paths: HashMap<SocketAddr, Vec<(StreamTag, Instant)>>,
    next_pruning: Instant,
}

/// The streams on a port. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Streams {
    routes: Arc<Mutex<Routes>>,
    /// The IP bytes that all have sent.
    sent: Arc<AtomicU64>,
}

impl Streams {
    pub fn join(&self, tag: StreamTag, waker: Waker) -> io::Result<Share> {
        let inbox = Arc::new(Inbox { queue: Mutex::default(), waker });
        let inboxes = &mut self.routes.lock().inboxes;
        if inboxes.contains_key(&tag) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        inboxes.insert(tag, inbox.clone());
        Ok(Share { streams: self.clone(), tag, inbox, sent: 0 })
    }

    pub fn deliver(&self, to: Addressee, arrival: Arrival) {
        let Routes { inboxes, paths, .. } = &*self.routes.lock();
        let inbox = match to {
            Addressee::Stream(tag) => inboxes.get(&tag),
            Addressee::Any => inboxes.values().next(),
            Addressee::ByPath => {
                let streams = paths.get(&arrival.from).into_iter().flatten();
                for inbox in streams.filter_map(|(tag, _)| inboxes.get(tag)) {
                    inbox.push(Arrival { datagram: arrival.datagram.clone(), ..arrival });
                }
                None
            }
        };
        if let Some(inbox) = inbox {
            inbox.push(arrival);
        }
    }
}

/// One stream's part of a port. Dropping it frees the tag.
pub(super) struct Share {
    streams: Streams,
    tag: StreamTag,
    inbox: Arc<Inbox>,
    sent: u64,
}

impl Share {
    pub fn take_batch(&self) -> Vec<Arrival> {
        let mut queue = self.inbox.queue.lock();
        let len = queue.len().min(BATCH);
        queue.drain(..len).collect()
    }

    pub fn count(&mut self, transmit: Transmit) {
        self.sent += transmit.ip_len() as u64;
        self.streams.sent.fetch_add(transmit.ip_len() as u64, Ordering::Relaxed);
    }

    /// The IP bytes that this stream has sent, and that all have.
    pub fn sent(&self) -> (u64, u64) {
        (self.sent, self.streams.sent.load(Ordering::Relaxed))
    }

    pub fn claim_path(&self, browser: SocketAddr) {
        let (now, routes) = (clock::now(), &mut *self.streams.routes.lock());
        if now >= routes.next_pruning {
            routes.next_pruning = now + PATH_LIFE;
            routes.paths.retain(|_, streams| {
                streams.retain(|&(_, checked)| now - checked < PATH_LIFE);
                !streams.is_empty()
            });
        }
        let streams = routes.paths.entry(browser).or_default();
        streams.retain(|&(tag, _)| tag != self.tag);
        if streams.len() < STREAMS_PER_PATH {
            streams.push((self.tag, now));
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.streams.routes.lock().inboxes.remove(&self.tag);
    }
}
