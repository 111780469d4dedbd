//! What a client that has shown the key publishes. A feed from `swarmcast send` is one publisher, over
//! however many connections it comes, so a broken link costs it no byte. See journal 4651.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use swarmcast_media::MediaTime;
use swarmcast_proto::{Rate, TimeDelta};
use swarmcast_rtmp::{Error, FeedOffer};

use super::listener::Connection;
use crate::clock;
use crate::ingest::IngestTimestamper;
use crate::ingest::farewell::Farewell;
use crate::ingest::ladder::CONTAINER_KBPS;
use crate::ingest::operator::Operator;
use crate::ingest::sessions::FeedStart;
use crate::ingest::source::TimestampedBytes;

/// TCP may take seconds to get over a loss, and a newcomer with the key need not wait for this.
const TIMEOUT: Duration = Duration::from_secs(10);
/// A look for input that takes longer than this was our own pause, and not the encoder's silence.
const LONGEST_LOOK: Duration = Duration::from_millis(200);
/// How often a feed that has lost its connection looks for the next.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often a feed's sender is told what we have.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// A feed's newest connection, until its publisher takes it.
type NextConnection = Mutex<Option<Connection>>;

/// The feeds that are being read or have just been dropped, by their names, which are secrets.
#[derive(Default)]
pub struct Feeds(BTreeMap<String, (Weak<NextConnection>, Farewell)>);

impl Feeds {
    /// `None` if the `connection` goes on with a feed that is being read, is refused, or only tries its key.
    pub fn admit(&mut self, mut connection: Connection, operator: Operator) -> Option<Publisher> {
        self.0.retain(|_, (_, farewell)| farewell.may_refuse());
        let (mut feed, mut farewell) = (None, Farewell::default());
        if let Some(id) = connection.session.feed().map(|it| it.id.clone()) {
            if let Some((next, earlier)) = self.0.get(&id) {
                // The reset of its last connection may have overtaken the reason.
                if let Some(refusal) = earlier.take_refusal() {
                    connection.refuse(&refusal);
                    return None;
                } else if let Some(next) = next.upgrade() {
                    *next.lock() = Some(connection);
                    return None;
                }
                farewell = earlier.clone();
            }
            connection.tell_progress(0).ok().filter(|()| !id.is_empty())?;
            let next = Arc::default();
            self.0.insert(id, (Arc::downgrade(&next), farewell.clone()));
            feed = Some(Feed { next, received: 0, told: Instant::now() });
        }
        let timestamper = IngestTimestamper::since(clock::now());
        Some(Publisher { connection, timestamper, is_open: true, feed, operator, farewell })
    }
}

pub struct Publisher {
    connection: Connection,
    timestamper: IngestTimestamper,
    is_open: bool,
    /// While another connection may go on with it.
    feed: Option<Feed>,
    operator: Operator,
    pub farewell: Farewell,
}

struct Feed {
    next: Arc<NextConnection>,
    /// How many of its bytes have been passed on, and when its sender was last told that.
    received: u64,
    told: Instant,
}

impl Publisher {
    /// With the container that we add.
    pub fn declared_rate(&self) -> Option<Rate> {
        Some(Rate::kbps(self.connection.session.declared_kbps()?.round() as u64 + CONTAINER_KBPS))
    }

    /// The ages in its offer count from now, so ask at once.
    pub fn feed_start(&self) -> Option<FeedStart> {
        let FeedOffer { id, resend, .. } = self.connection.session.feed()?;
        let date = |age: Duration| {
            self.timestamper.earliest() - TimeDelta::from_secs_f64(age.as_secs_f64())
        };
        Some(FeedStart {
            name: u32::from_be_bytes(*blake3::hash(id.as_bytes()).as_bytes().first_chunk()?),
            first: resend.map(|it| (MediaTime::from_ticks(it.ticks), date(it.age))),
            sent_until: resend.and_then(|it| it.sent_age).map(date),
        })
    }

    /// Changes to a feed's newest connection, and tells its sender how far we have got.
    fn follow_feed(&mut self) {
        let Some(feed) = &mut self.feed else { return };
        if let Some(next) = feed.next.lock().take() {
            (self.connection, self.is_open) = (next, true);
        } else if feed.told.elapsed() < PROGRESS_INTERVAL {
            return;
        }
        feed.told = Instant::now();
        self.is_open = self.is_open && self.connection.tell_progress(feed.received).is_ok();
    }

    /// Returns whether anything came.
    fn read(&mut self) -> bool {
        let outcome = match self.timestamper.look(&self.connection.stream) {
            Ok(false) => return false,
            Ok(true) => self.connection.read(),
            Err(_) => Err(Error::Disconnected),
        };
        match outcome {
            Err(Error::Altered) => {
                self.operator.refuse("RTMPS", self.connection.peer, Error::Altered)
            }
            Err(Error::NothingToPublish | Error::Malformed) => self.feed = None,
            _ => {}
        }
        self.is_open = outcome.is_ok();
        true
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        if let Some(refusal) = self.farewell.refusal().filter(|_| self.is_open) {
            self.connection.refuse(&refusal);
        }
    }
}

impl Iterator for Publisher {
    type Item = io::Result<TimestampedBytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut silence = Duration::ZERO;
        loop {
            self.connection.meter.settle_for_encoder(&self.connection.stream);
            let bytes = self.connection.session.take_stream();
            if !bytes.is_empty() {
                self.feed.iter_mut().for_each(|it| it.received += bytes.len() as u64);
                return Some(Ok((self.timestamper.earliest(), bytes)));
            }
            self.follow_feed();
            if silence >= TIMEOUT || (!self.is_open && self.feed.is_none()) {
                return None;
            }
            let before = Instant::now();
            if !self.is_open {
                thread::sleep(POLL_INTERVAL);
            } else if self.read() {
                continue;
            }
            silence += before.elapsed().min(LONGEST_LOOK);
        }
    }
}
