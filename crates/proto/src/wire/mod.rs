//! The wire format, as `docs/protocol.md` specifies it. Parsing never panics.

mod bytes;
mod credential;
mod downstream;
mod fields;
mod peer_response;
mod qoe;
mod request_header;
mod tracker;
mod upstream;

pub use bytes::Message;
pub(crate) use bytes::{Reader, bit};
pub use credential::{Challenge, Credential, CredentialProof, CredentialRequest, Denial};
pub use downstream::{
    CodedPacket, Downstream, DownstreamBody, PacketHeader, ProbeResult, Status, carries_stream,
    generation_of,
};
pub use fields::{CloseReason, Have, Nat, Timestamp, TruncatedSeq, Wants};
pub use peer_response::{AdmissionDecision, PeerResponse};
pub use qoe::QoeReport;
pub use request_header::RequestHeader;
pub use tracker::{Announcement, SignedTime, TrackerMessage};
pub use upstream::{Feedback, PexAnnounce, Probe, Pull, ReceiverReport, Upstream};

#[cfg(test)]
mod tests;
