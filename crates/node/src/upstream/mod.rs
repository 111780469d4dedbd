//! Following a broadcaster's own HLS as a player would. An origin does that for its input, and a viewer for its proxy.

mod client;
mod cookies;
mod loose;
pub mod playlist;
mod resolver;

pub use self::client::{Client, FetchError, MAX_PLAYLIST_BYTES, read_body};
pub use self::cookies::Cookies;
pub use self::resolver::ScopedResolver;
