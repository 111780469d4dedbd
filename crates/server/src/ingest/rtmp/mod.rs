//! An RTMP or RTMPS server for publishers. See journal 74 and 1040.

mod listener;
mod publisher;
mod tls;

use std::net::SocketAddr;

use self::listener::Listener;
use self::publisher::{Feeds, Publisher};
use super::{EncoderDirectory, IngestError};
use crate::Egress;
use crate::gateway::Tls;

/// With `tls`, it takes RTMPS and nothing else.
pub fn listen(
    address: SocketAddr,
    tls: Option<Tls>,
    egress: Egress,
    streams: EncoderDirectory,
) -> Result<SocketAddr, IngestError> {
    let (protocol, operator) =
        (if tls.is_some() { "RTMPS" } else { "RTMP" }, streams.operator.clone());
    let (bound, mut listener) = Listener::bind(address, streams, tls, egress)
        .map_err(|error| IngestError::Listen(address, error))?;
    crate::vital::spawn(move || {
        let mut feeds = Feeds::default();
        loop {
            let mut connection = listener.accept(|peer, why| operator.refuse(protocol, peer, why));
            let mut claim = connection.session.claim().expect("it has shown a key").clone();
            connection.meter.earmark(claim.encoders.earmark());
            let route = format!("over {protocol} from {}", connection.peer);
            if let Some(publisher) = feeds.admit(connection, operator.clone()) {
                (claim.feed, claim.farewell) = (publisher.feed_start(), publisher.farewell.clone());
                claim.connect(publisher, route, Publisher::declared_rate);
            }
        }
    });
    Ok(bound)
}
