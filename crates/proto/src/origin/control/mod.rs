//! The control connection, from a separate tracker to each origin. See journal 1130.
//!
//! It is an ordinary encrypted connection, which may lose or reorder messages. So what crosses it is
//! state, repeated and allowed to expire, and either end can restart at any moment.

mod acceptor;
mod bill_split;
mod children;
mod client;
mod delegator;
mod greeting;
mod key;
mod lane_shares;
mod message;
mod plausible;
mod published_log;
mod remote;
mod remote_sample;
mod sums;
mod trackers;
mod weights;

pub use self::acceptor::TrackerPolicy;
pub(super) use self::bill_split::BillSplit;
pub(super) use self::children::KnownChildren;
pub(super) use self::client::{Identity, OriginClient};
pub use self::greeting::TrackerRefusal;
pub use self::key::{MalformedTrackerKey, TrackerKey};
pub(super) use self::message::{Orders, Report, SILENCE, Terms, ToOrigin, ToTracker};
pub use self::remote::TrackerStatus;
pub(super) use self::trackers::{OriginState, Trackers};
