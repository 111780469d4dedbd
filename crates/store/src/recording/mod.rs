//! `swarmcast verify` and `swarmcast export`. Both need only the public key, in `DIR/link`.
//!
//! ```text
//! data folders → sources → Folders
//! each folder: saved input and log → FolderReader → Slices → index → Groups
//! all folders: Groups → join → Plan → Window → those Slices again → Writer → Destination
//! all folders, and what was written → check
//! ```

mod check;
mod converter;
mod cuts;
mod delays;
mod destination;
mod export;
mod folder;
mod folder_reader;
mod gaps;
mod hls_input;
mod holes;
mod index;
mod join;
mod lanes;
mod loans;
mod lone_sound;
mod lost_runs;
mod offsets;
mod overlap;
mod plan;
mod primer;
mod raw;
mod resends;
mod run_end;
mod runs;
mod saved_terms;
mod sequels;
mod slice;
mod sound_joints;
mod sources;
mod spares;
mod splices;
mod story;
mod survey;
mod take_reader;
mod twins;
mod unsaved_runs;
mod verify;
mod video;
mod window;
mod writer;

pub use export::{ExportArgs, export};
pub use verify::{VerifyArgs, verify};
pub use window::parse_date;
