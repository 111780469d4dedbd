//! The connections that have not shown the stream key, all served by one thread.
//!
//! Anyone can open them, so the two things that they compete for, room in the table and our
//! handshake replies, are shared fairly among address prefixes. Publishers' prefixes come
//! first, so that an encoder can reconnect even during a flood from many prefixes.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use swarmcast_proto::IpPrefix;
use swarmcast_rtmp::{Error, HELLO_BYTES, MAX_UNAUTHENTICATED_BYTES, Refusal, Session};
use tokio_rustls::rustls::ServerConfig;

use super::tls::{TlsLayer, bytes_read};
use crate::gateway::Tls;
use crate::ingest::encoders::Claim;
use crate::tcp::{ListenerGuard, SentMeter};
use crate::{Egress, EncoderDirectory};

/// They take descriptors, which the log must never lack.
const MAX_PENDING: usize = 64;
/// A fraction of the table, so that a connection is read before newer ones can displace it.
const ACCEPT_BATCH: usize = 16;
/// RTMP's handshake reply: S0, S1 and S2.
const REPLY_BYTES: usize = 2 * HELLO_BYTES - 1;
/// The few replies that may follow a handshake's, and the headers of all.
const FOLLOW_UP_BYTES: usize = 4_000 - REPLY_BYTES;
/// The least time between handshake replies, and the time for each [`REPLY_BYTES`] of a longer
/// one. So strangers get 250 kbit/s in all.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a client has to show the key.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long one that has shown another key has to read our refusal, before it is reset.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(250);
/// How often we look at what the kernel has sent to strangers.
const METER_INTERVAL: Duration = Duration::from_millis(10);
/// Each round looks at every connection, so a flood may start one only this often. See journal 804.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);

pub struct Listener {
    socket: TcpListener,
    guard: ListenerGuard,
    streams: EncoderDirectory,
    tls: Option<Arc<ServerConfig>>,
    pending: Vec<Connection>,
    publishers: HashSet<Source>,
    next_handshake: Instant,
    next_round: Instant,
}

pub struct Connection {
    pub stream: TcpStream,
    pub peer: SocketAddr,
    pub session: Session<Claim>,
    pub meter: SentMeter,
    tls: Option<TlsLayer>,
    /// Each segment of a stranger's draws an acknowledgement. One that has cost this much is closed.
    max_sent_bytes: usize,
    accepted: Instant,
    deadline: Instant,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Refused,
    /// Its TLS hello is not yet whole.
    OpeningTls,
    /// It is not read again until its turn for our certificate. It then goes on as plain RTMP does.
    WaitingForTls,
    /// The bytes that it has sent so far, which are too few to answer.
    Opening(usize),
    /// It is not read again until its turn for a handshake reply.
    Waiting,
    Answered,
}

/// The unit of fairness: a public prefix, or one host on a private network.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Prefix(IpPrefix),
    Host(IpAddr),
}

impl Source {
    fn of(peer: SocketAddr) -> Self {
        IpPrefix::of(peer).map_or(Self::Host(peer.ip()), Self::Prefix)
    }
}

impl Listener {
    pub fn bind(
        address: SocketAddr,
        streams: EncoderDirectory,
        tls: Option<Tls>,
        egress: Egress,
    ) -> io::Result<(SocketAddr, Self)> {
        let socket = TcpListener::bind(address)?;
        let guard = ListenerGuard::new(&socket, egress)?;
        socket.set_nonblocking(true)?;
        let (bound, now) = (socket.local_addr()?, Instant::now());
        Ok((
            bound,
            Self {
                socket,
                guard,
                streams,
                tls: tls.as_ref().map(Tls::for_encoders),
                pending: Vec::new(),
                publishers: HashSet::new(),
                next_handshake: now,
                next_round: now,
            },
        ))
    }

