//! How much of a 1 Gbit/s cap the origin fills, and on how many cores.
//!
//! Its children book and pull as viewers do, over real links, but decode nothing. What it sends is
//! counted as they read it, so a machine too busy to read in time can overstate the peak.
//!
//! `ORIGIN_GBIT`, `STREAM_KBPS`, `ORIGIN_CHILDREN` and `CHILD_THREADS` change its size.
//!
//! An origin sends only what its audience needs. So they tell its tracker that they can upload nothing.

use std::io::Write;
use std::iter::{repeat, repeat_with};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use swarmcast_lab::source::{PACKET_LEN, Source};
use swarmcast_node::{Driver, Udp, clock, fresh_seed};
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::wire::{
    Announcement, Downstream, PeerResponse, Pull, ReceiverReport, RequestHeader, Status,
    TrackerMessage, Upstream, Wants,
};
use swarmcast_proto::{
    CONNECTION_OVERHEAD, ConnectionId, Instant, Lanes, Net, PeerAddress, Role, StreamKey,
    StreamUrl, TimeDelta, UDP_OVERHEAD,
};

use crate::server::Server;
use crate::{Fallible, setting};

const STREAM: &str = r#"
duration_s = 120
stream = { bitrate_kbps = 2000 }
origin = { cap_kbps = 1_000_000, region = "here" }
network = { loss = 0, regions = ["here"], rtt_ms = [[0]] }
"#;
const WARM_UP: TimeDelta = TimeDelta::secs(3);
const SETTLED: TimeDelta = TimeDelta::secs(10);
const END: TimeDelta = TimeDelta::secs(22);
/// About as many as such an origin has slots for.
const CHILDREN: u32 = 1_440;
const REPORT_EVERY: TimeDelta = TimeDelta::millis(100);
const ANNOUNCE_EVERY: TimeDelta = TimeDelta::secs(1);
const BIN: TimeDelta = TimeDelta::millis(10);

/// An origin that has been on air for [`WARM_UP`], with its data in `folder`.
pub fn broadcast(folder: &Path) -> Fallible<(Server, StreamKey)> {
    let data = folder.join("data");
    let arguments = ["origin", "--input", "-", "--data", data.to_str().ok_or("an odd path")?];
    let mut origin = Server::with_cap(&arguments, setting("ORIGIN_GBIT", 1), &folder.join("log"))?;
    let (mut input, began) = (origin.process.stdin.take().expect("it is piped"), clock::now());
    let source =
        Source::new(&STREAM.replace("2000", &setting("STREAM_KBPS", 2_000).to_string()).parse()?);
    thread::spawn(move || {
        (0..source.frames()).try_for_each(|frame| {
            thread::sleep(clock::until(began + (Source::time_of(frame) - Instant::ZERO)));
            let tables = if source.is_keyframe(frame) { tables() } else { Vec::new() };
            input.write_all(&[tables, source.frame(frame)].concat())
        })
    });
    thread::sleep(clock::until(began + WARM_UP));
    let stream = fs::read_to_string(data.join("link"))?.parse::<StreamUrl>()?.stream;
    Ok((origin, stream))
}

pub fn measure() -> Fallible {
    let folder = tempfile::tempdir()?;
    let ((origin, stream), began) = (broadcast(folder.path())?, clock::now() - WARM_UP);
    let key = ask_for_parents(origin.address)?.origin.ok_or("the origin has no slot")?;
    let contact = PeerAddress { address: origin.address, key };

    allow_many_sockets()?;
    let bins: Vec<_> = (0..bin_of(END)).map(|_| AtomicU64::new(0)).collect();
    let meter = Meter { began, bins: &bins };
    let cores = thread::scope(|scope| -> Fallible<f64> {
        let flock = || scope.spawn(move || run_children(stream, contact, meter));
        let flocks: Vec<_> = repeat_with(flock).take(threads()).collect();
        thread::sleep(clock::until(began + SETTLED));
        let before = origin.cpu_s()?;
        flocks.into_iter().try_for_each(|flock| flock.join().expect("children do not panic"))?;
        Ok((origin.cpu_s()? - before) / (END - SETTLED).as_secs_f64())
    })?;
    let bins: Vec<_> = bins.into_iter().map(|bin| bin.into_inner() as f64 * 8e-9).collect();
    let seconds = bins.windows(bin_of(TimeDelta::secs(1))).map(|second| second.iter().sum());
    println!(
        "origin:  {:.1}% of 1 Gbit/s on {cores:.2} cores, {:.1}% in its busiest second \
         (target: 90% on 2, never over 100%)",
        100.0 * bins[bin_of(SETTLED)..].iter().sum::<f64>() / (END - SETTLED).as_secs_f64(),
        100.0 * seconds.fold(0.0, f64::max),
    );
    Ok(())
}

/// The program tables that a muxer puts before a keyframe, for one H.264 track. They have no checksums.
fn tables() -> Vec<u8> {
    let association = [0x47, 0x40, 0, 0x10, 0, 0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0];
    let map = [0x47, 0x50, 0, 0x10, 0, 2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0];
    let track = [0x1b, 0xe1, 0, 0xf0, 0];
    let packets = [association.to_vec(), [&map[..], &track].concat()];
    let padded = |packet: Vec<u8>| packet.into_iter().chain(repeat(0xff)).take(PACKET_LEN);
    packets.into_iter().flat_map(padded).collect()
}

