//! Reaching a tracker by WebSocket, as a tab does, from a network that blocks UDP.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::{SinkExt, StreamExt};
use hyper::header;
use parking_lot::Mutex;
use swarmcast_proto::connection::{Transmit, unconnected_payload};
use swarmcast_proto::webrtc::{SocketAction, TabSecret, TcpFallback, TrackerSocket};
use swarmcast_proto::{Instant, StreamUrl, TimeDelta, ViewerConfig};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_tungstenite::client_async_with_config;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use super::HttpThread;
use super::connect::{connect_to_origin, is_free, origin_url_for};
use super::narrow_path::NarrowPath;
use super::udp_silence::{self, UdpSilence};
use crate::bootstrap::is_private;
use crate::{Socket, StreamTag, clock, fresh_seed};

const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// Leaving waits this long at most for a socket to write, or to open again if it had been idle.
const LAST_WRITE_TIME: TimeDelta = TimeDelta::millis(500);
const MAX_DATAGRAM_BYTES: usize = 1_500;
/// Datagrams that may wait in each direction. More are dropped.
const MAX_QUEUED: usize = 64;

/// A socket that falls back on TCP for trackers, for as long as no datagram has ever come.
///
/// If UDP falls silent after that, it opens WebSockets only to tell a block from an outage.
pub struct Tunnelled<S> {
    socket: S,
    /// `None` once UDP has been seen to work.
    fallback: Option<TcpFallback>,
    uses_udp: bool,
    silence: UdpSilence,
    narrow_path: NarrowPath,
    /// To the origin, to its standby, and to each tracker that the viewer has called.
    tunnels: Vec<Tunnel>,
}

struct Tunnel {
    thread: HttpThread,
    driver: Waker,
    address: SocketAddr,
    url: String,
    is_free: bool,
    secret: TabSecret,
    state: TrackerSocket,
    /// Dropping it closes the WebSocket.
    link: Option<Link>,
    /// Why it last failed to open, until the viewer is told.
    failure: Option<Outcome>,
}

struct Link {
    outgoing: mpsc::Sender<Vec<u8>>,
    incoming: Arc<Mutex<Vec<Vec<u8>>>>,
    /// `None` once it has been read.
    outcome: Option<oneshot::Receiver<Outcome>>,
    /// It closes when the WebSocket has.
    ended: std::sync::mpsc::Receiver<()>,
}

/// What has come of a call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Opened,
    PortClosed,
    /// This may be a busy server's refusal.
    Failed,
}

impl<S> Tunnelled<S> {
    /// For a viewer that has found the servers of `link` where `config` says.
    pub fn new(
        socket: S,
        (link, config): (&StreamUrl, &ViewerConfig),
        thread: HttpThread,
        driver: Waker,
    ) -> io::Result<Self> {
        let secret = *fresh_seed()?.first_chunk().expect("a seed has 32 bytes");
        let nonce = *fresh_seed()?.first_chunk().expect("a seed has 32 bytes");
        let standby = config.standby.zip(link.standby.as_ref());
        let tunnels = [(config.origin, &link.origin)].into_iter().chain(standby);
        let tunnels = tunnels.map(|(address, name)| Tunnel {
            thread: thread.clone(),
            driver: driver.clone(),
            address,
            url: origin_url_for(link, name),
            is_free: is_free(link),
            secret,
            state: TrackerSocket::default(),
            link: None,
            failure: None,
        });
        Ok(Self {
            socket,
            fallback: Some(TcpFallback::new(
                [config.origin].into_iter().chain(config.standby).collect(),
            )),
            uses_udp: true,
            silence: UdpSilence::default(),
            narrow_path: NarrowPath::new(u64::from_le_bytes(nonce)),
            tunnels: tunnels.collect(),
        })
    }

    /// Sends nothing by UDP, and so uses TCP from the start.
    pub fn without_udp(mut self) -> Self {
        self.fallback.as_mut().map(TcpFallback::give_up_on_udp);
        Self { uses_udp: false, ..self }
    }

    /// The server that has shown UDP to be blocked, by opening a socket. It is given once.
    pub fn take_first_reached(&mut self) -> Option<SocketAddr> {
        let reached = self.tunnels.iter().find(|it| it.state.has_ever_opened())?;
        self.fallback.as_mut()?.give_up_on_udp().then_some(reached.address)
    }

    /// A server to which a socket has failed to open, and whether nothing listens there. It is given once.
    pub fn take_refusal(&mut self) -> Option<(SocketAddr, bool)> {
        let take = |it: &mut Tunnel| Some((it.address, it.failure.take()? == Outcome::PortClosed));
        self.tunnels.iter_mut().find_map(take).filter(|_| self.fallback.is_some())
    }

    /// Whether UDP has worked, and now a server that is there answers only by TCP.
    pub fn has_lost_udp(&self) -> bool {
        self.silence.is_block(clock::now())
    }

