//! The ports by which video enters an origin and leaves a viewer.

use swarmcast_node::player::{Access, Request};
use swarmcast_server::RtmpSession;

const STREAM_KEY: &str = "the-stream-key";
/// The handshake, and a reply to each command that is allowed before the key.
const MAX_REPLY_BYTES: usize = 5_000;
const ALLOWED_ORIGIN: &str = "https://club.example";

/// What follows an RTMP handshake. Without the key it publishes nothing, and earns few bytes. The
/// first byte chooses how much is read at a time.
pub fn rtmp(input: &[u8]) {
    let Some((&step, stream)) = input.split_first() else { return };
    let mut session = RtmpSession::new(STREAM_KEY);
    session.handle_input(&[3; 1 + 2 * 1_536]).expect("a handshake");
    let mut reads = stream.chunks(1 + usize::from(step).pow(2));
    let _ = reads.try_for_each(|bytes| session.handle_input(bytes));
    if !session.is_publishing() {
        assert!(session.take_flv().is_empty() && session.take_replies().len() <= MAX_REPLY_BYTES);
    }
}

/// A request to a viewer's port. The only web origin that a reply can name is the allowed one.
pub fn player_http(input: &[u8]) {
    let access = Access { admits: |_| true, origins: vec![ALLOWED_ORIGIN.into()] };
    if let Ok(Some(request)) = Request::parse(input, &access) {
        assert!(request.origin.is_none_or(|origin| origin.eq_ignore_ascii_case(ALLOWED_ORIGIN)));
    }
}
