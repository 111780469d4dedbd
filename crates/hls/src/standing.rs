//! What an origin knows beyond its log: whether that has all that players may have been given. See journal 4600.

use std::ops::Range;

use swarmcast_proto::{Epoch, Instant, TimeDelta};

use super::index::{Index, MOST_LEAD, Tag};
use super::names::Track;
use super::numbering::Jump;
use crate::clock;

/// A standby whose last generation is older than this, while the other origin has input, is behind.
const IN_STEP: TimeDelta = TimeDelta::millis(1_500);
/// For this long after the other origin falls silent, it has more likely died than gone on without us.
const STALE: TimeDelta = TimeDelta::secs(15);
/// An origin that has just woken is behind any cache, and gives way within this long.
const WAKING: TimeDelta = TimeDelta::secs(1);
/// For this long, a cache that has had more than our last playlist is left to ask the other origin for its own.
const END_PATIENCE: TimeDelta = TimeDelta::secs(12);

/// What the role says of the other origin.
#[derive(Clone, Copy, Default)]
pub(super) struct Partner {
    pub is_heard: bool,
    pub has_input: bool,
    /// We hear separate trackers, and none of those hears it.
    pub is_lost_to_trackers: bool,
    /// We have yet to fetch some of what it has.
    pub has_more: bool,
}

/// How an origin's first generation stands to those in its log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Start {
    /// Nothing has been listed.
    First,
    /// It goes on from the other origin's very generations.
    Term,
    /// It begins another epoch.
    Apart,
}

#[derive(Default)]
pub(super) struct Standing {
    /// An origin is running.
    pub is_on_air: bool,
    /// The epoch of the last generation that it signed or followed.
    pub run: Option<Epoch>,
    /// And its term.
    term: Epoch,
    /// The other origin's `HOST:PORT` and path, while that is the one that broadcasts.
    broadcaster: Option<String>,
    /// This origin gives the numbers.
    is_writing: bool,
    /// Its next term goes on with video that it has encoded itself.
    pub has_other_video: bool,
    /// It times subtitles by their arrival, so the other origin's may differ.
    pub has_live_subtitles: bool,
    /// The other origin may be giving the same numbers to other seconds. It has been unheard until this time.
    unproven: Option<Instant>,
    /// That doubt is only about subtitles.
    is_video_proven: bool,
    /// The last that it has decided on. The log may not have it yet.
    jump: Option<Jump>,
    /// The stream is encrypted, or in a codec that we cannot put in MPEG-TS.
    pub is_unsupported: bool,
    /// When it last cut a piece, which a slow disk may yet keep from the log.
    pub last_cut_s: u32,
    /// Somebody has asked for a media playlist.
    pub has_players: bool,
    /// For an origin with no partner: the last number that it gave, if this is the very disk that it wrote.
    pub witnessed: Option<u64>,
    followed: Option<Instant>,
    heard: Option<Instant>,
    /// When our log last had all that the other origin's has.
    in_step: Option<Instant>,
    was_in_break: bool,
    is_heard: bool,
    conflict: Option<Conflict>,
}

/// A cache has had what the log has not.
struct Conflict {
    had: Tag,
    /// When it first said so, and when it last did.
    told: Range<Instant>,
}

impl Standing {
    /// A generation of this `run` and `term` has become durable.
    pub fn note_generation(&mut self, now: Instant, run: Epoch, term: Epoch) {
        (self.run, self.term, self.followed) = (Some(run), term, Some(now));
    }

    pub fn has_had_video_since(&self, then: Instant) -> bool {
        self.followed > Some(then)
    }

    /// Whether we are still signing though the log's chain ends in a higher `term`. We are then about to
    /// give way, or to begin a term above that.
    pub fn is_outranked(&self, now: Instant, term: Epoch) -> bool {
        self.is_writing && term > self.term && self.followed.is_some_and(|at| now - at < IN_STEP)
    }

