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
mod edge_proof;
pub mod gateway;
mod ingest;
pub mod monitor;
mod recorder;
#[cfg(test)]
#[path = "../../node/src/samples.rs"]
#[allow(dead_code, reason = "the two crates' tests use different parts")]
mod samples;
mod server;
mod tls;
mod validity;

pub use certificate_files::CertificateFiles;
pub use ingest::hls::{Cursor as HlsCursor, Plan as HlsPlan, Playlist as HlsPlaylist};
pub use ingest::{
    EncoderDirectory, Encoders, Ingest, IngestBuilder, IngestError, IngestTimestamper, Inlets,
    Input, KeyedProtocol, LateEncoder, Protocol, Renditions, Rung, SrtCipher, SrtEvent,
    SrtListener, UsedHandshakes,
};
pub use recorder::{Progress, Recorder};
pub use server::{
    CatchUpServer, Change, ClockFile, CopyStatus, DeclaredRate, Event, PartnerSnapshot,
    PartnerWatch, Pipeline, PipelineSnapshot, SavedShare, Server, ServerError, SharedBudget,
    Snapshot,
};
use swarmcast_node::{Egress, clock, fresh_seed, tcp};
use swarmcast_store::{durable, log, rewind, vital};
