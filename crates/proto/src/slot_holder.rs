//! What the origin's sender tells its tracker about each child, so that neither imports the other.

use std::net::SocketAddr;

use crate::ConnectionId;
use crate::prefix::Principal;

/// One of the origin's children, other than a relay.
pub(crate) struct SlotHolder {
    pub conn: ConnectionId,
    pub address: SocketAddr,
    pub prefix: Principal,
    pub upload_lanes: u16,
}