pub fn allow_many_sockets() -> Fallible {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

pub fn ask_for_parents(origin: SocketAddr) -> Fallible<PeerResponse> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.set_read_timeout(Some(Duration::from_secs(5)))?;
    let (mut header, mut reply) =
        (RequestHeader { upload_lanes: Some(100), ..RequestHeader::default() }, [0; 1500]);
    for _ in 0..2 {
        socket
            .send_to(&crate::tracker::datagram(&TrackerMessage::PeerRequest(header, 12)), origin)?;
        let len = socket.recv(&mut reply)?;
        match TrackerMessage::parse(&reply[1..len]) {
            Some(TrackerMessage::Cookie { cookie, .. }) => header.cookie = cookie,
            Some(TrackerMessage::PeerResponse(answer)) => return Ok(answer),
            _ => {}
        }
    }
    Err("the origin did not answer".into())
}

fn run_children(stream: StreamKey, origin: PeerAddress, meter: Meter) -> Fallible {
    let mut children = Vec::new();
    let each = i64::from(setting("ORIGIN_CHILDREN", CHILDREN)) / threads() as i64;
    for nth in 0..each {
        let next_report = clock::now() + TimeDelta::secs(2) / each * nth;
        let child = Child {
            origin,
            meter,
            conn: None,
            status: None,
            ticket: 0,
            next_report,
            cookie: 0,
            next_announce: next_report,
        };
        let config = NodeConfig { stream, seed: fresh_seed()?, cap: None, max_connections: 1 };
        children.push(Driver::new(child, config, Udp::bind((Ipv4Addr::LOCALHOST, 0).into())?));
    }
    while clock::now() < meter.began + END {
        let next_round = clock::now() + BIN;
        children.iter_mut().try_for_each(|child| child.poll(|_, _| {}))?;
        thread::sleep(clock::until(next_round));
    }
    Ok(())
}

fn threads() -> usize {
    setting("CHILD_THREADS", 6) as usize
}

fn bin_of(elapsed: TimeDelta) -> usize {
    (elapsed.as_micros() / BIN.as_micros()) as usize
}

/// IP bytes that all the children received, in each [`BIN`].
#[derive(Clone, Copy)]
struct Meter<'a> {
    began: Instant,
    bins: &'a [AtomicU64],
}

struct Child<'a> {
    origin: PeerAddress,
    meter: Meter<'a>,
    conn: Option<ConnectionId>,
    /// The origin's latest, once the link is up.
    status: Option<Status>,
    ticket: u8,
    next_report: Instant,
    cookie: u64,
    next_announce: Instant,
}

impl Role for Child<'_> {
    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }

    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}

    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {
        self.status = Some(Status::default());
    }

    fn on_closed(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {
        (self.conn, self.status) = (None, None);
    }

    fn on_message(&mut self, now: Instant, _: ConnectionId, message: &[u8], _: &mut impl Net) {
        if let Some(bin) = self.meter.bins.get(bin_of(now - self.meter.began)) {
            bin.fetch_add((message.len() + CONNECTION_OVERHEAD + UDP_OVERHEAD) as u64, Relaxed);
        }
        self.status = Downstream::parse(message).map(|down| down.status);
    }

    fn on_unconnected(&mut self, _: Instant, _: SocketAddr, payload: &[u8], _: &mut impl Net) {
        if let Some(TrackerMessage::Cookie { cookie, .. }) = TrackerMessage::parse(payload) {
            self.cookie = cookie;
        }
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        if now < self.next_report {
            return;
        }
        self.next_report = now + REPORT_EVERY;
        if now >= self.next_announce {
            self.next_announce = now + ANNOUNCE_EVERY;
            let header = RequestHeader {
                cookie: self.cookie,
                admitted: true,
                upload_lanes: Some(0),
                ..RequestHeader::default()
            };
            let no_room =
                Announcement { key: net.key(), room: 0, defaulter: None, headcount: None };
            net.send_unconnected(
                self.origin.address,
                &TrackerMessage::Announce(header, no_room).write(),
            );
        }
        self.conn = self.conn.or_else(|| net.connect(self.origin));
        let Some((conn, Status { epoch, have, .. })) = self.conn.zip(self.status) else { return };
        self.ticket = self.ticket % u8::MAX + 1;
        let report = ReceiverReport {
            epoch,
            lanes: Lanes::ALL,
            wants: Wants { from: have.newest, except: 0 },
            upload_lanes: 100,
            pulls: vec![Pull {
                seq: have.newest,
                count: if self.ticket.is_multiple_of(4) { 8 } else { 2 },
                manifest: false,
                backlog: false,
                request_id: self.ticket,
            }],
            ..ReceiverReport::default()
        };
        net.send(conn, &Upstream::Report(report).write());
    }

    fn next_timer(&self) -> Instant {
        self.next_report
    }
}
