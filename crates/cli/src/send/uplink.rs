//! Delivers each feed to one origin, over as many connections as that takes.
//!
//! An origin that remembers the feed is sent the rest, from the very byte. One that has restarted is
//! sent it from a keyframe before the end of its log, and finds that end by itself.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use swarmcast_node::{clock, fresh_seed};
use swarmcast_proto::Instant;
use swarmcast_rtmp::{FeedOffer, Refusal, Remedy};

use super::connection::{Connection, Failure};
use super::destination::Destination;
use super::feed::{Entry, Feed, KEPT, SharedFeed, Start};

/// Viewers' pictures stand still for this long after a restart.
const RETRY: Duration = Duration::from_millis(100);
/// An origin that is there and refuses us is tried less often.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// How often the origin's reports are read while the encoder is silent.
const IDLE: Duration = Duration::from_millis(20);

/// Fails if the `origin` is there and will never take a feed. One that is away may come later.
/// Returns whether it has taken the key.
pub fn check(origin: &Destination) -> Result<bool> {
    let answer = Connection::open(origin).and_then(|mut connection| {
        connection.client.offer(&origin.key, &FeedOffer::default());
        connection.await_answer()
    });
    match &answer {
        Ok(_) => tracing::info!("{origin} is ready."),
        Err(
            why @ (Failure::WrongKey
            | Failure::Refused(Refusal { remedy: Remedy::Stop, .. })
            | Failure::Certificate(_)),
        ) => {
            bail!("{origin}: {why}")
        }
        Err(why) => tracing::warn!("Cannot reach {origin} yet: {why}."),
    }
    Ok(answer.is_ok())
}

pub struct Uplink {
    origin: Destination,
    /// The last failure, so that each is told once.
    trouble: Option<String>,
    /// When we were last in touch with it, if it has ever taken the key.
    accepted: Option<Instant>,
}

/// How far one feed has got.
#[derive(Default)]
struct Delivery {
    /// The name under which the origin may remember it, and where it began there.
    session: Option<(String, Entry)>,
    /// The offsets up to which the origin has had it, and may have.
    confirmed: u64,
    sent: u64,
    /// The origin wants nothing before this offset.
    wanted_from: u64,
}

impl Delivery {
    /// Where to begin if the origin does not remember the feed.
    fn start(&self, feed: &Feed) -> Option<Start> {
        let start = feed.start_for(self.confirmed).filter(|it| it.entry.offset >= self.wanted_from);
        start.or_else(|| feed.start_from(self.wanted_from))
    }
}

/// How a connection ended, if it did not fail.
enum Outcome {
    Delivered,
    /// It needs bytes that are no longer kept.
    LeftBehind,
}

impl Uplink {
    pub fn new(origin: Destination, has_accepted: bool) -> Self {
        Self { origin, trouble: None, accepted: has_accepted.then(clock::now) }
    }

    /// Fails if the origin lacks the end of the last feed.
    pub fn run(mut self, feeds: &Receiver<Arc<SharedFeed>>) -> Result<()> {
        let mut is_whole = true;
        for feed in feeds {
            is_whole = self.deliver(&feed)?;
        }
        ensure!(is_whole, "{} was not sent the end of the stream", self.origin);
        Ok(())
    }

    /// Returns whether the origin got its end.
    fn deliver(&mut self, feed: &SharedFeed) -> Result<bool> {
        let mut delivery = Delivery::default();
        loop {
            let (has_start, ended) = {
                let feed = feed.lock();
                (delivery.start(&feed).is_some(), feed.ended)
            };
            match ended {
                Some(ended) if clock::now() - ended > KEPT => {
                    self.warn_of_loss();
                    return Ok(false);
                }
                Some(_) if !has_start && delivery.session.is_none() => return Ok(true),
                None if !has_start && delivery.session.is_none() => {
                    thread::sleep(IDLE);
                    continue;
                }
                _ => {}
            }
            match self.connect(feed, &mut delivery, hex::encode(&fresh_seed()?[..16])) {
                Ok(Outcome::Delivered) => return Ok(true),
                Ok(Outcome::LeftBehind) => {
                    tracing::warn!(
                        "{} is too far behind, so it skips to the present.",
                        self.origin
                    );
                    (delivery.session, delivery.confirmed) = (None, feed.lock().len);
                }
                Err(Failure::Refused(Refusal { remedy: Remedy::Skip, reason })) => {
                    tracing::warn!("{} skips to the next keyframe: {reason}.", self.origin);
                    (delivery.session, delivery.wanted_from) = (None, feed.lock().len);
                }
                Err(why) => {
                    if let Some(reason) = self.lasting_reason(&why) {
                        let mut feed = feed.lock();
                        feed.note_refusal(clock::now(), self.origin.to_string(), reason);
                        if self.accepted.is_none() && feed.refusal(clock::now()).is_some() {
                            bail!("{}: {why}", self.origin);
                        }
                        if feed.ended.is_some() {
                            tracing::warn!("Giving up on {}: {why}.", self.origin);
                            return Ok(false);
                        }
                    }
                    let text = why.to_string();
                    if self.trouble.replace(text.clone()) != Some(text) {
                        tracing::warn!("Trying {} again: {why}.", self.origin);
                    }
                    let is_refusal = matches!(
                        why,
                        Failure::WrongKey | Failure::Refused(_) | Failure::Certificate(_)
                    );
                    thread::sleep(if is_refusal { RETRY_AFTER_REFUSAL } else { RETRY });
                }
            }
        }
    }