    /// Waits for a client that shows the key. `on_refusal` hears of those that may be
    /// encoders with a wrong setting.
    pub fn accept(&mut self, on_refusal: impl Fn(SocketAddr, Error)) -> Connection {
        loop {
            thread::sleep(self.next_round.saturating_duration_since(Instant::now()));
            self.next_round = Instant::now() + ROUND_INTERVAL;
            // Last first, since removing one moves those after it.
            for index in self.wait_for_readable().into_iter().rev() {
                let connection = &mut self.pending[index];
                let outcome = connection.read();
                connection.meter.settle_for_stranger(&connection.stream);
                match outcome {
                    Ok(()) if !connection.session.is_publishing() => {}
                    Ok(()) => {
                        connection.meter.settle_for_encoder(&connection.stream);
                        self.guard.on_encoder(connection.peer);
                        self.publishers.insert(Source::of(connection.peer));
                        return self.pending.remove(index);
                    }
                    Err(
                        why @ (Error::WrongKey
                        | Error::Ended
                        | Error::Starting
                        | Error::NotTls
                        | Error::TlsHandshake
                        | Error::Altered),
                    ) => {
                        connection.progress = Progress::Refused;
                        connection.deadline = Instant::now() + REFUSAL_TIMEOUT;
                        on_refusal(connection.peer, why);
                    }
                    Err(_) => _ = self.pending.remove(index),
                }
            }
            self.pending.retain_mut(|it| {
                it.meter.settle_for_stranger(&it.stream) <= it.max_sent_bytes
                    && Instant::now() < it.deadline
            });
            self.answer_one_handshake(&on_refusal);
            self.accept_batch();
            self.evict();
            self.guard.tick();
        }
    }

    /// Returns indices into `pending`, in increasing order.
    fn wait_for_readable(&self) -> Vec<usize> {
        let mut fds: Vec<_> = (self.pending.iter())
            .map(|it| match it.progress {
                Progress::WaitingForTls | Progress::Waiting | Progress::Refused => {
                    PollFd::new(&it.stream, PollFlags::empty())
                }
                _ => PollFd::new(&it.stream, PollFlags::IN),
            })
            .chain([PollFd::new(&self.socket, PollFlags::IN)])
            .collect();
        let timeout = Timespec::try_from(METER_INTERVAL).ok();
        // After a signal, nothing is marked as ready.
        let _ = poll(&mut fds, timeout.as_ref());
        (0..self.pending.len()).filter(|&index| !fds[index].revents().is_empty()).collect()
    }

    fn accept_batch(&mut self) {
        for _ in 0..ACCEPT_BATCH {
            let (stream, peer) = match self.socket.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // Out of descriptors, most likely; that passes.
                Err(_) => return thread::sleep(HANDSHAKE_INTERVAL),
            };
            let meter = self.guard.on_accept(&stream, peer);
            if stream.set_nonblocking(true).and_then(|()| stream.set_nodelay(true)).is_ok() {
                let tls = self.tls.is_some().then(TlsLayer::new);
                let progress =
                    if tls.is_some() { Progress::OpeningTls } else { Progress::Opening(0) };
                let (accepted, deadline) =
                    (Instant::now(), Instant::now() + AUTHENTICATION_TIMEOUT);
                let streams = self.streams.clone();
                self.pending.push(Connection {
                    stream,
                    peer,
                    session: Session::admitting(move |key| streams.by_key(key)),
                    meter,
                    tls,
                    max_sent_bytes: 2 * (REPLY_BYTES + FOLLOW_UP_BYTES),
                    accepted,
                    deadline,
                    progress,
                });
            }
        }
        // More are waiting, and the kernel's queue is short.
        self.next_round = Instant::now();
    }

    /// Keeps each source's best connection, then each one's second best, and so on. The best is the
    /// one that has got furthest, and among equals the newest.
    fn evict(&mut self) {
        if self.pending.len() <= MAX_PENDING {
            return;
        }
        self.pending.sort_by_key(|it| Reverse((it.progress, it.accepted)));
        let mut counts = HashMap::new();
        let mut ranked: Vec<_> = (self.pending.drain(..))
            .map(|connection| {
                let source = Source::of(connection.peer);
                let nth = *counts.entry(source).and_modify(|count| *count += 1).or_insert(0);
                ((nth, !self.publishers.contains(&source)), connection)
            })
            .collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        self.pending.extend(ranked.into_iter().take(MAX_PENDING).map(|(_, kept)| kept));
    }

    /// The turn goes to the source with the fewest connections, and then to the longest wait.
    fn answer_one_handshake(&mut self, on_refusal: impl Fn(SocketAddr, Error)) {
        let now = Instant::now();
        if now < self.next_handshake {
            return;
        }
        let mut counts = HashMap::new();
        self.pending.iter().for_each(|it| *counts.entry(Source::of(it.peer)).or_insert(0) += 1);
        let waiting = self
            .pending
            .iter_mut()
            .filter(|it| matches!(it.progress, Progress::WaitingForTls | Progress::Waiting));
        let next = waiting.min_by_key(|it| {
            let source = Source::of(it.peer);
            (counts[&source], !self.publishers.contains(&source), it.accepted)
        });
        let Some(connection) = next else { return };
        let sent = connection.answer(self.tls.as_ref()).unwrap_or_else(|why| {
            (connection.progress, connection.deadline) = (Progress::Refused, now);
            if why == Error::TlsHandshake {
                on_refusal(connection.peer, why);
            }
            0
        });
        let turns = (sent as f64 / REPLY_BYTES as f64).max(1.0);
        self.next_handshake = now + HANDSHAKE_INTERVAL.mul_f64(turns);
    }
}

