use super::*;
use crate::network::{Rng, RngStream};

const ONE_WAY: TimeDelta = TimeDelta::millis(50);
const CLIENT: usize = 0;
const SERVER: usize = 1;

/// A client and a server, with a downlink of 10 Mbit/s between them.
struct Pair {
    ends: [Https; 2],
    /// The packets on their way to each, and when they arrive.
    paths: [VecDeque<(Instant, Vec<u8>)>; 2],
    sent_bytes: [usize; 2],
    longest_queue: TimeDelta,
    loss: f64,
    rng: Rng,
    now: Instant,
}

fn address(end: usize) -> SocketAddr {
    ([192, 0, 2, end as u8], 443).into()
}

impl Pair {
    fn new(loss: f64) -> Self {
        let (ends, paths, sent_bytes, longest_queue) = Default::default();
        let rng = Rng::new(1, RngStream::Path, 0);
        Self { ends, paths, sent_bytes, longest_queue, loss, rng, now: Instant::ZERO }
    }

    fn next_event(&mut self, at: usize) -> Event {
        loop {
            if let Some(event) = self.ends[at].poll() {
                return event;
            }
            for end in [CLIENT, SERVER] {
                let (now, path) = (self.now, &mut self.paths[1 - end]);
                self.ends[end].flush(now, |_, packet, extra| {
                    let len = UDP_OVERHEAD + packet.len() + extra;
                    let free = path.back().map_or(now + ONE_WAY, |it| it.0.max(now + ONE_WAY));
                    self.sent_bytes[end] += len;
                    self.longest_queue = self.longest_queue.max(free - now - ONE_WAY);
                    if !self.rng.chance(self.loss) {
                        path.push_back((
                            free + TimeDelta::micros(len as i64 * 8 / 10),
                            packet.into(),
                        ));
                    }
                    true
                });
            }
            self.now += TimeDelta::micros(250);
            for end in [CLIENT, SERVER] {
                let arrived = self.paths[end].partition_point(|it| it.0 <= self.now);
                for (_, packet) in self.paths[end].drain(..arrived) {
                    self.ends[end].receive(self.now, address(1 - end), &packet, end == SERVER);
                }
            }
        }
    }

    /// Opens a connection with a request, and returns the server's end of it.
    fn request(&mut self) -> Socket {
        let socket = self.ends[CLIENT].connect(self.now, address(SERVER));
        self.ends[CLIENT].send(self.now, socket, b"GET", REQUEST_HEADER_BYTES);
        match self.next_event(SERVER) {
            Event::Message(socket, message) if message == b"GET" => socket,
            other => panic!("{other:?}"),
        }
    }

    /// Downloads `count` numbered messages of 50 kB, and returns the rate in Mbit/s.
    fn download(&mut self, count: u8) -> f64 {
        let (socket, began) = (self.request(), self.now);
        (0..count).for_each(|nth| self.ends[SERVER].send(began, socket, &[nth; 2_000], 48_000));
        for nth in 0..count {
            assert!(matches!(self.next_event(CLIENT), Event::Message(_, it) if it == [nth; 2_000]));
        }
        f64::from(count) * 0.4 / (self.now - began).as_secs_f64()
    }
}

#[test]
fn a_request_follows_two_round_trips_and_five_kilobytes() {
    let mut pair = Pair::new(0.0);
    pair.request();
    assert!((ONE_WAY * 5..ONE_WAY * 6).contains(&(pair.now - Instant::ZERO)), "{:?}", pair.now);
    assert!(
        (5_700..6_300).contains(&pair.sent_bytes.iter().sum::<usize>()),
        "{:?}",
        pair.sent_bytes
    );
}

#[test]
fn a_download_fills_the_link_without_a_long_queue_and_is_acknowledged() {
    let mut pair = Pair::new(0.0);
    let rate = pair.download(100);
    assert!(rate > 6.0 && pair.longest_queue < ONE_WAY * 2, "{rate} {:?}", pair.longest_queue);
    let acks = pair.sent_bytes[CLIENT] as f64 / pair.sent_bytes[SERVER] as f64;
    assert!((0.015..0.025).contains(&acks), "{acks}");
}

#[test]
fn losses_are_resent_in_order_and_do_not_throttle_the_sender_as_they_would_reno() {
    let mut pair = Pair::new(0.05);
    let rate = pair.download(100);
    assert!(rate > 2.0, "{rate}");
    assert!((5_400_000..5_800_000).contains(&pair.sent_bytes[SERVER]), "{:?}", pair.sent_bytes);
}

#[test]
fn a_client_learns_that_its_server_has_restarted_or_gone() {
    for loss in [0.0, 1.0] {
        let mut pair = Pair::new(0.0);
        let socket = Socket { peer: address(SERVER), ..pair.request() };
        (pair.ends[SERVER], pair.loss) = (Https::default(), loss);
        pair.ends[CLIENT].send(pair.now, socket, b"again", 0);
        assert_eq!(pair.next_event(CLIENT), Event::Closed(socket));
    }
}
