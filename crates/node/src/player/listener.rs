//! Takes players' connections, each on a thread of its own, and refuses those that may not be served.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use super::Access;
use super::request::{Method, Request, refuse};

pub const MAX_CONNECTIONS: usize = 32;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// It stops listening when dropped.
pub struct Listener {
    address: Option<SocketAddr>,
    is_dropped: Arc<AtomicBool>,
}

impl Listener {
    /// Has `handle` answer each request, and keeps the count of `connections`.
    pub fn start(
        listener: TcpListener,
        access: Access,
        connections: Arc<AtomicUsize>,
        handle: impl Fn(TcpStream, SocketAddr, Request) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        let (address, is_dropped) = (listener.local_addr().ok(), Arc::<AtomicBool>::default());
        let (admits, is_over) = (access.admits, is_dropped.clone());
        let serve = Arc::new(move |mut stream: TcpStream, peer| {
            stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
            stream.set_nodelay(true)?;
            match Request::read(&mut stream, &access)? {
                Ok(request) if request.method == Method::Options => {
                    request.answer_preflight(&mut stream)
                }
                Ok(request) => handle(stream, peer, request),
                Err(status) => refuse(&mut stream, status),
            }
        });
        thread::spawn(move || {
            while !is_over.load(Ordering::Relaxed) {
                let Ok((mut stream, peer)) = listener.accept() else {
                    // Out of descriptors, most likely; that passes.
                    thread::sleep(Duration::from_millis(100));
                    continue;
                };
                if !admits(peer.ip()) {
                    let _ = refuse(&mut stream, "403 Forbidden");
                    continue;
                }
                if connections.load(Ordering::Relaxed) >= MAX_CONNECTIONS {
                    let _ = refuse(&mut stream, "503 Service Unavailable");
                    continue;
                }
                connections.fetch_add(1, Ordering::Relaxed);
                let (serve, connections) = (serve.clone(), connections.clone());
                thread::spawn(move || {
                    // Players come and go as they please; no error here concerns anyone else.
                    let _ = serve(stream, peer);
                    connections.fetch_sub(1, Ordering::Relaxed);
                });
            }
        });
        Self { address, is_dropped }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.is_dropped.store(true, Ordering::Relaxed);
        // A connection is the one portable way to end a blocking `accept`.
        if let Some(mut address) = self.address {
            match address.ip() {
                ip if !ip.is_unspecified() => {}
                IpAddr::V4(_) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
                IpAddr::V6(_) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            }
            let _ = TcpStream::connect_timeout(&address, Duration::from_millis(200));
        }
    }
}
