//! What the threads that answer a proxy's requests have in common.

use parking_lot::Mutex;
use swarmcast_loader::Loader;

use super::cdn::Cdn;
use super::links::Links;
use super::listings::Listings;
use super::playhead::Playheads;
use super::site::Settings;

pub struct Shared {
    pub settings: Settings,
    pub links: Links,
    pub cdn: Cdn,
    /// It is never held while the CDN or a player is waited for.
    pub state: Mutex<State>,
}

pub struct State {
    pub loader: Loader,
    pub listings: Listings,
    pub playheads: Playheads,
}
