//! The ports by which video enters an origin and leaves a viewer.

use swarmcast_node::player::{Access, Request};
use swarmcast_node::{Egress, clock};
use swarmcast_proto::TimeDelta;
use swarmcast_rtmp::Session as RtmpSession;
use swarmcast_server::{SrtEvent, SrtListener};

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
        assert!(
            session.take_stream().is_empty() && session.take_replies().len() <= MAX_REPLY_BYTES
        );
    }
}

/// A datagram to the SRT port, from a caller that has a cookie and no passphrase. It publishes
/// nothing, and is sent no more than it sent.
pub fn srt(input: &[u8]) {
    const COOKIE: std::ops::Range<usize> = 44..48;
    let mut listener =
        SrtListener::new(STREAM_KEY.into(), Default::default(), [1; 32], Egress::new(None));
    let (now, caller) = (clock::now() + TimeDelta::secs(1), ([192, 0, 2, 1], 5_000).into());
    let mut induction = [0; 64];
    (induction[0], induction[39]) = (0x80, 1);
    listener.handle_datagram(now, now, caller, &induction);
    let Some(SrtEvent::Send(_, reply)) = listener.poll_event() else { panic!("no cookie") };
    let mut datagram = input.to_vec();
    datagram.get_mut(COOKIE).into_iter().for_each(|it| it.copy_from_slice(&reply[COOKIE]));
    listener.handle_datagram(now, now, caller, &datagram);
    while let Some(event) = listener.poll_event() {
        match event {
            SrtEvent::Send(_, reply) => assert!(reply.len() <= input.len()),
            event => assert!(matches!(event, SrtEvent::Refused(..)), "{event:?}"),
        }
    }
}

/// A request to a viewer's port. The only web origin that a reply can name is the allowed one.
pub fn player_http(input: &[u8]) {
    let access = Access { admits: |_| true, origins: vec![ALLOWED_ORIGIN.into()] };
    if let Ok(Some(request)) = Request::parse(input, &access) {
        assert!(request.origin.is_none_or(|origin| origin.eq_ignore_ascii_case(ALLOWED_ORIGIN)));
    }
}
