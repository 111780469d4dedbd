//! Encoders on their way from a listener to the thread that reads them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::SyncSender;

use swarmcast_media::{MediaTime, TsHandling};
use swarmcast_proto::{Instant, TimeDelta, UNKNOWN_FEED_LAG};

use super::farewell::Farewell;
use super::operator::Operator;
use super::source::Source;
use crate::log::input::InputTap;

pub(super) const GONE_NOTICE: &str = "The encoder has gone; viewers wait for it to come back.";
/// An encoder with less delay than the last may have its dates moved on by this much, so that none goes back.
pub(super) const OVERLAP: TimeDelta = TimeDelta::millis(500);

/// One encoder's connection.
pub(super) struct Session {
    pub stream: Box<dyn Source>,
    /// How it came, such as "over RTMP from 192.0.2.1:50000".
    pub route: String,
    /// `None` if the stream is from the connection's first byte.
    pub joint: Option<Joint>,
    pub call_reserve: Option<CallReserve>,
    /// See [`FeedStart::name`].
    pub feed: Option<u32>,
    pub is_backup: bool,
    pub farewell: Farewell,
}

impl Session {
    /// One of which nothing is known but its `route`.
    pub fn new(stream: impl Source, route: String) -> Self {
        let (joint, call_reserve, feed, is_backup, farewell) = Default::default();
        Self { stream: Box::new(stream), route, joint, call_reserve, feed, is_backup, farewell }
    }
}

/// What `swarmcast send` has said of its feed.
#[derive(Clone, Copy)]
pub struct FeedStart {
    /// The same in every run of ours that it is sent to.
    pub name: u32,
    /// The timestamp and the date of its first keyframe, if that is not new.
    pub first: Option<(MediaTime, Instant)>,
    /// The date up to which it was sent before, to an earlier run or session.
    pub sent_until: Option<Instant>,
}

impl FeedStart {
    /// It is dated by its sender's word, so none of it waits to show its age.
    pub(super) fn joint(self) -> Option<Joint> {
        let (first, aired_until) = (self.first?, Instant::LONG_AGO);
        Some(Joint {
            first,
            aired_until,
            delay: None,
            is_measured: true,
            is_return: false,
            is_level: true,
        })
    }
}

/// Asks that a prompt encoder take over from one with this lag, as soon as that loses nothing.
/// Tells whether any other is connected.
pub(super) type CallReserve = Box<dyn Fn(TimeDelta) -> bool + Send>;

/// How an encoder that has been in reserve follows the one before.
#[derive(Clone, Copy)]
pub(super) struct Joint {
    /// The timestamp and the date of its first keyframe.
    pub first: (MediaTime, Instant),
    /// The date of the last picture of the one before.
    pub aired_until: Instant,
    /// How much later than that one it shows the same picture, if that has been measured.
    pub delay: Option<TimeDelta>,
    /// Its first keyframe is known to come after that picture. If not, it may have any more delay.
    pub is_measured: bool,
    /// It is taken for the one before, which has connected again.
    pub is_return: bool,
    /// Its timestamps have kept level with our clock, so that date will stand.
    pub is_level: bool,
}

impl Joint {
    /// The earliest date of a keyframe that viewers may be sent, if no encoder has over `max_lag`
    /// more delay than another. What comes before is only recorded.
    pub fn live_from(&self, max_lag: TimeDelta) -> Instant {
        if self.is_measured { self.aired_until - OVERLAP } else { self.aired_until + max_lag }
    }
}

/// Where a listener hands over the encoders that it has let in.
#[derive(Clone)]
pub(super) struct SessionQueue {
    pub sender: SyncSender<Session>,
    /// Set by a listener that has done the waiting itself. It stands until the next encoder.
    pub is_away: Arc<AtomicBool>,
    pub operator: Operator,
    /// The one that these encoders' first video track becomes.
    pub rendition: usize,
    pub limits: LagLimits,
    /// Where and how to save what they send while off air.
    pub tap: Option<(InputTap, TsHandling)>,
}

/// What the operator has said of encoders' lags.
#[derive(Clone, Copy)]
pub(super) struct LagLimits {
    /// The most that one's delay can exceed another's.
    pub max_feed_lag: TimeDelta,
    /// Viewers get nothing of one that lags by this much, and its backlog is not to be dropped.
    pub only_recorded: Option<TimeDelta>,
}

impl Default for LagLimits {
    fn default() -> Self {
        Self { max_feed_lag: UNKNOWN_FEED_LAG, only_recorded: None }
    }
}

impl SessionQueue {
    /// Waits for the encoder before to be finished with. Returns `false` if the input has ended.
    pub fn admit(&self, session: Session) -> bool {
        self.is_away.store(false, Ordering::SeqCst);
        self.sender.send(session).is_ok()
    }
}
