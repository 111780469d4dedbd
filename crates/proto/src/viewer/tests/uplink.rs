//! A viewer's whole sending half, on a drop-tail uplink whose rate it is not told.

use std::collections::BTreeMap;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use swarmcast_codec::MAX_BLOCKS;

use crate::congestion::vote::Voter;
use crate::fixtures::*;
use crate::sender::Sender;
use crate::stream::cache::GenerationCache;
use crate::stream::generation::MAX_GENERATION_LEN;
use crate::tuning::{KEEPALIVE, TICK};
use crate::viewer::host::uplink::Uplink;
use crate::viewer::parents::{ParentId, Parents, PathReport};
use crate::viewer::upload::Upload;
use crate::wire::{Downstream, DownstreamBody, Feedback, ReceiverReport, Upstream};
use crate::*;

/// The viewer under test, as each of its children knows it.
const HOME: ParentId = ParentId::new(0);
const CHILDREN: u16 = 12;
/// The link to the parent that times the probes.
const PARENT: ConnectionId = ConnectionId(CHILDREN);
const ONE_WAY: TimeDelta = TimeDelta::millis(25);
const JITTER_US: i64 = 5_000;
const BUFFER: TimeDelta = TimeDelta::millis(200);
/// What a hiccup adds to each packet's journey.
const HOLD_UP: TimeDelta = TimeDelta::millis(300);

/// A drop-tail queue in front of a wire.
#[derive(Clone, Copy)]
struct Bottleneck {
    rate: Rate,
    buffer: TimeDelta,
    free: Instant,
}

impl Bottleneck {
    fn of(kbps: u64) -> Self {
        Self { rate: Rate::kbps(kbps), buffer: BUFFER, free: at(0) }
    }

    /// When a message has passed, unless it is dropped.
    fn pass(&mut self, now: Instant, message: &[u8]) -> Option<Instant> {
        let bytes = message.len() + CONNECTION_OVERHEAD + UDP_OVERHEAD;
        (self.free - now <= self.buffer).then(|| {
            self.free = self.free.max(now) + self.rate.time_for(bytes as u64);
            self.free
        })
    }
}

/// A viewer with the whole stream to give, and children that would take more than it can send.
struct Home {
    now: Instant,
    upload: Upload,
    /// What the viewer makes of `uplink`.
    known: Uplink,
    cache: GenerationCache,
    net: Notepad,
    uplink: Bottleneck,
    /// The first child's.
    downlink: Bottleneck,
    loss: f64,
    /// The first this many children lie, whatever they see.
    liars: u16,
    /// Unless it is changed, they report heavy loss and a long queue.
    lie: fn(Feedback) -> Feedback,
    /// Only the first this many children's feedback is counted.
    voters: u16,
    /// Packets that set out before this are held up on the path, beyond our own queue.
    hiccup_ends: Instant,
    /// Another flow keeps the uplink's queue at least this long.
    standing_queue: TimeDelta,
    parent: Sender,
    children: Vec<Parents>,
    /// By arrival and a number to break ties: the link, whether it is inbound, and the message.
    flying: BTreeMap<(Instant, u64), (ConnectionId, bool, Vec<u8>)>,
    rng: ChaCha8Rng,
}

impl Home {
    /// It has had two seconds in which to probe.
    fn probed(kbps: u64, loss: f64) -> Self {
        let mut home = Self {
            now: at(0),
            upload: Upload::new(
                Sender::new(&crate::Params::DEFAULT.sender, [1; 32], at(0)),
                BITRATE,
                &Parents::new(&crate::Params::DEFAULT, crate::LinkProfile::UDP),
            ),
            known: Uplink::new(
                &crate::Params::DEFAULT.congestion,
                crate::LinkProfile::UDP,
                None,
                at(0),
            ),
            cache: GenerationCache::new(MAX_DELAY),
            net: Notepad::default(),
            uplink: Bottleneck::of(kbps),
            downlink: Bottleneck::of(1_000_000),
            loss,
            liars: 0,
            lie: |seen| Feedback { received: 63, lost: 255, queuing_delay: 255, ..seen },
            voters: CHILDREN,
            hiccup_ends: Instant::LONG_AGO,
            standing_queue: TimeDelta::ZERO,
            parent: Sender::new(&crate::Params::DEFAULT.sender, [2; 32], at(0)),
            children: Vec::new(),
            flying: BTreeMap::new(),
            rng: rng(),
        };
        home.parent.add(at(0), PARENT, &mut home.net);
        home.run(2);
        home
    }

