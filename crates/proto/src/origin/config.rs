//! What an origin is told when it starts.

use super::Partner;
use crate::{Epoch, Params, Rate, SigningKey, TicketPolicy, TimeDelta};

/// What an origin is told. Its seed is a secret, so it cannot be printed.
#[derive(Clone)]
pub struct OriginConfig {
    /// Signs the stream.
    pub key: SigningKey,
    /// The most IP bytes that it may send in any second.
    pub cap: Rate,
    /// How far behind the origin a generation may be played.
    pub max_delay: TimeDelta,
    /// The highest epoch in its log, if any.
    pub last_epoch: Option<Epoch>,
    /// Its wall clock, in Unix seconds. A wrong one costs time, never safety.
    pub wall_clock: u64,
    /// The other origin, if the broadcast has a standby. Both take the same input.
    pub partner: Option<Partner>,
    /// Who may watch.
    pub tickets: TicketPolicy,
    /// Fresh randomness. It must differ at every start.
    pub seed: [u8; 32],
    /// [`Params::DEFAULT`], outside the lab.
    pub params: &'static Params,
}

/// A broadcaster's choice between the quality of those watching and the wait of newcomers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WhenFull {
    /// Those watching keep their rendition, and newcomers get what is spare.
    #[default]
    Queue,
    /// Those watching are moved to a lower rendition before anyone is queued.
    Soften,
}
