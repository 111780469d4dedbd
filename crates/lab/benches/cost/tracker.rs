//! How fast a tracker takes a million viewers in, and how much memory they cost it.
//!
//! A join is three exchanges: for a cookie, for parents, and the first announcement. Each viewer has a
//! loopback address of its own, and announces again when told to, so the last joins are timed on
//! top of a whole swarm's routine traffic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use swarmcast_node::clock;
use swarmcast_proto::wire::{
    AdmissionDecision, Announcement, Nat, Reach, RequestHeader, TrackerMessage,
};
use swarmcast_proto::{Instant, PeerKey, TimeDelta};

use crate::Fallible;
use crate::server::Server;

const VIEWERS: u32 = 1_000_000;
const TIMED_JOINS: u32 = 200_000;
/// Joins under way at once. Few enough for a socket's buffer, and enough to keep the tracker busy.
const WINDOW: u32 = 128;
/// Datagrams read at once.
const BATCH: usize = 32;
const PATIENCE: TimeDelta = TimeDelta::secs(300);
const RETRY: TimeDelta = TimeDelta::secs(1);
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
/// What the link layer puts before a tracker message.
const UNCONNECTED: u8 = 4;

pub fn datagram(payload: &TrackerMessage) -> Vec<u8> {
    [&[UNCONNECTED][..], &payload.write()].concat()
}

pub fn measure() -> Fallible {
    let folder = tempfile::tempdir()?;
    let [_origin, tracker] = Server::origin_and_tracker(folder.path(), &[])?;
    std::thread::sleep(Duration::from_millis(500));
    let mut crowd = Crowd::new(tracker.address)?;
    crowd.grow_to(VIEWERS - TIMED_JOINS)?;
    crowd.renewals = 0;
    let (began, cpu_before) = (clock::now(), tracker.cpu_s()?);
    crowd.grow_to(VIEWERS)?;
    let (wall_s, cpu_s) = ((clock::now() - began).as_secs_f64(), tracker.cpu_s()? - cpu_before);
    let now = clock::now();
    let tracked = crowd.viewers.iter().filter(|viewer| now < viewer.due + RETRY).count();
    println!(
        "tracker: {:.0} joins and {:.0} announcements a second on {:.2} cores, naming {:.1} parents \
         each; {tracked} viewers in {:.0} MB (target: 20000 on 1, a million in 500)",
        f64::from(TIMED_JOINS) / wall_s,
        f64::from(crowd.renewals) / wall_s,
        cpu_s / wall_s,
        crowd.named as f64 / f64::from(VIEWERS),
        tracker.peak_mb()?,
    );
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asking,
    Admitted,
    Joined,
}

struct Viewer {
    stage: Stage,
    cookie: u64,
    /// When the tracker expects its next announcement.
    due: Instant,
    /// When it next writes, unless it hears something first.
    alarm: Instant,
}

struct Crowd {
    socket: UdpSocket,
    state: UdpSocketState,
    tracker: SocketAddr,
    viewers: Vec<Viewer>,
    alarms: BinaryHeap<Reverse<(Instant, u32)>>,
    joined: u32,
    named: usize,
    /// Announcements answered, not counting each viewer's first.
    renewals: u32,
}

impl Crowd {
    /// One socket speaks from every loopback address.
    fn new(tracker: SocketAddr) -> Fallible<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), 4 << 20)?;
        let (viewers, alarms, joined, named, renewals) = Default::default();
        Ok(Self { socket, state, tracker, viewers, alarms, joined, named, renewals })
    }

    fn grow_to(&mut self, size: u32) -> Fallible {
        let (give_up, mut slots) = (clock::now() + PATIENCE, [[0; 1500]; BATCH]);
        while self.joined < size {
            let now = clock::now();
            if now > give_up {
                return Err(format!("only {} viewers could join", self.joined).into());
            }
            for index in self.viewers.len() as u32..size.min(self.joined + WINDOW) {
                self.viewers.push(Viewer { stage: Stage::Asking, cookie: 0, due: now, alarm: now });
                self.write(now, index);
            }
            // As many as a reading can prompt, or quick joins would crowd out the announcements.
            for _ in 0..BATCH {
                let Some(index) = self.pop_due(now) else { break };
                self.write(now, index);
            }
            let mut buffers = slots.each_mut().map(|slot| IoSliceMut::new(slot));
            let mut metas = [RecvMeta::default(); BATCH];
            let filled = self.state.recv((&self.socket).into(), &mut buffers, &mut metas);
            for (buffer, meta) in buffers.iter().zip(metas).take(filled.unwrap_or(0)) {
                self.read(now, &buffer[..meta.len]);
            }
        }
        Ok(())
    }

    /// A viewer whose alarm has gone off.
    fn pop_due(&mut self, now: Instant) -> Option<u32> {
        loop {
            let &Reverse((alarm, index)) = self.alarms.peek().filter(|it| it.0.0 <= now)?;
            self.alarms.pop();
            if self.viewers[index as usize].alarm == alarm {
                return Some(index);
            }
        }
    }

    fn write(&mut self, now: Instant, index: u32) {
        let viewer = &self.viewers[index as usize];
        let header = RequestHeader {
            cookie: viewer.cookie,
            token: index.into(),
            reach: Reach::ipv4(if index.is_multiple_of(4) { Nat::Open } else { Nat::Cone }),
            distance: (index % 70) as u8,
            upload_lanes: Some(60 + (index % 100) as u16),
            // The first few were let in by the origin.
            admitted: viewer.stage != Stage::Asking || index < WINDOW,
            ..RequestHeader::default()
        };
        let payload = match viewer.stage {
            Stage::Asking => TrackerMessage::PeerRequest(header, 14),
            _ => TrackerMessage::Announce(
                header,
                Announcement { key: PeerKey([7; 32]), room: 60, defaulter: None, headcount: None },
            ),
        };
        let transmit = Transmit {
            destination: self.tracker,
            ecn: None,
            contents: &datagram(&payload),
            segment_size: None,
            src_ip: Some(Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + index).into()),
        };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
        self.set_alarm(index, now + RETRY);
    }

    fn set_alarm(&mut self, index: u32, alarm: Instant) {
        self.viewers[index as usize].alarm = alarm;
        self.alarms.push(Reverse((alarm, index)));
    }

    fn read(&mut self, now: Instant, datagram: &[u8]) -> Option<()> {
        match TrackerMessage::parse(datagram.strip_prefix(&[UNCONNECTED])?)? {
            TrackerMessage::Cookie { token, cookie, .. } => {
                self.viewers.get_mut(token as usize)?.cookie = cookie;
                self.write(now, token as u32);
            }
            TrackerMessage::PeerResponse(answer) => {
                let viewer = self.viewers.get_mut(answer.token as usize)?;
                if answer.decision == AdmissionDecision::AnnounceAck {
                    self.joined += u32::from(viewer.stage != Stage::Joined);
                    self.renewals += u32::from(viewer.stage == Stage::Joined);
                    (viewer.stage, viewer.due) = (Stage::Joined, now + answer.retry_after);
                    self.set_alarm(answer.token as u32, now + answer.retry_after);
                } else if (answer.decision, viewer.stage)
                    == (AdmissionDecision::Admitted, Stage::Asking)
                {
                    viewer.stage = Stage::Admitted;
                    self.named += answer.parents.len();
                    self.write(now, answer.token as u32);
                }
            }
            _ => {}
        }
        Some(())
    }
}
