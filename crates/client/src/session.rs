//! One stay in the swarm, on one socket.

use std::io;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

use swarmcast_node::bootstrap::{self, OriginNames, is_private};
use swarmcast_node::http_client::{Fetcher, HttpThread, Tunnelled};
use swarmcast_node::{
    ArrivalClock, Driver, Forward, PortMap, StreamTag, Throttled, Udp, Wakeups, WebRtc, clock,
    fresh_seed, local_ip_towards,
};
use swarmcast_proto::connection::{NodeConfig, VIEWER_CONNECTIONS};
use swarmcast_proto::{Event, Instant, Played, StreamUrl, TimeDelta, Viewer, ViewerStats};

use crate::{BootstrapError, Quality, Rate, Refusal, Rendition, State, Stats, Upload};

/// This long after the last video or admission, and with no peer, nothing is urgent but a tracker's reply.
const IDLE_AFTER: TimeDelta = TimeDelta::secs(5);

/// Any server would send the list of trackers, so the edge is asked only after this much silence...
const LIST_PATIENCE: TimeDelta = TimeDelta::millis(500);
/// ...and then this often.
const LIST_INTERVAL: TimeDelta = TimeDelta::secs(15);

/// What the owner has chosen, and what the network allows.
#[derive(Clone, Copy)]
pub(crate) struct Settings {
    pub upload: Upload,
    pub quality: Quality,
    pub is_metered: bool,
    pub uploads_when_metered: bool,
    pub listen: Option<SocketAddr>,
    pub maps_port: bool,
    pub uses_udp: bool,
    pub uses_peers: bool,
    /// This network has been found to lose full datagrams.
    pub has_narrow_path: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            upload: Upload::Auto,
            quality: Quality::Auto,
            is_metered: false,
            uploads_when_metered: false,
            listen: None,
            maps_port: true,
            uses_udp: true,
            uses_peers: true,
            has_narrow_path: false,
        }
    }
}

impl Settings {
    fn sends_udp(&self) -> bool {
        self.uses_udp && self.uses_peers && !self.has_narrow_path
    }

    fn saves_data(&self) -> bool {
        self.is_metered && !self.uploads_when_metered
    }

    /// Whether a proxy gains by the swarm. What that brings in vain would be paid for, and with no peers it only moves the
    /// load from the CDN to the origin.
    pub fn suits_a_proxy(&self) -> bool {
        self.sends_udp() && !self.saves_data()
    }

    /// Asks the router to forward a port to `local`, if that is allowed and could help.
    fn map_port(&self, local: SocketAddr, origin: SocketAddr) -> Option<PortMap> {
        // Only IPv4 from a private network to a public one passes through a NAT that might oblige.
        let is_behind_nat = local.is_ipv4() && is_private(local.ip()) && !is_private(origin.ip());
        (self.maps_port && self.sends_udp() && is_behind_nat).then(|| PortMap::start(local))
    }

    /// The limit on every byte that is sent.
    fn limit(&self) -> Option<Rate> {
        if let Upload::AtMost(limit) = self.upload { Some(limit) } else { None }
    }

    /// What the viewer may forward through `socket`.
    fn forwarding(&self, socket: &Throttled<Udp>) -> Option<Rate> {
        let is_off = self.upload == Upload::Off || !self.uses_peers || self.saves_data();
        if is_off { Some(Rate::ZERO) } else { socket.rate() }
    }
}

/// Whether parents were to send video, and it has not come.
fn shows_lost_video(event: &Event) -> bool {
    use Refusal::{DownlinkTooSlow, NoPath, Underfed};
    matches!(
        event,
        Event::Skip { .. } | Event::State(State::Refused(Underfed | DownlinkTooSlow | NoPath))
    )
}

pub(crate) struct Session {
    driver: Driver<Viewer, WebRtc<Tunnelled<Throttled<Udp>>>>,
    link: StreamUrl,
    fetcher: Fetcher,
    /// When to ask the edge for the list of trackers, if no server has answered by then.
    next_list_fetch: Instant,
    settings: Settings,
    waker: Waker,
    arrivals: Option<ArrivalClock>,
    last_progress: Instant,
    /// This host's address on the route to the origin.
    local: SocketAddr,
    /// The origin's IPv4 address, if there was no route to it. IPv6 often comes up first on a new network.
    awaited_ipv4: Option<SocketAddr>,
    dns: OriginNames,
    port_map: Option<PortMap>,
    pinned: Option<u8>,
}

