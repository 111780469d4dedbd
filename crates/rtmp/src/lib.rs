//! RTMP, with no I/O: the server's side for any publisher, and the client's side for `swarmcast send`.
//! See journals 74 and 4651.

mod amf;
mod chunk;
mod error;
mod feed;
mod flv;
mod refusal;
mod session;

pub use self::error::Error;
pub use self::feed::{FeedClient, FeedOffer, Resend};
pub use self::refusal::{Refusal, Remedy};
pub use self::session::{HELLO_BYTES, MAX_UNAUTHENTICATED_BYTES, Session};
