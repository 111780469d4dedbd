//! MPEG-TS in plain datagrams. They have no key, so only the address can tell an encoder from a
//! stranger. The first sender that is allowed holds the input until it falls silent.
//!
//! One that goes on from where it paused is still the same source, so its backlog is dated as such.
//! An empty read marks its silence.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use socket2::SockRef;
use swarmcast_media::{MediaTime, ts};
use swarmcast_proto::{Instant, TimeDelta};

use super::dating::time_between;
use super::sessions::GONE_NOTICE;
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

pub fn listen(
    address: SocketAddr,
    senders: Vec<IpAddr>,
    end_after: Option<Duration>,
    sessions: SessionQueue,
) -> Result<SocketAddr, IngestError> {
    let timestamper = IngestTimestamper::since(clock::now());
    let (bound, socket) = bind(address).map_err(|error| IngestError::Listen(address, error))?;
    thread::spawn(move || {
        if let Err(error) = receive(&socket, &senders, end_after, timestamper, &sessions) {
            sessions.operator.notify(format!("The UDP input has failed: {error}"));
        }
    });
    Ok(bound)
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

fn receive(
    socket: &UdpSocket,
    senders: &[IpAddr],
    end_after: Option<Duration>,
    mut timestamper: IngestTimestamper,
    sessions: &SessionQueue,
) -> io::Result<()> {
    use ErrorKind::{Interrupted, TimedOut, WouldBlock};
    let (mut datagram, mut input) = (vec![0; 1 << 16], UdpInput::new(sessions));
    let is_open = senders.is_empty() && !socket.local_addr()?.ip().is_loopback();
    let patience = end_after.map(|it| SILENCE + TimeDelta::micros(it.as_micros() as i64));
    loop {
        let found = timestamper.look(socket)?;
        let silence = input.note_silence(clock::now());
        if !found && patience.is_some_and(|it| silence > it) {
            return Ok(());
        } else if !found {
            continue;
        }
        let (len, from) = match socket.recv_from(&mut datagram) {
            Err(error) if matches!(error.kind(), WouldBlock | TimedOut | Interrupted) => continue,
            arrival => arrival?,
        };
        if !senders.is_empty() && !senders.contains(&from.ip().to_canonical()) {
            sessions.operator.refuse("UDP", from, "it is not in --input-from");
            continue;
        }
        if is_open {
            sessions.operator.warn("open_input", OPEN_WARNING.into());
        }
        if !input.take(clock::now(), from, (timestamper.earliest(), datagram[..len].to_vec())) {
            return Ok(());
        }
    }
}

/// Divides datagrams into sessions.
struct UdpInput<'a> {
    sessions: &'a SessionQueue,
    holder: Option<Holder>,
    /// What others have sent since the holder was last heard. One of them may be its successor.
    waiting: VecDeque<(SocketAddr, TimestampedBytes)>,
    waiting_bytes: usize,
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
        Self { sessions, holder: None, waiting: VecDeque::new(), waiting_bytes: 0 }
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

    /// Returns `false` if the input has ended.
    fn take(&mut self, now: Instant, from: SocketAddr, read: TimestampedBytes) -> bool {
        self.holder.take_if(|it| it.address != from && now - it.heard > TAKEOVER_SILENCE);
        if self.holder.as_ref().is_some_and(|it| it.address != from) {
            self.keep_waiting(from, read);
            return true;
        }
        let waited = self
            .waiting
            .drain(..)
            .filter(|(sender, (came, _))| *sender == from && now - *came < SILENCE);
        let mut reads = Vec::from_iter(waited.map(|(_, read)| read).chain([read]));
        self.waiting_bytes = 0;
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
            if !self.sessions.admit(
                stream.into_iter().map(Ok),
                format!("over UDP from {from}"),
                None,
                None,
                None,
            ) {
                return false;
            }
            let (times, undecided) = Default::default();
            self.holder = Some(Holder { address: from, session, heard: now, times, undecided });
        }
        self.holder.take_if(|holder| !reads.into_iter().all(|read| holder.pass(now, read)));
        true
    }

    fn keep_waiting(&mut self, from: SocketAddr, read: TimestampedBytes) {
        self.waiting_bytes += read.1.len();
        self.waiting.push_back((from, read));
        while (self.waiting.len() > MAX_WAITING || self.waiting_bytes > MAX_WAITING_BYTES)
            && let Some((_, (_, oldest))) = self.waiting.pop_front()
        {
            self.waiting_bytes -= oldest.len();
        }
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
