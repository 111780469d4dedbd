//! Tests of the engine alone, on a chatty role that has nothing to do with the protocol.

use std::net::SocketAddr;

use parking_lot::Mutex;
use swarmcast_proto::connection::NodeConfig;
use swarmcast_proto::{ConnectionId, Instant, Net, Role, TimeDelta};

use super::engine::{self, Settings};
use super::program::{Launch, NodeFactory, Program};
use super::shipped::event_log::EventLog;
use super::shipped::{Clock, Clocked};
use crate::metrics::Ledger;
use crate::network::{HostId, World};
use crate::stand_in::StandInCipher;

/// Who heard from whom, and how long after its own start.
type Heard = (HostId, TimeDelta, SocketAddr);

/// Viewers write to the origin every 10 ms. It passes each sender's address on to the next, and
/// that one writes to it, so the order in which anyone hears things changes all that follows.
struct Chatter<'a> {
    id: HostId,
    origin: SocketAddr,
    started: Instant,
    next: Instant,
    last_sender: String,
    heard: &'a Mutex<Vec<Heard>>,
}

impl Role for Chatter<'_> {
    fn on_unconnected(&mut self, now: Instant, from: SocketAddr, text: &[u8], net: &mut impl Net) {
        self.heard.lock().push((self.id, now - self.started, from));
        if self.id == HostId::ORIGIN {
            net.send_unconnected(
                from,
                std::mem::replace(&mut self.last_sender, from.to_string()).as_bytes(),
            );
        } else if let Ok(peer) = String::from_utf8_lossy(text).parse() {
            net.send_unconnected(peer, &[b'x'; 221]);
        }
    }

    fn on_timer(&mut self, now: Instant, net: &mut impl Net) {
        if self.next <= now {
            net.send_unconnected(self.origin, &[b'x'; 71]);
            self.next = now + TimeDelta::millis(10);
        }
    }

    fn next_timer(&self) -> Instant {
        if self.id == HostId::ORIGIN { Instant::NEVER } else { self.next }
    }

    fn should_accept(&self, _: SocketAddr) -> bool {
        false
    }
    fn on_accepted(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}
    fn on_connected(&mut self, _: Instant, _: ConnectionId, _: SocketAddr, _: &mut impl Net) {}
    fn on_closed(&mut self, _: Instant, _: ConnectionId, _: &mut impl Net) {}
    fn on_message(&mut self, _: Instant, _: ConnectionId, _: &[u8], _: &mut impl Net) {}
}

struct Chatters<'w>(&'w World, Mutex<Vec<Heard>>);

impl NodeFactory for Chatters<'_> {
    fn launch(&self, Launch { now, host: id, rng, .. }: Launch<'_>) -> Box<dyn Program + '_> {
        let Self(world, heard) = self;
        let (clock, origin) =
            (Clock::new(TimeDelta::ZERO, rng), world.server_address(HostId::ORIGIN));
        let started = clock.read(now);
        let role = Chatter { id, origin, started, next: started, last_sender: "-".into(), heard };
        let stream = world.origin_key().stream();
        let config = NodeConfig { stream, seed: rng.bytes(), cap: None, max_connections: 0 };
        Box::new(Clocked::<_, StandInCipher>::new(
            role,
            config,
            clock,
            EventLog::new(None, Default::default()),
            now,
        ))
    }

    fn update(&self, _: &mut Ledger) {}

    fn last_fed_by_origin(&self, _: HostId) -> Option<Instant> {
        None
    }
}

/// All that was heard in three seconds, host by host, each in the order in which it heard it.
fn chatter(network: &str, viewers: &str, faults: &str, threads: usize) -> Vec<Heard> {
    let text = format!(
        "seed = 1\nduration_s = 3\nstream = {{ bitrate_kbps = 2000, max_delay_s = 2 }}\n\
         origin = {{ cap_kbps = 9000, region = 'a' }}\n\
         network = {{ regions = ['a'], rtt_ms = [[30]], {network} }}\nfaults = [{faults}]\n\
         viewers = [{{ name = 'all', join_s = [0, 0], upload_kbps = [800, 800], {viewers} }}]"
    );
    let world = World::new(&text.parse().unwrap());
    let factory = Chatters(&world, Mutex::default());
    let settings = Settings { threads, trace_every: None };
    engine::run(&world, &factory, Ledger::new(&world.scenario, 8), settings, |_| {});
    let mut heard = factory.1.into_inner();
    heard.sort_by_key(|(host, ..)| *host);
    heard
}

fn times_heard_by(host: HostId, heard: &[Heard]) -> Vec<TimeDelta> {
    heard.iter().filter(|heard| heard.0 == host).map(|heard| heard.1).collect()
}

fn count_between(times: &[TimeDelta], from_ms: i64, until_ms: i64) -> usize {
    times
        .iter()
        .filter(|at| (TimeDelta::millis(from_ms)..TimeDelta::millis(until_ms)).contains(at))
        .count()
}

const VIEWER: HostId = HostId(1);
const LONE_VIEWER: &str = "count = 1, access_ms = [5, 5], download_kbps = [240, 240]";

#[test]
fn a_round_trip_takes_both_queues_and_the_path_to_the_microsecond() {
    let heard = chatter("loss = 0", LONE_VIEWER, "", 1);
    // 100 bytes up at 800 kbit/s, 20 ms each way, and 30 bytes down at 240 kbit/s.
    assert_eq!(times_heard_by(HostId::ORIGIN, &heard)[0], TimeDelta::millis(1 + 20));
    let downloaded = times_heard_by(VIEWER, &heard)[0] - TimeDelta::millis(1 + 20 + 20);
    assert!((999..=1000).contains(&downloaded.as_micros()), "{downloaded:?}");
}

#[test]
fn a_paused_host_is_silent_and_then_hears_what_came_meanwhile_but_a_cut_one_never_does() {
    for (kind, heard_on_return) in [("pause", true), ("cut", false)] {
        let fault =
            format!("{{ kind = '{kind}', during_s = [1, 1], share = 1, back_after_s = [1, 1] }}");
        let heard = chatter("loss = 0", "count = 1", &fault, 1);
        let (origin, viewer) =
            (times_heard_by(HostId::ORIGIN, &heard), times_heard_by(VIEWER, &heard));
        assert_eq!(count_between(&origin, 1050, 2000) + count_between(&viewer, 1000, 2000), 0);
        assert_eq!(count_between(&viewer, 2000, 2001) >= 3, heard_on_return, "{kind}");
        assert!(count_between(&origin, 2100, 3000) > 80);
    }
}

#[test]
fn threads_change_nothing_that_any_host_hears_and_time_never_runs_backwards() {
    let faults = "{ kind = 'pause', during_s = [0, 3], rate_per_min = 10, back_after_s = [0, 1] },\
         { kind = 'cut', during_s = [1, 2], share = 0.2, pick = 'top_uploaders' }";
    // Without jitter many packets are due in the same microsecond, and slow downlinks carry
    // others over from one window to the next.
    for network in ["loss = 0.05", "loss = 0.05, jitter_ms = 20"] {
        let viewers = "count = 150, access_ms = [2, 2], download_kbps = [200, 2000]";
        let alone = chatter(network, viewers, faults, 1);
        assert!(alone.len() > 50_000 && alone.is_sorted_by_key(|heard| (heard.0, heard.1)));
        for threads in [2, 7] {
            assert!(chatter(network, viewers, faults, threads) == alone, "{threads} threads");
        }
    }
}
