//! Constants that several subsystems share, each with its reason. Unlike [`params`](crate::params),
//! the lab cannot override them. Each heading names the journal entry that chose them.

pub use swarmcast_wire::stream::lanes::MAX_LANES;

use crate::{Rate, TimeDelta};

// Generations (journal/10-scheduling.md)

/// A generation is cut at this age if it has [`FEW_BLOCKS`]: each hop's delay grows with it.
pub const GENERATION_TIME: TimeDelta = TimeDelta::millis(150);
/// Fewer blocks than this mix poorly, so a slow stream waits for them...
pub const FEW_BLOCKS: usize = 16;
/// ...but no longer than this.
pub const LONGEST_GENERATION_TIME: TimeDelta = TimeDelta::millis(300);
/// What lanes are priced at before the stream's rate is known.
pub const ASSUMED_BITRATE: Rate = Rate::kbps(2_000);
/// The dates of one keyframe in two renditions differ by less than this.
pub const SKEW: TimeDelta = TimeDelta::millis(150);
/// Data is accepted this far beyond the newest signed generation, since it can outrun manifests.
pub const UNSIGNED_LEAD: u32 = 16;

// Connections (journal/13-neighbours.md)

/// How often connections, bookings and trackers are looked after.
pub const TICK: TimeDelta = TimeDelta::millis(100);
/// Each end of a connection says something this often. After three such silences a neighbour is no
/// longer counted on, or pushed to.
pub const KEEPALIVE: TimeDelta = TimeDelta::millis(300);
/// The origin and its children wait this long for each other. A swarm whose origin has stood still
/// is then fed again in one round trip, by the strong viewers that it had chosen (journal 17).
pub const ORIGIN_PATIENCE: TimeDelta = TimeDelta::secs(6);
/// Below this bitrate connections are fewer and quieter, or their control traffic would rival the stream.
pub const SLOW_STREAM: Rate = Rate::kbps(1_500);
/// A stream slower than this can be watched over a slim uplink, and caught up on over narrow links.
pub const LIGHT_STREAM: Rate = Rate::kbps(1_000);

// Bookings (journal/13-neighbours.md)

/// The lanes that a viewer is taken to need: a generation's 32, and two for pushes and pulls against loss.
pub const LANES: u8 = 34;
/// A parent can push this many packets soon after it has as many; more must wait for its rank.
pub const THIN_BOOKING: u8 = 4;
/// How many parents a viewer keeps.
pub const PARENTS: usize = 12;
/// The origin ranks viewers by uplink only up to this many lanes, so that a false claim wins nothing.
pub const STRONG: u16 = 100;

// Pulls (journal/10-scheduling.md)

/// A pull of at most this many packets is a repair, and goes ahead of pushes.
pub const REPAIR: u8 = 4;

/// A parent forgets a pull that it has not served in this time.
pub const PULL_LIFE: TimeDelta = TimeDelta::millis(400);
/// A pull of a generation this much older than the newest is late (journal 19).
pub const OVERDUE_AGE: TimeDelta = TimeDelta::millis(1_300);

// Uplink (journal/11-uplink.md)

/// A child reports a queue this long to its parent at once.
pub const URGENT_QUEUE: TimeDelta = TimeDelta::millis(60);

// Pollution (journal/16-pollution.md)

/// A viewer verifies first when pollution costs it more generations' worth of packets than this a second...
pub const TOLERATED_POLLUTION: f32 = 0.7;
/// ...beyond this many at once.
pub const TOLERATED_POLLUTION_BURST: f32 = 1.5;
/// The alert has fifteen steps, each this long.
pub const ALERT_STEP: TimeDelta = TimeDelta::secs(4);
/// It is raised only this far until parents confirm it, or lone alerts would add up to a general one.
pub const LONE_ALERT: u8 = 5;
/// For each of these uplinks, in lanes, that a verify-first viewer falls short of, it waits for one more
/// holder before it pulls a generation...
pub const UPLOAD_STEPS: [u16; 2] = [70, 30];
/// ...or for this long.
pub const REQUEST_DEFERRAL: TimeDelta = TimeDelta::millis(500);

// Playout (journal/12-join-storm.md)

/// No write to a player begins in this last share of the greatest delay: half a second of eight.
/// A busy machine can hold a write up once it has been decided on. See `journal/23-late-plays.md`.
pub const WRITE_SLACK: f64 = 1.0 / 16.0;
/// The least time that a driver is given to begin that write.
pub const HANDOVER: TimeDelta = TimeDelta::millis(125);

// Overload at the tracker (journal/33-introductions.md)

/// After an overloaded tracker's answer, a viewer asks its neighbours first for this long. Their choice
/// is poorer, so no longer.
pub const OVERLOAD_TIME: TimeDelta = TimeDelta::secs(6);
/// An origin that could not measure how far its feed lags the other's is taken to lag by up to this much.
pub const LONGEST_FEED_LAG: TimeDelta = TimeDelta::secs(30);
/// What `--max-feed-lag` is unless it is given: the skip at a change of encoder that nothing lines up exactly.
pub const UNKNOWN_FEED_LAG: TimeDelta = TimeDelta::secs(8);

/// A rendition this far behind another has stopped.
pub const STOPPED_AFTER: TimeDelta = TimeDelta::secs(2);
