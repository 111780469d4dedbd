//! Asking parents to name others, and announcing our own room to them.

use rand::Rng;

use super::pex_cache::MAX_PEX_ENTRIES;
use crate::viewer::parents::Parents;
use crate::viewer::parents::parent::Parent;
use crate::viewer::parents::selection::Need;
use crate::wire::{PexAnnounce, Reach, Upstream};
use crate::{ConnectionId, Instant, Net, TimeDelta};

/// No one parent names more than this, lest it surround us with its friends...
const MAX_PER_PARENT: usize = 6;
/// ...or is asked again this soon.
const PARENT_PAUSE: TimeDelta = TimeDelta::secs(2);
/// Some of those named will be ours already, so this many more are asked for.
const EXTRA: u8 = 2;
/// A request is counted on for this long.
const REPLY_TIME: TimeDelta = TimeDelta::millis(300);
/// Announcements go at this interval when there is much room...
const MIN_ANNOUNCE_INTERVAL: TimeDelta = TimeDelta::millis(100);
/// ...and at this when there is little.
const MAX_ANNOUNCE_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// Each announcement offers this part of our room, since several parents hold one at a time.
const ANNOUNCEMENT_SHARE: u32 = 4;
/// Less room than this is not worth a connection.
const LEAST_ROOM: u32 = 3;

struct PendingRequest {
    conn: ConnectionId,
    sent: Instant,
    /// How many of those that it names we may still connect to.
    wanted: u8,
}

pub(crate) struct PexClient {
    recent: Vec<PendingRequest>,
    next_announce: Instant,
}

/// One of the parents that pass `test`, likelier the nearer.
fn near_parent<'s>(
    parents: &'s Parents,
    test: impl Fn(&Parent) -> bool,
    rng: &mut impl Rng,
) -> Option<&'s Parent> {
    let fit = parents.iter().map(|(_, it)| it).filter(|it| !it.is_origin() && test(it));
    let candidates = fit.map(|it| (it.min_rtt().scaled(rng.random_range(1.0..2.0)), it));
    candidates.min_by_key(|&(candidate, _)| candidate).map(|(_, it)| it)
}

impl PexClient {
    pub fn new(now: Instant) -> Self {
        Self { recent: Vec::new(), next_announce: now }
    }

    fn send(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reach: Reach,
        wanted: u8,
        net: &mut impl Net,
    ) {
        self.recent.retain(|it| it.conn != conn && now - it.sent < PARENT_PAUSE);
        self.recent.push(PendingRequest { conn, sent: now, wanted });
        net.send(conn, &Upstream::PexRequest(reach, (wanted + EXTRA).min(MAX_PEX_ENTRIES)).write());
    }

    /// Asks a parent for what we `need`, less what others have just been asked for.
    pub fn ask(
        &mut self,
        now: Instant,
        parents: &Parents,
        (reach, need): (Reach, Need),
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        let awaited = self.recent.iter().filter(|it| now - it.sent < REPLY_TIME);
        let wanted = need.parents.saturating_sub(awaited.map(|it| usize::from(it.wanted)).sum());
        let rested = |it: &Parent| {
            let asked =
                |last: &PendingRequest| last.conn == it.conn() && now - last.sent < PARENT_PAUSE;
            it.is_connected() && now < it.quiet_at() && !self.recent.iter().any(asked)
        };
        if wanted > 0
            && let Some(parent) = near_parent(parents, rested, rng)
        {
            self.send(now, parent.conn(), reach, wanted.min(MAX_PER_PARENT) as u8, net);
        }
    }

    /// How many of a list from `conn` we may connect to. There is one list for each request, or a
    /// parent could aim our handshakes at whom it liked.
    pub fn on_answer(&mut self, conn: ConnectionId) -> usize {
        let request = self.recent.iter_mut().find(|it| it.conn == conn);
        request.map_or(0, |it| std::mem::take(&mut it.wanted).into())
    }

    /// Tells a parent of our `room`, if it is time to.
    pub fn announce(
        &mut self,
        now: Instant,
        parents: &Parents,
        (reach, room): (Reach, u32),
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        if room >= LEAST_ROOM
            && now >= self.next_announce
            && let Some(parent) = near_parent(parents, |it| it.is_live(now), rng)
        {
            let pause = (MAX_ANNOUNCE_INTERVAL * 10 / i64::from(room))
                .clamp(MIN_ANNOUNCE_INTERVAL, MAX_ANNOUNCE_INTERVAL);
            self.next_announce = now + pause;
            let announcement = PexAnnounce {
                key: net.key(),
                reach,
                room: room.div_ceil(ANNOUNCEMENT_SHARE).min(255) as u8,
                distance: parent.min_rtt().as_4ms(),
            };
            net.send(parent.conn(), &Upstream::PexAnnounce(announcement).write());
        }
    }
}
