//! What Swarmcast's nodes say to each other, as `docs/spec/` specifies it: the units, the signed
//! stream and every message. This is the lowest layer of the core, and it decides nothing.
//!
//! Programs use it through `swarmcast-proto`, which re-exports what they need.

pub mod fidelity;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
pub mod format;
pub mod messages;
mod peer;
pub mod stream;
mod units;

pub use format::{CONNECTION_OVERHEAD, MAX_MESSAGE, MAX_TAGGED_MESSAGE, UDP_OVERHEAD};
pub use peer::{PeerAddress, PeerKey};
pub use stream::generation::{Generation, Manifest};
pub use stream::id::{Epoch, GenerationId, GenerationNumber, MAX_RENDITIONS};
pub use stream::keys::{Signature, SigningKey, StreamKey};
pub use stream::lanes::Lanes;
pub use stream::lineage::{Lineage, Stretch};
pub use stream::ticket::{Claims, IssuerKey, MalformedTicket, Ticket};
pub use stream::url::{StreamUrl, StreamUrlError};
pub use units::{Instant, Rate, TimeDelta};
