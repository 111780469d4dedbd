//! Disasters and attacks, on virtual time with real cryptography. `docs/security.md` is the index.

mod addresses;
mod closed_pipes;
mod endings;
mod failover;
mod failover_delivery;
mod failover_feeds;
mod failover_progress;
mod failover_silence;
mod failover_sources;
mod fault_sequences;
mod floods;
mod forgeries;
mod late_feeds;
mod memory;
mod neighbours;
mod no_peers;
mod origin_disasters;
mod relays;
mod renditions;
mod rig;
mod successors;
mod tickets;
mod time;
mod trackers;
mod versions;
mod viewer_faults;
