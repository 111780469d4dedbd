//! Chosen in journals 113 and 114.

use crate::TimeDelta;

params! {
    /// How viewers choose among renditions, and share their upload between them.
    pub struct RenditionParams {
        /// A viewer joins or moves up only if both swarms stay below this load. The rest is for
        /// those who are watching, and for newcomers who have no lower rendition to go to.
        target_load: f64 = 0.96,
        /// Above this load, those who upload less than they watch move down.
        overload: f64 = 1.05,
        /// Strong viewers also carry a lower rendition whose swarm is above this load.
        help_load: f64 = 0.75,
        /// The lowest rendition is kept ready for this share of a higher one's audience to come down...
        standby_share: f64 = 0.15,
        /// ...or for as many as would take this share of the higher one's bytes (journal 5303).
        standby_cost: f64 = 0.06,
        /// The `gain` for helping. Too many helpers only use upload that was idle, and too few leave a queue.
        help_urgency: f64 = 4.0,
        /// They stop once it is below this.
        relieved_load: f64 = 0.5,
        /// They give it at most this share of their uplink.
        help_share: f64 = 0.5,
        /// That must carry it this many times over, since they take it once.
        help_gain: f64 = 3.0,
        /// How often a viewer considers a move, on average.
        review_interval: TimeDelta = TimeDelta::secs(2),
        /// The share of the moves that would fit that all viewers together make in one review.
        /// Loads are seconds old, so with much more the crowd would overshoot.
        gain: f64 = 0.2,
        /// The least time from one switch to a move up.
        hold_time: TimeDelta = TimeDelta::secs(10),
        /// After a move up has failed, the next waits twice as long, up to this.
        max_hold_time: TimeDelta = TimeDelta::secs(160),
        /// A viewer on HTTP alone moves up only while it plays less than this far behind (journal 781).
        climb_delay: TimeDelta = TimeDelta::secs(4),
        /// A switch is given up if the new rendition is not playing by then.
        switch_timeout: TimeDelta = TimeDelta::secs(12),
        /// A viewer that is turned away waits this long, for the edge or for its uplink's measure, before it tries a lower rendition.
        refusal_patience: TimeDelta = TimeDelta::millis(2_000),
        /// It steps down after this long with nothing to play, if its uplink is too slim for the rendition.
        stall_patience: TimeDelta = TimeDelta::millis(2_000),
        /// Or once it is this far behind the origin, since the odd generation still gets through (journal 116).
        slim_delay: TimeDelta = TimeDelta::millis(4_500),
        /// A viewer that is short of downlink or of parents steps down if it has not begun to play by now.
        start_patience: TimeDelta = TimeDelta::secs(3),
        /// It steps down once its downlink carries less than this share of the rendition's rate...
        downlink_shortfall: f64 = 0.85,
        /// ...or stays full at less than this multiple, and so cannot make up for a loss. See journal 157.
        downlink_margin: f64 = 1.15,
        /// It takes about this long to see that the downlink has slowed and to join another swarm, so a
        /// viewer that could step down keeps at least this much in hand (journal 157).
        least_delay: TimeDelta = TimeDelta::secs(2),
        /// Having stepped down, it starts from no older a keyframe than this. A line that is nearly
        /// full brings the next one sooner than it can fetch the past. See journal 112.
        look_back: TimeDelta = TimeDelta::millis(750),
        /// It then takes one that the downlink carries this many times over.
        downlink_headroom: f64 = 1.25,
        /// Nor does it try one, for the `max_hold_time`, that fetches have not come this many times as fast as.
        line_headroom: f64 = 1.45,
        /// It also steps down once its oldest missing generation is this much older than usual...
        backlog_margin: TimeDelta = TimeDelta::millis(900),
        /// ...or this old, which is all that counts while parents or an edge can make it up...
        most_backlog: TimeDelta = TimeDelta::millis(3_500),
        /// ...and up to this much older, the more that it uploads. The lower swarm needs that upload (journal 5303).
        giver_patience: TimeDelta = TimeDelta::millis(800),
        /// So many missing generations are left out of that, since a full swarm is slow to repair the odd one.
        stragglers: usize = 2,
        /// It goes down as far as it must for its uplink to carry this many streams besides its own.
        rescue_surplus: f64 = 1.5,
        /// It passes over a rendition whose swarm could not yet carry this share of its own (journal 5303).
        refuge_share: f64 = 0.15,
        /// What a swarm keeps of the uplink of a viewer that is about to leave it.
        leaving_share: f64 = 0.05,
        /// One that leaves because it is behind forwards both in full, until it has fallen this much further behind.
        switch_patience: TimeDelta = TimeDelta::millis(1_500),
        /// What is usual is averaged over this time.
        backlog_memory: TimeDelta = TimeDelta::secs(15),
    }
}