    /// It has also been busy for ten seconds.
    fn busy(kbps: u64, loss: f64) -> Self {
        Self::with_children(kbps, loss, CHILDREN)
    }

    fn with_children(kbps: u64, loss: f64, children: u16) -> Self {
        let mut home = Self::probed(kbps, loss);
        for conn in (0..children).map(ConnectionId) {
            let mut child = Parents::new(&crate::Params::DEFAULT, crate::LinkProfile::UDP);
            let contact = PeerAddress { address: address(0), key: PeerKey([0; 32]) };
            child.connect(
                home.now,
                contact,
                false,
                crate::LinkProfile::UDP,
                &mut Notepad::default(),
            );
            child.on_connected(home.now, HOME);
            child.get_mut(HOME).unwrap().set_lanes(Lanes::ALL);
            home.children.push(child);
            home.upload.sender.add(home.now, conn, &mut home.net);
        }
        home.run(10);
        home
    }

    /// A server with a cap of 14 Mbit/s, whose line has carried only `kbps` for twenty seconds.
    fn slowed_server(kbps: u64) -> Self {
        let mut home = Self::busy(100_000, 0.05);
        home.known.assume(home.now, Rate::kbps(14_000));
        home.uplink.rate = Rate::kbps(kbps);
        home.run(20);
        home
    }

    fn run(&mut self, secs: i64) {
        for _ in 0..secs * 1_000 {
            self.now += TimeDelta::millis(1);
            self.uplink.free = self.uplink.free.max(self.now + self.standing_queue);
            self.known.note(self.now, &self.net);
            while let Some(entry) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
                match entry.remove_entry() {
                    (_, (conn, true, message)) => self.hear(conn, &message),
                    ((arrived, _), (conn, false, message)) => self.deliver(arrived, conn, &message),
                }
            }
            self.send();
            self.answer();
        }
    }

    fn hear(&mut self, conn: ConnectionId, message: &[u8]) {
        let Self { now, upload, known, net, .. } = self;
        known.on_heard(*now);
        if let Some(up @ Upstream::Report(ReceiverReport { feedback, .. })) =
            Upstream::parse(message)
        {
            upload.sender.on_message(*now, conn, &up, &self.cache, net);
            let lie = (self.lie)(feedback);
            let vote = upload
                .sender
                .check_feedback(conn, if conn.0 < self.liars { lie } else { feedback });
            let vote = vote.filter(|_| conn.0 < self.voters);
            vote.into_iter().for_each(|vote| known.on_feedback(*now, conn, vote));
        } else if let DownstreamBody::ProbeResult(timing) = Downstream::parse(message).unwrap().body
        {
            known.on_measured(*now, conn, timing, net);
        }
    }

    fn deliver(&mut self, now: Instant, conn: ConnectionId, message: &[u8]) {
        if let Some(down) = Downstream::parse(message) {
            self.children[usize::from(conn.0)].on_status(now, HOME, &down.status);
        } else {
            let probe = Upstream::parse(message).unwrap();
            self.parent.on_message(now, conn, &probe, &self.cache, &mut Notepad::default());
        }
    }

    fn send(&mut self) {
        let Self { now, upload, known, net, cache, .. } = self;
        let (now, seq) = (*now, cache.seqs().end);
        // A keyframe brings three generations at once, as it does in real video.
        let turn = if seq % 13 < 3 { seq - seq % 13 } else { seq };
        if now >= at(0) + BITRATE.time_for(MAX_GENERATION_LEN as u64) * i64::from(turn) {
            let generation = full_generation(seq);
            if seq == 0 {
                upload.sender.begin_epoch(now, generation.manifest(), net);
            }
            verify(cache, generation);
            upload.sender.start_push(now, seq, MAX_BLOCKS);
            upload.sender.on_verified(now, seq, cache, net);
        }
        if now.as_micros() % TICK.as_micros() == 0 {
            if known.wants_to_probe(now) {
                known.probe(now, PARENT, net);
            }
            upload.tick(now, self.loss as f32, known, net);
        }
        upload.sender.pump(now, cache, net);
        for (conn, message) in std::mem::take(&mut net.messages) {
            let mut passed = self.uplink.pass(now, &message);
            if conn == ConnectionId(0) {
                passed = passed.and_then(|passed| self.downlink.pass(passed, &message));
            }
            passed.into_iter().for_each(|passed| self.fly(passed, conn, false, &message));
        }
    }

    fn answer(&mut self) {
        let mut net = Notepad::default();
        self.parent.pump(self.now, &self.cache, &mut net);
        for (conn, child) in (0..).zip(&mut self.children) {
            let pause = KEEPALIVE + TimeDelta::millis(3) * i64::from(conn);
            child.report_to(child.select(|it| self.now - it.reported() >= pause));
            while let Some((_, PathReport { lanes, feedback, pulls, .. })) =
                child.poll_report(self.now)
            {
                let report = ReceiverReport {
                    epoch: EPOCH.tag(),
                    lanes,
                    feedback,
                    pulls,
                    ..ReceiverReport::default()
                };
                net.send(ConnectionId(conn), &Upstream::Report(report).write());
            }
        }
        net.messages.into_iter().for_each(|(conn, it)| self.fly(self.now, conn, true, &it));
    }

    fn fly(&mut self, left: Instant, conn: ConnectionId, inbound: bool, message: &[u8]) {
        if !self.rng.random_bool(self.loss) {
            // Those that follow a hiccup do not overtake it.
            let left = left.max(left.min(self.hiccup_ends) + HOLD_UP);
            let arrival = left + ONE_WAY + TimeDelta::micros(self.rng.random_range(0..JITTER_US));
            self.flying.insert((arrival, self.rng.random()), (conn, inbound, message.to_vec()));
        }
    }

    /// Runs on, checking each second that the estimate is close to the uplink's rate.
    #[track_caller]
    fn assert_knows_its_uplink(&mut self, secs: i64) {
        for _ in 0..secs {
            let ratio = self.known.estimate().ratio(self.uplink.rate);
            assert!(
                (0.7..1.2).contains(&ratio),
                "{ratio} of {} kbit/s",
                self.uplink.rate.as_kbps()
            );
            self.run(1);
        }
    }
}

