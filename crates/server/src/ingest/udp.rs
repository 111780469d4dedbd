//! MPEG-TS in plain datagrams. They have no key, so only the address can tell an encoder from a
//! stranger. The first sender that is allowed holds the input until it falls silent.
//!
//! One that goes on from where it paused is still the same source, so its backlog is dated as such.
//! An empty read marks its silence.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use swarmcast_media::{MediaTime, ts};
use swarmcast_proto::{Instant, TimeDelta};

use super::dating::time_between;
use super::operator::Operator;
use super::sessions::{GONE_NOTICE, Session};
use super::source::TimestampedBytes;
use super::{IngestError, IngestTimestamper, QUEUE, SessionQueue};
use crate::clock;

/// An encoder sends each keyframe in one burst. The kernel may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// An encoder that sends nothing for this long has gone.
const SILENCE: TimeDelta = TimeDelta::secs(3);
/// Another sender may take over after this much silence, as an encoder does that has been restarted.
const TAKEOVER_SILENCE: TimeDelta = TimeDelta::millis(500);
/// What other senders may send in that silence and lose nothing: 80 Mbit/s in the usual datagrams.
const MAX_WAITING: usize = 4_096;
const MAX_WAITING_BYTES: usize = 8 << 20;
const READ_TIMEOUT: Duration = Duration::from_millis(300);
/// A sender has paused if its timestamps have fallen this far short of its silence.
const LEAST_BACKLOG: TimeDelta = TimeDelta::secs(1);

const OPEN_WARNING: &str = "UDP has no key, so anyone who reaches the input's port can broadcast. \
    Use srt://. --input-from keeps out other encoders, but not a forger.";

/// A port that is being listened on. Clones share it.
#[derive(Clone, Default)]
pub struct Datagrams(Arc<Mutex<Door>>);

#[derive(Default)]
struct Door {
    /// The next broadcast's input and its `--end-after`, until the port's thread takes them.
    next: Option<(SessionQueue, Option<Duration>)>,
    /// When the first of the video came that waits for it.
    awaited_since: Option<Instant>,
}

impl Datagrams {
    /// Returns when the first came of the datagrams that have been waiting for this.
    pub fn open(&self, sessions: SessionQueue, end_after: Option<Duration>) -> Option<Instant> {
        let mut door = self.0.lock();
        door.next = Some((sessions, end_after));
        door.awaited_since.take()
    }

    pub fn is_awaited(&self) -> bool {
        self.0.lock().awaited_since.is_some()
    }
}

/// Nothing is passed on until it is [opened](Datagrams::open).
pub fn listen(
    address: SocketAddr,
    senders: Vec<IpAddr>,
    operator: Operator,
) -> Result<(SocketAddr, Datagrams), IngestError> {
    let timestamper = IngestTimestamper::since(clock::now());
    let (bound, socket) = bind(address).map_err(|error| IngestError::Listen(address, error))?;
    let is_open = senders.is_empty() && !bound.ip().is_loopback();
    let (buffer, datagrams) = (vec![0; 1 << 16], Datagrams::default());
    let mut port = Port { socket, senders, is_open, timestamper, operator, buffer };
    let door = datagrams.clone();
    thread::spawn(move || {
        let Err(error) = port.serve(&door);
        port.operator.notify(format!("The UDP input has failed: {error}"));
    });
    Ok((bound, datagrams))
}

pub fn refuse_multicast(address: SocketAddr) -> io::Result<()> {
    if address.ip().is_multicast() {
        return Err(io::Error::other("multicast groups are not joined"));
    }
    Ok(())
}

fn bind(address: SocketAddr) -> io::Result<(SocketAddr, UdpSocket)> {
    refuse_multicast(address)?;
    let socket = UdpSocket::bind(address)?;
    let _ = SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    Ok((socket.local_addr()?, socket))
}

type Datagram = (SocketAddr, TimestampedBytes);

struct Port {
    socket: UdpSocket,
    senders: Vec<IpAddr>,
    /// Anyone may send to it.
    is_open: bool,
    timestamper: IngestTimestamper,
    operator: Operator,
    buffer: Vec<u8>,
}

impl Port {
    /// Reads for one broadcast after another.
    fn serve(&mut self, Datagrams(door): &Datagrams) -> io::Result<Infallible> {
        let mut early = Waiting::default();
        loop {
            let next = {
                let mut door = door.lock();
                let is_closed = door.next.is_none();
                door.awaited_since = early.all.front().map(|it| it.1.0).filter(|_| is_closed);
                door.next.take()
            };
            if let Some((sessions, end_after)) = next {
                early = self.read_broadcast(door, &sessions, end_after, early)?;
            } else if self.timestamper.look(&self.socket)?
                && let Some((from, read)) = self.receive()?
                && (!early.all.is_empty() || is_video(&read.1))
            {
                early.push((from, read));
            }
        }
    }

