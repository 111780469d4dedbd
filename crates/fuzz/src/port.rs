//! The UDP port as a browser or a stranger sees it: STUN, DTLS and signals.

use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use swarmcast_node::{Socket, WebRtc};
use swarmcast_proto::IpPrefix;
use swarmcast_proto::connection::Transmit;

const STRANGER: ([u8; 4], u16) = ([64, 0, 0, 1], 1);

#[derive(Default)]
struct OneDatagram(Vec<u8>);

impl Socket for OneDatagram {
    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        deliver(STRANGER.into(), &mut self.0);
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        for Transmit { to, .. } in datagrams {
            assert!(IpPrefix::of(to).is_some(), "a stranger had us send to {to}");
        }
    }
}

thread_local! {
    /// Kept, because making its certificate takes far longer than any input.
    static PORT: RefCell<WebRtc<OneDatagram>> =
        RefCell::new(WebRtc::new(OneDatagram::default(), 1 << 12, None).unwrap());
}

/// No datagram from someone we have written to causes a panic, or a packet to a private address.
pub fn knock(datagram: &[u8]) {
    PORT.with_borrow_mut(|port| {
        let greeting = || [Transmit::new(STRANGER.into(), &[4])].into_iter();
        port.send(greeting());
        port.beneath().0 = datagram.to_vec();
        port.receive(|_, _| {}).unwrap();
        port.send(greeting());
    });
}
