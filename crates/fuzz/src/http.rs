//! A server's TCP ports as a stranger sees them.

use std::cell::RefCell;
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use swarmcast_node::{Egress, Socket, Udp, WebRtc};
use swarmcast_server::gateway::{Gateway, GatewayConfig, Hls, HlsAuthority, Objects};
use swarmcast_server::monitor::{Access, Monitor};

/// Longer than any of the gateway's own timeouts for a request.
const READ_TIMEOUT: Duration = Duration::from_secs(15);

thread_local! {
    static GATEWAY: RefCell<(WebRtc, SocketAddr, Arc<Gateway>)> = RefCell::new(start_gateway());
    static DASHBOARD: (Monitor, SocketAddr) = start_dashboard();
}

pub fn start_gateway() -> (WebRtc, SocketAddr, Arc<Gateway>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut node = WebRtc::new(Udp::bind((address.ip(), 0).into()).unwrap(), 0, None).unwrap();
    let mut objects = Objects::new("key");
    let (key, no_log) = (crate::key(), std::path::Path::new("/dev/null"));
    let link = format!("swarmcast://{}@a:1", hex::encode(key.stream().0)).parse().unwrap();
    objects.hls = Some(Hls::new(&link, &key, HlsAuthority::of(&key), no_log, objects.past.clone()));
    let gateway = Gateway::open(
        &mut node,
        GatewayConfig {
            listener,
            status: Default::default(),
            tls: None,
            page: None,
            objects: Some(objects),
            callers: Default::default(),
        },
    )
    .unwrap();
    (node, address, gateway)
}

fn start_dashboard() -> (Monitor, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, access) = (listener.local_addr().unwrap(), Access::Token("token".into()));
    (Monitor::start(listener, Egress::new(None), access, true).unwrap(), address)
}

/// Whatever a connection carries, the server must close it once the client has finished sending.
fn converse(server: SocketAddr, input: &[u8]) {
    let mut stream = TcpStream::connect(server).expect("it still listens");
    stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
    // The server may reset the connection at any point.
    let _ = stream.write_all(input).and_then(|()| stream.shutdown(Shutdown::Write));
    if let Err(error) = io::copy(&mut stream, &mut io::sink()) {
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the connection stayed open");
    }
}

/// A connection to the gateway.
pub fn http(input: &[u8]) {
    GATEWAY.with_borrow_mut(|(node, address, _)| {
        converse(*address, input);
        node.receive(|_, _| {}).unwrap();
        node.send(std::iter::empty());
    });
}

/// A connection to the dashboard.
pub fn dashboard(input: &[u8]) {
    DASHBOARD.with(|(_, address)| converse(*address, input));
}