    /// Why the origin refuses, unless trying again may yet deliver all.
    fn lasting_reason(&self, why: &Failure) -> Option<String> {
        match why {
            Failure::Refused(Refusal { remedy: Remedy::Stop, reason }) => Some(reason.clone()),
            // A certificate may be renewed, or a key put back, while we still have what it lacks.
            Failure::WrongKey | Failure::Certificate(_) => {
                self.accepted.is_none_or(|it| clock::now() - it > KEPT).then(|| why.to_string())
            }
            _ => None,
        }
    }

    fn warn_of_loss(&self) {
        let (origin, kept_s) = (&self.origin, KEPT.as_secs_f64());
        tracing::warn!(
            "{origin} has missed more than the last {kept_s} s, so its recording has a gap."
        );
    }

    /// The feed goes by `new_id` unless it has a name at the origin already.
    fn connect(
        &mut self,
        feed: &SharedFeed,
        delivery: &mut Delivery,
        new_id: String,
    ) -> Result<Outcome, Failure> {
        let mut connection = Connection::open(&self.origin)?;
        let (start, offer) = {
            let feed = feed.lock();
            let start = delivery.start(&feed);
            let resend = start.as_ref().and_then(|it| feed.resend(clock::now(), it, delivery.sent));
            let id = delivery.session.as_ref().map_or(new_id, |(id, _)| id.clone());
            (start, FeedOffer { id, kbps: feed.kbps, resend })
        };
        connection.client.offer(&self.origin.key, &offer);
        let received = connection.await_answer()?;
        let remembered = delivery.session.take().filter(|_| received > 0).map(|(_, entry)| entry);
        let begins_at = start.as_ref().map_or_else(|| feed.lock().oldest(), |it| it.entry.offset);
        // One that has asked to skip lacks nothing up to the first start since.
        let skipped_to = feed.lock().start_from(delivery.wanted_from).map(|it| it.entry.offset);
        let is_as_asked =
            delivery.wanted_from >= feed.lock().oldest() && skipped_to == Some(begins_at);
        if remembered.is_none() && begins_at > delivery.confirmed && !is_as_asked {
            self.warn_of_loss();
        }
        let Some(entry) = remembered.or(start.map(|it| it.entry)) else {
            return Ok(Outcome::LeftBehind);
        };
        delivery.session = Some((offer.id, entry.clone()));
        self.trouble = None;
        tracing::info!("Sending to {}.", self.origin);
        let outcome = send(&mut connection, feed, &entry, received, delivery);
        self.accepted = Some(clock::now());
        let outcome = outcome?;
        connection.client.end();
        // If we closed first, with its reports unread, the reset could overtake the end.
        while connection.exchange().is_ok() {
            thread::sleep(IDLE);
        }
        Ok(outcome)
    }
}

/// Sends the `feed` to an origin that has `received` so many bytes of it, counting from the headers of its `entry`.
fn send(
    connection: &mut Connection,
    feed: &SharedFeed,
    entry: &Entry,
    received: u64,
    Delivery { confirmed, sent, .. }: &mut Delivery,
) -> Result<Outcome, Failure> {
    let offset_of = |received: u64| {
        entry.offset.saturating_add(received.saturating_sub(entry.headers.len() as u64))
    };
    let mut offset = offset_of(received);
    connection.client.begin();
    connection.client.send(entry.headers.get(received as usize..).unwrap_or_default());
    loop {
        let has_room = connection.exchange()?;
        if let Some(received) = connection.client.take_progress() {
            *confirmed = offset_of(received).max(*confirmed);
        }
        let held = feed.lock();
        let Some(bytes) = held.read_at(offset) else { return Ok(Outcome::LeftBehind) };
        if held.ended.is_some() && offset == held.len && *confirmed >= held.len {
            return Ok(Outcome::Delivered);
        }
        if has_room {
            connection.client.send(bytes);
            offset += bytes.len() as u64;
            *sent = offset.max(*sent);
            if bytes.is_empty() {
                drop(held);
                feed.wait_beyond(offset, IDLE);
            }
        }
    }
}