#[test]
fn any_home_uplink_is_found_within_two_seconds_through_loss_and_jitter() {
    for kbps in [500, 1_000, 2_000, 5_000, 10_000, 20_000] {
        let mut home = Home::probed(kbps, 0.05);
        assert!(home.upload.upload_lanes().is_some());
        home.assert_knows_its_uplink(1);
    }
}

#[test]
fn random_loss_is_not_taken_for_congestion() {
    for kbps in [1_000, 5_000, 20_000] {
        Home::busy(kbps, 0.05).assert_knows_its_uplink(20);
    }
}

#[test]
fn a_sudden_drop_is_followed_and_the_households_queue_drains() {
    let mut home = Home::busy(10_000, 0.05);
    home.uplink.rate = Rate::kbps(3_000);
    home.run(3);
    home.assert_knows_its_uplink(10);
    assert!(home.uplink.free - home.now < BUFFER / 2);
}

#[test]
fn a_transfer_that_keeps_the_queue_full_is_left_most_of_the_uplink_but_not_all() {
    let mut home = Home::busy(10_000, 0.05);
    home.standing_queue = BUFFER / 2;
    home.run(5);
    let kept = home.known.estimate().ratio(home.uplink.rate);
    assert!((0.25..0.45).contains(&kept), "{kept} of the uplink");
    home.standing_queue = TimeDelta::ZERO;
    home.run(15);
    home.assert_knows_its_uplink(5);
}

#[test]
fn what_is_yielded_to_a_transfer_is_taken_back_for_a_busy_scene_but_never_half() {
    let mut home = Home::busy(10_000, 0.05);
    // Each lull in the transfer's queue lowers what is kept beside it.
    for _ in 0..3 {
        home.standing_queue = BUFFER / 2;
        home.run(3);
        home.standing_queue = TimeDelta::ZERO;
        home.run(1);
    }
    home.standing_queue = BUFFER / 2;
    let mut kept_at = |bitrate| {
        home.known.on_scene(bitrate, BITRATE);
        home.run(1);
        home.known.pace().ratio(home.uplink.rate)
    };
    let (calm, busy) = (kept_at(BITRATE), kept_at(BITRATE.scaled(1.5)));
    assert!(calm < 0.25 && (0.35..0.5).contains(&busy), "{calm} and {busy} of the uplink");
}

