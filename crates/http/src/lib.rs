//! What the gateway's routes and HLS have in common.

mod edge_certificate;
pub mod refusal;
pub mod slow_work;

pub use edge_certificate::EdgeCertificate;

/// An answer whose whole body is in memory.
pub type Response = hyper::Response<http_body_util::Full<hyper::body::Bytes>>;
