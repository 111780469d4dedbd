//! What an origin asks an authority for.

use std::path::PathBuf;

use hyper::Uri;

/// Which certificate to keep, and where.
pub struct AcmeConfig {
    /// The host name that it is for. TCP port 443 of that name must lead to the gateway.
    pub domain: String,
    /// The address of the authority's ACME directory.
    pub directory: Uri,
    /// The folder for the account's key and the certificate.
    pub folder: PathBuf,
}