#[test]
fn a_line_that_slows_in_a_busy_scene_is_followed_all_the_same() {
    for (kbps, buffer) in [(2_000, BUFFER), (2_000, BUFFER * 20), (3_500, BUFFER * 20)] {
        let mut home = Home::busy(10_000, 0.05);
        home.known.on_scene(BITRATE.scaled(1.5), BITRATE);
        (home.uplink.rate, home.uplink.buffer) = (Rate::kbps(kbps), buffer);
        home.run(15);
        home.assert_knows_its_uplink(10);
        assert!(home.uplink.free - home.now < BUFFER / 2);
    }
}

#[test]
fn a_queue_of_several_seconds_is_not_taken_for_a_clear_line() {
    let mut home = Home::busy(10_000, 0.05);
    (home.uplink.rate, home.uplink.buffer) = (Rate::kbps(1_000), TimeDelta::secs(4));
    home.run(8);
    assert!(home.uplink.free - home.now < BUFFER / 2);
    home.run(7);
    home.assert_knows_its_uplink(5);
}

#[test]
fn a_hiccup_on_the_path_after_a_long_calm_leaves_the_estimate_near_what_it_was() {
    for kbps in [2_000, 5_000, 10_000] {
        let mut home = Home::busy(kbps, 0.05);
        home.run(10);
        let before = home.known.estimate();
        home.hiccup_ends = home.now + TimeDelta::millis(500);
        home.run(2);
        let kept = home.known.estimate().ratio(before);
        assert!((0.9..1.1).contains(&kept), "{kept} of what it was, at {kbps} kbit/s");
    }
}

#[test]
fn a_real_drop_after_a_long_calm_is_not_taken_for_a_hiccup() {
    for kbps in [3_000, 5_000] {
        let mut home = Home::busy(10_000, 0.05);
        home.run(10);
        home.uplink.rate = Rate::kbps(kbps);
        home.run(1);
        assert!(home.known.estimate() < home.uplink.rate.scaled(1.2), "at {kbps} kbit/s");
        home.run(2);
        home.assert_knows_its_uplink(5);
    }
}

#[test]
fn a_buffer_too_deep_to_overflow_is_kept_short_all_the_same() {
    let mut home = Home::busy(10_000, 0.05);
    (home.uplink.rate, home.uplink.buffer) = (Rate::kbps(6_000), TimeDelta::secs(60));
    home.run(5);
    home.assert_knows_its_uplink(10);
    assert!(home.uplink.free - home.now < BUFFER);
}

#[test]
fn room_that_appears_is_found() {
    let mut home = Home::busy(3_000, 0.05);
    home.uplink.rate = Rate::kbps(6_000);
    home.run(30);
    home.assert_knows_its_uplink(5);
}

#[test]
fn a_tab_finds_room_again_after_its_uplink_has_been_slower_than_the_stream() {
    let mut home = Home::busy(1_500, 0.05);
    home.known.link = crate::LinkProfile::DATA_CHANNEL;
    home.uplink.rate = Rate::kbps(3_000);
    home.run(40);
    home.assert_knows_its_uplink(5);
}

#[test]
fn an_uplink_too_slim_to_be_timed_is_not_probed_for_ever() {
    let mut home = Home::probed(60, 0.0);
    home.run(3);
    assert!(
        home.upload.upload_lanes().is_some() && !home.known.wants_to_probe(home.now + BUFFER * 9)
    );
}

#[test]
fn an_uplink_whose_first_trains_were_all_lost_is_probed_again() {
    let mut home = Home::probed(20_000, 1.0);
    home.run(1);
    home.loss = 0.0;
    home.run(15);
    home.assert_knows_its_uplink(1);
}

#[test]
fn one_childs_poor_downlink_does_not_lower_the_estimate() {
    let mut home = Home::busy(10_000, 0.05);
    home.downlink.rate = Rate::kbps(100);
    home.assert_knows_its_uplink(20);
}

#[test]
fn a_third_of_the_children_cannot_lower_the_estimate_by_lying() {
    let mut home = Home::busy(10_000, 0.05);
    home.liars = CHILDREN / 3;
    home.assert_knows_its_uplink(20);
}

/// The estimate over the uplink's rate, two seconds after honest children have joined two liars.
fn after_liars_who_came_first(lie: fn(Feedback) -> Feedback) -> f64 {
    let mut home = Home::busy(10_000, 0.05);
    (home.liars, home.voters, home.lie) = (2, 2, lie);
    home.run(2);
    assert!(home.known.estimate().ratio(home.uplink.rate) < 0.5, "alone, they are believed");
    home.voters = CHILDREN;
    home.run(2);
    home.known.estimate().ratio(home.uplink.rate)
}