    /// Returns what has come too late for it.
    fn read_broadcast(
        &mut self,
        door: &Mutex<Door>,
        sessions: &SessionQueue,
        end_after: Option<Duration>,
        mut early: Waiting,
    ) -> io::Result<Waiting> {
        let mut input = UdpInput::new(sessions);
        let patience = end_after.map(|it| SILENCE + TimeDelta::micros(it.as_micros() as i64));
        loop {
            let found = !early.all.is_empty() || self.timestamper.look(&self.socket)?;
            let silence = input.note_silence(clock::now());
            if !found && patience.is_some_and(|it| silence > it) {
                sessions.is_away.store(true, Ordering::SeqCst);
                input.holder = None;
            }
            // The next broadcast may begin before any datagram has shown that this one is over.
            if input.holder.is_none() && door.lock().next.is_some() {
                return Ok(early);
            }
            let datagram = match early.pop() {
                None if found => self.receive()?,
                held => held,
            };
            if let Some((from, read)) = datagram
                && !input.take(clock::now(), from, read)
            {
                early.all.into_iter().for_each(|it| input.waiting.push(it));
                let mut late = input.waiting;
                while late.all.front().is_some_and(|(_, (_, bytes))| !is_video(bytes)) {
                    late.pop();
                }
                return Ok(late);
            }
        }
    }

    /// The next datagram, if it is from a sender that is allowed.
    fn receive(&mut self) -> io::Result<Option<Datagram>> {
        use ErrorKind::{Interrupted, TimedOut, WouldBlock};
        let (len, from) = match self.socket.recv_from(&mut self.buffer) {
            Err(it) if matches!(it.kind(), WouldBlock | TimedOut | Interrupted) => return Ok(None),
            arrival => arrival?,
        };
        if !self.senders.is_empty() && !self.senders.contains(&from.ip().to_canonical()) {
            self.operator.refuse("UDP", from, "it is not in --input-from");
            return Ok(None);
        }
        if self.is_open {
            self.operator.warn("open_input", OPEN_WARNING.into());
        }
        Ok(Some((from, (self.timestamper.earliest(), self.buffer[..len].to_vec()))))
    }
}

/// Whether a datagram is MPEG-TS with a frame or its tables. A stray one is no reason to leave a replay.
fn is_video(bytes: &[u8]) -> bool {
    let is_packets = bytes.len() >= ts::PACKET_BYTES && bytes[0] == ts::SYNC;
    (is_packets && !ts::is_padding(bytes)) || ts::frame_starts(bytes).next().is_some()
}

/// The newest of the datagrams that cannot be passed on yet.
#[derive(Default)]
struct Waiting {
    all: VecDeque<Datagram>,
    bytes: usize,
}

impl Waiting {
    fn push(&mut self, (from, read): Datagram) {
        self.bytes += read.1.len();
        self.all.push_back((from, read));
        while self.all.len() > MAX_WAITING || self.bytes > MAX_WAITING_BYTES {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<Datagram> {
        self.all.pop_front().inspect(|(_, (_, bytes))| self.bytes -= bytes.len())
    }
}

/// Divides datagrams into sessions.
struct UdpInput<'a> {
    sessions: &'a SessionQueue,
    holder: Option<Holder>,
    /// What others have sent since the holder was last heard. One of them may be its successor.
    waiting: Waiting,
}

/// The sender that holds the input.
struct Holder {
    address: SocketAddr,
    session: SyncSender<TimestampedBytes>,
    /// When its last datagram was passed on.
    heard: Instant,
    /// The latest timestamp of each stream.
    times: BTreeMap<u16, MediaTime>,
    /// Once it has been silent: what it has sent since, until a timestamp shows whether it goes on.
    undecided: Option<Vec<TimestampedBytes>>,
}

impl<'a> UdpInput<'a> {
    fn new(sessions: &'a SessionQueue) -> Self {
        Self { sessions, holder: None, waiting: Waiting::default() }
    }

    /// Returns how long the holder has been silent.
    fn note_silence(&mut self, now: Instant) -> TimeDelta {
        let Some(holder) = &mut self.holder else { return TimeDelta::ZERO };
        if now - holder.heard > SILENCE && holder.undecided.is_none() {
            holder.undecided = Some(Vec::new());
            let _ = holder.session.send((holder.heard, Vec::new()));
            self.sessions.operator.notify(GONE_NOTICE.into());
        }
        now - holder.heard
    }

