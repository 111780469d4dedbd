//! The ways in which a connection ends.

/// Why an RTMP connection is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not RTMP.
    #[error("it does not speak RTMP")]
    Malformed,
    /// The client sent more than it takes to show a key, without doing so.
    #[error("it sent too much before its stream key")]
    OverBudget,
    /// The client asked to publish under another key.
    #[error("its stream key is wrong")]
    WrongKey,
    /// Its key is that of a match that is over for good.
    #[error("its match has been ended")]
    Ended,
    /// The server does not know all of its keys yet.
    #[error("the server is starting")]
    Starting,
    /// The origin has given a [`Refusal`](crate::Refusal).
    #[error("it has been refused")]
    Refused,
    /// The client closed its stream, or asked to play one.
    #[error("it has nothing to publish")]
    NothingToPublish,
    /// The connection closed or timed out.
    #[error("it has gone")]
    Disconnected,
    /// The client of an RTMPS port began with something else than a TLS hello.
    #[error("it does not speak TLS; publish to rtmps://")]
    NotTls,
    /// One side gave up the TLS handshake.
    #[error("the TLS handshake failed; check that the origin has a certificate which it trusts")]
    TlsHandshake,
    /// A TLS record failed its check.
    #[error("what it sent was altered on its way")]
    Altered,
}
