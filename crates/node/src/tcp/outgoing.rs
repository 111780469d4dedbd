//! Connections that a server opens itself, kept within its cap like those that it accepts.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use super::meter::Metered;
use super::shared::Shared;
use super::stream::{Connection, MeteredStream};
use super::units::{HEADER_BYTES, LOOKUP_BYTES, TICK};
use super::worker::Worker;
use crate::egress::{Account, Class};
use crate::{Egress, clock};

/// Linux sends a SYN after 0, 1, 2, 3 and 4 s at most, so this bounds what an attempt costs.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(4_500);
const SYN_BYTES: usize = 5 * (HEADER_BYTES + 8);

/// Connects to the first address of `host` that answers. It must be called inside a Tokio runtime,
/// which goes on counting until the stream is dropped.
pub async fn connect(host: &str, port: u16, egress: &Egress) -> io::Result<MeteredStream> {
    let pay = |bytes| egress.charge(clock::now(), Account::anonymous(Class::Signalling), bytes);
    pay(LOOKUP_BYTES);
    let mut last_error = io::ErrorKind::NotFound.into();
    for peer in lookup_host((host, port)).await? {
        pay(SYN_BYTES);
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(peer)).await {
            Ok(Ok(stream)) => return meter(stream, peer, egress.clone()),
            Ok(Err(error)) => last_error = error,
            Err(elapsed) => last_error = elapsed.into(),
        }
    }
    Err(last_error)
}

fn meter(stream: TcpStream, peer: SocketAddr, egress: Egress) -> io::Result<MeteredStream> {
    stream.set_nodelay(true)?;
    // Dropping it then resets it, so that the kernel sends nothing that we could not count.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    let shared = Arc::new(Shared::new(egress, 1));
    let connection =
        Connection::new(stream, peer, Worker::new(shared.clone(), shared.egress.clone()));
    shared.egress.charge(clock::now(), Account::new(Class::Signalling, peer), HEADER_BYTES);
    let metered = connection.stream();
    let connection = Arc::downgrade(&connection);
    // As a listener does: pay for what the kernel sent by itself, and keep room for what it may resend.
    tokio::spawn(async move {
        let mut reserved = 0;
        while connection.upgrade().map(|open| open.settle(clock::now())).is_some() {
            let peak = shared.unacked.total().max(reserved);
            shared.egress.reserve(clock::now(), std::mem::replace(&mut reserved, peak), peak);
            sleep(TICK).await;
        }
        shared.egress.reserve(clock::now(), reserved, 0);
    });
    Ok(metered)
}
