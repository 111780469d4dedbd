//! `swarmcast verify` and `swarmcast export`. Both need only the public key, in `DIR/link`.
//!
//! ```text
//! each folder: saved input and log → FolderReader → Slices → index → Groups
//! all folders: Groups → join → Window → those Slices again → InputExporter → Destination
//! ```

mod converter;
mod copies;
mod decoded_lag;
mod destination;
mod encoder_lag;
mod export;
mod far_lag;
mod folder_reader;
mod hls_input;
mod holes;
mod index;
mod join;
mod lanes;
mod late_ends;
mod logged_twins;
mod lone_sound;
mod overlap;
mod plan;
mod primer;
mod raw;
mod run_end;
mod runs;
mod sequels;
mod slice;
mod sound_joints;
mod story;
mod take_reader;
mod twins;
mod unmatched;
mod verify;
mod video;
mod window;

pub use export::{ExportArgs, export};
pub use verify::{VerifyArgs, verify};
pub use window::parse_date;