    /// Returns `false` if the input has ended, and leaves the datagram waiting.
    fn take(&mut self, now: Instant, from: SocketAddr, read: TimestampedBytes) -> bool {
        self.holder.take_if(|it| it.address != from && now - it.heard > TAKEOVER_SILENCE);
        if self.holder.as_ref().is_some_and(|it| it.address != from) {
            self.waiting.push((from, read));
            return true;
        }
        let waited = std::mem::take(&mut self.waiting)
            .all
            .into_iter()
            .filter(|(sender, (came, _))| *sender == from && now - *came < SILENCE);
        let mut reads = Vec::from_iter(waited.map(|(_, read)| read).chain([read]));
        if let Some(holder) = &mut self.holder
            && let Some(earlier) = holder.undecided.take()
        {
            reads.splice(..0, earlier);
            match holder.goes_on(now, &reads) {
                None if reads.len() < QUEUE => {
                    holder.undecided = Some(reads);
                    return true;
                }
                Some(true) => self.sessions.operator.notify("The encoder has come back.".into()),
                _ => self.holder = None,
            }
        }
        if self.holder.is_none() {
            let (session, stream) = mpsc::sync_channel(QUEUE);
            let route = format!("over UDP from {from}");
            if !self.sessions.admit(Session::new(stream.into_iter().map(Ok), route)) {
                reads.into_iter().for_each(|read| self.waiting.push((from, read)));
                return false;
            }
            let (times, undecided) = Default::default();
            self.holder = Some(Holder { address: from, session, heard: now, times, undecided });
        }
        self.holder.take_if(|holder| !reads.into_iter().all(|read| holder.pass(now, read)));
        true
    }
}

impl Holder {
    /// Whether these `reads` go on from where it fell silent, if their timestamps say.
    fn goes_on(&self, now: Instant, reads: &[TimestampedBytes]) -> Option<bool> {
        // A packet may lie across two datagrams.
        let latest = reads[reads.len().saturating_sub(2)..].iter();
        let bytes = Vec::from_iter(latest.flat_map(|(_, bytes)| bytes).copied());
        let step = |it: ts::FrameStart| Some(time_between(*self.times.get(&it.pid)?, it.time));
        let step = ts::frame_starts(&bytes).find_map(step)?;
        Some(step > TimeDelta::ZERO && step < now - self.heard - LEAST_BACKLOG)
    }

    /// Returns `false` if its session has been dropped.
    fn pass(&mut self, now: Instant, read: TimestampedBytes) -> bool {
        self.heard = now;
        self.times.extend(ts::frame_starts(&read.1).map(|it| (it.pid, it.time)));
        self.session.send(read).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::ts::samples::{clock_reading, timed_frame};

    use super::*;

    /// How many datagrams each session gets, if a sender's timestamps move by `step_ms` over 14 s of silence.
    fn sessions_around_a_silence(step_ms: i64) -> Vec<usize> {
        let (sender, admitted) = mpsc::sync_channel(2);
        let sessions = SessionQueue {
            sender,
            is_away: Default::default(),
            operator: Default::default(),
            rendition: 0,
            limits: Default::default(),
            tap: None,
        };
        let mut input = UdpInput::new(&sessions);
        let frame = |ms: i64| timed_frame(90 * ms as u64, 90 * ms as u64);
        for (second, bytes) in
            [(0, frame(9_000)), (14, clock_reading(0)), (14, frame(9_000 + step_ms))]
        {
            let now = Instant::ZERO + TimeDelta::secs(second);
            input.note_silence(now);
            assert!(input.take(now, ([127, 0, 0, 1], 5_000).into(), (now, bytes)));
        }
        drop(input);
        admitted
            .try_iter()
            .map(|it| it.stream.flatten().filter(|(_, bytes)| !bytes.is_empty()).count())
            .collect()
    }

    #[test]
    fn a_sender_that_goes_on_from_where_it_paused_is_the_same_source() {
        assert_eq!(sessions_around_a_silence(40), [3]);
    }

    #[test]
    fn one_that_has_restarted_or_lost_what_it_sent_meanwhile_begins_another_session() {
        assert_eq!([-8_000, 14_000].map(sessions_around_a_silence), [[1, 2], [1, 2]]);
    }

    #[test]
    fn a_sender_that_takes_over_loses_nothing_that_it_sent_after_the_last_ones_end() {
        let (sender, admitted) = mpsc::sync_channel(2);
        let sessions = SessionQueue {
            sender,
            is_away: Default::default(),
            operator: Default::default(),
            rendition: 0,
            limits: Default::default(),
            tap: None,
        };
        let mut input = UdpInput::new(&sessions);
        for (tenth, port) in [(0, 1), (1, 2), (2, 1), (3, 2), (4, 3), (5, 2), (8, 2)] {
            let now = Instant::ZERO + TimeDelta::millis(100 * i64::from(tenth));
            assert!(input.take(now, ([127, 0, 0, 1], port).into(), (now, vec![tenth])));
        }
        drop(input);
        let tenths =
            admitted.try_iter().map(|it| Vec::from_iter(it.stream.flat_map(|it| it.unwrap().1)));
        assert_eq!(Vec::from_iter(tenths), [vec![0, 2], vec![3, 5, 8]]);
    }
}