impl Session {
    pub fn open(link: &StreamUrl, settings: Settings) -> Result<Self, BootstrapError> {
        let (mut config, mut socket, routes) = bootstrap::prepare(link, settings.listen, None)?;
        let dns = OriginNames::new(link, &config, clock::now());
        let (local, (name, origin), waker) = (config.local, dns.first_found(), socket.waker());
        let (arrivals, last_progress) = (socket.arrival_clock(), clock::now());
        let socket = Throttled::new(socket, settings.limit());
        config.max_upload = settings.forwarding(&socket);
        let (stream, seed) = (config.stream, fresh_seed()?);
        let node = NodeConfig { stream, seed, cap: None, max_connections: VIEWER_CONNECTIONS };
        let thread = HttpThread::default();
        let mut socket = Tunnelled::new(socket, (link, &config), thread.clone(), waker.clone())?;
        routes.trackers.iter().for_each(|(address, name)| socket.add_tracker(link, *address, name));
        let socket = if settings.sends_udp() { socket } else { socket.without_udp() };
        let mut socket = WebRtc::new(socket, VIEWER_CONNECTIONS, None)?;
        socket.set_tag(StreamTag::needed_by(link));
        let fetcher = Fetcher::new(link, thread, waker.clone());
        config.http = fetcher.sources();
        let mut driver = Driver::new(Viewer::new(config, clock::now()), node, socket);
        driver.role_mut().set_uses_peers(settings.uses_peers);
        if settings.quality != Quality::Auto {
            driver.role_mut().await_renditions(clock::now());
        }
        routes.apply(&mut driver, local.port());
        let port_map = settings.map_port(local, origin);
        let addresses = origin.is_ipv6().then(|| bootstrap::resolve(name, settings.listen));
        let awaited_ipv4 = addresses
            .into_iter()
            .flatten()
            .flatten()
            .find(|it| it.is_ipv4() && local_ip_towards(*it).is_err());
        let mut session = Self {
            driver,
            link: link.clone(),
            fetcher,
            next_list_fetch: clock::now() + LIST_PATIENCE,
            settings,
            waker,
            arrivals,
            last_progress,
            local,
            awaited_ipv4,
            dns,
            pinned: None,
            port_map,
        };
        session.follow_quality(None);
        Ok(session)
    }

    /// See [`Viewer::resume`].
    pub fn resume(&mut self, played: Played) {
        self.driver.role_mut().resume(played);
    }

    /// Cuts a [`Self::turn`] short.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Waits for the network or a timer, and hands over what came of it.
    pub fn turn(&mut self, mut handle: impl FnMut(Event, Instant)) -> io::Result<()> {
        let wakeups = self.wakeups();
        self.driver.set_wakeups(wakeups);
        let mut lacks_video = false;
        self.driver.turn(Instant::NEVER, |viewer, now| {
            while let Some(event) = viewer.poll_event() {
                self.dns.observe(&event, now);
                if let Event::Play { .. } | Event::State(State::Live) = event {
                    self.last_progress = now;
                }
                lacks_video |= shows_lost_video(&event);
                match event {
                    Event::Fetch(fetch) => self.fetcher.fetch(fetch),
                    event => handle(event, now),
                }
            }
        })?;
        self.fetcher.deliver(self.driver.role_mut());
        self.find_trackers();
        if lacks_video {
            let (server, tag) = (self.driver.role().tracker(), StreamTag::needed_by(&self.link));
            self.driver.socket_mut().beneath().suspect_narrow_path(server, tag);
        }
        if self.local.is_ipv4() && is_private(self.local.ip()) {
            let policy = self.driver.role().lan_policy();
            self.driver.socket_mut().set_lan(self.local, policy);
        }
        if let Some(forward) = self.port_map.as_ref().and_then(PortMap::poll) {
            self.driver.role_mut().set_local(forward.map_or(self.local, |it| it.public));
            match forward {
                Some(Forward { public, by }) => {
                    tracing::info!("The router forwards {public} here, by {by}.");
                }
                None => tracing::info!("The router has stopped forwarding our port."),
            }
        }
        if let Some((old, new)) = self.dns.follow(self.driver.role_mut()) {
            self.driver.socket_mut().beneath().rename(old, new);
        }
        Ok(())
    }