#[test]
fn a_cut_is_taken_back_once_others_round_trips_show_that_its_queue_was_not_ours() {
    let ratio = after_liars_who_came_first(|seen| Feedback { queuing_delay: 255, ..seen });
    assert!((0.7..1.2).contains(&ratio), "{ratio}");
}

#[test]
#[should_panic = "known issue"]
fn so_is_one_by_liars_who_claim_less_queue_than_a_round_trip() {
    let ratio = after_liars_who_came_first(|seen| Feedback {
        received: 63,
        lost: 255,
        queuing_delay: 8,
        ..seen
    });
    assert!(ratio > 0.7, "known issue: the estimate is {ratio} of the uplink");
}

#[test]
fn a_relay_keeps_to_a_limit_that_its_owner_has_changed() {
    let mut home = Home::probed(100_000, 0.0);
    home.known.set_limit(Some(Rate::kbps(50_000)));
    home.known.assume(home.now, Rate::kbps(50_000));
    for kbps in [10_000, 80_000] {
        home.known.set_limit(Some(Rate::kbps(kbps)));
        home.run(2);
        assert_eq!(home.known.estimate().as_kbps(), kbps * 95 / 100);
    }
}

#[test]
fn a_server_is_back_at_its_cap_within_seconds_of_its_line_however_few_children_it_has_left() {
    for voters in [CHILDREN, 3] {
        let mut home = Home::slowed_server(2_000);
        assert!(home.known.estimate() < Rate::kbps(3_000));
        (home.uplink.rate, home.voters) = (Rate::kbps(100_000), voters);
        home.run(8);
        let kbps = home.known.estimate().as_kbps();
        assert!(kbps > 12_000, "{kbps} kbit/s, with {voters} children");
    }
}

#[test]
fn a_server_whose_line_stays_slow_keeps_within_it() {
    for kbps in [2_000, 5_000, 10_000] {
        Home::slowed_server(kbps).assert_knows_its_uplink(30);
    }
}

#[test]
fn a_wait_for_a_processor_is_not_taken_for_a_queue_but_a_line_that_slows_is_followed() {
    // One child takes a tenth of the uplink, and its packets are held for a moment every other second.
    let least_after_waits = |lateness: TimeDelta| {
        let mut home = Home::with_children(20_000, 0.0, 1);
        let ratios = (0..20).map(|second| {
            home.known.on_late_timer(lateness);
            if second % 2 == 0 {
                home.hiccup_ends = home.now + TimeDelta::millis(10);
            }
            home.run(1);
            home.known.estimate().ratio(home.uplink.rate)
        });
        ratios.fold(1.0, f64::min)
    };
    let [prompt, late] = [0, 10].map(TimeDelta::millis).map(least_after_waits);
    assert!(prompt < 0.3 && late > 0.7, "{prompt} and {late} of the uplink");

    let mut home = Home::busy(10_000, 0.05);
    home.uplink.rate = Rate::kbps(3_000);
    for second in 0..15 {
        home.known.on_late_timer(TimeDelta::millis(10));
        home.run(1);
        let ratio = home.known.estimate().ratio(home.uplink.rate);
        assert!(second < 4 || (0.6..1.3).contains(&ratio), "{ratio} after {second} s");
    }
}

#[test]
fn packets_that_an_outage_held_up_do_not_lower_the_estimate() {
    let mut uplink = Uplink::new(&Params::DEFAULT.congestion, LinkProfile::UDP, None, at(0));
    let (before, mut net, child) = (uplink.estimate(), Notepad::default(), ConnectionId(0));
    // A child reports ten packets, sent a tick apart, that each took over two seconds.
    let mut report_late = |uplink: &mut Uplink, first_ms: i64| {
        for now in (0..10).map(|tick| at(first_ms) + TICK * tick) {
            let stamp = crate::wire::Timestamp::at(now - TimeDelta::secs(2));
            let feedback = Feedback { stamp, queuing_delay: u8::MAX, received: 5, lost: 0 };
            uplink.on_heard(now);
            uplink.on_feedback(now, child, (Voter::Child(child), feedback));
            uplink.tick(now, 0.0, &mut net);
        }
    };
    uplink.on_heard(at(1_000));
    report_late(&mut uplink, 3_000);
    assert_eq!(uplink.estimate(), before);

    (40..60).for_each(|tick| uplink.on_heard(at(100 * tick)));
    report_late(&mut uplink, 6_000);
    assert!(uplink.estimate() < before.scaled(0.5), "with no silence, that queue is ours");
}