impl Connection {
    /// Reads once, and replies unless it must wait for its turn.
    pub fn read(&mut self) -> Result<(), Error> {
        let mut buffer = [0; MAX_UNAUTHENTICATED_BYTES];
        let wanted = match self.progress {
            Progress::Opening(received) => HELLO_BYTES - received,
            Progress::OpeningTls | Progress::Answered => buffer.len(),
            _ => return Err(Error::Disconnected),
        };
        let bytes = match &mut self.tls {
            Some(tls) => &tls.read(&mut self.stream)?[..],
            None => {
                let len = bytes_read(self.stream.read(&mut buffer[..wanted]))?;
                &buffer[..len]
            }
        };
        let outcome = self.session.handle_input(bytes);
        self.progress = match self.progress {
            _ if self.session.is_publishing() => Progress::Answered,
            _ if matches!(self.tls, Some(TlsLayer::Unanswered(_))) => Progress::WaitingForTls,
            Progress::Opening(_) if bytes.len() >= wanted => Progress::Waiting,
            Progress::Opening(received) => Progress::Opening(received + bytes.len()),
            unchanged => unchanged,
        };
        outcome.and(self.take_output().and_then(|output| self.send(&output)))
    }

    /// See [`Session::tell_progress`].
    pub fn tell_progress(&mut self, received: u64) -> Result<(), Error> {
        self.session.tell_progress(received);
        self.take_output().and_then(|output| self.send(&output))
    }

    /// Says why it is about to be hung up on, if it can still be told.
    pub fn refuse(&mut self, refusal: &Refusal) {
        self.session.refuse(refusal);
        let _ = self.take_output().and_then(|output| self.send(&output));
    }

    /// Sends the handshake reply that it has waited for, and returns its length.
    fn answer(&mut self, config: Option<&Arc<ServerConfig>>) -> Result<usize, Error> {
        self.progress = match (self.progress, self.tls.as_mut().zip(config)) {
            (Progress::WaitingForTls, Some((tls, config))) => {
                tls.answer(config.clone())?;
                Progress::Opening(0)
            }
            _ => Progress::Answered,
        };
        let reply = self.take_output()?;
        let cost = reply.len() + FOLLOW_UP_BYTES;
        if self.progress != Progress::Answered {
            self.max_sent_bytes += 2 * cost;
        }
        self.meter.prepay(cost);
        self.send(&reply).map(|()| reply.len())
    }

    /// What may be sent now. TLS may have its handshake to finish before RTMP's has had its turn.
    fn take_output(&mut self) -> Result<Vec<u8>, Error> {
        let is_answered = self.progress == Progress::Answered;
        let replies = if is_answered { self.session.take_replies() } else { Vec::new() };
        match &mut self.tls {
            Some(tls) => tls.encrypt(&replies),
            None => Ok(replies),
        }
    }

    /// Replies are few and small, so only a client that does not read leaves no room for them.
    fn send(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.stream.write_all(bytes).map_err(|_| Error::Disconnected)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;

    use super::*;

    #[test]
    fn strangers_who_come_one_by_one_cannot_have_every_connection_looked_at_for_each() {
        let (address, mut listener) =
            Listener::bind(([127, 0, 0, 1], 0).into(), Default::default(), None, Egress::new(None))
                .unwrap();
        thread::spawn(move || listener.accept(|_, _| {}));
        let began = Instant::now();
        // Each is accepted in one round, and closed in a later one.
        for _ in 0..51 {
            let mut stranger = TcpStream::connect(address).unwrap();
            stranger.shutdown(Shutdown::Write).unwrap();
            assert!(!matches!(stranger.read(&mut [0]), Ok(1..)));
        }
        assert!(began.elapsed() >= ROUND_INTERVAL * 50);
    }
}
