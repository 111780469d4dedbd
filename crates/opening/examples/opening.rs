//! `swarmcast-opening.wasm`: the library alone, for a page that has yet to download the core.

pub use swarmcast_opening::Opener;
