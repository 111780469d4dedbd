//! A client's settings.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_node::LEAST_UPLOAD_LIMIT;

use crate::local_server::Serving;
use crate::outputs::Callbacks;
use crate::session::Settings;
use crate::{Client, Error, PlayerCommand, Quality, Rate, Site, State};

/// How much a client may send to other viewers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Upload {
    /// What the line can spare without delaying its other traffic.
    #[default]
    Auto,
    /// No more than this in any second, requests and headers included.
    AtMost(Rate),
    /// It forwards nothing. When the swarm is short of upload, such viewers wait longest.
    Off,
}

impl Upload {
    pub(crate) fn checked(self) -> Result<Self, Error> {
        match self {
            Self::AtMost(limit) if limit < LEAST_UPLOAD_LIMIT => Err(Error::UploadLimitTooLow),
            _ => Ok(self),
        }
    }
}

/// Sets up a [`Client`]. Every setting has a default, and [`Self::start`] checks them all.
#[must_use = "nothing happens until `start`"]
pub struct Builder {
    link: String,
    settings: Settings,
    http: Option<SocketAddr>,
    site: Option<Site>,
    origins: Vec<String>,
    callbacks: Callbacks,
}

impl Builder {
    pub(crate) fn new(link: String) -> Self {
        Self {
            link,
            settings: Settings::default(),
            http: None,
            site: None,
            origins: Vec::new(),
            callbacks: Callbacks::default(),
        }
    }

    /// How much it may send. The default is [`Upload::Auto`].
    pub fn upload(mut self, upload: Upload) -> Self {
        self.settings.upload = upload;
        self
    }

    /// Which rendition to play. The default is [`Quality::Auto`].
    pub fn quality(mut self, quality: Quality) -> Self {
        self.settings.quality = quality;
        self
    }

    /// Whether the connection is paid for by the byte, at the start. The default is that it is not.
    pub fn metered(mut self, is_metered: bool) -> Self {
        self.settings.is_metered = is_metered;
        self
    }

    /// Whether to forward on a metered connection too. The default is not to.
    pub fn upload_when_metered(mut self, allowed: bool) -> Self {
        self.settings.uploads_when_metered = allowed;
        self
    }

    /// The UDP address to use for the swarm. The default is any free port.
    pub fn listen(mut self, address: SocketAddr) -> Self {
        self.settings.listen = Some(address);
        self
    }

    /// Whether to ask a home router to forward that port, by PCP, NAT-PMP or UPnP. The default is to ask.
    pub fn port_mapping(mut self, allowed: bool) -> Self {
        self.settings.maps_port = allowed;
        self
    }

    /// Whether to use UDP. Without it there are no peers, and video comes only over HTTP, from an
    /// edge or the origin. The default is to use it, and to do without by itself where it is blocked.
    pub fn udp(mut self, allowed: bool) -> Self {
        self.settings.uses_udp = allowed;
        self
    }

    /// Whether other viewers may learn this machine's address. The default is that they may.
    ///
    /// If not, it sends no UDP, is never named to anyone, and gets video only over HTTP, from an edge
    /// or the origin. To take from peers and give nothing, use [`Upload::Off`] instead.
    /// [`Client::set_peers`] changes it later.
    pub fn peers(mut self, allowed: bool) -> Self {
        self.settings.uses_peers = allowed;
        self
    }

    /// Serves the stream to players on this machine, on any free port. See [`Client::hls_url`].
    pub fn serve_locally(self) -> Self {
        self.serve((Ipv4Addr::LOCALHOST, 0).into())
    }

    /// Serves the stream over HTTP at `address`, to whoever can connect there.
    pub fn serve(mut self, address: SocketAddr) -> Self {
        self.http = Some(address);
        self
    }