    /// Call it at every turn of an origin that has a partner.
    pub fn note_partner(&mut self, now: Instant, broadcaster: Option<String>, partner: Partner) {
        if broadcaster.is_some() {
            // It has gone on without us, even if we have heard that only from viewers.
            self.in_step.take_if(|_| self.is_writing);
            (self.is_writing, self.jump, self.unproven) = (false, None, None);
        }
        // One that has stood by for a while has sent us all of its players.
        let unheard = self.unproven.map(|it| if partner.is_heard { it } else { now });
        self.unproven = unheard.filter(|&it| now - it < STALE);
        let is_in_step = if partner.is_heard {
            (self.heard, self.was_in_break) = (Some(now), !partner.has_input);
            let is_following = self.followed.is_some_and(|at| now - at < IN_STEP);
            !partner.has_more && (is_following || !partner.has_input || broadcaster.is_none())
        } else {
            // No takeover follows a death in a break. See journal 3885.
            self.was_in_break && partner.is_lost_to_trackers && self.is_in_step(now)
        };
        self.in_step = if is_in_step { Some(now) } else { self.in_step };
        (self.broadcaster, self.is_heard) = (broadcaster, partner.is_heard);
    }

    /// This origin has begun to sign.
    pub fn begin_writing(&mut self, now: Instant, start: Start) {
        // With the same feed, both origins make the same cuts and give them the same numbers.
        self.is_video_proven = start != Start::Apart && !std::mem::take(&mut self.has_other_video);
        let is_proven = self.is_video_proven && !(start == Start::Term && self.has_live_subtitles);
        let is_alone = self.heard.is_none();
        (self.is_writing, self.unproven) = (true, (!is_proven && !is_alone).then_some(now));
    }

    pub fn jump(&self) -> Option<Jump> {
        self.jump
    }

    /// Decides that numbers jump, beyond those of this `index` and one that players have `had`.
    pub fn jump_beyond(&mut self, index: &Index, had: u64) -> Jump {
        let had = had.max(self.jump.map_or(0, |it| it.number));
        self.unproven = None;
        *self.jump.insert(Jump::beyond(index, clock::wall(), had))
    }

    /// A player of this `track` is asking that cannot say which numbers it has had, and may have come from the other origin.
    /// The log has numbers up to the `highest`, which may be of a branch that has lost.
    pub fn guard_numbers(&mut self, index: &Index, highest: u64, track: Track) {
        let may_differ = self.unproven.is_some() && (track.is_subtitles() || !self.is_video_proven);
        let reached = index.newest_number().max(self.jump.map_or(0, |it| it.number));
        if self.is_writing && (may_differ || highest > reached + MOST_LEAD) {
            self.jump_beyond(index, highest);
        }
    }

    fn is_in_step(&self, now: Instant) -> bool {
        self.in_step.is_some_and(|at| now - at < STALE && self.heard < Some(at + IN_STEP))
    }

    /// Whether players can have had no live number beyond the `newest` in our log.
    pub fn has_all_numbers(&self, now: Instant, newest: u64) -> bool {
        self.is_writing || self.is_in_step(now) || self.witnessed.is_some_and(|it| it <= newest)
    }

    /// Whether our live playlists are no older than the other origin's, as far as is known.
    pub fn is_current(&self, now: Instant) -> bool {
        self.broadcaster.is_none() || self.is_in_step(now)
    }

    /// Whether the other origin has fallen silent while it had video, and so may be listing more than we have.
    pub fn may_be_parted(&self) -> bool {
        self.broadcaster.is_some() && !self.is_heard && !self.was_in_break
    }

    /// The other origin, if that holds the players' leases. We hold them from the moment that it falls silent.
    pub fn lessor(&self, now: Instant) -> Option<&str> {
        self.broadcaster.as_deref().filter(|_| self.is_heard || !self.is_in_step(now))
    }

    /// Whether the other origin stands by, and could serve what we do.
    pub fn has_backup(&self) -> bool {
        self.is_heard && self.broadcaster.is_none()
    }

    /// A cache has `had` other video than our playlist has under the same number.
    pub fn note_contradiction(&mut self, index: &Index, had: Tag) {
        if self.is_writing && self.jump.is_none_or(|it| it.number <= had.number) {
            self.jump_beyond(index, had.number);
        }
    }

    /// A cache has `had` what our playlist lacks. Returns whether that has lasted too long to wait for.
    pub fn note_conflict(&mut self, now: Instant, had: Tag) -> bool {
        // A rendition's playlists take turns to say so, each with its own tag.
        self.conflict.take_if(|it| {
            (it.had.rendition(), it.had.number) != (had.rendition(), had.number)
                && (it.had.rendition() == had.rendition() || now - it.told.end > STALE)
        });
        let Conflict { told, .. } = self.conflict.get_or_insert(Conflict { had, told: now..now });
        told.end = now;
        now - told.start >= END_PATIENCE
    }

