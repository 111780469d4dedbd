//! The gateway's TCP port as a stranger sees it.

use std::cell::RefCell;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use swarmcast_node::{Socket, Udp, WebRtc};
use swarmcast_server::gateway::{Gateway, GatewayConfig, Hls, Objects};

/// Longer than any of the gateway's own timeouts for a request.
const READ_TIMEOUT: Duration = Duration::from_secs(15);

thread_local! {
    static GATEWAY: RefCell<(WebRtc, SocketAddr)> = RefCell::new(start_gateway());
}

fn start_gateway() -> (WebRtc, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut node = WebRtc::new(Udp::bind((address.ip(), 0).into()).unwrap(), 0, None).unwrap();
    let mut objects = Objects::new("key");
    objects.hls = Some(Hls::default());
    Gateway::open(
        &mut node,
        GatewayConfig {
            listener,
            public: Vec::new(),
            tls: None,
            page: None,
            objects: Some(objects),
        },
    )
    .unwrap();
    (node, address)
}

/// Whatever a connection carries, the gateway closes it once the client has finished sending.
pub fn http(input: &[u8]) {
    GATEWAY.with_borrow_mut(|(node, address)| {
        let mut stream = TcpStream::connect(*address).expect("the gateway still listens");
        stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
        // The gateway may reset the connection at any point.
        let _ = stream.write_all(input).and_then(|()| stream.shutdown(Shutdown::Write));
        if let Err(error) = io::copy(&mut stream, &mut io::sink()) {
            assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the connection stayed open");
        }
        node.receive(|_, _| {}).unwrap();
        node.send(std::iter::empty());
    });
}