    fn find_trackers(&mut self) {
        if let Some(server) = self.driver.socket_mut().beneath().take_first_reached() {
            self.driver.role_mut().on_udp_blocked(clock::now(), server);
        }
        while let Some((server, is_absent)) = self.driver.socket_mut().beneath().take_refusal() {
            self.driver.role_mut().on_socket_refused(server, is_absent);
        }
        let (now, viewer) = (clock::now(), self.driver.role());
        if now >= self.next_list_fetch && !viewer.has_reached_server() {
            self.next_list_fetch = now + LIST_INTERVAL;
            self.fetcher.fetch_tracker_list();
        }
        let tracker = viewer.tracker();
        if let Some(name) = viewer.tracker_name(tracker).cloned() {
            self.driver.socket_mut().beneath().add_tracker(&self.link, tracker, name.as_str());
        }
    }

    fn wakeups(&mut self) -> Wakeups {
        let is_quiet = clock::now() - self.last_progress > IDLE_AFTER;
        let is_alone = |stats: ViewerStats| stats.parents + stats.children == 0;
        match &self.arrivals {
            // What a data channel carries is handed over after its batch, without its time of arrival.
            _ if self.driver.socket_mut().has_channels() => Wakeups::Prompt,
            _ if is_quiet && is_alone(self.driver.role().stats()) => Wakeups::Idle,
            Some(arrivals) => Wakeups::Coalesced(arrivals.clone()),
            _ => Wakeups::Prompt,
        }
    }

    /// Takes new limits on upload, and leave to use peers. It cannot take that leave back, since
    /// peers would go on sending to its socket.
    pub fn apply(&mut self, settings: Settings) {
        if settings.uses_peers && !self.settings.uses_peers {
            if settings.sends_udp() {
                self.driver.socket_mut().beneath().allow_udp();
            }
            self.driver.role_mut().set_uses_peers(true);
            self.port_map = settings.map_port(self.local, self.dns.first_found().1);
        }
        let (old, socket) = (self.settings, self.driver.socket_mut().beneath().beneath());
        let was = old.forwarding(socket);
        if settings.limit() != old.limit() {
            socket.set_limit(settings.limit());
        }
        let forwarding = settings.forwarding(socket);
        if forwarding != was {
            self.driver.role_mut().set_max_upload(forwarding);
        }
        self.settings = settings;
    }

    pub fn renditions(&self) -> Vec<Rendition> {
        self.driver.role().renditions()
    }

    /// Pins the rendition that the owner wants, or else the one that a local player does.
    pub fn follow_quality(&mut self, players_choice: Option<u8>) {
        self.driver.role_mut().set_ceiling(self.settings.quality.ceiling());
        let pinned = self.settings.quality.pick(&self.renditions(), players_choice);
        if std::mem::replace(&mut self.pinned, pinned) != pinned {
            self.driver.role_mut().pin_rendition(pinned);
        }
    }

    /// Whether the origin is still best reached from the same address. `None` if it is not reached at all.
    pub fn is_on_its_network(&self) -> Option<bool> {
        if self.settings.listen.is_some_and(|it| !it.ip().is_unspecified()) {
            return Some(true);
        }
        if self.awaited_ipv4.is_some_and(|origin| local_ip_towards(origin).is_ok()) {
            return Some(false);
        }
        local_ip_towards(self.dns.first_found().1).ok().map(|ip| ip == self.local.ip())
    }

    /// Whether the network has begun to block UDP.
    pub fn has_lost_udp(&mut self) -> bool {
        self.driver.socket_mut().beneath().has_lost_udp()
    }

    /// Whether the network has been found to pass only small datagrams.
    pub fn has_narrow_path(&mut self) -> bool {
        self.driver.socket_mut().beneath().has_narrow_path()
    }

    /// `earlier`, with this session's figures added.
    pub fn add_to(&self, earlier: Stats) -> Stats {
        let (viewer, stats) = (self.driver.role(), self.driver.role().stats());
        Stats {
            max_delay: Duration::from_micros(viewer.max_delay().as_micros() as u64),
            received_bytes: earlier.received_bytes + stats.counters.received,
            forwarded_bytes: earlier.forwarded_bytes + stats.forwarded,
            sent_bytes: earlier.sent_bytes + self.driver.sent(),
            parents: stats.parents,
            children: stats.children,
            reach: viewer.reach(),
            ..earlier
        }
    }

    /// Says goodbye to every peer, and returns what the next session must know.
    pub fn close(mut self) -> Played {
        let played = self.driver.role().played();
        self.driver.shut_down();
        self.driver.socket_mut().beneath().drain();
        self.driver.socket_mut().beneath().beneath().drain();
        played
    }
}
