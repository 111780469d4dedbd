//! What a server's work costs, in nanoseconds of one core.
//!
//! `docs/contributor/simulator.md` says how to derive these from the reports of `make storm`.

/// A connection that is served: accepting it, TLS, its first request, and closing it.
pub const HANDSHAKE: u64 = 400_000;
/// One that is reset before TLS.
pub const REFUSAL: u64 = 23_000;
/// A WebSocket message or a request for an object, in or out, with its system calls.
pub const MESSAGE: u64 = 9_000;
/// The part of that which only the role's one thread can do.
pub const MESSAGE_IN_ROLE: u64 = 1_400;
/// A STUN request and its reply.
pub const STUN_PACKET: u64 = 9_000;
/// A browser sends this many for each one that is simulated, since it repeats them unasked.
pub const STUN_PACKETS_EACH: u64 = 2;
/// A byte of the page, or of an object.
pub const DOWNLOAD_BYTE: u64 = 16;
/// A datagram of the stream's, in or out.
pub const DATAGRAM: u64 = 6_700;
/// The most connections that a server holds.
pub const SOCKETS: usize = 1 << 16;
