//! Every tunable of the protocol, with its reason.

use crate::{Rate, Span};

// Generations

/// A generation is cut at this age if it has [`FEW_BLOCKS`]: each hop's delay grows with it.
pub const GENERATION_TIME: Span = Span::millis(150);
/// Fewer blocks than this mix poorly, so a slow stream waits for them...
pub const FEW_BLOCKS: usize = 16;
/// ...but no longer than this.
pub const LONGEST_GENERATION_TIME: Span = Span::millis(300);
/// What lanes are priced at before the stream's rate is known.
pub const ASSUMED_BITRATE: Rate = Rate::kbps(2_000);
/// What a lane costs beside its payload, at least: manifests and control do not shrink (journal 31).
pub const LANE_OVERHEAD: Rate = Rate::bytes_per_sec(290);
/// Data is accepted this far beyond the newest signed generation, since it can outrun manifests.
pub const UNSIGNED_LEAD: u32 = 16;

// Links

/// How often links, leases and trackers are looked after.
pub const UPKEEP: Span = Span::millis(100);
/// Each end of a link says something this often.
pub const KEEPALIVE: Span = Span::millis(300);
/// After this much silence a neighbour is no longer counted on, or pushed to.
pub const QUIET: Span = Span::millis(900);
/// After this much it is dropped.
pub const DEAD: Span = Span::millis(2_200);

// Leases

/// Lanes that a viewer leases: a generation's 32, and two against loss.
pub const LANES: u8 = 34;
/// A supplier can push this many packets soon after it has as many; more must wait for its rank.
pub const THIN_LEASE: u8 = 4;
/// How many suppliers a viewer keeps.
pub const SUPPLIERS: usize = 12;
/// The share of an uplink that newcomers may lease up to.
pub const NEWCOMER_LOAD: f32 = 0.80;
/// The share that current viewers may lease up to. The rest is for repairs.
pub const VIEWER_LOAD: f32 = 0.86;
/// Above this share, leases are taken back.
pub const OVERLOAD: f32 = 0.92;
/// The origin ranks viewers by uplink only up to this many lanes, so that boasting wins nothing.
pub const STRONG: u16 = 100;
/// A supplier that delivers less than this share of what it should is replaced.
pub const POOR_DELIVERY: f32 = 0.5;

pub const HOLD: Span = Span::millis(120);
pub const HOLD_STEP: Span = Span::millis(0);
pub const MIX_LEAD: u8 = 8;
pub const MIX_STEP: u8 = 2;
pub const SEED_LEASE: u8 = 8;

// Pulls

/// A pull of at most this many packets is a repair, and goes ahead of pushes.
pub const REPAIR: u8 = 4;
/// A supplier accepts the repairs that it can send in this time.
pub const REPAIR_HORIZON: Span = Span::millis(75);
/// Below this many packets a second, a generation has fewer than [`FEW_BLOCKS`] (journal 31).
pub const SLOW_STREAM_PPS: f32 = 53.0;
/// A supplier accepts the larger pulls that it can send in this time...
pub const PULL_HORIZON: Span = Span::millis(250);
/// ...and forgets what it has not sent in this time.
pub const PULL_LIFE: Span = Span::millis(400);
/// The most packets that a child may pull from one supplier in a burst.
pub const PULL_BURST: f32 = 96.0;
/// Pushes that are still missing this long after the last progress are written off.
pub const PUSH_PATIENCE: Span = Span::millis(200);
/// A viewer pulls no faster than this many times the stream's rate, to spare its downlink.
pub const CATCH_UP: f64 = 3.5;

// Uplink

/// What an uplink is taken for until it has been measured.
pub const UNMEASURED_UPLINK: Rate = Rate::kbps(300);
/// A queue this long, seen by several children, is our own.
pub const OWN_QUEUE: Span = Span::millis(30);
/// Bursts leave this much faster than the estimate, which is how it finds more room.
pub const PACE_GAIN: f64 = 1.15;

// Pollution

/// How long a viewer takes only verified data after pollution first reaches it. Relapses double it.
pub const WARY_FOR: Span = Span::secs(20);

// Playout

/// How far the delay stays above the slowest recent generation.
pub const PLAYOUT_MARGIN: Span = Span::millis(200);
/// Nothing is played closer than this to the limit, to allow for the driver and the origin's input.
pub const DEADLINE_MARGIN: Span = Span::millis(250);
/// The delay shrinks by at most this share of the time that passes.
pub const DELAY_DECAY: f64 = 0.04;

// Admission

/// A viewer that uploads less than it watches is admitted while the swarm's load is below this...
pub const ADMIT_LOAD: f64 = 0.76;
/// ...plus up to this much for its strength and its wait.
pub const ADMIT_PRIORITY: f64 = 0.05;
/// Above this load, if viewers are starving, the newest weak ones are shed.
pub const SHED_LOAD: f64 = 0.92;
