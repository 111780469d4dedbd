//! The HTTP server from which a player on the same device takes the stream.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, Instant};

use swarmcast_node::player::{Access, HttpServer, Proxy};

use crate::{Error, PlayerCommand, Rendition, Site, SiteError};

/// What to serve, and to whom.
pub(crate) struct Serving {
    pub address: SocketAddr,
    /// With this it is a proxy.
    pub site: Option<Site>,
    /// The web origins whose pages may read from it.
    pub origins: Vec<String>,
}

enum Server {
    Video(HttpServer),
    Proxy(Proxy),
}

pub(crate) struct LocalServer {
    server: Server,
    bound: SocketAddr,
    origins: Vec<String>,
}

fn serve_video(listener: TcpListener, origins: Vec<String>) -> HttpServer {
    HttpServer::start(listener, Access { admits: |_| true, origins }, |_, _| {})
}

impl LocalServer {
    pub fn start(Serving { address, site, origins }: Serving) -> Result<Self, Error> {
        if site.is_some() && !address.ip().is_loopback() {
            return Err(SiteError::NotLoopback.into());
        }
        let failed = |source| Error::Serve { address, source };
        let listener = TcpListener::bind(address).map_err(failed)?;
        let bound = listener.local_addr().map_err(failed)?;
        let server = match site {
            Some(site) => Server::Proxy(Proxy::start(listener, &site, origins.clone())?),
            None => Server::Video(serve_video(listener, origins.clone())),
        };
        Ok(Self { server, bound, origins })
    }

    /// Where a player on this device finds its HLS.
    pub fn hls_url(&self) -> String {
        self.url_of(&self.proxy().map_or("/stream.m3u8".into(), Proxy::path))
    }

    /// The same for the endless stream. A proxy has none.
    pub fn stream_url(&self) -> Option<String> {
        self.video().map(|_| self.url_of("/stream.ts"))
    }

    fn url_of(&self, path: &str) -> String {
        let ip = self.bound.ip();
        let ip = if ip.is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { ip };
        format!("http://{}{path}", SocketAddr::new(ip, self.bound.port()))
    }

    pub fn proxy(&self) -> Option<&Proxy> {
        if let Server::Proxy(proxy) = &self.server { Some(proxy) } else { None }
    }

    fn video(&self) -> Option<&HttpServer> {
        if let Server::Video(server) = &self.server { Some(server) } else { None }
    }

    /// iOS takes the sockets of a suspended app. The port can be bound again only if that has happened.
    pub fn reopen_if_lost(&mut self) {
        let Ok(listener) = TcpListener::bind(self.bound) else { return };
        match &mut self.server {
            Server::Video(server) => *server = serve_video(listener, self.origins.clone()),
            Server::Proxy(proxy) => proxy.move_to(listener, self.origins.clone()),
        }
    }

    pub fn push(&self, command: &PlayerCommand) {
        match &self.server {
            Server::Video(server) => server.push(command),
            Server::Proxy(proxy) => proxy.push(command),
        }
    }

    /// Returns the one that a player has chosen, if any.
    pub fn offer_renditions(&self, renditions: &[Rendition]) -> Option<u8> {
        self.video()?.offer_renditions(renditions)
    }

    /// Tells players that the stream has ended. They can still fetch what it holds.
    pub fn end(&self) {
        self.video().into_iter().for_each(HttpServer::close);
    }

    /// Serves on while a player is fetching, for at most `limit`, and longer if its segments are long.
    pub fn linger(self, limit: Duration) {
        let Some(server) = self.video() else { return };
        let give_up = Instant::now() + limit + server.extra_lag();
        while server.is_busy() && Instant::now() < give_up {
            thread::sleep(Duration::from_millis(10));
        }
    }
}
