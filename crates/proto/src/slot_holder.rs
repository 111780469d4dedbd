//! What the origin's sender tells its tracker about each child, so that neither imports the other.

use std::net::SocketAddr;

use crate::ConnectionId;
use crate::prefix::Principal;

/// One of the origin's children, other than a relay.
pub(crate) struct SlotHolder {
    pub conn: ConnectionId,
    pub address: SocketAddr,
    pub prefix: Principal,
    /// What it claims. The tracker lowers that for one who could pass on little.
    pub upload_lanes: u16,
    /// The tracker clears this for a child that has lost the lottery.
    pub has_slot: bool,
    /// The tracker sets this for a child that is known not to keep its claims.
    pub is_discredited: bool,
}