    /// A conflict that the writer is to judge.
    pub fn take_conflict(&mut self, now: Instant) -> Option<Tag> {
        let conflict = self.conflict.take_if(|it| now - it.told.start >= WAKING)?;
        (now - conflict.told.end < STALE).then_some(conflict.had)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::MUXED;

    const HEARD: Partner =
        Partner { is_heard: true, has_input: true, is_lost_to_trackers: false, has_more: false };
    const IN_BREAK: Partner = Partner { has_input: false, ..HEARD };
    const CUT_OFF: Partner = Partner { is_heard: false, ..IN_BREAK };
    const DEAD: Partner = Partner { is_lost_to_trackers: true, ..CUT_OFF };

    fn at(second: i64) -> Instant {
        Instant::ZERO + TimeDelta::secs(second)
    }

    fn pass(standing: &mut Standing, seconds: Range<i64>, partner: Partner) {
        seconds.for_each(|it| standing.note_partner(at(it), Some("a:1".into()), partner));
    }

    /// A standby that was last in step at second 0.
    fn in_step(partner: Partner) -> Standing {
        let mut standing = Standing::default();
        standing.note_generation(at(0), Epoch::default(), Epoch::default());
        pass(&mut standing, 0..1, partner);
        standing
    }

    #[test]
    fn a_standby_serves_playlists_but_holds_no_leases_while_it_hears_the_other() {
        let standing = in_step(HEARD);
        assert!(standing.is_current(at(0)) && standing.lessor(at(0)).is_some());
    }

    #[test]
    fn a_standby_that_wakes_from_a_pause_does_not_serve_its_log_as_live() {
        for partner in [HEARD, IN_BREAK] {
            let mut standing = in_step(partner);
            assert!(!standing.is_current(at(36)));
            pass(&mut standing, 36..40, DEAD);
            assert!(!standing.is_current(at(40)) && standing.lessor(at(40)).is_some());
        }
    }

    #[test]
    fn a_standby_that_is_cut_off_serves_its_log_only_while_a_takeover_is_likely() {
        for (before, after) in [(HEARD, CUT_OFF), (IN_BREAK, CUT_OFF), (HEARD, DEAD)] {
            let mut standing = in_step(before);
            pass(&mut standing, 1..10, after);
            assert!(standing.is_current(at(10)) && standing.lessor(at(10)).is_none());
            assert_eq!(standing.may_be_parted(), before.has_input);
            pass(&mut standing, 10..20, after);
            assert!(!standing.is_current(at(20)) && !standing.has_all_numbers(at(20), 0));
        }
    }

    #[test]
    fn after_a_death_in_a_break_it_serves_only_while_the_trackers_agree() {
        let mut standing = in_step(IN_BREAK);
        pass(&mut standing, 1..600, DEAD);
        assert!(standing.is_current(at(600)) && standing.has_all_numbers(at(600), 0));
        pass(&mut standing, 600..620, CUT_OFF);
        assert!(!standing.is_current(at(620)));
    }

    #[test]
    fn numbers_need_no_jump_once_the_other_origin_has_stood_by_for_a_while() {
        for (partner, jumps) in [(HEARD, false), (CUT_OFF, true)] {
            let mut standing = in_step(HEARD);
            standing.begin_writing(at(0), Start::Apart);
            (1..20).for_each(|it| standing.note_partner(at(it), None, partner));
            standing.guard_numbers(&Index::default(), 0, MUXED);
            assert_eq!(standing.jump().is_some(), jumps);
        }
    }

    #[test]
    fn an_origin_that_gives_way_unheard_no_longer_serves_its_log_as_live() {
        let mut standing = Standing::default();
        standing.begin_writing(at(0), Start::Term);
        standing.note_partner(at(0), None, HEARD);
        pass(&mut standing, 1..3, CUT_OFF);
        assert!(!standing.is_current(at(2)) && standing.lessor(at(2)).is_some());
    }

    #[test]
    fn a_standby_whose_copy_has_stalled_or_is_behind_vouches_for_no_numbers() {
        for partner in [HEARD, Partner { has_more: true, ..IN_BREAK }] {
            let mut standing = in_step(HEARD);
            pass(&mut standing, 1..5, partner);
            pass(&mut standing, 5..6, CUT_OFF);
            assert!(!standing.is_current(at(5)) && !standing.has_all_numbers(at(5), 0));
        }
    }
}
