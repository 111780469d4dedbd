//! The wire format, as `docs/protocol.md` specifies it. Parsing never panics.

mod answer;
mod bytes;
mod caller;
mod down;
mod fields;
mod pass;
mod postcard;
mod sample;
mod up;

pub use answer::{AdmissionDecision, PeerResponse};
pub use bytes::Message;
pub(crate) use bytes::{Reader, bit};
pub use caller::RequestHeader;
pub use down::{
    CodedPacket, Downstream, DownstreamBody, PacketHeader, ProbeResult, Status, carries_stream,
    generation_of,
};
pub use fields::{CloseReason, Have, Nat, Timestamp, TruncatedSeq, Wants};
pub use pass::{Challenge, Credential, CredentialProof, CredentialRequest, Denial};
pub use postcard::{Announcement, SignedTime, TrackerMessage};
pub use sample::QoeReport;
pub use up::{Feedback, PexAnnounce, Probe, Pull, ReceiverReport, Upstream};

#[cfg(test)]
mod tests;
