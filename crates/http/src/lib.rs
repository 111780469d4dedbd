//! What the gateway's routes and HLS have in common.

mod body;
mod edge_certificate;
pub mod refusal;
pub mod slow_work;

pub use body::Body;
pub use edge_certificate::EdgeCertificate;

/// An answer to a request.
pub type Response = hyper::Response<Body>;