    /// Video is missing, so it tries whether full datagrams reach `server`, which needs `tag`.
    pub fn suspect_narrow_path(&mut self, server: SocketAddr, tag: Option<StreamTag>) {
        if self.fallback.is_none() {
            self.narrow_path.suspect(clock::now(), server, tag);
        }
    }

    /// Whether small datagrams pass and full ones do not.
    pub fn has_narrow_path(&self) -> bool {
        self.narrow_path.is_found()
    }

    /// Undoes [`Self::without_udp`]. TCP is used too, until the origin answers by UDP.
    pub fn allow_udp(&mut self) {
        self.uses_udp = true;
    }

    /// The viewer calls the tracker at `address`, which has this `name` in `link` or in the origin's list.
    pub fn add_tracker(&mut self, link: &StreamUrl, address: SocketAddr, name: &str) {
        if let Some(Tunnel { thread, driver, secret, .. }) = self.tunnels.first()
            && self.tunnels.iter().all(|it| it.address != address)
        {
            self.tunnels.push(Tunnel {
                thread: thread.clone(),
                driver: driver.clone(),
                address,
                url: origin_url_for(link, name),
                is_free: is_free(link),
                secret: *secret,
                state: TrackerSocket::default(),
                link: None,
                failure: None,
            });
        }
    }

    /// The viewer now knows the origin that was at `old` by a `new` address.
    pub fn rename(&mut self, old: SocketAddr, new: SocketAddr) {
        self.tunnels.iter_mut().filter(|it| it.address == old).for_each(|it| it.address = new);
    }

    /// Closes the WebSockets, and waits until those to servers that have answered have written what was sent.
    pub fn drain(&mut self) {
        let deadline = clock::now() + LAST_WRITE_TIME;
        let answered = self.tunnels.iter_mut().filter(|it| it.state.has_ever_opened());
        for ended in Vec::from_iter(answered.filter_map(|it| Some(it.link.take()?.ended))) {
            let _ = ended.recv_timeout(clock::until(deadline));
        }
    }

    /// The socket beneath.
    pub fn beneath(&mut self) -> &mut S {
        &mut self.socket
    }
}

impl Tunnel {
    fn read_outcome(&mut self, now: Instant) {
        let Some(Link { outcome: pending, .. }) = &mut self.link else { return };
        let outcome = match pending.as_mut().map(oneshot::Receiver::try_recv) {
            None | Some(Err(oneshot::error::TryRecvError::Empty)) => return,
            Some(told) => told.unwrap_or(Outcome::Failed),
        };
        *pending = None;
        match outcome {
            Outcome::Opened => self.state.on_open(now),
            Outcome::PortClosed => self.state.on_port_closed(now),
            Outcome::Failed => {}
        }
        self.failure = Some(outcome).filter(|&it| it != Outcome::Opened);
    }

    fn reset(&mut self) {
        (self.state, self.link, self.failure) = Default::default();
    }

    fn receive(&mut self, deliver: &mut impl FnMut(SocketAddr, &mut [u8])) {
        let Some(link) = &mut self.link else { return };
        let (now, arrivals) = (clock::now(), std::mem::take(&mut *link.incoming.lock()));
        self.read_outcome(now);
        for mut datagram in arrivals.into_iter().filter(|it| unconnected_payload(it).is_some()) {
            self.state.on_message(now, &datagram);
            deliver(self.address, &mut datagram);
        }
        if self.state.poll_close(now) {
            self.link = None;
        }
    }

    fn send(&mut self, now: Instant, datagram: &[u8]) {
        if self.link.as_ref().is_some_and(|link| link.outgoing.is_closed()) {
            self.read_outcome(now);
            self.link = None;
            self.state.on_closed(now);
        }
        if self.state.on_send(now, datagram) == SocketAction::Open {
            self.open();
        }
        // What is written while it opens waits its turn.
        self.link.iter().for_each(|link| _ = link.outgoing.try_send(datagram.to_vec()));
    }

    fn open(&mut self) {
        let (outgoing, queue) = mpsc::channel(MAX_QUEUED);
        let _ = outgoing.try_send(self.secret.to_vec());
        let (incoming, driver) = (Arc::<Mutex<Vec<_>>>::default(), self.driver.clone());
        let (tell, outcome) = oneshot::channel();
        let (running, ended) = std::sync::mpsc::channel();
        self.link =
            Some(Link { outgoing, incoming: incoming.clone(), outcome: Some(outcome), ended });
        let deliver = move |datagram| {
            let mut incoming = incoming.lock();
            if incoming.len() < MAX_QUEUED {
                incoming.push(datagram);
            }
            driver.wake_by_ref();
        };
        let (url, is_free) = (self.url.clone(), self.is_free);
        self.thread.spawn(async move {
            carry((&url, is_free), queue, tell, deliver).await;
            drop(running);
        });
    }
}

