//! Following a broadcaster's own HLS as a player would. An origin does that for its input, and a viewer for its proxy.

mod client;
mod cookies;
mod dial;
mod loose;
pub mod playlist;
mod resolver;
mod transport;

pub use self::client::{Client, FetchError, MAX_PLAYLIST_BYTES, Patience, read_body};
pub use self::cookies::Cookies;
pub use self::resolver::ScopedResolver;
pub use self::transport::Meter;
