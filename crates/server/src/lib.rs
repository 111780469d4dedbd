//! What only an origin, a tracker or a relay needs. A viewer links none of it.
//!
//! Whatever can block has a thread of its own, behind a bounded queue:
//!
//! ```text
//! input → Ingest → Driver<Origin> ⇄ Recorder → log
//! ```
//!
//! [`Server`] is the loop that joins them.

pub mod acme;
mod certificate_files;
pub mod durable;
mod edge_certificate;
pub mod gateway;
mod ingest;
pub mod key_file;
pub mod log;
pub mod monitor;
mod on_demand;
mod recorder;
pub mod rewind;
#[cfg(test)]
#[path = "../../node/src/samples.rs"]
#[allow(dead_code, reason = "the two crates' tests use different parts")]
mod samples;
mod seal;
mod server;
mod tls;
mod validity;
pub mod vital;

pub use certificate_files::CertificateFiles;
pub use ingest::hls::{Cursor as HlsCursor, Plan as HlsPlan, Playlist as HlsPlaylist};
pub use ingest::{
    EncoderDirectory, Encoders, Ingest, IngestBuilder, IngestError, IngestTimestamper, Input,
    KeyedProtocol, LateEncoder, Protocol, Renditions, Rung, SrtCipher, SrtEvent, SrtListener,
    UsedHandshakes,
};
pub use recorder::{Progress, Recorder};
pub use seal::Seal;
pub use server::{
    CatchUpServer, Change, ClockFile, CopyStatus, DeclaredRate, Event, PartnerSnapshot,
    PartnerWatch, Pipeline, PipelineSnapshot, Server, ServerError, ShareFile, SharedBudget,
    Snapshot,
};
use swarmcast_node::{Egress, clock, fresh_seed, tcp};