/// Runs one WebSocket, until it fails or `queue` is closed.
async fn carry(
    (origin, is_free): (&str, bool),
    mut queue: mpsc::Receiver<Vec<u8>>,
    tell: oneshot::Sender<Outcome>,
    deliver: impl Fn(Vec<u8>),
) -> Option<()> {
    let mut is_port_closed = false;
    let open = async {
        let stream = connect_to_origin(&origin.parse().ok()?, is_free).await;
        is_port_closed =
            stream.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
        let config = WebSocketConfig::default().max_message_size(Some(MAX_DATAGRAM_BYTES));
        let config = config.max_frame_size(Some(MAX_DATAGRAM_BYTES));
        let url = format!("{}/signal", origin.replacen("http", "ws", 1));
        let mut request = url.into_client_request().ok()?;
        request
            .headers_mut()
            .insert(header::USER_AGENT, header::HeaderValue::from_static(super::USER_AGENT));
        client_async_with_config(request, stream.ok()?, Some(config)).await.ok()
    };
    let opened = timeout(OPEN_TIMEOUT, open).await.ok()?;
    if is_port_closed {
        return tell.send(Outcome::PortClosed).ok();
    }
    let (mut socket, _) = opened?;
    tell.send(Outcome::Opened).ok()?;
    loop {
        let datagram = match select(pin!(queue.recv()), socket.next()).await {
            Either::Left((datagram, _)) => datagram?,
            Either::Right((message, _)) => {
                deliver(message?.ok()?.into_data().into());
                continue;
            }
        };
        timeout(OPEN_TIMEOUT, socket.send(Message::binary(datagram))).await.ok()?.ok()?;
    }
}

impl<S: Socket> Socket for Tunnelled<S> {
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        self.socket.wait(timeout)
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        self.socket.receive(|from, datagram| {
            // Nothing was asked for by UDP, so this is forged, and must not close the tunnels.
            if !self.uses_udp {
                return;
            }
            let is_server = self.tunnels.iter().any(|it| it.address == from);
            // Neighbours behind the same firewall are still heard during a block.
            let ends_silence = (is_server || !is_private(from.ip())) && self.silence.end();
            if ends_silence || (is_server && self.fallback.take().is_some()) {
                self.tunnels.iter_mut().for_each(Tunnel::reset);
            }
            if is_server {
                self.narrow_path.on_datagram(datagram);
            }
            deliver(from, datagram);
        })?;
        if let Some((server, requests)) = self.narrow_path.poll_requests(clock::now()) {
            self.socket.send(requests.iter().map(|it| Transmit::new(server, it)));
        }
        let Some(fallback) = &mut self.fallback else {
            let mut note = |server, _: &mut [u8]| self.silence.on_reply_by_tcp(server);
            self.tunnels.iter_mut().for_each(|it| it.receive(&mut note));
            return Ok(());
        };
        let (now, due) = (clock::now(), fallback.poll_open(clock::now()));
        for tunnel in &mut self.tunnels {
            if due == Some(tunnel.address) && tunnel.link.is_none() {
                tunnel.state = TrackerSocket::opening(now);
                tunnel.open();
            }
            tunnel.receive(&mut deliver);
        }
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        let datagrams = datagrams.inspect(|&Transmit { to, datagram, .. }| {
            let datagram = &datagram[StreamTag::len_in(datagram)..];
            if unconnected_payload(datagram).is_none() {
                return;
            }
            let Some(tunnel) = self.tunnels.iter_mut().find(|it| it.address == to) else { return };
            let now = clock::now();
            if let Some(fallback) = &mut self.fallback {
                if fallback.on_send(now, to) {
                    tunnel.send(now, datagram);
                }
            } else if self.silence.on_request(now, to) {
                tunnel.send(now, &udp_silence::probe());
            }
        });
        if self.uses_udp { self.socket.send(datagrams) } else { datagrams.for_each(drop) }
    }

    fn introduce(&mut self, tab: SocketAddr, by: SocketAddr) {
        self.socket.introduce(tab, by);
    }

    fn take_overhead(&mut self) -> u64 {
        self.socket.take_overhead()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_port_is_reported_once_without_waiting_for_another_request() {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut tunnel = Tunnel {
            thread: HttpThread::default(),
            driver: Waker::noop().clone(),
            address,
            url: format!("http://{address}"),
            is_free: true,
            secret: TabSecret::default(),
            state: TrackerSocket::default(),
            link: None,
            failure: None,
        };
        tunnel.send(clock::now(), &udp_silence::probe());
        while tunnel.failure.is_none() {
            std::thread::sleep(Duration::from_millis(5));
            tunnel.receive(&mut |_, _| {});
        }
        let (fallback, silence) = (Some(TcpFallback::new(Vec::new())), UdpSilence::default());
        let mut socket = Tunnelled {
            socket: (),
            fallback,
            uses_udp: false,
            silence,
            narrow_path: NarrowPath::new(0),
            tunnels: vec![tunnel],
        };
        assert_eq!([socket.take_refusal(), socket.take_refusal()], [Some((address, true)), None]);
    }
}