    /// Makes [`Client::hls_url`] a proxy, on loopback, for the broadcaster's own HLS. The link must be of an origin that follows that.
    ///
    /// The player keeps its own quality, DRM and advertisements. Each segment comes from the swarm if that is in time,
    /// and else from the CDN. So nothing that befalls the swarm stops the client: it runs until it is stopped.
    /// It stays out of the swarm while it may not use peers, or may not upload on a metered connection.
    pub fn playlist(mut self, site: Site) -> Self {
        self.site = Some(site);
        self.http.get_or_insert((Ipv4Addr::LOCALHOST, 0).into());
        self
    }

    /// Lets the pages of this web origin, such as `https://example.org`, read what it serves. The default is that none may.
    pub fn allow_origin(mut self, origin: impl Into<String>) -> Self {
        self.origins.push(origin.into());
        self
    }

    /// Calls `write` with each piece of the stream, in order, from a keyframe on. An error from it
    /// stops the client.
    ///
    /// It has a thread of its own, and may block. If it falls behind, it misses video and goes on
    /// from a later keyframe.
    pub fn on_video(mut self, write: impl FnMut(&[u8]) -> io::Result<()> + Send + 'static) -> Self {
        self.callbacks.video = Some(Box::new(write));
        self
    }

    /// Calls `notify` with each new state. It runs on the network's thread, so it must not block.
    pub fn on_state(mut self, notify: impl FnMut(State) + Send + 'static) -> Self {
        self.callbacks.state = Some(Box::new(notify));
        self
    }

    /// Calls `notify` if it stops by itself with the error that [`Client::wait`] returns. It runs on the
    /// network's thread, so it must not block.
    pub fn on_error(mut self, notify: impl FnOnce(&Error) + Send + 'static) -> Self {
        self.callbacks.error = Some(Box::new(notify));
        self
    }

    /// Calls `handle` with each generation and each gap, for a player that keeps deadlines itself.
    /// It runs on the network's thread, so it must not block.
    pub fn on_command(mut self, handle: impl FnMut(PlayerCommand) + Send + 'static) -> Self {
        self.callbacks.command = Some(Box::new(handle));
        self
    }

    /// Looks up the origin, which may block, and starts to join the swarm.
    ///
    /// # Errors
    ///
    /// [`Error::InvalidLink`], [`Error::InvalidSite`] and [`Error::UploadLimitTooLow`] for a bad setting, and
    /// [`Error::Network`], [`Error::Serve`] or [`Error::Thread`] if this machine is not ready.
    pub fn start(self) -> Result<Client, Error> {
        self.settings.upload.checked()?;
        let serving =
            self.http.map(|address| Serving { address, site: self.site, origins: self.origins });
        Client::start(self.link.trim().parse()?, self.settings, serving, self.callbacks)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use super::*;
    use crate::{BootstrapError, SiteError};

    fn builder() -> Builder {
        Client::builder(format!("swarmcast://{}@127.0.0.1:9", "ab".repeat(32)))
    }

    #[test]
    fn a_bad_setting_is_an_error_that_names_it() {
        assert!(matches!(Client::builder("https://a.b").start(), Err(Error::InvalidLink(_))));
        let slow = builder().upload(Upload::AtMost(Rate::kbps(249)));
        assert!(matches!(slow.start(), Err(Error::UploadLimitTooLow)));
        let (udp, tcp) = (UdpSocket::bind("127.0.0.1:0"), TcpListener::bind("127.0.0.1:0"));
        let (udp, tcp) = (udp.unwrap(), tcp.unwrap());
        let taken = builder().listen(udp.local_addr().unwrap()).start();
        assert!(matches!(taken, Err(Error::Network(BootstrapError::Listen { .. }))));
        let taken = builder().serve(tcp.local_addr().unwrap()).start();
        assert!(matches!(taken, Err(Error::Serve { .. })));
        let site = || Site::new("http://127.0.0.1:9/master.m3u8");
        let open = builder().playlist(site()).serve((Ipv4Addr::UNSPECIFIED, 0).into()).start();
        assert!(matches!(open, Err(Error::InvalidSite(SiteError::NotLoopback))));
        let file = builder().playlist(Site::new("master.m3u8")).start();
        assert!(matches!(file, Err(Error::InvalidSite(SiteError::Playlist))));
    }
}
